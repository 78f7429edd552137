# Review of the fixes for bugs 282, 336, 349 and 350

A model compared fb658fe ("after") with bb729c1 ("before"). A freeze is a run's longest one. The four commits only add tests, and weaken none.
Campaign seeds 2600000 to 2600159 passed.

## 336: one regression, bug 365

- **Relay deaths alone are not slower.** On the real programs, two or three of a row's four relays died, 14 times per case. The mean freeze was 0.37 s before and 0.39 s after at 2.5 Mbit/s
  and 10% loss, and 0.20 and 0.12 s at 20 Mbit/s and 25% loss. A mixture with 0.7.0's nodes gave 0.39 s.
- In `simulate`, nine kinds of relay failure showed no significant change on 16 seeds each. They included rain, slow CPUs, slow radios and no link retries.
  Nor did the mean on radios of 0.5 Mbit/s (200 seeds: +35 ± 65 ms), but one seed there froze for 7.5 s, against at most 4.7 s before.
- **Radios that slow sharply are worse.** When ten relays die and all relays' radios fall from 60 to 0.72 Mbit/s, 30 of 200 seeds violate `slow_reroute`, against 4.
  The mean freeze is 4.3 s against 3.6 s. A fall to 1.8 Mbit/s that overloads the routes costs 0.2 to 0.3 s, with no violation.
  The real programs gave 4.1 s against 3.7 s for a slowdown alone, which is within the noise of 9 faults.

## 282: held

- The reproduction on the real programs, 8 wired outages of 20 cameras each: no sampled picture was over 0.94 s old with a substream, or 0.41 s without one.
- The longer substream costs little. With a GOP of 10 s at four loads (16 seeds each), the viewable ratio changed by -0.004 to +0.018.

## 349: held, in `simulate` only

- After an outage of 2.4 s with a GOP of 8 s, 0 of 16 seeds froze for over 5 s, against 12. On an overloaded route 14 did, against 16. Repeated short outages showed no change.
- Two of the three original scenarios pass. Seed 1554 still freezes for 5.8 s, as the fix's journal admits.

## 350: held, with its stated cost

- The reproduction on the real programs: 3 of 3 crashes left all frames. Three wired outages left 77 to 79% with freezes of 4.9 to 5.4 s, like 0.7.0.
  With the later 7f5db07 (in 24783fd), 2 of 2 crashes left all frames, and two wired outages left 85 and 94% with 4.5 and 3.6 s.
- Ten cameras with a GOP of 10 s on about half of a relay's rate, five wired outages: 78 to 100% and up to 4.6 s before, at least 99% and up to 0.9 s after, and 1.3 s with 7f5db07.
  On an idle route with 10% loss, both builds delivered all frames.

The move of `state_file` in 14a7138 was not tested by itself.
