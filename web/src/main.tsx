import "leaflet/dist/leaflet.css";
import "./styles/base.css";
import "./styles/layout.css";
import "./styles/tile.css";
import "./styles/camera.css";
import "./styles/map.css";
import "./styles/phone.css";
import "./styles/incidents.css";
import { render } from "preact";
import { watchBearingExpiry } from "./app/bearing_set";
import { guardDoubleClicks } from "./app/double_click";
import { RELAY_HASH, serveLogoutRelay } from "./app/logout";
import { startNavigation } from "./app/navigation";
import { acceptRelayedLogout, isGateway, restoreSession, watchLogouts } from "./app/session";
import { App } from "./views/app";

if (location.hash === RELAY_HASH && opener) {
  render(<p class="empty">Logging out…</p>, document.body);
  serveLogoutRelay(isGateway, acceptRelayedLogout);
} else {
  // A restarted demo prints the same address with a new token, which does not reload the page.
  addEventListener("hashchange", () => location.hash.startsWith("#token=") && void restoreSession());
  void restoreSession();
  watchLogouts();
  watchBearingExpiry();
  guardDoubleClicks();
  startNavigation();
  render(<App />, document.body);
}
