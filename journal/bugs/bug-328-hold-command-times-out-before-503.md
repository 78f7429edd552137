# Bug 328: hold commands said that no gateway answered, although the change was made

- **Found by** a model that checked a record of clients' requests.
- **Symptom.** With two archive disks full, `hold add` and `hold release` reported a timeout instead of the gateway's warning that the change may still take effect.
- **Cause.** The command's timeout of 5 s equaled that of each of the gateway's two phases.
- **Fix.** A change of a hold waits 12 s.
- **Test.** `CommandFailoverTest.ReleaseWaitsForTheGatewaysOwnTimeout`, which failed without the fix. The script passed.
- **Cost.** A gateway that hangs during the change is left 7 s later.
