// Saves an export as a file that holds its whole range, or reports why it could not.
import { ApiError, hasErrorCode, requestJson, sendRequest } from "./api";
import type { Backend } from "./backend";
import { formatSpanQuery, getDurationMs, type Span } from "./footage";
import { saveStream, startDownloadWorker } from "./service_worker_client";
import { hasSessionCookie, session } from "./session";
import type { Toast } from "./toast";

/** The browser's storage may not hold a larger file, so that is streamed to disk where possible. */
const MAX_BUFFERED_BYTES = 1 << 30;
/** Without a byte from the gateway. */
const IDLE_TIMEOUT_MS = 60_000;
/** The gateway reads the whole range for a manifest, at least this much faster than real time. */
const MIN_READ_SPEED = 10;
const OBJECT_URL_LIFETIME_MS = 60_000;
/** A browser opens six connections to a gateway, for all windows together, and the other requests need some. */
const MAX_EXPORT_COUNT = 3;

export interface ExportRequest {
  camera: number;
  range: Span;
  extension: string;
  allowsIncomplete: boolean;
  /** Empty for all pictures. */
  timeLapseSeconds: string;
}

interface ExportManifest {
  parts?: { bytes: number }[];
  estimated_dates?: unknown[];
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

/** Returns false if the browser's storage cannot hold `content`. */
async function saveWholeFile(name: string, content: ReadableStream<Uint8Array>, signal: AbortSignal): Promise<boolean> {
  const { readable, writable } = new TransformStream<Uint8Array, Uint8Array>();
  // The browser reports a failure of `content` and of its storage alike.
  const contentFailure = new Promise<never>((_, reject) => {
    const output = writable.getWriter();
    const sink: UnderlyingSink<Uint8Array> = {
      write: (chunk) => output.write(chunk),
      close: () => output.close(),
      abort(error: Error) {
        reject(error);
        return output.abort(error);
      },
    };
    content.pipeTo(new WritableStream(sink)).catch(() => undefined);
  });
  const file = await Promise.race([contentFailure, new Response(readable).blob().catch(() => null)]);
  signal.throwIfAborted();
  if (!file) return false;
  const href = URL.createObjectURL(file);
  clickLink({ href, download: name });
  setTimeout(() => URL.revokeObjectURL(href), OBJECT_URL_LIFETIME_MS);
  return true;
}

/** The download manager takes a file of any size, but names it itself and tells the page no outcome. */
function startLinkDownload(url: URL, token: string, notes: string): Toast {
  const isOwnOrigin = url.origin === location.origin;
  if (!isOwnOrigin || !hasSessionCookie()) url.searchParams.set("token", token);
  // A link to another gateway is a navigation, which needs a new window. A browser opens one only during a click.
  if (!isOwnOrigin)
    return { text: `The export is too large for this page, and is not saved yet.${notes}`, link: url.href };
  clickLink({ href: url.href, download: "" });
  return { text: `The download has started. The browser's download list shows whether it completes.${notes}` };
}

/** Returns the file's name, or null if the browser's storage cannot hold it. A logout ends the download. */
async function downloadFile(
  backend: Backend,
  url: URL,
  isLarge: boolean,
  onProgress: (sizeBytes: number) => void,
): Promise<string | null> {
  const worker = isLarge ? await startDownloadWorker() : null;
  const controller = new AbortController();
  const { signal } = controller;
  const unsubscribe = session.subscribe((current) => current !== backend.session && controller.abort());
  // The download manager would wait for the rest for ever.
  addEventListener("pagehide", () => controller.abort(), { signal });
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
    flush: () => clearTimeout(timer),
  });
  try {
    const response = await sendRequest(url.href, { token: backend.session.token, signal }).finally(
      backend.abortOnFailover(controller),
    );
    const givenName = /filename="(.*)"/.exec(response.headers.get("Content-Disposition") ?? "")?.[1];
    const suffix = url.searchParams.has("allow_incomplete") ? "-incomplete" : "";
    const name = (givenName ?? url.pathname.replace(/.*\//, "")).replace(/(?=\.\w+$)/, suffix);
    const content = (response.body ?? new Blob().stream()).pipeThrough(counter);
    const saving = worker
      ? saveStream(worker, name, content, signal).then(() => true)
      : saveWholeFile(name, content, signal);
    const isSaved = await saving.catch(() => {
      throw new ApiError("interrupted", "the download was interrupted, so no file is saved");
    });
    return isSaved ? name : null;
  } finally {
    clearTimeout(timer);
    unsubscribe();
    controller.abort();
  }
}

async function loadManifest(backend: Backend, request: ExportRequest): Promise<ExportManifest> {
  const controller = new AbortController();
  const unsubscribe = backend.abortOnFailover(controller);
  const timer = setTimeout(() => controller.abort(), IDLE_TIMEOUT_MS + getDurationMs(request.range) / MIN_READ_SPEED);
  try {
    const options = { token: backend.session.token, signal: controller.signal };
    return await requestJson<ExportManifest>(makeExportUrl(backend, request, "json").href, options);
  } finally {
    unsubscribe();
    clearTimeout(timer);
  }
}

async function saveExport(
  backend: Backend,
  request: ExportRequest,
  onProgress: (fraction: number) => void,
): Promise<Toast> {
  const { token } = backend.session;
  const manifest = await loadManifest(backend, request);
  const { parts = [] } = manifest;
  const totalBytes = parts.reduce((sum, part) => sum + part.bytes, 0);
  // An MP4 file ends at a change of format, and a browser may block all but the first of several downloads.
  const url = makeExportUrl(backend, request, parts.length > 1 ? "zip" : request.extension);
  const notes = [
    parts.length > 1 ? ` The range needs ${parts.length} MP4 files, which are in one ZIP file.` : "",
    request.allowsIncomplete ? " It may lack footage, since too few archive nodes answered." : "",
    manifest.estimated_dates?.length ? " It has estimated times, which a ZIP export's manifest lists." : "",
  ].join("");
  const name = await downloadFile(backend, url, totalBytes > MAX_BUFFERED_BYTES, (sizeBytes) =>
    onProgress(Math.min(1, sizeBytes / totalBytes)),
  );
  return name === null ? startLinkDownload(url, token, notes) : { text: `Downloaded ${name}.${notes}` };
}

/** Until the first byte of the file, an export can start again at the next gateway. */
async function saveExportWithFailover(...parameters: Parameters<typeof saveExport>): Promise<Toast> {
  const [{ origin }] = parameters;
  for (;;) {
    const startOrigin = origin.peek();
    try {
      return await saveExport(...parameters);
    } catch (error) {
      if (origin.peek() === startOrigin || hasErrorCode(error, "interrupted")) throw error;
    }
  }
}

/** Calls `save` with the first free one of MAX_EXPORT_COUNT locks. Only secure pages have locks. */
function runWithExportLock(save: () => Promise<Toast>): Promise<Toast> {
  if (!isSecureContext) return save();
  const otherRequests = new AbortController();
  const { signal } = otherRequests;
  return new Promise((resolve, reject) => {
    const handleGrant = (): Promise<void> | undefined => {
      if (signal.aborted) return;
      otherRequests.abort();
      return save().then(resolve, reject);
    };
    for (let index = 0; index < MAX_EXPORT_COUNT; ++index) {
      navigator.locks
        .request(`ridgeline.export.${index}`, { signal }, handleGrant)
        .catch(() => signal.aborted || reject(new Error("the browser refused a lock for the export")));
    }
  });
}

/** Returns a message for the user. The browser asks before it leaves the page meanwhile. */
export async function downloadExport(...parameters: Parameters<typeof saveExport>): Promise<Toast> {
  const confirmUnload = (event: Event): void => event.preventDefault();
  addEventListener("beforeunload", confirmUnload);
  ++activeCount;
  try {
    return await runWithExportLock(() => saveExportWithFailover(...parameters));
  } finally {
    --activeCount;
    removeEventListener("beforeunload", confirmUnload);
  }
}
