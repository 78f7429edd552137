import "leaflet/dist/leaflet.css";
import { render } from "preact";

render(<h1>Ridgeline</h1>, document.body);
