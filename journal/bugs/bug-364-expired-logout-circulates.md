# Bug 364: an expired logout circulated between the gateways without end

- **Found by** a model that tested the fix of [bug 281](bug-281-logout-unknown-to-restarted-gateway.md), which caused it. It was never released.
- **Symptom.** After an archive node had sent an expired logout, each gateway rewrote `records.json` 50 to 200 times a second.
- **Cause.** A gateway stored the record, passed it on, and erased it at its save. The peer's echo was then new again.
- **Fix.** A record that this gateway has erased before is stored, in case the clocks were wrong, but neither passed on nor saved at once.
- **Test.** `SharedRecordTest.ExpiredRecordDoesNotCirculateBetweenGateways`, which failed without the fix. The script counted no save.
- **Cost.** A gateway remembers one key for each logout that has expired since its start.
