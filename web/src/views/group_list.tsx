import type { JSX } from "preact";
import { useState } from "preact/hooks";
import type { Group } from "../app/api";
import { type Backend, useBackend } from "../app/backend";
import { insertGroup } from "../app/groups";
import { useShortcuts } from "../app/hooks";
import { navigateTo } from "../app/navigation";
import { showError, showToast, toast } from "../app/toast";
import { replacedWall, replaceWall, wall } from "../app/wall";

const SHORTCUT_COUNT = 9;

function showGroup({ name, cameras }: Group): void {
  replaceWall(cameras, `The wall shows ${name}.`);
  navigateTo({ view: "wall", cameras });
}

export function useGroupShortcuts(backend: Backend): void {
  const groups = backend.groups.list.value.slice(0, SHORTCUT_COUNT);
  useShortcuts(Object.fromEntries(groups.map((group, index) => [index + 1, () => showGroup(group)])));
}

const isSameWall = (left: number[], right: number[]): boolean => left.join() === right.join();

export function GroupList(): JSX.Element {
  const store = useBackend().groups;
  const groups = store.list.value;
  const [newName, setNewName] = useState("");
  const cameras = wall.value ?? [];

  /** Replaces or removes the group `name`. The undo reverts only that, and keeps whatever was saved since. */
  const changeGroup = async (name: string, next: Group | null, verb: string): Promise<void> => {
    const removed: { group?: Group; index: number } = { index: 0 };
    await store.update((current) => {
      const index = current.findIndex((group) => group.name === name);
      const group = current[index];
      // After a failover, `current` may already hold this change.
      if (group && !(next && isSameWall(group.cameras, next.cameras))) Object.assign(removed, { group, index });
      return current.toSpliced(group ? index : current.length, 1, ...(next ? [next] : []));
    });
    const { group, index } = removed;
    if (!group) {
      // The confirmation must not take away an Undo.
      const { text = "", undo } = toast.peek() ?? {};
      if (next) showToast(`Saved the group ${name}. ${undo ? text : ""}`, undo);
      return;
    }
    const isKept = (other: Group): boolean => !next || other.name !== name || !isSameWall(other.cameras, next.cameras);
    const restoreGroup = (current: Group[]): Group[] => insertGroup(current.filter(isKept), group, index);
    showToast(`${verb} the group ${name}.`, () => void store.update(restoreGroup).catch(showError));
  };
  const handleSubmit = (event: Event): void => {
    event.preventDefault();
    const name = newName.trim();
    setNewName("");
    changeGroup(name, { name, cameras }, "Replaced").catch((error: unknown) => {
      setNewName((typed) => typed || name);
      showError(error);
    });
  };

  const unsaved = replacedWall.value;
  const isUnsavedListed = unsaved && ![{ cameras }, ...groups].some((group) => isSameWall(group.cameras, unsaved));
  return (
    <section class="group-list">
      <h3>Groups</h3>
      <div class="rows">
        {groups.map((group, index) => (
          <div key={group.name} class="group">
            <button class="row" aria-pressed={isSameWall(group.cameras, cameras)} onClick={() => showGroup(group)}>
              <span class="name">{group.name}</span>
              {index < SHORTCUT_COUNT && <kbd>{index + 1}</kbd>}
            </button>
            <button
              class="quiet"
              aria-label={`Delete the group ${group.name}`}
              onClick={() => void changeGroup(group.name, null, "Deleted").catch(showError)}
            >
              ×
            </button>
          </div>
        ))}
        {isUnsavedListed && (
          <button class="row muted" onClick={() => replaceWall(unsaved)}>
            Last unsaved wall
          </button>
        )}
      </div>
      <form class="inline-form" onSubmit={handleSubmit}>
        <input
          aria-label="Group name"
          placeholder="Name this wall"
          maxLength={60}
          value={newName}
          onInput={(event) => setNewName(event.currentTarget.value)}
        />
        <button disabled={!newName.trim() || cameras.length === 0}>Save</button>
      </form>
    </section>
  );
}
