// After a clock has stepped back, the archive holds some dates twice. Only the blocks' IDs tell these passes apart.
import type { ArchiveQuery } from "../stream/messages";
import type { ViewerClient } from "../stream/viewer_client";

/** Is nearest to the latest pass. */
export const LATEST_BLOCK = 2n ** 64n - 1n;
/** The latest pass may not be archived up to a time near the present, but it is up to this much earlier. */
const MAX_ARCHIVE_DELAY_MS = 5000;

const computeDistance = (left: bigint, right: bigint): bigint => (left > right ? left - right : right - left);

function readBlockIds(
  client: ViewerClient,
  range: Pick<ArchiveQuery, "camera" | "beginUtcMs" | "endUtcMs" | "firstBlock">,
): Promise<bigint[]> {
  return new Promise((resolve) => {
    const query = { ...range, startsAtKeyframe: false, keyframeSpacingMs: null };
    client.readArchivePage(query, ({ blocks }) => resolve(blocks.map(({ id }) => id)));
  });
}

/** Returns the first block after `block` whose date is before `endUtcMs`. */
export async function findNextPassStart(
  client: ViewerClient,
  camera: number,
  endUtcMs: number,
  block: bigint,
): Promise<bigint | undefined> {
  return (await readBlockIds(client, { camera, beginUtcMs: 0, endUtcMs, firstBlock: block + 1n }))[0];
}

async function findPassStartAt(
  client: ViewerClient,
  camera: number,
  utcMs: number,
  nearBlock: bigint,
): Promise<bigint> {
  const ids = await readBlockIds(client, { camera, beginUtcMs: utcMs, endUtcMs: utcMs + 1, firstBlock: 0n });
  const nearest = ids.reduce(
    (best, id) => (computeDistance(id, nearBlock) < computeDistance(best, nearBlock) ? id : best),
    ids[0] ?? 0n,
  );
  // Adjacent blocks of one pass may both hold the time.
  const previous = ids.findLast((id) => id < nearest - 1n);
  if (previous === undefined) return 0n;
  return (await findNextPassStart(client, camera, utcMs + 1, previous)) ?? nearest;
}

/** Returns the first block of that pass through `utcMs` which is nearest to `nearBlock`; 0 if it is the first pass. */
export async function findPassStart(
  client: ViewerClient,
  camera: number,
  utcMs: number,
  nearBlock: bigint,
): Promise<bigint> {
  const times = nearBlock === LATEST_BLOCK ? [utcMs, utcMs - MAX_ARCHIVE_DELAY_MS] : [utcMs];
  const starts = await Promise.all(times.map((time) => findPassStartAt(client, camera, time, nearBlock)));
  return starts.reduce((max, start) => (start > max ? start : max));
}
