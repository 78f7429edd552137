// The map's panels for nodes.
import type { JSX } from "preact";
import type { Camera } from "../app/api";
import { useBackend } from "../app/backend";
import { formatRoute } from "../app/route";
import { formatDuration } from "../app/time_text";
import { formatRelayLoad, listBottlenecks, listRouteNodes } from "../map/diagnosis";
import { listNodeFacts } from "../map/fleet";
import { getPosition, parseCameraNode } from "../map/geometry";
import { CAUSE_TEXTS } from "../video/picture_status";
import { CameraDetails, Facts, formatPercent } from "./camera_details";
import { NodeActions } from "./node_actions";
import { LivePicture } from "./picture";
import { RowList } from "./row_list";
import { Tile } from "./tile";

const MAX_BOTTLENECK_COUNT = 20;

export function CameraPanel({ camera }: { camera: Camera }): JSX.Element {
  return (
    <>
      <h2>{camera.name}</h2>
      <Tile camera={camera.id}>
        <LivePicture camera={camera.id} />
      </Tile>
      <CameraDetails camera={camera} />
      <Facts facts={listNodeFacts(useBackend().nodes.value.get(`camera:${camera.id}`))} />
      <NodeActions key={camera.id} node={`camera:${camera.id}`} />
    </>
  );
}

function CameraLinks({ cameras }: { cameras: Camera[] }): JSX.Element {
  return (
    <div class="rows">
      <RowList
        items={cameras}
        renderRow={({
          id,
          name,
          stall_cause: cause,
          reduced_quality_cause: reductionCause,
          last_picture_age_ms: ageMs,
        }) => (
          <a key={id} class="row" href={formatRoute({ view: "map", node: `camera:${id}` })}>
            <span class="name">{name}</span>
            {cause && <span class="error">{CAUSE_TEXTS[cause].title}</span>}
            {reductionCause && <span class="muted">{CAUSE_TEXTS[reductionCause].title}</span>}
            {cause && ageMs !== null && <span class="muted">{formatDuration(ageMs)}</span>}
          </a>
        )}
      />
    </div>
  );
}

/** A relay, a gateway or a revoked camera. */
export function NodePanel({ node }: { node: string }): JSX.Element {
  const backend = useBackend();
  const [site, report] = [backend.sites.value.get(node), backend.relays.value.get(node)];
  const revokedCamera = parseCameraNode(node);
  const cameras = backend.cameras.value?.filter((camera) => listRouteNodes(camera).includes(node)) ?? [];
  return (
    <>
      <h2>{backend.getNodeName(node)}</h2>
      {site && <a href={formatRoute({ view: "map", spot: getPosition(site) })}>Find the cameras that face this site</a>}
      {revokedCamera !== undefined && (
        <a href={formatRoute({ view: "camera", camera: revokedCamera })}>Open its footage</a>
      )}
      <Facts
        facts={{
          ID: site?.site_id ?? false,
          ...listNodeFacts(backend.nodes.value.get(node)),
          "Last report": report ? `${formatDuration(report.age_ms)} ago` : node.startsWith("relay:") && "none",
          Load: report ? formatPercent(report.utilization) : false,
          "Measured rate": report?.rate_mbit_s ? `${report.rate_mbit_s.toFixed(1)} Mbit/s` : false,
          "Queue delay": report ? `${Math.round(report.queue_delay_ms)} ms` : false,
        }}
      />
      {node.startsWith("relay:") && <NodeActions key={node} node={node} />}
      {report && <h3>Busiest links</h3>}
      <div class="rows">
        {report?.links.map(({ neighbor, reception_rate, traffic_share }) => (
          <a key={neighbor} class="row" href={formatRoute({ view: "map", node: neighbor })}>
            <span class="name">{backend.getNodeName(neighbor)}</span>
            <span class="muted">
              reception {formatPercent(reception_rate)}, traffic {formatPercent(traffic_share)}
            </span>
          </a>
        ))}
      </div>
      <h3>Cameras routed through it: {cameras.length}</h3>
      <CameraLinks cameras={cameras} />
    </>
  );
}

export function FaultPanel(): JSX.Element {
  const backend = useBackend();
  const bottlenecks = listBottlenecks(backend.relays.value.values());
  const reducedCameras = backend.cameras.value?.filter((camera) => camera.reduced_quality_cause) ?? [];
  const darkCameras = backend.cameras.value?.filter((camera) => camera.stall_cause) ?? [];
  const problems = backend.nodeProblems.value;
  return (
    <>
      <p class="muted">Click a spot to find the cameras that face it, or a camera or relay to see its state.</p>
      <h3>Dark cameras: {darkCameras.length}</h3>
      <CameraLinks cameras={darkCameras} />
      <h3>Reduced quality: {reducedCameras.length}</h3>
      <CameraLinks cameras={reducedCameras} />
      <h3>Bottlenecks: {bottlenecks.length}</h3>
      <div class="rows">
        {bottlenecks.slice(0, MAX_BOTTLENECK_COUNT).map((report) => (
          <a key={report.node} class="row" href={formatRoute({ view: "map", node: report.node })}>
            <span class="name">{backend.getNodeName(report.node)}</span>
            <span class="muted">{formatRelayLoad(report)}</span>
          </a>
        ))}
      </div>
      <h3>Nodes that need service: {problems.size}</h3>
      <div class="rows">
        <RowList
          items={[...problems]}
          renderRow={([node, { text }]) => (
            <a key={node} class="row" href={formatRoute({ view: "map", node })}>
              <span class="name">{backend.getNodeName(node)}</span>
              <span class="error">{text}</span>
            </a>
          )}
        />
      </div>
    </>
  );
}
