# Bug 235: a link-local `gateway_url` became a DNS name in the certificate

- **Found by** a model that tested the fix of bug 192, of which it is a regression.
- **Symptom.** `provision` accepted `https://[fe80::1]:8443`, and wrote a certificate for `DNS:fe80::1`.
- **Cause.** A host that the address parser refused counted as a name, and names could contain colons.
- **Fix.** Such a host is refused.
- **Test.** `ProvisionTest.RefusesALinkLocalAddressInAGatewayUrl`, which failed without the fix.
- **Cost.** None.
