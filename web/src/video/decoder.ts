import { PoseQueue } from "../steering/picture_pose";
import { findCodecString } from "./codec_string";
import type { Frame } from "./frames";
import { declareReorderDepth, hasH264Sps, isH264Idr, MAX_DPB_FRAME_COUNT } from "./h264_sps";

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
const NO_IDR: DecoderProblem = {
  title: "This browser cannot start the stream",
  advice: "Turn off the camera's intra refresh and open GOPs. Recording and export still work.",
};
const SYNTHETIC_SOURCE: DecoderProblem = {
  title: "Synthetic test data",
  advice: "This camera sends random bytes, not pictures. Set its video source to an RTSP URL or a file.",
};

function describeUnsupportedCodec(frame: Frame, codecString: string): DecoderProblem {
  const advice = "Set the camera to H.264, or use another browser. Recording and export still work.";
  return { title: `This browser cannot decode ${frame.codec}`, advice: `The stream is ${codecString}. ${advice}` };
}

const isRecoveryPoint = (keyframe: Frame): boolean => keyframe.codec === "H.264" && !isH264Idr(keyframe.data);

/** A VideoDecoder that configures itself from keyframes and, after any error, restarts at the next one. */
export class Decoder {
  /** Why the current stream cannot be shown. */
  problem: DecoderProblem | null = null;
  /** The latest keyframe at which decoding could not start. */
  private rejectedKeyframe: Frame | null = null;
  /** A decode error has occurred since the last keyframe. */
  hasFailed = false;
  private decoder: VideoDecoder | null = null;
  private codecString: string | null = null;
  private errorHandling: Promise<void> | null = null;
  private readonly poses = new PoseQueue();
  private measuredDepth = 0;
  /** An open GOP's leading pictures refer to the previous GOP, so they are wrong without it. */
  private minPresentationTicks = -Infinity;
  /** The keyframe of the current GOP, if decoding started there. */
  private startFrame: Frame | null = null;
  private keyframeDepth = 0;
  private declaredDepth = 0;
  /** The latest measured frames since a keyframe. */
  private recentFrames: Frame[] = [];

  /** `handlePicture` must close the picture, whose timestamp is its frame's presentation time. */
  constructor(
    private readonly handlePicture: (picture: VideoFrame) => void,
    private readonly handleDequeue: (() => void) | null = null,
  ) {}

  get isBusy(): boolean {
    return (this.decoder?.decodeQueueSize ?? 0) >= MAX_DECODE_QUEUE_SIZE;
  }

  /** How many pictures the decoder holds back. */
  get reorderDepth(): number {
    return Math.max(this.measuredDepth, this.declaredDepth);
  }

  /** Call with each frame as soon as it is known, so that its GOP's keyframe can declare the right depth. */
  measureReordering(frames: Frame[]): void {
    for (const frame of frames) {
      const earlierFrames = frame.isKeyframe ? [] : this.recentFrames.slice(-MAX_DPB_FRAME_COUNT);
      const depth = earlierFrames.filter((earlier) => earlier.presentationTicks > frame.presentationTicks).length;
      this.measuredDepth = Math.max(this.measuredDepth, depth);
      this.recentFrames = [...earlierFrames, frame];
    }
  }

  decodeFrame(frame: Frame): void {
    let { data } = frame;
    if (frame.isKeyframe) this.startGop(frame);
    if (this.decoder?.state !== "configured" || frame.presentationTicks < this.minPresentationTicks) return;
    if (frame.codec === "H.264" && hasH264Sps(data)) {
      ({ data, reorderDepth: this.declaredDepth } = declareReorderDepth(data, this.keyframeDepth));
    }
    const timestamp = Math.round(frame.presentationTimeMs * 1000);
    this.poses.addFrame(frame, timestamp);
    try {
      const type = frame.isKeyframe ? "key" : "delta";
      this.decoder.decode(new EncodedVideoChunk({ type, timestamp, data }));
    } catch {
      this.handleFailure(this.startFrame);
    }
  }

  /** Returns whether decoding could not start at `keyframe`, and if so forgets that failure. */
  takeStartFailure(keyframe: Frame): boolean {
    if (this.rejectedKeyframe !== keyframe) return false;
    this.rejectedKeyframe = this.problem = null;
    this.hasFailed = false;
    return true;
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

  private startGop(keyframe: Frame): void {
    const previous = this.decoder;
    this.configureFor(keyframe);
    // Some cameras repeat the SPS before other frames, where a different one would reset the decoder.
    this.keyframeDepth = this.measuredDepth;
    const isContinued = this.decoder === previous && !keyframe.followsGap;
    this.minPresentationTicks = isContinued ? -Infinity : keyframe.presentationTicks;
    this.startFrame = isContinued ? null : keyframe;
    // Only an IDR clears the decoder's references by itself.
    if (this.decoder === previous && keyframe.followsGap) void this.flush();
  }

  private configureFor(keyframe: Frame): void {
    const codecString = findCodecString(keyframe);
    if (codecString !== null && codecString === this.codecString) return;
    this.close();
    if (this.problem !== NO_IDR || !isRecoveryPoint(keyframe)) this.problem = null;
    if (keyframe.codec === "synthetic") this.problem = SYNTHETIC_SOURCE;
    else if (typeof VideoDecoder === "undefined") this.problem = isSecureContext ? NO_WEBCODECS : INSECURE_CONTEXT;
    this.hasFailed = codecString === null;
    if ((this.problem && this.problem !== NO_IDR) || codecString === null) return;

    this.codecString = codecString;
    const decoder = new VideoDecoder({
      output: (picture) => {
        if (this.problem === NO_IDR) this.problem = null;
        this.handlePicture(this.poses.labelPicture(picture));
      },
      error: () => void (this.errorHandling = this.handleError(decoder, keyframe, codecString)),
    });
    decoder.ondequeue = this.handleDequeue;
    decoder.configure({ codec: codecString, optimizeForLatency: true });
    this.decoder = decoder;
  }

  /** Browsers disagree on the error that an unsupported codec causes, so this asks. */
  private async handleError(decoder: VideoDecoder, keyframe: Frame, codecString: string): Promise<void> {
    // A player may feed the next GOP meanwhile.
    const { startFrame } = this;
    const { supported } = await VideoDecoder.isConfigSupported({ codec: codecString });
    if (this.decoder !== decoder) return;
    if (supported) this.handleFailure(startFrame);
    else this.problem = describeUnsupportedCodec(keyframe, codecString);
  }

  private handleFailure(startFrame: Frame | null): void {
    this.close();
    this.hasFailed = true;
    // Chromium starts at no P picture, and at no open GOP that has a B-pyramid or whose frame_num is 0.
    if (!startFrame || !isRecoveryPoint(startFrame)) return;
    this.problem = NO_IDR;
    this.rejectedKeyframe = startFrame;
  }
}
