# An outage's footage kept its drift if an unconfirmed gateway answered first

- **Found by** a model that tested the camera node's fixes. A variant of bug 23.
- **Symptom.** After an outage of 12 h at 40 ppm, a gateway started 15 s before the other wired nodes. 56 of 80 blocks were misdated
  by up to 1.73 s; none of 122 with the other order.
- **Cause.** The unconfirmed feedback could not correct the date, but ended the outage for the spool's correction.
- **Fix.** The outage lasts until a feedback whose time the camera uses. Dates stay provisional while the gateway cannot save.
- **Test.** `OutageDriftTest`.
