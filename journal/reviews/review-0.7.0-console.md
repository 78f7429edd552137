# Review of the console and steering fixes of 0.7.0

By a model that wrote none of it: bugs 101, 104, 163, 193 to 196, 198 to 201, 205, 206, 210 and 216.

## Found

Regressions: 219, 220, 222 and 225. Other variants: 221 (of 193) and 223 (of 198). All but 223 are fixed. The author
fixed 219 and 220; this review's scripts show both before that change, and neither after it.

## Tried without a find

On the real programs, in Chromium, with mocked bodies for large exports:

- Log out with the other host paused: in a private window, after the worker was stopped, and after an upgrade of the console.
  Log out between consoles of 0.6.0 and 0.7.0, both ways. With only a certificate exception, a host that runs is logged out,
  and one that is paused is named.
- Large exports: 400 s long; after a forced reload; 1,200 MiB in a private window; 1,500 MiB with a certificate exception.
  A stopped worker and a logout cancel the download, and leave no file that looks whole.
- The check of bug 194 replaced no connection while camera nodes were paused and restarted.
- A mock camera with a single Digest nonce that expires every 5 s applied 12 of 12 moves and stops.

Not tried on the real programs: 163, 196, 200, 205 and 206. Bug 216 had only its browser test. Plain HTTP on another host than localhost has no worker; only the test that deletes
`navigator.serviceWorker` covers that.

## Replaced tests

| Test | Verdict |
| --- | --- |
| `ASlowCameraIsNotSentTheTokenOfAReplacedPreset` | The driver's test is stricter: three latencies, and a recall with a deadline. `ListsAndSendsPresetTokens` covers the XML. |
| `ARecallWithoutTimeForALookupUsesTheLastListing` | It required the stale token of bug 163, so it was wrong. |
| `ARecallWithoutTimeForALookupAvoidsAReplacedPreset` | An expected failure, now asserted in the driver's test. |
| Second half of `ACommandThatExpiresDuringALookupIsNotSent` | `OnlyAPromptRepetitionUsesTheLookupOfAnExpiredCommand` asserts both of its claims, and the age limit. |
| "gives an export of over 1 GiB to the browser's download manager" | The four tests are stricter, but dropped the path that needs no storage: bug 222. |
| The expected failure of 101 | Narrower, and four ordinary tests assert the rest. |
| `rtsp_camera.ts` | The same packets and schedule. No assertion changed. |

This review changed one set-up: the tests without a service worker delete the API, since the login now installs the worker.

## Undone fixes

A test failed when each of these was undone: 163 (the lookup's age), 193, 194, 196, 198, 199, 205, 206 and 210.
