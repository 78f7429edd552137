# Bug 308: a brief cut left a viewer on a slow gateway for 30 s

- **Found by** a model that recorded load runs. The fixes of [bugs 277](bug-277-client-returns-to-bad-path.md) and 278 caused it. It was never released.
- **Symptom.** After a cut of 1.2 s, `watch` moved to a gateway with a path of 300 kbit/s, and got 25% of the frames for 30 s. With the fix of
  [bug 311](bug-311-avoided-gateway-overloads-other-path.md), it still froze for 5.1 s. 0.7.0 froze for 1.5 to 1.7 s.
- **Cause.** A silent path was avoided like a slow one, although a dead path answers no redial anyway.
- **Fix.** The client still leaves a silent path after 1 s, but its cameras return as soon as the gateway answers. Only a path that goes silent within 3 s of connecting,
  or at a retry, is avoided. A path on which one message has taken over 1 s is no alternative for 2 minutes.
- **Tests.** `SlowPaths.ViewerReturnsFromASlowPathAfterABriefCutOfTheFastOne`, which failed without the fix, `SlowPaths.ViewerUsesTheSlowPathOnlyDuringCutsOfTheFastOne` and
  `RenumberedGateways.PathThatDelaysALargeMessageIsNoAlternativeToADelayedOne`.
- **Measured.** Cuts of 1.2 s froze the programs' video for 1.5 to 2.1 s, and cuts of 2.2 s for 3 to 3.3 s, against 3.1 s in 0.7.0.
- **Cost.** A path that loses only long packets is left twice before it is avoided. If the fast path itself delays video, the client still tries an unused slow one, at most
  once in 2 minutes.
