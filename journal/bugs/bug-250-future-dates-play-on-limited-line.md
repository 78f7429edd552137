# Bug 250: on a limited line, a jump played footage with future dates

- **Found by** a model that tested the fixes of 0.7.0.
- **Symptom.** The clocks had been an hour ahead. At 10 Mbit/s, "-10 s" then showed a gap and skipped to the footage
  from before the correction.
- **Cause.** A reading returns earlier blocks with future dates first. The probe that finds the right ones raced the 1.2
  s for which a gap is shown.
- **Fix.** A gap at the start of a reading counts as loading, and is not skipped, until the probe has confirmed it.
- **Test.** "does not skip to earlier blocks with future dates while a slow line delays the search", which failed
  without the fix.
- **Cost.** A real gap at the start of playback is announced one request later.
