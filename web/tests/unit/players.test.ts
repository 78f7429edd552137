import assert from "node:assert/strict";
import { describe, it } from "node:test";
import { ArchivePlayer } from "../../src/video/archive_player";
import { LivePlayer } from "../../src/video/live_player";
import { ThumbnailPoller } from "../../src/video/thumbnail_poller";
import { BLOCK_MS, FakeNetwork, FakeSurface } from "../support/fake_gateway";

const listRange = (begin: number, end: number) => Array.from({ length: end - begin }, (_, index) => begin + index);

describe("LivePlayer", () => {
  function startPlayer(startTimeMs = 0) {
    const [network, surface] = [new FakeNetwork(), new FakeSurface()];
    network.runUntil(startTimeMs);
    const player = new LivePlayer(network.client, 7, surface, network.getNowMs);
    const runUntil = (timeMs: number) => network.runUntil(timeMs, () => player.renderFrame());
    /** Each block arrives `delayMs` after the capture of its first frame. */
    const playBlocks = (indices: number[], delayMs = 300) => {
      for (const index of indices) {
        runUntil(index * BLOCK_MS + delayMs);
        network.socket.sendBlock(index);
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
      recentGap: { cause: "radio_loss", durationMs: 1600 },
    });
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

  it("never decodes a block that arrives over 2 s late", () => {
    const { surface, playBlocks, describeStatus } = startPlayer();
    playBlocks([0]);
    playBlocks(listRange(1, 12), 2050);
    assert.deepEqual([describeStatus(), surface.pictureTimes], ["gap slow_connection", [0, 100]]);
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
    });
    runUntil(2000);
    assert.deepEqual([player.renderFrame().state, surface.pictureTimes], ["ended", [0, 100, 200_000, 200_100]]);
  });

  it("shows one picture per keyframe block in time-lapse", () => {
    const { surface, runUntil } = startPlayer(0, 60, [0, 30, 60, 90]);
    runUntil(200);
    assert.deepEqual(surface.pictureTimes, [0, 6000, 12_000]);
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
