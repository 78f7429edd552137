import { computed, type Signal, signal } from "@preact/signals";
import { ApiError, describeError, type RequestOptions, requestJson, sendRequest, type Session } from "./api";
import { getHostValue, relayLogout, setHostValue } from "./logout";
import { installWorkers } from "./service_worker_client";

const SESSION_PATH = "/api/v1/session";
/** Holds a token that was typed or in the address. A password login lives in an HttpOnly cookie. */
const TOKEN_KEY = "ridgeline.token";
/** The value of LOGOUT_KEY when the token was stored. */
const TOKEN_LOGOUT_KEY = "ridgeline.token_logout_id";
/** Present while the cookie must not be used. Only its own gateway can clear or replace it, and that may be down. */
const STALE_COOKIE_KEY = "ridgeline_stale_cookie";
/** Changes at each logout, which tells the other windows. */
const LOGOUT_KEY = "ridgeline_logout_id";
/** The token of the latest password login, only to revoke it while the gateway that can read the cookie is down. */
const SESSION_TOKEN_KEY = "ridgeline.session_token";
const PENDING_LOGOUTS_KEY = "ridgeline.pending_logouts";
const GATEWAYS_KEY = "ridgeline.gateways";
const LOGOUT_POLL_INTERVAL_MS = 200;
const LOGOUT_RETRY_INTERVAL_MS = 2000;
/** The window that requested the logout revokes the session anyway. */
const RELAYED_REVOCATION_TIMEOUT_MS = 2000;
/** A gateway that has not answered a login by then may hang, so the next one is tried beside it. */
const NEXT_GATEWAY_DELAY_MS = 2000;

const loadList = (key: string): string[] => localStorage.getItem(key)?.match(/\S+/g) ?? [];

/** Undefined until the gateway has answered. */
export const session = signal<Session | null | undefined>(undefined);
export const userName = computed(() => session.value?.name);
/** Why the login form is shown. */
export const loginMessage = signal("");
/** The gateways whose windows the latest logout has not reached. */
export const pendingLogoutOrigins = signal(loadList(PENDING_LOGOUTS_KEY));
pendingLogoutOrigins.subscribe((origins) => localStorage.setItem(PENDING_LOGOUTS_KEY, origins.join(" ")));
/** Those that the page's Content-Security-Policy allows; null if unknown. */
export const pageGateways = signal<string[] | null>(null);
/** The value of LOGOUT_KEY when the session started. */
let sessionLogoutId = "";

/** Returns a signal that outlives a view, but that the next user does not inherit. */
export function createUserSignal<T>(initialValue: T): Signal<T> {
  const state = signal(initialValue);
  userName.subscribe(() => (state.value = initialValue));
  return state;
}

export const listOrigins = (gateways: string[]): string[] => [...new Set([location.origin, ...gateways])];
const loadGateways = (): string[] => loadList(GATEWAYS_KEY);
const storeGateways = (gateways: string[]): void => localStorage.setItem(GATEWAYS_KEY, gateways.join(" "));
const isUnreachable = (error: unknown): boolean => error instanceof ApiError && error.code === "unreachable";

interface Login extends Session {
  origin: string;
}

/** Asks the gateways in turn, and returns the first answer. */
function requestSession(options: RequestOptions, origins = listOrigins(loadGateways())): Promise<Login> {
  const [origin = "", ...otherOrigins] = origins;
  const request = requestJson<Session>(origin + SESSION_PATH, options).then((reply) => ({ ...reply, origin }));
  if (otherOrigins.length === 0) return request;
  let fallback: Promise<Login> | undefined;
  const startFallback = (): Promise<Login> => (fallback ??= requestSession(options, otherOrigins));
  return new Promise((resolve, reject) => {
    const timer = setTimeout(() => void startFallback().then(resolve, () => undefined), NEXT_GATEWAY_DELAY_MS);
    request
      .finally(() => clearTimeout(timer))
      .catch((error: unknown) => (isUnreachable(error) ? startFallback() : request))
      .then(resolve, reject);
  });
}

function startSession(next: Session): void {
  storeGateways(next.gateways);
  sessionLogoutId = getHostValue(LOGOUT_KEY);
  pendingLogoutOrigins.value = [];
  if (next.expires !== null) localStorage.setItem(SESSION_TOKEN_KEY, next.token);
  session.value = next;
  // Without them, the login form of another host warns that its logout has not reached this one.
  installWorkers().catch(() => undefined);
}

function loadToken(): string | null {
  const hasLoggedOut = (localStorage.getItem(TOKEN_LOGOUT_KEY) ?? "") !== getHostValue(LOGOUT_KEY);
  if (hasLoggedOut) localStorage.removeItem(TOKEN_KEY);
  return localStorage.getItem(TOKEN_KEY);
}

export const hasSessionCookie = (): boolean => !loadToken() && !getHostValue(STALE_COOKIE_KEY);

export const requestGateways = async (origin = ""): Promise<string[]> =>
  (await requestJson<{ gateways: string[] }>(`${origin}/api/v1/gateways`)).gateways;

export const isGateway = async (origin: string): Promise<boolean> =>
  loadGateways().includes(origin) || (await requestGateways().catch((): string[] => [])).includes(origin);

export async function logInWithPassword(name: string, password: string): Promise<void> {
  const next = await requestSession({ method: "POST", body: { name, password } });
  localStorage.removeItem(TOKEN_KEY);
  setHostValue(STALE_COOKIE_KEY, next.origin === location.origin ? "" : "true");
  startSession(next);
}

export async function logInWithToken(token: string): Promise<void> {
  if (!/^[!-~]+$/.test(token)) throw new ApiError("unauthorized", "a token has only visible ASCII characters");
  startSession(await requestSession({ token }));
  localStorage.setItem(TOKEN_KEY, token);
  localStorage.setItem(TOKEN_LOGOUT_KEY, sessionLogoutId);
}

/** Uses `#token=` in the address, else a stored token, else the cookie. */
export async function restoreSession(): Promise<void> {
  const parameters = new URLSearchParams(location.hash.slice(1));
  const addressToken = parameters.get("token");
  const viewHash = /^#\/.*/.exec(parameters.get("view") ?? "")?.[0] ?? "";
  if (addressToken !== null) history.replaceState(null, "", location.pathname + viewHash);
  const token = addressToken ?? loadToken();
  requestGateways().then(
    (gateways) => {
      storeGateways(gateways);
      pageGateways.value ??= gateways;
    },
    () => undefined,
  );
  try {
    if (token) await logInWithToken(token);
    else if (!getHostValue(STALE_COOKIE_KEY)) startSession(await requestJson<Session>(SESSION_PATH));
    else await sendRequest(SESSION_PATH, { method: "DELETE" }).then(() => endSession(""));
  } catch (error) {
    const isUnauthorized = error instanceof ApiError && error.code === "unauthorized";
    if (isUnauthorized && addressToken === null) localStorage.removeItem(TOKEN_KEY);
    endSession(isUnauthorized && !token ? "" : describeError(error));
  }
}

export function endSession(message: string): void {
  loginMessage.value = message;
  session.value = null;
}

/** Retries until `origin` answers. It leaves the cookie alone, which by then may be the next user's. */
function revokeToken(origin: string, token: string): void {
  sendRequest(origin + SESSION_PATH, { method: "DELETE", token, credentials: "omit" }).catch((error: unknown) => {
    const isRefused = error instanceof ApiError && error.code === "unauthorized";
    if (!isRefused) setTimeout(() => revokeToken(origin, token), LOGOUT_RETRY_INTERVAL_MS);
  });
}

function closeSession(): void {
  const current = session.peek();
  if (!current) return;
  if (current.expires !== null) for (const origin of listOrigins(current.gateways)) revokeToken(origin, current.token);
  history.replaceState(null, "", location.pathname);
  endSession("");
}

function recordLogout(): void {
  localStorage.removeItem(TOKEN_KEY);
  localStorage.removeItem(SESSION_TOKEN_KEY);
  setHostValue(STALE_COOKIE_KEY, "true");
  setHostValue(LOGOUT_KEY, String(Date.now()));
}

/** Call during a click. */
export async function logOutAtOtherHosts(origins: string[]): Promise<void> {
  pendingLogoutOrigins.value = [];
  pendingLogoutOrigins.value = await relayLogout(origins, (token) => {
    for (const origin of listOrigins(loadGateways())) revokeToken(origin, token);
  });
}

/** Takes effect in every window at once, and at each gateway as soon as that is reachable. */
export function logOut(): void {
  const gateways = session.peek()?.gateways ?? [];
  recordLogout();
  closeSession();
  void logOutAtOtherHosts(gateways);
}

/** Ends this host's login for a window of another host, and returns its session's token. */
export async function acceptRelayedLogout(): Promise<string | null> {
  const sessionToken = localStorage.getItem(SESSION_TOKEN_KEY);
  recordLogout();
  const timeout = AbortSignal.timeout(RELAYED_REVOCATION_TIMEOUT_MS);
  await sendRequest(SESSION_PATH, { method: "DELETE", signal: timeout }).catch(() => undefined);
  return sessionToken;
}

/** Ends the session after a logout in another window. */
export function watchLogouts(): void {
  const checkLogout = (): void => {
    if (getHostValue(LOGOUT_KEY) === sessionLogoutId) return;
    sessionLogoutId = getHostValue(LOGOUT_KEY);
    loadToken();
    closeSession();
  };
  setInterval(checkLogout, LOGOUT_POLL_INTERVAL_MS);
  // Timers are throttled in a hidden tab.
  document.addEventListener("visibilitychange", checkLogout);
}
