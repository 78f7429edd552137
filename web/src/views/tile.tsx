import type { ComponentChildren, JSX } from "preact";
import { useBackend } from "../app/backend";
import { useShortcuts } from "../app/hooks";
import { formatRoute } from "../app/route";
import { toggleWallCamera, wall } from "../app/wall";

/** A link to a camera around its picture, with a button that adds it to the wall or removes it. */
export function Tile({ camera, children }: { camera: number; children: ComponentChildren }): JSX.Element {
  const name = useBackend().getCameraName(camera);
  const isOnWall = wall.value?.includes(camera) ?? false;
  const action = isOnWall ? `Remove ${name} from the wall` : `Add ${name} to the wall`;
  return (
    <div class="tile">
      <a href={formatRoute({ view: "camera", camera })} data-tile={camera} draggable={false}>
        {children}
      </a>
      <button tabIndex={-1} title={action} aria-label={action} onClick={() => toggleWallCamera(camera)}>
        {isOnWall ? "−" : "+"}
      </button>
    </div>
  );
}

/** Moves the focus among the page's tiles with the arrow keys. With Shift, `moveTile` gets the index offset. */
export function useTileShortcuts(moveTile?: (camera: number, offset: number) => void): void {
  const findFocus = (): { tiles: HTMLElement[]; index: number; camera: number } => {
    const tiles = [...document.querySelectorAll<HTMLElement>("[data-tile]")];
    const index = tiles.findIndex((tile) => tile === document.activeElement);
    return { tiles, index, camera: Number(tiles[index]?.dataset.tile) };
  };
  const makeArrowHandler = (columnStep: number, rowStep: number) => (event: KeyboardEvent) => {
    const { tiles, index, camera } = findFocus();
    const firstRowTop = tiles[0]?.getBoundingClientRect().top;
    const columnCount = tiles.filter((tile) => tile.getBoundingClientRect().top === firstRowTop).length;
    const offset = columnStep + rowStep * columnCount;
    if (event.shiftKey && index >= 0) {
      moveTile?.(camera, offset);
      // Reordering elements drops the focus.
      requestAnimationFrame(() => tiles[index]?.focus());
    } else {
      tiles[index < 0 ? 0 : index + offset]?.focus();
    }
  };
  useShortcuts({
    ArrowLeft: makeArrowHandler(-1, 0),
    ArrowRight: makeArrowHandler(1, 0),
    ArrowUp: makeArrowHandler(0, -1),
    ArrowDown: makeArrowHandler(0, 1),
    a: () => {
      const { index, camera } = findFocus();
      if (index >= 0) toggleWallCamera(camera);
    },
  });
}
