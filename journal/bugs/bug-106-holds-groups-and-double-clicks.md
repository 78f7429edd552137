# Bug 106: vanishing holds, and double clicks

**Found** by a model that used the console in Chromium.

| symptom | cause | fix |
| --- | --- | --- |
| Holds vanished in an archive outage. | The poll's error was dropped. | The section shows it. |
| A second "Hold footage" left two holds. | Each request made a new hold. | The dialog sends one `request_id`. |
| A save failed if its gateway hung. | It waited 10 s for that gateway. | Groups, holds and pins are repeated at the next gateway. |
| A double click deleted two groups, or tilted a camera. | The first click moved another control under the pointer. | A second click on another control is discarded everywhere, and Steer stays above the pad. |
| A Turn row moved 2 s after its click. | The row left, and the pictures above it grew. | The rows stay, above the pictures. |

**Tests.** `web/tests/browser/playback.test.ts`, `workflows.test.ts` and `steering.test.ts`.
