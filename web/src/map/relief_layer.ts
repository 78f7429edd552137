import * as leaflet from "leaflet";
import type { Terrain } from "../app/api";

const EQUATOR_M_PER_PIXEL = 156_543;
const RETRY_DELAY_MS = 3000;

export type TileLoader = (query: string, signal: AbortSignal) => Promise<Blob>;

/** The gateway's shaded relief. An image element could present the token only in its URL, which the cache would keep. */
export class ReliefLayer extends leaflet.GridLayer {
  private readonly controllers = new WeakMap<HTMLElement, AbortController>();

  constructor(
    private readonly terrain: Terrain,
    private readonly loadTile: TileLoader,
  ) {
    const { south_deg, west_deg, north_deg, east_deg, cell_size_m } = terrain;
    super({
      bounds: leaflet.latLngBounds([south_deg, west_deg], [north_deg, east_deg]),
      maxNativeZoom: Math.ceil(Math.log2(EQUATOR_M_PER_PIXEL / cell_size_m)),
      className: "relief",
    });
    this.on("tileunload", ({ tile }) => this.controllers.get(tile)?.abort());
  }

  protected override createTile({ z, x, y }: leaflet.Coords, done: leaflet.DoneCallback): HTMLElement {
    const canvas = Object.assign(document.createElement("canvas"), { width: 256, height: 256 });
    const controller = new AbortController();
    this.controllers.set(canvas, controller);
    const drawTile = async (): Promise<void> => {
      const blob = await this.loadTile(`z=${z}&x=${x}&y=${y}&version=${this.terrain.version}`, controller.signal);
      const bitmap = await createImageBitmap(blob);
      canvas.getContext("2d")?.drawImage(bitmap, 0, 0);
      bitmap.close();
      done(undefined, canvas);
    };
    const startLoading = (): void => {
      if (!controller.signal.aborted) drawTile().catch(() => setTimeout(startLoading, RETRY_DELAY_MS));
    };
    startLoading();
    return canvas;
  }
}
