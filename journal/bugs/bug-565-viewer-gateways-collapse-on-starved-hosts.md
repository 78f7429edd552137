# Bug 565: all viewers of the state lose video on starved hosts (open)

Found by `state` on 195 hosts with a mean steal time of 30%, in [the last series](../real-machines.md#the-last-series). It has no test, and was not reproduced in `simulate`.

- **Symptom.** The viewable ratio was 0.6 at first, at most 0.12 from 10 to 16 s, and 0.65 at the end. Of 92,000 blocks, 36,000 were lost after decoding.
- **Timing.** All dispatchers turned to the fire at 3 s. A radio gateway and an archive node had no power from 6 to 16 and 18 s. Steal time did not rise meanwhile.
- **Evidence.** Viewer gateways' user time rose from 10 to 24% of their hosts, and was back at 11% after the two nodes had returned. In 25 sampled histories, `slow_connection`
  rose at 10 s and `gateway_failover` at 13 s, so failovers follow the slowness. Gateways found a peer unreachable 172 times.
- **Cause.** Not traced. Failovers and recovered blocks probably add work to gateways that already lack CPU time. Whether the power loss or the dispatchers start that is unknown.
  The same schedule was 0.88 viewable at 12% steal time.
