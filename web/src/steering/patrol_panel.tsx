// A steerable camera's tour: each stop's latest picture and time-lapse, and an operator's changes to it.
import type { JSX } from "preact";
import { useEffect, useState } from "preact/hooks";
import type { CameraPose, Steering } from "../app/api";
import { useBackend } from "../app/backend";
import { formatClock, formatDuration } from "../app/time_text";
import { showError, showToast } from "../app/toast";
import { FrameLoop, useFrames } from "../views/frame_loop";
import { Dialog } from "../views/dialog";
import { Notice } from "../views/picture";

const PATROL_INTERVAL_MS = 3000;
const MAX_STOP_COUNT = 24;
const DWELL_CHOICES_S = [10, 15, 30, 60, 300];
/** Of neighboring stops of a full circle. */
const OVERLAP_RATIO = 0.1;
/** A stop without a picture of its last visits shows the one before. */
const LATEST_VISIT_COUNT = 2;

type Stop = Omit<CameraPose, "moving">;

interface Patrol {
  dwell_s: number;
  resume_s: number;
  applied: boolean;
  stops: (Stop & { visits: string[] })[];
}

const PATROL_TEXTS: Record<Steering["patrol"], string> = {
  off: "",
  touring: "On patrol",
  yielding: "The patrol waits until nobody has steered for a while",
  on_incident: "The patrol stays on an incident",
};

const formatStop = ({ bearing_deg }: Stop): string => `${Math.round(bearing_deg)}°`;

function StopPicture(props: { camera: number; stopIndex: number; visits: string[]; plays: boolean }): JSX.Element {
  const { camera, stopIndex, visits, plays } = props;
  const backend = useBackend();
  const path = `cameras/${camera}/patrol.jpg?stop=${stopIndex}`;
  const frames = useFrames(path, plays ? visits : visits.slice(0, LATEST_VISIT_COUNT));
  const renderCaption = (utcMs?: number): JSX.Element => (
    <div class="caption">
      <span class="state">{utcMs === undefined ? frames && "Loading" : "Recorded"}</span>
      {utcMs !== undefined && (plays ? formatClock(utcMs) : `${formatDuration(backend.getUtcMs() - utcMs)} ago`)}
    </div>
  );
  return (
    <FrameLoop
      frames={plays ? frames : (frames?.slice(-1) ?? null)}
      label={`Stop ${stopIndex + 1}`}
      renderCaption={renderCaption}
    >
      {!frames && <Notice title="No recent visit" />}
    </FrameLoop>
  );
}

export function PatrolPanel({ camera, steering }: { camera: number; steering: Steering }): JSX.Element | null {
  const backend = useBackend();
  const [patrol, setPatrol] = useState<Patrol>();
  const [changeCount, setChangeCount] = useState(0);
  const [openIndex, setOpenIndex] = useState<number>();
  const path = `cameras/${camera}/patrol`;
  useEffect(() => {
    let isCurrent = true;
    const stop = backend.startPolling(PATROL_INTERVAL_MS, async () => {
      const reply = await backend.callApi<Patrol>(path);
      if (isCurrent) setPatrol(reply);
    });
    return () => {
      isCurrent = false;
      stop();
    };
  }, [backend, path, changeCount]);
  const isOperator = backend.session.role === "operator";
  if (!patrol || (patrol.stops.length === 0 && !isOperator)) return null;

  const putPatrol = async (stops: Stop[], dwell_s: number): Promise<void> => {
    const poses = stops.map(({ bearing_deg, tilt_deg, field_of_view_deg }) => ({
      bearing_deg,
      tilt_deg,
      field_of_view_deg,
    }));
    const body = { stops: poses, dwell_s, resume_s: patrol.resume_s };
    setPatrol(await backend.callApiWithFailover<Patrol>(path, { method: "PUT", body }));
    setChangeCount((count) => count + 1);
  };
  const changePatrol = (message: string, stops: Stop[], dwellS = patrol.dwell_s): void =>
    void putPatrol(stops, dwellS).then(
      () => showToast(message, () => void putPatrol(patrol.stops, patrol.dwell_s).catch(showError)),
      showError,
    );
  const view = steering.pose && !steering.pose.moving ? steering.pose : undefined;
  const tourAllAround = (first: Stop): void => {
    const length = Math.min(Math.ceil(360 / ((1 - OVERLAP_RATIO) * first.field_of_view_deg)), MAX_STOP_COUNT);
    const stops = Array.from({ length }, (_, index) => ({
      ...first,
      bearing_deg: (first.bearing_deg + (360 * index) / length) % 360,
    }));
    changePatrol(`The patrol has ${length} stops.`, stops);
  };
  const openStop = patrol.stops[openIndex ?? -1];
  return (
    <section class="steering" aria-label="Patrol">
      <h3>Patrol</h3>
      {steering.patrol !== "off" && <p class="muted">{PATROL_TEXTS[steering.patrol]}</p>}
      {!patrol.applied && <p class="muted">Waiting for the camera to confirm the change</p>}
      <div class="patrol-stops">
        {patrol.stops.map((stop, index) => (
          <button
            key={`${index} ${stop.bearing_deg} ${stop.tilt_deg}`}
            aria-label={`Time-lapse of ${formatStop(stop)}`}
            onClick={() => setOpenIndex(index)}
          >
            <StopPicture camera={camera} stopIndex={index} visits={stop.visits} plays={false} />
            <strong>{formatStop(stop)}</strong>
          </button>
        ))}
      </div>
      {isOperator && (
        <div class="actions">
          <button
            disabled={!view || patrol.stops.length >= MAX_STOP_COUNT}
            onClick={() =>
              view &&
              changePatrol(
                `Added the stop ${formatStop(view)}.`,
                [...patrol.stops, view].sort((left, right) => left.bearing_deg - right.bearing_deg),
              )
            }
          >
            Add this view
          </button>
          {patrol.stops.length === 0 ? (
            <button disabled={!view} onClick={() => view && tourAllAround(view)}>
              Tour all around
            </button>
          ) : (
            <>
              <select
                aria-label="Time at each stop"
                value={patrol.dwell_s}
                onChange={(event) =>
                  changePatrol("Changed the time at each stop.", patrol.stops, Number(event.currentTarget.value))
                }
              >
                {[...new Set([...DWELL_CHOICES_S, patrol.dwell_s])].map((seconds) => (
                  <option key={seconds} value={seconds}>
                    {seconds} s each
                  </option>
                ))}
              </select>
              <button onClick={() => changePatrol("Ended the patrol.", [])}>End</button>
            </>
          )}
        </div>
      )}
      {openStop && openIndex !== undefined && (
        <Dialog
          title={`${backend.getCameraName(camera)} at ${formatStop(openStop)}`}
          onClose={() => setOpenIndex(undefined)}
        >
          <div class="stop-time-lapse">
            <StopPicture camera={camera} stopIndex={openIndex} visits={openStop.visits} plays />
          </div>
          {isOperator && (
            <button
              onClick={() => {
                setOpenIndex(undefined);
                changePatrol(
                  `Removed the stop ${formatStop(openStop)}.`,
                  patrol.stops.filter((stop) => stop !== openStop),
                );
              }}
            >
              Remove this stop
            </button>
          )}
        </Dialog>
      )}
    </section>
  );
}
