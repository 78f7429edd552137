import "leaflet/dist/leaflet.css";
import "./styles/base.css";
import "./styles/layout.css";
import "./styles/tile.css";
import "./styles/camera.css";
import "./styles/map.css";
import { render } from "preact";
import { readAddress } from "./app/navigation";
import { restoreSession } from "./app/session";
import { App } from "./views/app";

function handleAddressChange(): void {
  // A restarted demo prints the same address with a new token, which does not reload the page.
  if (location.hash.startsWith("#token=")) void restoreSession();
  readAddress();
}

void restoreSession();
readAddress();
addEventListener("hashchange", handleAddressChange);
render(<App />, document.body);
