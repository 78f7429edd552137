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

## One or two lost symbols

These are the valley's common case, and took 1.6 to 4.9 times the kernel to decode and, at K = 5, 1.45 times to encode.
Ratios to ISA-L 2.32.1, as the mean of two runs on a busy host; each row adds to the one above:

| change | encode, K = 5, 1 lost | encode, 64, 1 | decode, 64, 1 | decode, 32, 10 | decode, 64, 20 |
| --- | --- | --- | --- | --- | --- |
| before | 1.48 | 0.92 | 2.94 | 1.75 | 1.23 |
| Cauchy inverse on 16 logarithms at a time, and constant field tables | 1.40 | 0.92 | 2.78 | 1.54 | 1.09 |
| Kernel tiles up to 12 registers wide where rows are few (10 in this run) | 1.22 | 0.73 | 2.62 | 1.50 | 1.08 |

- The inverse adds logarithms modulo 255 with an end-around carry, in the compiler's portable vectors. It replaced the
  scalar formula, so there is still one implementation.
- **Failed:** one tile of 22 registers for a single row. GCC spilled the sums, and encoding at K = 5 went back to 1.5.
- **Failed:** inlining the path of a source symbol and moving the rest out of line. The gain was within noise, although
  callgrind counts about 170 instructions per symbol beside the copy.
- **The benchmark hid the live case.** It stated the block size from the first symbol, which a camera cannot do. With
  `--late-size`, the buffer of early symbols was copied again at each doubling. Batches of 32 took K = 150 from 18.6 to
  14.7 µs and left K = 64 at 6 µs, with heap trimming off. With glibc's defaults they took K = 40 from 17.5 to 4.2 µs
  and K = 150 from 358 to 183 µs, nearly all of it page faults; whether K = 64 faults depends on the heap's history.

## The live path

A live block states its size last, so its symbols were copied twice. The figures below are multiples of ISA-L 2.30's
kernel, for 1,360-byte symbols with mimalloc. Variants were loaded into one process and timed alternately, as the median
of 601 rounds on a shared host. The host's load moves all of them together, so compare only within a pair of rows.

| case | version | K = 5, 1 lost | 16, 1 | 32, 1 | 64, 1 | 150, 2 | 16, 5 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Live, size predicted | before | 2.93 | 2.77 | 2.14 | 2.23 | 1.79 | 1.01 |
| | after | 1.97 | 1.64 | 1.31 | 1.31 | 1.02 | 0.77 |
| Live, mispredicted | before | 2.85 | 2.58 | 2.16 | 2.15 | 1.73 | 0.93 |
| | after | 2.50 | 2.22 | 1.90 | 1.80 | 1.51 | 0.84 |
| Size known | before | 2.63 | 1.87 | 1.54 | 1.43 | 1.34 | 1.04 |
| | after | 2.11 | 1.61 | 1.34 | 1.24 | 1.20 | 0.92 |
| Live, predicted, one symbol in eight reordered | before | 8.74 | 6.56 | 5.83 | 4.98 | 5.40 | 3.19 |
| | after | 2.73 | 2.19 | 2.05 | 1.61 | 1.39 | 1.20 |
| Encoding with a partial last symbol | before | 4.63 | 1.72 | 1.00 | 0.72 | 0.40 | 0.70 |
| | after | 0.59 | 0.36 | 0.37 | 0.35 | 0.32 | 0.34 |

What each change gained:

- **A byte loop that the benchmark hid.** GCC 12 compiles `std::ranges::copy` from a const range to a loop over single
  bytes. It copied every reordered source symbol, and the encoder's last symbol in nearly every real block. The benchmark
  used whole symbols in order; `--irregular` now covers both. This is the largest gain, in the last two pairs of rows.
- **A predicted size** saves the second copy: the difference between the first two "after" rows.
- **No solver object for a Cauchy system.** The decoder owns the symbols, elimination handles coefficients only, and the
  closed form uses the stack. With the next two changes, this is the "size known" pair.
- **Inlining `vector::insert`** with `gnu::flatten`: 2 to 8% with one lost symbol.
- **One tile of 22 registers for a single row:** 2 to 6% of decoding and 7 to 11% of encoding. The earlier attempt had
  failed on the addresses, not the sums: GCC kept an offset per column and ran out of general registers.
- **mimalloc in the benchmark.** The gateway links it, so glibc's heap trimming had been a cost of the benchmark only:
  48 µs against 7 for a live K = 64.

The prediction, replayed on the frame sizes of five clips and of a model of the synthetic source, in blocks of five frames:

| predictor | blocks predicted | bytes predicted | retained capacity / K symbols |
| --- | --- | --- | --- |
| The previous block | 29 to 96% (synthetic 63%) | 23 to 96% (48%) | 1.06 to 1.13 |
| **The median of three** | 43 to 100% (synthetic 74%) | 36 to 100% (57%) | 1.07 to 1.13 |

### A variant that only the benchmark liked

An uninitialized buffer of twice the previous block, growing when needed, was the fastest in the benchmark: up to 10%
ahead of the final code when predicted, and about 40% when not. To keep its spare capacity out of the block
cache, decryption would have written into a new buffer instead of in place, which costs nothing in a warm cache.

A model of a gateway reversed the result. It interleaves 400 cameras, decodes and decrypts, and retains 12 blocks of each,
at 47 to 76 µs a block, most of it decryption. Differences are paired medians, in three runs:

| variant | µs per block | resident memory, MB |
| --- | --- | --- |
| Before | | 192 |
| Large buffer, decrypted into a new one | +1.9 to +6.2 | 228 |
| The same with the output prefetched | +0.7 to +4.9 | 226 |
| Large buffer, retained | −1.5 to −2.0 | 274 |
| **Predicted buffer, retained if at most a third is spare** | −1.9 to −2.9 | 207 |

The second copy is expensive because it writes cold memory, and decrypting into a new buffer writes the same cold memory.
So the prediction buys about 5% of the model's time for 8% more memory.

Also rejected:

| attempt | result |
| --- | --- |
| A scalar formula for one lost symbol, 10 lines | 7% at K = 5, at most 1% from K = 16 |
| A separate fast path for source symbols | 1% once `insert` was inlined |
| One allocation per held symbol | A mispredicted block took up to 17% longer than with batches of 16. |
| An AVX-512 copy instead of `memcpy` | 3 to 11% of the prototype below. It needs an uninitialized buffer. |
| Prefetching the next symbol in the kernel | No gain |

## What still misses

The bare kernel reads the block once. A decoder must also copy it out of transient packets. Prototypes without any
bookkeeping give the floor, for one lost symbol and K = 23 to 128. Each cell has one run on a busy host and one on a
quiet host, where the kernel is twice as fast and the copy is not:

| prototype | against ISA-L 2.30 | against 2.32.1 |
| --- | --- | --- |
| Allocate and copy | 0.68 to 0.76; 1.05 to 1.29 | 1.17 to 1.28; 1.57 to 2.06 |
| Allocate, copy, then multiply, as the decoder does | 1.06 to 1.13; 1.61 to 1.87 | 1.72 to 2.00; 2.39 to 2.98 |
| Copy and multiply in one pass, into uninitialized memory | 0.85 to 0.92; 0.98 to 1.24 | 1.48 to 1.70; 1.43 to 1.97 |

In the quiet run, the decoder with a predicted size took 12 to 25% longer than the second row. Working in groups of 8
symbols, for the L1 cache, had gained under 5% earlier.

The last row needs the coefficients when each symbol is copied. They depend on the repair symbol's id, which is at least
K, and a live block states K last. A guess would have to be exact, and would multiply blocks that lose nothing. The decoder
could instead borrow the symbols, but the gateway would have to copy them to keep them alive, which moves the cost out of
the benchmark and not out of the product.

Work stopped because decrypting a block of 23 symbols takes 35 µs, and decoding it 1 to 2 µs in a warm cache.

## Without GFNI

Measured before the changes for one or two lost symbols. ISA-L 2.30 on an idle 2.45 GHz AMD EPYC without GFNI, where Ridgeline uses ISA-L's kernel too. Wall time:

| K | lost | encode, µs | decode, µs | encode / kernel | decode / kernel | decode / (kernel + copy) |
| --- | --- | --- | --- | --- | --- | --- |
| 5 | 1 | 0.44 | 0.98 | 1.63 (1.66) | 3.66 (3.68) | 2.65 (2.70) |
| 32 | 1 | 2.26 | 4.6 | 1.12 (1.15) | 2.23 (2.28) | 1.38 (1.43) |
| 64 | 1 | 3.28 | 6.25 | 1.05 (1.05) | 2.00 (2.04) | 1.23 (1.30) |
| 150 | 2 | 13.28 | 22.12 | 1.06 (1.09) | 1.75 (1.81) | 1.22 (1.24) |
| 16 | 5 | 2.67 | 3.98 | 1.12 (1.13) | 1.68 (1.69) | 1.38 (1.41) |
| 32 | 10 | 10.75 | 13.2 | 1.08 (1.11) | 1.32 (1.44) | 1.21 (1.31) |
| 64 | 20 | 42.24 | 47.83 | 1.05 (1.06) | 1.19 (1.20) | 1.14 (1.15) |
| 128 | 39 | 175 | 188 | 1.03 (1.03) | 1.11 (1.12) | 1.08 (1.09) |
| 256 | 77 | 759 | 928 | 1.01 (1.03) | 1.26 (1.30) | 1.24 (1.25) |
| 1600 | 480 | 37396 | 56323 | 1.03 (1.05) | 1.54 (1.58) | 1.57 (1.59) |
