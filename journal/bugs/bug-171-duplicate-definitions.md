# Bug 171: two definitions of one name crash `provision`

- **Found by** the sanitizer build, before release.
- **Symptom.** `provision` read an invalid address.
- **Cause.** A new inline constant of the planning code had the name of one in the test bed, with another type, and the
  linker kept only one. A search for that mistake found a second `CameraSession` class, in ingest.
- **Fix.** Both new names changed. `Route` is also defined twice, in the mesh and the HTTP server, as in 0.5.0; no fault
  of that is known.
- **Test.** `network` and `deployment` under the sanitizers.
- **Cost.** None.
