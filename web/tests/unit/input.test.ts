import assert from "node:assert/strict";
import { it } from "node:test";
import { describeFootage, listTickTimes, parseFootage } from "../../src/app/footage";
import { insertGroup } from "../../src/app/groups";
import { formatRoute, parseRoute, type Route } from "../../src/app/route";
import { searchSites } from "../../src/app/search";
import { chooseLayout } from "../../src/app/tile_layout";
import { formatClock, formatDuration, formatTime, parseTime, parseTimeNear } from "../../src/app/time_text";

process.env.TZ = "America/Los_Angeles";

it("tells the two 01:30s at the end of summer time apart", () => {
  const times = [1793521800_000, 1793525400_000];
  assert.deepEqual(times.map(formatTime), ["2026-11-01 01:30:00 -07:00", "2026-11-01 01:30:00 -08:00"]);
  assert.deepEqual(times.map(formatTime).map(parseTime), times);
  assert.match(String(parseTime("2026-11-01 01:30")), /occurs twice; add -07:00 or -08:00/);
  assert.match(String(parseTime("2026-03-08 02:30")), /does not exist/);
});

it("parses times as people type them, and refuses impossible ones", () => {
  for (const text of [
    "2027-01-08 7:05",
    " 2027-01-08  07:05:00 ",
    "2027-01-08t15:05:00.000z",
    "2027-01-08 20:35 +0530",
  ]) {
    assert.equal(parseTime(text), Date.UTC(2027, 0, 8, 15, 5), text);
  }
  for (const text of ["", "yesterday", "2027-02-30 10:00", "2027-01-08 25:00"])
    assert.ok(parseTime(text) instanceof Error, text);
});

it("formats durations", () => {
  assert.deepEqual([420, 9990, 200_000, 9e6, 3e8].map(formatDuration), ["0.4 s", "10 s", "3 min", "2.5 h", "3 days"]);
});

it("round-trips every route, and bounds a wall from a link", () => {
  const routes: Route[] = [
    { view: "wall", cameras: [3, 1] },
    { view: "wall", cameras: [] },
    { view: "overview" },
    { view: "map", node: "relay:4" },
    { view: "map", spot: { lat: 45.25, lng: -120 } },
    { view: "map", bearings: [{ camera: 3, bearingDeg: 359.25, sigmaDeg: 1.5 }] },
    { view: "camera", camera: 9, atUtcMs: 1793521800_123 },
  ];
  assert.deepEqual(routes.map(formatRoute).map(parseRoute), routes);
  const ids = [...Array(40).keys()];
  assert.deepEqual(parseRoute(`#/wall?cameras=x,-1,0,${ids}`), { view: "wall", cameras: ids.slice(0, 16) });
});

it("searches by words in any order, and by exact ID", () => {
  const cameras = ["Cañon Butte", "Lone Butte", "Lone Mesa"].map((name, id) => ({ id, name, site_id: `C${id + 1}` }));
  const findIds = (query: string) => searchSites(cameras, query).map(({ id }) => id);
  assert.deepEqual(["butte LONE", "canon", "2", " ", "(", "c2"].map(findIds), [[1], [0], [2], [0, 1, 2], [], [1]]);
});

it("ranks the exact name first, then whole words, IDs and parts of words", () => {
  const names = ["Old Tower 17", "Old Tower 7", "Tower 7", "Tower 70", "Watchtower"];
  const cameras = [...names.map((name, id) => ({ id, name })), { id: 7, name: "Tower 3" }].map((camera) => ({
    ...camera,
    site_id: "",
  }));
  const findNames = (query: string) => searchSites(cameras, query).map(({ name }) => name);
  assert.deepEqual(findNames("tower  7"), ["Tower 7", "Old Tower 7", "Tower 3", "Tower 70", "Old Tower 17"]);
  assert.equal(findNames("tower").at(-1), "Watchtower");
});

it("puts a time of day on the day of the reference, or across a nearby midnight, and never in the future", () => {
  const parseLocal = (text: string) => parseTime(`2027-01-${text}`) as number;
  for (const [text, reference, now, expected] of [
    ["11:48", "08 12:00", "08 12:00", "08 11:48"],
    ["1148", "08 23:00", "08 23:00", "08 11:48"],
    ["11:48 PM", "08 00:02", "08 00:02", "07 23:48"],
    ["12:01am", "08 00:02", "08 00:02", "08 00:01"],
    ["11:48", "08 00:02", "08 00:02", "07 11:48"],
    ["00:03", "07 23:58", "08 00:10", "08 00:03"],
    ["23:00", "03 09:00", "08 12:00", "03 23:00"],
    ["2027-01-02 10:00", "08 12:00", "08 12:00", "02 10:00"],
  ] as const) {
    assert.equal(parseTimeNear(text, parseLocal(reference), parseLocal(now)), parseLocal(expected), text);
  }
  assert.ok(parseTimeNear("25:00", 0, 0) instanceof Error);
});

it("reads a link's UTC offset however it is escaped, and reports an invalid link", () => {
  for (const time of ["T15:05+01:00", "T15:05%2B01:00", "+15:05:00+0100", "T14:05Z"]) {
    const expected = { view: "camera", camera: 3, atUtcMs: Date.UTC(2027, 0, 8, 14, 5) };
    assert.deepEqual(parseRoute(`#/camera/3?at=2027-01-08${time}`), expected, time);
  }
  for (const path of ["camera/3?at=", "camera/3?at=2027-01-08T15:05+01:99", "map?spot=44", "map?bearings=1:400:1"]) {
    assert.equal(parseRoute(`#/${path}`).view, "invalid", path);
  }
});

it("inserts a group without replacing or repeating another", () => {
  const groups = [{ name: "Ridge", cameras: [1] }];
  assert.deepEqual(insertGroup(groups, { name: "Ridge", cameras: [1] }), groups);
  assert.deepEqual(insertGroup(groups, { name: "Ridge", cameras: [2] }, 0), [
    { name: "Ridge (2)", cameras: [2] },
    ...groups,
  ]);
});

it("counts as a gap only what is neither saved nor unavailable", () => {
  const makeSpan = (begin: number, end: number) => ({
    begin: new Date(begin).toISOString(),
    end: new Date(end).toISOString(),
  });
  const reply = {
    spans: [makeSpan(0, 2000), makeSpan(2001, 3000), makeSpan(6000, 7000)],
    unavailable: [makeSpan(3000, 5000)],
  };
  assert.deepEqual(parseFootage(reply, { beginUtcMs: 1000, endUtcMs: 9000 }).gaps, [
    { beginUtcMs: 5000, endUtcMs: 6000 },
    { beginUtcMs: 7000, endUtcMs: 9000 },
  ]);
});

it("marks only estimated dates", () => {
  const makeSpans = (end: number) => [{ begin: new Date(0).toISOString(), end: new Date(end).toISOString() }];
  const range = { beginUtcMs: 0, endUtcMs: 20_000 };
  const reply = { spans: makeSpans(20_000), unavailable: [] };
  assert.equal(
    describeFootage(parseFootage({ ...reply, estimated_dates: makeSpans(15_000) }, range), 0),
    "20 s of footage. The times of 15 s are estimates.",
  );
  assert.equal(describeFootage(parseFootage({ ...reply, estimated_dates: [] }, range), 0), "20 s of footage.");
});

it("puts ticks on round local times", () => {
  const range = { beginUtcMs: Date.UTC(2027, 0, 8, 1), endUtcMs: Date.UTC(2027, 0, 9, 1) };
  assert.deepEqual(listTickTimes(range, 5).map(formatClock), ["18:00:00", "00:00:00", "06:00:00", "12:00:00"]);
});

it("keeps ticks on midnight across a change of the zone's offset", () => {
  for (const beginUtcMs of [Date.UTC(2026, 9, 20), Date.UTC(2026, 1, 20)]) {
    const times = listTickTimes({ beginUtcMs, endUtcMs: beginUtcMs + 30 * 86_400_000 }, 30);
    assert.deepEqual(times.map(formatClock), Array(30).fill("00:00:00"));
  }
});

it("questions a nearby time of day that is repeated or skipped", () => {
  const nowUtcMs = Date.UTC(2027, 0, 1);
  assert.match(String(parseTimeNear("01:30", Date.parse("2026-10-31T23:50-07:00"), nowUtcMs)), /occurs twice/);
  assert.match(String(parseTimeNear("02:30", Date.parse("2026-03-07T23:50-08:00"), nowUtcMs)), /does not exist/);
});

it("lays tiles out to suit the screen", () => {
  assert.deepEqual(chooseLayout(16, 1920, 1080), { columnCount: 4, tileWidth: 480 });
  assert.deepEqual(chooseLayout(16, 390, 600, 170), { columnCount: 2, tileWidth: 195 });
  assert.deepEqual(chooseLayout(3, 1080, 1920), { columnCount: 1, tileWidth: 1080 });
});

it("calls neither an unanswered range empty nor a future one missing", () => {
  const spans = [{ beginUtcMs: 0, endUtcMs: 20_000 }];
  const empty = { saved: [], partial: [], gaps: [], reserve: [], unavailable: [], estimated: [] };
  assert.equal(describeFootage({ ...empty, reserve: spans }, 0), "No footage. 20 s in reserve mode.");
  assert.equal(describeFootage({ ...empty, partial: spans }, 0), "20 s of footage with many gaps.");
  assert.equal(describeFootage({ ...empty, unavailable: spans }, 0), "The archive cannot confirm 20 s.");
  assert.equal(
    describeFootage({ ...empty, saved: spans }, 30_000),
    "20 s of footage. The last 30 s are in the future.",
  );
});
