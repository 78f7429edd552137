# Review of the fixes of bugs 258, 287, 315, 319 to 322, 327 and 335, and of `check` (307, 316, 339)

By a model that wrote none of them, on commit 0a28d0e, compared with bb729c1 and 0.7.0.

## `check`: the former verdicts were false alarms; the new one is nearly, but not exactly, as strict

- **307, 316.** In seeds 1700043 and 1801373, a separate checker that uses only digests and capture times finds every viewer's blocks and the archive's in order and unique. The lower epoch's
  blocks are on no archive node, and the viewer that `check` named had a stall notice 0.85 s after the capture.
- **339.** Of 413 simulated runs with reboots and restores under a provisional epoch, the old `check` rejects 207, 107 of them with `duplicate`. The new one and the separate checker accept all 413.
- **Strictness.** Five such histories were falsified at random: blocks copied, renumbered, swapped, archived, unarchived or delivered. The new `check` rejected all 1,721 in which the separate checker found a duplicate or a wrong order.
- **One constructed order violation now passes (bug 357):** a block of the lower epoch that is read back out of order but has no `durable` event. With that event it is rejected.
- **Live dates (315, in the same commit).** Seed 1801067 was a false alarm: the camera was cut off or paused from before the majority returned until just before it sent those blocks. But the exemption is
  **wider than that needs (bug 357):** a 1 ms outage restarts the 5 s, even for a camera that never had a wrong time, and repeated outages do so without a bound. It must begin within an exempt period. Archived dates are judged as before.
- The product was not seen to produce either violation. Verdict: keep both commits.

## 315

- The bug's script passes. On the programs, in a permanent tie with correct gateway clocks, everything is saved with the right date.
- 80 simulated runs with wrong clocks and a missing node (1, 3 or 4 archive nodes, offsets of 0.7 s to 1 h, camera reboots), before and after: no violation, and the same on-time ratio to within 0.006.
  Runs with misdated footage fell from 17 to 8. One of the 8 had none before: the gateways disagreed, and the tie outlasted the 60 s, which is the documented limit.
- A cost that the journal omits: a camera that loses power during the wait loses its last 2.5 s or so, as in any outage of the archive. Before, they were saved.

## 319

- The script passes in its variant that accepts the new name, which asserts the same footage and holds. The original stops in its set-up, since it expects the old name.
- A sole archive node was started about 200 times, 146 of them with SIGTERM or SIGINT 3 to 40 ms later, and random earlier backups were restored with `cp -a`, `cp -r` or `rsync -a`, some between downgrades to 0.7.0.
  All 100 exports were unchanged, all 50 holds were listed, and no timeline had a gap. No stop hung.

## 327

- Unchanged, so its script still exits with 1. The journal's reasoning holds by reading: the listed blocks can be exported, and none was called saved.

## 258, 287, 320 to 322, 335

- The scripts of 287, 320, 321, 322 and 335 pass.
- On the programs: an installation of 0.7.0, provisioned again, restored from a backup of 0.7.0's whole directory, then an archive node and a gateway moved. Exports, holds and a pin survived, each node ran once,
  and each camera had one gap of 0.2 s, at its own restart.
- `provision` and the manual's loop on mock hosts, with random moves, removals, returning rows and interruptions at any step: in all 67 sequences each node ended on exactly its host, and no keys remained elsewhere.
- With backups and restores added, 85 of 102 sequences were right, 15 were refused because the list had a change that no gateway had applied, and 2 showed **bug 356**: if the backup is newer than the last loop, a moved or removed camera
  keeps running on its old host. 0.7.0 leaves a moved one there too. New is that the list that matches the gateways' files is refused in that case, so a second run cannot name the old host.
