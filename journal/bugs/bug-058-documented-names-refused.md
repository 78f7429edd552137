# Bug 58: documented hold names and site ids were refused

Found by a model that tested the clients.

**Symptom.** A hold named with 150 "é" got 400, and the camera `N%2F7` got 404.

**Cause.** String fields were limited in bytes. The router sent every path with a decoded slash to the static files.

**Fix.** String fields are limited in characters. The router looks for slashes only outside the `{id}` segment.

**Tests.** `DocumentedNameTest.*`.
