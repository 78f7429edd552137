# Bug 55: a confirmed edit of groups was lost

Found by a model that tested the clients.

**Symptom.** Two PUTs of one `version` at two gateways both got 200 in 21 of 30 rounds, and one edit vanished. So did an
edit at a gateway that went down before its peer came back.

**Cause.** Each gateway compared the version only with its own table, and the greater version replaced the whole list.

**Fix.** The first gateway that is up decides: the others propose an edit to it, and wait up to 1 s for the resulting
version. Two gateways have no majority, and groups must stay editable while one is down, so a gateway then decides alone.
For that case the list is an observed-remove set: each group has the ID of the edit that added it, and the record a
version vector. Independent edits are merged, with both sides' additions and deletions. A group that both changed is
kept twice, the older as "NAME (2)". The writer's ID is new at each start; with the gateway's index, an edit after the
loss of a disk would have covered that gateway's earlier edits, and deleted them at its peer.

**Tests.** `SessionTest.ConcurrentEditsOfGroups...`, `SessionTest.EditsOfGroupsAtGatewaysThatWereDownInTurnAreMerged`,
`SharedRecordTest.*`, and `ReleasedFormat.RecordsOpenWhole...` with a file from 9fc46da.

**Cost.** A PUT at another gateway takes a round trip more, or 1 s if the first hangs or runs 0.5.0. Records have two
optional fields, which 0.5.0 ignores, so no version rose. An edit at a 0.5.0 gateway still wins by its version alone.
Of two independent reorderings, the later wins.
