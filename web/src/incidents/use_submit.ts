import { useState } from "preact/hooks";
import { describeError } from "../app/api";
import { useIsMounted } from "../app/hooks";
import { showError } from "../app/toast";
import { makeRequestId } from "./incident_store";

interface Submission {
  handleSubmit: (event: Event) => void;
  isBusy: boolean;
  /** Of the last attempt. */
  error: string;
}

/** `save` gets the same request ID until it has succeeded, so a second attempt with the same fields takes effect once. */
export function useSubmit(save: (requestId: string) => Promise<void>): Submission {
  const [requestId, setRequestId] = useState(makeRequestId);
  const [isBusy, setBusy] = useState(false);
  const [error, setError] = useState("");
  const isMounted = useIsMounted();
  const handleSubmit = (event: Event): void => {
    event.preventDefault();
    setBusy(true);
    setError("");
    save(requestId)
      .then(
        () => setRequestId(makeRequestId()),
        (failure: unknown) => (isMounted.current ? setError(describeError(failure)) : showError(failure)),
      )
      .finally(() => setBusy(false));
  };
  return { handleSubmit, isBusy, error };
}
