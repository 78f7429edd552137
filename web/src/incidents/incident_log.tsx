// An incident's notes and changes, for the next shift.
import type { JSX } from "preact";
import { useState } from "preact/hooks";
import { type Backend, useBackend } from "../app/backend";
import { createUserSignal } from "../app/session";
import { formatClock, formatDate } from "../app/time_text";
import { formatGeoPoint } from "../map/coordinates";
import { getPosition } from "../map/geometry";
import { type Incident, type IncidentChange, STATE_LABELS } from "./incident";
import { useSubmit } from "./use_submit";

const PAGE_ENTRY_COUNT = 50;

/** By incident. A new alarm can call the dispatcher away in the middle of a note. */
const drafts = createUserSignal<Record<string, string>>({});

function describeChange(backend: Backend, change: IncidentChange): string {
  const listNames = (cameras: number[]): string => cameras.map((camera) => backend.getCameraName(camera)).join(", ");
  return [
    change.state && STATE_LABELS[change.state],
    change.name && `Named it ${change.name}`,
    change.position && `Placed it at ${formatGeoPoint(getPosition(change.position))}`,
    change.add_cameras.length > 0 && `Added ${listNames(change.add_cameras)}`,
    change.remove_cameras.length > 0 && `Removed ${listNames(change.remove_cameras)}`,
  ]
    .filter(Boolean)
    .join(". ");
}

function NoteForm({ id }: { id: string }): JSX.Element {
  const { incidents } = useBackend();
  const draft = drafts.value[id] ?? "";
  const setDraft = (text: string): void => void (drafts.value = { ...drafts.peek(), [id]: text });
  const { handleSubmit, isBusy, error } = useSubmit(async (requestId) => {
    await incidents.saveChange(id, { note: draft.trim() }, requestId);
    // The next note may have been begun meanwhile.
    const current = drafts.peek()[id] ?? "";
    if (current.startsWith(draft)) setDraft(current.slice(draft.length));
  });
  return (
    <form onSubmit={handleSubmit}>
      <div class="inline-form">
        <input
          aria-label="Note"
          placeholder="Add a note"
          maxLength={2000}
          value={draft}
          onInput={(event) => setDraft(event.currentTarget.value)}
        />
        <button disabled={isBusy || !draft.trim()}>Add</button>
      </div>
      {error && <p class="error">{error}</p>}
    </form>
  );
}

export function IncidentLog({
  incident,
  changes = [],
}: {
  incident: Incident;
  changes?: IncidentChange[];
}): JSX.Element {
  const backend = useBackend();
  const [entryCount, setEntryCount] = useState(PAGE_ENTRY_COUNT);
  const entries = [
    ...changes.map((change) => ({ ...change, summary: describeChange(backend, change) })),
    ...incident.sightings.map(({ camera, first }) => ({
      time: first.time,
      user: first.detector,
      summary: `Detected ${first.label} (${Math.round(100 * first.score)}%) from ${backend.getCameraName(camera)}`,
      note: null,
    })),
  ]
    .map((entry) => ({ ...entry, utcMs: Date.parse(entry.time) }))
    .sort((left, right) => right.utcMs - left.utcMs);
  const today = formatDate(backend.getUtcMs());
  return (
    <section>
      <h3>Notes and changes</h3>
      {backend.session.role === "operator" && <NoteForm id={incident.id} />}
      <ol class="incident-log">
        {entries.slice(0, entryCount).map(({ utcMs, user, summary, note }, index) => (
          <li key={entries.length - index}>
            <span class="muted">
              {formatDate(utcMs) !== today && formatDate(utcMs)} {formatClock(utcMs)} {user}
              {summary && `: ${summary}`}
            </span>
            {note && <p>{note}</p>}
          </li>
        ))}
      </ol>
      {entries.length > entryCount && (
        <button class="quiet" onClick={() => setEntryCount(Infinity)}>
          Show all {entries.length}
        </button>
      )}
    </section>
  );
}
