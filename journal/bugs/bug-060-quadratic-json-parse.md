# Bug 60: login bodies blocked the request threads

Found by a model that tested for crashes, hangs and leaks.

**Symptom.** After 100 logins with the body `{"name":[{},{},...]}`, `/healthz` took over 26 s.

**Cause.** With a callback, nlohmann's parser rescans an array for each object in it. `ordered_json` also searches its keys
linearly at each insertion.

**Fix.** Bodies are parsed without a callback into a tree with sorted keys. Its depth is checked before anything recurses
over it, and then it is converted in one pass.

**Tests.** `MalformedInputTest.JsonWithManyObjectsOrKeysIsParsed`, which did not finish before, and `DeeplyNestedJsonIsRefused`.
