import assert from "node:assert/strict";
import { it } from "node:test";
import type { Site } from "../../src/app/api";
import { computeCourse, movePoint, RADIANS_PER_DEGREE } from "../../src/map/geometry";
import { computeFix, convertBearingToColumn, convertColumnToBearing, type Fix } from "../../src/map/triangulation";

const FIRE = { lat: 44.06, lng: -121.78 };

/** Each camera is at a bearing and a distance from FIRE, and errs by the given angle. */
function locateFire(cameras: [bearingDeg: number, distanceKm: number, errorDeg?: number][]) {
  const sites = new Map<string, Site>();
  const bearings = cameras.map(([bearingDeg, distanceKm, errorDeg = 0], camera) => {
    const position = movePoint(FIRE, bearingDeg, distanceKm);
    sites.set(`camera:${camera}`, { latitude_deg: position.lat, longitude_deg: position.lng } as Site);
    return { camera, bearingDeg: (computeCourse(position, FIRE).bearingDeg + errorDeg + 360) % 360, sigmaDeg: 1 };
  });
  return computeFix(bearings, sites);
}

it("converts between a picture's columns and bearings, across north", () => {
  const listBearings = (fieldOfViewDeg: number) =>
    [0, 0.5, 0.75, 1].map((fraction) => {
      const pose = { bearingDeg: 350, fieldOfViewDeg };
      const { bearingDeg } = convertColumnToBearing(0, pose, fraction);
      if (fraction === 0.75) assert.equal(convertBearingToColumn(pose, bearingDeg)?.toFixed(6), "0.750000");
      return bearingDeg.toFixed(1);
    });
  assert.deepEqual(listBearings(90), ["305.0", "350.0", "16.6", "35.0"]);
  assert.deepEqual(listBearings(360), ["170.0", "350.0", "80.0", "170.0"]);
});

it("crosses exact bearings over 60 km to within a meter", () => {
  const fix = locateFire([
    [180, 60],
    [90, 10],
  ]) as Fix;
  assert.ok(computeCourse(fix.position, FIRE).distanceKm < 0.001);
  // 2.45 standard deviations of 1° at each distance. The far camera in the south leaves the longitude uncertain.
  assert.deepEqual(
    [fix.majorRadiusKm.toFixed(2), fix.minorRadiusKm.toFixed(2), Math.round(fix.majorAxisDeg)],
    ["2.56", "0.43", 90],
  );
});

it("gives an ellipse that holds the fire in 95% of random sightings", () => {
  let state = 12345;
  const drawUniform = () => (state = (state * 48271) % 2147483647) / 2147483647;
  const drawNormal = () => Math.sqrt(-2 * Math.log(drawUniform())) * Math.cos(2 * Math.PI * drawUniform());
  const results = Array.from({ length: 4000 }, (_, index) =>
    locateFire(
      Array.from({ length: 2 + (index % 3) }, () => [360 * drawUniform(), 2 + 30 * drawUniform(), drawNormal()]),
    ),
  );
  const fixes = results.filter((result): result is Fix => !(result instanceof Error));
  const hitCount = fixes.filter(({ position, majorAxisDeg, majorRadiusKm, minorRadiusKm }) => {
    const { distanceKm, bearingDeg } = computeCourse(position, FIRE);
    const angle = (bearingDeg - majorAxisDeg) * RADIANS_PER_DEGREE;
    return distanceKm * Math.hypot(Math.cos(angle) / majorRadiusKm, Math.sin(angle) / minorRadiusKm) <= 1;
  }).length;
  assert.ok(fixes.length > 3700, `${fixes.length} fixes`);
  assert.ok(Math.abs(hitCount / fixes.length - 0.95) < 0.015, `${hitCount} of ${fixes.length}`);
});

it("gives no position from bearings that do not fix one, and flags those that disagree", () => {
  assert.match(String(locateFire([[0, 10]])), /two cameras/);
  assert.match(
    String(
      locateFire([
        [0, 10],
        [180, 10],
      ]),
    ),
    /nearly parallel/,
  );
  assert.match(
    String(
      locateFire([
        [0, 10],
        [2, 10],
      ]),
    ),
    /nearly parallel/,
  );
  assert.match(
    String(
      locateFire([
        [0, 10],
        [90, 10, 180],
      ]),
    ),
    /do not cross in front/,
  );
  assert.equal(
    (
      locateFire([
        [0, 10],
        [120, 10],
        [240, 10, 15],
      ]) as Fix
    ).isInconsistent,
    true,
  );
});
