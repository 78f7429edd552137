// Serves the two scopes of app/service_worker_client.ts. It never controls the console's own page.
import { DOWNLOAD_SCOPE, type DownloadOffer } from "./app/service_worker_client";

/** The DOM's type library lacks FetchEvent, and excludes the library that has it. */
interface FetchEvent extends Event {
  request: Request;
  respondWith(response: Response | Promise<Response>): void;
}

/** By path. */
const offers = new Map<string, DownloadOffer>();

function serveDownload(path: string): Response {
  const offer = offers.get(path);
  if (!offer) return new Response("");
  offers.delete(path);
  return new Response(offer.content, {
    headers: {
      "Content-Type": "application/octet-stream",
      "Content-Disposition": `attachment; filename="${offer.name}"`,
    },
  });
}

async function serveCachedFile(request: Request): Promise<Response> {
  return (await caches.match(request, { ignoreSearch: true, ignoreVary: true })) ?? fetch(request);
}

// A message without an offer only keeps the worker running.
addEventListener("message", ({ data, ports }: MessageEvent<DownloadOffer | null>) => {
  if (data) offers.set(data.path, data);
  ports[0]?.postMessage(null);
});

addEventListener("fetch", (event) => {
  const { request } = event as FetchEvent;
  const { pathname } = new URL(request.url);
  (event as FetchEvent).respondWith(
    pathname.startsWith(DOWNLOAD_SCOPE) ? serveDownload(pathname) : serveCachedFile(request),
  );
});
