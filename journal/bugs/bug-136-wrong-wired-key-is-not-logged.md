# Bug 136: no log named a wrong wired key

**Found by** a model that tested the operator's tools, as a lead. The archive node logged nothing, and the gateway only
"no answer", though the manual says that a node's log names a bad key.

**Cause.** `TcpNetwork` dropped every failed handshake silently.

**Fix.** Both sides log a handshake that fails on the key, at most every 10 s.

**Test.** `TcpNetworkTest.BothSidesLogAWrongKey`, written with the fix.
