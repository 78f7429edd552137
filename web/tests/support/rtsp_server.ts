// The process of an RtspCamera. Its arguments are the streams' paths as JSON, and the phase interval in frames.
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { type AddressInfo, createServer, type Socket } from "node:net";
import { splitNalUnits } from "../../src/video/bitstream";
import { FRAME_RATE, LOOP_FRAME_COUNT } from "./pattern";

const MAX_PAYLOAD_BYTES = 1400;
const TICKS_PER_FRAME = 90_000 / FRAME_RATE;
const SDP =
  "v=0\r\ns=-\r\nt=0 0\r\nm=video 0 RTP/AVP 96\r\na=rtpmap:96 H264/90000\r\na=fmtp:96 packetization-mode=1\r\n";

/** The video must have one slice per frame. */
function readAccessUnits(path: string) {
  const accessUnits: Uint8Array[][] = [[]];
  for (const unit of splitNalUnits(readFileSync(path))) {
    accessUnits.at(-1)!.push(unit);
    if ((unit[0]! & 31) <= 5) accessUnits.push([]);
  }
  return accessUnits;
}

/** RFC 6184: a single NAL unit packet, or FU-A packets. */
function fragmentUnit(unit: Uint8Array) {
  if (unit.length <= MAX_PAYLOAD_BYTES) return [unit];
  const count = Math.ceil((unit.length - 1) / MAX_PAYLOAD_BYTES);
  return Array.from({ length: count }, (_, index) => {
    const flags = (index === 0 ? 0x80 : 0) | (index === count - 1 ? 0x40 : 0);
    const part = unit.subarray(1 + index * MAX_PAYLOAD_BYTES, 1 + (index + 1) * MAX_PAYLOAD_BYTES);
    return Buffer.concat([Buffer.from([(unit[0]! & 0xe0) | 28, flags | (unit[0]! & 31)]), part]);
  });
}

class RtspServer {
  /** These streams send nothing, and resume at a keyframe. */
  pausedStreams: string[] = [];
  private readonly streams: Map<string, Uint8Array[][]>;
  private readonly server = createServer((socket) => this.serveClient(socket));
  private sessionCount = 0;

  constructor(
    paths: Record<string, string>,
    private readonly phaseIntervalFrames: number,
  ) {
    this.streams = new Map(Object.entries(paths).map(([name, path]) => [name, readAccessUnits(path)]));
  }

  /** Returns the URL to which a stream's name is appended. */
  async listen() {
    await once(this.server.listen(0, "127.0.0.1"), "listening");
    return `rtsp://127.0.0.1:${(this.server.address() as AddressInfo).port}/`;
  }

  private serveClient(socket: Socket) {
    let input = "";
    socket.setNoDelay().on("error", () => socket.destroy());
    socket.on("data", (data) => {
      const requests = (input + data.toString("latin1")).split("\r\n\r\n");
      input = requests.pop()!;
      for (const request of requests) {
        const [, method, stream] = /([A-Z_]+) rtsp:\/\/[^/]+\/(\w+)/.exec(request)!;
        const body = method === "DESCRIBE" ? SDP : "";
        const headers = [/CSeq: \d+/.exec(request)![0], "Session: 1", `Content-Length: ${body.length}`];
        if (method === "SETUP") headers.push("Transport: RTP/AVP/TCP;unicast;interleaved=0-1");
        socket.write(["RTSP/1.0 200 OK", ...headers, "", body].join("\r\n"));
        if (method === "PLAY") this.sendVideo(socket, stream!);
      }
    });
  }

  private sendVideo(socket: Socket, stream: string) {
    const phase = this.phaseIntervalFrames * this.sessionCount++;
    let frameNumber = Math.ceil((Date.now() * FRAME_RATE) / 1000);
    let sequence = 0;
    let isSending = false;
    const sendFrame = () => {
      const units = this.streams.get(stream)![(frameNumber + phase) % LOOP_FRAME_COUNT]!;
      isSending = !this.pausedStreams.includes(stream) && (isSending || (units.at(-1)![0]! & 31) === 5);
      const packets = (isSending ? units.flatMap(fragmentUnit) : []).flatMap((payload, index, payloads) => {
        const header = Buffer.from([
          0x24,
          0,
          0,
          0,
          0x80,
          index === payloads.length - 1 ? 0xe0 : 0x60,
          ...Array(10).fill(1),
        ]);
        header.writeUInt16BE(12 + payload.length, 2);
        header.writeUInt16BE(sequence++ % 2 ** 16, 6);
        header.writeUInt32BE((frameNumber * TICKS_PER_FRAME) % 2 ** 32, 8);
        return [header, payload];
      });
      socket.write(Buffer.concat(packets));
    };
    const getDelayMs = () => (1000 * frameNumber) / FRAME_RATE - Date.now();
    // One frame for each timer would fall ever further behind while the timers are late.
    const sendDueFrames = () => {
      if (socket.destroyed) return;
      for (; getDelayMs() <= 0; ++frameNumber) sendFrame();
      setTimeout(sendDueFrames, getDelayMs() + 1);
    };
    setTimeout(sendDueFrames, 1000 / FRAME_RATE);
  }
}

const server = new RtspServer(JSON.parse(process.argv[2]!), Number(process.argv[3]));
process.on("message", (streams: string[]) => (server.pausedStreams = streams));
process.on("disconnect", () => process.exit());
process.send!(await server.listen());
