# Bug 325: a group edit got 409 although it was applied

- **Found by** a model that checked a record of clients' requests.
- **Symptom.** With the coordinator's messages 100 ms late and a second edit on top, 15 of 15 edits got 409.
- **Cause.** The proposing gateway recognized its edit only while that was the latest.
- **Fix.** It notes when any version arrives whose counter for this gateway is exactly the edit's. A greater one may be that of a competing edit.
- **Test.** `SharedRecordTest.ProposalSucceedsOnlyIfTheCoordinatorAppliedItEvenAfterALaterEdit`. The script had no false 409 in 30 edits.
