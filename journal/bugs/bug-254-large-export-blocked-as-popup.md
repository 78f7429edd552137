# Bug 254: after a failover, the pop-up blocker discarded a large export

- **Found by** a model that tested the fixes of 0.7.0.
- **Symptom.** An export that exceeded the browser's storage was reported as started, and no file appeared.
- **Cause.** A link to another gateway needs a new window, and the click that allows one was minutes old.
- **Fix.** The console says that the export is not saved yet, and offers the link until it is clicked.
- **Test.** "offers a link to an export that the browser's storage cannot hold after a failover". The bug's script waits
  for an automatic click. A copy that clicks the link with the mouse gets the file.
- **Cost.** One more click. Another message replaces the offer.
