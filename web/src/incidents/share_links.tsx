// Links that open one incident or camera without a login.
import type { JSX } from "preact";
import { useState } from "preact/hooks";
import { useBackend } from "../app/backend";
import { formatTime } from "../app/time_text";
import { copyLink } from "../app/toast";
import { Dialog } from "../views/dialog";
import { DurationField } from "./duration_field";
import type { ShareLink } from "./incident";
import { usePolledList } from "./use_polled_list";
import { useSubmit } from "./use_submit";

export function LinkRow(props: {
  link: ShareLink;
  subject?: string;
  onRevoke: (id: string, message: string) => void;
}): JSX.Element {
  const { id, name, notes, end, path } = props.link;
  const origin = useBackend().origin.value;
  return (
    <div class="group record-row">
      <a class="row" href={origin + path} target="_blank" rel="noreferrer">
        <span class="name">
          {name}
          {props.subject && `: ${props.subject}`}
          <br />
          <span class="muted">
            Until {formatTime(Date.parse(end))}
            {notes && ", with notes"}
          </span>
        </span>
      </a>
      <button onClick={() => copyLink(origin, path, `share with ${name}`)}>Copy</button>
      <button
        class="quiet"
        onClick={() => confirm(`Revoke the link for ${name}?`) && props.onRevoke(id, `Revoked the link for ${name}.`)}
      >
        Revoke
      </button>
    </div>
  );
}

interface Props {
  title: string;
  target: { incident: string; camera?: never } | { camera: number; incident?: never };
  onClose: () => void;
}

export function ShareDialog({ title, target, onClose }: Props): JSX.Element {
  const backend = useBackend();
  const { items, reload, deleteItem } = usePolledList<ShareLink>("links");
  const [name, setName] = useState("");
  const [hours, setHours] = useState(24);
  const [showsNotes, setShowsNotes] = useState(false);
  const { handleSubmit, isBusy, error } = useSubmit(async (requestId) => {
    const fields = { ...target, name: name.trim(), duration_h: hours, notes: showsNotes };
    const link = await backend.incidents.postRequest<ShareLink>("links", fields, requestId);
    copyLink(backend.origin.peek(), link.path, `share with ${link.name}`);
    // The next link may be for the public.
    setShowsNotes(false);
    setName("");
    reload();
  });
  const links = items?.filter(({ incident, camera }) => incident === target.incident || camera === target.camera) ?? [];
  return (
    <Dialog title={`Share ${title}`} onClose={onClose}>
      <form class="stack" onSubmit={handleSubmit}>
        <label>
          Who it is for
          <input
            required
            maxLength={200}
            placeholder="Engine 12"
            value={name}
            onInput={(event) => setName(event.currentTarget.value)}
          />
        </label>
        <DurationField hours={hours} onChange={setHours} />
        {target.incident && (
          <label class="checkbox">
            <input type="checkbox" checked={showsNotes} onChange={() => setShowsNotes(!showsNotes)} />
            Show the notes too
          </label>
        )}
        <p class={error ? "error" : "muted"} role="status">
          {error ||
            `Anyone with the link sees ${target.incident ? "the position and the cameras'" : "this camera's"} recent ` +
              "pictures, and nothing else."}
        </p>
        <button class="primary" disabled={isBusy}>
          Make and copy a link
        </button>
      </form>
      {links.length > 0 && (
        <section class="dialog-rows">
          <h3>Links in force</h3>
          {links.map((link) => (
            <LinkRow key={link.id} link={link} onRevoke={deleteItem} />
          ))}
        </section>
      )}
    </Dialog>
  );
}
