import type { JSX } from "preact";
import { useState } from "preact/hooks";
import { useBackend } from "../app/backend";
import { showToast } from "../app/toast";
import { Dialog } from "../views/dialog";
import { DurationField } from "./duration_field";
import type { Incident } from "./incident";
import { useSubmit } from "./use_submit";

interface Props {
  incident: Incident;
  onClose: () => void;
}

export function RenameDialog({ incident, onClose }: Props): JSX.Element {
  const { incidents } = useBackend();
  const [name, setName] = useState("");
  const { handleSubmit, isBusy, error } = useSubmit(async (requestId) => {
    await incidents.saveChange(incident.id, { name: name.trim() }, requestId);
    onClose();
  });
  return (
    <Dialog title={`Rename ${incident.name}`} onClose={onClose}>
      <form class="stack" onSubmit={handleSubmit}>
        <label>
          Name <input required maxLength={200} value={name} onInput={(event) => setName(event.currentTarget.value)} />
        </label>
        {error && <p class="error">{error}</p>}
        <button class="primary" disabled={isBusy}>
          Rename
        </button>
      </form>
    </Dialog>
  );
}

export function MaskDialog({ incident: current, onClose }: Props): JSX.Element {
  const backend = useBackend();
  // Only what the dispatcher has seen is masked and dismissed.
  const [{ id, sightings, revision }] = useState(current);
  const [reason, setReason] = useState("");
  const [hours, setHours] = useState(30 * 24);
  const { handleSubmit, isBusy, error } = useSubmit(async (requestId) => {
    if (current.state !== "dismissed") await backend.incidents.saveChange(id, { state: "dismissed", revision });
    for (const { camera } of sightings) {
      const mask = { incident: id, camera, reason: reason.trim(), duration_h: hours };
      await backend.incidents.postRequest("masks", mask, requestId);
    }
    showToast("Dismissed and masked for everyone.");
    onClose();
  });
  return (
    <Dialog title="Mask a recurring false alarm" onClose={onClose}>
      <form class="stack" onSubmit={handleSubmit}>
        <label>
          What it is
          <input
            required
            maxLength={200}
            placeholder="Steam from the sawmill"
            value={reason}
            onInput={(event) => setReason(event.currentTarget.value)}
          />
        </label>
        <DurationField hours={hours} onChange={setHours} />
        <p class={error ? "error" : "muted"} role="status">
          {error ||
            `${sightings.map(({ camera }) => backend.getCameraName(camera)).join(", ")} will raise no alarm for ` +
              "smoke within this box. Smoke that grows beyond it still does."}
        </p>
        <button class="primary" disabled={isBusy}>
          Dismiss and mask
        </button>
      </form>
    </Dialog>
  );
}
