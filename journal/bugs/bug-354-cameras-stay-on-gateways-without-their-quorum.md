# Bug 354: with five archive nodes, cameras stayed on three gateways that lacked their quorum

- **Found by** a model that tested the mesh on the real programs.
- **Symptom.** The three nearest of four gateways lost archive nodes 0 and 1. The 2 of 10 cameras that are placed on both saved nothing for 35 s.
- **Cause.** With bug 253's fix, gateways yielded only if they lacked most archive nodes, while a quorum is per camera.
- **Fix.** They also yield if they lack two nodes, while a reachable peer does not report a missing quorum. An unreachable peer does not count here, or two dead archive nodes and a dead gateway would move cameras.
- **Test.** `ArchiveQuorum.ThreeGatewaysThatLackItForSomeCamerasYieldToAFourthOnlyWhileThatHasIt`.
- **Cost.** The cameras that do have a quorum move too, and load the fourth gateway's routes.
