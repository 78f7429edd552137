# Bug 342: no alert for lost footage if the camera node restarted within a minute of its report

- **Found by** a model that tested the monitoring. A variant of bug 19.
- **Symptom.** Prometheus had scraped 149 lost blocks, and `CameraFootageLost` never fired.
- **Cause.** The rule sampled the count only at each full minute, and a node keeps it for its next boot only until it has reported it for 10 s.
- **Fix.** The rule takes each minute's maximum, and the generated scrape interval is 10 s.
- **Test.** A case in `alerts_test.yml`, which failed without the fix.
- **Cost.** Prometheus scrapes half as often again.
