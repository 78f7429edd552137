# Review of the fixes of bugs 277, 278, 284, 299 and 300

By a model that wrote none of it, on a busy machine. The fixes replaced no tests. It replaced one: on a line that is slow as a whole, the console must now keep its gateway, not
change it once. Its own fixes have had no independent review.

## Found and fixed

- [309](../bugs/bug-309-paused-gateway-opens-lasting-tunnel.md): pauses of a gateway kept its link in a tunnel.
- [311](../bugs/bug-311-avoided-gateway-overloads-other-path.md): avoiding one gateway overloaded the path to the other.
- [312](../bugs/bug-312-next-gateway-blamed-for-lost-blocks.md): the next gateway was blamed for a bad path's gap.
- [313](../bugs/bug-313-tunnel-through-shared-bottleneck.md): a tunnel through a shared bottleneck lost most of the video.

## Tried without a find, before those fixes

- **Chromium.** All 115 browser tests passed. A page that was blocked for 0.25 to 2.6 s closed no connection. Tiles survived a path that was dead or carried only heartbeats.
- **Bug 24.** With a substituted timeline reply, the colors, the legend and the labels of estimated and unchecked dates were right at 1200 and 390 pixels.
- **Mixed versions.** A dead link cost no frames with either gateway at 0.7.0. On a link of 500 kbit/s, video toward the new gateway was whole, although an old dialer
  kept changing between link and tunnel. Video toward the old gateway was as bad as in 0.7.0. `watch` got 99% of the frames during a rolling upgrade.
- **Six cameras in virtual time**, with and without the detection of bad paths: on a shared slow line, with dips, cuts, late radio blocks, and pauses of the client or
  a gateway, the counts of live blocks differed by under 1%.
- **Undoing** the detection of bad paths, or the fix of bug 299, made their tests fail.

Not tried: bug 300 on the programs, more than two gateways, and a gateway at its viewer limit.
