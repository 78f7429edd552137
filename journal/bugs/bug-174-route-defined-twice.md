# Bug 174: two types had the name `ridgeline::Route`

- **Found by** a model that traced a crash of another such pair under the sanitizers.
- **Symptom.** None was seen. The mesh and the HTTP server each defined the type, and the gateway links both, so a
  shared inline function or template instance could have used the wrong layout.
- **Fix.** The HTTP type is `HttpRoute`.
- **Test.** `tests/tools/test_type_names.py`, which failed without the fix.
