# Bug 154: a dropped viewer keeps its socket and its unread pages

- **Found by** a model that tested the fix of bug 61.
- **Symptom.** 60 WebSockets that requested pages, never read and kept sending took 947 MiB, while the gateway counted no
  viewer. Each further connection added up to 16 MiB.
- **Cause.** The close waited in the connection's queue behind a blocked write, and any input restarted the timeout. The
  reply budget had already forgotten the viewer, so it let others take as much again.
- **Fix.** Dropping a viewer also evicts its connection, which is then reset within 500 ms.
- **Test.** `ConnectionLeakTest.DroppedViewerIsClosedAlthoughItKeepsSendingAndNeverReads`.
- **Cost.** None.
