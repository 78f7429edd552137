import type { JSX } from "preact";
import { useEffect, useState } from "preact/hooks";
import { useBackend } from "../app/backend";
import { type Group, loadGroups, storeGroups } from "../app/groups";
import { useShortcuts } from "../app/hooks";
import { setWall, wall } from "../app/navigation";
import { showToast } from "../app/toast";

const SHORTCUT_COUNT = 9;

export function GroupList(): JSX.Element {
  const userName = useBackend().session.name;
  const [groups, setGroups] = useState(() => loadGroups(userName));
  const [newName, setNewName] = useState("");
  useEffect(() => {
    const reloadGroups = (): void => setGroups(loadGroups(userName));
    addEventListener("storage", reloadGroups);
    return () => removeEventListener("storage", reloadGroups);
  }, [userName]);
  const shortcuts = groups
    .slice(0, SHORTCUT_COUNT)
    .map((group, index) => [index + 1, () => setWall(group.cameras)] as const);
  useShortcuts(Object.fromEntries(shortcuts));

  const saveGroups = (next: Group[]): void => {
    storeGroups(userName, next);
    setGroups(next);
  };
  const changeGroups = (next: Group[], message: string): void => {
    saveGroups(next);
    showToast(message, () => saveGroups(groups));
  };
  const cameras = wall.value ?? [];
  const handleSubmit = (event: Event): void => {
    event.preventDefault();
    const name = newName.trim();
    const index = groups.findIndex((group) => group.name === name);
    if (index < 0) saveGroups([...groups, { name, cameras }]);
    else changeGroups(groups.with(index, { name, cameras }), `Replaced the group ${name}.`);
    setNewName("");
  };

  return (
    <section class="group-list">
      <h3>Groups</h3>
      <div class="rows">
        {groups.map((group, index) => (
          <div key={group.name} class="group">
            <button
              class="row"
              aria-pressed={group.cameras.join() === cameras.join()}
              onClick={() => setWall(group.cameras)}
            >
              <span class="name">{group.name}</span>
              {index < SHORTCUT_COUNT && <kbd>{index + 1}</kbd>}
            </button>
            <button
              class="quiet"
              aria-label={`Delete the group ${group.name}`}
              onClick={() => changeGroups(groups.toSpliced(index, 1), `Deleted the group ${group.name}.`)}
            >
              ×
            </button>
          </div>
        ))}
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
