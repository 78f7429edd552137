import type { JSX } from "preact";
import { useEffect, useState } from "preact/hooks";
import { describeError, hasErrorCode } from "../app/api";
import { useBackend } from "../app/backend";
import { downloadExport } from "../app/download";
import { describeFootage, type Span } from "../app/footage";
import { useIsMounted } from "../app/hooks";
import { session } from "../app/session";
import { setToast, type Toast } from "../app/toast";
import { Dialog } from "./dialog";
import { formatRange, parseRange, RangeFields } from "./range_fields";
import { loadFootage } from "./timeline";

const TIME_LAPSE_INTERVALS_S = [2, 10, 60];

export function ExportDialog(props: { camera: number; range: Span; onClose: () => void }): JSX.Element {
  const { camera, onClose } = props;
  const backend = useBackend();
  const [rangeText, setRangeText] = useState(formatRange(props.range));
  const [extension, setExtension] = useState("mp4");
  const [timeLapseSeconds, setTimeLapseSeconds] = useState("");
  const [summary, setSummary] = useState("");
  const [failure, setFailure] = useState<unknown>(null);
  /** The downloaded fraction; null without a download. */
  const [progress, setProgress] = useState<number | null>(null);
  const isOpen = useIsMounted();
  const name = backend.getCameraName(camera);
  useEffect(() => {
    setSummary("");
    setFailure(null);
    const range = parseRange(rangeText, props.range.beginUtcMs, backend.getUtcMs());
    if (range instanceof Error) return;
    let isCurrent = true;
    const nowUtcMs = backend.getUtcMs();
    void loadFootage(backend, camera, range, { ...range, endUtcMs: Math.min(range.endUtcMs, nowUtcMs) })
      .then((footage) => describeFootage(footage, range.endUtcMs - Math.max(range.beginUtcMs, nowUtcMs)), describeError)
      .then((text) => isCurrent && setSummary(text));
    return () => (isCurrent = false);
  }, [backend, camera, rangeText, props.range]);

  const isArchiveIncomplete = hasErrorCode(failure, "unavailable");
  const handleSubmit = (event: Event): void => {
    event.preventDefault();
    const range = parseRange(rangeText, props.range.beginUtcMs, backend.getUtcMs());
    if (range instanceof Error) {
      setFailure(range);
      return;
    }
    setFailure(null);
    setProgress(0);
    const request = { camera, range, extension, allowsIncomplete: isArchiveIncomplete, timeLapseSeconds };
    // The download continues if the dialog is closed.
    const handleSuccess = (result: Toast): void => {
      setToast(result);
      if (isOpen.current) onClose();
    };
    const handleFailure = (error: unknown): void => {
      if (isOpen.current) setFailure(error);
      else if (session.peek() === backend.session) alert(`The export of ${name} failed. ${describeError(error)}`);
    };
    downloadExport(backend, request, setProgress)
      .then(handleSuccess, handleFailure)
      .finally(() => setProgress(null));
  };
  return (
    <Dialog title={`Export ${name}`} onClose={onClose}>
      <form class="stack" onSubmit={handleSubmit}>
        <RangeFields text={rangeText} onInput={setRangeText} />
        <label>
          Pictures
          <select value={timeLapseSeconds} onChange={(event) => setTimeLapseSeconds(event.currentTarget.value)}>
            <option value="">All, at normal speed</option>
            {TIME_LAPSE_INTERVALS_S.map((seconds) => (
              <option key={seconds} value={seconds}>
                Time-lapse: a keyframe about every {seconds} s
              </option>
            ))}
          </select>
        </label>
        <label>
          File
          <select value={extension} onChange={(event) => setExtension(event.currentTarget.value)}>
            <option value="mp4">MP4</option>
            <option value="zip">Evidence: ZIP with MP4, hashes and gaps</option>
          </select>
        </label>
        <p class={failure ? "error" : "muted"} role="status">
          {failure ? describeError(failure) : summary}
        </p>
        {progress !== null && <progress aria-label="Download" value={progress || undefined} />}
        <button class="primary" disabled={progress !== null}>
          {isArchiveIncomplete ? "Download what is available" : `Download ${extension.toUpperCase()}`}
        </button>
      </form>
    </Dialog>
  );
}
