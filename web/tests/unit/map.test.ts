import assert from "node:assert/strict";
import { describe, it } from "node:test";
import type { Camera, FleetNode, Relay, Site } from "../../src/app/api";
import { diagnoseRoute } from "../../src/map/diagnosis";
import { parseGeoPoint } from "../../src/map/coordinates";
import { listNodeFacts, listNodeProblems } from "../../src/map/fleet";
import { computeCourse, findSightings } from "../../src/map/geometry";

it("computes the course from Land's End to John o' Groats", () => {
  const { distanceKm, bearingDeg } = computeCourse({ lat: 50.0664, lng: -5.7147 }, { lat: 58.6439, lng: -3.07 });
  assert.deepEqual([distanceKm.toFixed(1), bearingDeg.toFixed(1)], ["968.9", "9.1"]);
});

it("finds the cameras that face a spot, across north, with those of unknown direction last", () => {
  const makeSite = (
    node: string,
    latitude_deg: number,
    bearing_deg: number | null,
    field_of_view_deg: number | null,
  ) => ({ node, name: "", latitude_deg, longitude_deg: 0, bearing_deg, field_of_view_deg });
  const sites = [
    makeSite("camera:0", 44.99, null, null),
    makeSite("camera:1", 44.9, 340, 60),
    makeSite("camera:2", 44.95, 320, 60),
    makeSite("camera:3", 45.05, null, 360),
    makeSite("camera:4", 44.5, 0, 60),
    makeSite("relay:5", 44.99, null, null),
  ];
  assert.deepEqual(
    findSightings(sites, { lat: 45, lng: 0 }, 20).map(({ camera }) => camera),
    [3, 1, 0],
  );
});

it("does not count a camera that looks above or below a spot as facing it", () => {
  const isFacing = (tilt_deg: number, field_of_view_deg: number) => {
    const site = {
      node: "camera:0",
      latitude_deg: 44.9,
      longitude_deg: 0,
      bearing_deg: 0,
      field_of_view_deg,
      tilt_deg,
    };
    return findSightings([site as Site], { lat: 45, lng: 0 }, 20).length === 1;
  };
  assert.deepEqual(
    [isFacing(20, 10), isFacing(-45, 70), isFacing(-3, 5), isFacing(10, 70)],
    [false, false, true, true],
  );
});

describe("the nodes that need service", () => {
  const route = ["relay:1", "relay:2", "relay:3", "relay:4"];
  function listProblems(downNodes: string[], camera: Partial<Camera>, reports: Partial<Relay>[] = []) {
    const makeNode = (node: string) =>
      ({
        node,
        up: !downNodes.includes(node),
        battery_percent: node === "relay:1" ? 5 : 90,
        battery_hours_left: null,
        temperature_c: 20,
      }) as FleetNode;
    const problems = listNodeProblems(
      new Map(["camera:0", ...route, "relay:9"].map((node) => [node, makeNode(node)])),
      [{ id: 0, gateway: 0, stall_cause: "no_route", route, ...camera } as Camera],
      new Map(reports.map((report) => [report.node!, { links: [], ...report } as Relay])),
    );
    return [...problems].map(([node, { text }]) => `${node}: ${text}`);
  }

  it("are the relay at a cut, and of the nodes behind it only those with a fault of their own", () => {
    assert.deepEqual(listProblems(["camera:0", "relay:1", "relay:2", "relay:3"], {}), [
      "relay:1: battery 5%",
      "relay:3: unreachable",
    ]);
  });

  it("include one whose battery runs out within a day", () => {
    const node = { node: "relay:1", battery_percent: 60, battery_hours_left: 23, temperature_c: 20 } as FleetNode;
    const findProblem = (entry: FleetNode) =>
      listNodeProblems(new Map([[entry.node, entry]]), [], new Map()).get(entry.node);
    assert.equal(findProblem(node)?.text, "empty in 23 h");
    assert.equal(findProblem({ ...node, battery_hours_left: 24 }), undefined);
    assert.equal(listNodeFacts(node)["Battery left"], "23 h");
  });

  it("are the relay and not the healthy camera, before the gateway gives the relay up", () => {
    const listForReport = (links: Relay["links"]) =>
      listProblems(["camera:0"], { last_picture_age_ms: 12_000 }, [
        { node: "relay:2", age_ms: 20_000 },
        { node: "relay:3", age_ms: 5000, links },
      ]).slice(-1);
    assert.deepEqual(listForReport([{ neighbor: "relay:2", reception_rate: 0, traffic_share: 0 }]), [
      "relay:2: unreachable",
    ]);
    assert.deepEqual(listForReport([]), ["relay:2: unreachable, or a node behind it"]);
    const reports = [{ node: "relay:1", age_ms: 5000 }];
    assert.equal(listProblems(["camera:0"], { last_picture_age_ms: 12_000 }, reports)[0], "camera:0: unreachable");
  });

  it("keep a relay unreachable once its report is overdue too", () => {
    const reports = [
      { node: "relay:2", age_ms: 45_000 },
      { node: "relay:3", age_ms: 5000 },
    ];
    assert.equal(listProblems([], { last_picture_age_ms: 20_000 }, reports).at(-1), "relay:2: unreachable");
  });

  it("include a relay whose report is overdue, unless it carries a live camera", () => {
    const reports = ["relay:2", "relay:9"].map((node) => ({ node, age_ms: 45_000 }));
    assert.deepEqual(listProblems([], { stall_cause: null }, reports).slice(1), ["relay:9: no report for 45 s"]);
  });
});

it("follows the labels of coordinates", () => {
  for (const text of ["Long: -81.76 Lat: 34.13", "lng=-81.76, lat=34.13", "Lat: 34.13 Long: -81.76"])
    assert.deepEqual(parseGeoPoint(text), { lat: 34.13, lng: -81.76 }, text);
});

it("parses coordinates as callers give them", () => {
  for (const text of [
    "45.5, -119.25",
    " 45.5 -119.25 ",
    "45.5N 119.25w",
    "45°30'N, 119°15'W",
    `45° 30′ 0″ N 119° 15′ 0″ W`,
    "45º30’00”N 119º15’00''W",
    "45.5, −119.25",
    "N 45 30.000 W 119 15.000",
    "N45°30' W119°15'",
    "n45.5, w119.25",
    "45 30 00 N 119 15 00 W",
    "45.5 119.25W",
    "45 30.0, -119 15.0",
    "45 30 -119 15",
    "45°30.0N 119°15.0W",
    "N45°30.0 W119°15.0",
    "45-30.0N 119-15.0W",
    "45:30:00N 119:15:00W",
    "(45.5, -119.25)",
    "[45.5,-119.25]",
    "45.5, –119.25",
    "45.5-119.25",
    "45.5N119.25W",
    "119.25W 45.5N",
    "lat 45.5 lon -119.25",
    "Lat: 45.5 / Long: -119.25",
  ]) {
    assert.deepEqual(parseGeoPoint(text), { lat: 45.5, lng: -119.25 }, text);
  }
  for (const text of [
    "",
    "45.5",
    "-119.25, 45.5",
    "45°70'N 119°W",
    "45,5 119,25",
    "45 19.25W",
    "44 03.6",
    "44°03.6",
    "44 03 36",
    "45N 119N",
    "45.5N -119.25E",
  ])
    assert.equal(parseGeoPoint(text), undefined, text);
});

const ROUTE = ["relay:1", "relay:2", "relay:3"];

function findFault(changes: Partial<Camera>, reports: Partial<Relay>[], otherRoute: string[] = []) {
  const camera = {
    id: 0,
    gateway: 0,
    route: ROUTE,
    stall_cause: "no_route",
    last_picture_age_ms: 10_000,
    ...changes,
  } as Camera;
  const relays = reports.map(
    (report, index) =>
      ({ node: ROUTE[index], age_ms: 20_000, utilization: 0.1, queue_delay_ms: 5, links: [], ...report }) as Relay,
  );
  const cameras = [camera, { ...camera, id: 1, stall_cause: null, route: otherRoute }];
  const { hops, finding } = diagnoseRoute(camera, cameras, new Map(relays.map((relay) => [relay.node, relay])));
  return finding && `${finding.kind} ${hops[finding.first]!.node} ${hops[finding.last]!.node}`;
}
const makeLinks = (neighbor: string, reception_rate: number) => [{ neighbor, reception_rate, traffic_share: 1 }];

it("locates a break only as exactly as the evidence allows", () => {
  assert.equal(findFault({}, [{}, {}, {}]), "suspected_break camera:0 gateway:0");
  assert.equal(findFault({}, [{}, {}, {}], ["relay:3"]), "suspected_break camera:0 relay:3");
  assert.equal(findFault({}, [{}, {}, { age_ms: 1000, links: makeLinks("relay:2", 0) }]), "break relay:2 relay:3");
  assert.equal(findFault({ last_picture_age_ms: 40_000 }, [{ age_ms: 45_000 }, {}, {}]), "break relay:1 relay:2");
  assert.equal(findFault({}, [{ age_ms: 1000 }, { age_ms: 90_000 }, {}]), "break camera:0 relay:1");
  assert.equal(findFault({ gateway: null, route: [] }, []), null);
});

it("takes an early report of a failed link as evidence, unless a picture has crossed that link since", () => {
  const links = makeLinks("relay:2", 0);
  assert.equal(findFault({}, [{}, {}, { age_ms: 9500, links }]), "break relay:2 relay:3");
  assert.equal(findFault({}, [{}, {}, { age_ms: 9500 }]), "suspected_break camera:0 gateway:0");
  assert.equal(findFault({}, [{}, {}, { age_ms: 12_000, links }], ["relay:3"]), "suspected_break camera:0 relay:3");
  const reports = [{ links }, { links: makeLinks("relay:3", 0.3) }];
  assert.equal(findFault({ stall_cause: "radio_loss" }, reports), "weakest_link relay:2 relay:3");
});

it("names the weakest link for radio loss, and the relay with the longest measured delay for congestion", () => {
  const reports = [{ links: makeLinks("relay:2", 0.9) }, { links: makeLinks("relay:3", 0.3) }, { queue_delay_ms: 200 }];
  assert.equal(findFault({ stall_cause: "radio_loss" }, reports), "weakest_link relay:2 relay:3");
  assert.equal(findFault({ stall_cause: "congestion" }, reports), "bottleneck relay:3 relay:3");
  assert.equal(
    findFault({ stall_cause: null }, [{ utilization: 0.95 }, { queue_delay_ms: 200 }]),
    "bottleneck relay:2 relay:2",
  );
  assert.equal(findFault({ stall_cause: null }, [{}, { queue_delay_ms: 200, age_ms: 100_000 }]), null);
  assert.equal(findFault({ stall_cause: "camera_silent" }, reports), null);
});
