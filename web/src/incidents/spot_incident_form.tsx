import type { JSX } from "preact";
import { useState } from "preact/hooks";
import { useBackend } from "../app/backend";
import { navigateTo } from "../app/navigation";
import { formatRoute } from "../app/route";
import { computeCourse, type GeoPoint, getPosition } from "../map/geometry";
import type { Incident } from "./incident";
import { lastIncidentId } from "./incident_detail";
import { useSubmit } from "./use_submit";

const ADDED_CAMERA_COUNT = 4;
const MAX_CAMERA_COUNT = 32;
/** A spot in the address is rounded to about 1 m. */
const SAME_SPOT_KM = 0.005;
/** The incident that was last opened is preselected only if its position is this near, or unknown. */
const MAX_CORRECTION_KM = 5;

interface Props {
  spot: GeoPoint;
  /** Of the spot's 95% region. */
  radiusM?: number;
  /** Those that see it, the best first. */
  cameras: number[];
}

/** Makes the map's spot the position of a new or an open incident. */
export function SpotIncidentForm({ spot, radiusM, cameras }: Props): JSX.Element | null {
  const { incidents, session } = useBackend();
  const getDistanceKm = ({ position }: Incident): number =>
    position ? computeCourse(getPosition(position), spot).distanceKm : MAX_CORRECTION_KM;
  const candidates = [...incidents.alarms.value, ...incidents.active.value].sort(
    (left, right) => getDistanceKm(left) - getDistanceKm(right),
  );
  const here = candidates.find((incident) => getDistanceKm(incident) <= SAME_SPOT_KM);
  const [chosenId, setChosenId] = useState<string>();
  const target =
    here ??
    candidates.find((incident) =>
      chosenId === undefined
        ? incident.id === lastIncidentId.value && getDistanceKm(incident) <= MAX_CORRECTION_KM
        : incident.id === chosenId,
    );
  const added = cameras
    .slice(0, ADDED_CAMERA_COUNT)
    .filter((camera) => !target?.cameras.includes(camera))
    .slice(0, MAX_CAMERA_COUNT - (target?.cameras.length ?? 0));
  const { handleSubmit, isBusy, error } = useSubmit(async (requestId) => {
    const position = here ? undefined : { latitude_deg: spot.lat, longitude_deg: spot.lng, radius_m: radiusM };
    const fields = { position, [target ? "add_cameras" : "cameras"]: added };
    navigateTo({ view: "incidents", incident: (await incidents.saveChange(target?.id, fields, requestId)).id });
  });
  const isOperator = session.role === "operator";
  if (!here && !isOperator) return null;
  const addition = `${added.length} ${added.length === 1 ? "camera" : "cameras"}`;
  return (
    <form class="spot-incident" onSubmit={handleSubmit}>
      {here ? (
        <a class="name" href={formatRoute({ view: "incidents", incident: here.id })}>
          ‹ {here.name}
        </a>
      ) : (
        candidates.length > 0 && (
          <select
            aria-label="Incident"
            value={target?.id ?? ""}
            onChange={(event) => setChosenId(event.currentTarget.value)}
          >
            <option value="">A new incident</option>
            {candidates.map(({ id, name }) => (
              <option key={id} value={id}>
                {name}
              </option>
            ))}
          </select>
        )
      )}
      {isOperator && (!here || added.length > 0) && (
        <button disabled={isBusy}>{here ? `Add ${addition}` : target ? "Place it here" : "Report a fire here"}</button>
      )}
      {error && <p class="error">{error}</p>}
    </form>
  );
}
