# Bug 104: partial and failed exports looked whole

**Found** by a model that used the console in Chromium. An MP4 across a change of codec held 11.5 of 35 s. A download that broke
off, or that lacked footage, got only "The download has started".

**Cause.** The console gave a link to the browser's download manager, and learned neither the number of parts nor the outcome.

**Fix.** `web/src/app/download.ts` reads the export's manifest first, and takes the ZIP file if there are several parts. It
fetches a file of up to 1 GiB itself, saves it only when it is whole, and reports a failure. "Download what is available"
adds `-incomplete` to the name. The summary no longer calls unanswered time empty, or future time missing.

**Tests.** `web/tests/browser/playback.test.ts`, with mocked manifests and a mocked broken body, and `input.test.ts`.

**Cost.** The gateway reads the range once more before a download. The page must stay open until the file is saved.

**Limit.** A larger file still goes to the download manager, which alone reports its failure, and keeps the gateway's name.
