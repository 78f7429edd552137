// A video whose every picture proves its own correctness. It has 16 x 9 black or white cells. The first row is the
// frame index in binary. Each other cell toggles rarely, so a decoder that misses a frame leaves some of them wrong.
import { execFileSync, spawnSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { BitReader, joinNalUnits, packNalUnit, splitNalUnits } from "../../src/video/bitstream";
import { isH264Sps } from "../../src/video/h264_sps";

export const FRAME_RATE = 30;
export const LOOP_MS = 60_000;
export const LOOP_FRAME_COUNT = (LOOP_MS * FRAME_RATE) / 1000;
const COLUMN_COUNT = 16;
const TOGGLE_INTERVAL_FRAMES = 37;
export const H264_OPTIONS = "-c:v libx264 -preset veryfast -g 60 -sc_threshold 0 -bf 0";

/** Counts forward, across the end of the loop. */
export const countFramesBetween = (from: number, to: number) => (to - from + LOOP_FRAME_COUNT) % LOOP_FRAME_COUNT;

function encodePattern(path: string, filters: string, encoderOptions: string, durationMs: number) {
  const cell = `mod(floor(if(Y,(N+X+${COLUMN_COUNT}*Y)/${TOGGLE_INTERVAL_FRAMES},N/2^X)),2)`;
  const source = `color=size=32x18:rate=${FRAME_RATE}:duration=${durationMs / 1000},format=gray,scale=16:9`;
  const graph = `${source},geq='255*${cell}',${filters}`;
  execFileSync("ffmpeg", ["-nostdin", "-v", "error", "-f", "lavfi", "-i", graph, ...encoderOptions.split(" "), path]);
}

export function generatePatternVideo(path: string, encoderOptions = H264_OPTIONS, durationMs = LOOP_MS) {
  encodePattern(path, "scale=320:180:flags=neighbor,format=yuv420p", encoderOptions, durationMs);
}

/** The pattern with a fixed texture and sensor noise, at the demo's size and encoder settings. */
export function generateCameraVideo(path: string) {
  const filters = "scale=1280:720:flags=neighbor,format=yuv420p,noise=c0s=12,noise=c0s=5:c0f=t";
  encodePattern(path, filters, `${H264_OPTIONS} -preset superfast -b:v 1500k -maxrate 2000k -bufsize 2000k`, LOOP_MS);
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

/** Returns the bit offset and the value of each field of the first SPS in `video`, as ffmpeg parses it. */
export function traceSps(video: Uint8Array) {
  const options = "-f h264 -i - -c copy -bsf:v trace_headers -frames:v 1 -f null -".split(" ");
  const trace = spawnSync("ffmpeg", options, { input: video, encoding: "utf8" }).stderr;
  const spsTrace = trace.split("Sequence Parameter Set")[1]!.split("Picture Parameter Set")[0]!;
  const fields = [...spsTrace.matchAll(/\] (\d+) +(\S+) +[01]+ = (-?\d+)/g)];
  return new Map(fields.map(([, offset, name, value]) => [name!, { offset: Number(offset), value: Number(value) }]));
}

/** Ends each SPS with a 0 for `flagName`, as cameras that omit the VUI or its bitstream restriction do. */
export function truncateSps(video: Uint8Array, flagName: string) {
  const { offset } = traceSps(video).get(flagName)!;
  const truncateUnit = (unit: Uint8Array) => {
    const reader = new BitReader(unit);
    reader.readBits(offset);
    return packNalUnit(`${reader.getConsumedBits()}0`);
  };
  return joinNalUnits([...splitNalUnits(video)].map((unit) => (isH264Sps(unit) ? truncateUnit(unit) : unit)));
}

export function generateUnrestrictedVideo(path: string, bFrameCount: number) {
  generatePatternVideo(path, `${H264_OPTIONS} -bf ${bFrameCount} -b_strategy 0`);
  writeFileSync(path, truncateSps(readFileSync(path), "bitstream_restriction_flag"));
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
