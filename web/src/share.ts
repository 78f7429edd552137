// The page of a link for crews and the public. It uses no framework, since it must load on 300 kbit/s.
import { hasErrorCode } from "./app/api";
import { formatClock, formatDuration, formatTime, MINUTE_MS, SECOND_MS } from "./app/time_text";
import { describeAccuracy, type FirePosition, STATE_LABELS } from "./incidents/incident";
import { LinkClient, type LinkContent, type LinkPicture } from "./share/link_client";
import { isSameView } from "./steering/picture_view";

const REFRESH_INTERVAL_MS = 15 * SECOND_MS;
const RETRY_INTERVAL_MS = 3 * SECOND_MS;
const FRAME_INTERVAL_MS = 400;
const MAX_CURRENT_AGE_MS = MINUTE_MS;

const client = new LinkClient(location.hash.slice(1) || "-");
let content: LinkContent | undefined;
/** Undefined for the link's first. */
let chosenCamera: number | undefined;
/** Null if the camera has none. */
let latest: LinkPicture | null | undefined;
/** The frames that are loaded so far, while the time-lapse plays. */
let timeLapse: LinkPicture[] | undefined;
let frameIndex = 0;
let refreshTimer: number | undefined;

function getElement(selector: string): HTMLElement {
  const element = document.querySelector<HTMLElement>(selector);
  if (!element) throw new Error(`share.html has no ${selector}`);
  return element;
}

function createElement<Tag extends keyof HTMLElementTagNameMap>(
  tag: Tag,
  textContent: string,
  properties: Partial<HTMLElementTagNameMap[Tag]> = {},
): HTMLElementTagNameMap[Tag] {
  return Object.assign(document.createElement(tag), { textContent, ...properties });
}

const getCamera = (): LinkContent["cameras"][number] | undefined =>
  content?.cameras.find(({ id }) => id === chosenCamera) ?? content?.cameras[0];

function showProblem(text: string): void {
  Object.assign(getElement("#problem"), { textContent: text, hidden: !text });
}

function showPicture(): void {
  const frame = timeLapse?.[frameIndex++ % timeLapse.length];
  const picture = frame ?? latest;
  const canvas = getElement("canvas") as HTMLCanvasElement;
  Object.assign(canvas, { width: picture?.bitmap.width ?? 640, height: picture?.bitmap.height ?? 360 });
  if (picture) canvas.getContext("2d")?.drawImage(picture.bitmap, 0, 0);
  const ageMs = picture ? Math.max(client.getUtcMs() - picture.utcMs, 0) : 0;
  const age = ageMs < MINUTE_MS ? `${Math.ceil(ageMs / SECOND_MS)} s` : formatDuration(ageMs);
  const isStale = !frame && (latest === null || ageMs > MAX_CURRENT_AGE_MS);
  const status = picture
    ? `${frame ? "Time-lapse" : isStale ? "Old picture" : "Still"} from ${formatClock(picture.utcMs)}, ${age} ago${picture.isTimeUncertain ? " (time unverified)" : ""}`
    : isStale
      ? "No recent picture"
      : "Loading…";
  Object.assign(getElement("figure").dataset, { stale: isStale, pictureTime: picture?.utcMs ?? "" });
  getElement("figcaption").textContent = [getCamera()?.name, status].filter(Boolean).join(": ");
}

async function loadLatest(): Promise<void> {
  const camera = getCamera()?.id;
  const picture = await client.loadPicture(camera).catch(() => null);
  if (camera === undefined || camera === getCamera()?.id) latest = picture ?? latest ?? null;
  showPicture();
}

async function toggleTimeLapse(): Promise<void> {
  const frames: LinkPicture[] = [];
  timeLapse = timeLapse ? undefined : frames;
  showControls();
  for (const time of [...(content?.frames ?? [])].reverse()) {
    if (timeLapse !== frames) return;
    // A frame is missing where the camera was dark.
    const frame = await client.loadPicture(getCamera()?.id, time).catch(() => undefined);
    if (frame && isSameView(frames.at(-1)?.pose, frame.pose)) frames.unshift(frame);
  }
  if (timeLapse === frames && frames.length === 0) showProblem("This camera has no recent footage.");
}

function selectCamera(camera: number): void {
  [chosenCamera, latest, timeLapse] = [camera, undefined, undefined];
  showControls();
  void loadLatest();
}

function showControls(): void {
  const createButton = (label: string, isPressed: boolean, onclick: () => void): HTMLElement =>
    createElement("button", label, { ariaPressed: String(isPressed), onclick });
  const cameras = content?.cameras ?? [];
  getElement("figure").hidden = getElement("#controls").hidden = cameras.length === 0;
  getElement("#controls").replaceChildren(
    createButton("Play the last 6 minutes", timeLapse !== undefined, () => void toggleTimeLapse()),
    ...(cameras.length > 1 ? cameras : []).map(({ id, name }) =>
      createButton(name, id === getCamera()?.id, () => selectCamera(id)),
    ),
  );
}

/** As aircraft and many receivers take it. */
function formatDegreesAndMinutes(angleDeg: number, hemispheres: string): string {
  const minutes = Math.round(Math.abs(angleDeg) * 6000) / 100;
  return `${hemispheres.charAt(angleDeg < 0 ? 1 : 0)} ${Math.floor(minutes / 60)}° ${(minutes % 60).toFixed(2)}′`;
}

function createPositionElements(position: FirePosition | null): HTMLElement[] {
  if (!position) return [createElement("p", "The position is not known yet.")];
  const [lat, lng] = [position.latitude_deg.toFixed(4), position.longitude_deg.toFixed(4)];
  return [
    createElement("strong", `${lat}, ${lng}`, { id: "coordinates" }),
    createElement(
      "p",
      `${formatDegreesAndMinutes(position.latitude_deg, "NS")}, ${formatDegreesAndMinutes(position.longitude_deg, "EW")}`,
    ),
    createElement("p", `Position ${describeAccuracy(position)}`),
    createElement("a", "Map app", { href: `geo:${lat},${lng}?q=${lat},${lng}` }),
    createElement("a", "OpenStreetMap", { href: `https://www.openstreetmap.org/?mlat=${lat}&mlon=${lng}&zoom=13` }),
  ];
}

function showContent({ incident, cameras, end }: LinkContent): void {
  document.title = getElement("h1").textContent = incident?.name ?? cameras[0]?.name ?? "";
  showControls();
  getElement("footer").replaceChildren(createElement("small", `This link ends at ${formatTime(Date.parse(end))}.`));
  if (!incident) return;
  getElement("#state").replaceChildren(
    createElement("strong", `${incident.simulated ? "SIMULATED. " : ""}${STATE_LABELS[incident.state]}.`),
    ` First seen ${formatTime(Date.parse(incident.started))}`,
  );
  getElement("#position").replaceChildren(...createPositionElements(incident.position));
  getElement("#notes").replaceChildren(
    ...incident.notes.map(({ time, text }) => createElement("p", `${formatTime(Date.parse(time))}\n${text}`)),
  );
}

async function refreshPage(): Promise<void> {
  clearTimeout(refreshTimer);
  // The first picture does not wait for the list of cameras.
  const picture = loadLatest();
  let delayMs = REFRESH_INTERVAL_MS;
  try {
    const previousCamera = getCamera()?.id;
    showContent((content = await client.loadContent()));
    showProblem("");
    const camera = getCamera()?.id;
    if (previousCamera !== undefined && camera !== undefined && camera !== previousCamera) selectCamera(camera);
  } catch (error) {
    if (hasErrorCode(error, "unknown_link")) {
      await picture;
      clearInterval(frameTimer);
      document.title = "Ridgeline";
      document.body.replaceChildren(
        createElement("h1", "This link has ended"),
        createElement("p", "Ask the dispatch center for a new one."),
      );
      return;
    }
    showProblem(`No connection${content ? ` since ${formatClock(Date.parse(content.time))}` : ""}. Trying again…`);
    delayMs = RETRY_INTERVAL_MS;
  }
  await picture;
  clearTimeout(refreshTimer);
  if (!document.hidden) refreshTimer = setTimeout(() => void refreshPage(), delayMs);
}

const frameTimer = setInterval(showPicture, FRAME_INTERVAL_MS);
document.addEventListener(
  "visibilitychange",
  () => !document.hidden && document.querySelector("figure") && void refreshPage(),
);
addEventListener("hashchange", () => location.reload());
void refreshPage();
