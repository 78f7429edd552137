# Review of the mesh's fixes

By a model that wrote none of it, for bugs 27 to 33, 37, 41, 67 and 117. The same model then fixed its two finds, and nobody
else has tested those fixes yet.

**Finds.** Both were regressions against 0.5.0, and are fixed: [157](../bugs/bug-157-old-relay-behind-degraded-link.md) and
[158](../bugs/bug-158-lossy-link-stays-degraded.md).

**Replaced tests.** The fixes replaced none.

**Tried without a find.**

- The 13 scripts of these bugs passed after the fixes of 157 and 158. Of their controls, only that of bug 37 was rerun. Bug 67
  has no script, and was only read.
- Eleven installations of real programs were upgraded from 0.5.0 one node at a time in random order, with three live cameras and
  0 to 25% loss. In between, relays and gateways were killed and restarted, alone and together. The last four, after the two
  fixes, also had one-way links. No camera with a path had a gap over 5 s.
- Eight lossy chains in `simulate`, on 0.5.0 and after the fixes, one seed each. Seven were as good or better. With 30% loss in
  fades of 400 ms, `viewable_ratio` fell from 0.62 to 0.60.

**Leads.**

- Bug 37's script passed all eight runs, but had only 37% and 52% of blocks live in two of them, against 93 to 100% in the
  others. The machine was busier then, which was not shown to be the cause.
- After a relay's restart, a neighbor that is still backing off its probes rejects that relay's data as malformed. It counted up
  to 10,907 frames, against at most 115 in fewer runs of 0.5.0. In 12 restarts each, the longest gap was 1.1 s, against 1.2 s.
- Mixed versions were tried only with two gateways and at most nine relays. The valley scenarios were not measured again
  after the two fixes.
