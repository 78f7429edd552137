import type { JSX } from "preact";
import { useState } from "preact/hooks";
import { useGrowingCount } from "../app/hooks";

const PAGE_ROW_COUNT = 400;
/** Laying out a whole page of rows at once would block input. */
const ROWS_PER_REPAINT = 50;

/** Renders the first rows of a long list, and more on request. */
export function RowList<T>({ items, renderRow }: { items: T[]; renderRow: (item: T) => JSX.Element }): JSX.Element {
  const [rowCount, setRowCount] = useState(PAGE_ROW_COUNT);
  const shownCount = useGrowingCount(Math.min(items.length, rowCount), ROWS_PER_REPAINT);
  return (
    <>
      {items.slice(0, Math.min(shownCount, rowCount)).map(renderRow)}
      {items.length > rowCount && (
        <button class="row muted" onClick={() => setRowCount(rowCount + PAGE_ROW_COUNT)}>
          Show more of the other {items.length - rowCount}
        </button>
      )}
    </>
  );
}
