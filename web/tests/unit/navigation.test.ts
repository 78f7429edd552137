import { dispatchHashChange, dispatchKeyDown, goBack, openLink, setHash } from "../support/fake_window";
import assert from "node:assert/strict";
import { beforeEach, describe, it, mock } from "node:test";
import { bearings, isBearingMode, setBearing, toggleBearingMode, watchBearingExpiry } from "../../src/app/bearing_set";
import { navigateTo, navigationCount, route, startNavigation, updateAddress } from "../../src/app/navigation";
import { session } from "../../src/app/session";
import { toast } from "../../src/app/toast";
import { isLowBandwidth, setLowBandwidth, toggleWallCamera, wall } from "../../src/app/wall";

function logIn(name: string) {
  session.value = null;
  session.value = { name, role: "viewer", token: name, expires: null, gateways: [] };
}

mock.timers.enable({ apis: ["setTimeout", "setInterval"] });
startNavigation();
beforeEach(() => {
  setHash("#/wall");
  logIn("day");
});

it("does not overwrite an address whose hashchange event is pending", () => {
  openLink("#/camera/0");
  setHash("#/camera/0?at=2026-08-01T12:00:00.000Z");
  updateAddress({ view: "camera", camera: 0 });
  dispatchHashChange();
  assert.deepEqual(route.value, { view: "camera", camera: 0, atUtcMs: Date.UTC(2026, 7, 1, 12) });
  updateAddress({ view: "camera", camera: 0 });
  assert.equal(location.hash, "#/camera/0");
});

it("applies a key to the new address although it precedes the hashchange event", () => {
  openLink("#/wall?cameras=0,1,2");
  setHash("#/wall?cameras=1");
  dispatchKeyDown();
  toggleWallCamera(2);
  const countAfterKey = navigationCount.value;
  dispatchHashChange();
  assert.deepEqual([wall.value, navigationCount.value], [[1, 2], countAfterKey]);
});

it("gives the next user neither the history nor the low bandwidth mode", () => {
  openLink("#/map?spot=45,-120");
  openLink("#/overview");
  setLowBandwidth(true);
  logIn("night");
  goBack();
  assert.deepEqual([route.value.view, isLowBandwidth.value], ["wall", false]);
  logIn("day");
  assert.equal(isLowBandwidth.value, true);
});

describe("bearings", () => {
  const LINK = "#/map?bearings=5:336.23:1.24,0:8.90:1.19";
  const takeBearing = (camera: number) => setBearing(camera, { camera, bearingDeg: 25, sigmaDeg: 1 });
  const toggleLocate = () => toggleBearingMode(route.value);
  const listCameras = () => bearings.value.map(({ camera }) => camera);

  it("of a link do not join the next position, unless the user undoes their removal", () => {
    openLink(LINK);
    navigateTo({ view: "wall" });
    toggleLocate();
    takeBearing(0);
    assert.deepEqual(listCameras(), [0]);
    toast.value!.undo!();
    assert.deepEqual(listCameras(), [5, 0]);
    assert.equal(bearings.value[1]!.bearingDeg, 25);
  });

  it("are extended if Locate starts while the map shows them", () => {
    openLink(LINK);
    toggleLocate();
    navigateTo({ view: "wall" });
    takeBearing(3);
    navigateTo({ view: "map", bearings: bearings.value });
    assert.deepEqual([listCameras(), isBearingMode.value], [[5, 0, 3], true]);
  });

  it("of a link end Locate", () => {
    toggleLocate();
    openLink(LINK);
    assert.equal(isBearingMode.value, false);
  });

  it("are removed by another spot, but not by a return to the same one", () => {
    openLink("#/map?spot=45,-120");
    toggleLocate();
    takeBearing(1);
    openLink("#/camera/2");
    goBack();
    assert.deepEqual(listCameras(), [1]);
    openLink("#/map?spot=45.1,-120");
    assert.deepEqual(listCameras(), []);
  });

  it("expire after 10 minutes", (test) => {
    const getNow = test.mock.method(Date, "now", () => 0);
    toggleLocate();
    for (const camera of [0, 1, 2]) {
      getNow.mock.mockImplementation(() => camera * 6 * 60_000);
      takeBearing(camera);
    }
    assert.deepEqual(listCameras(), [1, 2]);
    watchBearingExpiry();
    getNow.mock.mockImplementation(() => 23 * 60_000);
    mock.timers.tick(1000);
    assert.deepEqual(listCameras(), []);
  });

  it("and their position return when a stray click on the map is undone", () => {
    openLink(LINK);
    navigateTo({ view: "map", spot: { lat: 45.3, lng: -120 } });
    toast.value!.undo!();
    assert.equal(location.hash, LINK);
  });
});
