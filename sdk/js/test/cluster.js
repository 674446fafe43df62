import { execFile, spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

export const runCommand = promisify(execFile);
export const repositoryDirectory = join(import.meta.dirname, "../../..");

/** Only ends a test that would hang. It is not a latency target. */
const WAIT_TIMEOUT_MS = 60_000;

export async function waitUntil(condition) {
  const deadline = Date.now() + WAIT_TIMEOUT_MS;
  while (!(await condition())) {
    if (Date.now() > deadline) throw new Error(`${condition} is false after ${WAIT_TIMEOUT_MS} ms`);
    await sleep(10);
  }
}

/** SIGSTOP goes to one thread, and the others keep running until that thread gets a CPU. */
export async function pauseProcess(pid) {
  process.kill(pid, "SIGSTOP");
  await waitUntil(async () => (await runCommand("ps", ["-o", "state=", "-p", pid])).stdout.startsWith("T"));
}

/**
 * Locks a range of ports until the process exits, by the convention of Go's devcluster.ReservePorts.
 * The search starts at the first range above the default ports.
 */
async function reservePorts(lockPort = 8331) {
  try {
    await once(createServer().listen(lockPort, "127.0.0.1").unref(), "listening");
    return lockPort + 1;
  } catch (error) {
    if (error.code !== "EADDRINUSE") throw error;
    return reservePorts(lockPort + 201);
  }
}

async function fetchViewVersion({ monitoring_address }) {
  const metrics = await (await fetch(`http://${monitoring_address}/metrics`)).text();
  return metrics.match(/^roomd_node_view_version (.+)$/m)[1];
}

/** A multi-process cluster under `roomd dev`, with the room types of `mainPackage`. */
export class Cluster {
  directory = mkdtempSync(join(tmpdir(), "roomd-"));
  #binary = join(this.directory, "server");
  #secretPath = join(this.directory, "jwt-secret");
  #process;
  /** The standard output of `dev`. */
  output = "";

  /** With `acceptsTokens`, the gateways verify a token if a client sends one. */
  async startNodes({
    acceptsTokens = false, gatewayCount = 2, gatewayFlags = [], mainPackage = "./internal/lab/clienttest/server", devFlags = [],
  } = {}) {
    await runCommand("go", ["build", "-o", this.#binary, mainPackage], { cwd: repositoryDirectory });
    writeFileSync(this.#secretPath, randomUUID(), { mode: 0o600 });
    const tokenFlags = acceptsTokens ? ["--allow-anonymous", `--jwt-secret-file=${this.#secretPath}`] : [];
    const flags = [...tokenFlags, ...gatewayFlags].map((flag) => `--gateway-flag=${flag}`);
    const sizeFlags = ["--shards=2", `--gateways=${gatewayCount}`];
    const args = ["dev", "--data-dir", this.directory, `--base-port=${await reservePorts()}`, ...sizeFlags, ...flags, ...devFlags];
    this.#process = spawn(this.#binary, args, { stdio: ["ignore", "pipe", "inherit"] });
    process.once("exit", () => this.#process.kill());
    this.#process.stdout.on("data", (chunk) => (this.output += chunk));
    await waitUntil(() => this.output.includes("cluster.json"));
  }

  async stopNodes() {
    if (this.#process?.kill()) await once(this.#process, "exit");
    rmSync(this.directory, { recursive: true });
  }

  listNodes(role) {
    const { nodes } = JSON.parse(readFileSync(join(this.directory, "cluster.json")));
    return nodes.filter((node) => node.role === role);
  }

  /** Drains `node`, and waits until `dev` has started its successor and every node of its role knows that. */
  async restartNode({ id, role, pid, monitoring_address }) {
    process.kill(pid, "SIGTERM");
    await waitUntil(() => ![0, pid].includes(this.listNodes(role).find((node) => node.id === id).pid));
    await waitUntil(() => fetch(`http://${monitoring_address}/readyz`).then(({ ok }) => ok, () => false));
    await waitUntil(async () => new Set(await Promise.all(this.listNodes(role).map(fetchViewVersion))).size === 1);
  }

  listRoomUrls(room) {
    return this.listNodes("gateway").map((gateway) => `${gateway.url}/rooms/${room}`);
  }

  readLogs() {
    const nodes = ["gateway", "host", "store", "controller"].flatMap((role) => this.listNodes(role));
    return nodes.map((node) => readFileSync(node.log_file, "utf8")).join("");
  }

  async issueToken(subject, room) {
    const args = ["token", "--jwt-secret-file", this.#secretPath, "--subject", subject, "--room", room];
    return (await runCommand(this.#binary, args)).stdout.trim();
  }

  async runAdmin(...args) {
    const { stdout } = await runCommand(this.#binary, [...args, "--json", "--data-dir", this.directory]);
    return JSON.parse(stdout);
  }
}
