# Choosing the fountain code

## Problem

Blocks have 5 to 150 source symbols, and every symbol beyond K costs solar power on 6 to 15 hops. A gateway decodes 400
streams. The targets were a mean overhead of at most 0.06 symbols, and at most 1.3 times ISA-L's kernel time for the
same arithmetic. The full tables and their commands are [at the end](#measurements-of-040).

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

## The comparison codes were deleted in 0.5.0

The tapered, robust soliton and tuned binary codes lost to the dense code on overhead and on decoding time at every block
size in use, and the binary ones cannot carry early frames, since they are not systematic. Keeping them put a peeling
solver and three degree distributions into every camera and gateway. Commit 612a236 has them, with `fountain_bench speed`.
On the 12-hop chain of [the loss sweep](loss-sweep.md), as blocks decoded / airtime over the floor / p99 latency in ms:

| `fountain_code` | 3% loss, 25 ms bursts | 30% loss, 5 ms bursts | 30% loss, 100 ms bursts |
| --- | --- | --- | --- |
| `dense` | 100.00% / 1.41 / 995 | 100.00% / 1.93 / 1094 | 99.83% / 1.74 / 1606 |
| `tapered` | 100.00% / 1.41 / 995 | 100.00% / 1.93 / 1094 | 99.83% / 1.74 / 1606 |
| `tuned_binary` | 100.00% / 1.55 / 1130 | 100.00% / 2.35 / 1098 | 99.89% / 2.13 / 1688 |
| `robust_soliton` | 100.00% / 2.73 / 1061 | 100.00% / 3.92 / 1049 | 100.00% / 3.19 / 1707 |

## Measurements of 0.4.0

One core of a shared AMD EPYC virtual machine with AVX-512 and GFNI, g++ 12.2 at `-O2`, warm caches, and the gateway's
allocator, mimalloc. Times are CPU time, and vary by up to a factor of two between runs. The decoder and its reference are
timed alternately, so ratios are steadier, but they too move by up to half with the host's load: a busy host slows ISA-L's
kernel more than it slows a copy.

`build/bin/fountain_bench` is built when `liblcrq-dev` is installed. To measure a newer ISA-L, point `LD_LIBRARY_PATH` at
its directory; no rebuild is needed.

| option | effect |
| --- | --- |
| `-k 5,64`, `--symbol-size`, `--loss` | K, the symbol size and the loss ratio (default 0.3) |
| `--late-size` | The block size arrives with the last source symbol. |
| `--expected-size` | The predicted block size, relative to the real one (default 1) |
| `--irregular` | For `kernel`: the last source symbol is half full, and one symbol in eight is reordered. |

### Overhead

`fountain_bench overhead`: symbols received beyond K, as mean / 99th percentile of 5,000 blocks sent in id order at 30%
independent loss. The last two columns add `--burst 32`.

| K | dense | tapered | robust soliton | tuned binary | dense, bursts | tapered, bursts |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.000 / 0 | 0.000 / 0 | 0.000 / 0 | 0.000 / 0 | 0.000 / 0 | 0.000 / 0 |
| 2 | 0.000 / 0 | 0.000 / 0 | 0.207 / 2 | 0.293 / 5 | 0.000 / 0 | 0.000 / 0 |
| 4 | 0.000 / 0 | 0.000 / 0 | 1.385 / 6 | 1.888 / 6 | 0.000 / 0 | 0.000 / 0 |
| 8 | 0.000 / 0 | 0.000 / 0 | 7.201 / 13 | 1.506 / 6 | 0.000 / 0 | 0.002 / 0 |
| 16 | 0.000 / 0 | 0.001 / 0 | 6.377 / 23 | 1.345 / 6 | 0.000 / 0 | 0.020 / 1 |
| 32 | 0.000 / 0 | 0.003 / 0 | 15.279 / 40 | 1.633 / 7 | 0.000 / 0 | 0.087 / 3 |
| 64 | 0.000 / 0 | 0.005 / 0 | 25.717 / 51 | 1.596 / 7 | 0.000 / 0 | 0.185 / 7 |
| 128 | 0.000 / 0 | 0.007 / 0 | 36.480 / 81 | 1.658 / 8 | 0.001 / 0 | 0.250 / 9 |
| 256 | 0.004 / 0 | 0.008 / 0 | 65.895 / 123 | 1.601 / 8 | 0.003 / 0 | 0.442 / 13 |

Over every K from 1 to 256 (500 blocks each), the highest mean was 0.012 for dense and 0.024 for tapered.

### Speed of the four codes

`fountain_bench speed`, ISA-L 2.30: encode / decode in µs per block of 1,360-byte symbols. Encoding produces one coded
symbol per lost symbol. Decoding includes allocation and copying, with the block size known from the first symbol.

| K | lost | dense | tapered | robust soliton | tuned binary |
| --- | --- | --- | --- | --- | --- |
| 1 | 1 | 0.06 / 0.17 | 0.06 / 0.24 | 0.08 / 0.24 | 0.06 / 0.25 |
| 4 | 2 | 0.10 / 0.29 | 0.12 / 0.51 | 0.18 / 0.85 | 0.15 / 0.86 |
| 16 | 5 | 0.50 / 1.3 | 0.54 / 2.0 | 0.66 / 6.3 | 0.90 / 6.4 |
| 32 | 10 | 1.9 / 3.5 | 2.3 / 5.3 | 2.0 / 18 | 2.3 / 17 |
| 64 | 20 | 7.3 / 11 | 10 / 17 | 5.2 / 43 | 6.3 / 48 |
| 128 | 39 | 30 / 42 | 41 / 58 | 13 / 133 | 16 / 206 |
| 256 | 77 | 135 / 260 | 152 / 255 | 38 / 505 | 48 / 1,025 |

### The dense code beside ISA-L's kernel

`fountain_bench kernel`, with `--loss 0.01` or `0.02` for one or two lost symbols. The kernel is one `ec_encode_data` call
of the same dimensions on prepared tables. The columns after it are multiples of its time: the median of three runs, with
the worst in parentheses. Decoding includes allocation and copying. The symbol sizes 528 and 1,008 and K = 7, 47, 97, 256
and 1,600 were not used in tuning.

| column | measures |
| --- | --- |
| copy | One copy of the K symbols into a reused buffer, which the decoder must also make |
| encode, decode | Whole symbols in order, with the block size known from the first |
| encode, live | Encoding with `--irregular` |
| live, predicted | Decoding with `--late-size --irregular` |
| live, mispredicted | Decoding with `--late-size --irregular --expected-size 0.2`, like a keyframe |

The target is 1.3 times the kernel.

- Encoding meets it in every row.
- At 30% loss, decoding meets it from K = 16 against Debian's ISA-L and from K = 64 against ISA-L with GFNI. The
  exceptions are the worst run of a mispredicted K = 16 (1.44), and the live K = 1,600 against GFNI (1.31, worst 1.56).
- **With one or two lost symbols, decoding misses it.** A predicted live block takes 1.2 to 2.7 times Debian's kernel and
  2.6 to 4.1 times the GFNI one; a mispredicted one takes 2.3 to 3.2 and 3.9 to 5.9 times.

The kernel only reads the block. The decoder must first copy it out of transient packets, and that copy alone takes 0.5 to
1.0 times Debian's kernel and 0.8 to 1.9 times the GFNI one. It cannot multiply during the copy, because the coefficients
depend on the repair symbol's id, which arrives last. Small blocks also show a fixed cost of 0.1 to 0.2 µs.

ISA-L 2.30 (Debian 12):

| symbol size | K | lost | kernel, µs | copy | encode | encode, live | decode | live, predicted | live, mispredicted |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1,360 | 5 | 1 | 0.19 | 0.47 | 0.62 (0.71) | 0.84 (0.87) | 2.25 (2.53) | 2.71 (2.81) | 2.89 (3.37) |
| 1,360 | 11 | 1 | 0.37 | 0.52 | 0.47 (0.54) | 0.51 (0.58) | 1.97 (2.13) | 2.06 (2.24) | 2.68 (2.97) |
| 1,360 | 23 | 1 | 0.69 | 0.96 | 0.41 (0.43) | 0.45 (0.47) | 2.02 (2.06) | 2.07 (2.09) | 2.37 (2.39) |
| 1,360 | 32 | 1 | 1.44 | 0.77 | 0.40 (0.40) | 0.52 (0.53) | 1.57 (1.59) | 2.20 (2.23) | 2.29 (2.31) |
| 1,360 | 47 | 1 | 1.35 | 1.04 | 0.61 (0.62) | 0.48 (0.63) | 1.88 (1.89) | 1.62 (1.93) | 2.40 (3.02) |
| 1,360 | 64 | 1 | 1.80 | 1.04 | 0.61 (0.61) | 0.45 (0.63) | 1.83 (1.84) | 1.55 (1.87) | 2.42 (2.46) |
| 1,360 | 150 | 2 | 5.41 | 0.80 | 0.52 (0.54) | 0.41 (0.48) | 1.51 (1.53) | 1.24 (1.51) | 2.45 (2.64) |
| 1,008 | 27 | 1 | 0.80 | 0.74 | 0.41 (0.41) | 0.40 (0.41) | 1.72 (1.84) | 1.77 (1.79) | 2.67 (2.76) |
| 1,008 | 90 | 2 | 2.89 | 0.75 | 0.54 (0.57) | 0.51 (0.55) | 1.62 (1.65) | 1.53 (1.63) | 2.50 (2.53) |
| 528 | 27 | 1 | 0.30 | 0.63 | 0.61 (0.65) | 0.55 (0.55) | 2.36 (2.43) | 2.39 (2.42) | 3.23 (3.34) |
| 528 | 90 | 2 | 2.26 | 0.61 | 0.57 (0.59) | 0.56 (0.56) | 1.88 (1.88) | 1.80 (1.84) | 2.89 (2.91) |
| 1,360 | 7 | 3 | 0.52 | 0.27 | 0.58 (0.59) | 0.61 (0.65) | 1.58 (1.70) | 1.59 (1.76) | 1.84 (2.01) |
| 1,360 | 16 | 5 | 1.94 | 0.30 | 0.44 (0.46) | 0.46 (0.46) | 1.09 (1.13) | 1.13 (1.15) | 1.27 (1.44) |
| 1,360 | 32 | 10 | 5.94 | 0.18 | 0.36 (0.37) | 0.36 (0.39) | 0.74 (0.74) | 0.67 (0.76) | 0.79 (0.80) |
| 1,360 | 64 | 20 | 24 | 0.09 | 0.35 (0.35) | 0.36 (0.36) | 0.53 (0.55) | 0.54 (0.57) | 0.59 (0.62) |
| 1,360 | 97 | 30 | 50 | 0.06 | 0.33 (0.35) | 0.35 (0.37) | 0.46 (0.49) | 0.50 (0.51) | 0.55 (0.55) |
| 1,360 | 256 | 77 | 395 | 0.02 | 0.35 (0.37) | 0.32 (0.36) | 0.64 (0.68) | 0.63 (0.67) | 0.67 (0.70) |
| 1,360 | 1,600 | 480 | 16,853 | 0.00 | 0.33 (0.34) | 0.31 (0.33) | 1.00 (1.01) | 0.92 (1.01) | 0.95 (1.13) |

ISA-L 2.32.1 (conda-forge, GFNI):

| symbol size | K | lost | kernel, µs | copy | encode | encode, live | decode | live, predicted | live, mispredicted |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1,360 | 5 | 1 | 0.08 | 0.91 | 1.08 (1.09) | 1.23 (1.26) | 3.81 (3.83) | 3.69 (4.13) | 4.81 (4.84) |
| 1,360 | 11 | 1 | 0.19 | 0.82 | 0.76 (0.77) | 0.83 (0.83) | 2.97 (3.11) | 3.31 (3.36) | 4.47 (4.59) |
| 1,360 | 23 | 1 | 0.35 | 1.90 | 0.72 (0.73) | 0.78 (0.79) | 3.46 (3.68) | 3.31 (3.50) | 5.26 (5.32) |
| 1,360 | 32 | 1 | 0.52 | 1.85 | 0.78 (0.79) | 0.76 (0.79) | 3.32 (3.44) | 2.90 (3.04) | 4.32 (5.25) |
| 1,360 | 47 | 1 | 1.17 | 1.35 | 0.78 (0.95) | 0.80 (0.97) | 2.59 (2.87) | 2.76 (2.90) | 4.02 (4.32) |
| 1,360 | 64 | 1 | 1.63 | 1.29 | 0.74 (0.91) | 0.71 (0.78) | 2.56 (2.73) | 2.64 (2.66) | 3.91 (4.21) |
| 1,360 | 150 | 2 | 3.69 | 1.27 | 0.82 (0.86) | 0.85 (0.88) | 2.44 (2.46) | 2.56 (2.61) | 3.95 (4.01) |
| 1,008 | 27 | 1 | 0.30 | 1.34 | 0.77 (0.77) | 0.79 (0.83) | 3.34 (3.42) | 3.48 (3.59) | 5.22 (5.62) |
| 1,008 | 90 | 2 | 1.81 | 1.19 | 0.87 (0.97) | 0.84 (0.94) | 2.61 (2.68) | 2.55 (2.74) | 3.97 (4.32) |
| 528 | 27 | 1 | 0.19 | 1.11 | 1.03 (1.03) | 1.06 (1.06) | 3.96 (4.65) | 4.06 (4.08) | 5.91 (6.04) |
| 528 | 90 | 2 | 1.09 | 1.02 | 0.98 (1.01) | 1.01 (1.06) | 3.16 (3.34) | 3.33 (3.54) | 4.71 (4.87) |
| 1,360 | 7 | 3 | 0.29 | 0.44 | 1.02 (1.05) | 1.04 (1.09) | 2.68 (3.02) | 2.83 (2.94) | 3.25 (3.42) |
| 1,360 | 16 | 5 | 0.84 | 0.48 | 0.86 (0.88) | 0.90 (0.95) | 2.07 (2.32) | 2.26 (2.48) | 2.76 (2.92) |
| 1,360 | 32 | 10 | 3.88 | 0.31 | 0.72 (0.74) | 0.74 (0.76) | 1.31 (1.44) | 1.37 (1.42) | 1.58 (1.71) |
| 1,360 | 64 | 20 | 15 | 0.15 | 0.67 (0.69) | 0.70 (0.71) | 1.05 (1.10) | 1.10 (1.16) | 1.22 (1.26) |
| 1,360 | 97 | 30 | 31 | 0.12 | 0.69 (0.70) | 0.73 (0.75) | 0.97 (1.00) | 1.05 (1.06) | 1.17 (1.18) |
| 1,360 | 256 | 77 | 272 | 0.03 | 0.51 (0.51) | 0.54 (0.54) | 0.83 (0.90) | 0.95 (1.07) | 1.14 (1.15) |
| 1,360 | 1,600 | 480 | 11,038 | 0.01 | 0.41 (0.45) | 0.48 (0.54) | 1.20 (1.26) | 1.31 (1.56) | 1.24 (1.26) |

On a processor without GFNI, Ridgeline uses ISA-L's kernel too. [The journal](#without-gfni)
has the last figures for one.

### Other libraries

`fountain_bench peers`: encode / decode in µs per block. Reed-Solomon uses cached encode tables and ISA-L's K × K matrix
inversion, and is limited to 256 symbols per block. lcrq 0.0.1 is Debian's RaptorQ, decoding from K + 2 symbols.

| K | lost | dense, 2.30 | Reed-Solomon, 2.30 | dense, 2.32.1 | Reed-Solomon, 2.32.1 | lcrq |
| --- | --- | --- | --- | --- | --- | --- |
| 5 | 1 | 0.11 / 0.40 | 0.18 / 1.5 | 0.13 / 0.49 | 0.12 / 1.4 | 1,091 / 1,134 |
| 47 | 1 | 0.73 / 2.5 | 1.6 / 459 | 0.85 / 3.2 | 1.4 / 526 | 3,287 / 3,507 |
| 16 | 5 | 0.85 / 2.0 | 2.1 / 32 | 0.77 / 2.0 | 0.88 / 24 | 1,801 / 1,940 |
| 64 | 20 | 10 / 15 | 30 / 1,597 | 10 / 16 | 15 / 1,425 | 5,311 / 5,185 |
| 128 | 39 | 41 / 56 | 126 / 12,716 | 42 / 59 | 66 / 10,711 | 12,833 / 13,231 |
