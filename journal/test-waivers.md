# Relaxed fault tests, checked by a second reader

## Problem

Four fault tests had been relaxed after they failed, each by its own author. For each, the relaxation was undone and the
failures were read block by block. All runs are in `simulate`, at the code of `a2a2ce7`, unless they say otherwise.

| relaxation | was the test wrong? | wider than its reason? | hid a defect? |
| --- | --- | --- | --- |
| The campaign did not judge promise 5 where weather met links without retries | Yes | Yes | No |
| The campaign's epoch loss ran with no other camera or wired fault | In part | Yes | Yes |
| The audit's load went from 0.3 to 0.12 | For backfill only | Yes | Yes |
| Promise 5 requires a path that carries a keyframe in 2 s | Yes | The condition is not; the throttles were | The same one |

## Weather without link retries

With weather forced into 1,200 seeds without retries, 15 had a gap, of 5 to 7.3 s. In each, symbols kept arriving but 55
to 90% were lost. The route worked, and was far outside promise 4. The camera is slow to add repair there, because
feedback crosses the same route twice and missing feedback must not raise the rate.

The waiver covered the whole seed, so 50 ms of weather anywhere excused a dead route 15 s later. It now exempts single
blocks: those sent in weather that lost over 30% of their symbols, but not all. The 15 seeds pass. Exempting every lossy
block was rejected, since a black hole loses 100%.

## Epoch loss with a clock step back

| other faults allowed | seeds | failed |
| --- | --- | --- |
| Camera faults other than reboots; one archive node down, wiped or rolled back at that moment | 500 | 0 |
| All of the campaign's | 500 | 6 |

In two of the six, only the camera had ever known the lost epoch, and no viewer or archive node held a block of it. That
is the stated condition. In four, a gateway without its wired side granted a low epoch; in three of them another gateway
that knew the right one answered 0.2 s later. Between 3 and 12 blocks were archived before older footage. The
condition said "a node that knows the epoch is reachable", which was true there, so this was a defect. An isolated
gateway now grants later.

The combination now always has a failed archive node, and draws camera and gateway faults too. Only a second reboot,
wired isolation and a second archive node's fault stay excluded. 1,000 such seeds pass.

## The audit's load and throttles

The audit's schedules were simulated with the synthetic source at 15 frames a second, for 55 s.

| profile | setting | on time | seeds with `slow_reroute` |
| --- | --- | --- | --- |
| No faults | load 0.12 and 0.2 | 1 | 0 of 8 |
| No faults | load 0.3 | 0.79 | 0 of 4 |
| `mesh` | load 0.12 | 0.93 | 0 of 20 |
| `mesh` | load 0.2 | 0.71 | 0 of 20 |
| `mesh` | load 0.3 | 0.47 | 5 of 20 |
| `overload` | throttle 0.4 | 0.67 | 0 of 12 |
| `overload` | throttle 0.25 | 0.62 | 6 of 12 |
| `overload` | throttle 0.15 | 0.60 | 9 of 12 |

A load of 0.3 is a valid test of promise 5, which already excuses shed video. It is not a valid test of backfill, which
needs spare airtime. Nor is 0.2: in `up`, on a busy host, 13 and 21 of 24 cameras had not caught up after 120 s. So the
base load stays 0.12.

No protocol can deliver over a radio that needs 2 s for a keyframe, so the condition on promise 5 is right, and so was
the end of stacked throttles. But the same change raised the least factor from 0.2 to 0.35. At 0.25 a keyframe takes a
quarter of a second, well inside the condition, and gaps lasted up to 15 s. The camera kept sending, every block lost
part of its symbols in a queue, and keyframes often missed by one to three symbols. The range is 0.2 to 0.5 again,
which is a load of 0.24 to 0.6, and so covers what the lighter base load gave up.

Dropping by bid at congested relays ([congestion.md](congestion.md)) fixed the ten failing schedules that it was tried
on. Seeds that it had not seen, at `86aa6cd`:

| profile | setting | seeds with `slow_reroute` |
| --- | --- | --- |
| `mesh` | load 0.3 | 0 of 12 |
| `overload` | throttle 0.25 | 3 of 12 |
| `overload` | throttle 0.2 to 0.5, as committed | 5 of 36 |

In three of the eight, keyframes decode but are late. In five they still lose symbols in a queue, for 11 to 18 s.

## Later changes

| change | verdict |
| --- | --- |
| The audit takes its UTC offset at the start, and accepts a date between a frame's scheduled and actual sending | As strict. The two times differ only when the audit itself stalls, which used to exempt the block. |
| The check accepts a repeated `captured` event for a block without an epoch | As strict: the digest must match, and one capture under two numbers is now a duplicate. |
| The coding test asks for 99% on time from all cameras, in place of a route loss of at most 30% | Stricter. The old bound only kept a camera from being exempt, and now none is. |
| The placement test accepts any split of five radio nodes between two hosts, in place of three and two | As strict about precedence, its subject: both hosts are used, and no other. Equal counts are no longer intended. A new test covers the balance, and fails with 36, 268, 52 and 44 cameras per host if nodes are divided by count. |
| `up --spread-recorders` | A default run is unchanged: the offset is 0, and a test fixes both layouts. [wired-scale.md](wired-scale.md) gives the standard layout's miss first. |

## Tests replaced since 0.4.0

The mesh's control and the camera's rate control were rewritten, and their tests with them. A reader who wrote neither
compared every removed or changed assertion in the scenario, mesh, rate control, gateway, archive and HTTP tests with
its replacement.

| change | verdict |
| --- | --- |
| `Overload.CostsTheEndsOfGops…` became a case without substreams and one with them | As strict. 0.4.0 had no substream, so the first has the old workload, seed and limits (0.72 viewable, at least 0.68). The second is new: 0.60 viewable and 0.986 live. It lacked the old bound of viewable over on-time video, which is now added. On seeds 1 to 4 the substream costs 0.02 to 0.13 of the main stream, and shortens the longest freeze from 4.0 to 0.5 s. |
| `slow_reroute` no longer exempts shed video | Stricter, in every scenario test. |
| `Coding.EveryFountainCodeDelivers…` is gone | It tested only the three removed codes. The other `Coding` tests and the first `Backfill` test are unchanged. |
| `BackfillSchedulerTest` became a `RateControllerTest` | Weaker: it kept only full rate and none, so a rate that ignored the load passed. The half and quarter rates are restored. |
| `AdmissionControllerTest` and `CircuitBreakerTest` became `RateControllerTest` | As strict for what remains: resuming only at a keyframe, watched cameras first, and a keyframe every 5 s without a substream. |
| `CongestionNeverRaisesTheSendRatio` uses 2 link retries in place of unlimited ones | Stricter: with unlimited retries the ratio is now constant, which another test asserts. |
| The two `Delivery.BlocksLengthen…` tests are gone with their mechanism | Weaker: one was the only run with a long hop delay, 40 ms. It is restored, and must have 99% on time. |
| `RelayTest` became `ForwardingTest` | Weaker: no test had a relay discard a duplicate, or a packet that expires without a route. Both are restored; such video now counts as `expired`, not `no_route`. Mutated frames are tested in the codec. |
| `FullQueueDropsFromTheSourceThatExceedsItsShare` is gone | The scheduler has no share per camera: it drops the lowest bids. No promise names one. |
| `Reboots.OnAnOldDisk…` counts discarded blocks in a second run | Stricter: over 240 in place of over 0. |
| `Peers.ShareCameraStatus…` runs for 300 ms in place of 200 | As strict about its subject, the content and age of shared state. |

## The last changes of 0.5.0

A model that wrote none of them compared each change with what it replaced, up to `ed2de7e`.

| change | verdict |
| --- | --- |
| `acf8638`: promise 4's case with 100 ms fades has a link loss of 0.07 in place of 0.078. The old loss moved to a new test, which also accepts "not applicable". | As strict. At that commit the old case lost 31% of its symbols, so `check` judged no camera, and 0.994 was on time: the test's premise failed, not the promise. The old workload keeps its seed and its three limits, and 99% on time covers every camera. The new case loses 29%, and 1,197 of 1,200 blocks decode. |
| `213f4d1`: less airtime in flight | It adds a test, and changes no assertion. |
| `a98ea08` to `d556fb3`: the CPU delay | As strict. Two callers pass `{.is_flushed = …}` in place of a `bool`, which still flushes every frame. The beacon and backfill tests each gain an assertion. |
| `6628606`, `3851766` | They add a client vector and a scenario, and change no assertion. |
| `44f3658`: the fuzz targets recognize a payload digest by its input's size | No assertion changes. Tags stay zero, unless their input has the form of a digest's. |
| `7d6fec3`: the campaign excuses a camera's unsaved blocks that begin up to 100 ms after its power loss | Wider by exactly its reason. The simulated node runs for up to that long after the recorded time, so the check was wrong. `saved_lost` is unaffected. |

Both long-fade cases depend on their seed. On `d556fb3` and seeds 71 to 78, at least 0.993 was on time in all 16 runs. But
one seed at 0.07 left no camera within 30%, and one at 0.078 had a send ratio of 2.72, above the limit of 2.6. On the test's
own seed, 0.078 now leaves one camera within 30%, and 0.992 on time.
