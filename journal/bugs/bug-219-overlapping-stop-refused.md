# 219: a camera that takes one connection refused a stop

**Found by** a model that tested the fix of bug 198, which caused it. 3 of 8 stops failed beside a GetStatus of 0.3 s.

**Fix.** A stop that fails beside another request is sent again as soon as the camera is free: 8 of 8.

The probe of bug 199 also failed on such a camera, which discarded the profile. Its discovery let 1 of 12 moves expire on a
camera that answers in 0.4 s. A successful GetStatus now confirms the profile.

**Tests.** `PtzDriverTest.AStopThatIsRefusedBesideAnotherRequestFollowsThatRequest`, `RepeatsAStopThatABusyCameraHasRefused`
and `OnvifDeviceTest.KeepsTheProfileIfOnlyOneOfTwoOverlappingRequestsFails`.
