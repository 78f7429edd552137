// Production nodes against an independent ONVIF server. The demo restarts a camera node with its edited configuration.
import assert from "node:assert/strict";
import { appendFileSync } from "node:fs";
import { after, before, describe, it } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Cluster, waitUntil } from "../support/cluster";
import { CAMERA_PASSWORD, startOnvifServer } from "../support/onvif_server";

describe("an ONVIF camera", { concurrency: true }, () => {
  const cluster = new Cluster();
  before(() => cluster.start("demo", "--no-browser", "--no-detector", "--cameras", "4"));
  after(() => cluster.stop());

  const getSteering = async (camera: number) => (await cluster.callApi(`cameras/${camera}`)).steering;
  const sendCommand = (camera: number, command: object) =>
    cluster.callApi(`cameras/${camera}/steering`, { method: "POST", body: JSON.stringify(command) });

  async function attachCamera(camera: number, scheme: "token" | "digest", password = CAMERA_PASSWORD) {
    const { url, requests } = await startOnvifServer(scheme);
    const path = cluster.getConfigPath(`camera:${camera}`);
    const calibration = "bearing_deg = 200\nfield_of_view_deg = 60\noptical_zoom = 11\ntilt_range_deg = [-90, 90]";
    appendFileSync(path, `\n[steering]\nonvif_url = "${url}"\n${calibration}\n`);
    appendFileSync(
      path.replace("node.toml", "keys.toml"),
      `\nvideo_user = "lookout"\nvideo_password = "${password}"\n`,
    );
    process.kill(cluster.findProcessId(`camera:${camera}`), "SIGKILL");
    return requests;
  }

  for (const [camera, scheme] of (["token", "digest"] as const).entries()) {
    it(`is steered with a ${scheme} login`, async () => {
      const requests = await attachCamera(camera, scheme);
      const waitForRequest = (pattern: RegExp) =>
        waitUntil(`the camera gets ${pattern}`, () =>
          requests.some(({ isAccepted, body }) => isAccepted && pattern.test(body)),
        );
      // The mock's position is pan -0.8647, tilt 0.2674, zoom 0.2119.
      await waitUntil("the pose arrives", async () => (await getSteering(camera))?.pose?.tilt_deg === 24.07);
      const expectedPose = { bearing_deg: 44.36, tilt_deg: 24.07, field_of_view_deg: 20.98, moving: false };
      assert.deepEqual((await getSteering(camera)).pose, expectedPose);

      const cases: [command: object, expectedRequest: RegExp][] = [
        [
          { action: "aim", bearing_deg: 290, tilt_deg: -9 },
          /<AbsoluteMove .*>main<.*x="0.500000" y="-0.100000".*x="0.211862"/,
        ],
        [{ action: "go_to_preset", preset: "P002" }, /<GotoPreset .*<PresetToken>P002</],
        [{ action: "save_preset", preset: "<a> & b" }, /<PresetName>&lt;a&gt; &amp; b<\/PresetName><\/SetPreset>/],
        [{ action: "save_preset", preset: "P003" }, /<SetPreset .*<PresetToken>P003</],
        [{ action: "remove_preset", preset: "P004" }, /<RemovePreset .*<PresetToken>P004</],
        [{ action: "move", pan: -1 }, /<ContinuousMove .*x="-0.3496\d+".*<Timeout>PT2S</],
      ];
      for (const [command, expectedRequest] of cases) {
        // A command may expire on a loaded machine.
        await waitUntil(
          `${JSON.stringify(command)} is applied`,
          async () => (await sendCommand(camera, command)).holder,
        );
        await waitForRequest(expectedRequest);
      }
      await waitForRequest(/<Stop /);
      await waitUntil("the presets are listed", async () =>
        (await cluster.callApi(`cameras/${camera}/presets`)).presets?.includes("ForceWhiteLightsOff"),
      );
    });
  }

  it("patrols, yields to an operator, and resumes", async () => {
    const requests = await attachCamera(3, "token");
    const listPans = () =>
      requests.flatMap(
        ({ isAccepted, body }) => (isAccepted && /<AbsoluteMove .*?x="([-\d.]+)"/.exec(body)?.[1]) || [],
      );
    const waitForMode = (mode: string) =>
      waitUntil(`the patrol is ${mode}`, async () => (await getSteering(3))?.patrol === mode);
    await waitUntil("the pose arrives", async () => (await getSteering(3))?.pose?.tilt_deg === 24.07);
    const stops = [245, 290].map((bearing_deg) => ({ bearing_deg, tilt_deg: 0, field_of_view_deg: 60 }));
    await cluster.callApi("cameras/3/patrol", {
      method: "PUT",
      body: JSON.stringify({ stops, dwell_s: 5, resume_s: 0 }),
    });
    await waitUntil("it has turned to both stops", () =>
      ["0.250000", "0.500000"].every((pan) => listPans().includes(pan)),
    );

    await waitUntil(
      "the aim is applied",
      async () => (await sendCommand(3, { action: "aim", bearing_deg: 110 })).holder,
    );
    await waitForMode("yielding");
    await sleep(6000);
    assert.equal(listPans().at(-1), "-0.500000");
    await waitUntil(
      "the release is applied",
      async () => (await sendCommand(3, { action: "release" })).holder === null,
    );
    await waitForMode("touring");
    await waitUntil("it has turned to a stop again", () => listPans().at(-1) !== "-0.500000");
  });

  it("gets a wrong password once, and its node says why", async () => {
    const requests = await attachCamera(2, "token", "wrong");
    await waitUntil("the error arrives", async () => /rejects video_user/.test((await getSteering(2))?.error));
    await sendCommand(2, { action: "move", pan: 1 });
    await sleep(3000);
    assert.equal(requests.filter((request) => request.hasLogin).length, 1);
  });
});
