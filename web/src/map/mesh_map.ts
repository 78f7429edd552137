import * as leaflet from "leaflet";
import type { Site } from "../app/api";
import { yieldToBrowser } from "../app/time_slices";
import { type GeoPoint, getPosition } from "./geometry";
import { MapPainter, type Scene } from "./map_painter";

/** A click selects a site within this distance, and otherwise a spot. Relays are dense, so theirs is smaller. */
const CAMERA_HIT_RADIUS_PX = matchMedia("(pointer: coarse)").matches ? 16 : 7;
const RELAY_HIT_RADIUS_PX = 0.6 * CAMERA_HIT_RADIUS_PX;
/** With more sites in view, relays would take too many of the clicks that are meant for a spot. */
const MAX_SITE_COUNT_FOR_RELAY_HITS = 400;
const MAX_ZOOM = 17;
/** A map that takes longer to paint continues in further tasks. */
const PAINT_SLICE_MS = 30;
export const MAX_SITE_COUNT_FOR_ONE_TASK = 20_000;
const STEPS_PER_CLOCK_READING = 300;
/** Of a spot in the address. */
const SPOT_ROUNDING_DEG = 1e-5;

/** The optional tiles/metadata.json, with the keys of MBTiles metadata. */
export interface BaseMap {
  format?: string;
  minzoom?: number | string;
  maxzoom?: number | string;
  attribution?: string;
}

export type MapTarget = { node: string } | { spot: GeoPoint };

/** Lets the map reopen where it was left. */
let lastView: { center: GeoPoint; zoom: number } | null = null;

/** Leaflet supplies the projection, gestures and controls, and MapPainter the picture. */
export class MeshMap {
  private readonly map: leaflet.Map;
  private readonly canvas = document.createElement("canvas");
  private readonly buffer = document.createElement("canvas");
  private readonly resizeObserver = new ResizeObserver(() => this.map.invalidateSize());
  private scene: Scene | null = null;
  private hasView = false;
  /** Each change of the view ends the painting of the previous one. */
  private viewCount = 0;
  private isPainting = false;
  /** Of the map's panes. A zoom or a jump changes it, and a drag does not. */
  private paintedOrigin = leaflet.point(0, 0);
  /** The user has chosen the latest target on the map itself, which then must not move. */
  private clickedTarget: MapTarget | null = null;

  constructor(container: HTMLElement, handleClick: (target: MapTarget) => void) {
    this.map = leaflet.map(container, {
      attributionControl: false,
      zoomControl: false,
      zoomAnimation: false,
      doubleClickZoom: false,
      zoomSnap: 0.25,
      wheelPxPerZoomLevel: 120,
      minZoom: 4,
      maxZoom: MAX_ZOOM,
    });
    // Above the tiles and below the markers.
    this.map.getPanes().overlayPane.append(this.canvas);
    leaflet.control.zoom({ position: "topright" }).addTo(this.map);
    leaflet.control.scale({ position: "bottomright" }).addTo(this.map);
    this.map.on("move resize", () => {
      ++this.viewCount;
      void this.paint();
    });
    this.map.on("click", (event) => handleClick((this.clickedTarget = this.findTarget(event))));
    this.map.on("mousemove", (event) => {
      const target = this.findTarget(event);
      container.style.cursor = "node" in target ? "pointer" : "crosshair";
      container.title = "node" in target ? (this.scene?.sites.get(target.node)?.name ?? "") : "";
    });
    this.resizeObserver.observe(container);
  }

  setScene(scene: Scene): void {
    this.scene = scene;
    if (!this.hasView && scene.sites.size > 0) {
      this.hasView = true;
      if (lastView) this.map.setView(lastView.center, lastView.zoom);
      else this.showAllSites();
    }
    // A large map that started again with each poll would never be finished.
    if (!this.isPainting) void this.paint();
  }

  addBaseMap({ format = "png", minzoom = 0, maxzoom = MAX_ZOOM }: BaseMap): void {
    const options = { minNativeZoom: Number(minzoom), maxNativeZoom: Number(maxzoom), minZoom: Number(minzoom) - 2 };
    leaflet.tileLayer(`tiles/{z}/{x}/{y}.${encodeURIComponent(format)}`, options).addTo(this.map);
  }

  /** Returns a function that removes it. */
  addLayer(layer: leaflet.Layer): () => void {
    layer.addTo(this.map);
    return () => void layer.remove();
  }

  showAllSites(): void {
    const [min, max] = [
      { lat: 90, lng: 180 },
      { lat: -90, lng: -180 },
    ];
    for (const { latitude_deg: lat, longitude_deg: lng } of this.scene?.sites.values() ?? []) {
      min.lat = Math.min(min.lat, lat);
      min.lng = Math.min(min.lng, lng);
      max.lat = Math.max(max.lat, lat);
      max.lng = Math.max(max.lng, lng);
    }
    this.fitPoints([min, max]);
  }

  /** Shows `spot` together with `otherPoints`, unless the user has just clicked it. */
  showSpot(spot: GeoPoint, otherPoints: GeoPoint[]): void {
    const clicked = this.clickedTarget && "spot" in this.clickedTarget && leaflet.latLng(this.clickedTarget.spot);
    if (clicked && clicked.equals(spot, SPOT_ROUNDING_DEG)) return;
    if (otherPoints.length > 0) this.fitPoints([spot, ...otherPoints]);
    else this.revealPoint(spot);
  }

  revealPoint(point: GeoPoint): void {
    if (this.hasView && !this.map.getBounds().contains(point)) this.map.panTo(point, { animate: false });
  }

  close(): void {
    if (this.hasView) lastView = { center: this.map.getCenter(), zoom: this.map.getZoom() };
    ++this.viewCount;
    this.resizeObserver.disconnect();
    this.map.remove();
    this.canvas.width = this.buffer.width = 0;
  }

  private fitPoints(points: GeoPoint[]): void {
    if (this.hasView)
      this.map.fitBounds(leaflet.latLngBounds(points), { padding: [48, 48], maxZoom: 14, animate: false });
  }

  private findTarget({ containerPoint, latlng }: leaflet.LeafletMouseEvent): MapTarget {
    let target: MapTarget = { spot: latlng.wrap() };
    let bestRatio = 1;
    const bounds = this.map.getBounds();
    const [south, west, north, east] = [bounds.getSouth(), bounds.getWest(), bounds.getNorth(), bounds.getEast()];
    const marginDeg = ((east - west) * CAMERA_HIT_RADIUS_PX) / this.map.getSize().x;
    const nearby: Site[] = [];
    let visibleCount = 0;
    for (const site of this.scene?.sites.values() ?? []) {
      const { latitude_deg: lat, longitude_deg: lng } = site;
      if (lat < south || lat > north || lng < west || lng > east) continue;
      ++visibleCount;
      if (Math.abs(lat - latlng.lat) <= marginDeg && Math.abs(lng - latlng.lng) <= marginDeg) nearby.push(site);
    }
    const relayRadiusPx = visibleCount > MAX_SITE_COUNT_FOR_RELAY_HITS ? 0 : RELAY_HIT_RADIUS_PX;
    for (const site of nearby) {
      const distancePx = this.map.latLngToContainerPoint(getPosition(site)).distanceTo(containerPoint);
      const ratio = distancePx / (site.node.startsWith("relay:") ? relayRadiusPx : CAMERA_HIT_RADIUS_PX);
      if (ratio < bestRatio) [target, bestRatio] = [{ node: site.node }, ratio];
    }
    return target;
  }

  /** The previous picture stays until the next is whole. */
  private async paint(): Promise<void> {
    const { map, canvas, buffer, scene, viewCount } = this;
    const context = buffer.getContext("2d");
    if (!context || !scene || !this.hasView) return;
    const { x: width, y: height } = map.getSize();
    const size = { width: width * devicePixelRatio, height: height * devicePixelRatio };
    Object.assign(buffer, size);
    context.scale(devicePixelRatio, devicePixelRatio);
    const bounds = map.getBounds();
    const project = (point: GeoPoint): leaflet.Point => map.latLngToContainerPoint(point);
    const viewport = { width, height, southWest: bounds.getSouthWest(), northEast: bounds.getNorthEast(), project };
    const steps = new MapPainter(context, viewport, scene).paint();
    this.isPainting = true;
    // The task that has changed a large scene has used its slice.
    const usedMs = scene.sites.size > MAX_SITE_COUNT_FOR_ONE_TASK ? PAINT_SLICE_MS : 0;
    for (let stepCount = 1, sliceStartMs = performance.now() - usedMs; !steps.next().done; ++stepCount) {
      if (stepCount % STEPS_PER_CLOCK_READING > 0) continue;
      // A canvas only records its commands until it is read.
      context.getImageData(0, 0, 1, 1);
      if (performance.now() - sliceStartMs < PAINT_SLICE_MS) continue;
      // It would show another area than the markers and the clicks have.
      canvas.hidden = !map.getPixelOrigin().equals(this.paintedOrigin);
      await yieldToBrowser();
      if (viewCount !== this.viewCount) return;
      sliceStartMs = performance.now();
    }
    Object.assign(canvas, { ...size, hidden: false });
    Object.assign(canvas.style, { width: `${width}px`, height: `${height}px` });
    // Its pane moves with a drag.
    leaflet.DomUtil.setPosition(canvas, map.containerPointToLayerPoint([0, 0]));
    if (width > 0 && height > 0) canvas.getContext("2d")?.drawImage(buffer, 0, 0);
    [this.isPainting, this.paintedOrigin] = [false, map.getPixelOrigin()];
    if (this.scene === scene) return;
    await yieldToBrowser();
    if (viewCount === this.viewCount && !(this.isPainting as boolean)) await this.paint();
  }
}
