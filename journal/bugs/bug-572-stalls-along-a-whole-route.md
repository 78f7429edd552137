# Bug 572: stalls along a whole route freeze a picture for 6.5 s (open)

Found by `tools/audit/simulate_overload.py --profile stalls --first-seed 571009 --seeds 1`, which repeats it. The other 11 seeds from 571000 froze for at most 4.4 s.

- **Scenario.** Each hop has 2 to 50 ms of delay. Camera 17, gateway 0 and four of the busiest relays each stall for 70% of the time, in bursts of up to 1 s, and other
  relays for 20 to 50%. No node dies.
- **Symptom.** One `slow_reroute` of 6.5 s. Nothing is late, corrupt or lost.
- **Cause.** Not traced. The stalls of three such nodes in series can exceed the deadline of 2 s by themselves. It has no test in the suite.
