# Bug 318: the console answered from lists that it had not loaded

- **Found by** a model that read the console's code while it traced [bug 317](bug-317-key-precedes-hashchange.md).
- **Symptom.** Until the cameras and the sites had loaded, a search matched nothing, and the map said "Dark cameras: 0" and that no sites are configured.
  If the sites came first, a steerable camera was drawn with its bearing from the site list.
- **Cause.** A missing list counted as an empty one.
- **Fix.** Those views say "Loading…", a search that is submitted early runs once the lists are there, and sites count only together with the cameras.
- **Test.** "answers a search and lists dark cameras only once the lists have loaded" in `web/tests/browser/workflows.test.ts`, which failed without the fix.
- **Cost.** The map appears only once both lists have loaded.
