# Bug 113: a view overwrote a new address

**Found** by a run of the browser suite: "centers a clicked point" failed in 1 of 4 runs, because a link to a recorded
moment stayed live.

**Cause.** The browser changes `location.hash` at once, and dispatches `hashchange` in a later task. If the camera view's
400 ms timer ran in between, `updateAddress` replaced the new address with the old view's. It checked only that both
named the same kind of view.

**Fix.** `updateAddress` writes only while the address is the one that the console last read or wrote.

**Test.** `web/tests/unit/navigation.test.ts` puts the timer's call between the change and its event. The browser test is
unchanged.

## A second flaky test

"switches to the substream and back" failed in 4 of 32 runs at a load average near 70: frame 819 followed frame 822. A camera
node dates each stream separately, and takes a slow start for a delay, so the main stream's dates were up to 400 ms earlier than
the substream's. A switch skipped only 50 ms. It now skips the old stream's apparent transit time, which bounds that error, from
50 to 750 ms; the picture stands still for that long. `players.test.ts` has the case, and the browser test is unchanged.
After the fix, no run went back in time. Of 30 runs at the lowest priority, 7 failed otherwise while the load average rose to 95,
by timeouts or by a picture older than its label; their cause was not established. At normal priority, the 8 that ran to their end passed.

## A third

"shows no leading picture after a gap" failed in 3 of 9 runs under load. The test's proxy dropped every third block, and nobody
acknowledged those bytes, so the gateway's window closed for good after about 5 s. The test passed only if it had its 90 pictures
by then. The proxy now adds the bytes that it drops to the page's acknowledgments. With that, a copy of the test got 400 pictures.
