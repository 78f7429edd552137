// Divides long work into short tasks, between which video is decoded and input is handled.

const SLICE_LENGTH = 500_000;
const SORT_SLICE_LENGTH = 3000;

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
export async function parseJsonList<T>(body: Uint8Array, firstKey: string): Promise<T[]> {
  const separator = `},{"${firstKey}":`;
  const items: T[] = [];
  const parseItems = (text: string): void => {
    for (const item of JSON.parse(`[${text}]`) as T[]) items.push(item);
  };
  // Decoding the whole body at once would be a long task by itself.
  const decoder = new TextDecoder();
  let text = "";
  const findBegin = (): number => (items.length > 0 ? 0 : text.indexOf("[") + 1);
  for (let offset = 0; offset < body.length; offset += SLICE_LENGTH) {
    if (offset > 0) await yieldToBrowser();
    text += decoder.decode(body.subarray(offset, offset + SLICE_LENGTH), { stream: true });
    const index = text.lastIndexOf(separator);
    if (index < 0) continue;
    parseItems(text.slice(findBegin(), index + 1));
    text = text.slice(index + 2);
  }
  const end = text.lastIndexOf("]");
  if (!/^\s*}\s*$/.test(text.slice(end + 1))) throw new SyntaxError("the list is incomplete");
  parseItems(text.slice(findBegin(), end));
  return items;
}

/** Yields to the browser between parts of a long list. */
export async function indexInSlices<Key, T>(items: T[], getKey: (item: T) => Key): Promise<Map<Key, T>> {
  const map = new Map<Key, T>();
  for (const [index, item] of items.entries()) {
    map.set(getKey(item), item);
    if (index % 10_000 === 9999) await yieldToBrowser();
  }
  return map;
}

/** A merge sort whose steps are tasks. Each is short, since the built-in sort merges two sorted runs in linear time. */
export async function sortInSlices<T>(items: T[], compare: (left: T, right: T) => number): Promise<T[]> {
  if (items.length <= SORT_SLICE_LENGTH) return [...items].sort(compare);
  const middle = Math.floor(items.length / 2);
  const first = await sortInSlices(items.slice(0, middle), compare);
  const second = await sortInSlices(items.slice(middle), compare);
  await yieldToBrowser();
  return [...first, ...second].sort(compare);
}
