import { signal } from "@preact/signals";
import type { JSX } from "preact";
import { useEffect, useRef, useState } from "preact/hooks";
import { useBackend } from "../app/backend";
import { isPhone, useDeferredAction, useElementSize, useShortcuts } from "../app/hooks";
import { MAX_WALL_SIZE } from "../app/route";
import { searchSites } from "../app/search";
import { chooseLayout } from "../app/tile_layout";
import { isLowBandwidth, replaceWall, setLowBandwidth, setWall, toggleWallCamera, wall } from "../app/wall";
import { CAUSE_TEXTS } from "../video/picture_status";
import { GroupList } from "./group_list";
import { LivePicture } from "./picture";
import { RowList } from "./row_list";
import { Tile, useTileShortcuts } from "./tile";

const FIRST_WALL_SIZE = 9;
/** A wall whose tiles would be smaller scrolls instead. */
const MIN_TILE_WIDTH = 170;

export const isSidebarOpen = signal(false);
isPhone.subscribe((value) => (isSidebarOpen.value = !value));
const toggleSidebar = (): void => void (isSidebarOpen.value = !isSidebarOpen.value);

function moveTile(camera: number, offset: number): void {
  const cameras = wall.value ?? [];
  const index = cameras.indexOf(camera);
  const other = cameras[index + offset];
  if (other !== undefined) setWall(cameras.with(index, other).with(index + offset, camera));
}

export function WallView(): JSX.Element {
  const allCameras = useBackend().cameras.value;
  const area = useRef<HTMLDivElement>(null);
  const { width, height } = useElementSize(area);
  useShortcuts({ s: toggleSidebar });
  useTileShortcuts(moveTile);
  useEffect(() => {
    if (!wall.value && allCameras) setWall(allCameras.slice(0, FIRST_WALL_SIZE).map((camera) => camera.id));
  }, [allCameras]);

  const cameras = wall.value ?? [];
  const { columnCount, tileWidth } = chooseLayout(cameras.length, width, height, MIN_TILE_WIDTH);
  return (
    <main class="wall-view">
      <button
        class="sidebar-toggle quiet"
        aria-expanded={isSidebarOpen.value}
        aria-label="Cameras and groups"
        title="Cameras and groups (S)"
        onClick={toggleSidebar}
      >
        <span>{isSidebarOpen.value ? "Back to the wall" : "Cameras and groups"}</span>
      </button>
      <aside class="sidebar" hidden={!isSidebarOpen.value}>
        <GroupList />
        <CameraList />
        <button
          aria-pressed={isLowBandwidth.value}
          title="Show the wall from the cameras' substreams"
          onClick={() => setLowBandwidth(!isLowBandwidth.value)}
        >
          Low bandwidth
        </button>
      </aside>
      <div class="wall" ref={area} style={{ gridTemplateColumns: `repeat(${columnCount}, ${tileWidth || width}px)` }}>
        {cameras.map((camera) => (
          <Tile key={camera} camera={camera}>
            <LivePicture camera={camera} prefersSubstream={isLowBandwidth.value} />
          </Tile>
        ))}
        {wall.value?.length === 0 && <p class="empty">The wall is empty. Choose cameras in the list or on the map.</p>}
      </div>
    </main>
  );
}

function CameraList(): JSX.Element {
  const [query, setQuery] = useState("");
  const allCameras = useBackend().cameras.value;
  const matches = searchSites(allCameras ?? [], query);
  const cameras = wall.value ?? [];
  const submitSearch = useDeferredAction(allCameras !== null, (event: KeyboardEvent) => {
    if (!matches[0]) return;
    const ids = matches.slice(0, MAX_WALL_SIZE).map((camera) => camera.id);
    if (event.shiftKey) replaceWall(ids, `The wall shows ${ids.length} of ${matches.length} matches.`);
    else if (!cameras.includes(matches[0].id)) toggleWallCamera(matches[0].id);
    setQuery("");
  });
  return (
    <section class="camera-list">
      <h3>
        Cameras
        <span class="count">
          {cameras.length}/{MAX_WALL_SIZE}
        </span>
        <button class="quiet" disabled={cameras.length === 0} onClick={() => replaceWall([], "The wall is cleared.")}>
          Clear
        </button>
      </h3>
      <input
        type="search"
        aria-label="Search cameras"
        placeholder="Search  ( / )"
        title="Enter adds the best match. Shift+Enter shows all matches."
        value={query}
        onInput={(event) => setQuery(event.currentTarget.value)}
        onKeyDown={(event) => event.key === "Enter" && submitSearch(event)}
      />
      <div class="rows">
        <RowList
          items={matches}
          renderRow={({ id, name, stall_cause }) => (
            <button key={id} class="row" aria-pressed={cameras.includes(id)} onClick={() => toggleWallCamera(id)}>
              <span class="name">{name}</span>
              {stall_cause && <span class="error">{CAUSE_TEXTS[stall_cause].title}</span>}
            </button>
          )}
        />
        {!allCameras && <p class="muted">Loading…</p>}
        {allCameras && query && matches.length === 0 && <p class="muted">No camera matches.</p>}
      </div>
    </section>
  );
}
