const TILE_ASPECT_RATIO = 16 / 9;

/** Returns the layout with the largest tiles that fit, or else one that exceeds `height`, with `minTileWidth`. */
export function chooseLayout(
  tileCount: number,
  width: number,
  height: number,
  minTileWidth = 0,
): { columnCount: number; tileWidth: number } {
  let best = { columnCount: 1, tileWidth: 0 };
  for (let columnCount = 1; columnCount <= tileCount; ++columnCount) {
    const rowCount = Math.ceil(tileCount / columnCount);
    const tileWidth = Math.floor(Math.min(width / columnCount, (height / rowCount) * TILE_ASPECT_RATIO));
    if (tileWidth >= best.tileWidth) best = { columnCount, tileWidth };
  }
  if (best.tileWidth >= minTileWidth) return best;
  const columnCount = Math.max(1, Math.floor(width / minTileWidth));
  return { columnCount, tileWidth: Math.floor(width / columnCount) };
}
