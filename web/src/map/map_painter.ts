// One canvas draws the whole mesh. Thousands of Leaflet layers would take long enough to update to stall the video.
import type { Camera, Relay, Site } from "../app/api";
import {
  DELAY_THRESHOLDS_MS,
  type Diagnosis,
  formatRelayLoad,
  isReportCurrent,
  listBottlenecks,
  listRouteNodes,
} from "./diagnosis";
import type { NodeProblem } from "./fleet";
import {
  type GeoPoint,
  getPosition,
  isRemovedCamera,
  movePoint,
  parseCameraNode,
  RADIANS_PER_DEGREE,
} from "./geometry";
import type { Bearing, Fix } from "./triangulation";

export const COLORS = {
  good: "#4f9d84",
  fair: "#d9a441",
  poor: "#f0685c",
  unknown: "#55616e",
  route: "#6cb6e8",
  camera: "#dbe3ea",
  spot: "#ff9d5c",
  grid: "#1b242e",
  background: "#10151b",
};
/** Reception rates from which a link is good or fair, and utilizations from which a relay is fair or poor. */
export const LINK_THRESHOLDS = { good: 0.75, fair: 0.55 };
export const LOAD_THRESHOLDS = { fair: 0.6, poor: 0.85 };
const MAX_LABEL_COUNT = 60;
/** Covers a short view cone. */
const VIEW_MARGIN_PX = 70;
/** A shorter link is hidden under its ends. */
const MIN_LINE_LENGTH_PX = 6;
const CELL_SIZES_PX = { cone: 12, camera: 6, relay: 4 };
/** With more in view, cameras at their full size would cover the mesh. */
const MAX_SPARSE_SITE_COUNT = 5000;
/** A great circle is curved on the map. */
const BEARING_DISTANCES_KM = [0, 5, 10, 20, 30, 40, 60, 80];
const MAX_BOTTLENECK_LABEL_COUNT = 3;
const GRID_STEPS_DEG = [0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1, 2, 5, 10];

export interface Layers {
  cones: boolean;
  links: boolean;
  routes: boolean;
}

export interface Scene {
  sites: ReadonlyMap<string, Site>;
  cameras: ReadonlyMap<number, Camera>;
  relays: ReadonlyMap<string, Relay>;
  /** By node. */
  problems: ReadonlyMap<string, NodeProblem>;
  layers: Layers;
  rangeKm: number;
  selectedNode?: string;
  diagnosis?: Diagnosis;
  spot?: GeoPoint;
  /** The cameras that see `spot`. */
  sightingNodes: string[];
  bearings: Bearing[];
  fix?: Fix;
  /** Holds `spot` with 95% confidence, if one camera has located it. */
  region?: GeoPoint[];
}

export interface Point {
  x: number;
  y: number;
}

export interface Viewport {
  width: number;
  height: number;
  southWest: GeoPoint;
  northEast: GeoPoint;
  project(point: GeoPoint): Point;
}

export function getLinkColor(receptionRate: number): string {
  return receptionRate >= LINK_THRESHOLDS.good
    ? COLORS.good
    : receptionRate >= LINK_THRESHOLDS.fair
      ? COLORS.fair
      : COLORS.poor;
}

function getLoadColor({ utilization, queue_delay_ms }: Relay): string {
  const exceeds = (level: "fair" | "poor"): boolean =>
    utilization >= LOAD_THRESHOLDS[level] || queue_delay_ms >= DELAY_THRESHOLDS_MS[level];
  return exceeds("poor") ? COLORS.poor : exceeds("fair") ? COLORS.fair : COLORS.good;
}

type Steps = Generator<undefined, void>;

/** Paints one frame of the map. */
export class MapPainter {
  private readonly points = new Map<string, Point>();
  /** The nodes in the viewport or near it. */
  private readonly visiblePoints: [string, Point][] = [];
  /** Those of them that need attention. */
  private readonly markedPoints: [string, Point][] = [];
  /** What each kind of mark has covered. At a small scale, thousands would fall on the same pixels. */
  private readonly usedCells = new Set<number>();
  private readonly pixelsPerKm: number;
  private readonly labelBoxes: DOMRect[] = [];

  constructor(
    private readonly context: CanvasRenderingContext2D,
    private readonly viewport: Viewport,
    private readonly scene: Scene,
  ) {
    const { southWest, northEast } = viewport;
    const center = { lat: (southWest.lat + northEast.lat) / 2, lng: southWest.lng };
    this.pixelsPerKm = viewport.project(center).y - viewport.project(movePoint(center, 0, 1)).y;
  }

  /** Yields after each site, link or route, so that the caller can divide the work. */
  *paint(): Steps {
    const { context, scene, viewport } = this;
    for (const site of scene.sites.values()) {
      const point = viewport.project(getPosition(site));
      this.points.set(site.node, point);
      if (this.isNearView(point, point)) this.visiblePoints.push([site.node, point]);
      yield;
    }
    context.lineCap = context.lineJoin = "round";
    context.font = "12px system-ui, sans-serif";
    this.paintGrid();
    yield* this.paintCones();
    // A selection stands out against a fainter mesh.
    const emphasis = scene.diagnosis || scene.spot || scene.bearings.length > 0 ? 0.45 : 1;
    if (scene.layers.links) yield* this.paintLinks(emphasis);
    if (scene.layers.routes) yield* this.paintRoutes(emphasis);
    if (scene.diagnosis) this.paintDiagnosis(scene.diagnosis);
    yield* this.paintSites();
    this.paintBearings();
    if (scene.region) this.paintRegion(scene.region);
    if (scene.fix) this.paintFix(scene.fix);
    else if (scene.spot) this.paintSpot(this.viewport.project(scene.spot));
    yield;
    this.paintLabels();
  }

  /** Whether the rectangle with these corners is. */
  private isNearView(first: Point, second: Point): boolean {
    const { width, height } = this.viewport;
    return (
      Math.max(first.x, second.x) > -VIEW_MARGIN_PX &&
      Math.min(first.x, second.x) < width + VIEW_MARGIN_PX &&
      Math.max(first.y, second.y) > -VIEW_MARGIN_PX &&
      Math.min(first.y, second.y) < height + VIEW_MARGIN_PX
    );
  }

  private isLineVisible(from: Point | undefined, to: Point | undefined): boolean {
    return (
      !!from &&
      !!to &&
      this.isNearView(from, to) &&
      Math.abs(from.x - to.x) + Math.abs(from.y - to.y) >= MIN_LINE_LENGTH_PX
    );
  }

  /** Returns false if such a mark is there already. Requires a point near the view. */
  private claimCell({ x, y }: Point, sizePx: number): boolean {
    const [column, row] = [Math.floor((x + VIEW_MARGIN_PX) / sizePx), Math.floor((y + VIEW_MARGIN_PX) / sizePx)];
    const { size } = this.usedCells;
    return this.usedCells.add((4096 * sizePx + row) * 4096 + column).size > size;
  }

  private strokeLines(lines: (Point | undefined)[][], color: string, width: number, alpha = 1): void {
    const { context } = this;
    Object.assign(context, { strokeStyle: color, lineWidth: width, globalAlpha: alpha });
    for (const line of lines) {
      context.beginPath();
      for (const point of line) if (point) context.lineTo(point.x, point.y);
      context.stroke();
    }
    context.globalAlpha = 1;
  }

  private paintCircle({ x, y }: Point, radius: number, fill: string | null, stroke: string | null = null): void {
    const { context } = this;
    context.beginPath();
    context.arc(x, y, radius, 0, 2 * Math.PI);
    Object.assign(context, { fillStyle: fill, strokeStyle: stroke, lineWidth: 1.5 });
    if (fill) context.fill();
    if (stroke) context.stroke();
  }

  private paintCross({ x, y }: Point, radius: number, color: string): void {
    const lines = [1, -1].map((slope) => [-radius, radius].map((offset) => ({ x: x + offset, y: y + slope * offset })));
    this.strokeLines(lines, COLORS.background, 6);
    this.strokeLines(lines, color, 2.5);
  }

  private paintGrid(): void {
    const { context, viewport } = this;
    const { southWest, northEast, width, height } = viewport;
    const stepDeg = GRID_STEPS_DEG.find((step) => (northEast.lng - southWest.lng) / step < width / 110) ?? 45;
    const formatDegrees = (degrees: number): string => `${Number(degrees.toFixed(3))}°`;
    context.fillStyle = COLORS.unknown;
    for (let lng = Math.ceil(southWest.lng / stepDeg) * stepDeg; lng < northEast.lng; lng += stepDeg) {
      const { x } = viewport.project({ lat: southWest.lat, lng });
      this.strokeLines([[0, height].map((y) => ({ x, y }))], COLORS.grid, 1);
      context.fillText(formatDegrees(lng), x + 4, 14);
    }
    for (let lat = Math.ceil(southWest.lat / stepDeg) * stepDeg; lat < northEast.lat; lat += stepDeg) {
      const { y } = viewport.project({ lat, lng: southWest.lng });
      this.strokeLines([[0, width].map((x) => ({ x, y }))], COLORS.grid, 1);
      context.fillText(formatDegrees(lat), 4, y - 4);
    }
  }

  /** Cones are short, except that of the selected camera, because hundreds at full range would cover the map. */
  private *paintCones(): Steps {
    const { context, scene } = this;
    const shortRadius = Math.min(Math.max(1.5 * this.pixelsPerKm, 16), 70);
    for (const { node, bearing_deg, field_of_view_deg } of scene.sites.values()) {
      yield;
      if (bearing_deg === null || field_of_view_deg === null || isRemovedCamera(node, scene.cameras)) continue;
      const center = this.points.get(node);
      const isSelected = node === scene.selectedNode;
      const isSighting = scene.sightingNodes.includes(node);
      if (!center) continue;
      if (
        !isSelected &&
        !isSighting &&
        !(scene.layers.cones && this.isNearView(center, center) && this.claimCell(center, CELL_SIZES_PX.cone))
      )
        continue;
      const toCanvasAngle = (offsetDeg: number): number => (bearing_deg + offsetDeg - 90) * RADIANS_PER_DEGREE;
      const radius = isSelected ? scene.rangeKm * this.pixelsPerKm : shortRadius;
      context.beginPath();
      context.moveTo(center.x, center.y);
      context.arc(
        center.x,
        center.y,
        radius,
        toCanvasAngle(-field_of_view_deg / 2),
        toCanvasAngle(field_of_view_deg / 2),
      );
      context.fillStyle = isSighting ? COLORS.spot : COLORS.camera;
      context.globalAlpha = isSighting ? 0.3 : isSelected ? 0.07 : 0.13;
      context.fill();
    }
    context.globalAlpha = 1;
  }

  private *paintLinks(emphasis: number): Steps {
    for (const relay of this.scene.relays.values()) {
      yield;
      if (!isReportCurrent(relay)) continue;
      for (const { neighbor, reception_rate } of relay.links) {
        const line = [this.points.get(relay.node), this.points.get(neighbor)];
        if (this.isLineVisible(line[0], line[1]))
          this.strokeLines([line], getLinkColor(reception_rate), 1, 0.3 * emphasis);
      }
    }
  }

  /** A segment's width grows with the number of live cameras that use it. */
  private *paintRoutes(emphasis: number): Steps {
    const useCounts = new Map<string, number>();
    for (const camera of this.scene.cameras.values()) {
      const nodes = camera.stall_cause ? [] : listRouteNodes(camera);
      for (let index = 1; index < nodes.length; ++index) {
        if (!this.isLineVisible(this.points.get(nodes[index - 1] ?? ""), this.points.get(nodes[index] ?? ""))) continue;
        const segment = nodes.slice(index - 1, index + 1).join(" ");
        useCounts.set(segment, (useCounts.get(segment) ?? 0) + 1);
      }
      yield;
    }
    for (const [segment, useCount] of useCounts) {
      const line = segment.split(" ").map((node) => this.points.get(node));
      this.strokeLines([line], COLORS.route, Math.min(Math.sqrt(useCount), 5), 0.5 * emphasis);
      yield;
    }
  }

  private paintDiagnosis({ hops, finding }: Diagnosis): void {
    const points = hops.map((hop) => this.points.get(hop.node));
    const isBroken = finding?.kind === "break" || finding?.kind === "suspected_break";
    this.strokeLines([points.slice(isBroken ? finding.last : 0)], COLORS.route, 3.5);
    if (!finding) return;
    this.context.setLineDash(isBroken ? [2, 7] : []);
    this.strokeLines([points.slice(isBroken ? 0 : finding.first, finding.last + 1)], COLORS.poor, 3.5);
    this.context.setLineDash([]);
    const [from, to] = [points[finding.first], points[finding.last]];
    if (from && finding.kind === "bottleneck") this.paintCircle(from, 10, null, COLORS.poor);
    if (from && to && finding.kind === "break") {
      this.paintCross({ x: (from.x + to.x) / 2, y: (from.y + to.y) / 2 }, 7, COLORS.poor);
    }
  }

  private *paintSites(): Steps {
    const { context, scene } = this;
    const relayRadius = Math.min(Math.max(this.pixelsPerKm / 12, 1.5), 4);
    for (const [node, point] of this.visiblePoints) {
      yield;
      if (!node.startsWith("relay:")) continue;
      const report = scene.relays.get(node);
      if (report && isReportCurrent(report) && !scene.problems.get(node)?.isDown) {
        const color = getLoadColor(report);
        if (color !== COLORS.good || this.claimCell(point, CELL_SIZES_PX.relay))
          this.paintCircle(point, relayRadius * (1 + report.utilization), color);
      } else if (report || this.claimCell(point, CELL_SIZES_PX.relay)) {
        this.paintCircle(point, relayRadius + 0.5, COLORS.background, report ? COLORS.poor : COLORS.unknown);
      }
    }
    const cameraRadius = this.visiblePoints.length > MAX_SPARSE_SITE_COUNT ? 2 : relayRadius + 2.5;
    const paintCamera = (node: string, point: Point): void =>
      this.paintCircle(
        point,
        cameraRadius,
        isRemovedCamera(node, scene.cameras) ? COLORS.unknown : COLORS.camera,
        COLORS.background,
      );
    // What needs attention comes last, so that nothing covers it.
    for (const [node, point] of this.visiblePoints) {
      yield;
      const isMarked =
        node.startsWith("gateway:") || this.isDark(node) || scene.problems.has(node) || node === scene.selectedNode;
      if (isMarked) this.markedPoints.push([node, point]);
      else if (node.startsWith("camera:") && this.claimCell(point, CELL_SIZES_PX.camera)) paintCamera(node, point);
    }
    for (const [node, point] of this.markedPoints) {
      yield;
      if (node.startsWith("gateway:")) {
        context.fillStyle = COLORS.route;
        context.fillRect(point.x - 7, point.y - 7, 14, 14);
      } else if (this.isDark(node)) {
        this.paintCross(point, relayRadius + 2, COLORS.poor);
      } else if (node.startsWith("camera:")) {
        paintCamera(node, point);
      }
      if (scene.problems.has(node)) this.paintCircle(point, relayRadius + 6, null, COLORS.fair);
      if (node === scene.selectedNode) this.paintCircle(point, 12, null, COLORS.camera);
    }
  }

  private paintSpot(spot: Point): void {
    const lines = this.scene.sightingNodes.map((node) => [this.points.get(node), spot]);
    this.strokeLines(lines, COLORS.spot, 1.25, 0.75);
    this.paintCircle(spot, 4, COLORS.spot);
    this.paintCircle(spot, 11, null, COLORS.spot);
  }

  private paintBearings(): void {
    const { scene, viewport } = this;
    const lines = scene.bearings.map(({ camera, bearingDeg }) => {
      const site = scene.sites.get(`camera:${camera}`);
      const projectPoint = (distanceKm: number): Point | undefined =>
        site && viewport.project(movePoint(getPosition(site), bearingDeg, distanceKm));
      return BEARING_DISTANCES_KM.map(projectPoint);
    });
    this.strokeLines(lines, COLORS.spot, 1.5);
  }

  private paintRegion(corners: GeoPoint[]): void {
    const { context } = this;
    context.beginPath();
    for (const { x, y } of corners.map((corner) => this.viewport.project(corner))) context.lineTo(x, y);
    context.closePath();
    this.fillUncertainty();
  }

  private fillUncertainty(): void {
    Object.assign(this.context, { fillStyle: `${COLORS.spot}44`, strokeStyle: COLORS.spot, lineWidth: 1.5 });
    this.context.fill();
    this.context.stroke();
  }

  private paintFix({ position, majorRadiusKm, minorRadiusKm, majorAxisDeg }: Fix): void {
    const { context, pixelsPerKm } = this;
    const center = this.viewport.project(position);
    const rotation = (majorAxisDeg - 90) * RADIANS_PER_DEGREE;
    context.beginPath();
    context.ellipse(
      center.x,
      center.y,
      majorRadiusKm * pixelsPerKm,
      minorRadiusKm * pixelsPerKm,
      rotation,
      0,
      2 * Math.PI,
    );
    this.fillUncertainty();
    this.paintCircle(center, 3, COLORS.spot);
  }

  /** Labels sites in order of importance, and skips those that would overlap. */
  private paintLabels(): void {
    const { scene, viewport } = this;
    const isVisible = ({ x, y }: Point): boolean => x > 0 && y > 0 && x < viewport.width && y < viewport.height;
    const candidates = this.visiblePoints.length > MAX_SPARSE_SITE_COUNT ? this.markedPoints : this.visiblePoints;
    const visible = candidates.filter(([, point]) => isVisible(point)).map(([node]) => node);
    const cameras = visible.filter((node) => node.startsWith("camera:"));
    const { hops = [], finding } = scene.diagnosis ?? {};
    const bottlenecks = listBottlenecks(scene.relays.values()).slice(0, MAX_BOTTLENECK_LABEL_COUNT);
    const bottleneck = finding?.kind === "bottleneck" ? hops[finding.first]?.report : undefined;
    for (const report of bottleneck ? [bottleneck] : bottlenecks)
      this.paintLabel(report.node, `: ${formatRelayLoad(report)}`);
    const nodes = new Set([
      scene.selectedNode,
      ...(finding ? [hops[finding.first]?.node, hops[finding.last]?.node] : []),
      ...visible.filter((node) => node.startsWith("gateway:")),
      ...scene.sightingNodes,
      ...cameras.filter((node) => this.isDark(node)),
      ...(cameras.length <= MAX_LABEL_COUNT ? cameras : []),
      ...(visible.length <= MAX_LABEL_COUNT ? visible : []),
    ]);
    for (const node of nodes) if (node) this.paintLabel(node);
  }

  private paintLabel(node: string, suffix = ""): void {
    const { context, labelBoxes } = this;
    const [point, site] = [this.points.get(node), this.scene.sites.get(node)];
    if (!point || !site || labelBoxes.length >= MAX_LABEL_COUNT) return;
    const text = site.name + suffix;
    const { width } = context.measureText(text);
    const fitsOnRight = point.x + 13 + width <= this.viewport.width;
    const box = new DOMRect(fitsOnRight ? point.x + 13 : point.x - 13 - width, point.y - 8, width, 16);
    const overlaps = (other: DOMRect): boolean =>
      box.left < other.right && other.left < box.right && box.top < other.bottom && other.top < box.bottom;
    if (labelBoxes.some(overlaps)) return;
    labelBoxes.push(box);
    const fillStyle = this.isDark(node) || suffix ? COLORS.poor : COLORS.camera;
    Object.assign(context, { fillStyle, strokeStyle: COLORS.background, lineWidth: 4 });
    context.strokeText(text, box.left, point.y + 4);
    context.fillText(text, box.left, point.y + 4);
  }

  private isDark(node: string): boolean {
    return Boolean(this.scene.cameras.get(parseCameraNode(node) ?? -1)?.stall_cause);
  }
}
