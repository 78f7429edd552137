# Bug 36: promise 4 failed on two hops and in long fades

**Found by** a model that tested the mesh.

**Symptom.** Without link retries, two links of 35% loss in fades of 100 ms decoded 97.0 to 97.9% of the blocks.

**Cause.** The lost blocks came in runs of 2 to 3 s, of which often no symbol arrived. A sender waits while its link is silent,
and a probe needs both directions. The probes backed off and missed the gaps between fades, the link went down after 600 ms, and
the waiting video expired after 1.5 s. No redundancy covers that.

**Fix**, only without link retries. A sole link's probes back off a quarter as fast, and it goes down after 1.6 s. A node with
spare airtime and CPU time keeps video for 4 s, so that a late block is still decoded and saved. The reproduction now decodes 99.75%.

| captured blocks decoded, mean of 6 seeds | 2 hops, 100 ms | 2 hops, 250 ms | 12 hops, 250 ms |
| --- | --- | --- | --- |
| Before | 98.93% | 95.68% | 96.80% |
| The probes alone | 99.56% | 98.00% | 97.63% |
| The link timeout alone | 99.62% | 97.53% | 98.37% |
| The expiry alone, with assemblies kept for 5 s | 99.22% | 97.39% | 98.56% |
| All three, as kept | 99.54% | 99.31% | 99.54% |
| Their symbol loss | 24% | 18% | 29% |

Keeping assemblies longer at the gateway added nothing.

**Tests.** `Coding.DecodesWithTheWholeLossOnTwoLinks`, `Coding.DecodesInFadesOf250Milliseconds`.

**Longer fades.** Relays dropped waiting video after 4 s, and the gateway dropped a half-received block after 2.8 s. Relays now keep it
for 8 s, and the gateway waits until a much later block arrives. With fades of 1 s on 12 hops, all 16 seeds decode at least 99.5%, against
one before, and the send ratio fell from 2.1-6.2 to 1.8-2.2. A longer link timeout gained little, and made more blocks late. The test is
`Coding.DecodesInFadesOfOneSecond`. A packet's age field ends at 8.2 s, so a longer outage leaves its blocks to backfill.

**Cost.** Without link retries, a sole next hop's death is noticed 1 s later.
