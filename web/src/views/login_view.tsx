import type { JSX, TargetedSubmitEvent } from "preact";
import { useEffect, useRef, useState } from "preact/hooks";
import { describeError } from "../app/api";
import {
  loginMessage,
  logInWithPassword,
  logInWithToken,
  logOutAtOtherHosts,
  pendingLogoutOrigins,
} from "../app/session";

export function LoginView(): JSX.Element {
  const form = useRef<HTMLFormElement>(null);
  const [usesToken, setUsesToken] = useState(false);
  const [isBusy, setBusy] = useState(false);
  useEffect(() => form.current?.querySelector("input")?.focus(), [usesToken]);

  const handleSubmit = (event: TargetedSubmitEvent<HTMLFormElement>): void => {
    event.preventDefault();
    const fields = new FormData(event.currentTarget);
    const getField = (name: string): string => fields.get(name) as string;
    setBusy(true);
    const login = usesToken
      ? logInWithToken(getField("token").trim())
      : logInWithPassword(getField("name").trim(), getField("password"));
    login.catch((error: unknown) => {
      loginMessage.value = describeError(error);
      setBusy(false);
    });
  };

  return (
    <form class="login" method="post" ref={form} onSubmit={handleSubmit}>
      <h1 class="brand">
        <img src="icon.svg" alt="" /> Ridgeline
      </h1>
      {usesToken ? (
        <label key="token">
          API token <input name="token" type="password" autocomplete="off" required />
        </label>
      ) : (
        <>
          <label>
            Name <input name="name" autocomplete="username" autocapitalize="none" required />
          </label>
          <label>
            Password <input name="password" type="password" autocomplete="current-password" required />
          </label>
        </>
      )}
      <p class="error" role="alert">
        {loginMessage.value}
      </p>
      {pendingLogoutOrigins.value.length > 0 && (
        <p class="error" role="alert">
          This browser may still be logged in at {pendingLogoutOrigins.value.join(", ")}.{" "}
          <button type="button" onClick={() => void logOutAtOtherHosts(pendingLogoutOrigins.value)}>
            Try again
          </button>
        </p>
      )}
      <button class="primary" disabled={isBusy}>
        Log in
      </button>
      <button type="button" class="quiet" onClick={() => setUsesToken(!usesToken)}>
        {usesToken ? "Use a name and password" : "Use an API token"}
      </button>
    </form>
  );
}
