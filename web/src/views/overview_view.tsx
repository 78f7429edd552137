import { signal } from "@preact/signals";
import type { JSX } from "preact";
import { useRef, useState } from "preact/hooks";
import { useBackend } from "../app/backend";
import { useElementSize } from "../app/hooks";
import { searchCameras } from "../app/search";
import { chooseLayout } from "../app/tile_layout";
import { ThumbnailPicture } from "./picture";
import { Tile, useTileShortcuts } from "./tile";

/** Minimum widths in pixels. Zero fits every camera on the screen. */
const TILE_WIDTHS = { "Fit all": 0, Small: 170, Large: 300 };
const MIN_TILE_WIDTH = 72;
const tileWidth = signal(TILE_WIDTHS["Fit all"]);

export function OverviewView(): JSX.Element {
  const allCameras = useBackend().cameras.value ?? [];
  const area = useRef<HTMLDivElement>(null);
  const { width, height } = useElementSize(area);
  const [query, setQuery] = useState("");
  const [showsDarkOnly, setShowsDarkOnly] = useState(false);
  useTileShortcuts();

  const cameras = searchCameras(allCameras, query).filter((camera) => !showsDarkOnly || camera.stall_cause);
  const fittedWidth = Math.min(chooseLayout(cameras.length, width, height).tileWidth, 480);
  const columnWidth = tileWidth.value
    ? `minmax(${tileWidth.value}px, 1fr)`
    : `${Math.max(fittedWidth, MIN_TILE_WIDTH)}px`;
  return (
    <main class="overview">
      <div class="toolbar">
        <input
          type="search"
          aria-label="Search cameras"
          placeholder="Search  ( / )"
          value={query}
          onInput={(event) => setQuery(event.currentTarget.value)}
        />
        <button aria-pressed={showsDarkOnly} onClick={() => setShowsDarkOnly(!showsDarkOnly)}>
          Dark only
        </button>
        <span class="muted grow">
          {cameras.length} of {allCameras.length} cameras. These are stills, refreshed every few seconds.
        </span>
        <div class="segments" role="group" aria-label="Tile size">
          {Object.entries(TILE_WIDTHS).map(([label, value]) => (
            <button key={label} aria-pressed={tileWidth.value === value} onClick={() => (tileWidth.value = value)}>
              {label}
            </button>
          ))}
        </div>
      </div>
      <div class="thumbnails" ref={area} style={{ gridTemplateColumns: `repeat(auto-fill, ${columnWidth})` }}>
        {cameras.map(({ id }) => (
          <Tile key={id} camera={id}>
            <ThumbnailPicture camera={id} />
          </Tile>
        ))}
      </div>
    </main>
  );
}
