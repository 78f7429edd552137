import type { JSX } from "preact";
import { useState } from "preact/hooks";

const PAGE_ROW_COUNT = 400;

/** Renders the first rows of a long list, and more on request. */
export function RowList<T>({ items, renderRow }: { items: T[]; renderRow: (item: T) => JSX.Element }): JSX.Element {
  const [rowCount, setRowCount] = useState(PAGE_ROW_COUNT);
  return (
    <>
      {items.slice(0, rowCount).map(renderRow)}
      {items.length > rowCount && (
        <button class="row muted" onClick={() => setRowCount(rowCount + PAGE_ROW_COUNT)}>
          Show more of the other {items.length - rowCount}
        </button>
      )}
    </>
  );
}
