import "leaflet/dist/leaflet.css";
import "./styles/base.css";
import "./styles/layout.css";
import "./styles/tile.css";
import "./styles/camera.css";
import "./styles/map.css";
import "./styles/phone.css";
import { render } from "preact";
import { startNavigation } from "./app/navigation";
import { restoreSession } from "./app/session";
import { App } from "./views/app";

// A restarted demo prints the same address with a new token, which does not reload the page.
addEventListener("hashchange", () => location.hash.startsWith("#token=") && void restoreSession());
void restoreSession();
startNavigation();
render(<App />, document.body);
