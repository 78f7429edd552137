// The map's panels for a spot or a located fire.
import type { JSX } from "preact";
import { useLayoutEffect, useState } from "preact/hooks";
import { describeError, type GroundLocation, type Sightline } from "../app/api";
import { useBackend } from "../app/backend";
import { isPhone, useDeferredAction } from "../app/hooks";
import { navigateTo, navigationCount } from "../app/navigation";
import { formatRoute, MAX_WALL_SIZE } from "../app/route";
import { searchSites } from "../app/search";
import { createUserSignal } from "../app/session";
import { copyLink } from "../app/toast";
import { formatGeoPoint, parseGeoPoint } from "../map/coordinates";
import {
  computeCourse,
  findIntendedSpot,
  type GeoPoint,
  getPosition,
  isHidden,
  listSitesNear,
  parseCameraNode,
  type Sighting,
} from "../map/geometry";
import { isAnswered, type TerrainAnswer } from "../map/terrain_queries";
import type { Bearing, Fix } from "../map/triangulation";
import { sendCommand } from "../steering/commands";
import { formatBearing, formatDistance, INCONSISTENT_FIX_TEXT } from "./bearings";
import { ThumbnailPicture } from "./picture";
import { Tile } from "./tile";

/** A camera takes its widest field of view instead. */
const MAX_FIELD_OF_VIEW_DEG = 179;
/** On a phone, a list that scrolls by itself would take the page's swipes. */
const MAX_PHONE_ROW_COUNT = 5;
const PLUME_HEIGHTS_M = [0, 50, 200, 500];
/** A camera counts if it sees smoke of this height. */
export const plumeHeightM = createUserSignal(50);
const RANGES_KM = [5, 10, 20, 40, 80];
/** How far a camera is taken to see. */
export const rangeKm = createUserSignal(20);

export function SpotForm({ spot }: { spot?: GeoPoint }): JSX.Element {
  const { areListsLoaded, cameras, sites } = useBackend();
  const [text, setText] = useState("");
  const [isInvalid, setInvalid] = useState(false);
  const count = navigationCount.value;
  useLayoutEffect(() => setText(spot ? formatGeoPoint(spot) : ""), [spot]);
  useLayoutEffect(() => setInvalid(false), [count]);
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

function CrossingSummary({ fix }: { fix: Fix }): JSX.Element {
  return (
    <>
      <h2>Position {formatGeoPoint(fix.position)}</h2>
      <p>
        Within {formatDistance(fix.majorRadiusKm)} along {Math.round(fix.majorAxisDeg)}° and{" "}
        {formatDistance(fix.minorRadiusKm)} across, with 95% confidence.{" "}
        {fix.isInconsistent && <span class="error">{INCONSISTENT_FIX_TEXT}</span>}
      </p>
    </>
  );
}

function LocationSummary({ location }: { location: GroundLocation }): JSX.Element {
  const formatKilometers = (distanceM: number): string => (distanceM / 1000).toFixed(1);
  return (
    <>
      <h2>Position {formatGeoPoint(getPosition(location))}</h2>
      <p>
        Within {formatDistance(location.radius_m / 1000)}, between {formatKilometers(location.min_distance_m)} and{" "}
        {formatKilometers(location.max_distance_m)} km from the camera, with 95% confidence.{" "}
        {location.may_be_farther && <span class="error">It is near the skyline, and may be much farther.</span>}
      </p>
      <p class="muted">Smoke that rises behind a ridge is farther than this. A second camera tells.</p>
    </>
  );
}

export function FixPanel(props: {
  bearings: Bearing[];
  fix: Fix | Error;
  location: TerrainAnswer<GroundLocation>;
}): JSX.Element {
  const { bearings, fix, location } = props;
  const backend = useBackend();
  const hash = formatRoute({ view: "map", bearings });
  return (
    <>
      {!(fix instanceof Error) && <CrossingSummary fix={fix} />}
      {isAnswered(location) && <LocationSummary location={location} />}
      {location === "loading" && <h2>Locating…</h2>}
      {fix instanceof Error && (location === null || location instanceof Error) && (
        <>
          <h2>No position</h2>
          <p class="error">
            {location && describeError(location)} {describeError(fix)}
          </p>
        </>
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

function describeSightline({ hidden_height_m }: Sightline): string {
  return hidden_height_m > 0 ? `smoke above ${hidden_height_m} m` : "sees the ground";
}

export function SpotPanel(props: {
  sightings: Sighting[];
  hiddenCount: number;
  sightlines: TerrainAnswer<ReadonlyMap<number, Sightline>>;
}): JSX.Element {
  const { sightings, hiddenCount, sightlines } = props;
  const hasTerrain = isAnswered(sightlines);
  const nearest = sightings.slice(0, MAX_WALL_SIZE).map((sighting) => sighting.camera);
  const isUncertain = sightings.some((sighting) => sighting.isDirectionUnknown);
  const verb = hasTerrain ? "see" : "face";
  const [subject, verbForm] = sightings.length === 1 ? ["camera", `${verb}s`] : ["cameras", verb];
  return (
    <>
      <h2>
        {sightings.length} {subject} {isUncertain ? `may ${verb}` : verbForm} this spot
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
        {hasTerrain && (
          <select
            aria-label="Smoke height"
            value={plumeHeightM.value}
            onChange={(event) => (plumeHeightM.value = Number(event.currentTarget.value))}
          >
            {PLUME_HEIGHTS_M.map((heightM) => (
              <option key={heightM} value={heightM}>
                {heightM > 0 ? `Smoke of ${heightM} m` : "The ground"}
              </option>
            ))}
          </select>
        )}
      </div>
      {!hasTerrain && (
        <p class="muted">
          {sightlines instanceof Error && describeError(sightlines)} Terrain may hide the spot from some of them.
        </p>
      )}
      {hiddenCount > 0 && <p class="muted">Terrain hides it from {hiddenCount} more.</p>}
      <div class="sightings">
        {sightings.map(({ camera, distanceKm, bearingDeg, isDirectionUnknown, sightline }) => (
          <div key={camera}>
            <Tile camera={camera}>
              <ThumbnailPicture camera={camera} />
            </Tile>
            <span class="muted">
              {distanceKm.toFixed(1)} km, bearing {Math.round(bearingDeg)}°
              {sightline && `; ${describeSightline(sightline)}`}
              {isDirectionUnknown && "; may face elsewhere"}
            </span>
          </div>
        ))}
      </div>
    </>
  );
}

/** Lets an operator aim the steerable cameras in range at `spot`. A camera that faces it keeps its row, so that no row moves under the pointer. */
export function AimPanel(props: {
  spot: GeoPoint;
  sightings: Sighting[];
  sightlines?: ReadonlyMap<number, Sightline>;
}): JSX.Element | null {
  const { spot, sightings, sightlines } = props;
  const backend = useBackend();
  const candidates = listSitesNear(backend.listedSites.value ?? [], spot, rangeKm.value)
    .flatMap((site) => {
      const camera = backend.camerasById.value.get(parseCameraNode(site.node) ?? -1);
      if (!camera) return [];
      const { id, name, steering, stall_cause } = camera;
      if (!steering || isHidden(sightlines?.get(id), plumeHeightM.value)) return [];
      return {
        id,
        name,
        holder: steering.holder,
        isDark: stall_cause !== null,
        ...computeCourse(getPosition(site), spot),
      };
    })
    .filter(({ distanceKm }) => distanceKm <= rangeKm.value)
    .sort((left, right) => left.distanceKm - right.distanceKm)
    .slice(0, isPhone.value ? MAX_PHONE_ROW_COUNT : undefined);
  const turnCamera = (camera: number, bearing_deg: number): void => {
    const site = backend.listedSites.peek()?.find(({ node }) => node === `camera:${camera}`);
    const field_of_view_deg = Math.min(site?.field_of_view_deg ?? Infinity, MAX_FIELD_OF_VIEW_DEG);
    const tilt_deg = sightlines?.get(camera)?.elevation_deg ?? 0;
    void sendCommand(backend, camera, { action: "aim", bearing_deg, tilt_deg, field_of_view_deg });
  };
  if (backend.session.role !== "operator" || candidates.length === 0) return null;
  return (
    <>
      <h3>Turn a camera to this spot</h3>
      <div class="rows aim-rows">
        {candidates.map(({ id, name, holder, isDark, distanceKm, bearingDeg }) => {
          const isHeldByOther = holder !== null && holder !== backend.session.name;
          const isFacing = sightings.some(({ camera, isDirectionUnknown }) => camera === id && !isDirectionUnknown);
          const detail = `${distanceKm.toFixed(1)} km${isFacing ? ", faces it" : ""}`;
          return (
            <div key={id} class="group">
              <button class="row" disabled={isHeldByOther} onClick={() => turnCamera(id, bearingDeg)}>
                <span class="name">{name}</span>
                {isDark && <span class="error">dark</span>}
                <span class="muted">{isHeldByOther ? `${holder} is steering` : detail}</span>
              </button>
              {holder === backend.session.name && (
                <button class="quiet" onClick={() => void sendCommand(backend, id, { action: "release" })}>
                  Release
                </button>
              )}
            </div>
          );
        })}
      </div>
    </>
  );
}
