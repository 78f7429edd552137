// Saves an export as a file that holds its whole range, or reports why it could not.
import { ApiError, requestJson, sendRequest } from "./api";
import type { Backend } from "./backend";
import { formatSpanQuery, getDurationMs, type Span } from "./footage";
import { hasSessionCookie, session } from "./session";

/** The browser's storage may not hold a larger file, so its download manager streams that to disk. */
const MAX_BUFFERED_BYTES = 1 << 30;
/** Without a byte from the gateway. */
const IDLE_TIMEOUT_MS = 60_000;
/** The gateway reads the whole range for a manifest, at least this much faster than real time. */
const MIN_READ_SPEED = 10;
const OBJECT_URL_LIFETIME_MS = 60_000;

export interface ExportRequest {
  camera: number;
  range: Span;
  extension: string;
  allowsIncomplete: boolean;
  /** Empty for all pictures. */
  timeLapseSeconds: string;
}

let activeCount = 0;
export const isDownloading = (): boolean => activeCount > 0;

function makeExportUrl(backend: Backend, request: ExportRequest, extension: string): URL {
  const url = new URL(
    backend.makeUrl(`cameras/${request.camera}/export.${extension}?${formatSpanQuery(request.range)}`),
  );
  if (request.allowsIncomplete) url.searchParams.set("allow_incomplete", "true");
  if (request.timeLapseSeconds) url.searchParams.set("time_lapse_s", request.timeLapseSeconds);
  return url;
}

const clickLink = (properties: Partial<HTMLAnchorElement>): void =>
  Object.assign(document.createElement("a"), properties).click();

async function fetchFile(url: URL, token: string, onProgress: (sizeBytes: number) => void): Promise<File> {
  const controller = new AbortController();
  const startTimer = (): ReturnType<typeof setTimeout> => setTimeout(() => controller.abort(), IDLE_TIMEOUT_MS);
  let timer = startTimer();
  let sizeBytes = 0;
  const counter = new TransformStream<Uint8Array, Uint8Array>({
    transform(chunk, output) {
      clearTimeout(timer);
      timer = startTimer();
      onProgress((sizeBytes += chunk.length));
      output.enqueue(chunk);
    },
  });
  try {
    const response = await sendRequest(url.href, { token, signal: controller.signal });
    const content = await new Response(response.body?.pipeThrough(counter)).blob().catch(() => {
      throw new ApiError("interrupted", "the download was interrupted, so no file is saved");
    });
    const name = /filename="(.*)"/.exec(response.headers.get("Content-Disposition") ?? "")?.[1];
    return new File([content], name ?? url.pathname.replace(/.*\//, ""));
  } finally {
    clearTimeout(timer);
  }
}

async function saveExport(
  backend: Backend,
  request: ExportRequest,
  onProgress: (fraction: number) => void,
): Promise<string> {
  const { token } = backend.session;
  const signal = AbortSignal.timeout(Math.ceil(IDLE_TIMEOUT_MS + getDurationMs(request.range) / MIN_READ_SPEED));
  const manifestUrl = makeExportUrl(backend, request, "json").href;
  const { parts = [] } = await requestJson<{ parts?: { bytes: number }[] }>(manifestUrl, { token, signal });
  const totalBytes = parts.reduce((sum, part) => sum + part.bytes, 0);
  // An MP4 file ends at a change of format, and a browser may block all but the first of several downloads.
  const url = makeExportUrl(backend, request, parts.length > 1 ? "zip" : request.extension);
  const notes = [
    parts.length > 1 ? ` The range needs ${parts.length} MP4 files, which are in one ZIP file.` : "",
    request.allowsIncomplete ? " It may lack footage, since too few archive nodes answered." : "",
  ].join("");
  const file =
    totalBytes > MAX_BUFFERED_BYTES
      ? null
      : await fetchFile(url, token, (sizeBytes) => onProgress(Math.min(1, sizeBytes / totalBytes)));
  if (session.peek() !== backend.session) throw new ApiError("unauthorized", "the session has ended");
  if (!file) {
    const isOwnOrigin = url.origin === location.origin;
    if (!isOwnOrigin || !hasSessionCookie()) url.searchParams.set("token", token);
    // A link to another gateway is a navigation, which must not replace the console.
    clickLink({ href: url.href, download: "", target: isOwnOrigin ? "" : "_blank" });
    return `The download has started. The browser's download list shows whether it completes.${notes}`;
  }
  const name = request.allowsIncomplete ? file.name.replace(/(?=\.\w+$)/, "-incomplete") : file.name;
  const href = URL.createObjectURL(file);
  clickLink({ href, download: name });
  setTimeout(() => URL.revokeObjectURL(href), OBJECT_URL_LIFETIME_MS);
  return `Downloaded ${name}.${notes}`;
}

/** Returns a message for the user. The browser asks before it leaves the page meanwhile. */
export async function downloadExport(...parameters: Parameters<typeof saveExport>): Promise<string> {
  const confirmUnload = (event: Event): void => event.preventDefault();
  addEventListener("beforeunload", confirmUnload);
  ++activeCount;
  try {
    return await saveExport(...parameters);
  } finally {
    --activeCount;
    removeEventListener("beforeunload", confirmUnload);
  }
}
