import type { JSX } from "preact";
import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import { requestJson } from "../app/api";
import { useBackend } from "../app/backend";
import { isPhone, useLatest, useShortcuts } from "../app/hooks";
import { navigateTo } from "../app/navigation";
import { type MapRoute, MAX_WALL_SIZE } from "../app/route";
import { createUserSignal } from "../app/session";
import { DELAY_THRESHOLDS_MS, diagnoseRoute } from "../map/diagnosis";
import {
  findSightings,
  findSiteDistanceKm,
  getPosition,
  isRemovedCamera,
  MAX_SPOT_DISTANCE_KM,
  parseCameraNode,
} from "../map/geometry";
import { COLORS, type Layers, LINK_THRESHOLDS, LOAD_THRESHOLDS, type Scene } from "../map/map_painter";
import { type BaseMap, MeshMap } from "../map/mesh_map";
import { computeFix } from "../map/triangulation";
import { formatPercent } from "./camera_details";
import {
  AimPanel,
  CameraPanel,
  FaultPanel,
  FixPanel,
  NodePanel,
  rangeKm,
  RemoteSpotPanel,
  SpotForm,
  SpotPanel,
} from "./map_panels";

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
  const siteDistanceKm = typedSpot ? findSiteDistanceKm(sites.values(), typedSpot) : 0;
  const spot = siteDistanceKm > MAX_SPOT_DISTANCE_KM ? undefined : (typedSpot ?? fix?.position);
  const sitesInService = [...sites.values()].filter((site) => !isRemovedCamera(site.node, cameras));
  const sightings = spot ? findSightings(sitesInService, spot, rangeKm.value) : [];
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
    diagnosis: camera && diagnoseRoute(camera, [...cameras.values()], relays),
    sightingNodes: sightings.slice(0, MAX_WALL_SIZE).map((sighting) => `camera:${sighting.camera}`),
  };
  return (
    <main class="split">
      <div class="map-area">
        <MapCanvas scene={scene} />
        {sites.size === 0 && (
          <p class="empty">{isLoaded ? "The gateway's configuration lists no sites." : "Loading…"}</p>
        )}
        <Legend />
      </div>
      <aside class="panel">
        <SpotForm spot={typedSpot} />
        {typedSpot && !spot && <RemoteSpotPanel spot={typedSpot} distanceKm={siteDistanceKm} />}
        {bearings.length > 0 && sites.size > 0 && <FixPanel bearings={bearings} fix={fixResult} />}
        {spot && <AimPanel spot={spot} sightings={sightings} />}
        {spot && sites.size > 0 && <SpotPanel sightings={sightings} />}
        {camera && <CameraPanel key={camera.id} camera={camera} />}
        {isLoaded && node && !camera && <NodePanel node={node} />}
        {isLoaded && !backend.areCamerasOutdated.value && !typedSpot && !node && bearings.length === 0 && (
          <FaultPanel />
        )}
      </aside>
    </main>
  );
}

function MapCanvas({ scene }: { scene: Scene }): JSX.Element {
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

  const site = scene.sites.get(scene.selectedNode ?? "");
  const focus = useLatest(scene.spot ?? (site && getPosition(site)));
  const hasSites = scene.sites.size > 0;
  useLayoutEffect(() => {
    if (focus.current) map.current?.revealPoint(focus.current);
  }, [focus, hasSites, scene.spot?.lat, scene.spot?.lng, scene.selectedNode]);
  return (
    <>
      <div class="map" ref={container} aria-label="Map" />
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
