# A shorter manual

## Problem

The README, the changelog and `docs/` had 38,656 words by `wc -w`, against a limit of 26,000. The changelog alone had 8,578, since it
listed every fix. The protocol pages had gained a sentence for each special case, with its constants, so that a reader could not find
the formats and invariants. Those sentences also went out of date first: a constant changes without a change to the page.

## Decision

- A page keeps formats, invariants, limits and what an operator must do. A threshold that only tunes a mechanism stays beside its constant.
- A release keeps its upgrade steps and its main changes. [release-notes.md](release-notes.md) has the notes as they were released.
- [details/](details/) has each page's removed or rewritten passages, unchanged. Like the rest of the journal, they are not maintained.

Deleting the passages was the alternative. Some of them are the only prose account of a rule that spans several files, such as ingest's
clock readings, so they were moved instead. The reference tables of the test bed and the configuration stay whole, since users have no other list of those keys.

For 0.9.0, another 740 words went: facts that two pages stated, details that `openapi.yaml` or `--help` has, and timers that are beside their constants.
The ARM nodes' figures under QEMU moved to [their entry](arm.md#sizing).

## What stands in the way

No test compares the pages with the code, except `openapi.yaml`, and nothing enforces the word limit.
