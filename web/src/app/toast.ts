import { describeError } from "./api";
import { createUserSignal } from "./session";

const TOAST_DURATION_MS = 10_000;

export interface Toast {
  text: string;
  undo?: () => void;
  /** A download that the user must start. The toast stays until then. */
  link?: string;
}

export const toast = createUserSignal<Toast | null>(null);
let timer: number | undefined;

export function setToast(next: Toast): void {
  toast.value = next;
  clearTimeout(timer);
  if (!next.link) timer = setTimeout(() => (toast.value = null), TOAST_DURATION_MS);
}

export const showToast = (text: string, undo?: () => void): void => setToast({ text, undo });

export function showError(error: unknown): void {
  showToast(describeError(error));
}

export function copyText(text: string, subject: string): void {
  // The clipboard is missing on an insecure page, and may refuse.
  Promise.resolve()
    .then(() => navigator.clipboard.writeText(text))
    .then(() => showToast(`Copied ${subject}.`))
    .catch(() => prompt(`Copy ${subject}:`, text));
}

/** Copies the address `hash` at `origin`. */
export function copyLink(origin: string, hash: string, subject: string): void {
  copyText(new URL(hash, origin).href, `a link to ${subject}`);
}
