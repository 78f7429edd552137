# Bug 104: partial and failed exports looked whole

**Found** by a model that used the console in Chromium. An MP4 across a change of codec held 11.5 of 35 s. A download that broke
off, or that lacked footage, got only "The download has started".

**Cause.** The console gave a link to the browser's download manager, and learned neither the number of parts nor the outcome.

**Fix.** `web/src/app/download.ts` reads the export's manifest first, and takes the ZIP file if there are several parts. It
fetches a file of up to 1 GiB itself, saves it only when it is whole, and reports a failure. "Download what is available"
adds `-incomplete` to the name. The summary no longer calls unanswered time empty, or future time missing.

**Tests.** `web/tests/browser/playback.test.ts`, with mocked manifests and a mocked broken body, and `input.test.ts`.

**Cost.** The gateway reads the range once more before a download. The page must stay open until the file is saved.

**Over 1 GiB,** the file still went to the download manager as a link, with the gateway's name and no report of a failure. Now
the page fetches it too, and streams it to the download manager through a service worker, so it names the file and learns
the outcome. If the browser refuses the worker, the page buffers the file like a small one (but see bug 222). No
token is in the download history otherwise. A mocked body of 1,300 MiB arrived whole in Chromium, and a cancellation in the
browser was reported. `showSaveFilePicker` needs a second click, and the origin's file system twice the disk space.
