# Bug 275: one cut-off gateway kept cameras on a time that the majority had corrected

- **Found by** a model that tested the dates.
- **Symptom.** The wired hosts started an hour behind. One gateway lost its link, and NTP corrected the others. After 130 s, 39 of 39 new
  blocks were still an hour early, and unmarked.
- **Cause.** A gateway called its last majority's time confirmed for good, and a camera does not step while a gateway with a confirmed
  time agrees with it.
- **Fix.** A gateway tells cameras that its time is unconfirmed while the nodes that it does not hear are a majority and include another
  gateway. Cameras of every version then ignore its time, and one that starts beside it keeps its footage pending.
- **Rejected on paper.** Withdrawing it without any majority would make footage pending in every outage of the archive. Withdrawing it
  only when isolated misses two gateways that are cut off together.
- **What failed.** The first version confirmed the old time again as soon as the votes returned, 2 s before it followed them; see bug 279.
- **Tests.** `ConfirmedTime`.
- **Cost.** A camera that hears only such a gateway dates its footage as in an outage, so a restart of its host can leave estimates.
