import { parseCameraIds } from "./route";

export interface Group {
  name: string;
  cameras: number[];
}

const getStorageKey = (userName: string): string => `ridgeline.groups.${userName}`;

/** Groups are stored as URL parameters, NAME=ID,ID, which parse without errors whatever the storage holds. */
export function loadGroups(userName: string): Group[] {
  const parameters = new URLSearchParams(localStorage.getItem(getStorageKey(userName)) ?? "");
  return [...parameters].map(([name, ids]) => ({ name, cameras: parseCameraIds(ids) }));
}

export function storeGroups(userName: string, groups: Group[]): void {
  const parameters = new URLSearchParams(groups.map(({ name, cameras }) => [name, cameras.join(",")]));
  localStorage.setItem(getStorageKey(userName), parameters.toString());
}
