import { readFileSync } from "node:fs";
import { availableParallelism, hostname } from "node:os";
import { resolve } from "node:path";
import { parseArgs } from "node:util";
import { CameraScanner } from "./camera_scanner";
import { GatewayClient } from "./gateway_client";
import { YoloModel } from "./yolo_model";

const USAGE = `Runs a YOLO model over every camera's stills, and posts what it finds.

  --model FILE        An ONNX export of YOLOv5 or later
  --endpoints FILE    The gateways and a token, as \`provision\` and the demo write them
  --token-file FILE   Another token, with the detector role
  --labels A,B        The classes' names, in order; one without a name is ignored [smoke]
  --min-score N       [0.35]
  --interval-s N      Between passes over the cameras [30]
  --input-size N      For a model that takes any size [1024]
  --threads N         For the model [the core count]
  --shard I/N         Takes the I-th of N shares of the cameras [1/1]
  --name NAME         In the console and in alerts [the host's name, and I]

Set NODE_EXTRA_CA_CERTS to trust self-signed gateways.`;

function parseNumber(name: string, text: string, min: number, max: number): number {
  const value = Number(text);
  if (!(value >= min && value <= max)) throw new Error(`--${name} must be in [${min}, ${max}], got "${text}"`);
  return value;
}

/** npm starts a script in the package's directory. */
const resolvePath = (path: string): string => resolve(process.env.INIT_CWD ?? "", path);

/** Names the file in any error. */
async function useFile<T>(path: string, use: (absolutePath: string) => T | Promise<T>): Promise<T> {
  try {
    return await use(resolvePath(path));
  } catch (error) {
    // JSON.parse quotes the text, which has a token.
    throw new Error(`${path}: ${error instanceof SyntaxError ? "it is not JSON" : (error as Error).message}`);
  }
}

async function createScanner(): Promise<CameraScanner | undefined> {
  const { values } = parseArgs({
    options: {
      help: { type: "boolean" },
      model: { type: "string" },
      endpoints: { type: "string" },
      "token-file": { type: "string" },
      labels: { type: "string" },
      "min-score": { type: "string" },
      "interval-s": { type: "string" },
      "input-size": { type: "string" },
      threads: { type: "string" },
      shard: { type: "string" },
      name: { type: "string" },
    },
  });
  if (values.help) return void console.log(USAGE);
  if (!values.model || !values.endpoints) throw new Error("--model and --endpoints are required; see --help");
  const [, shardNumber = 0, shardCount = 0] = /^(\d+)\/(\d+)$/.exec(values.shard ?? "1/1")?.map(Number) ?? [];
  if (shardNumber < 1 || shardNumber > shardCount)
    throw new Error(`--shard must be I/N with 1 <= I <= N, got "${values.shard}"`);
  const options = {
    name: values.name ?? `${hostname().slice(0, 56)}${shardCount > 1 ? `-${shardNumber}` : ""}`,
    intervalS: parseNumber("interval-s", values["interval-s"] ?? "30", 1, 3600),
    minScore: parseNumber("min-score", values["min-score"] ?? "0.35", 0.01, 1),
    labels: (values.labels ?? "smoke").split(",").map((label) => label.trim()),
    shardIndex: shardNumber - 1,
    shardCount,
  };
  if (!/^\w[\w.-]{0,63}$/.test(options.name))
    throw new Error(
      `--name must be 1 to 64 ASCII letters, digits, dots, hyphens or underscores, got "${options.name}"`,
    );
  if (!options.labels.some(Boolean)) throw new Error("--labels must name a class");
  const inputSize = 32 * Math.round(parseNumber("input-size", values["input-size"] ?? "1024", 32, 4096) / 32);
  const threadCount = Math.round(parseNumber("threads", values.threads ?? String(availableParallelism()), 1, 1024));

  const readText = (path: string): string => new TextDecoder().decode(readFileSync(path)).trim();
  const ownToken = values["token-file"] && (await useFile(values["token-file"], readText));
  const client = await useFile(values.endpoints, (path) => {
    const { gateways = [], token = "" } = JSON.parse(readText(path)) as { gateways?: string[]; token?: string };
    // Each shard prefers another gateway, which decodes its snapshots.
    const offset = options.shardIndex % gateways.length;
    return new GatewayClient([...gateways.slice(offset), ...gateways.slice(0, offset)], ownToken ?? token);
  });
  return new CameraScanner(
    client,
    await useFile(values.model, (path) => YoloModel.load(path, inputSize, threadCount)),
    options,
  );
}

try {
  await (await createScanner())?.run();
} catch (error) {
  console.error((error as Error).message);
  process.exit(2);
}
