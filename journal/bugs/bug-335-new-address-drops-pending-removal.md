# Bug 335: a new address while a removal or a move was unconfirmed left the node on its last host

- **Found by** a model that tested the operator's procedures. A variant of bug 258.
- **Symptom.** A removed camera whose row returned with another address ran on both hosts. So did an archive node whose move was
  interrupted and undone.
- **Cause.** The pending removal's host was discarded, and an unconfirmed address counted as never reached.
- **Fix.** A pending removal's host is the old host. The loop records where it starts a node (bug 258).
- **Test.** `ProvisionTest.ARowThatReturnsWithANewAddressKeepsItsPendingRemoval`, which failed without the fix.
