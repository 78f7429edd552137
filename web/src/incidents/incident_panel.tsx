import type { JSX } from "preact";
import { useEffect, useState } from "preact/hooks";
import { useBackend } from "../app/backend";
import { bearings, isBearingMode } from "../app/bearing_set";
import { navigateTo } from "../app/navigation";
import { formatRoute, MAX_WALL_SIZE } from "../app/route";
import { formatTime } from "../app/time_text";
import { copyText, showError, showToast } from "../app/toast";
import { formatGeoPoint } from "../map/coordinates";
import { getPosition } from "../map/geometry";
import { describeAccuracy, type Incident, type IncidentChange, type IncidentState, STATE_LABELS } from "./incident";
import { MaskDialog, RenameDialog } from "./incident_dialogs";
import { IncidentAge, SimulatedTag } from "./incident_labels";
import { IncidentLog } from "./incident_log";
import { ShareDialog } from "./share_links";

/** The buttons wait this long after they, or the cameras that they concern, have changed under the pointer. */
const SETTLING_DELAY_MS = 1500;

const TRANSITIONS: Record<IncidentState, [state: IncidentState, label: string][]> = {
  unconfirmed: [
    ["confirmed", "Confirm fire"],
    ["dismissed", "Dismiss"],
  ],
  dismissed: [["confirmed", "Confirm fire after all"]],
  confirmed: [
    ["contained", "Mark contained"],
    ["closed", "Close"],
  ],
  contained: [
    ["confirmed", "Spreading again"],
    ["closed", "Close"],
  ],
  closed: [["confirmed", "Reopen"]],
};

export function IncidentPanel({ incident, changes }: { incident: Incident; changes?: IncidentChange[] }): JSX.Element {
  const backend = useBackend();
  const { id, name, state, state_by, revision, sightings } = incident;
  const isOperator = backend.session.role === "operator";
  const [dialog, setDialog] = useState<"mask" | "rename" | "share" | null>(null);
  const [isBusy, setBusy] = useState(false);
  const closeDialog = (): void => setDialog(null);
  const subject = `${state} ${sightings.length}`;
  const [settledSubject, setSettledSubject] = useState(subject);
  useEffect(() => {
    const timer = setTimeout(() => setSettledSubject(subject), SETTLING_DELAY_MS);
    return () => clearTimeout(timer);
  }, [subject]);
  const saveState = (next: IncidentState): void => {
    if (next === "closed" && !confirm(`Close "${name}"? Its links stop showing pictures.`)) return;
    setBusy(true);
    // A camera that has just joined the alarm must be seen before it is dismissed.
    backend.incidents
      .saveChange(id, next === "dismissed" ? { state: next, revision } : { state: next })
      .then(() => showToast(`${STATE_LABELS[next]} for everyone: ${name}.`), showError)
      .finally(() => setBusy(false));
  };
  const nextAlarm = state === "unconfirmed" ? undefined : backend.incidents.alarms.value[0];
  return (
    <aside class="panel incident-panel">
      <header>
        <h2>{name}</h2>
        <p>
          <span class="badge" data-incident-state={state}>
            {STATE_LABELS[state]}
          </span>{" "}
          <SimulatedTag incident={incident} /> {state_by && <span class="muted">by {state_by}</span>}
        </p>
        <p class="muted">
          Since {formatTime(Date.parse(incident.started))}, <IncidentAge incident={incident} />
        </p>
      </header>
      {isOperator && (
        <div class="actions decisions">
          {TRANSITIONS[state].map(([next, label]) => (
            <button
              key={label}
              class={state === "unconfirmed" && next === "confirmed" ? "confirm" : undefined}
              disabled={isBusy || subject !== settledSubject}
              onClick={() => saveState(next)}
            >
              {label}
            </button>
          ))}
        </div>
      )}
      {!isOperator && state === "unconfirmed" && <p class="muted">An operator must confirm or dismiss it.</p>}
      {isOperator && (
        <div class="actions">
          {(state === "unconfirmed" || state === "dismissed") && sightings.length > 0 && (
            <button onClick={() => setDialog("mask")}>Mask…</button>
          )}
          <button onClick={() => setDialog("share")}>Share…</button>
          <button onClick={() => setDialog("rename")}>Rename…</button>
        </div>
      )}
      {nextAlarm && (
        <a href={formatRoute({ view: "incidents", incident: nextAlarm.id })}>Next alarm: {nextAlarm.name}</a>
      )}
      <PositionSection incident={incident} />
      <CameraSection incident={incident} />
      <IncidentLog incident={incident} changes={changes} />
      {dialog === "mask" && <MaskDialog incident={incident} onClose={closeDialog} />}
      {dialog === "rename" && <RenameDialog incident={incident} onClose={closeDialog} />}
      {dialog === "share" && <ShareDialog title={name} target={{ incident: id }} onClose={closeDialog} />}
    </aside>
  );
}

function PositionSection({ incident: { position, cameras, sightings } }: { incident: Incident }): JSX.Element {
  const spot = position && getPosition(position);
  const detected = sightings.flatMap(({ camera, bearing_deg, bearing_sigma_deg }) =>
    bearing_deg === null ? [] : { camera, bearingDeg: bearing_deg, sigmaDeg: bearing_sigma_deg ?? 1 },
  );
  const startLocating = (): void => {
    navigateTo({ view: "wall", cameras: cameras.slice(0, MAX_WALL_SIZE) });
    bearings.value = [];
    isBearingMode.value = true;
  };
  return (
    <section>
      <h3>Position</h3>
      {spot ? (
        <p>
          <strong class="coordinates">{formatGeoPoint(spot)}</strong>
          <br />
          <span class="muted">{describeAccuracy(position)}</span>
        </p>
      ) : (
        <p class="muted">{detected.length > 0 ? "Only a direction so far." : "Unknown."}</p>
      )}
      <div class="actions">
        <button onClick={() => navigateTo(spot ? { view: "map", spot } : { view: "map", bearings: detected })}>
          On the map
        </button>
        {spot && <button onClick={() => copyText(formatGeoPoint(spot), "the position")}>Copy</button>}
        {cameras.length > 0 && <button onClick={startLocating}>Take bearings</button>}
      </div>
    </section>
  );
}

function CameraSection({ incident }: { incident: Incident }): JSX.Element | null {
  const backend = useBackend();
  const { id, state, cameras, held } = incident;
  const removeCamera = (camera: number): void => {
    const addAgain = (): void => void backend.incidents.saveChange(id, { add_cameras: [camera] }).catch(showError);
    backend.incidents
      .saveChange(id, { remove_cameras: [camera] })
      .then(() => showToast(`Removed ${backend.getCameraName(camera)}.`, addAgain), showError);
  };
  if (cameras.length === 0) return null;
  const priority = state === "closed" ? "" : "They have priority in the mesh. ";
  return (
    <section>
      <h3>Cameras</h3>
      <div class="rows">
        {cameras.map((camera) => (
          <div key={camera} class="group">
            <a class="row" href={formatRoute({ view: "camera", camera })}>
              <span class="name">{backend.getCameraName(camera)}</span>
              {backend.camerasById.value.get(camera)?.stall_cause && <span class="error">dark</span>}
            </a>
            {backend.session.role === "operator" && cameras.length > 1 && (
              <button class="quiet" title="It shows something else" onClick={() => removeCamera(camera)}>
                Remove
              </button>
            )}
          </div>
        ))}
      </div>
      {state !== "unconfirmed" && state !== "dismissed" && (
        <p class="muted">
          {priority}
          {held ? "Their footage is held." : <span class="error">Their footage is not held.</span>}
        </p>
      )}
    </section>
  );
}
