import { computed, type Signal, signal } from "@preact/signals";
import {
  ApiError,
  describeError,
  hasErrorCode,
  type RequestOptions,
  requestJson,
  sendRequest,
  type Session,
} from "./api";
import {
  endingSessions,
  getLogoutId,
  loadApiToken,
  openSessions,
  recordLogout,
  removeApiToken,
  storeApiToken,
} from "./credentials";
import { getHostValue, relayLogout, setHostValue } from "./logout";
import { installWorkers } from "./service_worker_client";

const SESSION_PATH = "/api/v1/session";
/** Present while the cookie must not be used. Only its own gateway can clear or replace it, and that may be down. */
const STALE_COOKIE_KEY = "ridgeline_stale_cookie";
const PENDING_LOGOUTS_KEY = "ridgeline.pending_logouts";
const GATEWAYS_KEY = "ridgeline.gateways";
const LOGOUT_POLL_INTERVAL_MS = 200;
const LOGOUT_RETRY_INTERVAL_MS = 2000;
/** The window that requested the logout revokes the session anyway. */
const RELAYED_REVOCATION_TIMEOUT_MS = 2000;
/** How long a logout waits for the requests that need the session. */
const CLEANUP_TIMEOUT_MS = 2000;
const VERIFICATION_INTERVAL_MS = 2000;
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
/** getLogoutId() when the session started. */
let sessionLogoutId = "";
/** Requests to make before a logout revokes the session. */
export const logoutCleanups = new Set<() => Promise<unknown>>();

/** Returns a signal that outlives a view, but that the next user does not inherit. */
export function createUserSignal<T>(initialValue: T): Signal<T> {
  const state = signal(initialValue);
  userName.subscribe(() => (state.value = initialValue));
  return state;
}

export const listOrigins = (gateways: string[]): string[] => [...new Set([location.origin, ...gateways])];
const loadGateways = (): string[] => loadList(GATEWAYS_KEY);
const storeGateways = (gateways: string[]): void => localStorage.setItem(GATEWAYS_KEY, gateways.join(" "));
const isUnavailable = (error: unknown): boolean =>
  hasErrorCode(error, "unreachable") || hasErrorCode(error, "session_unverified");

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
      .catch((error: unknown) => (isUnavailable(error) ? startFallback() : request))
      // An answer says more than another gateway's silence.
      .catch((error: unknown) => (hasErrorCode(error, "unreachable") ? request : Promise.reject(error as Error)))
      .then(resolve, reject);
  });
}

function startSession(next: Session): void {
  storeGateways(next.gateways);
  sessionLogoutId = getLogoutId();
  pendingLogoutOrigins.value = [];
  if (next.expires !== null) revokeTokens(openSessions.addToken(next.token));
  session.value = next;
  // Without them, the login form of another host warns that its logout has not reached this one.
  installWorkers().catch(() => undefined);
}

export const hasSessionCookie = (): boolean => !loadApiToken() && !getHostValue(STALE_COOKIE_KEY);

export const requestGateways = async (origin = ""): Promise<string[]> =>
  (await requestJson<{ gateways: string[] }>(`${origin}/api/v1/gateways`)).gateways;

export const isGateway = async (origin: string): Promise<boolean> =>
  loadGateways().includes(origin) || (await requestGateways().catch((): string[] => [])).includes(origin);

export async function logInWithPassword(name: string, password: string): Promise<void> {
  const next = await requestSession({ method: "POST", body: { name, password } });
  removeApiToken();
  setHostValue(STALE_COOKIE_KEY, next.origin === location.origin ? "" : "true");
  startSession(next);
}

export async function logInWithToken(token: string): Promise<void> {
  if (!/^[!-~]+$/.test(token)) throw new ApiError("unauthorized", "a token has only visible ASCII characters");
  const next = await requestSession({ token });
  if (next.expires === null) {
    storeApiToken(token);
  } else {
    removeApiToken();
    setHostValue(STALE_COOKIE_KEY, "true");
  }
  startSession(next);
}

/** Uses `#token=` in the address, else a stored token, else the cookie. */
export async function restoreSession(): Promise<void> {
  const parameters = new URLSearchParams(location.hash.slice(1));
  const addressToken = parameters.get("token");
  const viewHash = /^#\/.*/.exec(parameters.get("view") ?? "")?.[0] ?? "";
  if (addressToken !== null) history.replaceState(null, "", location.pathname + viewHash);
  const isCookieStale = getHostValue(STALE_COOKIE_KEY) !== "";
  const token = addressToken ?? (loadApiToken() || (isCookieStale ? openSessions.tokens.at(-1) : ""));
  revokeTokens(endingSessions.tokens);
  requestGateways().then(
    (gateways) => {
      storeGateways(gateways);
      pageGateways.value ??= gateways;
    },
    () => undefined,
  );
  try {
    if (token) await logInWithToken(token);
    else if (!isCookieStale) startSession(await requestJson<Session>(SESSION_PATH));
    else await sendRequest(SESSION_PATH, { method: "DELETE" }).then(() => endSession(""));
  } catch (error) {
    const isUnauthorized = hasErrorCode(error, "unauthorized");
    if (isUnauthorized && addressToken === null) removeApiToken();
    if (isUnauthorized && token) openSessions.removeToken(token);
    if (hasErrorCode(error, "session_unverified")) suspendSession(error, token || (openSessions.tokens.at(-1) ?? ""));
    else endSession(isUnauthorized && !token ? "" : describeError(error));
  }
}

export function endSession(message: string): void {
  loginMessage.value = message;
  session.value = null;
}

/** Offers the login form while no gateway can verify the session `token`, and resumes it once one does. */
export function suspendSession(error: unknown, token: string): void {
  endSession(describeError(error));
  const logoutId = getLogoutId();
  const verifySession = async (): Promise<void> => {
    const reply = await requestSession({ token }).catch((failure: unknown) => failure as Error);
    if (session.peek() || getLogoutId() !== logoutId) return;
    if (!(reply instanceof Error)) startSession(reply);
    else if (isUnavailable(reply)) setTimeout(() => void verifySession(), VERIFICATION_INTERVAL_MS);
  };
  setTimeout(() => void verifySession(), VERIFICATION_INTERVAL_MS);
}

/** Retries until each gateway answers. It leaves the HttpOnly cookie alone, which by then may be the next user's. */
function revokeTokens(tokens: string[]): void {
  const revokeToken = (origin: string, token: string): void =>
    void sendRequest(origin + SESSION_PATH, { method: "DELETE", token, credentials: "omit" }).then(
      () => endingSessions.removeToken(token),
      () => setTimeout(() => revokeToken(origin, token), LOGOUT_RETRY_INTERVAL_MS),
    );
  for (const token of new Set(tokens)) {
    endingSessions.addToken(token);
    for (const origin of listOrigins(loadGateways())) revokeToken(origin, token);
  }
}

/** Also revokes `otherTokens`. */
function closeSession(otherTokens: string[] = []): void {
  const current = session.peek();
  if (!current) return;
  const cleanup = Promise.allSettled([...logoutCleanups].map((runCleanup) => runCleanup()));
  const timeout = new Promise((resolve) => setTimeout(resolve, CLEANUP_TIMEOUT_MS));
  const tokens = current.expires === null ? otherTokens : [current.token, ...otherTokens];
  void Promise.race([cleanup, timeout]).then(() => revokeTokens(tokens));
  history.replaceState(null, "", location.pathname);
  endSession("");
}

function logOutAtHost(): string[] {
  setHostValue(STALE_COOKIE_KEY, "true");
  return recordLogout();
}

/** Call during a click. */
export async function logOutAtOtherHosts(origins: string[]): Promise<void> {
  pendingLogoutOrigins.value = [];
  pendingLogoutOrigins.value = await relayLogout(origins, revokeTokens);
}

/** Takes effect in every window at once, and at each gateway as soon as that is reachable. */
export function logOut(): void {
  const gateways = session.peek()?.gateways ?? [];
  closeSession(logOutAtHost());
  void logOutAtOtherHosts(gateways);
}

/** Ends this host's login for a window of another host, and returns its sessions' tokens. */
export async function acceptRelayedLogout(): Promise<string[]> {
  const sessionTokens = logOutAtHost();
  const timeout = AbortSignal.timeout(RELAYED_REVOCATION_TIMEOUT_MS);
  await sendRequest(SESSION_PATH, { method: "DELETE", signal: timeout }).catch(() => undefined);
  return sessionTokens;
}

/** Ends the session after a logout in another window. */
export function watchLogouts(): void {
  const checkLogout = (): void => {
    if (getLogoutId() === sessionLogoutId) return;
    sessionLogoutId = getLogoutId();
    loadApiToken();
    closeSession();
  };
  setInterval(checkLogout, LOGOUT_POLL_INTERVAL_MS);
  // Timers are throttled in a hidden tab.
  document.addEventListener("visibilitychange", checkLogout);
}
