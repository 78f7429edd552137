import { LIVE_DEADLINE_MS } from "../stream/cursor";
import { NO_OPTIONS, type SubscriptionOptions } from "../stream/messages";
import type { StreamListener, Subscription, ViewerClient } from "../stream/viewer_client";
import { OverloadPolicy } from "./overload_policy";
import type { Cause, PictureStatus } from "./picture_status";
import { findMainCause, MAX_PLAYOUT_DELAY_MS, StreamTrack, type TrackListener } from "./stream_track";
import type { Surface } from "./surface";

const COMMON_OPTIONS = { ...NO_OPTIONS, hasEarlyFrames: true, hasRecoveredBlocks: true, hasSubstream: true };
const BOTH_STREAMS: SubscriptionOptions = { ...COMMON_OPTIONS, hasMainStream: true };
const ONLY_SUBSTREAM: SubscriptionOptions = { ...COMMON_OPTIONS, requestsSubstream: true };
/** Leaves time to replace the label before LIVE_DEADLINE_MS. */
const MAX_LIVE_AGE_MS = LIVE_DEADLINE_MS - 100;
/** A short gap stays on the tile for this long after its end. */
const RECENT_GAP_DISPLAY_MS = 15_000;
/** A tile is new for this long. Its cached GOP waits until the new tiles show their keyframes, or until then. */
const FIRST_PICTURE_TIMEOUT_MS = 400;
/** A decoder that outputs nothing for this long reorders frames, and needs more than the keyframe. */
const KEYFRAME_OUTPUT_TIMEOUT_MS = 60;
/** The other stream is shown once it is this far ahead. A smaller lead is the jitter of a block. */
const SWITCH_LEAD_MS = 600;
/** While both streams arrive, the main stream returns only after this much video without a gap. */
const MIN_MAIN_RUN_MS = 2000;
/** It must also have nearly caught up, or a lag around SWITCH_LEAD_MS would alternate the streams. */
const MAX_RETURN_LAG_MS = 200;
/**
 * Each stream is dated separately, and a date may be too early by up to its frame's apparent transit time. A switch skips
 * that much rather than repeat it: at least the dates' jitter, and at most the doubt that a camera node lets pass.
 */
const SWITCH_MARGINS_MS = { min: 50, max: 750 };
/** A congested camera still sends a main keyframe every 10 s. In between, late statuses suggest other causes. */
const CONGESTION_MEMORY_MS = 15_000;
/** Once the picture is this old, a keyframe block that arrives too late to be live replaces it, labeled with its age. */
const MAX_FREEZE_MS = 6000;
/** Frames that are closer than this many frame intervals have none missing between them. */
const MIN_GAP_INTERVAL_COUNT = 1.5;

/** The open players of each page, which compete for its processors. */
const playersByClient = new WeakMap<ViewerClient, Set<LivePlayer>>();

/** Plays one camera live, from its main stream or else its substream. Capture times on the screen only increase. */
export class LivePlayer implements TrackListener {
  /** Whether the camera has a substream to request if this computer or its connection is too slow. */
  hasSubstream = false;
  /** Requests the substream even without an overload. */
  prefersSubstream = false;
  private subscription: Subscription;
  private readonly main: StreamTrack;
  private readonly substream: StreamTrack;
  private shownTrack: StreamTrack;
  private readonly overloadPolicy = new OverloadPolicy();
  private readonly players: Set<LivePlayer>;
  private readonly startTimeMs: number;
  /** Older pictures are not shown. */
  private minPictureTimeMs = -Infinity;
  /** The source of the latest picture. */
  private pictureTrack: StreamTrack | null = null;
  /** Pictures between these capture times are from the substream. */
  private reducedSpan = { beginTimeMs: Infinity, endTimeMs: Infinity };
  private reductionCause: Cause = "waiting_for_keyframe";
  private congestionTimeMs = -Infinity;

  constructor(
    private readonly client: ViewerClient,
    private readonly camera: number,
    private readonly surface: Surface,
    private readonly getNowMs: () => number,
  ) {
    this.startTimeMs = getNowMs();
    this.shownTrack = this.main = new StreamTrack(this, getNowMs);
    this.substream = new StreamTrack(this, getNowMs);
    this.subscription = client.subscribe(camera, BOTH_STREAMS, this.handleEvent);
    this.players = (playersByClient.get(client) ?? new Set<LivePlayer>()).add(this);
    playersByClient.set(client, this.players);
  }

  /** Call once per animation frame. */
  renderFrame(): PictureStatus {
    // If the line cannot carry even the first block, no further event reports that.
    if (this.pictureTrack === null && this.stallCause === "slow_connection") this.handleOverload("slow_connection");
    const cause = this.prefersSubstream ? "low_bandwidth" : this.overloadPolicy.getCause(this.getNowMs());
    const options = cause && this.hasSubstream ? ONLY_SUBSTREAM : BOTH_STREAMS;
    if (options !== this.subscription.options) {
      if (cause && this.hasSubstream) this.main.setGapCause(cause);
      this.subscription = this.client.subscribe(this.camera, options, this.handleEvent);
    }
    this.main.feedDecoder();
    this.substream.feedDecoder();
    this.surface.paint();
    return this.getStatus();
  }

  close(): void {
    this.players.delete(this);
    this.client.unsubscribe(this.subscription);
    this.main.decoder.close();
    this.substream.decoder.close();
    this.surface.close();
  }

  handlePicture(track: StreamTrack, picture: VideoFrame): void {
    const timeMs = picture.timestamp / 1000;
    const previous = this.pictureTrack ?? track;
    const { min, max } = SWITCH_MARGINS_MS;
    const marginMs = track === previous ? 0 : Math.min(Math.max(previous.transitMs, min), max);
    if (track !== this.shownTrack || timeMs <= this.minPictureTimeMs + marginMs) {
      picture.close();
      return;
    }
    this.minPictureTimeMs = timeMs;
    this.pictureTrack = track;
    const wasReduced = this.isReduced(Number.MAX_VALUE);
    if (track === this.substream && !wasReduced) this.reducedSpan = { beginTimeMs: timeMs, endTimeMs: Infinity };
    if (track === this.main && wasReduced) this.reducedSpan.endTimeMs = timeMs;
    this.surface.offerPicture(picture);
  }

  mustWait(): boolean {
    const nowMs = this.getNowMs();
    const { firstDecodeTimeMs } = this.shownTrack;
    const isNew = ({ startTimeMs }: LivePlayer): boolean => nowMs - startTimeMs < FIRST_PICTURE_TIMEOUT_MS;
    if (!isNew(this) || firstDecodeTimeMs === null) return false;
    if (this.minPictureTimeMs === -Infinity && nowMs - firstDecodeTimeMs >= KEYFRAME_OUTPUT_TIMEOUT_MS) return false;
    return [...this.players].some(
      (player) => isNew(player) && player.surface.pictureTimeMs === null && !player.stallCause,
    );
  }

  handleOverload(cause: Cause): void {
    if (this.subscription.options.hasMainStream) this.overloadPolicy.recordOverload(this.getNowMs(), cause);
  }

  private get stallCause(): Cause | null {
    const { options, cursors } = this.subscription;
    // On a slow line, a large block can outlast the timeout of a connection to a healthy gateway.
    const { active, isLineSlow } = this.client.selector;
    if (cursors.main.stallCause === "gateway_failover" && active && isLineSlow) return "slow_connection";
    if (options.hasMainStream) return cursors.main.stallCause;
    // Until a requested substream starts, its cursor is overdue without any fault.
    const { stallCause } = cursors.substream;
    return stallCause === "radio_loss" && !this.substream.hasLiveMedia ? null : stallCause;
  }

  private readonly handleEvent: StreamListener = (event, stream) => {
    const { main, substream } = this;
    // A stall lasts until a newer picture is painted, not only until media arrives.
    if (stream === "main" && event.type === "stall") main.setGapCause(event.cause);
    if (stream === "main" && "cause" in event && event.cause === "slow_connection") this.handleOverload(event.cause);
    // The choice precedes decoding, so that the first picture of the other stream is not discarded.
    const track = stream === "main" ? main : substream;
    const isStill =
      event.type === "recovered" && event.block.isKeyframe && this.getNowMs() - this.minPictureTimeMs > MAX_FREEZE_MS;
    track.handleEvent(isStill ? { ...event, type: "priming" } : event);
    this.chooseTrack();
    track.feedDecoder();
    const isCongested = this.stallCause === "congestion" || ("cause" in event && event.cause === "congestion");
    if (isCongested) this.congestionTimeMs = this.getNowMs();
    if (main.gap?.endTimeMs === Infinity) this.updateReductionCause(main.gap.cause);
  };

  private updateReductionCause(gapCause: Cause): void {
    // An outage stops the substream too, so it cannot explain why only the substream arrives.
    const cause = gapCause === "no_route" || gapCause === "gateway_failover" ? "waiting_for_keyframe" : gapCause;
    const isGuess = cause === "camera_silent" || cause === "waiting_for_keyframe";
    const wasCongested = this.getNowMs() - this.congestionTimeMs < CONGESTION_MEMORY_MS;
    this.reductionCause = isGuess && wasCongested ? "congestion" : cause;
  }

  private chooseTrack(): void {
    const { main, substream } = this;
    const mainLeadMs = main.newestTimeMs - substream.newestTimeMs;
    const isMainSteady = main.newestTimeMs - main.runBeginTimeMs >= MIN_MAIN_RUN_MS;
    let next = this.shownTrack;
    if (-mainLeadMs > (main.runBeginTimeMs === Infinity ? 0 : SWITCH_LEAD_MS)) next = substream;
    else if (mainLeadMs > SWITCH_LEAD_MS || (isMainSteady && -mainLeadMs < MAX_RETURN_LAG_MS)) next = main;
    this.shownTrack = next;
  }

  private isReduced(pictureTimeMs: number): boolean {
    // The tolerance covers the rounding of a picture's timestamp.
    return pictureTimeMs >= this.reducedSpan.beginTimeMs - 1 && pictureTimeMs < this.reducedSpan.endTimeMs - 1;
  }

  private getStatus(): PictureStatus {
    const nowMs = this.getNowMs();
    const { pictureTimeMs } = this.surface;
    const ageMs = pictureTimeMs === null ? null : Math.max(0, nowMs - pictureTimeMs);
    const isReduced = pictureTimeMs === null ? this.shownTrack === this.substream : this.isReduced(pictureTimeMs);
    const track = isReduced ? this.substream : this.main;
    const { gap, decoder } = track;
    const isSubstreamIdle = this.subscription.cursors.substream.stallCause !== null;
    const isStale = isSubstreamIdle || (ageMs ?? Infinity) > MAX_LIVE_AGE_MS;
    if (this.stallCause && (!isReduced || isStale)) return { state: "stalled", cause: this.stallCause, ageMs };
    if (decoder.problem) return { state: "unsupported", problem: decoder.problem, ageMs: null };
    if (decoder.hasFailed) return { state: "gap", cause: "decode_error", ageMs };
    if (gap && (pictureTimeMs ?? -Infinity) < gap.endTimeMs - 1) return { state: "gap", cause: gap.cause, ageMs };
    if (track.hasLiveMedia && track.isWaitingForKeyframe) return { state: "waiting_for_keyframe", ageMs };
    if (!track.hasLiveMedia || ageMs === null) return { state: "starting", ageMs };
    if (ageMs > MAX_LIVE_AGE_MS) return this.explainOldPicture(nowMs, ageMs);
    if (isReduced) return { state: "reduced", cause: this.reductionCause, ageMs };

    // The substream may have filled the end of the main stream's gap.
    const wasFilled = gap !== null && this.reducedSpan.endTimeMs > gap.beginTimeMs;
    const endTimeMs = Math.min(gap?.endTimeMs ?? -Infinity, wasFilled ? this.reducedSpan.beginTimeMs : Infinity);
    const durationMs = gap && nowMs - endTimeMs < RECENT_GAP_DISPLAY_MS ? endTimeMs - gap.beginTimeMs : 0;
    const hasGap = gap && durationMs > MIN_GAP_INTERVAL_COUNT * track.frameIntervalMs;
    return { state: "live", ageMs, recentGap: hasGap ? { cause: findMainCause(gap), durationMs } : null };
  }

  private explainOldPicture(nowMs: number, ageMs: number): PictureStatus {
    const hasNewerVideo = nowMs - this.shownTrack.newestTimeMs < MAX_PLAYOUT_DELAY_MS;
    // Until the decoder has worked through the priming blocks, a backlog is normal.
    if (hasNewerVideo && nowMs - this.startTimeMs < LIVE_DEADLINE_MS) return { state: "starting", ageMs };
    if (hasNewerVideo) return { state: "stalled", cause: "slow_computer", ageMs };
    return {
      state: "stalled",
      cause: this.client.state === "disconnected" ? "gateway_failover" : "slow_connection",
      ageMs,
    };
  }
}
