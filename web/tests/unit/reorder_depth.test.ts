// ffmpeg is the independent parser and decoder of the rewritten parameter sets.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { it } from "node:test";
import { Decoder } from "../../src/video/decoder";
import type { Frame } from "../../src/video/frames";
import { declareReorderDepth } from "../../src/video/h264_sps";
import { FakeNetwork } from "../support/fake_gateway";
import { traceSps, truncateSps } from "../support/pattern";

const runFfmpeg = (options: string, input?: Uint8Array) =>
  execFileSync("ffmpeg", `-v error ${options}`.split(" "), { input });
const encodeVideo = (options: string) =>
  runFfmpeg(`-f lavfi -i testsrc=size=200x120 -frames:v 12 ${options} -f h264 -`);
const hashPictures = (video: Uint8Array) => String(runFfmpeg("-f h264 -i - -fps_mode passthrough -f md5 -", video));

for (const [options, reorderDepth] of [
  ["-pix_fmt yuv420p -profile:v baseline", 0],
  ["-pix_fmt yuv420p -bf 0 -flags +ildct -vf setsar=7/5 -color_primaries bt709 -chroma_sample_location 2", 0],
  ["-pix_fmt yuv420p -bf 1 -b:v 99k -maxrate 99k -bufsize 99k -x264-params nal-hrd=cbr:overscan=show", 1],
  ["-pix_fmt yuv444p -bf 3 -b_strategy 0", 2],
] as const) {
  it(`adds only the bitstream restriction to a stream encoded with ${options}`, () => {
    const original = encodeVideo(options);
    const declared = declareReorderDepth(original, 0);
    assert.deepEqual([traceSps(declared.data), declared.reorderDepth], [traceSps(original), reorderDepth]);
    for (const flagName of ["vui_parameters_present_flag", "bitstream_restriction_flag"]) {
      const video = truncateSps(original, flagName);
      const { data } = declareReorderDepth(video, reorderDepth);
      const fields = traceSps(data);
      assert.equal(fields.get("max_num_reorder_frames")?.value, reorderDepth);
      assert.ok(fields.get("max_dec_frame_buffering")!.value >= fields.get("max_num_ref_frames")!.value);
      const { offset } = fields.get(flagName)!;
      for (const [name, field] of traceSps(video)) if (field.offset < offset) assert.deepEqual(fields.get(name), field);
      assert.equal(hashPictures(data), hashPictures(original));
    }
  });
}

it("gives the decoder the depth that the presentation times show, and leaves the frame's bytes unchanged", () => {
  const data = truncateSps(encodeVideo("-pix_fmt yuv420p"), "bitstream_restriction_flag");
  const originalData = data.slice();
  new FakeNetwork();
  for (const [order, expected] of [
    [[0, 1, 2, 3], 0],
    [[0, 3, 1, 2], 1],
    [[0, 4, 2, 1, 3], 2],
  ] as const) {
    const chunks: { data: Uint8Array }[] = [];
    const decoder = new Decoder((chunk) => chunks.push(chunk as never));
    const frames = order.map((ticks) => ({ codec: "H.264", isKeyframe: ticks === 0, presentationTicks: ticks, data }));
    decoder.measureReordering(frames as Frame[]);
    decoder.decodeFrame(frames[0] as Frame);
    assert.equal(traceSps(chunks[0]!.data).get("max_num_reorder_frames")?.value, expected);
  }
  assert.deepEqual(data, originalData);
});
