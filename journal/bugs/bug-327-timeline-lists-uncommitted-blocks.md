# Bug 327: on full disks, timelines and exports include blocks that are on no disk (not a defect)

- **Found by** a model that tested the archive.
- **Symptom.** With every archive disk full, a timeline lists about 0.5 s that the nodes hold only in memory. After their restart, while the camera is down, it is listed as no footage.
- **Cause.** The blocks of a failed commit stay in the log for the next attempt, and are served from there.
- **Unchanged.** Both answers are true when they are given: the listed footage can be exported bit-exact, and no block was called saved, so the camera keeps it. A timeline lists what
  can be read, including single copies. Hiding these blocks would answer "no footage" for what may be the last copy of a destroyed camera's last frames.
