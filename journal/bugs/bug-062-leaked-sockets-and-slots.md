# Bug 62: departed clients leaked sockets and slots

Found by a model that tested for crashes, hangs and leaks.

**Symptom.** 16 streams of a dark camera stayed open for over 120 s after their clients had vanished, and locked the
address out. Abandoned exports with `part=2` read on for 57 s. With no free descriptor, streams hung and leaked sockets.

**Cause.** Handlers noticed a departed client only by writing. A thread opened its epoll descriptors for its first
connection, after that connection's descriptor had been released from its owner.

**Fix.** Every connection has TCP keep-alive, and `live.ts` also `TCP_USER_TIMEOUT`, since no probes are sent while
bytes are unacknowledged. Until its response begins, an export checks its client at every read of the archive. Threads
open their descriptors at the start, and a socket that moves between threads always has an owner.

**Tests.** `ConnectionLeakTest.*`, `IoThreadsTest.FirstSocketOpensNoOtherDescriptor`.

**Cost.** A client that closes its sending side after the request looks like one that has left. It loses an export that
takes over 1 s to begin.
