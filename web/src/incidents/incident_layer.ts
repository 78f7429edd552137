import * as leaflet from "leaflet";
import { getPosition } from "../map/geometry";
import type { Incident } from "./incident";

/** Beyond it, names would cover the map, and show only under the pointer. */
const MAX_LABEL_COUNT = 12;

/** Marks each of `incidents` that has a position. */
export function createIncidentLayer(incidents: Incident[], onClick: (id: string) => void): leaflet.Layer {
  return leaflet.layerGroup(
    incidents.flatMap(({ id, name, state, position }) => {
      if (!position) return [];
      const html = document.createElement("div");
      html.dataset.incidentState = state;
      if (incidents.length <= MAX_LABEL_COUNT)
        html.append(Object.assign(document.createElement("span"), { textContent: name }));
      const icon = leaflet.divIcon({ html, className: "incident-marker", iconSize: [22, 22] });
      return leaflet.marker(getPosition(position), { icon, title: name }).on("click", () => onClick(id));
    }),
  );
}
