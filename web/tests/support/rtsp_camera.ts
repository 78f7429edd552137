// A stand-in IP camera with a main stream and a substream of one scene. Unlike a server that plays a file from its
// start, it derives the frame index from the wall clock, so any picture's pixels tell when it was captured. It runs in
// a process of its own, because the test's event loop, which carries the browser's messages, would delay the frames.
import { type ChildProcess, fork } from "node:child_process";
import { once } from "node:events";
import { FRAME_RATE, LOOP_FRAME_COUNT, LOOP_MS } from "./pattern";

/** Returns the milliseconds from the capture of a frame to `utcMs`. */
export function computeAgeMs(frameIndex: number, utcMs: number, phaseIntervalFrames = LOOP_FRAME_COUNT) {
  const periodMs = (phaseIntervalFrames * LOOP_MS) / LOOP_FRAME_COUNT;
  return (utcMs - (1000 * frameIndex) / FRAME_RATE) % periodMs;
}

export class RtspCamera {
  private readonly server: ChildProcess;

  /** Each session leads the previous one by `phaseIntervalFrames`, which staggers the cameras' keyframes. */
  constructor(paths: Record<string, string>, phaseIntervalFrames = 0) {
    const serverArguments = [JSON.stringify(paths), String(phaseIntervalFrames)];
    this.server = fork(new URL("rtsp_server.ts", import.meta.url), serverArguments, {
      execArgv: ["--import", "tsx"],
      stdio: ["ignore", "ignore", "inherit", "ipc"],
    });
  }

  /** Returns the URL to which a stream's name is appended. The server ends with this process. */
  async listen() {
    const [url] = await once(this.server, "message");
    this.server.unref();
    this.server.channel?.unref();
    return url as string;
  }

  /** These streams send nothing, and the others resume at a keyframe. */
  setPausedStreams(...streams: string[]) {
    this.server.send(streams);
  }
}
