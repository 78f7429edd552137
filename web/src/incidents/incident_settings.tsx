// What watches for smoke, what is masked, and who has a link.
import type { JSX } from "preact";
import { useBackend } from "../app/backend";
import { formatRoute } from "../app/route";
import { formatTime } from "../app/time_text";
import type { Detector, Mask, ShareLink } from "./incident";
import { LinkRow } from "./share_links";
import { usePolledList } from "./use_polled_list";

export function IncidentSettings(): JSX.Element {
  const isOperator = useBackend().session.role === "operator";
  return (
    <div class="incident-settings">
      {isOperator && (
        <p class="muted">
          For a fire that was reported, choose its spot on the <a href={formatRoute({ view: "map" })}>map</a>.
        </p>
      )}
      <DetectorSection isOperator={isOperator} />
      <MaskSection isOperator={isOperator} />
      {isOperator && <LinkSection />}
    </div>
  );
}

function DetectorSection({ isOperator }: { isOperator: boolean }): JSX.Element {
  const { items, deleteItem } = usePolledList<Detector>("detectors");
  return (
    <section>
      <h3>Detectors</h3>
      {items?.length === 0 && <p class="muted">No detector has reported, so smoke raises no alarm.</p>}
      {items?.map(({ name, up, reported, analyzed_count, failed_count }) => (
        <div key={name} class="group record-row">
          <span class="name">
            {name}
            <br />
            <span class={up ? "muted" : "error"}>
              {up ? `Analyzes ${analyzed_count} cameras` : `Stopped after ${formatTime(Date.parse(reported))}`}
              {up && failed_count > 0 && `; ${failed_count} gave no picture`}
            </span>
          </span>
          {isOperator && !up && (
            <button class="quiet" onClick={() => deleteItem(name, `Retired the detector ${name}.`)}>
              Retire
            </button>
          )}
        </div>
      ))}
    </section>
  );
}

function MaskSection({ isOperator }: { isOperator: boolean }): JSX.Element {
  const backend = useBackend();
  const { items, deleteItem } = usePolledList<Mask>("masks");
  return (
    <section>
      <h3>Masks</h3>
      {items?.length === 0 && <p class="muted">None.</p>}
      {items?.map(({ id, camera, bearing_deg, reason, created_by, end }) => (
        <div key={id} class="group record-row">
          <span class="name">
            {reason}: {backend.getCameraName(camera)}
            {bearing_deg !== null && `, bearing ${Math.round(bearing_deg)}°`}
            <br />
            <span class="muted">
              Until {formatTime(Date.parse(end))}, by {created_by}
            </span>
          </span>
          {isOperator && (
            <button class="quiet" onClick={() => deleteItem(id, `Removed the mask "${reason}".`)}>
              Remove
            </button>
          )}
        </div>
      ))}
    </section>
  );
}

function LinkSection(): JSX.Element {
  const backend = useBackend();
  const { items, deleteItem } = usePolledList<ShareLink>("links");
  const getSubject = ({ incident, camera }: ShareLink): string =>
    camera === null
      ? (backend.incidents.byId.value?.get(incident ?? "")?.name ?? "an incident that has ended")
      : backend.getCameraName(camera);
  return (
    <section>
      <h3>Links for crews and the public</h3>
      {items?.length === 0 && <p class="muted">None.</p>}
      {items?.map((link) => (
        <LinkRow key={link.id} link={link} subject={getSubject(link)} onRevoke={deleteItem} />
      ))}
    </section>
  );
}
