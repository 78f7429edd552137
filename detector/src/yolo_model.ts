// Runs an ONNX export of a YOLO model on a JPEG picture.
import { InferenceSession, Tensor } from "onnxruntime-node";
import sharp from "sharp";

/** The gray that Ultralytics pads a picture with in training. */
const PADDING = { r: 114, g: 114, b: 114 };
/** A box is dropped if a better one covers this share of the smaller of the two. */
const MAX_OVERLAP = 0.3;
/** A gateway takes four alarms of one camera. */
const MAX_FINDING_COUNT = 3;

export type Box = Record<"left" | "top" | "right" | "bottom", number>;

export interface Finding {
  box: Box;
  score: number;
  classIndex: number;
}

export interface Size {
  width: number;
  height: number;
}

/** YOLOv5 has three anchors in each cell of three or four grids. */
function isAnchorCount(count: number, { width, height }: Size): boolean {
  const cellCounts = [8, 16, 32, 64].map((stride) => Math.ceil(width / stride) * Math.ceil(height / stride));
  return [3, 4].some((gridCount) => count === 3 * cellCounts.slice(0, gridCount).reduce((sum, cells) => sum + cells));
}

/** Returns the rows that reach `minScore`, in the input's pixels. Throws for a shape that no YOLO version has. */
export function parseOutput(data: Float32Array, shape: readonly number[], input: Size, minScore: number): Finding[] {
  const [, first = 0, second = 0] = shape;
  const hasObjectness = second >= 6 && isAnchorCount(first, input);
  const isEndToEnd = !hasObjectness && second === 6;
  const isTransposed = !hasObjectness && !isEndToEnd;
  if (shape.length !== 3 || (isTransposed && (first < 5 || first >= second)))
    throw new Error(`the output's shape must be [1, 4 + classes, N], [1, N, 5 + classes] or [1, N, 6], got [${shape}]`);
  const [rowCount, fieldCount] = isTransposed ? [second, first] : [first, second];
  const findings: Finding[] = [];
  for (let row = 0; row < rowCount; ++row) {
    const read = (field: number): number => data[isTransposed ? field * rowCount + row : row * fieldCount + field] ?? 0;
    let [score, classIndex] = isEndToEnd ? [read(4), read(5)] : [0, 0];
    const firstClassField = hasObjectness ? 5 : 4;
    for (let field = firstClassField; !isEndToEnd && field < fieldCount; ++field) {
      const classScore = read(field) * (hasObjectness ? read(4) : 1);
      if (classScore > score) [score, classIndex] = [classScore, field - firstClassField];
    }
    if (!(score >= minScore)) continue;
    const [x, y, width, height] = [read(0), read(1), read(2), read(3)];
    const box = isEndToEnd
      ? { left: x, top: y, right: width, bottom: height }
      : { left: x - width / 2, top: y - height / 2, right: x + width / 2, bottom: y + height / 2 };
    findings.push({ box, score: Math.min(score, 1), classIndex });
  }
  return findings;
}

const computeArea = ({ left, top, right, bottom }: Box): number =>
  Math.max(right - left, 0) * Math.max(bottom - top, 0);

/** Non-maximum suppression. Returns the best first. */
export function suppressOverlaps(findings: Finding[]): Finding[] {
  const kept: Finding[] = [];
  for (const finding of [...findings].sort((left, right) => right.score - left.score)) {
    const { box } = finding;
    const isCovered = ({ box: other }: Finding): boolean =>
      computeArea({
        left: Math.max(box.left, other.left),
        top: Math.max(box.top, other.top),
        right: Math.min(box.right, other.right),
        bottom: Math.min(box.bottom, other.bottom),
      }) >
      MAX_OVERLAP * Math.min(computeArea(box), computeArea(other));
    if (computeArea(box) > 0 && !kept.some(isCovered) && kept.push(finding) === MAX_FINDING_COUNT) break;
  }
  return kept;
}

export class YoloModel {
  private constructor(
    private readonly session: InferenceSession,
    readonly input: Size,
  ) {}

  /** `defaultSize` applies if the model takes any size. Throws unless the model runs and has a YOLO output. */
  static async load(path: string, defaultSize: number, threadCount: number): Promise<YoloModel> {
    const session = await InferenceSession.create(path, { intraOpNumThreads: threadCount });
    const [metadata] = session.inputMetadata;
    if (!metadata?.isTensor || metadata.type !== "float32" || metadata.shape.length !== 4)
      throw new Error("the input must be a float32 tensor of the shape [1, 3, height, width]");
    const [height = defaultSize, width = defaultSize] = metadata.shape
      .slice(2)
      .map((size) => (typeof size === "number" && size > 0 ? size : defaultSize));
    const model = new YoloModel(session, { width, height });
    await model.runSession(new Float32Array(3 * width * height), 1);
    return model;
  }

  /** The boxes are fractions of the picture. `isSelected` selects the classes. */
  async findObjects(
    jpeg: Uint8Array,
    minScore: number,
    isSelected: (classIndex: number) => boolean,
  ): Promise<{ findings: Finding[]; aspectRatio: number }> {
    const { width, height } = this.input;
    const image = sharp(jpeg);
    const picture = await image.metadata();
    const pixels = await image.resize(width, height, { fit: "contain", background: PADDING }).raw().toBuffer();
    const pixelCount = width * height;
    const planes = new Float32Array(3 * pixelCount);
    for (let channel = 0; channel < 3; ++channel) {
      for (let index = 0; index < pixelCount; ++index)
        planes[channel * pixelCount + index] = (pixels[3 * index + channel] ?? 0) / 255;
    }
    const scale = Math.min(width / picture.width, height / picture.height);
    const convert = (value: number, inputSize: number, pictureSize: number): number =>
      Math.min(Math.max(0.5 + (value - inputSize / 2) / (scale * pictureSize), 0), 1);
    const findings = (await this.runSession(planes, minScore))
      .filter(({ classIndex }) => isSelected(classIndex))
      .map(({ box, ...rest }) => ({
        ...rest,
        box: {
          left: convert(box.left, width, picture.width),
          top: convert(box.top, height, picture.height),
          right: convert(box.right, width, picture.width),
          bottom: convert(box.bottom, height, picture.height),
        },
      }));
    return { findings: suppressOverlaps(findings), aspectRatio: picture.width / picture.height };
  }

  private async runSession(planes: Float32Array, minScore: number): Promise<Finding[]> {
    const [[inputName = ""], [outputName = ""]] = [this.session.inputNames, this.session.outputNames];
    const tensor = new Tensor("float32", planes, [1, 3, this.input.height, this.input.width]);
    const output = (await this.session.run({ [inputName]: tensor }))[outputName];
    if (!(output?.data instanceof Float32Array)) throw new Error("the output must be a float32 tensor");
    return parseOutput(output.data, output.dims, this.input, minScore);
  }
}
