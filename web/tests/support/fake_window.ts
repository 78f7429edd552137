// The browser's globals that src/app uses. Import this before those modules.
const events = new EventTarget();
const storage = new Map<string, string>();
const entries = [{ hash: "", state: null as unknown }];
const getEntry = () => entries.at(-1)!;

Object.assign(globalThis, {
  addEventListener: events.addEventListener.bind(events),
  localStorage: {
    getItem: (key: string) => storage.get(key) ?? null,
    setItem: (key: string, value: string) => storage.set(key, value),
    removeItem: (key: string) => storage.delete(key),
  },
  location: {
    get hash() {
      return getEntry().hash;
    },
  },
  history: {
    get state() {
      return getEntry().state;
    },
    pushState: (state: unknown, _: string, hash: string) => entries.push({ hash, state }),
    replaceState: (state: unknown, _: string, hash = getEntry().hash) => Object.assign(getEntry(), { hash, state }),
  },
});

/** A browser dispatches the event in a later task than the one that changes the address. */
export const dispatchHashChange = () => events.dispatchEvent(new Event("hashchange"));
export const dispatchKeyDown = () => events.dispatchEvent(new Event("keydown"));
export const setHash = (hash: string) => entries.push({ hash, state: null });

export function openLink(hash: string) {
  setHash(hash);
  dispatchHashChange();
}

export function goBack() {
  entries.pop();
  dispatchHashChange();
}
