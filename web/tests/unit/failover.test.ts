import assert from "node:assert/strict";
import { it } from "node:test";
import { getNowMs } from "../../src/stream/clock";
import { NO_OPTIONS, WIRE_CAUSES } from "../../src/stream/messages";
import { BLOCK_MS, encodeFrame, encodeInteger, FakeNetwork, FIRST_ID } from "../support/fake_gateway";

function startStream(gatewayCount = 2) {
  const network = new FakeNetwork(gatewayCount);
  const received: bigint[] = [];
  network.client.subscribe(7, { ...NO_OPTIONS, hasMainStream: true }, (event) => {
    if (event.type === "live") received.push(event.block.id - FIRST_ID);
  });
  network.runUntil(500);
  network.socket.sendBlock(0);
  network.socket.sendBlock(1);
  const [first, second] = network.gateways;
  return {
    network,
    received,
    first: first!,
    second: second!,
    getActiveIndex: () => network.client.selector.active?.address.index,
  };
}

it("resumes at the cursor, without duplicates, when the connection closes", () => {
  const { network, received, first, second } = startStream();
  assert.deepEqual(second.socket.listSubscriptions(), []);
  first.socket.onclose!();
  assert.equal(second.socket.listSubscriptions()[0]?.firstBlock, FIRST_ID + 2n);
  network.socket.sendBlock(1);
  network.socket.sendBlock(2);
  assert.deepEqual(received, [0n, 1n, 2n]);
});

it("leaves a silent gateway after 300 ms if the standby confirms, and otherwise after 1 s and a probe", () => {
  for (const [unreachable, timeoutMs] of [
    [[0], 300],
    [[], 1100],
  ] as const) {
    const { network, first, second, getActiveIndex } = startStream();
    first.isUp = false;
    second.unreachable = [...unreachable];
    network.runUntil(500 + timeoutMs - 50);
    assert.equal(getActiveIndex(), 0);
    network.runUntil(500 + timeoutMs);
    assert.equal(getActiveIndex(), 1);
  }
});

/** Runs until `endTimeMs`, with a block every 200 ms from the active gateway, unless its index is in `stalledIndices`. */
function listActiveIndices(network: FakeNetwork, endTimeMs: number, stalledIndices: number[], gapCause = 0) {
  const indices = [network.client.selector.active!.address.index];
  network.runUntil(endTimeMs, () => {
    const { index } = network.client.selector.active!.address;
    if (index !== indices.at(-1)) indices.push(index);
    if (network.nowMs % BLOCK_MS === 0 && !stalledIndices.includes(index))
      network.socket.sendBlock(network.nowMs / BLOCK_MS - 1, { gapCause });
  });
  return indices;
}

it("keeps its connections on a line that is slow as a whole", () => {
  const { network, first, second } = startStream();
  listActiveIndices(network, 5000, []);
  first.isSlow = second.isSlow = true;
  assert.deepEqual(listActiveIndices(network, 100_000, [], WIRE_CAUSES.indexOf("slow_connection")), [0]);
});

it("leaves a path that delivers media, but too slowly, for a healthy one", () => {
  const { network, first } = startStream();
  assert.deepEqual(listActiveIndices(network, 5000, []), [0]);
  first.isSlow = true;
  assert.deepEqual(listActiveIndices(network, 20_000, []), [0, 1]);
  assert.equal(network.client.state, "connected");
});

it("follows a camera back to its gateway only once that path has healed", () => {
  const { network, first } = startStream();
  listActiveIndices(network, 5000, []);
  first.isSlow = true;
  assert.deepEqual(listActiveIndices(network, 7500, [0]), [0, 1]);
  network.socket.sendLocation(0);
  listActiveIndices(network, 10_000, []);
  assert.equal(first.socket.listSubscriptions().length, 0);
  first.isSlow = false;
  listActiveIndices(network, 21_000, []);
  assert.equal(first.socket.listSubscriptions().length, 1);
});

it("stays away from a bad path after one cut of the good one", () => {
  const { network, first, second } = startStream();
  listActiveIndices(network, 5000, []);
  first.isSlow = true;
  assert.deepEqual(listActiveIndices(network, 15_000, [0]), [0, 1]);
  second.isUp = false;
  listActiveIndices(network, 17_200, [0, 1]);
  second.isUp = true;
  listActiveIndices(network, 17_600, [0], WIRE_CAUSES.indexOf("slow_connection"));
  assert.deepEqual(listActiveIndices(network, 30_000, [0]), [1]);
});

it("does not take the silence of a probed standby for a failover", () => {
  const network = new FakeNetwork();
  const causes = new Set<string>();
  network.client.subscribe(7, { ...NO_OPTIONS, hasMainStream: true }, (event) => {
    if (event.type === "stall") causes.add(event.cause);
  });
  listActiveIndices(network, 5000, []);
  const [first, second] = network.gateways;
  first!.isUp = false;
  network.runUntil(7500, () => (second!.isUp = second!.socket.probe === null));
  assert.deepEqual([...causes], ["slow_connection"]);
});

it("follows a stalled camera to an isolated gateway, and back", () => {
  const { network, received, first, second } = startStream();
  second.isIsolated = true;
  for (const timeMs of [1000, 2000]) {
    network.runUntil(timeMs);
    assert.equal(second.socket.listSubscriptions().length, 0);
    first.socket.sendStall(WIRE_CAUSES.indexOf("no_route"));
    first.socket.sendLocation(1);
  }
  network.runUntil(2200);
  second.socket.sendBlock(10);
  assert.equal(received.at(-1), 10n);
  second.socket.sendLocation(0);
  assert.equal(first.socket.listSubscriptions().length, 2);
});

it("leaves a dead path to one gateway before it reports a stall", () => {
  const network = new FakeNetwork();
  const causes: string[] = [];
  network.client.subscribe(7, { ...NO_OPTIONS, hasMainStream: true }, (event) => {
    if (event.type === "stall") causes.push(event.cause);
  });
  assert.deepEqual(listActiveIndices(network, 5000, []), [0]);
  assert.equal(causes.length, 0);
  network.gateways[0]!.isUp = false;
  assert.deepEqual(listActiveIndices(network, 10_000, [0]), [0, 1]);
  assert.deepEqual(causes, []);
});

it("knows a gateway by the ID that it states, not by its index in the list", () => {
  const { network, first, second } = startStream();
  for (const [index, { socket }] of network.gateways.entries())
    socket.receive(encodeFrame([1, 14, ...encodeInteger(index + 1, 4)]));
  const { id } = first.socket.listSubscriptions()[0]!;
  first.socket.receive(encodeFrame([1, 12, ...[7, id, 2].flatMap((value) => encodeInteger(value, 4))]));
  assert.equal(second.socket.listSubscriptions().length, 1);
  first.isUp = false;
  second.unreachable = [1];
  network.runUntil(800);
  assert.equal(network.client.selector.active?.address.origin, "1");
});

it("does not blame the gateway for closing the connection of a frozen page", () => {
  const network = new FakeNetwork();
  const causes = new Set<string>();
  network.client.subscribe(7, { ...NO_OPTIONS, hasMainStream: true }, (event) => {
    if ("cause" in event && event.first > 0n) causes.add(event.cause);
  });
  network.runUntil(300);
  network.socket.sendBlock(0);
  network.nowMs += 15_000;
  for (const { socket } of network.gateways) socket.onclose!();
  network.runUntil(16_300);
  network.socket.sendBlock(80);
  assert.deepEqual([...causes], ["slow_connection"]);
});

it("sends heartbeats while the gateway's wait behind a large message", () => {
  const { network, first, second } = startStream();
  first.isUp = second.isUp = false;
  first.socket.sent.length = 0;
  network.runUntil(3000);
  assert.equal(first.socket.sent.filter((header) => header[1] === 0).length, 2);
});

it("leaves an isolated gateway only for one that is not", () => {
  const { network, first, second, getActiveIndex } = startStream();
  first.isIsolated = second.isIsolated = true;
  network.runUntil(550);
  const isolatedIndex = getActiveIndex()!;
  network.runUntil(5000);
  assert.equal(getActiveIndex(), isolatedIndex);
  network.gateways[1 - isolatedIndex]!.isIsolated = false;
  network.runUntil(5050);
  assert.equal(getActiveIndex(), 1 - isolatedIndex);
});

it("follows a camera to an isolated gateway if the active one is isolated too", () => {
  const { network, first, second } = startStream();
  first.isIsolated = second.isIsolated = true;
  network.runUntil(1500);
  const index = network.client.selector.active!.address.index;
  const other = network.gateways[1 - index]!.socket;
  const { id } = network.socket.listSubscriptions().at(-1)!;
  assert.equal(other.listSubscriptions().length, 0);
  network.socket.receive(encodeFrame([1, 12, ...[7, id, 1 - index].flatMap((value) => encodeInteger(value, 4))]));
  assert.equal(other.listSubscriptions().length, 1);
});

it("does not count the page's own pause as a gateway's silence", () => {
  const { network, first } = startStream();
  const socket = first.socket;
  network.nowMs += 5000;
  network.client.poll();
  assert.equal(socket.isClosed, false);
});

it("does not take a slow line for a missing gateway", () => {
  const { network, first, second } = startStream();
  const states = new Set<string>();
  first.isUp = second.isUp = false;
  // At 800 kbit/s, each of these blocks holds up every connection's messages for seconds.
  const { socket } = first;
  for (const [index, durationMs] of [
    [2, 2000],
    [10, 4000],
    [20, 4000],
  ] as const) {
    network.runUntil(network.nowMs + durationMs, () => states.add(network.client.state));
    socket.sendBlock(index, { paddingBytes: 100 * durationMs });
  }
  assert.deepEqual([...states, socket.isClosed], ["connected", "slow", false]);
  network.runUntil(network.nowMs + 10_000);
  assert.equal(network.client.state, "disconnected");
});

it("waits for a second keyframe as long as the first one took", () => {
  const network = new FakeNetwork();
  const causes = new Set<string>();
  network.client.subscribe(7, { ...NO_OPTIONS, hasMainStream: true }, (event) => {
    if (event.type === "stall") causes.add(event.cause);
  });
  const { socket } = network;
  for (const gateway of network.gateways) gateway.isUp = false;
  for (const index of [0, 10]) {
    network.runUntil(network.nowMs + 12_000);
    socket.sendBlock(index, { paddingBytes: 100_000 });
  }
  assert.deepEqual([...causes, socket.isClosed], ["slow_connection", false]);
});

/** Blocks of 8 kB hold up the heartbeats for 500 ms each. Returns the causes that the subscription reports. */
function startDelayedStream(stream: "main" | "substream") {
  const network = new FakeNetwork();
  const causes = new Set<string>();
  const options = { ...NO_OPTIONS, hasMainStream: stream === "main", hasSubstream: stream === "substream" };
  network.client.subscribe(7, options, (event) => {
    if ("cause" in event && event.first > 0n) causes.add(event.cause);
  });
  network.runUntil(200);
  network.socket.sendBlock(0, { stream });
  for (const gateway of network.gateways) gateway.isUp = false;
  for (const index of [1, 2]) {
    network.runUntil(network.nowMs + 500);
    network.socket.sendBlock(index, { stream, paddingBytes: 8000 });
  }
  return { network, causes, first: network.gateways[0]!, second: network.gateways[1]! };
}

it("attributes a silence to a line on which small blocks have held up the heartbeats", () => {
  for (const stream of ["main", "substream"] as const) {
    // The longer silence ends the connections.
    for (const silenceMs of [2000, 4000]) {
      const { network, causes, first, second } = startDelayedStream(stream);
      const states = new Set<string>();
      network.runUntil(network.nowMs + silenceMs, () => states.add(network.client.state));
      first.isUp = second.isUp = true;
      network.runUntil(network.nowMs + 100);
      network.socket.sendBlock(network.nowMs / BLOCK_MS - 1.5, { stream, gapCause: 4 });
      assert.deepEqual([...causes, ...states], ["slow_connection", "connected", "slow"], `${stream}, ${silenceMs} ms`);
    }
  }
});

it("still reports a failover on such a line", () => {
  const failures = {
    closed: ({ first }) => first.socket.onclose!(),
    reported: ({ second }) => Object.assign(second, { isUp: true, unreachable: [0] }),
    lasting: ({ network }) => network.runUntil(network.nowMs + 6100),
  } satisfies Record<string, (stream: ReturnType<typeof startDelayedStream>) => unknown>;
  for (const [name, injectFailure] of Object.entries(failures)) {
    const stream = startDelayedStream("main");
    injectFailure(stream);
    stream.network.runUntil(stream.network.nowMs + 1800);
    assert.equal([...stream.causes].at(-1), "gateway_failover", name);
  }
});

it("repeats an archive request at the next gateway", () => {
  const { network, first } = startStream();
  const pageSizes: number[] = [];
  const query = {
    camera: 7,
    beginUtcMs: 0,
    endUtcMs: 1,
    firstBlock: 0n,
    startsAtKeyframe: true,
    keyframeSpacingMs: null,
  };
  network.client.readArchivePage(query, (page) => pageSizes.push(page.blocks.length));
  first.socket.onclose!();
  network.socket.sendPage([0, 1]);
  assert.deepEqual(pageSizes, [2]);
});

it("counts a suspension as elapsed time, and never runs backward", (test) => {
  const [startMs, readWallClock] = [getNowMs(), Date.now];
  let stepMs = 3600_000;
  test.mock.method(Date, "now", () => readWallClock() + stepMs);
  const resumeMs = getNowMs();
  assert.ok(resumeMs - startMs > 3599_000);
  stepMs = -3600_000;
  assert.ok(getNowMs() >= resumeMs);
});
