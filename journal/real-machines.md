# The valley and the state on real machines

## Questions

One host cannot answer these, because its 32 cores are full with the valley alone, and its processes share a clock, a kernel and a loopback.

1. With priced routing, allocated rates and viewer gateways, does the valley hold on about 19 shared hosts? 0.8.0's worst 1% was 0.40 to 0.91
   there, and decoded to saved took 1.2 to 1.7 s at p99. The targets are 0.99 and 100 ms, in three runs of three.
2. Does the archive lose a saved block when hosts really lose their unsynced writes, with capped disks?
3. Once the valley holds: does `state` run at full size, and without a violation when a gateway's host and an archive host lose power?
