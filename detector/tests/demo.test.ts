import assert from "node:assert/strict";
import { spawn, spawnSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, it } from "node:test";
import { Cluster, waitUntil } from "../../web/tests/support/cluster";
import { writeSmokeModel } from "./generated_model";

describe("the detector and the demo", () => {
  const cluster = new Cluster();
  const getPath = (name: string) => join(cluster.directory, name);
  const command = ["--import", "tsx", "src/main.ts", "--threads", "1", "--interval-s", "1", "--name", "test"];
  command.push("--model", getPath("model.onnx"), "--endpoints", getPath("endpoints.json"));
  before(async () => {
    await cluster.start("demo", "--no-browser", "--no-detector", "--cameras", "6");
    writeSmokeModel(getPath("model.onnx"));
  });
  after(() => cluster.stop());

  it("names the cause of bad input", () => {
    writeFileSync(getPath("wrong"), "secret");
    const cases: [string[], RegExp][] = [
      [["--model", getPath("wrong")], /wrong: .*rotobuf/],
      [["--endpoints", getPath("wrong")], /wrong: it is not JSON\n$/],
      [["--token-file", getPath("wrong")], /the token is invalid/],
      [["--shard", "3/2"], /--shard must be/],
      [["--min-score", "35"], /--min-score must be in \[0.01, 1\]/],
    ];
    for (const [extraArguments, expected] of cases) {
      const { status, stderr } = spawnSync(process.execPath, [...command, ...extraArguments], { encoding: "utf8" });
      assert.match(stderr, expected);
      assert.equal(status, 2);
    }
  });

  it("finds the smoke without watching, survives a gateway, and is missed once it stops", async (test) => {
    const detector = spawn("setpriv", ["--pdeathsig", "KILL", process.execPath, ...command], { stdio: "ignore" });
    test.after(() => detector.kill());
    const callApi = (path: string) => cluster.callApi(path, {}, 1);
    const getReport = async () => (await callApi("detectors")).detectors[0];
    const incidents = await waitUntil("both cameras that face the smoke have detected it", async () => {
      assert.deepEqual(
        (await callApi("cameras")).cameras.filter(({ watched }) => watched),
        [],
      );
      const { incidents } = await callApi("incidents");
      return incidents.some(({ position }) => position) && (await getReport())?.analyzed_count === 6 && incidents;
    });
    assert.deepEqual(
      incidents.map(({ cameras, simulated }) => [cameras.sort(), simulated]),
      [[[0, 5], false]],
    );
    const { latitude_deg, longitude_deg } = incidents[0].position;
    assert.ok(Math.hypot(latitude_deg - 44.1347, longitude_deg + 121.7626) < 0.01, `${latitude_deg}, ${longitude_deg}`);

    // Camera 3 sees the smoke from only one of these, and never from its first direction.
    const stops = [310, 340].map((bearing_deg) => ({ bearing_deg, tilt_deg: 0, field_of_view_deg: 30 }));
    await cluster.callApi("cameras/3/patrol", { method: "PUT", body: JSON.stringify({ stops, dwell_s: 8 }) });
    await waitUntil(
      "the patrol has found the smoke, and stays on it",
      async () => (await callApi("cameras/3")).steering.patrol === "on_incident",
    );

    // The demo would restart a killed one, and so hide a detector that only waits.
    cluster.pauseNodes("gateway:0");
    const pauseTimeMs = Date.now();
    await waitUntil(
      "it reports to the other gateway",
      async () => Date.parse((await getReport()).reported) > pauseTimeMs,
    );
    cluster.resumeNodes();
    detector.kill();
    await waitUntil("it counts as stopped", async () => !(await getReport()).up);
  });
});
