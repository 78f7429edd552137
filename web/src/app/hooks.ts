import { signal } from "@preact/signals";
import type { RefObject } from "preact";
import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";

export const isPageVisible = signal(!document.hidden);
document.addEventListener("visibilitychange", () => (isPageVisible.value = !document.hidden));

const MAX_FRAME_PAUSE_MS = 80;
const frameCallbacks = new Set<() => void>();
let nextFrameTimeMs = 0;
let isFrameRequested = false;

function runFrameCallbacks(): void {
  isFrameRequested = false;
  requestFrame();
  const startTimeMs = performance.now();
  if (startTimeMs < nextFrameTimeMs) return;
  for (const callback of frameCallbacks) callback();
  // Decoders need the main thread between frames, so slow painting must lower the frame rate instead of starving them.
  const endTimeMs = performance.now();
  nextFrameTimeMs = endTimeMs + Math.min(2 * (endTimeMs - startTimeMs), MAX_FRAME_PAUSE_MS);
}

function requestFrame(): void {
  if (isFrameRequested || frameCallbacks.size === 0) return;
  isFrameRequested = true;
  requestAnimationFrame(runFrameCallbacks);
}

/** Calls `callback` before repaints. Returns a function that stops. */
export function startFrameLoop(callback: () => void): () => void {
  frameCallbacks.add(callback);
  requestFrame();
  return () => frameCallbacks.delete(callback);
}

/** Returns a reference to the latest `value`, for callbacks that outlive a render. */
export function useLatest<T>(value: T): { readonly current: T } {
  const reference = useRef(value);
  reference.current = value;
  return reference;
}

/** Returns a function that calls `action`. Unless `isReady`, the last call waits for the first render that is. */
export function useDeferredAction<T>(isReady: boolean, action: (argument: T) => void): (argument: T) => void {
  const pending = useRef<T[]>([]);
  useLayoutEffect(() => {
    if (isReady) for (const argument of pending.current.splice(0)) action(argument);
  });
  return isReady ? action : (argument) => void (pending.current = [argument]);
}

/** Returns a reference that is true until the component is removed. */
export function useIsMounted(): { readonly current: boolean } {
  const isMounted = useRef(true);
  useLayoutEffect(() => () => void (isMounted.current = false), []);
  return isMounted;
}

/** Renders the component again after every interval. */
export function useRenderInterval(intervalMs: number): void {
  const [, setRenderCount] = useState(0);
  useEffect(() => {
    const timer = setInterval(() => setRenderCount((count) => count + 1), intervalMs);
    return () => clearInterval(timer);
  }, [intervalMs]);
}

/** Returns a count that grows by `step` after each repaint, until it reaches `total`. */
export function useGrowingCount(total: number, step: number): number {
  const [count, setCount] = useState(step);
  useEffect(() => {
    if (count < total) setCount(count + step);
  }, [count, total, step]);
  return count;
}

export function useElementSize(element: RefObject<Element>): { width: number; height: number } {
  const [size, setSize] = useState({ width: 0, height: 0 });
  useLayoutEffect(() => {
    const target = element.current;
    if (!target) return;
    const measure = (): void => setSize({ width: target.clientWidth, height: target.clientHeight });
    const observer = new ResizeObserver(measure);
    observer.observe(target);
    measure();
    return () => observer.disconnect();
  }, [element]);
  return size;
}

// A control that was clicked must not keep the focus, or Space would press it again instead of pausing.
document.addEventListener(
  "click",
  ({ detail, target }) => detail > 0 && (target as Element).closest<HTMLElement>("button, summary")?.blur(),
  { capture: true },
);

/** Matches the phone layout of styles/phone.css. */
const phoneQuery = matchMedia("(max-width: 720px), (max-height: 480px)");
export const isPhone = signal(phoneQuery.matches);
phoneQuery.addEventListener("change", () => (isPhone.value = phoneQuery.matches));

/** Selects the search field, once the view that a shortcut has just opened is rendered. */
export function focusSearchField(): void {
  queueMicrotask(() => document.querySelector<HTMLInputElement>("input[type=search]")?.select());
}

/** Binds KeyboardEvent.key values, with letters in lower case. Typing in a field and open dialogs take precedence. */
export function useShortcuts(actions: Partial<Record<string, (event: KeyboardEvent) => void>>): void {
  const latestActions = useLatest(actions);
  useLayoutEffect(() => {
    const handleKey = (event: KeyboardEvent): void => {
      const target = event.target as Element;
      // AltGr, which some layouts need for brackets, also sets ctrlKey and altKey.
      const hasModifier = (event.ctrlKey || event.metaKey || event.altKey) && !event.getModifierState("AltGraph");
      if (hasModifier || event.defaultPrevented || document.querySelector("dialog[open]")) return;
      if (target.matches("input:not([type=checkbox]), select")) {
        if (event.key === "Escape") (target as HTMLElement).blur();
        return;
      }
      if (event.key === " " && target.matches("button, input, summary")) return;
      const action = latestActions.current[event.key.length === 1 ? event.key.toLowerCase() : event.key];
      if (!action) return;
      event.preventDefault();
      action(event);
    };
    document.addEventListener("keydown", handleKey);
    return () => document.removeEventListener("keydown", handleKey);
  }, [latestActions]);
}
