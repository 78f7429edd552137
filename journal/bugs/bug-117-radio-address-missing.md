# Bug 117: a camera node without its radio address recorded nothing

**Found by** a model that tested the operator's tools. A node that booted while its radio had no carrier exited every
second, and 0 of 10 s of footage were saved.

**Cause.** `bind` failed with `EADDRNOTAVAIL` before the spool existed.

**Fix.** The transport then binds with `IP_FREEBIND`, and the node logs that its radio is down until the address appears.

**Test.** `UdpTransport.BindsAnAddressThatTheHostDoesNotHaveYet`.

**Cost.** A wrong `radio.listen` is now that log line, and no longer an exit.
