// Divides long work into short tasks, between which video is decoded and input is handled.

const SLICE_LENGTH = 500_000;

/** Unlike a timer, it is not delayed in a hidden page. */
export function yieldToBrowser(): Promise<void> {
  return new Promise((resolve) => {
    const { port1, port2 } = new MessageChannel();
    port1.onmessage = () => {
      port1.close();
      resolve();
    };
    port2.postMessage(null);
  });
}

/**
 * Parses an object whose only field is an array of objects that start with `firstKey`. No nested object may start with
 * it. A string cannot hold the separator, since its quotes would be escaped.
 */
export async function parseJsonList<T>(text: string, firstKey: string): Promise<T[]> {
  const separator = `},{"${firstKey}":`;
  const items: T[] = [];
  const end = text.lastIndexOf("]");
  if (!/^\s*}\s*$/.test(text.slice(end + 1))) throw new SyntaxError("the list is incomplete");
  for (let begin = text.indexOf("[") + 1; ;) {
    const index = text.indexOf(separator, begin + SLICE_LENGTH);
    for (const item of JSON.parse(`[${text.slice(begin, index < 0 ? end : index + 1)}]`) as T[]) items.push(item);
    if (index < 0) return items;
    begin = index + 2;
    await yieldToBrowser();
  }
}

/** Yields to the browser between parts of a long list. */
export async function indexInSlices<Key, T>(items: T[], getKey: (item: T) => Key): Promise<Map<Key, T>> {
  const map = new Map<Key, T>();
  for (const [index, item] of items.entries()) {
    map.set(getKey(item), item);
    if (index % 20_000 === 19_999) await yieldToBrowser();
  }
  return map;
}
