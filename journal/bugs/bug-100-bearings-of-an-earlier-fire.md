# Bug 100: bearings of an earlier fire joined the next one

**Found** by a model that used the console in Chromium: a position 10.5 km off, "within 570 m". The Locate bar also showed
coordinates for bearings that disagreed, and no reason when there were none.

**Cause.** The set of bearings lasted until the logout. The consistency check cannot replace a lifetime: two bearings always
cross, and three often agree by chance.

**Fix.** `web/src/app/bearing_set.ts` gives the set one fire's lifetime. Locate starts empty unless the map shows the
bearings. Another spot empties the set, a link with other bearings ends Locate, and a new bearing removes those older than
10 minutes. Each removal can be undone. The bar shows the map panel's warning or error in place of coordinates.

**Tests.** "bearings" in `web/tests/unit/navigation.test.ts`, and the Locate bar in `workflows.test.ts`.

**Limit.** While Locate stays on, the console cannot tell that clicks within 10 minutes mean two fires.
