import { writeFileSync } from "node:fs";
import onnxProto from "onnx-proto";

const { onnx } = onnxProto;
const [FLOAT, INT64] = [1, 7];
const CELL_SIZE = 16;

/** Writes a model with the output of YOLOv8 that finds the dark brown of the demo's smoke, in a box around each cell. */
export function writeSmokeModel(path: string, width = 640, height = 640) {
  const [columnCount, cellCount] = [width / CELL_SIZE, (width * height) / CELL_SIZE ** 2];
  const listCells = (getValue: (index: number) => number) =>
    Array.from({ length: cellCount }, (_, index) => getValue(index));
  const boxes = [
    ...listCells((index) => ((index % columnCount) + 0.5) * CELL_SIZE),
    ...listCells((index) => (Math.floor(index / columnCount) + 0.5) * CELL_SIZE),
    ...listCells(() => 3 * CELL_SIZE),
    ...listCells(() => 5 * CELL_SIZE),
  ];
  const makePool = (opType: string, input: string, output: string, size: number) => ({
    ...{ opType, input: [input], output: [output] },
    attribute: ["kernel_shape", "strides"].map((name) => ({ name, type: 7, ints: [size, size] })),
  });
  const describeTensor = (name: string, shape: number[]) => ({
    name,
    type: { tensorType: { elemType: FLOAT, shape: { dim: shape.map((dimValue) => ({ dimValue })) } } },
  });
  const graph = {
    name: "smoke",
    input: [describeTensor("images", [1, 3, height, width])],
    output: [describeTensor("output0", [1, 5, cellCount])],
    initializer: [
      { name: "weights", dataType: FLOAT, dims: [1, 3, 1, 1], floatData: [200, -230, 0] },
      { name: "bias", dataType: FLOAT, dims: [1], floatData: [3] },
      { name: "boxes", dataType: FLOAT, dims: [1, 4, cellCount], floatData: boxes },
      { name: "row_shape", dataType: INT64, dims: [3], int64Data: [1, 1, cellCount] },
    ],
    node: [
      makePool("AveragePool", "images", "smooth", 2),
      { opType: "Conv", input: ["smooth", "weights", "bias"], output: ["logits"] },
      makePool("MaxPool", "logits", "cells", CELL_SIZE / 2),
      { opType: "Sigmoid", input: ["cells"], output: ["grid"] },
      { opType: "Reshape", input: ["grid", "row_shape"], output: ["scores"] },
      {
        opType: "Concat",
        input: ["boxes", "scores"],
        output: ["output0"],
        attribute: [{ name: "axis", type: 2, i: 1 }],
      },
    ],
  };
  writeFileSync(path, onnx.ModelProto.encode({ irVersion: 8, opsetImport: [{ version: 13 }], graph }).finish());
}
