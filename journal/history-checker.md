# Recording and judging a run

## Problem

Every figure and every promise is read from the history. A checker that can pass on too little evidence, or a recorder
that loses its last lines when it is killed, would make all later measurements worthless. The valley writes about two
million lines, and each experiment reads them twice (report and check).

## Surviving SIGKILL

| option | result |
| --- | --- |
| Buffer and flush on a timer | Loses lines that the node has acted on. Rejected without building it. |
| One `write` per line, and let the reader skip a torn last line | Then a truncated file looks like a killed recorder. Rejected without building it. |
| One `write` per line, padded so that no line crosses a 4 KiB page | Chosen. The kernel checks for a fatal signal between the pages of a write, so a line inside one page is all or nothing, and the reader can reject every torn line. |

The chosen writer took 3.6 s for 2.31 million lines, 1.6 us each, on an AMD EPYC host. Over a 75 s run that is 0.05 cores
for all recorders together. A torn line was never observed; the padding is a precaution.

## Reading

simdjson's DOM parser on one thread, a line at a time. On a generated history of the valley's size (2.31 million lines,
264 MB), the report took 1.7 s and `check` 1.6 s. That met the aim, so a parallel reader was not tried.

## Definitions with more than one reading

- **Gaps.** The first idea was to add up undelivered blocks. That misses a camera process that dies without a fault,
  since it captures nothing and so loses nothing. `slow_reroute` therefore measures time that no delivered block covers,
  and such a camera counts as 0 in the worst-camera ratios. `longest_gap_ms` still counts video, because clock drift
  leaves microseconds between consecutive blocks, and a perfect run should report 0.
- **Priming.** The first version let a primed block excuse every earlier block of the subscription. The client primes
  only with blocks certainly older than the subscription, so the exemption could only have hidden a bug. It was removed.
- **Two archive nodes down.** Exempting every block without a surviving disk copy would excuse a missing anti-entropy
  pass in `archive_faults`, where one node is wiped and another is rolled back later. Only copies on nodes that are down
  during the read-back are excused.
- **Retention.** Trusting the archive's own "no footage" would let it define its losses away. The test bed derives the
  horizon from the scenario.
- **No recovery.** Reporting the time to the end of the interval would meet the target whenever the last fault came late.
  It is `null`, which misses every target.
