# Dating and numbering footage

## Problem

A stored block is immutable, so a wrong date or number is permanent. The camera takes both from a gateway. Footage that
was captured before a gateway had answered was discarded by the next reboot: hours of it, for a solar camera that is cut
off and loses power twice.

## The anchor

These were found by reading the code. `UtcAnchorTest` and `RadioPathTest` have a case for each.

| defect | now |
| --- | --- |
| After an outage of 60 s, one sample of a wrong clock stepped the anchor | The 60 s count only while feedback arrives |
| A wrong primary slewed the anchor at 0.1% until the right standby no longer agreed, and then it stepped | Only gateways that agree slew it, each by its own interval. A shared interval gave the standby a tenth of the rate, too little for 100 ppm. |
| An error of 2 to 5 s took up to 83 minutes to slew away | The step threshold is 2 s |
| A corrected gateway was followed only after 60 s, although the other had been right throughout | The anchor steps once no gateway agrees with it and one has been steady |
| Feedback that waited for a paused camera dated the boot | A gateway's first feedback must arrive within 2 s of its status |
| A gateway whose clock had been reset to before 2026 could answer first | It waits 2 s |

Not built in 0.4.0, and built [since](#the-majority-clock): a vote among the gateways' and archive nodes' clocks. Two gateways cannot tell which of them is wrong, so a
camera that boots beside a plausible but wrong clock takes it half the time. A vote would change the archive's protocol
and need NTP there too, for a fault that `GatewayClockWrong` already reports.

## Pending blocks

| option | verdict |
| --- | --- |
| Rewrite each file with its epoch, a few per poll | Used up to 0.2.0. A reboot halfway would give the rest a later epoch than newer footage, and each file is deleted before its copy is durable. |
| File them under the disk's last epoch, with high sequence numbers | Rejected. After a rollback, two boots would use the same numbers. |
| One empty grant file, applied when a block is read | Chosen. It is atomic, spares the flash, and gives the same number and date on a disk that was rolled back to any time after it. |

A disk that was rolled back to before the grant would archive the same blocks under a second epoch. The camera cannot
tell that from a new disk in a camera with older footage, so it discards them in both cases, when the gateway knows a
later epoch than the disk.

A camera's wall clock is not trusted for the time of day, but a battery-backed one measures how long the node was off.
Using only its differences gives right dates with a clock that is 1,000 hours off. Without one, joining the boots end to
end errs on the late side, and keeps dates in the order of the block numbers.

## An uninformed gateway that answers first

With all faults allowed beside an epoch loss, 4 of 500 campaign seeds archived blocks before older footage: a gateway
without its wired network granted a low epoch 0.2 s before the connected one answered. Waiting for every gateway's grant
would slow each boot, so only the cut-off gateway waits, for 2 s. The three seeds that were kept pass.

## The majority clock

An alert does not unfile footage: with one gateway stepped by 2 h, eight of twelve rebooted cameras took its time. Archive
nodes now state their wall clock in each pong, and gateways in each heartbeat, so the default installation has five votes.

| option | verdict |
| --- | --- |
| The camera compares gateways | Two cannot outvote each other, and waiting for both slows every boot. |
| The median of the reachable clocks | Two stepped gateways win whenever two archive nodes are down. |
| The largest group within 0.5 s; only a majority of all nodes may step it, after 2 s; otherwise hold over on the monotonic clock | Chosen. The 2 s are for a paused gateway, which reads stale pongs from all archive nodes at once. |

A gateway that has never heard a majority still grants epochs, after 2 s, because live video comes first. Its feedback
says that the time is unconfirmed, and the camera steps at the first confirmed one.
