// A video whose every picture proves its own correctness. It has 16 x 9 black or white cells. The first row is the
// frame index in binary. Each other cell toggles rarely, so a decoder that misses a frame leaves some of them wrong.
import { execFileSync } from "node:child_process";
import { writeFileSync } from "node:fs";

export const FRAME_RATE = 30;
export const LOOP_MS = 60_000;
const COLUMN_COUNT = 16;
const TOGGLE_INTERVAL_FRAMES = 37;
export const H264_OPTIONS = "-c:v libx264 -preset veryfast -g 60 -sc_threshold 0 -bf 0";

export function generatePatternVideo(path: string, encoderOptions = H264_OPTIONS, durationMs = LOOP_MS) {
  const cell = `mod(floor(if(Y,(N+X+${COLUMN_COUNT}*Y)/${TOGGLE_INTERVAL_FRAMES},N/2^X)),2)`;
  const source = `color=size=32x18:rate=${FRAME_RATE}:duration=${durationMs / 1000},format=gray,scale=16:9`;
  const graph = `${source},geq='255*${cell}',scale=320:180:flags=neighbor,format=yuv420p`;
  execFileSync("ffmpeg", ["-nostdin", "-v", "error", "-f", "lavfi", "-i", graph, ...encoderOptions.split(" "), path]);
}

/** Writes raw H.264 that has 320 x 180 pictures for a GOP, then 640 x 360 for a GOP, and then 256 x 192. */
export function generateResolutionChanges(path: string) {
  const patternPath = `${path}.mp4`;
  generatePatternVideo(patternPath, H264_OPTIONS, 6000);
  const parts = ["320:180", "640:360", "256:192"].map((size, index) => {
    const graph = `trim=${2 * index}:${2 * index + 2},setpts=PTS-STARTPTS,scale=${size}:flags=neighbor,setsar=1`;
    const output = `-vf ${graph} ${H264_OPTIONS} -level 3.1 -f h264 -`.split(" ");
    return execFileSync("ffmpeg", ["-nostdin", "-v", "error", "-i", patternPath, ...output]);
  });
  writeFileSync(path, Buffer.concat(parts));
}

/** `cells` holds each cell's brightness, row by row. Returns null if the picture is not one of the video's. */
export function readFrameIndex(cells: number[]): number | null {
  const bits = cells.map((brightness) => (brightness < 48 ? 0 : brightness > 207 ? 1 : NaN));
  const frameIndex = bits.slice(0, COLUMN_COUNT).reduce((sum: number, bit, column) => sum + bit * 2 ** column, 0);
  const isExpected = (bit: number, index: number) =>
    index < COLUMN_COUNT || bit === Math.floor((frameIndex + index) / TOGGLE_INTERVAL_FRAMES) % 2;
  return bits.every(isExpected) ? frameIndex : null;
}

/** Decodes a video or an image with ffmpeg. */
export function readFileCells(input: string | Buffer): number[][] {
  const source = typeof input === "string" ? input : "-";
  const options = "-vf scale=16:9:flags=neighbor -fps_mode passthrough -pix_fmt gray -f rawvideo -".split(" ");
  const bytes = execFileSync("ffmpeg", ["-v", "error", "-i", source, ...options], {
    input: source === "-" ? input : "",
  });
  return Array.from({ length: bytes.length / 144 }, (_, index) => [...bytes.subarray(144 * index, 144 * (index + 1))]);
}
