# Bug 217: long fades on a 5 Mbit/s radio missed promise 4 (partly open)

- **Found by** a model that tested the core. A variant of [bug 36](bug-036-decode-ratio-in-long-fades.md).
- **Symptom.** Without link retries, a 400 kbit/s camera decoded 48 to 85% of its blocks in fades of 250 ms.
- **Cause.** Catching up after a fade took over half of the airtime, so relays expired late video. That counted as loss, and the camera shed.
- **Fix.** Relays keep late video up to 80% utilization, and bug 36's fix keeps it longer. In `simulate`, 12 of 12 seeds decode at least 99.4%,
  against 9 before.
- **Test.** `Coding.DecodesInLongFadesOnARadioWithLittleSpareAirtime`.
- **Open.** On the real programs, one run of the reproduction still decoded only 81 of 180 blocks. That was not traced. The camera still sheds while a backlog lasts, and backfill saves those blocks. Waiting 12 s before shedding raised the share on time by 0.2,
  but would delay shedding in real overload, so it was not kept.
