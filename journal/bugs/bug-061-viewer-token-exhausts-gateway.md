# Bug 61: a viewer token could exhaust a gateway

Found by a model that tested for crashes, hangs and leaks.

**Symptom.** 16 WebSockets that requested pages without reading took 1,693 MiB. 120 with 16,384 subscriptions each to
cameras that do not exist froze a logged-in user's video for over 5 s, and wrote 30 MB of audit log a minute.

**Cause.** Limits were per connection. The hub kept state for any camera number, and visited it every 50 ms.

**Fix.** `ReplyBudget` counts all viewers' unread messages and open reads together. An archive request waits while its
connection has 2 MiB unread beyond its window. Above 128 MiB in total each viewer reads one page at a time. At 256 MiB
none starts, and the viewers that have been behind for longest, and at least 2 s, are closed. Short messages count
with their overhead. My first version also counted live video within the window, by which a crowd would have exhausted
the budget with bytes that it shares.

A subscription to a camera that no gateway has gets a stall notice, and waits outside the hub. It starts when a reload
or a peer's report makes the camera known. A connection names at most 16 such cameras in the audit log.

A token could also keep all 128 export slots by reading slowly. Users' first 32 exports now start regardless.

**Tests.** `OverloadTest.ExportsOfATokenDoNotLockOutUsers`, `ViewerLimit.*`, `AuditTest.SubscriptionsToUnknownCamerasHaveFewEntries`.

**Cost.** With more than about 250 pages unread, archive reads wait, and the slowest readers must reconnect.
