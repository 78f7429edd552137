import type { JSX } from "preact";
import { useEffect } from "preact/hooks";
import type { Camera } from "../app/api";
import { type Backend, useBackend } from "../app/backend";
import { useShortcuts } from "../app/hooks";
import { formatRoute } from "../app/route";
import { toggleWallCamera, wall } from "../app/wall";
import { formatDuration } from "../app/time_text";
import { showError } from "../app/toast";
import { diagnoseRoute, type Diagnosis, formatRelayLoad } from "../map/diagnosis";
import { getLinkColor } from "../map/map_painter";
import { isReserveCause } from "../stream/messages";
import { CAUSE_TEXTS } from "../video/picture_status";

const HOP_STATE_TEXTS = { up: "", silent: "silent", unknown: "no report yet" };

export const formatPercent = (ratio: number): string => `${Math.round(100 * ratio)}%`;

export function Facts({ facts }: { facts: Record<string, string | false> }): JSX.Element {
  return (
    <dl class="facts">
      {Object.entries(facts).map(
        ([name, value]) =>
          value && (
            <div key={name}>
              <dt>{name}</dt>
              <dd>{value}</dd>
            </div>
          ),
      )}
    </dl>
  );
}

function describeFinding(backend: Backend, { hops, finding }: Diagnosis): string {
  if (!finding) return hops.length === 0 ? "The gateway has not heard from this camera since it started." : "";
  const getName = (index: number): string => backend.getNodeName(hops[index]?.node ?? "");
  const [first, last] = [getName(finding.first), getName(finding.last)];
  switch (finding.kind) {
    case "break":
      return finding.first === 0
        ? `The route works from ${last} on, so the fault is at the camera's site or on its own link.`
        : `The route fails between ${first} and ${last}. It works from ${last} on.`;
    case "suspected_break":
      return `The route fails somewhere before ${last}. The relays' reports will narrow it down in 5 to 40 s.`;
    case "weakest_link":
      return `The weakest reported link is from ${first} to ${last}.`;
    case "bottleneck": {
      const report = hops[finding.first]?.report;
      return `The route's bottleneck is ${first}${report ? `: ${formatRelayLoad(report)}` : ""}.`;
    }
  }
}

function HopList({ diagnosis: { hops, finding } }: { diagnosis: Diagnosis }): JSX.Element {
  const backend = useBackend();
  return (
    <ol class="hops">
      {hops.map(({ node, state, receptionRate, report }, index) => (
        <li key={index} data-state={state} data-fault={finding?.kind !== "suspected_break" && index === finding?.first}>
          <a class="name" href={formatRoute({ view: "map", node })}>
            {backend.getNodeName(node)}
          </a>
          <span class="muted">
            {HOP_STATE_TEXTS[state] ||
              (report && `load ${formatPercent(report.utilization)}, ${Math.round(report.queue_delay_ms)} ms`)}
          </span>
          <span style={{ color: getLinkColor(receptionRate ?? 1) }} title="Reception rate of the link to the next hop">
            {state === "up" && receptionRate !== null && `link ${formatPercent(receptionRate)}`}
          </span>
        </li>
      ))}
    </ol>
  );
}

function CameraActions({ camera }: { camera: Camera }): JSX.Element {
  const backend = useBackend();
  const isOperator = backend.session.role === "operator";
  const togglePin = (): void => {
    backend.setPinned(camera.id, !camera.pinned).catch(showError);
  };
  useShortcuts({ a: () => toggleWallCamera(camera.id), p: isOperator ? togglePin : undefined });
  return (
    <div class="actions">
      <button aria-pressed={wall.value?.includes(camera.id)} onClick={() => toggleWallCamera(camera.id)}>
        {wall.value?.includes(camera.id) ? "On the wall" : "Add to wall"}
      </button>
      {isOperator && (
        <button aria-pressed={camera.pinned} onClick={togglePin} title="A pinned camera has priority in the mesh">
          {camera.pinned ? "Unpin" : "Pin"}
        </button>
      )}
    </div>
  );
}

/** Why a camera is dark, its actions, its figures and its route. */
export function CameraDetails({ camera }: { camera: Camera }): JSX.Element {
  const backend = useBackend();
  useEffect(() => backend.startPollingRelays(), [backend]);
  const diagnosis = diagnoseRoute(camera, backend.cameras.value ?? [], backend.relays.value);
  const { bearing_deg: bearingDeg = null } = backend.sites.value.get(`camera:${camera.id}`) ?? {};
  const cause = camera.stall_cause ?? camera.reduced_quality_cause;
  const ageMs = camera.stall_cause && camera.last_picture_age_ms;
  return (
    <>
      {cause && (
        <div class="diagnosis">
          <strong>
            {!camera.stall_cause && "Reduced quality: "}
            {CAUSE_TEXTS[cause].title}
            {ageMs !== null &&
              (isReserveCause(cause) ? `: still from ${formatDuration(ageMs)} ago` : ` for ${formatDuration(ageMs)}`)}
          </strong>
          <p>{CAUSE_TEXTS[cause].explanation}</p>
          <p>{describeFinding(backend, diagnosis)}</p>
        </div>
      )}
      <CameraActions camera={camera} />
      <Facts
        facts={{
          ID: camera.site_id,
          Bearing: bearingDeg !== null && `${Math.round(bearingDeg)}°`,
          "Loss on the route": cause !== "no_route" && formatPercent(camera.symbol_loss),
          "Keyframe interval": camera.gop_ms > 0 && formatDuration(camera.gop_ms),
          "Reserve mode fault": camera.reserve_fault?.replaceAll("_", " ") ?? false,
          "Not yet archived": `${(camera.unsaved_bytes / 1e6).toFixed(1)} MB`,
        }}
      />
      {diagnosis.hops.length > 0 && <h3>{cause === "no_route" ? "Last known route" : "Route"}</h3>}
      {!cause && diagnosis.finding && <p class="error">{describeFinding(backend, diagnosis)}</p>}
      <HopList diagnosis={diagnosis} />
    </>
  );
}
