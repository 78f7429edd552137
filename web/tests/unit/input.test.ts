import assert from "node:assert/strict";
import { it } from "node:test";
import type { Camera } from "../../src/app/api";
import { listTickTimes, parseFootage } from "../../src/app/footage";
import { formatRoute, parseRoute, type Route } from "../../src/app/route";
import { searchCameras } from "../../src/app/search";
import { chooseLayout } from "../../src/app/tile_layout";
import { formatClock, formatDuration, formatTime, parseTime } from "../../src/app/time_text";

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
    { view: "map", node: "relay:4", spot: undefined },
    { view: "map", node: undefined, spot: { lat: 45.25, lng: -120 } },
    { view: "camera", camera: 9, atUtcMs: 1793521800_123 },
  ];
  assert.deepEqual(routes.map(formatRoute).map(parseRoute), routes);
  const ids = [...Array(40).keys()];
  assert.deepEqual(parseRoute(`#/wall?cameras=x,-1,0,${ids}`), { view: "wall", cameras: ids.slice(0, 16) });
});

it("searches by words in any order, and by exact ID", () => {
  const cameras = ["Cañon Butte", "Lone Butte", "Lone Mesa"].map((name, id) => ({ id, name }) as Camera);
  const findIds = (query: string) => searchCameras(cameras, query).map(({ id }) => id);
  assert.deepEqual(["butte LONE", "canon", "2", " ", "("].map(findIds), [[1], [0], [2], [0, 1, 2], []]);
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

it("puts ticks on round local times", () => {
  const range = { beginUtcMs: Date.UTC(2027, 0, 8, 1), endUtcMs: Date.UTC(2027, 0, 9, 1) };
  assert.deepEqual(listTickTimes(range, 5).map(formatClock), ["18:00:00", "00:00:00", "06:00:00", "12:00:00"]);
});

it("lays tiles out to suit the screen", () => {
  assert.deepEqual(chooseLayout(16, 1920, 1080), { columnCount: 4, tileWidth: 480 });
  assert.deepEqual(chooseLayout(3, 1080, 1920), { columnCount: 1, tileWidth: 1080 });
});
