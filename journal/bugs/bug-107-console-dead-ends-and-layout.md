# Bug 107: dead ends, layout and wording

**Found** by a model that used the console in Chromium.

- A bearing in a spot's picture replaced the route, and so removed the pictures. The spot now stays.
- "Long: -81.76 Lat: 34.13" was read swapped, because the labels were stripped first. Their order now counts.
- A long hold name pushed Release off the screen. The row now shrinks.
- On a phone, the steered picture now stays on the screen, beside the pad in landscape. Reset zoom is below the time.
- A link to the future says so. The timeline follows a link only once it has the gateway's time. Releasing a released hold
  removes its row.

**Tests.** `web/tests/unit/map.test.ts`, and `workflows.test.ts`, `playback.test.ts` and `steering.test.ts` in
`web/tests/browser`. The Reset zoom button's position and the timeline with a wrong clock have none.
