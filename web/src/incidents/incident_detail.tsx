import type { JSX } from "preact";
import { useEffect, useState } from "preact/hooks";
import { describeError } from "../app/api";
import { useBackend } from "../app/backend";
import { navigateTo } from "../app/navigation";
import { formatRoute, MAX_WALL_SIZE } from "../app/route";
import { createUserSignal } from "../app/session";
import { SECOND_MS } from "../app/time_text";
import { LivePicture } from "../views/picture";
import { ZoomArea } from "../views/zoom_area";
import { silenceAlarms } from "./alarm_bar";
import { Clip } from "./clip";
import { type Incident, type IncidentChange, isActive } from "./incident";
import { IncidentPanel } from "./incident_panel";

const MAX_PICTURE_COUNT = 6;
const CHANGES_INTERVAL_MS = 60 * SECOND_MS;

/** The map offers to move this one to a spot. */
export const lastIncidentId = createUserSignal<string | null>(null);

export function IncidentDetail({ id }: { id: string }): JSX.Element {
  const backend = useBackend();
  const listed = backend.incidents.byId.value?.get(id);
  const [loaded, setLoaded] = useState<Incident & { changes: IncidentChange[] }>();
  const [error, setError] = useState("");
  useEffect(() => {
    silenceAlarms([id]);
    lastIncidentId.value = id;
  }, [id]);
  useEffect(() => {
    let isCurrent = true;
    const stop = backend.startPolling(CHANGES_INTERVAL_MS, async () => {
      const reply = await backend.callApi<typeof loaded>(`incidents/${id}`).catch((failure: unknown) => {
        setError(describeError(failure));
        throw failure;
      });
      if (isCurrent) setLoaded(reply);
    });
    return () => {
      isCurrent = false;
      stop();
    };
  }, [backend, id, listed?.revision]);
  // The list lacks an incident that ended over a day ago.
  const incident = listed ?? loaded;
  if (!incident) return <p class={error ? "empty error" : "empty"}>{error || "Loading…"}</p>;
  return (
    <div class="incident-detail">
      <IncidentPictures incident={incident} />
      <IncidentPanel incident={incident} changes={loaded?.changes} />
    </div>
  );
}

function IncidentPictures({ incident }: { incident: Incident }): JSX.Element {
  const { id, cameras, sightings } = incident;
  const [chosenMode, setMode] = useState<"clip" | "magnified" | "live">();
  const mode = sightings.length === 0 ? "live" : (chosenMode ?? (isActive(incident) ? "live" : "clip"));
  const pictures =
    mode === "live"
      ? cameras.map((camera) => ({
          camera,
          picture: <LivePicture camera={camera} isFullSize={cameras.length === 1} />,
        }))
      : sightings.map((sighting) => ({
          camera: sighting.camera,
          picture: <Clip incident={id} sighting={sighting} isMagnified={mode === "magnified"} />,
        }));
  const shown = pictures.slice(0, MAX_PICTURE_COUNT);
  return (
    <div class="incident-pictures">
      <div class="toolbar">
        <a class="back" href={formatRoute({ view: "incidents" })}>
          ‹ All
        </a>
        {sightings.length > 0 && (
          <div class="segments" role="group" aria-label="Pictures">
            {(Object.entries({ clip: "Clip", magnified: "Close-up", live: "Live" }) as [typeof mode, string][]).map(
              ([value, label]) => (
                <button key={value} aria-pressed={mode === value} onClick={() => setMode(value)}>
                  {label}
                </button>
              ),
            )}
          </div>
        )}
        <span class="grow hint muted">
          {pictures.length > shown.length && `${shown.length} of ${pictures.length} cameras`}
        </span>
        {cameras.length > 0 && (
          <button onClick={() => navigateTo({ view: "wall", cameras: cameras.slice(0, MAX_WALL_SIZE) })}>
            On the wall
          </button>
        )}
      </div>
      <div class="picture-grid" data-count={shown.length}>
        {shown.map(({ camera, picture }) => (
          <ZoomArea key={camera}>{picture}</ZoomArea>
        ))}
        {shown.length === 0 && <p class="empty">It has no camera. The map lists those that see its position.</p>}
      </div>
    </div>
  );
}
