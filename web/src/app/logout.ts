// Makes a logout known to the browser's other windows, which another gateway may have served.
import { LOGOUT_SCOPE } from "./service_worker_client";

/** These are cookies, because all ports of a host share them, as they share the session cookie. */
export type HostValueName = `ridgeline_${string}`;

/** The longest that browsers accept. */
const COOKIE_LIFETIME_S = 400 * 86_400;
const RELAY_TIMEOUT_MS = 10_000;
export const RELAY_HASH = "#logout";

export function getHostValue(name: HostValueName): string {
  return decodeURIComponent(new RegExp(`(?:^|; )${name}=([^;]*)`).exec(document.cookie)?.[1] ?? "");
}

export function listHostValueNames(prefix: HostValueName): HostValueName[] {
  return (document.cookie.match(new RegExp(`(?<=^|; )${prefix}[^=]*`, "g")) ?? []) as HostValueName[];
}

/** An empty `value` removes the cookie. */
export function setHostValue(name: HostValueName, value: string): void {
  const attributes = `Max-Age=${value ? COOKIE_LIFETIME_S : 0}; Path=/; SameSite=Strict`;
  document.cookie = `${name}=${encodeURIComponent(value)}; ${attributes}${location.protocol === "https:" ? "; Secure" : ""}`;
}

/** Resolves to whether the page at `origin` has confirmed the logout. */
function requestLogout(popup: Window, origin: string, onSessionTokens: (tokens: string[]) => void): Promise<boolean> {
  return new Promise((resolve) => {
    const finish = (isConfirmed: boolean): void => {
      removeEventListener("message", handleMessage);
      resolve(isConfirmed);
    };
    const handleMessage = (event: MessageEvent): void => {
      if (event.source !== popup || event.origin !== origin) return;
      if (event.data === "ready") {
        popup.postMessage("log_out", origin);
        return;
      }
      onSessionTokens((event.data as { sessionTokens?: string[] }).sessionTokens ?? []);
      finish(true);
    };
    addEventListener("message", handleMessage);
    setTimeout(() => finish(false), RELAY_TIMEOUT_MS);
    if (!popup.closed) popup.location.replace(`${origin}${LOGOUT_SCOPE}${RELAY_HASH}`);
  });
}

/**
 * Logs out at the `origins` on other hosts, and returns those that did not confirm it. Only a top-level window reaches
 * another site's cookies and storage, so call this during a click, which may open one. A host's page passes on its
 * sessions' tokens, since its own gateway may be unreachable.
 */
export async function relayLogout(origins: string[], onSessionTokens: (tokens: string[]) => void): Promise<string[]> {
  let pending = origins.filter((origin) => new URL(origin).hostname !== location.hostname);
  const popup = pending.length > 0 ? open("", "_blank", "popup,width=320,height=120") : null;
  if (!popup) return pending;
  for (const origin of [...pending]) {
    if (!pending.includes(origin) || !(await requestLogout(popup, origin, onSessionTokens))) continue;
    pending = pending.filter((other) => new URL(other).hostname !== new URL(origin).hostname);
  }
  popup.close();
  return pending;
}

/** Runs in the window that relayLogout() opens. `logOut` resolves to the tokens of the sessions. */
export function serveLogoutRelay(
  isGateway: (origin: string) => Promise<boolean>,
  logOut: () => Promise<string[]>,
): void {
  const parentWindow = opener as Window | null;
  const handleRequest = async (origin: string): Promise<void> => {
    if (await isGateway(origin)) parentWindow?.postMessage({ sessionTokens: await logOut() }, origin);
  };
  addEventListener("message", ({ origin, data }) => data === "log_out" && void handleRequest(origin));
  parentWindow?.postMessage("ready", "*");
}
