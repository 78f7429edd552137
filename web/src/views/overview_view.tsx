import type { JSX } from "preact";
import { useLayoutEffect, useRef } from "preact/hooks";
import { useBackend } from "../app/backend";
import { useElementSize, useGrowingCount } from "../app/hooks";
import { searchSites } from "../app/search";
import { createUserSignal } from "../app/session";
import { chooseLayout } from "../app/tile_layout";
import { ThumbnailPicture } from "./picture";
import { Tile, useTileShortcuts } from "./tile";

/** Minimum widths in pixels. Zero fits every camera on the screen. */
const TILE_WIDTHS = { "Fit all": 0, Small: 170, Large: 300 };
const MIN_TILE_WIDTH = 80;
/** As many as a large screen shows at the minimum width. */
const PAGE_TILE_COUNT = 420;
/** Laying out a whole page of pictures at once would block input. */
const PICTURES_PER_REPAINT = 70;
const chosenPageIndex = createUserSignal(0);
const tileWidth = createUserSignal(TILE_WIDTHS["Fit all"]);
const query = createUserSignal("");
const showsDarkOnly = createUserSignal(false);
const scrollOffset = createUserSignal(0);

export function OverviewView(): JSX.Element {
  const loadedCameras = useBackend().cameras.value;
  const allCameras = loadedCameras ?? [];
  const area = useRef<HTMLDivElement>(null);
  const { width, height } = useElementSize(area);
  // The grid has its final height only once its width is known, and measuring it with its tiles would lay them out twice.
  const isMeasured = width > 0;
  useLayoutEffect(() => {
    const element = area.current;
    if (!element || !isMeasured) return;
    // It forces a layout, in the task that has already removed the previous view.
    if (scrollOffset.peek() > 0) element.scrollTop = scrollOffset.peek();
    return () => void (scrollOffset.value = element.scrollTop);
  }, [isMeasured]);
  useTileShortcuts();

  const matches = searchSites(allCameras, query.value).filter((camera) => !showsDarkOnly.value || camera.stall_cause);
  const pageCount = Math.ceil(matches.length / PAGE_TILE_COUNT);
  const pageIndex = Math.max(Math.min(chosenPageIndex.value, pageCount - 1), 0);
  const cameras = matches.slice(pageIndex * PAGE_TILE_COUNT, (pageIndex + 1) * PAGE_TILE_COUNT);
  // A picture measures itself, so one in the first step would lay out all tiles in the task that opens the view.
  const pictureCount =
    useGrowingCount(cameras.length + PICTURES_PER_REPAINT, PICTURES_PER_REPAINT) - PICTURES_PER_REPAINT;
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
          value={query.value}
          onInput={(event) => (query.value = event.currentTarget.value)}
        />
        <button aria-pressed={showsDarkOnly.value} onClick={() => (showsDarkOnly.value = !showsDarkOnly.value)}>
          Dark only
        </button>
        {pageCount > 1 && (
          <select
            aria-label="Page"
            value={pageIndex}
            onChange={(event) => (chosenPageIndex.value = Number(event.currentTarget.value))}
          >
            {Array.from({ length: pageCount }, (_, index) => (
              <option key={index} value={index}>
                Page {index + 1} of {pageCount}, from {matches[index * PAGE_TILE_COUNT]?.name.slice(0, 20)}
              </option>
            ))}
          </select>
        )}
        <span class="muted grow hint">
          {loadedCameras ? `${cameras.length} of ${allCameras.length} cameras.` : "Loading…"} These are stills,
          refreshed every few seconds.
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
        {(isMeasured ? cameras : []).map(({ id }, index) => (
          <Tile key={id} camera={id}>
            {index < pictureCount && <ThumbnailPicture camera={id} />}
          </Tile>
        ))}
      </div>
    </main>
  );
}
