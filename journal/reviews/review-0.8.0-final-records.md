# Review of the fixes of bugs 281, 319, 325, 326, 328, 334, 352 and 357

By a model that wrote none of them, on commit 24783fd, compared with 0.7.0. The scripts of 281, 319 (the variant for any segment name), 325, 326, 328, 334 and 357 pass. That of 352 was not rerun.

## 281

- **A regression (bug 364).** An archive node sends expired logouts to a gateway that reconnects. With a round trip of 10 ms between the gateways, they then store, echo and erase them
  without end: 50 to 200 saves a second, and up to 9 Mbit/s. 0.7.0 stays idle.
- SIGTERM drops the logouts of an archive node's last second (bug 366).
- A gateway that returned alone refused the ended session, and accepted a valid one, with: all archive disks full; its own disk empty or full; one archive node empty and one with a damaged file;
  one archive clock wrong by -400, +1 or +30 days; its own clock 30 days behind; 5,000 and 20,000 stored logouts. Across a partition of the gateways, a logout ended a stream in 0.5 s.
- When an empty gateway receives 55,000 logouts from its peer, a pin gets 503 after 20 s. 0.7.0 does the same.
- The expected failure now has no archive nodes, and its former case is a passing test, so the pair is as strict.

## 325, 326, 328

- Four editors at three gateways, with a one-way loss of 0.1 s twice a second: each of 564 edits with 200 is listed once, none of 205 with 409 is listed, and the gateways agree.
- `hold add` and `hold release` succeeded with one full disk, with two that had room again after 7 s, and with a paused gateway (5.2 s). A repeated or unknown release exits with 2.

## Upgrades, and 334

- From 0.7.0 and from 0.5.0, one node at a time, with logouts, group edits and pin changes at both gateways after each wired node, then a joint restart: 10 exports, 5 holds, and all groups, pins
  and sessions were right. Each camera had one gap of at most 0.2 s.

## 319, 352

- A sole archive node with six cameras got SIGTERM 123 times: 19 while it recorded on a full tmpfs, 8 during compaction, 81 from 15 to 500 ms after its start, and 15 after reads on a full disk.
  18 backups were restored in between. No stop took over 17 ms, the exports and the hold were unchanged, and no timeline had a gap.
- 3 of the 19 stops on a full disk left the write-ahead log and no `index.sqlite-closed`, which the manual does not say (bug 367).

## 357

- `check` rejects both histories; fb658fe accepts both. By reading, an outage adds only its own duration, overlaps count once, and the archive's order covers more blocks than before.
- The altered test's pause is 1 s longer because the exemption is shorter; it expects the same violations. The new `check` is stricter. A camera that never had a wrong time is still excused for the duration of its outages.

## Known issues

- At ebc81a4, the README's numbers and those of the expected failures match in both directions, except that 352, which shares the row of 319, has no test of its own (bug 367).
