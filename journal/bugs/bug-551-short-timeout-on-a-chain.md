# 551: a short revert timeout can revert a harmless setting on a long chain

- **Found** by the control runs for [478](bug-478-crippled-relay-gets-a-proof.md): one `apply_settings` on 12 hops with 20% loss, and `revert_timeout_s = 15`. A node reverted on 5 of 200 seeds before
  that fix, and on 3 after it.
- **Cause.** Those three reverted with "no gateway called for 15 s", while the chain's relays restarted in two or three groups, as in [476](bug-476-chain-restart-freezes.md).
  The node's own timeout does not start again with its route's restarts, since it cannot know of them.
- **Open.** The default is 300 s. No test.
