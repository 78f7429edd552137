# Bug 425: in thick smoke, a gateway's neighbors still run out

- **Symptom.** `smoke_days` with `--set power.solar_wh_per_day=75` empties 15 relays on its last night, and the worst 1% of cameras are live for 0.964 of the time.
- **Cause.** The [airtime budget](../power.md#the-airtime-budget) starts too late for such smoke, and saves no idle power.
- **Fixed part.** With the scenario's own 110 Wh, seed 8102 emptied 8 relays, and now none.
- **Test.** `SimulatedBatteriesTest.RelaysWithoutAnAlternativeShedMainStreamsToLast` covers the fixed part. The rest has none, since a run takes minutes.
