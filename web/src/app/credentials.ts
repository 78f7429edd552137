// The credentials that the browser keeps. A logout at any port of a host must reach all of them.
import { getHostValue, listHostValueNames, setHostValue } from "./logout";

/** The first half of an API token. The second half is a cookie, so a logout at another port destroys the token. */
const TOKEN_KEY = "ridgeline.token";
const TOKEN_SUFFIX_PREFIX = "ridgeline_token_suffix_";
/** The value of LOGOUT_KEY when the token was stored. */
const TOKEN_LOGOUT_KEY = "ridgeline.token_logout_id";
/** Changes at each logout, which tells the other windows. */
const LOGOUT_KEY = "ridgeline_logout_id";
/** A cookie holds 4 KiB. */
const MAX_TOKEN_COUNT = 12;

/** A list of sessions' tokens, oldest first. */
class TokenList {
  constructor(private readonly name: `ridgeline_${string}`) {}

  get tokens(): string[] {
    return getHostValue(this.name).match(/[^.]+/g) ?? [];
  }

  /** Returns the tokens that no longer fit. */
  addToken(token: string): string[] {
    const tokens = [...this.tokens.filter((other) => other !== token), token];
    setHostValue(this.name, tokens.slice(-MAX_TOKEN_COUNT).join("."));
    return tokens.slice(0, -MAX_TOKEN_COUNT);
  }

  removeToken(token: string): void {
    setHostValue(this.name, this.tokens.filter((other) => other !== token).join("."));
  }
}

/** Every password login at this host since the last logout. The HttpOnly cookie holds only the latest. */
export const openSessions = new TokenList("ridgeline_open_sessions");
/** Sessions whose logout no gateway has confirmed yet. */
export const endingSessions = new TokenList("ridgeline_ending_sessions");

export const getLogoutId = (): string => getHostValue(LOGOUT_KEY);
const getSuffixName = (): `ridgeline_${string}` => `${TOKEN_SUFFIX_PREFIX}${location.port}`;

export function storeApiToken(token: string): void {
  localStorage.setItem(TOKEN_KEY, token.slice(0, token.length / 2));
  setHostValue(getSuffixName(), token.slice(token.length / 2));
  localStorage.setItem(TOKEN_LOGOUT_KEY, getLogoutId());
}

export function removeApiToken(): void {
  localStorage.removeItem(TOKEN_KEY);
  setHostValue(getSuffixName(), "");
}

/** Returns "" if there is none. */
export function loadApiToken(): string {
  if ((localStorage.getItem(TOKEN_LOGOUT_KEY) ?? "") !== getLogoutId()) removeApiToken();
  const prefix = localStorage.getItem(TOKEN_KEY);
  return prefix === null ? "" : prefix + getHostValue(getSuffixName());
}

/** Tells the other windows, and returns the tokens of the sessions to revoke. */
export function recordLogout(): string[] {
  removeApiToken();
  for (const name of listHostValueNames(TOKEN_SUFFIX_PREFIX)) setHostValue(name, "");
  const { tokens } = openSessions;
  for (const token of tokens) {
    endingSessions.addToken(token);
    openSessions.removeToken(token);
  }
  setHostValue(LOGOUT_KEY, String(Date.now()));
  return tokens;
}
