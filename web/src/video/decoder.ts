import { findCodecString } from "./codec_string";
import type { Frame } from "./frames";

/** Keeps the backlog outside WebCodecs, where it can be dropped. */
const MAX_DECODE_QUEUE_SIZE = 8;

export interface DecoderProblem {
  title: string;
  advice: string;
}

const INSECURE_CONTEXT: DecoderProblem = {
  title: "Video needs HTTPS",
  advice: "Browsers decode video only on https:// and localhost addresses. Open the gateway's https:// address.",
};
const NO_WEBCODECS: DecoderProblem = {
  title: "This browser cannot decode video",
  advice: "It lacks WebCodecs. Use a current Chrome, Chromium or Edge.",
};
const SYNTHETIC_SOURCE: DecoderProblem = {
  title: "Synthetic test data",
  advice: "This camera sends random bytes, not pictures. Set its video source to an RTSP URL or a file.",
};

function describeUnsupportedCodec(frame: Frame, codecString: string): DecoderProblem {
  const advice = "Set the camera to H.264, or use another browser. Recording and export still work.";
  return { title: `This browser cannot decode ${frame.codec}`, advice: `The stream is ${codecString}. ${advice}` };
}

/** A VideoDecoder that configures itself from keyframes and, after any error, restarts at the next one. */
export class Decoder {
  /** Why the current stream can never be shown. */
  problem: DecoderProblem | null = null;
  /** A decode error has occurred since the last keyframe. */
  hasFailed = false;
  private decoder: VideoDecoder | null = null;
  private codecString: string | null = null;
  private errorHandling: Promise<void> | null = null;

  /** `handlePicture` must close the picture, whose timestamp is its frame's presentation time. */
  constructor(
    private readonly handlePicture: (picture: VideoFrame) => void,
    private readonly handleDequeue: (() => void) | null = null,
  ) {}

  get isBusy(): boolean {
    return (this.decoder?.decodeQueueSize ?? 0) >= MAX_DECODE_QUEUE_SIZE;
  }

  decodeFrame(frame: Frame): void {
    if (frame.isKeyframe) this.configureFor(frame);
    if (this.decoder?.state !== "configured") return;
    const timestamp = Math.round(frame.presentationTimeMs * 1000);
    try {
      const type = frame.isKeyframe ? "key" : "delta";
      this.decoder.decode(new EncodedVideoChunk({ type, timestamp, data: frame.data }));
    } catch {
      this.handleFailure();
    }
  }

  /** Outputs the pictures that are held for reordering. The next frame must be a keyframe. */
  async flush(): Promise<void> {
    // The error callback reports a failure.
    await this.decoder?.flush().catch(() => undefined);
    await this.errorHandling;
  }

  /** Discards all pending pictures. The next keyframe opens a new VideoDecoder. */
  close(): void {
    // Closing fires a dequeue event, in which a player that has been closed would open another decoder.
    if (this.decoder) this.decoder.ondequeue = null;
    if (this.decoder?.state === "configured") this.decoder.close();
    this.decoder = this.codecString = null;
  }

  private configureFor(keyframe: Frame): void {
    const codecString = findCodecString(keyframe);
    if (codecString !== null && codecString === this.codecString) return;
    this.close();
    this.problem = null;
    if (keyframe.codec === "synthetic") this.problem = SYNTHETIC_SOURCE;
    else if (typeof VideoDecoder === "undefined") this.problem = isSecureContext ? NO_WEBCODECS : INSECURE_CONTEXT;
    this.hasFailed = codecString === null;
    if (this.problem || codecString === null) return;

    this.codecString = codecString;
    const decoder = new VideoDecoder({
      output: this.handlePicture,
      error: () => void (this.errorHandling = this.handleError(decoder, keyframe, codecString)),
    });
    decoder.ondequeue = this.handleDequeue;
    decoder.configure({ codec: codecString, optimizeForLatency: true });
    this.decoder = decoder;
  }

  /** Browsers disagree on the error that an unsupported codec causes, so this asks. */
  private async handleError(decoder: VideoDecoder, keyframe: Frame, codecString: string): Promise<void> {
    const { supported } = await VideoDecoder.isConfigSupported({ codec: codecString });
    if (this.decoder !== decoder) return;
    if (supported) this.handleFailure();
    else this.problem = describeUnsupportedCodec(keyframe, codecString);
  }

  private handleFailure(): void {
    this.close();
    this.hasFailed = true;
  }
}
