import type { JSX } from "preact";
import { useEffect, useState } from "preact/hooks";
import { ApiError, describeError, sendRequest } from "../app/api";
import { type Backend, useBackend } from "../app/backend";
import { type Footage, formatSpanQuery, getDurationMs, type Span } from "../app/footage";
import { formatDuration } from "../app/time_text";
import { showToast } from "../app/toast";
import { Dialog } from "./dialog";
import { formatRange, parseRange, RangeFields } from "./range_fields";
import { loadFootage } from "./timeline";

const TIME_LAPSE_INTERVALS_S = [2, 10, 60];

function describeFootage({ saved, gaps, unavailable }: Footage): string {
  const formatTotal = (spans: Span[]): string =>
    formatDuration(spans.reduce((sum, span) => sum + getDurationMs(span), 0));
  return [
    saved.length > 0 ? `${formatTotal(saved)} of footage.` : "No footage.",
    gaps.length > 0 ? `${formatTotal(gaps)} missing in ${gaps.length} ${gaps.length === 1 ? "gap" : "gaps"}.` : "",
    unavailable.length > 0 ? `The archive cannot confirm ${formatTotal(unavailable)}.` : "",
  ].join(" ");
}

/** The browser's download manager streams the file to disk, so its size is not limited by memory. */
async function startDownload(
  backend: Backend,
  camera: number,
  range: Span,
  extension: string,
  parameters: Record<string, string | false>,
): Promise<void> {
  const { token, expires } = backend.session;
  const url = new URL(backend.makeUrl(`cameras/${camera}/export.${extension}?${formatSpanQuery(range)}`));
  for (const [name, value] of Object.entries(parameters)) if (value) url.searchParams.set(name, value);
  // A download cannot report an error's message, so a first request checks the status.
  await (await sendRequest(url.href, { token })).body?.cancel();
  const hasCookie = expires !== null && url.origin === location.origin;
  if (!hasCookie) url.searchParams.set("token", token);
  // A link to another gateway is a navigation, which must not replace the console.
  const target = url.origin === location.origin ? "" : "_blank";
  Object.assign(document.createElement("a"), { href: url.href, download: "", target }).click();
}

export function ExportDialog(props: { camera: number; range: Span; onClose: () => void }): JSX.Element {
  const { camera, onClose } = props;
  const backend = useBackend();
  const [rangeText, setRangeText] = useState(formatRange(props.range));
  const [extension, setExtension] = useState("mp4");
  const [timeLapseSeconds, setTimeLapseSeconds] = useState("");
  const [summary, setSummary] = useState("");
  const [failure, setFailure] = useState<unknown>(null);
  const [isBusy, setBusy] = useState(false);
  useEffect(() => {
    setSummary("");
    setFailure(null);
    const range = parseRange(rangeText);
    if (range instanceof Error) return;
    let isCurrent = true;
    void loadFootage(backend, camera, range)
      .then(describeFootage, describeError)
      .then((text) => isCurrent && setSummary(text));
    return () => (isCurrent = false);
  }, [backend, camera, rangeText]);

  const isArchiveIncomplete = failure instanceof ApiError && failure.code === "unavailable";
  const handleSubmit = (event: Event): void => {
    event.preventDefault();
    const range = parseRange(rangeText);
    if (range instanceof Error) {
      setFailure(range);
      return;
    }
    setBusy(true);
    startDownload(backend, camera, range, extension, {
      allow_incomplete: isArchiveIncomplete && "true",
      time_lapse_s: timeLapseSeconds,
    })
      .then(() => {
        showToast("The download has started.");
        onClose();
      }, setFailure)
      .finally(() => setBusy(false));
  };
  return (
    <Dialog title={`Export ${backend.getCameraName(camera)}`} onClose={onClose}>
      <form class="stack" onSubmit={handleSubmit}>
        <RangeFields text={rangeText} onInput={setRangeText} />
        <label>
          Pictures
          <select value={timeLapseSeconds} onChange={(event) => setTimeLapseSeconds(event.currentTarget.value)}>
            <option value="">All, at normal speed</option>
            {TIME_LAPSE_INTERVALS_S.map((seconds) => (
              <option key={seconds} value={seconds}>
                Time-lapse: one every {seconds} s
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
        <button class="primary" disabled={isBusy}>
          {isArchiveIncomplete ? "Download what is available" : `Download ${extension.toUpperCase()}`}
        </button>
      </form>
    </Dialog>
  );
}
