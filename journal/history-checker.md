# Recording and judging a run

## Problem

Every figure and every promise is read from the history. A checker that can pass on too little evidence, or a recorder
that loses its last lines when it is killed, would make all later measurements worthless. The valley writes about two
million lines, and each experiment reads them twice (report and check).

## Surviving SIGKILL

| option | result |
| --- | --- |
| Buffer and flush on a timer | Loses lines that the node has acted on. Rejected without building it. |
| One `write` per line, and let the reader skip a torn last line | Then a truncated file looks like a killed recorder. Rejected without building it. |
| One `write` per line, padded so that no line crosses a 4 KiB page | Chosen. The kernel checks for a fatal signal between the pages of a write, so a line inside one page is all or nothing, and the reader can reject every torn line. |

The chosen writer took 3.6 s for 2.31 million lines, 1.6 us each, on an AMD EPYC host. Over a 75 s run that is 0.05 cores
for all recorders together. A torn line was never observed; the padding is a precaution.

## Reading

simdjson's DOM parser on one thread, a line at a time. On a generated history of the valley's size (2.31 million lines,
264 MB), the report took 1.7 s and `check` 1.6 s. That met the aim, so a parallel reader was not tried.

## Definitions with more than one reading

- **Gaps.** The first idea was to add up undelivered blocks. That misses a camera process that dies without a fault,
  since it captures nothing and so loses nothing. `slow_reroute` therefore measures time that no delivered block covers,
  and such a camera counts as 0 in the worst-camera ratios. `longest_gap_ms` still counts video, because clock drift
  leaves microseconds between consecutive blocks, and a perfect run should report 0.
- **Priming.** The first version let a primed block excuse every earlier block of the subscription. The client primes
  only with blocks certainly older than the subscription, so the exemption could only have hidden a bug. It was removed.
- **Two archive nodes down.** Exempting every block without a surviving disk copy would excuse a missing anti-entropy
  pass in `archive_faults`, where one node is wiped and another is rolled back later. Only copies on nodes that are down
  during the read-back are excused.
- **Retention.** Trusting the archive's own "no footage" would let it define its losses away. The test bed derives the
  horizon from the scenario.
- **No recovery.** Reporting the time to the end of the interval would meet the target whenever the last fault came late.
  It is `null`, which misses every target.

## Early frames, substreams, ages and dates

**Recording early frames.** A line for each frame would be about 1.7 million lines in a minute of the valley, each a system
call in `up`. Consecutive frames of a block share a line instead, written before the stream's next event, so the file
keeps the order that the application saw. A repeated or skipped index starts a new line, which is how the checker sees
it. Lines grew past the old 256-byte bound, so the padding that keeps a line within one page now precedes it.

**The truth.** The history used the camera's own estimate as the capture time, so a late source could never violate
anything. A side channel from the source to the recorder would not survive a reboot, after which the spool still has the
block. A synthetic frame now starts with its true time, and the recorder reads it from the media. The first 500 campaign
seeds with late sources found ages understated by up to 3.5 s when a node boots during a stall, and two wrong dates.

**A wrong guess.** A block without an epoch took the number after its predecessor's. With early frames, a killed camera
leaves a block that viewers saw and that was never recorded, and the checker gave its number away: four false
`unreported_missing` in those seeds. Such numbers are now skipped.

**Not detected.** A client that holds a block back shows only as latency, since the history cannot tell it from a slow
connection.

### Boundary cases

| case | rule |
| --- | --- |
| Warm-up and drain | `unreported_missing` and `slow_reroute` cover the measured interval. Every other violation counts over the whole run. |
| Equal times | A range at the same microsecond as the later delivery is in time. So is a `durable` at the same microsecond as `saved`. |
| Subscription start | It covers every block captured from `subscribed` on, and everything after its first delivery. A primed block is not a delivered one. |
| Subscription end | The 3 s limit applies if it expires before `unsubscribed` and before the end of the drain. |
| Resubscription | Order and uniqueness hold across a viewer's subscriptions to a camera. |
| Missing range | It covers only blocks that were captured by then. |
| Stall notice | It covers the blocks from `first_block` up to the next delivery. A later stall needs a new notice. |
| Block without an epoch | A range or notice must cover the number that follows its predecessor's. |
| Gap | Time in the measured interval that no delivered block covers. It ends when the camera becomes unreachable or is down (`kill`, `power_loss`, `wipe`, `rollback`, `pause`), and a new one starts when it is back. A camera that stops capturing without a fault has a gap. |
| Release on another gateway | It is not `held_back`, and neither is a release after a restart or a pause of the decoding gateway. |
| Archive nodes down at the read-back | A block is exempt only if at least two nodes held it and all that held it are down. Wiped or rolled-back disks exempt nothing. |
| Retention | A block is exempt if it first became durable before `retention_start_us`, or before the last `retention_bytes` of media did. The test bed computes both from the scenario, not from the archive's answers. |

## `never_saved` per route

One shedding camera anywhere excused every stalled backfill, so the rule would never have applied to a large installation.

| who is excused | assessment |
| --- | --- |
| Only the shedding camera | A watched camera keeps its video on a full route, and would be blamed. |
| The cameras of its gateway | One throttled camera would excuse half of the valley. |
| Those on its best path | Blocks spread over many paths. |
| **Those that shared a radio with it, while that radio was over half busy** | Adopted. The emulator records them. |

A processor or a wired link can be the bottleneck too. So if no such radio explains the shedding, or the gateway has a fault, all cameras of
that gateway are excused. No camera is excused that the old rule blamed.
