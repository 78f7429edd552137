# Bug 540: at half of the limit, radios of 5 Mbit/s shed for good (open)

- **Found by** the fault campaign's shortage scenario, whose recovery check requires every block to be saved within 60 s, and 90% live video.
- **Frequency.** 2 of 240 shortage scenarios, 12200066 and 12200159, and 1 of 2,601 whole seeds, 12002259; also seed 9330023. Each has 16 to 20 cameras of 260 to 290 kbit/s
  behind a ridge, on radios of 5 Mbit/s with 7 or 3 retries of their own, at 0.51 to 0.60 of the capacity limit.
- **Cause.** The mesh is overloaded, whatever the faults. Without any event, 9330023 sheds 17%, and with them it still sheds 3 to 29% in each 5 s of the last 40.
  A camera that sheds backfills 1 kB/s, so what was shed is not saved in time. The busiest relay is busy for 92% of the time:

| use of its radio | share of the time |
| --- | --- |
| Video that arrives | 0.26 |
| Frames that it sends into fades, with the radio's own retries | 0.26 |
| Reception | 0.31 |
| Acks, probes, control packets and random loss | 0.10 |

The limit assumes a sender that knows every fade, and free acks. A radio that retries spends eight transmissions before the node can learn of the fade.

The limit does allow these loads, so the campaign's draw and its check are unchanged. Seed 5100151 failed in the same way without link retries, at 0.44 of the limit.
It passes on 45265268, and still sheds 29%; which change made it pass was not bisected.

`CampaignScenario.SavesEverythingOnLoadedRadiosOf5Mbit` is the expected failure.
