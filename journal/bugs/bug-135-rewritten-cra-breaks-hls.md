# Bug 135: relabeled H.265 keyframes keep HLS from starting

**Found by** a model that checked a record of clients' requests. MediaMTX gave no playlist in 20 s.

**Cause.** Ingest relabeled every CRA picture without reordering as BLA, which MediaMTX does not take for a keyframe.

**Fix.** A CRA picture is relabeled only after a gap, and never at the start of an output.

**Tests.** `FileSourceTest.RelabelsACraPictureOnlyAfterAGap` replaces `RelabelsACraPictureSoThatItResetsTheDecoder`,
which required the relabeling without a gap.

**Cost.** The one BLA picture after a gap stays, because a running decoder needs the reset. The finder saw it cost HLS
one more GOP.
