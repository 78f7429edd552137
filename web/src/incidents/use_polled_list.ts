import { useEffect, useState } from "preact/hooks";
import { useBackend } from "../app/backend";
import { showError, showToast } from "../app/toast";

const INTERVAL_MS = 10_000;

interface PolledList<T> {
  /** Null until loaded. */
  items: T[] | null;
  reload: () => void;
  /** Deletes the item `id`, and confirms that with `message`. */
  deleteItem: (id: string, message: string) => void;
}

export function usePolledList<T>(name: "masks" | "links" | "detectors"): PolledList<T> {
  const backend = useBackend();
  const [items, setItems] = useState<T[] | null>(null);
  const [changeCount, setChangeCount] = useState(0);
  useEffect(() => {
    let isCurrent = true;
    const stop = backend.startPolling(INTERVAL_MS, async () => {
      const reply = await backend.callApi<Record<typeof name, T[]>>(name);
      if (isCurrent) setItems(reply[name]);
    });
    return () => {
      isCurrent = false;
      stop();
    };
  }, [backend, name, changeCount]);
  const reload = (): void => setChangeCount((count) => count + 1);
  const deleteItem = (id: string, message: string): void =>
    void backend
      .callApiWithFailover(`${name}/${id}`, { method: "DELETE" })
      .then(() => showToast(message), showError)
      .finally(reload);
  return { items, reload, deleteItem };
}
