# Bug 30: neighbors kept a replaced host's MAC address

**Found by** a model that tested the operator's tools. A replacement host with a camera node and a relay never rejoined.

**Cause.** Every datagram had `MSG_CONFIRM`, so the kernel never revalidated an entry.

**Fix.** The link layer tells the transport which links are up, and only those are confirmed. Confirming whoever is heard
would not do: the new host is heard, while frames to it are lost. The script was live after 20 and 30 s in two runs, which
is the kernel's own timeout.

**Test.** `test_stale_mac_address_is_resolved_again` in `tests/network`.

**Cost.** After a long outage, a link also needs one ARP exchange. That was not measured.
