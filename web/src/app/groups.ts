import { signal } from "@preact/signals";
import { ApiError, type Group } from "./api";
import type { Backend } from "./backend";

const MAX_ATTEMPT_COUNT = 5;

interface GroupList {
  version: number;
  groups: Group[];
}

/** Adds `group` without replacing another: if its name is taken, it gets a number. */
export function insertGroup(groups: Group[], group: Group, index = groups.length): Group[] {
  let { name } = group;
  for (let number = 2; ; ++number) {
    const namesake = groups.find((other) => other.name === name);
    if (!namesake) return groups.toSpliced(index, 0, { ...group, name });
    if (namesake.cameras.join() === group.cameras.join()) return groups;
    name = `${group.name} (${number})`;
  }
}

/** The user's saved walls, which the gateways store and replicate. */
export class GroupStore {
  readonly list = signal<Group[]>([]);
  private version = -1;

  constructor(private readonly backend: Backend) {}

  async load(): Promise<void> {
    this.accept(await this.backend.callApi<GroupList>("groups"));
  }

  /** Applies `change` to the gateway's current list, so that it keeps what another window has saved. */
  async update(change: (groups: Group[]) => Group[]): Promise<void> {
    for (let attempt = 1; ; ++attempt) {
      const { version, groups } = await this.backend.callApiWithFailover<GroupList>("groups");
      const body = { version, groups: change(groups) };
      try {
        const reply = await this.backend.callApiWithFailover<GroupList>("groups", { method: "PUT", body });
        this.accept({ ...body, version: reply.version });
        return;
      } catch (error) {
        if (!(error instanceof ApiError && error.code === "conflict") || attempt === MAX_ATTEMPT_COUNT) throw error;
      }
    }
  }

  private accept({ version, groups }: GroupList): void {
    if (version < this.version) return;
    this.version = version;
    this.list.value = groups;
  }
}
