# Review of the fixes to exports, snapshots, live outputs and the command line

By a model that wrote none of it. It covers bugs 42 to 54, 56, 57, 123, 124, 126, 137 and 138.

## Found and fixed

Bugs 142 and 143 were regressions, from the fixes of 124 and 53. Bugs 148 and 155 were what remained of 44 and 54.

## Tried on the real programs

- Three recorded load runs: mixed faults, overload with unusual formats, and power cuts with short sessions. Besides bug
  148, the checker reported:
  - Freezes over 5 s in overload: 25 of 332, up to 10 s with a GOP of 5 s. The same seed on 0.5.0 gave 17 of 313, up to 15 s.
  - `live` false while video arrived in overload: 6 of 9,498 (1 of 2,820 on 0.5.0). `camera_silent` in overload: 4 of 383
    stall causes (none on 0.5.0). They became bugs 167 and 166.
  - One older list of groups, while the only gateway that had the edit was down.
- 70 random exports and time-lapses, of closed and open GOPs, gradual refresh and keyframes of 1 MB. Each file matched the
  other gateway's manifest and the output of `ridgeline export`.
- The command of 0.5.0 against the new gateways, and the new command against those of 0.5.0: `status`, `watch`, `hold` and
  `export` work. After an outage, the old `watch --stream substream` keeps the outage's cause in its text.
- An export whose second pass had only a node that lacked 8 s was reset, and its hash was not audited. One whose nodes
  returned still matched its headers. `ArchiveReadTest.IncompleteExportFailsIfItsSecondPassHasAnotherHash` now reaches that
  comparison.
- A download at 20 kB/s finished after 81 s.

## Replaced tests

- `PlayoutTest.PlaysTheSubstreamOnlyWhileTheMainStreamIsAbsent`: as strict. It expects the same frames in the same order,
  and also the release time. The old test was not wrong, but it fixed the absence of a delay, which the fix of bug 46 needs.
- The session's expiry in `access_test.cpp`: the same statuses in the same order, so expiry is checked as strictly. It no
  longer requires an immediate effect of a step of the host's clock, which was bug 49.
- `paced_wall.h`: no assertion changed. Each playout gets its stream choice, as in the programs.

## Still open

The rest of bug 47 also shows on the programs: after a step back of 50 s and a restart of both gateways, a picture 54.2 s
old had an age of 4.2 s. No fix was built. A gateway that has restarted has only the picture's date, so steps would have to
be stored, and one that occurs while every gateway is down would still be missed.

Seven later load runs in overload left leads that nobody has traced: `best` failed the check that it never goes back in two
runs; every run had freezes over 5 s (bug 35); one `slow_connection` and two live gaps had no matching fault; and once, before
bug 161's fix, a camera of 1 frame per second still had 3.2 MB unsaved 133 s after the last fault.
