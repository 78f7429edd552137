import assert from "node:assert/strict";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { describe, it } from "node:test";
import sharp from "sharp";
import { parseOutput, suppressOverlaps, YoloModel } from "../src/yolo_model";
import { writeSmokeModel } from "./generated_model";

const INPUT = { width: 32, height: 32 };
const BOX = { left: 8, top: 16, right: 12, bottom: 24 };

describe("a YOLO model", () => {
  it("has the same finding in the outputs of YOLOv5, YOLOv8 and end-to-end exports", () => {
    const expected = [{ box: BOX, score: 0.5, classIndex: 1 }];
    const version5 = new Float32Array(63 * 7);
    version5.set([10, 20, 4, 8, 0.5, 0.25, 1], 14);
    assert.deepEqual(parseOutput(version5, [1, 63, 7], INPUT, 0.3), expected);
    const version8 = new Float32Array(6 * 21);
    for (const [field, value] of [10, 20, 4, 8, 0.25, 0.5].entries()) version8[21 * field + 3] = value;
    assert.deepEqual(parseOutput(version8, [1, 6, 21], INPUT, 0.3), expected);
    const endToEnd = new Float32Array(300 * 6);
    endToEnd.set([8, 16, 12, 24, 0.5, 1]);
    assert.deepEqual(parseOutput(endToEnd, [1, 300, 6], INPUT, 0.3), expected);
    assert.throws(() => parseOutput(new Float32Array(1000), [1, 1000], INPUT, 0.3), /got \[1,1000\]/);
  });

  it("keeps the best of overlapping boxes", () => {
    const apart = { ...BOX, left: 20, right: 24 };
    const findings = [BOX, { ...BOX, top: 18 }, apart].map((box, index) => ({
      box,
      score: [0.5, 0.9, 0.4][index]!,
      classIndex: 0,
    }));
    assert.deepEqual(suppressOverlaps(findings), [findings[1], findings[2]]);
  });

  it("gives boxes as fractions of a picture that was padded", async (test) => {
    const directory = mkdtempSync(join(tmpdir(), "ridgeline-detector-"));
    test.after(() => rmSync(directory, { recursive: true }));
    writeSmokeModel(join(directory, "model.onnx"));
    const model = await YoloModel.load(join(directory, "model.onnx"), 1024, 1);
    const makeImage = (width: number, height: number, background: string) => ({
      create: { width, height, background, channels: 3 as const },
    });
    for (const [width, height] of [
      [1280, 720],
      [480, 640],
    ] as const) {
      const smoke = { input: makeImage(12, 12, "#4c3c2f"), left: 0.75 * width - 6, top: 0.25 * height - 6 };
      const jpeg = await sharp(makeImage(width, height, "#a0b8d0"))
        .composite([smoke])
        .jpeg({ quality: 95 })
        .toBuffer();
      const { findings, aspectRatio } = await model.findObjects(jpeg, 0.5, () => true);
      assert.deepEqual([findings.length, aspectRatio], [1, width / height]);
      const { left, top, right, bottom } = findings[0]!.box;
      assert.ok(Math.hypot((left + right) / 2 - 0.75, (top + bottom) / 2 - 0.25) < 0.04, JSON.stringify(findings));
      assert.deepEqual((await model.findObjects(jpeg, 0.5, () => false)).findings, []);
    }
  });
});
