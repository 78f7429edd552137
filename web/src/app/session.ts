import { signal } from "@preact/signals";
import { ApiError, describeError, requestJson, sendRequest, type Session } from "./api";

const SESSION_URL = "/api/v1/session";
/** Holds an API token only. A password login lives in an HttpOnly cookie. */
const TOKEN_KEY = "ridgeline.token";

/** Undefined until the gateway has answered. */
export const session = signal<Session | null | undefined>(undefined);
/** Why the login form is shown. */
export const loginMessage = signal("");

export async function logInWithPassword(name: string, password: string): Promise<void> {
  session.value = await requestJson<Session>(SESSION_URL, { method: "POST", body: { name, password } });
  localStorage.removeItem(TOKEN_KEY);
}

export async function logInWithToken(token: string): Promise<void> {
  if (!/^[!-~]+$/.test(token)) throw new ApiError("unauthorized", "a token has only visible ASCII characters");
  session.value = await requestJson<Session>(SESSION_URL, { token });
  localStorage.setItem(TOKEN_KEY, token);
}

/** Uses `#token=` in the address, else a stored token, else the cookie. */
export async function restoreSession(): Promise<void> {
  const addressToken = new URLSearchParams(location.hash.slice(1)).get("token");
  if (addressToken !== null) history.replaceState(null, "", location.pathname);
  const token = addressToken ?? localStorage.getItem(TOKEN_KEY);
  try {
    if (token) await logInWithToken(token);
    else session.value = await requestJson<Session>(SESSION_URL);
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

export async function logOut(): Promise<void> {
  localStorage.removeItem(TOKEN_KEY);
  try {
    await sendRequest(SESSION_URL, { method: "DELETE" });
    endSession("");
  } catch (error) {
    endSession(`${describeError(error)} A password login stays valid in this browser until you clear its cookies.`);
  }
}
