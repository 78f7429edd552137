// Tells every view about unconfirmed smoke.
import { effect } from "@preact/signals";
import type { JSX } from "preact";
import { useEffect } from "preact/hooks";
import { type Backend, useBackend } from "../app/backend";
import { navigateTo, route } from "../app/navigation";
import { createUserSignal } from "../app/session";
import { getNowMs } from "../stream/clock";
import { isSoundBlocked, playAlarm, prepareSound } from "./alarm_sound";
import { Clip } from "./clip";
import { describeSightings, IncidentAge, SimulatedTag } from "./incident_labels";

const SOUND_INTERVAL_MS = 10_000;
/** A flood of alarms must not become one continuous tone. */
const MIN_SOUND_INTERVAL_MS = 1500;

/** The alarms that this dispatcher has opened or silenced. */
const silencedIds = createUserSignal<ReadonlySet<string>>(new Set());

export function silenceAlarms(ids: string[]): void {
  silencedIds.value = new Set([...silencedIds.peek(), ...ids]);
}

/** Sounds at each new alarm, and again until it is handled or silenced. Returns a function that stops. */
function watchAlarms({ incidents, tickCount }: Backend): () => void {
  const { title } = document;
  let soundedIds = new Set<string>();
  let soundTimeMs = -Infinity;
  const stop = effect(() => {
    const alarms = incidents.alarms.value;
    document.title = alarms.length > 0 ? `(${alarms.length}) Smoke – ${title}` : title;
    if (tickCount.value > 0 && incidents.detectors.value.length > 0) prepareSound();
    const ids = alarms.map(({ id }) => id).filter((id) => !silencedIds.value.has(id));
    const intervalMs = ids.every((id) => soundedIds.has(id)) ? SOUND_INTERVAL_MS : MIN_SOUND_INTERVAL_MS;
    if (ids.length > 0 && getNowMs() - soundTimeMs >= intervalMs && playAlarm())
      [soundedIds, soundTimeMs] = [new Set(ids), getNowMs()];
  });
  return () => {
    stop();
    document.title = title;
  };
}

export function AlarmBar(): JSX.Element | null {
  const backend = useBackend();
  useEffect(() => watchAlarms(backend), [backend]);
  const current = route.value;
  const shownId = current.view === "incidents" ? current.incident : undefined;
  const alarms = backend.incidents.alarms.value.filter(({ id }) => id !== shownId);
  const sounding = alarms.filter(({ id }) => !silencedIds.value.has(id));
  // The incidents' own view lists the alarms, so there the bar only offers to silence them.
  const alarm = sounding[0] ?? (current.view === "incidents" ? undefined : alarms[0]);
  if (!alarm) return null;
  const [sighting] = alarm.sightings;
  return (
    <div class="alarm-bar" data-sounding={sounding.length > 0}>
      {sighting && <Clip key={alarm.id} incident={alarm.id} sighting={sighting} isMagnified isSmall />}
      <div class="alarm-text">
        <strong role="alert">
          {alarm.name} <SimulatedTag incident={alarm} />
        </strong>
        <span>
          <IncidentAge incident={alarm} /> · {describeSightings(alarm)}
          {alarms.length > 1 && <b> · {alarms.length - 1} more</b>}
        </span>
      </div>
      <div class="actions">
        {sounding.length > 0 && (
          <button onClick={() => (isSoundBlocked.value ? undefined : silenceAlarms(sounding.map(({ id }) => id)))}>
            {isSoundBlocked.value ? "Allow sound" : "Silence"}
          </button>
        )}
        <button class="review" onClick={() => navigateTo({ view: "incidents", incident: alarm.id })}>
          Review
        </button>
      </div>
    </div>
  );
}
