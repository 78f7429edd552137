# 476: a release on a chain can freeze a picture for over 5 s

- **Found** once the checker no longer excused a rollout's restarts. Take the chain of `tests/management/fleet_test.cpp` and one `roll_out` of 1 MiB at 1 s. On seeds 1 to 30, the longest freeze
  is 2.1 to 5.5 s, and seed 15 exceeds 5 s.
- **Cause,** from the trace of seed 2. Relays without an alternative restart together, 2.5 s after their orders. With 20% loss on each of 12 hops, some orders arrive after the first relays have gone, so the restarts follow each other.
- **Open.** An order could name a common time for the restart. The footage is spooled.
