# Details from docs/history-and-report.md

These passages stood in [that page](../../docs/history-and-report.md) before it was [shortened](../manual.md). The code has the current constants.

## `ridgeline check`

1. `corrupt`; `unreported_missing`; `wrong_date`, by over 1 s.
2. `duplicate`; `out_of_order`; `late`; `understated_age`, by over 100 ms; `held_back`, in `simulate` only.
3. `saved_without_quorum`; `saved_lost`, if a saved block is not read back; `never_saved`, if a run without wired faults
   saves nothing, or backfill saves nothing in the last 15 s although the camera's live video is saved and nothing on its
   route sheds. A shedding camera shares a route with the others on its `congested` radios; without such a radio, or during a
   fault of its gateway, with all on that gateway.
4. Judged only with `link_retry_limit = 0` and no events, for cameras with at most 30% symbol loss.
5. `slow_reroute`: over 5 s without a [shown](../../docs/history-and-report.md#reportjson) block of either stream.

## The history

A block with a provisional epoch is `captured_without_epoch`, and `captured` under its live and its archived number.
If a block was never live, and was numbered after a later one, its number need be in order only in the archive.
The substream's captures and viewer events end in `_substream`. Capture times are the truth for a synthetic source, and
ingest's estimate for any other. Ordinary viewers take early frames; two recording viewers take every camera, without
counting as demand.
