# Bug 64: SIGHUP with an encrypted TLS key hung a gateway

Found by a model that tested for crashes, hangs and leaks.

**Symptom.** The log ended with `Enter PEM pass phrase:`, and the protocol thread never returned.

**Cause.** Without a password callback, OpenSSL prompts on the terminal.

**Fix.** A callback gives no passphrase. The error says that the key has one, and the gateway keeps its configuration.

**Test.** `MalformedFileTest.TlsKeyWithAPassphraseIsRefusedWithoutAPrompt`.
