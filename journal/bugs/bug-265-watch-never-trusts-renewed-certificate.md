# Bug 265: a running `watch` never reconnected after a certificate renewal

- **Found by** a model that tested the operator's procedures.
- **Cause.** It read the trusted certificates once.
- **Fix.** It reads the file at every dial, and keeps the previous certificates while the file is unreadable.
- **Test.** `LiveTest.RunningClientTrustsACertificateThatIsAddedToItsFile`.
- **Cost.** One file read per dial.
