# Bug 297: matched pictures misdate looped video

**Found by** the audit, before any release. Dates were off by up to 10 s in every profile.

**Cause.** A fix of bugs 83 and 86 took a picture that a parallel session had delivered sooner for proof of a queue. A source that
plays one loop at another phase in each session delivers the same pictures at the same times, without a queue.

**Fix.** The matching was removed, with its tests. A queue that only it found is again part of bugs 83 and 86. With it, a shared
encoder's stalled or growing queue had 0 of 1,400 saved frames misdated, against 1,106 of 1,183 without.

**Test.** The audit.
