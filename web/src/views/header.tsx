import type { ComponentChildren, JSX } from "preact";
import type { ArchiveNode, GatewayStatus } from "../app/api";
import { useBackend } from "../app/backend";
import { isBearingMode, toggleBearingMode } from "../app/bearing_set";
import { useRenderInterval } from "../app/hooks";
import { route } from "../app/navigation";
import { formatRoute } from "../app/route";
import { logOut } from "../app/session";
import { formatClock, formatZoneOffset } from "../app/time_text";
import { showToast } from "../app/toast";
import { isSoundBlocked } from "../incidents/alarm_sound";
import { isReserveCause } from "../stream/messages";

const TABS = [
  ["wall", "Wall"],
  ["overview", "Overview"],
  ["map", "Map"],
  ["incidents", "Incidents"],
] as const;

export function Header({ onHelp }: { onHelp: () => void }): JSX.Element {
  const { session, connectionState, status } = useBackend();
  return (
    <header class="header">
      <span class="brand">
        <img src="icon.svg" alt="" /> <span>Ridgeline</span>
      </span>
      <nav>
        {TABS.map(([view, title]) => (
          <a key={view} href={formatRoute({ view })} aria-current={route.value.view === view ? "page" : undefined}>
            {title}
            {view === "incidents" && <IncidentCount />}
          </a>
        ))}
      </nav>
      {connectionState.value === "disconnected" ? (
        <div class="outage" role="alert">
          {status.value?.overloaded ? "The gateway is busy" : "No gateway answers"}. Nothing here is live. Reconnecting…
        </div>
      ) : (
        <Health />
      )}
      <Clock />
      <button
        class="quiet"
        aria-pressed={isBearingMode.value}
        onClick={() => toggleBearingMode(route.value)}
        title="Locate a fire from bearings (B)"
      >
        Locate
      </button>
      <button class="quiet keys" onClick={onHelp} title="Keyboard shortcuts (?)">
        Keys
      </button>
      <span class="user muted" title={`Role: ${session.role}`}>
        {session.name}
      </span>
      <button class="quiet" onClick={logOut}>
        Log out
      </button>
    </header>
  );
}

function IncidentCount(): JSX.Element | null {
  const { alarms, active } = useBackend().incidents;
  const count = alarms.value.length + active.value.length;
  const state = alarms.value.length > 0 ? "unconfirmed" : "confirmed";
  return count === 0 ? null : (
    <span class="badge" data-incident-state={state}>
      {count}
    </span>
  );
}

/** Shows only what keeps an alarm from reaching the dispatcher. */
function AlarmHealth(): JSX.Element {
  const { detectors, isOutdated } = useBackend().incidents;
  const stopped = detectors.value.filter(({ up }) => !up);
  return (
    <>
      {isOutdated.value && (
        <Indicator level="poor" details={["The gateway does not send its incidents."]}>
          Alarms are outdated
        </Indicator>
      )}
      {stopped.length > 0 && (
        <Indicator level="poor" details={stopped.map(({ name }) => `The detector ${name} has stopped`)}>
          Smoke detector stopped
        </Indicator>
      )}
      {isSoundBlocked.value && (
        <Indicator level="fair" details={["The browser plays alarms once you have clicked on this page."]}>
          Click to allow sound
        </Indicator>
      )}
    </>
  );
}

function Clock(): JSX.Element {
  const utcMs = useBackend().getUtcMs();
  useRenderInterval(250);
  return (
    <time class="clock">
      {formatClock(utcMs)} <span class="muted">{formatZoneOffset(utcMs)}</span>
    </time>
  );
}

function describeArchiveNode(node: ArchiveNode): string | null {
  if (!node.up) return "down";
  if (!node.writable) return "cannot write";
  const failedDisks = node.disks?.filter((disk) => !disk.writable).map((disk) => disk.name) ?? [];
  if (failedDisks.length > 0) return `cannot write to ${failedDisks.join(", ")}`;
  if (!node.reconciled) return "catching up";
  return node.retention_shortened ? "full, so it deletes the oldest footage early" : null;
}

function listGatewayProblems(status: GatewayStatus): string[] {
  return [
    ...status.peers.filter((peer) => !peer.up).map((peer) => `${peer.site_id} is down`),
    ...(status.radio_working ? [] : ["This gateway's radio is down"]),
    ...(status.overloaded ? ["This gateway is overloaded, and refuses new viewers"] : []),
    ...(status.isolated ? ["This gateway is cut off from most gateways and archive nodes"] : []),
  ];
}

function Health(): JSX.Element {
  const backend = useBackend();
  const [cameras, status] = [backend.cameras.value, backend.status.value];
  if (!cameras || !status) return <div class="health" />;
  if (backend.areCamerasOutdated.value) {
    return (
      <div class="health">
        <Indicator
          level="poor"
          details={["The gateway does not answer requests. Each picture's own label still holds."]}
        >
          Camera states are outdated
        </Indicator>
      </div>
    );
  }
  const reserveCount = cameras.filter((camera) => isReserveCause(camera.stall_cause)).length;
  const darkCount = cameras.filter((camera) => camera.stall_cause).length - reserveCount;
  const reducedCount = cameras.filter((camera) => camera.reduced_quality_cause).length;
  const gatewayProblems = listGatewayProblems(status);
  const upGatewayCount = status.peers.filter((peer) => peer.up).length + 1;
  const archiveProblems = status.archives.flatMap((node) => {
    const problem = describeArchiveNode(node);
    return problem ? [`${node.site_id}: ${problem}`] : [];
  });
  const savingCount = status.archives.filter((node) => node.up && node.writable).length;
  const hasQuorum = savingCount >= (status.archives.length === 1 ? 1 : 2);
  return (
    <div class="health">
      <AlarmHealth />
      <a
        href={formatRoute({ view: "map" })}
        class="indicator"
        data-level={darkCount > 0 ? "poor" : reducedCount + reserveCount > 0 ? "fair" : "good"}
      >
        {darkCount > 0
          ? `${darkCount} of ${cameras.length} cameras dark`
          : `${cameras.length - reserveCount} cameras live`}
        {reserveCount > 0 && `, ${reserveCount} in reserve`}
        {reducedCount > 0 && `, ${reducedCount} reduced`}
      </a>
      <Indicator
        level={gatewayProblems.length > 0 ? "fair" : "good"}
        details={[`Connected to ${backend.origin.value}`, ...gatewayProblems]}
      >
        Gateways {upGatewayCount}/{status.peers.length + 1}
      </Indicator>
      <Indicator
        level={!hasQuorum ? "poor" : archiveProblems.length > 0 ? "fair" : "good"}
        details={archiveProblems.length > 0 ? archiveProblems : ["Every archive node is saving"]}
      >
        Archive {savingCount}/{status.archives.length}
        {!hasQuorum && ": not saving"}
      </Indicator>
    </div>
  );
}

/** A touch screen shows no tooltip, so a tap shows the details too. */
function Indicator(props: { level: string; details: string[]; children: ComponentChildren }): JSX.Element {
  const details = props.details.join("\n");
  return (
    <button class="indicator" data-level={props.level} title={details} onClick={() => showToast(details)}>
      {props.children}
    </button>
  );
}
