# Bug 301: GOP heads displaced watched cameras

- **Found by** a model that tested the mesh's fixes. [Bug 35's GOP heads](bug-035-long-freezes.md) caused it, before their release.
- **Symptom.** Five unwatched cameras with a GOP of 10 s and no substream overloaded a relay. On the real programs, a watched camera behind it had 3% of its
  main video live, against 88 to 100% on 0.7.0.
- **Cause.** A head bid 2.5 to 3 s, and a camera with one watcher 1.3 to 2.3 s. And heads were sent into any queue, so a watched camera that had shed could not resume.
- **Fix.** A head bids as an unwatched camera that has never shed, and the GOP's tail 650 ms less. A head is shed at a price of 650 ms, since such a queue has
  already displaced the tails. The watched camera then has 87 to 98% live, in seven runs.

  | in `simulate` | 0.7.0 | before | after |
  | --- | --- | --- | --- |
  | 6 cameras on a chain, GOP of 6 s, 12 seeds: watched video viewable | 0.87 | 0.59 | 0.86 |
  | The same: violations of promise 5 | 202 | 21 | 107 |
  | 24 cameras, GOP of 8 s, 8 maps: violations of promise 5 | 59 | 2 | 3 |
  | The same with a GOP of 6 s | 107 | 2 | 4 |

- **What failed.** The lower bids alone left the watched camera 75 to 85% live, and raising every watched bid by 650 ms 82 to 85%. Shedding a head after 1.3 s without a
  confirmation brought back most freezes.
- **Tests.** `Overload.GopHeadsDoNotDisplaceAWatchedCamera`, and `RateControllerTest`'s `AnUnwatchedGopHeadOutbids…` and `ShedsAGopHeadIf…`.
- **Cost.** Where the heads alone overload a route, unwatched pictures freeze more often than before, as the second row shows.
