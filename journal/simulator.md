# Simulator and radio emulator

Figures are from one 32-core AMD EPYC machine that other builds were using at the same time.

## A fade process that two processes agree on

**Problem.** In `up` the emulator runs at each sender, with no hub. Half of the pairs must fade in both directions at
once, a restarted process must resume the same process, and drift and weather change the mean continuously.

| Option | Outcome |
| --- | --- |
| Step a seeded two-state chain from time 0 | Rejected on paper. A restart replays the whole run, and the directions have different means, so their draws diverge at once. |
| Redraw the state in fixed slots | Rejected on paper. Burst lengths become multiples of the slot, and it is not continuous time. |
| Uniformize at the sum of both rates | Rejected on paper. The rate into the bad state is unbounded as the mean approaches 0.95. |
| Shared Poisson recoveries, with one exponential threshold each | Chosen. |

Recoveries occur at the rate 1 / mean burst, whatever the state. Each has a threshold E, drawn from Exp(1). At a time x
after the last recovery, in units of the mean burst, the link is bad if `x * s / (1 - s) > E`, where s is the bad
state's share of time. Good and bad periods are then both exponential, with the right means, which is exactly
Gilbert-Elliott. The random values do not depend on s, so two directions with different means can share them: one's
fades nest inside the other's. Each unit interval hashes its own recoveries from the seed, so any time costs O(1).

Drift had a trap. Interpolating between uniform values concentrates U around 0.5, which would make the worst links
better than specified. Moving between random points on a circle and folding the circle keeps U uniform at all times.

A frame's fate costs 63 ns with a warm cache (`simulator_bench`), or 0.08 cores at the valley's 1.2 million a second.

## Parallel and deterministic

**Problem.** A valley run has about 90 million frames, and all protocol tuning waits for it.

A global event queue is exact but serial, and was not built. With fixed 1 ms steps, nothing sent in a step arrives in
it, so a step's nodes are independent. The cost is up to 1 ms more per hop, which errs against the product.

- A node's frames are ordered by arrival time, sender and sequence, which do not depend on the thread count.
- A barrier of all threads would stall whenever one is preempted. A round instead counts finished tasks, and threads
  steal, so only a thread preempted inside a task delays it.
- Wired messages are few, about 25 per step, so they are moved serially between steps.

## Cheaper runs

**Problem.** The valley cost 6 to 7 CPU seconds per virtual second, for 1.13 million frames: 6 us a frame. The goal was a
third of that. **That is missed.** The gains below multiply to 0.56. A whole valley run on two threads of the busy machine
now takes 234 s, 412 CPU seconds and 6.9 GiB, where about 600 CPU seconds had been recorded before. That is 0.7, but the
protocol changed in between, and now sends ack copies and more repair.

**Method.** Other jobs kept the machine's L3 cache full. A dependent load took 160 to 200 ns in any working set above
4 MiB, against 10 ns for independent loads. Runs of one binary on different cores differed by 20%, which twice made a
gain look like a loss. The figures below are from running all variants at once on the *same* core, on three cores: 2.5 s
of the valley from boot, user plus system seconds. Time slicing evicts the cache more often than a normal run does. Side
by side on separate cores, the second row gained 18%, not 32%.

| Variant, cumulative | Three runs | Ratio |
| --- | --- | --- |
| Before | 26.4, 27.6, 29.2 | 1 |
| mimalloc with huge pages, and three steps at a time | 17.8, 18.2, 19.1 | 0.66 |
| Frames in recycled buffers, and prefetching | 16.3, 16.4, 17.3 | 0.60 |
| `ByteWriter` without `insert`, and a cached clock conversion | 16.0, 16.1, 17.1 | 0.59 |
| The same with jemalloc and huge pages instead (rejected) | 17.5, 17.8, 18.8 | 0.65 |

The allocators by themselves, one run each on separate cores: glibc 38.4 s, glibc with huge pages 37.5, mimalloc 34.8,
jemalloc with huge pages 35.6, mimalloc with huge pages 30.9.

- **Three steps at a time.** No frame arrives in less than the hop delay, so a node without a wired side can run that far
  while its state is in the cache. I expected the largest gain here, and by itself it gave none that I could measure
  (32.3 s against 31.3 s). The average relay is polled every 4 ms, so a window rarely holds two polls. It stays because
  it gives each node's frames in one list, which prefetching needs. The regions' windows are staggered, so the wired
  nodes still run every step beside an even load. A longer window is not possible: gateways all over the map are 1 ms apart.
- **Recycled buffers.** Each region used to append frames to a calendar of batches, which a dozen neighbors scanned: every
  write and most reads were cache misses. A frame now goes to its receiver's region under a mutex, in the buffer that
  the thread released last.
- **Two traps in GCC 12.** It deleted the calls to a function that only prefetched, and it compiled `std::ranges::copy`
  of a byte span to a loop over single bytes. Both showed only in `perf annotate`.
- **Not built: an arena per node**, prefetched whole. On paper, loading 12 KB per activation costs half of what the
  misses do, so it gains about 10% for a custom allocator.

**In the mesh**, a packet became one allocation instead of three, the queue a sorted array, and neighbors are prefetched.
The outputs were identical. By the same method, after the protocol had changed: 17.4 and 17.7 s before, 16.3 and 16.5 s
after, so 0.94. I did not measure these changes one by one.

What remains is flat. SipHash of the payload is 10%, first-touch misses in the mesh's neighbors and packets about 20%,
the allocator 4%, copies 4%, and the kernel's zeroing of new pages for the archive's footage 5%. All but the last are the
product's own work per frame, which the simulator must not skip.

## The region

It needed no change: 21 GiB, and 1,140 to 1,230 CPU seconds for 45 s. With the first radio format it missed its headline
target, with `viewable_ratio_p1` 0.933. All of its 146 lost blocks had been overtaken by a later one. With the second
format it lost none, and a relay's control airtime rose from 13 to 23 kB/s in both the valley and the region.

## Audit against the test bed's contract

- `camera_send_ratio` left out backfill symbols, which flattered runs with an outage. It now counts them.
- A test judged weather by `link_loss.realized`, and failed once nodes began to send ack copies into fades: that figure
  is weighted by frames, so it depends on the protocol. The test now uses probe nodes that send at fixed times.

## Power loss inside an operation

Disk operations take no virtual time, so a power loss between two steps would find every append already synced, and
test nothing. The disk is instead armed to throw out of one of the node's next six operations. Messages sent before
that moment are still delivered, which is what exposes an early ack.

## What the campaign catches

The first runs used the real archive, gateway, client and checker under a stand-in camera that bypassed the radio.

| Code | Failing seeds |
| --- | --- |
| Unchanged | 0 of 3,000 |
| Planted: a commit is acked before its sync, which is left to the next commit | 45 of 300 |
| Planted: a node answers as caught up without reconciling | 23 of 300 |

The generator has a pattern aimed at each: every archive node loses power at once, and the read-back starts with one
node stale, one empty and the third paused.

It also found one real defect. Seed 1668 of the first 3,000 lost 29 saved blocks: two archive nodes had each deleted their
oldest footage on running out of space, one of them for only half a second, and the third was dead. The first response,
classing a full disk as data loss so that it hit one node at a time, only hid that, and was reverted. The archive now
deletes nothing for a short ENOSPC, and the campaign again fills any number of disks at once.

## The state in 17 GB

`state` took 59.1 GB and 28 CPU-minutes. Replicas already shared each block by reference, so deduplication had nothing to gain.

| option | result |
| --- | --- |
| An archive quota | It works, but the read-back then covers only recent footage. |
| Payloads as handles | The checker would no longer see the real bytes. |
| **Runs of the source's generator, stored as seeds** | **17.1 GB and 28 CPU-minutes.** SplitMix64 is invertible, so two words reveal a run, at any offset of any file format. Other bytes are kept as they are, so the coding is lossless and bit flips still show. |

On a twenty-first of the state, the peak fell from 2.7 to 1.0 GB and no longer grows with the duration. CPU time rose from 45 to 51 s
there, in one run each on a busy machine, because each replica codes and regenerates its own copy. What remains is the product's own
memory, such as 3 s of blocks in cameras and 5 s in gateways. Encryption at rest would defeat the coding.

The wired fabric scanned every connection in each step. It now visits only those with something to send, in the same order, so
histories are identical. With 2, 10 and 30 gateways and 20 viewers each, its share of a profile fell from 0.003, 0.012 and 0.085 s per
simulated second to 0.002, 0.010 and 0.034. The rest follows the number of messages.

A read-back through a link that is little faster than the video never caught up with the cameras: a chain with two cameras was ended
after ten CPU-minutes and 9 GB. Cameras and relays now stop 5 s into the read-back, so a normal one still competes with live video.
