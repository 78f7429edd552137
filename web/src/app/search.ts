import type { Camera } from "./api";

function foldText(text: string): string {
  return text.normalize("NFD").replace(/\p{M}/gu, "").toLowerCase();
}

/** Every word of `query` must be the camera's ID or occur in its name, ignoring case and accents. */
export function searchCameras(cameras: Camera[], query: string): Camera[] {
  const words = foldText(query).split(/\s+/).filter(Boolean);
  return cameras.filter(({ id, name }) => words.every((word) => word === String(id) || foldText(name).includes(word)));
}
