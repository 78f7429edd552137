# Design decisions

Each file has one decision: the problem, the options with their figures, and what failed. It describes the code of its
time; [the manual](../README.md#manual) describes today's. [bugs/](bugs/) has a file per bug, and [reviews/](reviews/) the
findings of independent tests.

| area | decisions |
| --- | --- |
| Links and routing | [The mesh](mesh.md), [link airtime and fades](link-airtime.md), [the link model](link-model.md), [loss recovery](loss-recovery.md), [lost blocks](block-delivery.md), [priced routing](priced-routing.md), [slow prices and balanced gateways](gateway-balance.md), [contention](contention.md), [moving before shedding](gateway-moves.md), [control on measured quantities](mesh-control.md), [a shortage of CPU time](cpu-shortage.md), [fewer wake-ups](wakeups.md) |
| Overload | [Allocating rates](rate-allocation.md), [tracing the overload scenarios](overload-traces.md), [price, drops and shedding](congestion.md), [resuming and failover](shedding.md), [pictures in severe overload](severe-overload.md) |
| Coding | [The fountain code](fountain-code.md), [redundancy](redundancy.md), [block length](block-length.md), [the loss sweep](loss-sweep.md) |
| Cameras | [Ingest](ingest.md), [dates](dates.md), [the spool's size](spool-size.md), [steering](steering.md), [patrol](patrol.md) |
| Gateways and viewers | [Serving viewers](gateway.md), [slow connections](slow-connections.md), [one copy per uplink](uplink.md), [one path estimator](path-estimator.md), [slow hosts](slow-hosts.md), [the HTTP server](http.md), [a crowd](gateway-overload.md), [one muxer per camera](live-ts.md), [ten times the region](wired-scale.md), [the console](console.md), [incidents and links](incidents.md) |
| Archive | [Quorum, repair and retention](archive.md), [holds and placement](archive-holds.md), [hard disks](hard-disks.md) |
| Operation | [Deployment](deployment.md), [the control channel](control-channel.md), [desired state and releases](desired-state.md), [trials and keys](trial-health.md), [ARM and small packages](arm.md), [power](power.md), [the reserve mode](reserve-mode.md), [terrain](terrain.md), [the process runtime](runtime.md), [late wake-ups](late-wakeups.md) |
| Test bed | [The simulator](simulator.md), [a strict radio model](strict-testbed.md), [real radios](real-radios.md), [the capacity limit](capacity-limit.md), [the checker](history-checker.md), [fault testing](fault-testing.md) |
| Reviews | [The last audit](reviews/review-growth-last-audit.md), [the upgrade to 0.9.0](reviews/review-0.9.0-upgrade.md), [Trials and the reserve mode](reviews/review-fleet-trials-and-reserve.md), [the third audit](reviews/review-growth-third-audit.md), [the second audit](reviews/review-growth-second-audit.md), [Fleet and fire](reviews/review-fleet-and-fire.md), [the audit](audit.md), [the design](design-review.md), [relaxed tests](test-waivers.md), [a test under load](substream-test-under-load.md), [the manual](manual.md), [full release notes](release-notes.md) |
| Measurements | [Where the time goes](time-budget.md) and [after the redesign](time-budget-priced-mesh.md), [real machines](real-machines.md), [the baseline](baseline.md), [SRT and RIST](peers.md), versions [0.4.0](results-0.4.0.md), [0.5.0](results-0.5.0.md), [0.6.0](results-0.6.0.md), [0.7.0](results-0.7.0.md), [0.8.0](results-0.8.0.md) and [0.9.0, with its missed targets](results-0.9.0.md) |
