# Review: trials, new gateway keys and the reserve mode

A model that wrote none of this code tried to strand nodes, to command them with revoked keys, and to make `apply` report a false success. It used the real programs in
`tests/deployment/fleet.py`: two gateways, three or four relays and two cameras, with 20% loss on each link and `revert_timeout_s = 15`. One camera had a battery at 9%, and a hook that
starts and kills an RTSP server. Each case ran once.

## Findings

| bug | what happened | state |
| --- | --- | --- |
| 500 | `apply` exited with 0 after stopping a camera in reserve mode for good: a wrong source with `--ssh`, or with `--new-gateway-keys`. Neither has a trial of video, and the final comparison had only live cameras. | Fixed. It has those in reserve mode too, and waits for their boot. A good run with a boot of 90 s exits with 0. `apply_reserve_test.py` |
| 501 | A wrong source was confirmed, with status 0, if the camera was waking when its order came. It had no proof in the last 3 s, so its baseline was empty. | Fixed. A waking camera is in the baseline. `ExpectsTheVideoOfACameraThatIsWakingFromReserveMode` |
| 502 | A wrong source that had reverted was confirmed when `apply` was repeated at once, because its order came before the restored video had a proof. `apply` exited with 1, and the camera stayed dark. A file source returned too quickly to show this. | Fixed. A first wave waits for 18 s after a revert. A slower source, or a new leader, can still miss the baseline. `RevertsASettingAgainThatIsRepeatedBeforeTheVideoHasReturned` |
| [503](../bugs/bug-503-shed-camera-in-reserve-reverts.md) | A harmless change reverts on a camera in reserve mode whose main stream is shed. | Open |
| [475](../bugs/bug-475-idle-relay-is-confirmed.md) | A rate of 0.06 Mbit/s was confirmed, with status 0, on the only relay of a camera in reserve mode. A viewer then had mostly `congestion`. | Open. The known issue now names this case. |
| [504](../bugs/bug-504-wiped-node-has-revoked-keys.md) | After `--new-gateway-keys`, a relay that lost its `management` directory started with its installed files, which have the stolen keys. The old gateway read its log, and its camera was dark for 32 to 40 s, until a ticket came unasked. | Fixed later, unless no current neighbor is heard. |
| [505](../bugs/bug-505-new-gateway-keys-confirm-a-wrong-setting.md) | `--new-gateway-keys` confirms a wrong source that comes in the same run, because no video arrives before the change. It exits with 1. | The manual now says so. A revert would restore the stolen keys. |

`fleet_update` was not run after these fixes. Its good release starts at 160 s, and the recorded runs had reverted the broken one by 134 s, so the wait of 502 should end before it.

## Promises that held

| promise | what was tried |
| --- | --- |
| Files that stop video revert | A wrong source on a live camera and on one that was off; 0.06 Mbit/s on a live camera's relay. Each exited with 1. |
| Files that cut a neighbor off revert | A moved link, alone and with a restart of the relay that drops it, and repeated at once. Video returned each time. |
| `--accept-outage` keeps them | A wrong source stayed, with status 0. A moved link left two nodes `lost`, with status 1, and restoring the link brought them back without SSH. |
| A good change passes over a camera in reserve mode | A setting, also with a boot of 80 s; a release; a rotation; `--new-gateway-keys`. The camera returned to the mode after each. |
| A broken release reverts | `/bin/false` as the camera's program, while the camera was off. It reverted after three starts, and a viewer woke the camera. |
| A node runs only its processor's program | Programs whose ELF header said arm64 were `skipped`, and the cameras took theirs from a mixed release. A release that every node skips exits with 0. |
| A removed relay gets no new key | `--remove` with a dark camera. The camera caught up, and the running relay did not. |
| A stolen gateway commands no node | It kept running through `--remove G2 --new-gateway-keys`. Its calls to two relays, and to a camera that had been dark and had caught up, got 409. The command exits with 1 until that gateway's file in `pending/` is deleted. |
| A watched camera is on | It stayed on when a gateway lost power, and woke when a viewer was already waiting for its relay's return. |
| A still is never live | No viewer got `live` before the camera's boot. A still 5.6 s old had that age and the matching date, and `max_age_s=2` got 503. A dead node shows `no_route`, and not `reserve`. |

Not tried: viewers of the substream, pins, incidents and steering as causes of a wake-up; the console; a still's date against a clock in the picture; real ARM programs. A rotation with a gateway down ran only as the existing test.

## Changed tests and checks

| change | verdict |
| --- | --- |
| The checker's `camera_off` and `camera_boot` | No weaker for a run without a simulated power switch, which has neither event. With one, **it misses three faults**: a camera that is off with a full battery; one that stays off for a pin or an incident, since only subscriptions count as watching; and one that is switched off under a viewer for less than 5 s, since every boot is excused. `ReserveControllerTest` covers the policy for a needed camera and a recovered battery. |
| `test_apply_loop.py` against the reproduction of bug 69 | Weaker by itself: it checks that the action stays pending, and asks no gateway. `test_a_token_that_is_revoked_during_an_apply_is_refused_once_nothing_is_pending` has the reproduction's timing and its 401 from both gateways, and adds a 200 for the new token. Together they are as strict. |
| `test_deployment.py`: two relays lack their `provisioning_key` | As strict. The gateways now have `fleet.bin`, so only such a relay stays at old keys. |
| `fleet_test.py`: the moved relay returns once its neighbors log their new files; `C3` has no video | As strict. The first is the same condition, and the second test never asserted video. |
| `fleet_test.cpp`: three dark relays, and the checker's 5 s instead of 20 s | Stricter |
| `agent_test`, `election_test`, `wave_planner_test`, `provision_test`, `messages_test` | New signatures and sizes, with the same assertions |

## Two commits, read only

- **8fba7768, the RTSP handover.** No fault found. Each later frame gives an upper bound of the keyframe's capture time, also with B-frames. A forward jump of the timestamps can end the old session early,
  but not over 150 ms before the second session's request.
- **03ac9574, incidents on archive nodes.** No fault found. A node that has heard no time expires nothing, and the next announcement comes within a minute. A restore keeps the newer version of each record.
