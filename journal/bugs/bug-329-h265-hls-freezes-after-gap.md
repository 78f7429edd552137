# Bug 329: HLS of H.265 with open GOPs froze after every gap

- **Found by** a model that tested the outputs. 0.7.0 has it too.
- **Symptom.** FFmpeg's HLS reader got no picture from 8 to 25 s after an outage of 3.5 s.
- **Cause.** MediaMTX destroys its HLS muxer at a BLA picture, and the new one numbers its segments from the start, as in bug 269.
- **Fix.** With `--idr-keyframes`, a BLA picture becomes a CRA picture behind an end of sequence. The reader then got 596 pictures.
- **Test.** `IdrKeyframeTest.ResumesH265WithoutABlaPicture`, which failed without the fix.
- **Cost.** The end of sequence begins an access unit instead of ending the one before, which has been sent. Only FFmpeg's decoder was tried.
