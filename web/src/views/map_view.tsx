import type { JSX } from "preact";
import { useEffect, useLayoutEffect, useMemo, useRef, useState } from "preact/hooks";
import { requestJson } from "../app/api";
import { useBackend } from "../app/backend";
import { isPhone, useLatest, useShortcuts } from "../app/hooks";
import { navigateTo } from "../app/navigation";
import { type MapRoute, MAX_WALL_SIZE } from "../app/route";
import { createUserSignal } from "../app/session";
import { createIncidentLayer } from "../incidents/incident_layer";
import { SpotIncidentForm } from "../incidents/spot_incident_form";
import { formatGeoPoint } from "../map/coordinates";
import { DELAY_THRESHOLDS_MS, diagnoseRoute } from "../map/diagnosis";
import {
  findSightings,
  findSiteDistanceKm,
  type GeoPoint,
  getPosition,
  isHidden,
  isRemovedCamera,
  listSitesNear,
  MAX_SPOT_DISTANCE_KM,
  parseCameraNode,
} from "../map/geometry";
import { COLORS, type Layers, LINK_THRESHOLDS, LOAD_THRESHOLDS, type Scene } from "../map/map_painter";
import { type BaseMap, MAX_SITE_COUNT_FOR_ONE_TASK, MeshMap } from "../map/mesh_map";
import { ReliefLayer } from "../map/relief_layer";
import { isAnswered, useGroundLocation, useSightlines } from "../map/terrain_queries";
import { computeFix } from "../map/triangulation";
import { formatPercent } from "./camera_details";
import { CameraPanel, FaultPanel, NodePanel } from "./map_panels";
import { AimPanel, FixPanel, plumeHeightM, rangeKm, RemoteSpotPanel, SpotForm, SpotPanel } from "./spot_panels";

const LAYER_LABELS: Record<keyof Layers, string> = { cones: "View cones", links: "Links", routes: "Live routes" };
const layers = createUserSignal<Layers>({ cones: true, links: true, routes: true });

export function MapView({ node, spot: typedSpot, bearings = [] }: MapRoute): JSX.Element {
  const backend = useBackend();
  const [sites, cameras, relays] = [backend.sites.value, backend.camerasById.value, backend.relays.value];
  const isLoaded = backend.areListsLoaded.value;
  const camera = cameras.get(parseCameraNode(node ?? "") ?? -1);
  const hasCamera = camera !== undefined;
  // CameraDetails polls the relays while it is shown.
  useEffect(() => (hasCamera ? undefined : backend.startPollingRelays()), [backend, hasCamera]);
  useEffect(() => backend.startPollingNodes(), [backend]);
  useShortcuts({ Escape: () => navigateTo({ view: "map" }) });

  const fixResult = computeFix(bearings, sites);
  const fix = fixResult instanceof Error ? undefined : fixResult;
  const listedSites = isLoaded ? backend.listedSites.value : null;
  const siteDistanceKm = useMemo(
    () => (typedSpot ? findSiteDistanceKm(listedSites ?? [], typedSpot) : 0),
    [listedSites, typedSpot],
  );
  const location = useGroundLocation(bearings);
  const position = isAnswered(location) ? getPosition(location) : fix?.position;
  const spot = siteDistanceKm > MAX_SPOT_DISTANCE_KM ? undefined : (typedSpot ?? position);
  const answer = useSightlines(spot, rangeKm.value);
  const sightlines = isAnswered(answer) ? answer : undefined;
  const isSpotReady = spot !== undefined && sites.size > 0 && answer !== "loading";
  const nearbySites = isSpotReady ? listSitesNear(listedSites ?? [], spot, rangeKm.value) : [];
  const sitesInService = nearbySites.flatMap((site) =>
    isRemovedCamera(site.node, cameras) ? [] : (sites.get(site.node) ?? []),
  );
  const facing = isSpotReady ? findSightings(sitesInService, spot, rangeKm.value, sightlines, plumeHeightM.value) : [];
  const sightings = facing.filter(({ sightline }) => !isHidden(sightline, plumeHeightM.value));
  const scene: Scene = {
    ...{
      sites,
      cameras,
      relays,
      problems: backend.nodeProblems.value,
      spot,
      bearings,
      fix,
      selectedNode: node,
      layers: layers.value,
      rangeKm: rangeKm.value,
    },
    region: isAnswered(location) ? location.region.map(getPosition) : undefined,
    diagnosis: camera && diagnoseRoute(camera, backend.cameras.value ?? [], relays),
    sightingNodes: sightings.slice(0, MAX_WALL_SIZE).map((sighting) => `camera:${sighting.camera}`),
  };
  return (
    <main class="split">
      <div class="map-area">
        <DeferredMapCanvas scene={scene} isSpotReady={isSpotReady} />
        {sites.size === 0 && (
          <p class="empty">{isLoaded ? "The gateway's configuration lists no sites." : "Loading…"}</p>
        )}
        <Legend />
      </div>
      <aside class="panel">
        <SpotForm spot={typedSpot} />
        {typedSpot && !spot && <RemoteSpotPanel spot={typedSpot} distanceKm={siteDistanceKm} />}
        {bearings.length > 0 && sites.size > 0 && <FixPanel bearings={bearings} fix={fixResult} location={location} />}
        {answer === "loading" && <p class="muted">Checking the terrain…</p>}
        {isSpotReady && (
          <SpotIncidentForm
            key={formatGeoPoint(spot)}
            spot={spot}
            radiusM={isAnswered(location) ? location.radius_m : fix && Math.round(1000 * fix.majorRadiusKm)}
            cameras={[...new Set([...bearings, ...sightings].map((entry) => entry.camera))]}
          />
        )}
        {isSpotReady && <AimPanel {...{ spot, sightings, sightlines }} />}
        {isSpotReady && (
          <SpotPanel sightings={sightings} hiddenCount={facing.length - sightings.length} sightlines={answer} />
        )}
        {camera && <CameraPanel key={camera.id} camera={camera} />}
        {isLoaded && node && !camera && <NodePanel node={node} />}
        {isLoaded && !backend.areCamerasOutdated.value && !typedSpot && !node && bearings.length === 0 && (
          <FaultPanel />
        )}
      </aside>
    </main>
  );
}

interface MapCanvasProps {
  scene: Scene;
  isSpotReady: boolean;
}

/** A large map opens one repaint after its panel, so that each has its own task. */
function DeferredMapCanvas(props: MapCanvasProps): JSX.Element | null {
  const [isShown, setIsShown] = useState(props.scene.sites.size <= MAX_SITE_COUNT_FOR_ONE_TASK);
  useEffect(() => setIsShown(true), []);
  return isShown ? <MapCanvas {...props} /> : null;
}

function MapCanvas({ scene, isSpotReady }: MapCanvasProps): JSX.Element {
  const backend = useBackend();
  const container = useRef<HTMLDivElement>(null);
  const map = useRef<MeshMap | null>(null);
  useLayoutEffect(() => {
    if (container.current)
      map.current = new MeshMap(container.current, (target) => navigateTo({ view: "map", ...target }));
    return () => map.current?.close();
  }, []);
  useLayoutEffect(() => map.current?.setScene(scene), [scene]);

  const [baseMap, setBaseMap] = useState<BaseMap | null>(null);
  // Most installations have no tiles.
  useEffect(() => void requestJson<BaseMap>("tiles/metadata.json").then(setBaseMap, () => undefined), []);
  useLayoutEffect(() => {
    if (baseMap) map.current?.addBaseMap(baseMap);
  }, [baseMap]);

  // The operator's own tiles show more than the relief.
  const terrain = baseMap ? null : backend.terrain.value;
  useLayoutEffect(
    () => (terrain ? map.current?.addLayer(new ReliefLayer(terrain, backend.loadReliefTile.bind(backend))) : undefined),
    [backend, terrain],
  );

  const latestScene = useLatest(scene);
  const hasSites = scene.sites.size > 0;
  const [alarms, active] = [backend.incidents.alarms.value, backend.incidents.active.value];
  const openIncidents = useLatest([...active, ...alarms]);
  // A further detection changes no marker.
  const revisions = openIncidents.current.map(({ id, revision }) => `${id} ${revision}`).join();
  useLayoutEffect(() => {
    const openIncident = (incident: string): void => navigateTo({ view: "incidents", incident });
    return map.current?.addLayer(createIncidentLayer(openIncidents.current, openIncident));
  }, [openIncidents, revisions]);

  useLayoutEffect(() => {
    const { sites, spot, selectedNode = "", sightingNodes, bearings, region = [] } = latestScene.current;
    const findPositions = (nodes: string[]): GeoPoint[] =>
      nodes.flatMap((node) => sites.get(node) ?? []).map(getPosition);
    const cameras = bearings.length > 0 ? bearings.map(({ camera }) => `camera:${camera}`) : sightingNodes;
    if (spot && isSpotReady) map.current?.showSpot(spot, [...findPositions(cameras), ...region]);
    for (const position of findPositions([selectedNode])) map.current?.revealPoint(position);
  }, [latestScene, hasSites, isSpotReady, scene.spot?.lat, scene.spot?.lng, scene.selectedNode]);
  return (
    <>
      <div class="map" ref={container} aria-label="Map" />
      <button class="show-all" onClick={() => map.current?.showAllSites()}>
        All sites
      </button>
      <span class="attribution muted">{baseMap?.attribution}</span>
    </>
  );
}

function Legend(): JSX.Element {
  const [good, fair] = [LINK_THRESHOLDS.good, LINK_THRESHOLDS.fair].map(formatPercent);
  const [busy, full] = [LOAD_THRESHOLDS.fair, LOAD_THRESHOLDS.poor].map(formatPercent);
  const rows: Record<string, [symbol: string, color: string, text: string][]> = {
    Sites: [
      ["●", COLORS.camera, "camera"],
      ["✕", COLORS.poor, "dark camera"],
      ["●", COLORS.unknown, "not in service"],
      ["■", COLORS.route, "gateway"],
      ["◎", COLORS.fair, "needs service"],
    ],
    "Relay load": [
      ["●", COLORS.good, "low"],
      ["●", COLORS.fair, `over ${busy ?? ""} or ${DELAY_THRESHOLDS_MS.fair} ms`],
      ["●", COLORS.poor, `over ${full ?? ""} or ${DELAY_THRESHOLDS_MS.poor} ms`],
      ["○", COLORS.poor, "silent"],
      ["○", COLORS.unknown, "no report"],
    ],
    Reception: [
      ["━", COLORS.good, "good"],
      ["━", COLORS.fair, `under ${good ?? ""}`],
      ["━", COLORS.poor, `under ${fair ?? ""}`],
      ["━", COLORS.route, "live route"],
    ],
  };
  return (
    <details class="legend" open={!isPhone.value}>
      <summary>Legend</summary>
      <div class="segments" role="group" aria-label="Layers">
        {(Object.keys(LAYER_LABELS) as (keyof Layers)[]).map((layer) => (
          <button
            key={layer}
            aria-pressed={layers.value[layer]}
            onClick={() => (layers.value = { ...layers.value, [layer]: !layers.value[layer] })}
          >
            {LAYER_LABELS[layer]}
          </button>
        ))}
      </div>
      {Object.entries(rows).map(([title, entries]) => (
        <p key={title}>
          <span class="muted">{title}</span>
          {entries.map(([symbol, color, text]) => (
            <span key={text}>
              <span style={{ color }}>{symbol}</span> {text}
            </span>
          ))}
        </p>
      ))}
    </details>
  );
}
