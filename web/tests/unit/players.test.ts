import assert from "node:assert/strict";
import { describe, it } from "node:test";
import { setImmediate } from "node:timers/promises";
import { ArchivePlayer } from "../../src/video/archive_player";
import { LATEST_BLOCK } from "../../src/video/clock_step";
import { LivePlayer } from "../../src/video/live_player";
import type { PictureStatus } from "../../src/video/picture_status";
import { THUMBNAIL_LABEL_INTERVAL_MS, ThumbnailPoller } from "../../src/video/thumbnail_poller";
import { BLOCK_MS, FakeNetwork, FakeSurface, FIRST_ID, type MediaOptions } from "../support/fake_gateway";

const listRange = (begin: number, end: number) => Array.from({ length: end - begin }, (_, index) => begin + index);

describe("LivePlayer", () => {
  function startPlayer(startTimeMs = 0) {
    const [network, surface] = [new FakeNetwork(), new FakeSurface()];
    network.runUntil(startTimeMs);
    const player = new LivePlayer(network.client, 7, surface, network.getNowMs);
    const runUntil = (timeMs: number) => network.runUntil(timeMs, () => player.renderFrame());
    /** Each block arrives `delayMs` after the capture of its first frame. */
    const playBlocks = (indices: number[], delayMs = 300, ...variants: MediaOptions[]) => {
      for (const index of indices) {
        runUntil(index * BLOCK_MS + delayMs);
        for (const options of variants.length > 0 ? variants : [{}]) network.socket.sendBlock(index, options);
      }
    };
    const describeStatus = () => {
      const status = player.renderFrame();
      return "cause" in status ? `${status.state} ${status.cause}` : status.state;
    };
    return { network, surface, player, runUntil, playBlocks, describeStatus };
  }

  it("spreads a block's frames over its duration", () => {
    const { player, playBlocks, runUntil } = startPlayer();
    playBlocks([0, 1]);
    assert.deepEqual(player.renderFrame(), { state: "live", ageMs: 300, recentGap: null });
    runUntil(600);
    assert.equal(player.renderFrame().ageMs, 300);
  });

  it("decodes nothing between a lost block and the next keyframe, and keeps the gap on display", () => {
    const { player, surface, playBlocks, describeStatus } = startPlayer();
    playBlocks([0, 1, ...listRange(3, 10)]);
    assert.equal(describeStatus(), "gap radio_loss");
    playBlocks([10]);
    assert.deepEqual(surface.pictureTimes, [0, 100, 200, 300, 2000]);
    assert.deepEqual(player.renderFrame(), {
      state: "live",
      ageMs: 300,
      recentGap: { cause: "radio_loss", durationMs: 1700 },
    });
  });

  it("replaces its connections when capture times show that the computer's clock has lost time", () => {
    const { network, player, playBlocks, runUntil } = startPlayer();
    playBlocks(listRange(0, 10));
    const sockets = network.gateways.map(({ socket }) => socket);
    playBlocks([10], 300, { clockOffsetMs: 6000 });
    assert.ok(sockets.every((socket) => socket.isClosed));
    runUntil(3500);
    playBlocks(listRange(20, 25));
    assert.equal(player.renderFrame().ageMs, 300);
    // Another loss soon afterwards is only corrected, so the next pictures are not taken for older ones.
    playBlocks(listRange(25, 30), 300, { clockOffsetMs: 6000, minAgeMs: 300 });
    assert.equal(player.renderFrame().ageMs, 300);
  });

  it("measures a gap without a forward step of the computer's clock", () => {
    const { network, player, playBlocks, runUntil } = startPlayer();
    playBlocks(listRange(0, 9));
    network.nowMs += 3600_000;
    runUntil(3600_000 + 2300);
    network.socket.sendBlock(10, { clockOffsetMs: 3600_000 });
    runUntil(3600_000 + 2350);
    const status = player.renderFrame();
    assert.equal(status.state === "live" && status.recentGap?.durationMs, 300);
  });

  it("does not blame the radio for a substream that a slow line holds back", () => {
    for (const isLineSlow of [false, true]) {
      const { network, player, playBlocks, runUntil, describeStatus } = startPlayer();
      player.hasSubstream = player.prefersSubstream = true;
      player.renderFrame();
      playBlocks(listRange(0, 5), 300, { stream: "substream" });
      playBlocks([5], 300, { stream: "substream", gapCause: isLineSlow ? 4 : 0 });
      runUntil(network.nowMs + 2500);
      assert.equal(describeStatus(), isLineSlow ? "stalled slow_connection" : "stalled radio_loss");
    }
  });

  it("tells the camera's present by the dates of its video", () => {
    const { network, playBlocks } = startPlayer();
    playBlocks([0], 300, { dateOffsetMs: 40_000 });
    assert.equal(network.client.findCameraUtcMs(7), 40_300);
  });

  it("gives the camera's cause for blocks that the camera skipped", () => {
    const { network, playBlocks, runUntil, describeStatus } = startPlayer();
    playBlocks([0]);
    runUntil(900);
    network.socket.sendBlock(3, { skippedCount: 2 });
    assert.equal(describeStatus(), "gap congestion");
  });

  it("shows a cached picture at once, but not as live", () => {
    const { network, player, playBlocks, describeStatus } = startPlayer(500);
    for (const index of [0, 1]) network.socket.sendBlock(index, { minAgeMs: 10 });
    assert.deepEqual(player.renderFrame(), { state: "starting", ageMs: 200 });
    playBlocks([2]);
    assert.equal(describeStatus(), "live");
  });

  it("decodes only its keyframe while another new tile has no picture, for at most 400 ms", () => {
    const { network, surface, runUntil } = startPlayer(500);
    for (const index of [0, 1]) network.socket.sendBlock(index, { minAgeMs: 10 });
    assert.deepEqual(surface.pictureTimes, [0, 100, 200, 300]);

    const { client, getNowMs } = network;
    const newSurface = new FakeSurface();
    new LivePlayer(client, 8, new FakeSurface(), getNowMs);
    const newPlayer = new LivePlayer(client, 7, newSurface, getNowMs);
    for (const index of [0, 1]) network.socket.sendBlock(index, { minAgeMs: 10 });
    runUntil(850);
    newPlayer.renderFrame();
    assert.deepEqual(newSurface.pictureTimes, [0]);
    runUntil(900);
    newPlayer.renderFrame();
    assert.deepEqual(newSurface.pictureTimes, [0, 100, 200, 300]);
  });

  it("waits for a keyframe when it joins in the middle of a GOP", () => {
    const { surface, playBlocks, describeStatus } = startPlayer();
    playBlocks([1, 2]);
    assert.deepEqual([describeStatus(), surface.pictureTimes], ["waiting_for_keyframe", []]);
  });

  it("waits for a keyframe when the gateway has cached only part of a long GOP", () => {
    const { network, surface, playBlocks, describeStatus } = startPlayer(1500);
    for (const index of [0, 6]) network.socket.sendBlock(index, { minAgeMs: 10 });
    playBlocks([7]);
    assert.deepEqual([describeStatus(), surface.pictureTimes], ["waiting_for_keyframe", [0, 100]]);
  });

  it("reports a stall within 2 s of the last picture's capture, even without a notice", () => {
    const { network, playBlocks, runUntil, describeStatus } = startPlayer();
    playBlocks([0], 900);
    runUntil(100 + 2000);
    assert.equal(describeStatus(), "stalled slow_connection");
    network.socket.sendStall(2);
    assert.equal(describeStatus(), "stalled camera_silent");
    for (const gateway of network.gateways) gateway.isUp = false;
    runUntil(2100 + 1500);
    assert.equal(describeStatus(), "stalled gateway_failover");
  });

  it("never shows a block that arrives over 2 s late", () => {
    const { surface, playBlocks, describeStatus } = startPlayer();
    playBlocks([0]);
    playBlocks(listRange(1, 12), 2050);
    assert.deepEqual([describeStatus(), surface.pictureTimes], ["gap slow_connection", [0, 100]]);
  });

  it("shows each early frame as it arrives, and none twice through a failover", () => {
    const { network, surface, player, playBlocks } = startPlayer(2000);
    playBlocks([10], 50, { isEarly: true, frames: [0] });
    playBlocks([10], 150, { isEarly: true, frames: [1] }, { frames: [] });
    playBlocks([11], 50, { isEarly: true, frames: [0] });
    assert.deepEqual(player.renderFrame(), { state: "live", ageMs: 50, recentGap: null });
    network.socket.onclose!();
    assert.equal(network.socket.listSubscriptions()[0]?.offset, 18);
    playBlocks([11], 150, { isEarly: true, frames: [0] }, {}, {});
    assert.deepEqual([network.decodedTimes, surface.pictureTimes], Array(2).fill([2000, 2100, 2200, 2300]));
  });

  it("resumes from a recovered block without showing it", () => {
    const { network, surface, playBlocks, runUntil, describeStatus } = startPlayer();
    playBlocks([0]);
    playBlocks([1], 300, { isEarly: true, frames: [0] });
    playBlocks([2, 3]);
    assert.equal(describeStatus(), "gap radio_loss");
    network.socket.sendBlock(1, { frames: [1] });
    runUntil(1000);
    assert.equal(describeStatus(), "live");
    assert.deepEqual(network.decodedTimes, [0, 100, 200, 300, 400, 500, 600, 700]);
    assert.deepEqual(surface.pictureTimes, [0, 100, 200, 600, 700]);
  });

  it("stays live on the substream, and returns only to a steady main stream", () => {
    const { network, surface, playBlocks, describeStatus } = startPlayer();
    const states: string[] = [];
    for (const index of listRange(0, 70)) {
      // The congested camera still sends some main keyframes, and both streams while it recovers.
      const hasMain = index < 10 || index % 10 === 0 || index >= 40;
      const variants: MediaOptions[] = [
        ...(hasMain ? [{ skippedCount: index > 10 && index <= 40 ? 9 : 0 }] : []),
        ...(index >= 10 && index < 60 ? [{ stream: "substream" } as const] : []),
      ];
      playBlocks([index], 300, ...variants);
      if (index > 10 && index < 40 && index % 10 === 2) network.socket.sendStall(1);
      if (index > 12 && describeStatus() !== states.at(-1)) states.push(describeStatus());
    }
    assert.deepEqual(states, ["reduced congestion", "live"]);
    const intervals = surface.pictureTimes.slice(1).map((timeMs, index) => timeMs - surface.pictureTimes[index]!);
    assert.ok(Math.min(...intervals) > 50 && Math.max(...intervals) < 600, `intervals ${intervals}`);
  });

  it("does not go back in time at a switch from a stream whose capture times are too early", () => {
    const { surface, playBlocks } = startPlayer();
    // The main stream's frames arrive 500 ms or more after their dates, so they may be that much younger.
    playBlocks([0, 1], 600);
    playBlocks([0, 1, 2, 3, 4, 5, 6], 100, { stream: "substream" });
    playBlocks([7, 8, 9, 10], 100, { stream: "substream" });
    const lastMainTimeMs = Math.max(...surface.pictureTimes.filter((timeMs) => timeMs % 100 === 0));
    assert.ok(surface.pictureTimes.find((timeMs) => timeMs % 100 === 1)! > lastMainTimeMs + 500);
  });

  it("is stalled when the substream stops too", () => {
    const { network, playBlocks, runUntil, describeStatus } = startPlayer();
    network.socket.sendStall(1);
    playBlocks([0, 1], 300, { stream: "substream" });
    assert.equal(describeStatus(), "reduced congestion");
    network.socket.sendStall(3);
    runUntil(2300);
    assert.equal(describeStatus(), "stalled no_route");
  });

  it("requests only the substream while the connection drops video, and retries ever more rarely", () => {
    const { network, player, playBlocks, describeStatus } = startPlayer();
    player.hasSubstream = true;
    const retryTimesS: number[] = [];
    let hadMain = true;
    for (const index of listRange(0, 1200)) {
      const { hasMainStream } = network.socket.listSubscriptions().at(-1)!;
      if (hasMainStream && !hadMain) retryTimesS.push(Math.round(network.nowMs / 10_000) * 10);
      hadMain = hasMainStream;
      if (!hasMainStream) playBlocks([index], 300, { stream: "substream" });
      else if (index % 2 === 0) playBlocks([index], 300, { gapCause: 4 });
    }
    assert.deepEqual([describeStatus(), retryTimesS], ["reduced slow_connection", [30, 90, 210]]);
  });

  it("names the gateway's cause, and a gateway's failure, in low bandwidth mode", () => {
    const { network, player, playBlocks, runUntil, describeStatus } = startPlayer();
    player.hasSubstream = player.prefersSubstream = true;
    runUntil(2000);
    assert.equal(describeStatus(), "gap low_bandwidth");
    network.socket.sendStall(3);
    assert.equal(describeStatus(), "stalled no_route");
    playBlocks([10, 11], 300, { stream: "substream" });
    assert.equal(describeStatus(), "reduced low_bandwidth");
    runUntil(4000);
    network.socket.sendStall(3);
    runUntil(10_000);
    assert.equal(describeStatus(), "stalled no_route");
    for (const gateway of network.gateways) gateway.isUp = false;
    runUntil(12_000);
    assert.equal(describeStatus(), "stalled gateway_failover");
  });

  it("keeps congestion as the cause of reduced quality between a congested camera's keyframes", () => {
    const { network, playBlocks, describeStatus } = startPlayer();
    for (const [index, cause] of [1, 2, 6, 7, 3].entries()) {
      network.socket.sendStall(cause);
      playBlocks([2 * index, 2 * index + 1], 300, { stream: "substream" });
      assert.equal(describeStatus(), "reduced congestion");
    }
  });

  it("waits for a keyframe after an outage, if the substream resumes first", () => {
    const { network, playBlocks, describeStatus } = startPlayer();
    playBlocks([0, 1]);
    network.socket.sendStall(3);
    playBlocks([15, 16], 300, { stream: "substream" });
    assert.equal(describeStatus(), "reduced waiting_for_keyframe");
  });

  it("keeps its connection and requests the substream if the first block takes seconds", () => {
    const { network, player, runUntil, describeStatus } = startPlayer();
    const { socket } = network;
    player.hasSubstream = true;
    for (const gateway of network.gateways) gateway.isUp = false;
    runUntil(6000);
    assert.equal(describeStatus(), "stalled slow_connection");
    assert.deepEqual([socket.isClosed, socket.listSubscriptions().at(-1)!.hasMainStream], [false, false]);
  });

  it("shows late keyframe blocks as stills once the picture has been frozen for long", () => {
    const { surface, playBlocks, describeStatus } = startPlayer();
    playBlocks([0]);
    playBlocks([10, 20, 30, 40], 2500, { gapCause: 4 });
    assert.match(describeStatus(), /(gap|stalled) slow_connection/);
    assert.deepEqual(surface.pictureTimes, [0, 100, 4000, 4100, 8000, 8100]);
  });

  it("names a past gap after the cause that lasted longest", () => {
    const { network, player, playBlocks, runUntil } = startPlayer();
    playBlocks([0]);
    network.socket.sendStall(3);
    runUntil(51_000);
    network.socket.sendStall(1);
    playBlocks([260]);
    assert.deepEqual(player.renderFrame(), {
      state: "live",
      ageMs: 300,
      recentGap: { cause: "no_route", durationMs: 51_900 },
    });
  });

  it("shows no past gap after a stall that lost no frame", () => {
    const { network, player, playBlocks } = startPlayer();
    playBlocks([0]);
    network.socket.sendStall(6);
    playBlocks([1]);
    assert.deepEqual(player.renderFrame(), { state: "live", ageMs: 300, recentGap: null });
  });

  it("reports a slow decoder, and then skips its backlog", () => {
    const { network, surface, playBlocks, describeStatus } = startPlayer();
    playBlocks([0]);
    network.isDecoderBusy = true;
    playBlocks(listRange(1, 31));
    assert.equal(describeStatus(), "stalled slow_computer");
    network.isDecoderBusy = false;
    assert.deepEqual([describeStatus(), surface.pictureTimes], ["live", [0, 6000]]);
  });
});

describe("ArchivePlayer", () => {
  function startPlayer(positionUtcMs: number, speed: number, indices: number[], isComplete = true) {
    const [network, surface] = [new FakeNetwork(), new FakeSurface()];
    const player = new ArchivePlayer(network.client, 7, positionUtcMs, speed, surface, network.getNowMs);
    assert.equal(player.renderFrame().state, "loading");
    network.socket.sendPage(indices, isComplete);
    const runUntil = (timeMs: number) => network.runUntil(timeMs, () => player.renderFrame());
    return { network, surface, player, runUntil };
  }

  it("stops at the position while paused", () => {
    const { player, runUntil } = startPlayer(550, 1, listRange(0, 10));
    player.isPaused = true;
    runUntil(1000);
    assert.equal(player.renderFrame().pictureUtcMs, 500);
  });

  it("announces a gap, and then skips to the next keyframe", () => {
    const { surface, player, runUntil } = startPlayer(0, 1, [0, 2, 3, 1000]);
    runUntil(500);
    assert.deepEqual(player.renderFrame(), {
      state: "gap",
      resumeUtcMs: 200_000,
      positionUtcMs: 500,
      pictureUtcMs: 100,
      isIncomplete: false,
      isDateEstimated: false,
    });
    runUntil(2000);
    assert.deepEqual([player.renderFrame().state, surface.pictureTimes], ["ended", [0, 100, 200_000, 200_100]]);
  });

  it("marks the pictures whose dates are estimates", () => {
    const network = new FakeNetwork();
    const player = new ArchivePlayer(network.client, 7, 0, 1, new FakeSurface(), network.getNowMs);
    player.renderFrame();
    for (const index of [1, 2]) network.socket.archiveOptions.set(index, { skippedCause: 4 });
    network.socket.sendPage(listRange(0, 5));
    const markedTimes = new Set<number | null>();
    network.runUntil(1500, () => {
      const { isDateEstimated, pictureUtcMs } = player.renderFrame();
      if (isDateEstimated) markedTimes.add(pictureUtcMs);
    });
    assert.deepEqual([...markedTimes], [200, 300, 400, 500]);
  });

  it("shows one picture per keyframe block in time-lapse", () => {
    const { surface, runUntil } = startPlayer(0, 60, [0, 30, 60, 90]);
    runUntil(200);
    assert.deepEqual(surface.pictureTimes, [0, 6000, 12_000]);
  });

  it("gives the picture's time as the position of a time-lapse", () => {
    const { player, runUntil } = startPlayer(0, 60, [0, 100, 200]);
    runUntil(200);
    assert.equal(player.renderFrame().positionUtcMs, 0);
  });

  it("shows footage that is backfilled while it is paused in or before a gap", () => {
    for (const positionUtcMs of [100, 700]) {
      const { network, surface, player, runUntil } = startPlayer(positionUtcMs, 1, [0, 20]);
      player.isPaused = true;
      const backfilled = listRange(0, 21);
      runUntil(50);
      network.socket.sendPage([0]);
      runUntil(1100);
      network.socket.sendPage(backfilled);
      runUntil(1150);
      network.socket.sendPage(backfilled);
      assert.deepEqual([player.renderFrame().state, surface.pictureTimeMs], ["playing", positionUtcMs]);
      player.isPaused = false;
      runUntil(2150);
      assert.equal(surface.pictureTimeMs, positionUtcMs + 1000);
    }
  });

  /** A paused player. The archive answers each request with those `indices` that it selects. */
  function startPausedPlayer(positionUtcMs: number, indices: number[], speed = 1) {
    const [network, surface] = [new FakeNetwork(), new FakeSurface()];
    const findFootageEnd = async (utcMs: number) => {
      const last = indices.findLast((index) => index * BLOCK_MS < utcMs);
      return last === undefined ? null : (last + 1) * BLOCK_MS;
    };
    const player = new ArchivePlayer(
      network.client,
      7,
      positionUtcMs,
      speed,
      surface,
      network.getNowMs,
      findFootageEnd,
    );
    player.isPaused = true;
    const runFrames = async (count = 20) => {
      for (let frame = 0; frame < count; ++frame) {
        player.renderFrame();
        network.socket.serveArchive(indices);
        await setImmediate();
      }
      return surface.pictureTimeMs;
    };
    return { network, surface, player, runFrames };
  }

  /** The clock steps back by 8 s at block 60, whose date is 4 s. */
  function startSteppedPlayer(positionUtcMs: number) {
    const context = startPausedPlayer(positionUtcMs, listRange(0, 120));
    for (const index of listRange(60, 120)) context.network.socket.archiveOptions.set(index, { dateOffsetMs: -8000 });
    const getBlockIndex = () => Number(context.player.getCurrentBlock()!.id - FIRST_ID);
    return { ...context, getBlockIndex };
  }

  it("shows that footage of a repeated date which is nearest to a block, also after a step back", async () => {
    for (const [nearBlock, expectedIndex] of [
      [LATEST_BLOCK, 85],
      [FIRST_ID + 90n, 85],
      [FIRST_ID + 50n, 45],
    ] as const) {
      const { player, runFrames, getBlockIndex } = startSteppedPlayer(9000);
      void player.choosePass(nearBlock);
      assert.equal(await runFrames(), 9000);
      assert.equal(getBlockIndex(), expectedIndex);
      player.stepBackward();
      assert.equal(await runFrames(), 8900);
      assert.equal(getBlockIndex(), expectedIndex - 1);
    }
  });

  it("plays every picture across a step back of the clock, in the order of capture", async () => {
    const { network, surface, player, runFrames } = startSteppedPlayer(11_000);
    await runFrames();
    surface.pictureTimes.length = 0;
    player.isPaused = false;
    for (let frame = 0; frame < 80; ++frame) {
      network.runUntil(network.nowMs + 50);
      await runFrames(1);
    }
    const expectedTimes = [...listRange(111, 120), ...listRange(40, 60)].map((index) => 100 * index);
    assert.deepEqual(surface.pictureTimes.slice(0, expectedTimes.length), expectedTimes);
    assert.ok(surface.pictureTimeMs! < 8000);
  });

  for (const speed of [1, 60]) {
    it(`finds footage behind earlier blocks with future dates at ${speed}×`, async () => {
      const { network, runFrames } = startPausedPlayer(20_000, listRange(0, 120), speed);
      for (const index of listRange(30, 60)) network.socket.archiveOptions.set(index, { dateOffsetMs: 3600_000 });
      assert.equal(await runFrames(), 20_000);
    });
  }

  it("does not skip to earlier blocks with future dates while a slow line delays the search", async () => {
    const { network, surface, player, runFrames } = startPausedPlayer(20_000, listRange(0, 120));
    for (const index of listRange(30, 60)) network.socket.archiveOptions.set(index, { dateOffsetMs: 3600_000 });
    player.isPaused = false;
    for (let reply = 0; reply < 12 && !surface.pictureTimes.includes(20_000); ++reply) {
      network.runUntil(network.nowMs + 1500, () => assert.notEqual(player.renderFrame().state, "gap"));
      await runFrames(1);
    }
    assert.ok(surface.pictureTimes.includes(20_000) && Math.max(...surface.pictureTimes) < 3600_000);
  });

  it("plays blocks with future dates in the order of capture", async () => {
    const { network, surface, player, runFrames } = startPausedPlayer(5000, listRange(0, 120));
    for (const index of listRange(30, 40)) network.socket.archiveOptions.set(index, { dateOffsetMs: 3600_000 });
    await runFrames();
    surface.pictureTimes.length = 0;
    player.isPaused = false;
    for (let frame = 0; frame < 120; ++frame) {
      network.runUntil(network.nowMs + 50);
      await runFrames(1);
    }
    const indices = [...listRange(51, 60), ...listRange(36_060, 36_080), ...listRange(80, 85)];
    assert.deepEqual(
      surface.pictureTimes.slice(0, indices.length),
      indices.map((index) => 100 * index),
    );
  });

  it("steps forward across a step back of the clock", async () => {
    const { player, runFrames } = startSteppedPlayer(11_000);
    for (let step = 0; step < 12; ++step) player.stepForward();
    assert.equal(await runFrames(), 4200);
  });

  it("goes back one picture per step, however far the decoder is", async () => {
    for (const frameCount of [0, 1, 2]) {
      const { player, runFrames } = startPausedPlayer(2450, listRange(0, 40));
      for (let step = 0; step < 10; ++step) {
        player.stepBackward();
        await runFrames(frameCount);
      }
      assert.equal(await runFrames(), 1400);
    }
  });

  it("drops no step forward that comes before its picture is read", async () => {
    for (const frameCount of [0, 1, 2]) {
      const { player, runFrames } = startPausedPlayer(2400, listRange(0, 80));
      await runFrames();
      player.stepBackward();
      for (let frame = 0; frame < frameCount; ++frame) player.renderFrame();
      for (let step = 0; step < 40; ++step) player.stepForward();
      assert.equal(await runFrames(60), 6300);
    }
  });

  it("steps back across a gap whose next picture is shown later than it is decoded", async () => {
    const { network, player, runFrames } = startPausedPlayer(200_060, [0, 1, 1000, 1001]);
    for (const index of [0, 1, 1000, 1001]) network.socket.archiveOptions.set(index, { presentationDelayMs: 60 });
    assert.equal(await runFrames(), 200_060);
    player.stepBackward();
    assert.equal(await runFrames(), 360);
  });

  it("stays on the first picture of all after a step back", async () => {
    const { player, runFrames } = startPausedPlayer(2000, listRange(10, 20));
    await runFrames();
    player.stepBackward();
    assert.equal(await runFrames(), 2000);
  });

  it("steps back across a gap", async () => {
    for (const resumeIndex of [10, 1000]) {
      const { player, runFrames } = startPausedPlayer(resumeIndex * BLOCK_MS, [0, 1, resumeIndex]);
      for (const expectedMs of [300, 200]) {
        player.stepBackward();
        assert.equal(await runFrames(), expectedMs);
      }
    }
  });

  it("shows the last picture before a gap or the end, and never that of the previous position", async () => {
    for (const [indices, expectedMs] of [
      [[0, 1, 1000], 300],
      [[0, 1], 300],
      [[1000], null],
    ] as const) {
      const { surface, runFrames } = startPausedPlayer(100_000, [...indices]);
      surface.pictureTimeMs = 900_000;
      assert.equal(await runFrames(), expectedMs);
    }
  });

  it("does not take an unavailable archive for an empty one", () => {
    const { network, player, runUntil } = startPlayer(0, 1, [0], false);
    runUntil(500);
    network.socket.sendPage([1000, 1001]);
    runUntil(1000);
    assert.deepEqual([player.renderFrame().state, player.renderFrame().isIncomplete], ["gap", true]);
    runUntil(2000);
    assert.equal(player.renderFrame().isIncomplete, false);
  });
});

describe("ThumbnailPoller", () => {
  it("requests 400 cameras a few at a time, and leaves none out", () => {
    const network = new FakeNetwork();
    const poller = new ThumbnailPoller(network.client, network.getNowMs);
    for (const camera of listRange(0, 400)) poller.addThumbnail(camera, new FakeSurface(), () => undefined);
    network.runUntil(200, () => poller.poll());
    assert.equal(network.socket.listSubscriptions().length, 6);
    network.runUntil(40_000, () => poller.poll());
    assert.deepEqual(
      network.socket.listSubscriptions().map(({ camera }) => camera),
      listRange(0, 400),
    );
  });

  it("gives an age that holds until the next label, and keeps a stall when the stream changes", () => {
    const network = new FakeNetwork();
    const poller = new ThumbnailPoller(network.client, network.getNowMs);
    const statuses: PictureStatus[] = [];
    const thumbnail = poller.addThumbnail(7, new FakeSurface(), (status) => statuses.push(status));
    const runUntil = (timeMs: number) => network.runUntil(timeMs, () => poller.poll());
    runUntil(300);
    network.socket.sendBlock(0);
    runUntil(2000);
    assert.ok(statuses.at(-1)!.ageMs! >= 2000 + THUMBNAIL_LABEL_INTERVAL_MS);
    network.socket.sendStall(3);
    poller.setStream(thumbnail, "substream");
    network.socket.sendBlock(0, { stream: "substream", minAgeMs: 1900 });
    runUntil(3200);
    assert.equal(statuses.at(-1)!.state, "stalled");
    network.socket.sendBlock(15, { stream: "substream" });
    runUntil(3300);
    assert.equal(statuses.at(-1)!.state, "still");
  });

  it("refreshes from another gateway only while that is beyond a partition", () => {
    const network = new FakeNetwork();
    const poller = new ThumbnailPoller(network.client, network.getNowMs);
    let state = "";
    poller.addThumbnail(7, new FakeSurface(), (status) => (state = status.state));
    const runUntil = (timeMs: number) => network.runUntil(timeMs, () => poller.poll());
    const [near, far] = network.gateways.map(({ socket }) => socket);
    runUntil(300);
    near!.sendLocation(1);
    network.gateways[0]!.unreachable = [1];
    near!.sendStall(3);
    runUntil(1000);
    assert.deepEqual([state, far!.listSubscriptions()], ["stalled", []]);
    near!.sendLocation(1);
    const nearCount = near!.listSubscriptions().length;
    for (const index of [10, 30, 50]) {
      runUntil(index * BLOCK_MS + 300);
      far!.sendBlock(index);
      runUntil(network.nowMs + 100);
      assert.deepEqual([state, near!.listSubscriptions().length], ["still", nearCount]);
    }
    network.gateways[0]!.unreachable = [];
    runUntil(70 * BLOCK_MS + 300);
    far!.sendBlock(70);
    assert.equal(near!.listSubscriptions().length, nearCount + 1);
  });

  it("keeps a stall on display until a new keyframe arrives", () => {
    const network = new FakeNetwork();
    const poller = new ThumbnailPoller(network.client, network.getNowMs);
    const states: string[] = [];
    poller.addThumbnail(7, new FakeSurface(), ({ state }) => state !== states.at(-1) && states.push(state));
    const runUntil = (timeMs: number) => network.runUntil(timeMs, () => poller.poll());
    runUntil(300);
    network.socket.sendBlock(0);
    runUntil(400);
    network.socket.sendStall(3);
    runUntil(4000);
    network.socket.sendBlock(10, { minAgeMs: 3900 });
    runUntil(4100);
    assert.deepEqual(states, ["starting", "still", "stalled"]);
    network.socket.sendBlock(20);
    runUntil(4200);
    assert.deepEqual(states, ["starting", "still", "stalled", "still"]);
  });
});
