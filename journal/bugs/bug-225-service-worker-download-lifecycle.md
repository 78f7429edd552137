# 225: large exports broke off after an upgrade, and stalled after a failover or a reload

**Found by** a model that tested the fix of bug 104, which caused it. It used Chromium and a mocked body, with no debugger
attached to the worker, since that keeps a worker running.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After `service_worker.js` had changed, the first large export was canceled after 303 s | The browser replaces a worker that controls no page within 5 minutes | A hidden frame stays under its control |
| With the page's own gateway paused, an export took 26 s instead of 2 | The worker was installed from that gateway, on demand | The login installs it |
| After a reload or a closed window, the download was still in progress 7 minutes later | Nothing ended its stream | `pagehide` aborts it |

With the fixes, a download of 400 s survived the upgrade, the failover cost no time, and a reload canceled within 2 s.

**Tests.** In `playback.test.ts`: "keeps a page under the control of the service worker of a large export", "streams a large
export although its own gateway no longer serves the service worker" and "cancels a large export when the user leaves the page".

**Limit.** If the browser stops the worker, the download fails at once, but the console reports it only after 60 s.
