# Third audit: slow viewer gateways, deferred acks and the RTSP handover

A model that wrote none of the code ran 18ca04a8 and 76eef33d, and read the changes from c9c022c0 to ae6fe0f1. The host had up to 5 times more runnable
processes than cores, so no time below is a benchmark. **No run lost footage or gave a wrong answer.**

## Findings

| finding | evidence | state |
| --- | --- | --- |
| The socket for deferred acks was read again only once the other was empty. A backlogged or preempted node handled timeouts whose acks had arrived. | Two new cases of `UdpTest` | Fixed by b1dd73a2 |
| A segmented packet that began with a deferred ack took the frames behind it to that socket, where they woke nobody. | One new case | Fixed by b1dd73a2 |
| A receiver's GRO can merge frames in the same way. | By reading | Open, as [510](../bugs/bug-510-gro-defers-urgent-frame.md) |
| `tools/audit` drew no fault of a viewer gateway. | | 89ec1546 adds kills, pauses, isolation and steal time. |

The first finding seemed to explain the [untraced runs on an overloaded host](../wakeups.md#whole-scenarios), and does not. Two simultaneous pairs of
`bench/relay/fifth_valley.toml` on 8 shared cores, seeds 511 and 512, were 0.70 and 0.45 viewable before the fix, and 0.74 and 0.46 after it. Relays resent 12,800 and
11,900 frames spuriously before, and 13,300 and 12,900 after.

## Runs

| check | size | result |
| --- | --- | --- |
| `tools/audit`, every profile, seeds 510001 to 510014 except 510010 | 14 runs: 10 of 76eef33d, and 10 with 2 to 4 viewer gateways under faults | No finding in 264,522 blocks and 10,646 complete reads. The longest freeze was 3.2 s, and main video was live for 61% to 99.7% of the time. |
| `watch` of 5d6cdc4 beside the present one, given only the viewer gateways | Three of those runs, with a fixed schedule that relieves a gateway of all its work, and 10 clients of each version | Both versions got the same numbers of frames, and passed the same checks. With only the viewer gateways' faults, no gap exceeded 0.5 s. In one run, the released clients' connections were sampled: those on the stalling gateway left it. |
| The console in Chromium | One camera; its gateway stalls, then the next is paused for 5 s, then the third stalls | It followed a CameraLocation each time. All 1,714 samples were live, correct and in order. |
| A deployed relay with two radios, in network namespaces | IPv4 and IPv6 | Only deferred acks reach the second socket. Video is live within 2 s of an interface's restart or replacement, and within 1 s of an address that comes after the node's start. |
| A second relay, camera node or gateway on a running one's address | The same, with its own data directory and without | It exits with "Address already in use", or names the locked directory. The first stays live. |
| Bug 430, seed 510010: every main stream falls 1.2 s behind, and each replacement's encoder starts 0.8 s late | 24 handovers | Each kept its first GOP. The step in capture time was -40 to 20 ms, where a frame lasts 67 ms. |

The audit takes a frame's sending for its capture, so the last run's lag gave 113 `out_of_order`. With the true capture times and the permitted overlap of 50 ms, none
remains. The checker then reports the 24 handovers as `unreported_missing`, since it expects a gap at every new session. The steps above show that there is none.

## Changed tests

| test | verdict |
| --- | --- |
| `ProbeThatOvertakesAHeartbeat…`, for `TunnelThatOvertakes…DoesNotLast` | It asserts a new rule: no tunnel 200 ms after a pause, and one by 700 ms. A real cut during a pause is thus bypassed later. **It was weaker** by 2 s of rest between the repetitions, in which a backoff could expire. The rest is removed, and it passes. |
| `ProbesAskForNoCopy…` | **Narrower:** it counts only probes to the dead relay, with the same limit of 3. The original fails with 4. Its fourth probe goes to the other relay, which has taken over the packets, so the narrower count is the one that the name describes. |
| `Overload.WithALongGop…Rarely…` | A heavier load, 0.105, with the same limit. It now has 3 frozen cameras of the 3 allowed. The former load gives 0. |
| `BackfillPausesInAShortage…` | As exact, for a floor that was halved by design |
| `SubstreamTriggerTest.OutlastsAnOverdueBlock…` | Two assertions were deleted with the 10 s hold. |
| `TailRepairTest`, `RateAllocatorTest`, `TableStoreTest`, `messages_test.cpp`, `report_test.cpp`, `reconnection_test.cpp` | New inputs or fields, and the same assertions |
| `LinkJitter`, `Coding.DecodesInLongFades…` | **Stricter:** higher limits, and bug 217 and one case of bug 29 are asserted. |
| `TestMesh` | Stricter: a deferred ack wakes no node. |
| Routing on contended radios (4924cfdb) and the bids against a long freeze (49ce8456) | They change no existing test, scenario or model. The second adds no test of its own. |

## The test bed against the deployed runtime

| model | verdict |
| --- | --- |
| Deferred acks in `simulate` | They wake nobody, as deployed. **Slightly softer:** one queue keeps the order of arrival, so neither of the fixed findings can occur. Deployed, a deferred ack can overtake an older ack, which is then dropped as stale. Relays in the `up` runs above counted 2 stale frames, of any cause, per 10,000 forwarded. `slow_cpu` charges nothing for the extra system call. |
| Deferred acks in `up` | It uses both real sockets. Its datagrams are deferred only if all their frames are, so it has neither the second finding nor 510. |
| `steal` in `simulate` | Faithful: the node and its wired traffic stop, and frames wait in its buffer. |
| `steal` in `up` | **Softer than a hypervisor:** the kernel still sends and acks during a SIGSTOP, and stalls begin and end on a 5 ms tick. |
| `check` | It excuses nothing for `steal`. No existing scenario or target changed, and the campaign only gains a scenario. |

## Not covered

The whole test suite, the reproduction scripts, an upgrade, sanitizers, real radios and more than one host. No run had a viewer gateway with a slow link, a second site,
or a wall of over 32 cameras, which is redirected in parts. The live sender's resends and the new routing were checked only through the audit's runs.
