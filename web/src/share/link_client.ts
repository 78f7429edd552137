import { type CameraPose, hasErrorCode, sendRequest } from "../app/api";
import type { FirePosition, IncidentState } from "../incidents/incident";
import { readPoseHeader } from "../steering/picture_view";

export interface LinkContent {
  time: string;
  end: string;
  incident: {
    name: string;
    state: IncidentState;
    simulated: boolean;
    started: string;
    position: FirePosition | null;
    notes: { time: string; text: string }[];
  } | null;
  cameras: { id: number; name: string }[];
  frames: string[];
  gateways: string[];
}

export interface LinkPicture {
  utcMs: number;
  /** The camera gives no clock reading, or has dated the picture by an estimate. */
  isTimeUncertain: boolean;
  pose: CameraPose | null;
  bitmap: ImageBitmap;
}

/** Loads what one link shows, from any gateway that answers. */
export class LinkClient {
  /** The first is the one in use. */
  private origins = [location.origin];
  private utcOffsetMs = 0;

  constructor(private readonly token: string) {}

  /** The gateway's time, since a phone's clock may be wrong. */
  getUtcMs(): number {
    return Date.now() + this.utcOffsetMs;
  }

  async loadContent(): Promise<LinkContent> {
    const response = await this.sendRequest("");
    const content = (await response.json()) as LinkContent;
    this.origins = [...new Set([...this.origins, ...content.gateways])];
    this.utcOffsetMs = Date.parse(content.time) + 1000 * Number(response.headers.get("Age")) - Date.now();
    return content;
  }

  /** By default the latest picture of the first camera. */
  async loadPicture(camera?: number, frameTime?: string): Promise<LinkPicture> {
    const query = camera === undefined ? "" : `?camera=${camera}${frameTime ? `&at=${frameTime}` : ""}`;
    const response = await this.sendRequest(`/picture.jpg${query}`);
    const utcMs = Date.parse(response.headers.get("Ridgeline-Capture-Time") ?? "");
    const isTimeUncertain = ["Ridgeline-Age-Unverified", "Ridgeline-Dates-Estimated"].some(
      (name) => response.headers.get(name) === "true",
    );
    return {
      utcMs,
      isTimeUncertain,
      pose: readPoseHeader(response),
      bitmap: await createImageBitmap(await response.blob()),
    };
  }

  private async sendRequest(suffix: string): Promise<Response> {
    let failure: unknown;
    for (const origin of this.origins) {
      try {
        const url = `${origin}/api/v1/shared/${encodeURIComponent(this.token)}${suffix}`;
        const response = await sendRequest(url, { cache: "default", credentials: "omit" });
        this.origins = [...new Set([origin, ...this.origins])];
        return response;
      } catch (error) {
        failure = error;
        // A proxy answers for a gateway that is down with an error of its own.
        if (!["unreachable", "not_ready", "busy", "internal_error"].some((code) => hasErrorCode(error, code))) break;
      }
    }
    throw failure;
  }
}
