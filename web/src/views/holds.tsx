// Incident holds, which keep footage beyond the archive's retention and quota.
import type { JSX } from "preact";
import { useEffect, useState } from "preact/hooks";
import { describeError, hasErrorCode, type Hold } from "../app/api";
import { useBackend } from "../app/backend";
import { getDurationMs, parseSpan, type Span } from "../app/footage";
import { useIsMounted } from "../app/hooks";
import { formatRoute } from "../app/route";
import { session } from "../app/session";
import { formatDuration, formatTime } from "../app/time_text";
import { showError, showToast } from "../app/toast";
import { wall } from "../app/wall";
import { Dialog } from "./dialog";
import { formatRange, parseRange, RangeFields } from "./range_fields";

const HOLDS_INTERVAL_MS = 15_000;

export function useHolds(camera: number): { holds: Hold[]; holdsError: string; reloadHolds: () => void } {
  const backend = useBackend();
  const [holds, setHolds] = useState<Hold[]>([]);
  const [holdsError, setHoldsError] = useState("");
  const [changeCount, setChangeCount] = useState(0);
  useEffect(() => {
    const load = async (): Promise<void> => {
      try {
        setHolds((await backend.callApiWithFailover<{ holds: Hold[] }>("holds")).holds);
        setHoldsError("");
      } catch (error) {
        setHoldsError(describeError(error));
        throw error;
      }
    };
    return backend.startPolling(HOLDS_INTERVAL_MS, load);
  }, [backend, changeCount]);
  return {
    holds: holds.filter((hold) => hold.cameras.includes(camera)),
    holdsError,
    reloadHolds: () => setChangeCount((count) => count + 1),
  };
}

const formatCameraCount = (count: number): string => `${count} ${count === 1 ? "camera" : "cameras"}`;

export function HoldList(props: {
  camera: number;
  holds: Hold[];
  error: string;
  onChange: () => void;
}): JSX.Element | null {
  const { camera, holds, error, onChange } = props;
  const backend = useBackend();
  // Expired footage is deleted at once, so a release cannot be undone.
  const releaseHold = ({ id, name, cameras }: Hold): void => {
    if (!confirm(`Release "${name}" for ${formatCameraCount(cameras.length)}? Its footage may be deleted at once.`))
      return;
    backend
      .callApiWithFailover(`holds/${encodeURIComponent(id)}`, { method: "DELETE" })
      .then(() => showToast(`Released the hold "${name}".`))
      // Someone else has released an unknown hold.
      .catch((failure: unknown) => !hasErrorCode(failure, "unknown_hold") && showError(failure))
      .finally(onChange);
  };
  if (holds.length === 0 && !error) return null;
  return (
    <section>
      <h3>Holds</h3>
      {error && <p class="error">Holds may be missing here. {error}</p>}
      {holds.map((hold) => {
        const span = parseSpan(hold);
        return (
          <div key={hold.id} class="group hold">
            <a class="row" href={formatRoute({ view: "camera", camera, atUtcMs: span.beginUtcMs })}>
              <span class="name">
                {hold.name}
                <br />
                <span class="muted">
                  {formatTime(span.beginUtcMs)}, {formatDuration(getDurationMs(span))}
                </span>
              </span>
            </a>
            {backend.session.role === "operator" && (
              <button class="quiet" onClick={() => releaseHold(hold)}>
                Release
              </button>
            )}
          </div>
        );
      })}
    </section>
  );
}

interface DialogProps {
  camera: number;
  range: Span;
  onChange: () => void;
  onClose: () => void;
}

export function HoldDialog({ camera, range: initialRange, onChange, onClose }: DialogProps): JSX.Element {
  const backend = useBackend();
  const [name, setName] = useState("");
  const [rangeText, setRangeText] = useState(formatRange(initialRange));
  const [includesWall, setIncludesWall] = useState(false);
  const [message, setMessage] = useState("");
  const [isBusy, setBusy] = useState(false);
  const isOpen = useIsMounted();
  // With it, a repeat of the same fields gives the same hold.
  const [request_id] = useState(() => crypto.getRandomValues(new Uint32Array(4)).join());
  const otherCameras = (wall.value ?? []).filter((id) => id !== camera);

  const createHold = async (): Promise<void> => {
    const range = parseRange(rangeText, initialRange.beginUtcMs, backend.getUtcMs());
    if (range instanceof Error) throw range;
    const cameras = includesWall ? [camera, ...otherCameras] : [camera];
    const [begin, end] = [range.beginUtcMs, range.endUtcMs].map((utcMs) => new Date(utcMs).toISOString());
    await backend.callApiWithFailover("holds", {
      method: "POST",
      body: { name: name.trim(), cameras, begin, end, request_id },
    });
    showToast(`Holding ${formatDuration(getDurationMs(range))} of ${formatCameraCount(cameras.length)}.`);
    onChange();
    if (isOpen.current) onClose();
  };
  const handleFailure = (error: unknown): void => {
    if (isOpen.current) setMessage(describeError(error).replace(/^Name\b/, "Incident"));
    else if (session.peek() === backend.session)
      alert(`The hold "${name.trim()}" is not confirmed. ${describeError(error)}`);
  };
  const handleSubmit = (event: Event): void => {
    event.preventDefault();
    setBusy(true);
    createHold()
      .catch(handleFailure)
      .finally(() => setBusy(false));
  };
  return (
    <Dialog title={`Hold ${backend.getCameraName(camera)}`} onClose={onClose}>
      <form class="stack" onSubmit={handleSubmit}>
        <label>
          Incident <input required value={name} onInput={(event) => setName(event.currentTarget.value)} />
        </label>
        <RangeFields text={rangeText} onInput={setRangeText} />
        {otherCameras.length > 0 && (
          <label class="checkbox">
            <input type="checkbox" checked={includesWall} onChange={() => setIncludesWall(!includesWall)} />
            Also the other {formatCameraCount(otherCameras.length)} on the wall
          </label>
        )}
        <p class={message ? "error" : "muted"} role="status">
          {message ||
            "The archive keeps this footage until an operator releases the hold. The end may be in the future."}
        </p>
        <button class="primary" disabled={isBusy}>
          Hold footage
        </button>
      </form>
    </Dialog>
  );
}
