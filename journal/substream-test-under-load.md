# The substream's browser test under load

It failed 7 of 30 runs at `nice 19` on an overloaded machine. On two cores beside four busy loops, 6 of 7 runs failed: with
pictures older than their labels, pictures out of order, a main stream in low bandwidth mode, and timeouts.

**Cause.** The test's camera shared the event loop that carries the browser's messages, and sent one frame for each turn. It
fell up to 38 s behind, and began new sessions late. It sends no sender reports, so the node could not know (bugs 83 and 86).

**Fix.** The camera has its own process, and sends all frames that are due. No assertion or limit has changed. No wrong label
or order has shown since, in 8 passing runs and 5 that timed out or were ended early, at various loads.

**What remains.** A browser that is starved for seconds rightly says "Computer too slow", and keeps to the substream for 30,
60, then 120 s. A test that waits for the main stream then times out. That happened only with busy loops on the test's two
cores, beside a machine load of about 60. Without them the old camera passed too, in 3 of 3 runs.
