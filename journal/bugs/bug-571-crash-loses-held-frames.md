# Bug 571: the manual understated what a camera node's crash can cost

The manual is corrected, and the behavior is unchanged. Found by `tools/audit/run_audit.py --profile restarts --viewer-gateway-count 2 --seed 570004`.

- **Symptom.** A camera node was killed 4.06 s after a frame's capture, and that frame's block was lost. The manual said about 3 s, and the audit allows 4 s. The block had not been called saved.
- **Cause.** The source's first frame came 1.9 s after the node's start, so ingest held the frames for 1.95 s to date them. The 2.5 s before a block is spooled start
  only at its release. Its live copy was not decoded, and the kill came 0.4 s before the write.
- **Bound.** By reading, ingest holds frames for up to 7 s after a slow start, 5 s after a stall, and 12 s while it awaits a reading of a slow clock. A pause of the node can extend the first once.
- **Not tried.** Counting the 2.5 s from the capture would have saved this block, and would not shorten the hold itself.
