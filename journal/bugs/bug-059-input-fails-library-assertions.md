# Bug 59: input failed assertions of Beast and toml++

Found by a model that tested for crashes, hangs and leaks.

**Symptom.** An empty chunked body that arrived as `0\r\n`, `\r`, `\n` aborted a gateway, without a login. `[[[user]]` in
a relay's file aborted it on SIGHUP.

**Cause.** Release builds keep assertions. Beast 1.81 asserts 5 bytes where valid input has 4, and toml++ asserts what
its next lines report as a syntax error.

**Fix.** The gateway's and the clients' HTTP libraries are built with `BOOST_DISABLE_ASSERTS`, and the relay's toml++
with an empty `TOML_ASSERT`. `NDEBUG` would have made those assumptions under Clang. The first attempt still aborted in
the tests, because the linker took the parser from a test's object file that had assertions.

**Checked.** Under the sanitizers, 400,000 mutated and fragmented requests showed no fault in Beast or Boost.URL without
their assertions. 150,000 mutated TOML files crash neither this build of toml++ nor Debian's, and both refuse the same number.
The sanitizers report one place: for a letter such as "é" outside a string, toml++ 3.3 reaches `__builtin_unreachable()`
in its test for whitespace. Both builds still report the syntax error, and the test includes that case.

**Tests.** `MalformedInputTest.ChunkedBodiesMayArriveInAnyFragments`, `MalformedFileTest.RelayNamesTheLineOfATomlSyntaxError`.
