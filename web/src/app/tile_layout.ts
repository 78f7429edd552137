const TILE_ASPECT_RATIO = 16 / 9;

/** Returns the layout with the largest tiles. */
export function chooseLayout(
  tileCount: number,
  width: number,
  height: number,
): { columnCount: number; tileWidth: number } {
  let best = { columnCount: 1, tileWidth: 0 };
  for (let columnCount = 1; columnCount <= tileCount; ++columnCount) {
    const rowCount = Math.ceil(tileCount / columnCount);
    const tileWidth = Math.floor(Math.min(width / columnCount, (height / rowCount) * TILE_ASPECT_RATIO));
    if (tileWidth >= best.tileWidth) best = { columnCount, tileWidth };
  }
  return best;
}
