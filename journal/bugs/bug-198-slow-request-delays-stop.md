# 198: a slow ONVIF request delayed the Stop of a move

**Found by** a model that read the steering code; another reproduced it with a mock camera.

**Symptom.** Behind a GetStatus or GetPresets of 2.5 s, Stop came 3.0 s after the move's last command, not 1 s.

**Cause.** The device ran one operation at a time.

**Fix.** Operations may overlap, and share one login. A stop waits only for an aim or a recall that the camera has already
been sent. A preset's lookup is an operation of its own, and a stop that overtakes it supersedes the recall. A move whose
response is overdue is stopped before and after that response. Stop now came after 1.0 s.

**Tests.** `PtzDriverTest.AStopWaitsForNoOperationThatMovesNothing`, `AMoveWhoseResponseIsLateIsStoppedBeforeAndAfterIt`,
`ARecallThatAStopHasOvertakenMovesNothing`, and `OnvifDeviceTest.SendsAStopWhileAnotherRequestIsUnanswered`.

**On the way.** GCC 12 at `-O2` compiled `(condition ? first : second) = {...}` on two optionals to an endless loop.

**Limit.** A camera that serves one request at a time still queues the Stop, and has its own timeout of 2 s.
