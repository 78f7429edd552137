# Bug 125: B-frames are misordered after a connection inside a GOP

**Found by** a model that checked a record of clients' requests. Presentation times were off by 0.67 s, and up to 8
pictures were out of order.

**Cause.** Without parameter sets no order count parses, so each B-frame looked like a timestamp jump, and the
timestamps seemed fast. Corrections of the dates then changed decode times and reorder offsets differently.

**Fix.** Until the first parameter sets, the reorder depth comes from the timestamps. `PresentationMapper` places each
frame between its neighbors in display order, whatever happens to the dates.

**Tests.** `RtpStreamTest.KeepsTheTimesOfBFramesAfterJoiningAGopWithoutItsParameterSets` and
`KeepsTheDisplayOrderWhileItCorrectsFastTimestamps`.
