# 222: an export of over 2 GiB could not be saved without a service worker

**Found by** a model that tested the fix of bug 104, which caused it.

**Symptom.** In a private window with an exception for the gateway's certificate, a mocked body of 2,600 MiB failed after
2,050 MiB. 0.6.0 gave such an export to the download manager.

**Cause.** Without a worker the page buffers the file, and the browser limits that storage.

**Fix.** If the storage fails and the response has not, the export goes to the download manager as a link.

**Test.** "gives an export that the browser's storage cannot hold to the download manager" in `playback.test.ts`.

**Cost.** The first 2 GiB are transferred twice. As in 0.6.0, that file's name lacks `-incomplete`, the browser alone reports
its failure, and an API token appears in the download history.
