import { signal } from "@preact/signals";

const TOAST_DURATION_MS = 6000;

export interface Toast {
  text: string;
  undo?: () => void;
}

export const toast = signal<Toast | null>(null);
let timer: number | undefined;

export function showToast(text: string, undo?: () => void): void {
  toast.value = { text, undo };
  clearTimeout(timer);
  timer = setTimeout(() => (toast.value = null), TOAST_DURATION_MS);
}
