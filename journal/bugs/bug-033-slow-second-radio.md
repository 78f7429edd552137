# Bug 33: a slow radio throttled a relay's healthy one

**Found by** a model that tested the mesh. With one of two radios at 1 Mbit/s, 11 to 60% of blocks were live.

**Cause.** One pacer models one FIFO, and every link's delay corrected it.

**Fix.** Frames in one FIFO cannot overtake each other. `ReorderingDetector` recognizes a frame that was overtaken. Its
delay no longer reaches the pacer, but lowers its link's weight for 10 s, and from 200 ms shrinks its window. This needs no
knowledge of the host's interfaces, so it also works for radios behind a switch. The script has 100% of blocks live.

The first version compared a frame with the newest sample only, which has always just departed, and found almost no lag.

**Test.** `PacerRecoveryTest.ASlowRadioDoesNotThrottleTheNodesOtherRadio`, at 250 kbit/s to 4 Mbit/s.

**Limit.** A node still has one pacer. The sum of two saturated radios was not measured.
