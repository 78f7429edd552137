import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readdirSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

/** Long enough for a heavily loaded machine. No test asserts how fast anything is. */
export const TIMEOUT_MS = Number(process.env.RIDGELINE_TEST_TIMEOUT_MS ?? 120_000);
export const PROGRAM = fileURLToPath(new URL("../../../build/bin/ridgeline", import.meta.url));

export async function waitUntil<T>(description: string, probe: () => T | Promise<T>): Promise<NonNullable<T>> {
  const deadlineMs = Date.now() + TIMEOUT_MS;
  while (Date.now() < deadlineMs) {
    const result = await probe();
    if (result) return result;
    await sleep(50);
  }
  throw new Error(`timed out after ${TIMEOUT_MS} ms waiting until ${description}`);
}

/** A temporary directory with a `ridgeline` process that runs nodes in it. */
export class Cluster {
  readonly directory = mkdtempSync(join(tmpdir(), "ridgeline-console-"));
  gateways: string[] = [];
  token = "";
  private supervisor?: ReturnType<typeof spawn>;
  private readonly pausedIds = new Set<number>();

  async start(...commandArguments: string[]) {
    // The nodes end with the supervisor, and setpriv ends the supervisor with this process.
    const command = ["--pdeathsig", "KILL", PROGRAM, ...commandArguments, "--output", this.directory];
    const supervisor = (this.supervisor = spawn("setpriv", command, { stdio: ["ignore", "ignore", "pipe"] }));
    let log = "";
    supervisor.stderr.on("data", (text) => (log += text));
    const endpointsPath = join(this.directory, "endpoints.json");
    await waitUntil("the cluster runs", () => {
      if (supervisor.exitCode !== null) throw new Error(`ridgeline exited with status ${supervisor.exitCode}: ${log}`);
      return existsSync(endpointsPath);
    });
    ({ gateways: this.gateways, token: this.token } = JSON.parse(readFileSync(endpointsPath, "utf8")));
  }

  async stop() {
    if (this.supervisor?.kill("SIGKILL")) await once(this.supervisor, "exit");
    rmSync(this.directory, { recursive: true, maxRetries: 10 });
  }

  async callApi(path: string, request: RequestInit = {}, gatewayIndex = 0) {
    const response = await fetch(`${this.gateways[gatewayIndex]}/api/v1/${path}`, {
      ...request,
      headers: { Authorization: `Bearer ${this.token}` },
    });
    return response.json();
  }

  getConfigPath(node: string) {
    return join(this.directory, "nodes", node.replace(":", "-"), "node.toml");
  }

  /** Of all gateways. */
  readAuditLog() {
    const directory = join(this.directory, "nodes");
    return readdirSync(directory, { recursive: true, encoding: "utf8" })
      .filter((path) => /audit-.*\.jsonl$/.test(path))
      .flatMap((path) => readFileSync(join(directory, path), "utf8").match(/.+\n/g) ?? [])
      .map((line) => JSON.parse(line));
  }

  /** Looks only among the supervisor's children. */
  findProcessId(node: string) {
    const rows = execFileSync("ps", ["-ww", "-o", "pid=,args=", "--ppid", String(this.supervisor!.pid)], {
      encoding: "utf8",
    });
    const row = rows.split("\n").find((line) => line.includes(this.getConfigPath(node)));
    if (!row) throw new Error(`${node} has no process`);
    return parseInt(row);
  }

  pauseNodes(...nodes: string[]) {
    for (const id of nodes.map((node) => this.findProcessId(node))) {
      process.kill(id, "SIGSTOP");
      this.pausedIds.add(id);
    }
  }

  resumeNodes() {
    for (const id of this.pausedIds) process.kill(id, "SIGCONT");
    this.pausedIds.clear();
  }
}
