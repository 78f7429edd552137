// A page may contact only the gateways that were listed when it was loaded, and only while its own origin is listed.
// It therefore loads itself again after a gateway is added, or after its own is removed.
import { steeredCamera } from "../steering/commands";
import { hasErrorCode } from "./api";
import type { Backend } from "./backend";
import { bearings, isBearingMode } from "./bearing_set";
import { isDownloading } from "./download";
import { hasSessionCookie, pageGateways, requestGateways, session } from "./session";

const POLL_INTERVAL_MS = 5000;

async function isPageOutdated(origin: string, knownGateways: string[]): Promise<boolean> {
  const findNewGateway = async (): Promise<boolean> =>
    (await requestGateways(origin)).some((gateway) => !knownGateways.includes(gateway));
  if (origin === location.origin) return findNewGateway();
  // To a script, a refused origin looks like an unreachable gateway, except that a request without CORS succeeds.
  const probeGateway = async (error: unknown): Promise<true> => {
    if (!hasErrorCode(error, "unreachable")) throw error;
    await fetch(`${origin}/healthz`, {
      mode: "no-cors",
      cache: "no-store",
      signal: AbortSignal.timeout(POLL_INTERVAL_MS),
    });
    return true;
  };
  // The gateway may have come back between the first request and its probe.
  return findNewGateway().catch(async (error: unknown) => {
    await probeGateway(error);
    return findNewGateway().catch(probeGateway);
  });
}

function isUserBusy(): boolean {
  return isDownloading() || steeredCamera.peek() !== null || document.querySelector("dialog[open]") !== null;
}

function reloadPage(origin: string, token: string): void {
  const isOwnOrigin = origin === location.origin;
  const hash = `#${new URLSearchParams({ token, view: location.hash })}`;
  if (isOwnOrigin && !hasSessionCookie()) history.replaceState(null, "", hash);
  if (isOwnOrigin) location.reload();
  else location.replace(`${origin}/${hash}`);
}

/** Returns a function that stops. */
export function watchGatewayList(backend: Backend): () => void {
  return backend.startPolling(POLL_INTERVAL_MS, async () => {
    const origin = backend.origin.peek();
    const isOutdated = await isPageOutdated(origin, pageGateways.peek() ?? backend.session.gateways);
    const isLocating = isBearingMode.peek() && bearings.peek().length > 0;
    if (isOutdated && !isUserBusy() && !isLocating && session.peek() === backend.session) {
      reloadPage(origin, backend.session.token);
    }
  });
}
