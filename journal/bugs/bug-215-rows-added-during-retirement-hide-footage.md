# Bug 215: rows that were added during a retirement hid footage

- **Found by** a model that tested the operator's tools, in 0.6.0.
- **Symptom.** With three of five nodes retiring and three rows added, 20 of 20 complete timelines lacked saved footage.
- **Cause, fix and test** are those of [bug 189](bug-189-retirement-hides-footage.md). `provision` now refuses the script's step.
