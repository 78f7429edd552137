# Bug 345: six exports froze the header, which called a dark camera live

- **Found by** a model that tested the console. 0.7.0 has it too.
- **Symptom.** With six exports on a line of 6 Mbit/s, the header said "2 cameras live" 22 s after one had lost its route.
- **Cause.** Chromium opens six connections to a host, and the exports took them all. Failed polls were ignored, since only the WebSocket's state was shown.
- **Fix.** Three exports run at a time, across windows. Whatever makes the list of cameras over 10 s old, the header says so, and the map lists no faults from it.
- **Tests.** "runs three exports at a time" in `playback.test.ts` and "counts no camera as live while the list of cameras is outdated" in `workflows.test.ts`. Both failed without the fix. The script waited for six simultaneous downloads, so its set-up now waits for three.
- **Cost.** A fourth export waits for one to end.
