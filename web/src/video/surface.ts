/** A canvas that holds the newest decoded picture until the next animation frame paints it. */
export class Surface {
  /** The presentation time of the painted picture. */
  pictureTimeMs: number | null = null;
  private readonly context: CanvasRenderingContext2D | null;
  private pending: VideoFrame | null = null;

  /** `getMaxWidth` returns the width in device pixels beyond which resolution would be wasted. */
  constructor(
    private readonly canvas: HTMLCanvasElement,
    private readonly getMaxWidth: () => number = () => Infinity,
  ) {
    this.context = canvas.getContext("2d", { alpha: false });
    this.clear();
  }

  /** Takes ownership of `picture`. Hardware decoders stall if many pictures stay open. */
  readonly offerPicture = (picture: VideoFrame): void => {
    this.pending?.close();
    this.pending = picture;
  };

  /** Returns whether there was a new picture. */
  paint(): boolean {
    const { canvas, pending } = this;
    if (!pending) return false;
    const width = Math.max(1, Math.min(pending.displayWidth, Math.ceil(this.getMaxWidth())));
    const height = Math.ceil((width * pending.displayHeight) / pending.displayWidth);
    if (canvas.width !== width || canvas.height !== height) Object.assign(canvas, { width, height });
    this.context?.drawImage(pending, 0, 0, width, height);
    this.pictureTimeMs = pending.timestamp / 1000;
    pending.close();
    this.pending = null;
    return true;
  }

  /** Also releases the canvas's memory. */
  clear(): void {
    this.pending?.close();
    this.pending = this.pictureTimeMs = null;
    this.canvas.width = this.canvas.height = 0;
  }
}
