# Bug 114: the console cannot fail over to an IPv6 address

- **Found by** a model that tested the operator's tools.
- **Symptom.** After a gateway's crash the console stayed dark, although the other gateway had the camera live.
- **Cause.** A Content-Security-Policy has no syntax for an IPv6 address, so the browser ignored those gateways.
- **Fix.** For such a gateway, the policy allows its scheme and port on any host.
- **Test.** `ServerTest.TheConsoleMayConnectToAGatewayWithAnIpv6Address`.
- **Cost.** With IPv6 addresses, the policy no longer confines the page's connections to the gateways. Host names keep
  the strict policy.
