import { execFileSync } from "node:child_process";
import { copyFileSync, mkdirSync, writeFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { fileURLToPath } from "node:url";
import { type Cluster, PROGRAM } from "./cluster";

const SAMPLE_COUNT = 1201;

/** Gives the gateways the terrain that `provision` makes of four SRTM tiles around sites.csv. */
export function installTerrain(cluster: Cluster, getElevationM: (lat: number, lng: number) => number) {
  const directory = join(cluster.directory, "terrain");
  mkdirSync(directory);
  for (const south of [44, 45]) {
    for (const west of [120, 121]) {
      const tile = Buffer.alloc(2 * SAMPLE_COUNT ** 2);
      for (let index = 0; index < SAMPLE_COUNT ** 2; ++index) {
        const [row, column] = [Math.floor(index / SAMPLE_COUNT), index % SAMPLE_COUNT];
        const elevationM = getElevationM(south + 1 - row / (SAMPLE_COUNT - 1), column / (SAMPLE_COUNT - 1) - west);
        tile.writeInt16BE(Math.round(elevationM), 2 * index);
      }
      writeFileSync(join(directory, `N${south}W${west}.hgt`), tile);
    }
  }
  const sitesPath = fileURLToPath(new URL("sites.csv", import.meta.url));
  execFileSync(PROGRAM, ["provision", sitesPath, join(directory, "out"), "--terrain", directory]);
  for (const index of cluster.gateways.keys()) {
    copyFileSync(
      join(directory, `out/nodes/gateway-${index}/terrain.bin`),
      join(dirname(cluster.getConfigPath(`gateway:${index}`)), "terrain.bin"),
    );
  }
}
