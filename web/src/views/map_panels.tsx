import type { JSX } from "preact";
import { useLayoutEffect, useState } from "preact/hooks";
import { type Camera, describeError } from "../app/api";
import { useBackend } from "../app/backend";
import { useDeferredAction } from "../app/hooks";
import { navigateTo } from "../app/navigation";
import { formatRoute, MAX_WALL_SIZE } from "../app/route";
import { searchSites } from "../app/search";
import { createUserSignal } from "../app/session";
import { formatDuration } from "../app/time_text";
import { copyLink } from "../app/toast";
import { formatRelayLoad, listBottlenecks, listRouteNodes } from "../map/diagnosis";
import { listNodeFacts } from "../map/fleet";
import { formatGeoPoint, parseGeoPoint } from "../map/coordinates";
import {
  computeCourse,
  findIntendedSpot,
  type GeoPoint,
  getPosition,
  parseCameraNode,
  type Sighting,
} from "../map/geometry";
import type { Bearing, Fix } from "../map/triangulation";
import { sendCommand } from "../steering/commands";
import { CAUSE_TEXTS } from "../video/picture_status";
import { formatBearing, INCONSISTENT_FIX_TEXT } from "./bearings";
import { CameraDetails, Facts, formatPercent } from "./camera_details";
import { LivePicture, ThumbnailPicture } from "./picture";
import { Tile } from "./tile";

const MAX_BOTTLENECK_COUNT = 20;
const RANGES_KM = [5, 10, 20, 40, 80];
/** How far a camera is taken to see. */
export const rangeKm = createUserSignal(20);

export function SpotForm({ spot }: { spot?: GeoPoint }): JSX.Element {
  const { areListsLoaded, cameras, sites } = useBackend();
  const [text, setText] = useState("");
  const [isInvalid, setInvalid] = useState(false);
  useLayoutEffect(() => setText(spot ? formatGeoPoint(spot) : ""), [spot]);
  const showMatch = useDeferredAction(areListsLoaded.value, () => {
    const point = parseGeoPoint(text);
    const cameraSites = cameras.value?.map((camera) => ({ ...camera, node: `camera:${camera.id}` })) ?? [];
    const site = text.trim() ? searchSites([...cameraSites, ...sites.value.values()], text)[0] : undefined;
    setInvalid(!point && !site);
    // The shortcuts work again once the field has lost the focus.
    if (point ?? site) (document.activeElement as HTMLElement).blur();
    if (point) navigateTo({ view: "map", spot: point });
    else if (site) navigateTo({ view: "map", node: site.node });
  });
  const handleSubmit = (event: Event): void => {
    event.preventDefault();
    showMatch(event);
  };
  return (
    <form onSubmit={handleSubmit}>
      <input
        type="search"
        aria-label="Coordinates or site"
        placeholder="Coordinates or site  ( / )"
        value={text}
        onInput={(event) => {
          setText(event.currentTarget.value);
          setInvalid(false);
        }}
      />
      {isInvalid && (
        <p class="error">No site matches. Write latitude and longitude as 45.02, -119.97 or 45°01'N 119°58'W.</p>
      )}
    </form>
  );
}

export function RemoteSpotPanel({ spot, distanceKm }: { spot: GeoPoint; distanceKm: number }): JSX.Element {
  const intended = findIntendedSpot([...useBackend().sites.value.values()], spot);
  return (
    <div class="diagnosis" role="alert">
      <strong>
        {formatGeoPoint(spot)} is {Math.round(distanceKm).toLocaleString()} km from the nearest site
      </strong>
      {intended ? (
        <a href={formatRoute({ view: "map", spot: intended })}>Did you mean {formatGeoPoint(intended)}?</a>
      ) : (
        <p>Check the coordinates. West and south are negative.</p>
      )}
    </div>
  );
}

const formatDistance = (distanceKm: number): string =>
  distanceKm <= 0.99 ? `${10 * Math.ceil(100 * distanceKm)} m` : `${(Math.ceil(10 * distanceKm) / 10).toFixed(1)} km`;

export function FixPanel({ bearings, fix }: { bearings: Bearing[]; fix: Fix | Error }): JSX.Element {
  const backend = useBackend();
  const hash = formatRoute({ view: "map", bearings });
  return (
    <>
      <h2>{fix instanceof Error ? "No position" : `Position ${formatGeoPoint(fix.position)}`}</h2>
      {fix instanceof Error ? (
        <p class="error">{describeError(fix)}</p>
      ) : (
        <p>
          Within {formatDistance(fix.majorRadiusKm)} along {Math.round(fix.majorAxisDeg)}° and{" "}
          {formatDistance(fix.minorRadiusKm)} across, with 95% confidence.{" "}
          {fix.isInconsistent && <span class="error">{INCONSISTENT_FIX_TEXT}</span>}
        </p>
      )}
      <div class="rows">
        {bearings.map((bearing) => (
          <a key={bearing.camera} class="row" href={formatRoute({ view: "camera", camera: bearing.camera })}>
            <span class="name">{backend.getCameraName(bearing.camera)}</span>
            <span class="muted">{formatBearing(bearing)}</span>
          </a>
        ))}
      </div>
      <div class="actions">
        <button onClick={() => copyLink(backend.origin.peek(), hash, "these bearings")}>Copy link</button>
      </div>
    </>
  );
}

export function SpotPanel({ sightings }: { sightings: Sighting[] }): JSX.Element {
  const nearest = sightings.slice(0, MAX_WALL_SIZE).map((sighting) => sighting.camera);
  const isUncertain = sightings.some((sighting) => sighting.isDirectionUnknown);
  const [subject, verb] = sightings.length === 1 ? ["camera", "faces"] : ["cameras", "face"];
  return (
    <>
      <h2>
        {sightings.length} {subject} {isUncertain ? "may face" : verb} this spot
      </h2>
      <div class="actions">
        <button
          class="primary"
          disabled={nearest.length === 0}
          onClick={() => navigateTo({ view: "wall", cameras: nearest })}
        >
          {sightings.length > MAX_WALL_SIZE ? `Watch the nearest ${MAX_WALL_SIZE}` : "Watch on the wall"}
        </button>
        <select
          aria-label="Range"
          value={rangeKm.value}
          onChange={(event) => (rangeKm.value = Number(event.currentTarget.value))}
        >
          {RANGES_KM.map((range) => (
            <option key={range} value={range}>
              Within {range} km
            </option>
          ))}
        </select>
      </div>
      <p class="muted">Terrain may hide the spot from some of them.</p>
      <div class="sightings">
        {sightings.map(({ camera, distanceKm, bearingDeg, isDirectionUnknown }) => (
          <div key={camera}>
            <Tile camera={camera}>
              <ThumbnailPicture camera={camera} />
            </Tile>
            <span class="muted">
              {distanceKm.toFixed(1)} km, bearing {Math.round(bearingDeg)}°
              {isDirectionUnknown && "; may face elsewhere"}
            </span>
          </div>
        ))}
      </div>
    </>
  );
}

/** Lets an operator aim the steerable cameras in range at `spot`. A camera that faces it keeps its row, so that no row moves under the pointer. */
export function AimPanel({ spot, sightings }: { spot: GeoPoint; sightings: Sighting[] }): JSX.Element | null {
  const backend = useBackend();
  const candidates = (backend.cameras.value ?? [])
    .flatMap(({ id, name, steering }) => {
      const site = backend.sites.value.get(`camera:${id}`);
      if (!site || !steering) return [];
      return { id, name, holder: steering.holder, ...computeCourse(getPosition(site), spot) };
    })
    .filter(({ distanceKm }) => distanceKm <= rangeKm.value)
    .sort((left, right) => left.distanceKm - right.distanceKm);
  const turnCamera = (camera: number, bearing_deg: number): void => {
    const site = backend.listedSites.peek()?.find(({ node }) => node === `camera:${camera}`);
    const field_of_view_deg = site?.field_of_view_deg ?? undefined;
    void sendCommand(backend, camera, { action: "aim", bearing_deg, tilt_deg: 0, field_of_view_deg });
  };
  if (backend.session.role !== "operator" || candidates.length === 0) return null;
  return (
    <>
      <h3>Turn a camera to this spot</h3>
      <div class="rows aim-rows">
        {candidates.map(({ id, name, holder, distanceKm, bearingDeg }) => {
          const isHeldByOther = holder !== null && holder !== backend.session.name;
          const isFacing = sightings.some(({ camera, isDirectionUnknown }) => camera === id && !isDirectionUnknown);
          const detail = `${distanceKm.toFixed(1)} km${isFacing ? ", faces it" : ""}`;
          return (
            <button key={id} class="row" disabled={isHeldByOther} onClick={() => turnCamera(id, bearingDeg)}>
              <span class="name">{name}</span>
              <span class="muted">{isHeldByOther ? `${holder} is steering` : detail}</span>
            </button>
          );
        })}
      </div>
    </>
  );
}

export function CameraPanel({ camera }: { camera: Camera }): JSX.Element {
  return (
    <>
      <h2>{camera.name}</h2>
      <Tile camera={camera.id}>
        <LivePicture camera={camera.id} />
      </Tile>
      <CameraDetails camera={camera} />
      <Facts facts={listNodeFacts(useBackend().nodes.value.get(`camera:${camera.id}`))} />
    </>
  );
}

function CameraLinks({ cameras }: { cameras: Camera[] }): JSX.Element {
  return (
    <div class="rows">
      {cameras.map(
        ({ id, name, stall_cause: cause, reduced_quality_cause: reductionCause, last_picture_age_ms: ageMs }) => (
          <a key={id} class="row" href={formatRoute({ view: "map", node: `camera:${id}` })}>
            <span class="name">{name}</span>
            {cause && <span class="error">{CAUSE_TEXTS[cause].title}</span>}
            {reductionCause && <span class="muted">{CAUSE_TEXTS[reductionCause].title}</span>}
            {cause && ageMs !== null && <span class="muted">{formatDuration(ageMs)}</span>}
          </a>
        ),
      )}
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
        {[...problems].map(([node, { text }]) => (
          <a key={node} class="row" href={formatRoute({ view: "map", node })}>
            <span class="name">{backend.getNodeName(node)}</span>
            <span class="error">{text}</span>
          </a>
        ))}
      </div>
    </>
  );
}
