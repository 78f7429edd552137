# Choosing the fountain code

## Problem

Blocks have 5 to 150 source symbols, and every symbol beyond K costs solar power on 6 to 15 hops. A gateway decodes 400
streams. The targets were a mean overhead of at most 0.06 symbols, and at most 1.3 times ISA-L's kernel time for the
same arithmetic. The full tables and their commands are in [docs/fountain-code.md](../docs/fountain-code.md).

## Decision: the dense systematic GF(256) code

At K = 64, 30% loss, with ISA-L 2.30 as the kernel:

| code | mean overhead | in bursts of 32 | encode / decode, µs | decode without loss, µs |
| --- | --- | --- | --- | --- |
| dense | 0.000 | 0.000 | 33 / 45 | 2.2 |
| tapered | 0.005 | 0.185 | 35 / 48 | 2.2 |
| tuned binary, elimination | 1.60 | 1.32 | 13 / 152 | 95 |
| robust soliton, peeling | 25.7 | 27.8 | 11 / 95 | 71 |

- The binary codes miss the overhead target by a factor of 25 or more. They are also not systematic, so a camera could
  not send while the block fills, and the gateway would decode even when nothing was lost.
- The taper misses the target in long bursts from K = 32: late repair symbols are sparse and often omit the few missing
  columns. It saves nothing up to K = 128, because its first 16 repair symbols have degree K / 2 or more and sparse rows
  cannot share ISA-L's six-row kernel. It encodes 1.3 to 1.5 times faster at K = 256 and 2.7 times at K = 1,600.

## Tuning the binary codes

Mean overhead at 30% loss, averaged over five adjacent values of K with 400 blocks each. A fixed generator gives each K
one particular code, so single values scatter: robust soliton needs 7.2 extra symbols at K = 8 and 6.4 at K = 16.

| robust soliton c, δ | K ≈ 16 | K ≈ 64 | K ≈ 200 |
| --- | --- | --- | --- |
| 0.03, 0.5 | 13.2 | 20.7 | 48.4 |
| 0.05, 0.5 | 9.6 | 21.5 | 47.4 |
| **0.1, 0.5** | 7.4 | 21.9 | 54.2 |
| 0.2, 0.5 | 8.8 | 19.8 | 67.0 |
| 0.05, 0.05 | 14.6 | 27.4 | 62.0 |
| 0.1, 0.05 | 11.2 | 26.5 | 83.2 |

| tuned degree | K ≈ 16 | K ≈ 64 | K ≈ 200 |
| --- | --- | --- | --- |
| ln K | 3.06 | 3.91 | 9.94 |
| 1.5 ln K | 1.48 | 1.68 | 2.15 |
| **2 ln K** | 1.57 | 1.62 | 1.60 |
| 3 ln K | 1.70 | 1.59 | 1.59 |

2 ln K is the sparsest rule that stays at the 1.6 symbols of a dense random binary matrix. Its worst K is 5, with 3.7.
The tuned code reuses the GF(256) solver, since a binary matrix has the same rank in both fields. An inactivation decoder
should be faster at large K, but it cannot lower the overhead, so it was not built.

## What each change gained

- **Cauchy rows for ids below 256.** Random rows gave a mean overhead of 0.003 at K ≈ 16 and 64; Cauchy rows give 0. That
  is one block in 330 that was lost when exactly K symbols arrived. Higher ids stay random, so the code is still
  rateless. At K ≈ 200, where ids pass 255, there is no gain (0.006 against 0.003, which is 12 blocks against 6).
- **Closed-form inverse of a Cauchy system.** It replaces O(missing² K) elimination by O(missing K) table lookups. As
  decode / kernel with GFNI, in one pair of runs: 4.69 to 4.05 at K = 16, 2.28 to 1.96 at K = 64, 1.68 to 1.44 at
  K = 190. With one missing symbol the difference is within noise. The guess that elimination was most of the excess
  was wrong: the profile then showed it spread over copying, the inverse, table copies and `malloc`.
- **Summing rows in groups of 16 during elimination.** One kernel call over thousands of rows reads them all in
  parallel. Grouping took the worst case (K = 4,096, no source symbol) from 9.4 s to 3.8 s, in one run each. It changed
  nothing measurable at K = 256 or 1,600.

## Reaching 1.3 times the kernel

Decoding took 1.3 to 4 times ISA-L's kernel. It cannot reach 1.3 on top of that kernel, because it must also copy the
symbols and invert the system, so the kernel itself had to get faster.

**Roofline.** K = 64 with 20 missing symbols of 1,360 bytes is 28,160 64-byte products. A loop of `GF2P8AFFINEQB` and
`VPTERNLOGQ` on registers does 6.8 products per ns on this core, so the bound is 4.1 µs. ISA-L 2.30 has no GFNI kernel and
takes 19 µs. ISA-L 2.32.1 takes 8.5 µs.

| change, against ISA-L 2.32.1 | K = 16 | K = 32 | K = 64 | K = 128 | K = 256 |
| --- | --- | --- | --- | --- | --- |
| before: decode / kernel at 30% loss | 3.72 | 2.53 | 1.82 | 1.72 | 1.62 |
| own GFNI kernel | 3.11 | 2.00 | 1.43 | 1.26 | 1.06 |
| and one allocation each for all repair symbols and all rows | 2.66 | 1.60 | 1.21 | 1.08 | 1.11 |

These are medians of three runs in wall time, on a busy shared host.

- The kernel takes two inputs per step, so one three-way XOR serves two products, and holds 12 rows by 128 bytes in
  registers. Encoding with it takes 5.9 µs, coefficients included, which is 70% of the roofline.
- The allocation change is the only one that helps without GFNI: 1.83 to 1.68 at K = 16, 1.25 to 1.19 at K = 64.
- A vectorized Cauchy inverse was not built. It is about a sixth of decoding at K = 32, and would be a second
  implementation of the same formula.

## What still misses

With one missing symbol the bare kernel is not a reachable bound: it reads the block once, and the decoder must also copy
it once. Against kernel plus copy, such a block of 32 symbols or more costs 0.9 to 1.4 times. K = 5 pays about 0.3 µs of
fixed cost. Work stopped there because K = 64 with one missing symbol decodes at over 25 GB/s in a warm cache. In a real
gateway the symbols of 400 cameras interleave, and cache misses cost more than the arithmetic.

`Bytes` is a `std::vector`, which can neither grow uninitialized nor shrink in place. Gaps are therefore zero-filled,
and symbols that precede the block size are copied twice. Reserving a guessed size would save that copy, but retained
blocks would keep the unused capacity.
