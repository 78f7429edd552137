// The page's side of service_worker.ts. A browser refuses the worker unless it trusts the gateway's certificate.

/** The worker serves this page from a cache, so that it runs while its gateway is unreachable. */
export const LOGOUT_SCOPE = "/?logout";
/** The worker answers these paths with the streams that a page has offered. */
export const DOWNLOAD_SCOPE = "/download/";
const LOGOUT_FILES = ["/", "/main.js", "/main.css"];
/** A browser stops a worker after 30 s without an event. */
const KEEPALIVE_INTERVAL_MS = 10_000;
/** The download has begun long before. */
const FRAME_LIFETIME_MS = 60_000;

export interface DownloadOffer {
  path: string;
  name: string;
  content: ReadableStream<Uint8Array>;
}

async function startWorker(scope: string): Promise<ServiceWorker> {
  // register() waits for any update check, which hangs while the page's own gateway is unreachable.
  const registration =
    (await navigator.serviceWorker.getRegistration(scope)) ??
    (await navigator.serviceWorker.register("/service_worker.js", { scope }));
  const worker = registration.active ?? registration.waiting ?? registration.installing;
  while (worker?.state !== "activated") {
    if (!worker || worker.state === "redundant") throw new Error("the service worker has not started");
    await new Promise((resolve) => worker.addEventListener("statechange", resolve, { once: true }));
  }
  return worker;
}

/** Both scopes must work while the page's own gateway is unreachable. */
export async function installWorkers(): Promise<void> {
  await startWorker(DOWNLOAD_SCOPE);
  await (await caches.open("logout")).addAll(LOGOUT_FILES);
  await startWorker(LOGOUT_SCOPE);
}

/** Resolves to null if the browser refuses it. */
export const startDownloadWorker = (): Promise<ServiceWorker | null> => startWorker(DOWNLOAD_SCOPE).catch(() => null);

const createFrame = (src: string): HTMLIFrameElement =>
  Object.assign(document.createElement("iframe"), { hidden: true, src });

/** Passes `content` to the browser's download manager. If `content` fails, so do that download and this call. */
export async function saveStream(
  worker: ServiceWorker,
  name: string,
  content: ReadableStream<Uint8Array>,
  signal: AbortSignal,
): Promise<void> {
  const { readable, writable } = new TransformStream<Uint8Array, Uint8Array>();
  const offer: DownloadOffer = { path: DOWNLOAD_SCOPE + crypto.randomUUID(), name, content: readable };
  const { port1, port2 } = new MessageChannel();
  const frame = createFrame(offer.path);
  // After an upgrade, the browser replaces a worker that controls no page within 5 minutes, which ends its downloads.
  const controlledFrame = document.body.appendChild(createFrame(DOWNLOAD_SCOPE));
  const hasStarted = new Promise((resolve) => (port1.onmessage = resolve)).then(() => document.body.append(frame));
  // A pipe ignores an abort while a write is blocked.
  const aborted = new Promise((_, reject) => signal.addEventListener("abort", () => reject(new Error("aborted"))));
  worker.postMessage(offer, [readable, port2]);
  const timer = setInterval(() => worker.postMessage(null), KEEPALIVE_INTERVAL_MS);
  try {
    await Promise.race([Promise.all([hasStarted, content.pipeTo(writable, { signal })]), aborted]);
  } finally {
    clearInterval(timer);
    setTimeout(() => [frame, controlledFrame].forEach((element) => element.remove()), FRAME_LIFETIME_MS);
  }
}
