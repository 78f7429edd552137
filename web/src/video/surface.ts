import { picturePoses } from "../steering/picture_pose";

declare const MediaStreamTrackGenerator:
  (new (init: { kind: "video" }) => MediaStreamTrack & { writable: WritableStream<VideoFrame> }) | undefined;

/** Shows decoded pictures in an element that it adds to a container. */
export interface Surface {
  /** The presentation time of the picture on the screen. */
  readonly pictureTimeMs: number | null;
  /** Takes ownership of `picture`. Hardware decoders stall if many pictures stay open. */
  readonly offerPicture: (picture: VideoFrame) => void;
  /** Call before a repaint. */
  paint(): void;
  /** Removes the element and releases its memory. */
  close(): void;
}

/** Holds the newest picture until paint() draws it on the main thread. */
export class CanvasSurface implements Surface {
  pictureTimeMs: number | null = null;
  private readonly canvas = document.createElement("canvas");
  private readonly context = this.canvas.getContext("2d", { alpha: false });
  private pending: VideoFrame | null = null;

  /** `getMaxWidth` returns the width in device pixels beyond which resolution would be wasted. */
  constructor(
    private readonly container: Element,
    private readonly getMaxWidth: () => number = () => Infinity,
  ) {
    container.append(this.canvas);
  }

  readonly offerPicture = (picture: VideoFrame): void => {
    this.pending?.close();
    this.pending = picture;
  };

  paint(): void {
    const { canvas, pending } = this;
    if (!pending) return;
    const width = Math.max(1, Math.min(pending.displayWidth, Math.ceil(this.getMaxWidth())));
    const height = Math.ceil((width * pending.displayHeight) / pending.displayWidth);
    if (canvas.width !== width || canvas.height !== height) Object.assign(canvas, { width, height });
    this.context?.drawImage(pending, 0, 0, width, height);
    this.pictureTimeMs = pending.timestamp / 1000;
    picturePoses.set(this.container, picturePoses.get(pending));
    pending.close();
    this.pending = null;
  }

  clear(): void {
    this.pending?.close();
    this.pending = this.pictureTimeMs = null;
    this.context?.clearRect(0, 0, this.canvas.width, this.canvas.height);
    // No bearing can be taken without a picture.
    picturePoses.set(this.container, null);
  }

  close(): void {
    this.pending?.close();
    this.canvas.width = 0;
    this.canvas.remove();
  }
}

/** Passes pictures to a video element, which the compositor paints without the main thread. */
class TrackSurface implements Surface {
  pictureTimeMs: number | null = null;
  private readonly video = document.createElement("video");
  private readonly writer: WritableStreamDefaultWriter<VideoFrame>;
  private frameCallback: number;

  constructor(
    private readonly container: Element,
    private readonly track: MediaStreamTrack & { writable: WritableStream<VideoFrame> },
  ) {
    this.writer = track.writable.getWriter();
    const srcObject = new MediaStream([track]);
    Object.assign(this.video, { srcObject, muted: true, autoplay: true, disablePictureInPicture: true });
    container.append(this.video);
    this.frameCallback = this.video.requestVideoFrameCallback(this.handlePresentation);
  }

  readonly offerPicture = (picture: VideoFrame): void => {
    picturePoses.set(this.container, picturePoses.get(picture));
    this.writer.write(picture).catch(() => picture.close());
  };

  paint(): void {
    // The browser pauses a video element that is moved within the document.
    if (this.video.paused) this.video.play().catch(() => undefined);
  }

  close(): void {
    this.video.cancelVideoFrameCallback(this.frameCallback);
    this.writer.close().catch(() => undefined);
    this.track.stop();
    this.video.srcObject = null;
    this.video.remove();
  }

  /** Dates the picture that was presented, not the one last written, so a stuck element cannot pass for live. */
  private readonly handlePresentation: VideoFrameRequestCallback = (_, { mediaTime }) => {
    this.pictureTimeMs = mediaTime * 1000;
    this.frameCallback = this.video.requestVideoFrameCallback(this.handlePresentation);
  };
}

/** Without a GPU, a track carries several times as many pictures as a canvas; see journal/console.md. */
export function createLiveSurface(container: Element, getMaxWidth?: () => number): Surface {
  if (typeof MediaStreamTrackGenerator === "undefined") return new CanvasSurface(container, getMaxWidth);
  return new TrackSurface(container, new MediaStreamTrackGenerator({ kind: "video" }));
}
