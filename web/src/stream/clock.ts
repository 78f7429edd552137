const MIN_SUSPEND_MS = 250;

let wallOffsetMs = Date.now() - performance.now();
let suspendedMs = 0;

/**
 * A monotonic clock that includes the time for which the computer was suspended, unlike performance.now() on most
 * systems. A forward step of the wall clock counts as a suspension, which can only make pictures seem older.
 */
export function getNowMs(): number {
  const elapsedMs = performance.now();
  const offsetMs = Date.now() - elapsedMs;
  if (offsetMs - wallOffsetMs >= MIN_SUSPEND_MS) suspendedMs += offsetMs - wallOffsetMs;
  wallOffsetMs = offsetMs;
  return elapsedMs + suspendedMs;
}
