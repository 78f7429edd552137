# Bug 326: `hold release` took a 0.7.0 gateway's 404 for success

- **Found by** a model that checked a record of clients' requests.
- **Symptom.** With two archive disks full, the command exited with 0, and the hold returned after the loss of the third. It was never released.
- **Cause.** The fix of [bug 256](bug-256-unconfirmed-release-is-unknown-hold.md) trusted any 404, but 0.7.0 gives it as soon as one node has the release.
- **Fix.** A gateway marks a 404 that a quorum confirms with `Ridgeline-Confirmed: true`. Without that, the command exits with 1.
- **Test.** `CommandFailoverTest.ReleaseFailsIfAnEarlierVersionNoLongerKnowsTheHold`, which failed without the fix. The script passed.
