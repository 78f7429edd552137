# Bug 317: a key that followed a link at once acted on the previous view

- **Found by** CI, in which "finds cameras and relays by their IDs in the site list" timed out once.
- **Symptom.** A search was typed just after a link to another wall. The camera was added to the old wall, which the link then replaced.
- **Cause.** A busy Chromium dispatches input ahead of a pending `hashchange` event. With the CPU throttled four to ten times, all six keys came first in 13 of 14 trials.
- **Fix.** A key press first reads a changed address. The browser tests' set-up also waits until the console has read its link, since a selector could match the previous view.
- **Test.** "applies a key to the new address although it precedes the hashchange event" in `web/tests/unit/navigation.test.ts`, which failed without the fix.
- **Cost.** None.
