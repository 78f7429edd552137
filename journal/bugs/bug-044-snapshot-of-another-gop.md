# Bug 44: a snapshot of the past came from another GOP

**Found by** a model that tested the API and the command line, and a model that recorded clients' requests under faults.
It was 39 s early after an outage, and one GOP early for 12 of 24 requests at a keyframe's own time.

**Cause.** The search for the keyframe crossed gaps. The handler took the first block that overlapped the second after
`at`, and a block can overlap its successor.

**Fix.** A lead-in must be contiguous, also in exports and playback. The handler takes the last block that starts by
`at`, within 100 ms.

**Tests.** `ArchiveReadTest.GopWithoutItsKeyframeYieldsNoEarlierVideo`, `SnapshotInAGapIsNotALaterPicture`,
`SnapshotAtAKeyframesTimeIsThatKeyframeEvenIfThePreviousBlockOverlapsIt`.

**Cost.** One more read for each such snapshot.
