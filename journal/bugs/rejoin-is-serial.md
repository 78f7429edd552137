# 415: nodes rejoin one hop after another

- **Found by** `FleetTest.EveryNodeBehindADarkRelayCatchesUpAfterARotation`. A relay of a chain was dark during a key rotation, so six more
  nodes missed it too. After its return, the camera had no picture for about 10 s, and `check` reported a slow reroute.
- **Cause.** A node has its neighbors' new tickets only once a gateway has given it its files, which takes two calls at each hop.
- **Fixed.** The tickets of the whole region [travel in one frame](../trial-health.md#rejoining-415). The test now checks promise 5.
