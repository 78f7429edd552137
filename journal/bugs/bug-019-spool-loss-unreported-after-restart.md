# A spool loss was never reported if the node restarted first

- **Found by** two models, which tested the camera node and the operator's tools.
- **Symptom.** After 28 discarded blocks and a restart within the outage, `ridgeline_camera_lost_blocks` was 0.
- **Cause.** The count was only in memory.
- **Fix.** It is stored in a file's name until a gateway has answered for 10 s, and the next boot adds it to its own. It is not a
  lifetime total, because then every restart of the gateways would look like an increase and fire the alert.
- **Test.** `RadioPathTest.SpoolLossIsReportedAfterARestartInTheOutageAndThenForgotten`.
- **Limit.** A disk that takes not even an empty file cannot carry the count. The log still has it.
