// Makes a logout known to the browser's other windows, which another gateway may have served.

/** These are cookies, because all ports of a host share them, as they share the session cookie. */
export type HostValueName = "ridgeline_logout_id" | "ridgeline_stale_cookie";

/** The longest that browsers accept. */
const COOKIE_LIFETIME_S = 400 * 86_400;
const RELAY_TIMEOUT_MS = 10_000;
export const RELAY_HASH = "#logout";

export function getHostValue(name: HostValueName): string {
  return new RegExp(`(?:^|; )${name}=([^;]*)`).exec(document.cookie)?.[1] ?? "";
}

/** An empty `value` removes the cookie. */
export function setHostValue(name: HostValueName, value: string): void {
  document.cookie = `${name}=${value}; Max-Age=${value ? COOKIE_LIFETIME_S : 0}; Path=/; SameSite=Strict`;
}

/** Resolves to whether the page at `origin` has confirmed the logout. */
function requestLogout(popup: Window, origin: string): Promise<boolean> {
  return new Promise((resolve) => {
    const finish = (isConfirmed: boolean): void => {
      removeEventListener("message", handleMessage);
      resolve(isConfirmed);
    };
    const handleMessage = (event: MessageEvent): void => {
      if (event.source !== popup || event.origin !== origin) return;
      if (event.data === "ready") popup.postMessage("log_out", origin);
      else finish(true);
    };
    addEventListener("message", handleMessage);
    setTimeout(() => finish(false), RELAY_TIMEOUT_MS);
    if (!popup.closed) popup.location.replace(`${origin}/${RELAY_HASH}`);
  });
}

/**
 * Logs out at the `origins` on other hosts, and returns those that did not confirm it. Only a top-level window reaches
 * another site's cookies and storage, so call this during a click, which may open one.
 */
export async function relayLogout(origins: string[]): Promise<string[]> {
  let pending = origins.filter((origin) => new URL(origin).hostname !== location.hostname);
  const popup = pending.length > 0 ? open("", "_blank", "popup,width=320,height=120") : null;
  if (!popup) return pending;
  for (const origin of [...pending]) {
    if (!pending.includes(origin) || !(await requestLogout(popup, origin))) continue;
    pending = pending.filter((other) => new URL(other).hostname !== new URL(origin).hostname);
  }
  popup.close();
  return pending;
}

/** Runs in the window that relayLogout() opens. Only a page from one of `gateways` can request the logout. */
export function serveLogoutRelay(gateways: string[], logOut: () => Promise<void>): void {
  const parentWindow = opener as Window | null;
  addEventListener("message", ({ origin, data }) => {
    if (data !== "log_out" || !gateways.includes(origin)) return;
    void logOut().finally(() => parentWindow?.postMessage("logged_out", origin));
  });
  parentWindow?.postMessage("ready", "*");
}
