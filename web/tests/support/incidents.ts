import type { Cluster } from "./cluster";

export const postJson = (cluster: Cluster, path: string, body: object, gatewayIndex = 0) =>
  cluster.callApi(path, { method: "POST", body: JSON.stringify(body) }, gatewayIndex);

/** The base of the box is `x` from the picture's left edge. */
export function postDetection(cluster: Cluster, camera: number, x: number, fields: object = {}) {
  const box = { left: x - 0.01, top: 0.4, right: x + 0.01, bottom: 0.5 };
  const time = new Date(Date.now() - 2000).toISOString();
  return postJson(cluster, "detections", { camera, time, box, score: 0.8, ...fields });
}

export async function endIncidents(cluster: Cluster) {
  for (const { id, state } of (await cluster.callApi("incidents")).incidents)
    await postJson(cluster, `incidents/${id}/changes`, { state: state === "unconfirmed" ? "dismissed" : "closed" });
}
