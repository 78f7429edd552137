# The upgrade from 0.8.0, code for old programs, and three changed tests

A model that wrote none of the code did this on 7203472f and d5c1f649. The host had three to four times more runnable processes than cores,
so no time below is a benchmark. **No upgrade lost footage or gave a wrong answer.**

## The upgrade

The programs of 5d6cdc4 were installed by that commit's manual, with its shell loop. Each host had its own network namespace, `/etc/ridgeline` and
`/var/lib/ridgeline`. Local commands stood in for `ssh`, `rsync` and `systemctl`, and replacing a link to the programs stood in for the package.
The installation had four relays and four cameras: one steered, one removed, and one cut off from before step 1 until after step 7.
The changelog's steps 1 to 7 were then followed in order.

| variant | gateways, archive nodes | what differs |
| --- | --- | --- |
| Plain | 2, 3 | |
| Shared host, twice | 3, 4 | Step 3 puts two archive nodes on one host, so two cameras' replicas move. |
| Unfinished rotation | 3, 4 | The mesh key is at step 1 of 3, step 4 is omitted, and wired nodes are upgraded 4 s apart. |
| Several radios | 3, 4 | One interface for each neighbor, with the routes that 0.8.0's manual prescribes, and the unfinished rotation |

| checked in all five runs | result |
| --- | --- |
| 26 s of each camera as MPEG-TS, MP4, time-lapse and snapshot, at every gateway | Equal byte for byte, with their headers. Manifests and timelines keep every field. A ZIP file differs in its manifest's modification time. |
| The spool of the camera that was cut off | It drained within 13 s. Each of 1,771 to 2,339 decoded frames equals one of the source's. |
| Gaps | Three for each camera, of 0.1 to 0.5 s, at its restarts in steps 1, 6 and 7 |
| Two holds and a release, then a quota of 16 MiB | The held footage stayed, and the released footage expired. |
| A password, a token, a login, a logout, a group, a pin and a preset | All kept |
| 0.8.0's `status`, `watch`, `export`, `hold list` and `steer`, with the old endpoints file and certificates | All work, and the new commands' JSON has the old fields. |
| 13 responses against 0.8.0's OpenAPI schemas | Valid |
| 90 metric names with their labels, and each role's counters | Only `indirect_probes_sent_total` is gone. No page or alert of 0.8.0 names it. |
| Afterward: a key rotation through the mesh, and 0.8.0's shell loop | Both work. |

In the last two runs, `ridgeline restore` also read a copy of an archive node's directory from step 2. 0.8.0's example nodes pass `--check`, apart from the gateway's, which has no
certificate in either version. Of its 26 deployment tests, 20 pass with the new programs, and 4 need MediaMTX and were skipped. One expects that withholding a node's files
shuts it out, which the changelog lists. The other edits a line `spool_quota_mib = 1024` that `provision` no longer writes.

The changelog lacked four things, which it now has:

- The raised spool quota of step 1 must stay within 80% of the disk, beyond which the new program stops a spool's growth (by reading).
- A changed `data_directory` must become writable for relays too. Otherwise a relay runs, and logs that it takes no files or releases.
- Gateways undo edits of a node's files on its host.
- The counter that is gone.

**Not tested:** `dpkg`, systemd and real SSH; Prometheus's upgrade in step 8; MediaMTX; a console of 0.8.0 that stays open; and an archive of more than minutes.

## Code for old programs

The [design review's](../design-review.md) list was mostly done. These remained, and are deleted:

| code | served | what stays |
| --- | --- | --- |
| `EstimateNotice` and "unchecked" dates, in the archive's client, the gateway and the console | Archive nodes of 0.7.0, which cannot speak version 3 of the archive's messages | `unchecked_dates` and its field in TimelineDates, always empty, since 0.8.0 documents them |
| `hold release` checking `Ridgeline-Confirmed` | Gateways of 0.7.0 | The header, which 0.8.0's command reads. `ReleaseSucceedsIfItsResponseIsLost` now asserts it. |
| A relay's sequence request on behalf of its child ([bug 157](../bugs/bug-157-old-relay-behind-degraded-link.md)) | Relays of 0.5.0 | The child's own request, which has a test instead |

The last one also ran among current relays, up to 803 times in a run, so its removal was measured. No run had a violation:

| scenario | viewable with it | without it |
| --- | --- | --- |
| 90 relays, one-way links at the 12 busiest and then 6 killed, seeds 1 to 8 | 1 | 1 |
| A ridge of 50 relays with such faults, some of which cut cameras off, seeds 11 to 26: mean | 0.885 | 0.904; better on five seeds, and worse by at most 0.011 on three |
| `relay_failures` with 40 cameras, `long_ridge`, and 30 s of `chain_86_percent` | 1 | 1 |

What reads old data stays: index version 4, clock jumps, copies of holds, stored logouts and groups, and the registry. So do Subscribe and StreamBlock, which are a released interface.

## Repetition

A search for runs of six equal or equally shaped lines found 14 pairs in `src/`, `web/src/` and `tools/`, once constants and fields were blanked. One was logic: the
handlers that list links and masks, which now share `send_valid_records`. The others are lists of counters or declarations, markup, and two encoders' differing settings.

## Three changed tests

| change | verdict |
| --- | --- |
| `BackfillPausesInAShortageAndThenHasItsFloor` expects 1,000 bytes/s, not 2,000 (8a924b6c) | As strict: it is still an equality, and follows a [measured decision](../gateway-moves.md#overload). Neither version checks that the floor saves anything, and it does not: [bug 560](../bugs/bug-560-backfill-floor-saves-nothing.md). |
| The browser test of reserve mode opens the overview directly (7203472f) | As strict. No assertion changed, and the wall, which it used to pass, is meant to wake the camera. It fails if the overview's subscriptions count as watching. |
| One CTest test for each deployment test (ae6fe0f1, 89cdaa45) | As strict. CTest lists all 46 methods that `unittest` finds, and the five that assert an uninterrupted stream run alone. No timeout of an assertion grew, and the added waits are for a fresh installation's first reports. The search for keys in logs used to see earlier tests' logs, and now follows every test. The tests no longer run on an installation that earlier ones have changed, which none asserted. |
