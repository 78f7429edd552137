import assert from "node:assert/strict";
import { it } from "node:test";
import { encodeMessage, NO_OPTIONS, parseMessage } from "../../src/stream/messages";
import { findCodecString } from "../../src/video/codec_string";
import { type Codec, type Frame, parseFrames } from "../../src/video/frames";
import { encodeFrame, encodeInteger, encodeRecord, encodeStreamMedia, FIRST_ID } from "../support/fake_gateway";

it("keeps block IDs exact in both directions", () => {
  const message = parseMessage(encodeStreamMedia(3, 2));
  assert.equal(message?.type === "streamMedia" && message.block.id, FIRST_ID + 2n);
  const options = { ...NO_OPTIONS, isKeyframesOnly: true, hasMainStream: true };
  const positions = [
    { block: FIRST_ID, offset: 9 },
    { block: 0n, offset: 0 },
  ];
  const expectedFields = [
    [1, 10, 7, 0, 0, 0, 3, 0, 0, 0, 1, 0, 0, 0, 1, 0, 0],
    encodeInteger(FIRST_ID, 8),
    encodeInteger(9, 16),
  ];
  assert.deepEqual(
    encodeMessage({ type: "subscribe", camera: 7, subscription: 3, options, positions, lookbackMs: 1.5 }),
    encodeFrame([...expectedFields.flat(), ...encodeInteger(1500, 8)]),
  );
});

it("drops malformed messages", () => {
  const stall = [1, 6, 7, 0, 0, 0, 3, 0, 0, 0, 2];
  assert.deepEqual(parseMessage(encodeFrame(stall)), {
    type: "stallNotice",
    camera: 7,
    subscription: 3,
    cause: "camera_silent",
  });
  const truncated = stall.map((_, length) => stall.slice(0, length));
  for (const header of [...truncated, [...stall, 0], [2, ...stall.slice(1)], [1, 4, 0, 255, 255, 255, 255]]) {
    assert.equal(parseMessage(encodeFrame(header)), null, `header [${header}]`);
  }
  assert.equal(parseMessage(encodeFrame(stall).slice(0, 9)), null);
});

it("parses frame records with 48-bit times and presentation offsets", () => {
  const ticks = 2 ** 32 - 900;
  const second = [0x26, 1, 0, 0, ...encodeInteger(ticks + 9000, 6), ...encodeInteger(-4500, 4), 9];
  const media = new Uint8Array([...encodeRecord(0x25, ticks, [8, 8]), ...second]);
  assert.deepEqual(parseFrames(media, 1000), [
    {
      codec: "H.264",
      isKeyframe: true,
      decodeTimeMs: 1000,
      presentationTimeMs: 1000,
      presentationTicks: ticks,
      data: new Uint8Array([8, 8]),
    },
    {
      codec: "H.264",
      isKeyframe: false,
      decodeTimeMs: 1100,
      presentationTimeMs: 1050,
      presentationTicks: ticks + 4500,
      data: new Uint8Array([9]),
    },
  ]);
  assert.equal(parseFrames(media.subarray(0, -1), 0), null);
  assert.equal(parseFrames(media.subarray(0, 15), 0), null);
  assert.equal(parseFrames(new Uint8Array(encodeRecord(0x45, 0, [1])), 0), null);
});

it("derives codec strings from the SPS", () => {
  const findString = (codec: Codec, hex: string) =>
    findCodecString({ codec, isKeyframe: true, data: Buffer.from(hex, "hex") } as unknown as Frame);
  assert.equal(findString("H.264", "000000010605ff000000016742c01fda"), "avc1.42c01f");
  assert.equal(findString("H.265", "0000000140010c0000000142010101600000030090000003000003005da0"), "hev1.1.6.L93.90");
  assert.equal(findString("H.264", "0000000165888400"), null);
});
