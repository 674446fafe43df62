import assert from "node:assert/strict";
import { mkdtempSync, readFileSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { repositoryDirectory, runCommand } from "./cluster.js";

const CONSUMER_SOURCE = `
import { RoomSocket, SendError } from "@roomd/client";
const socket = new RoomSocket("ws://gateway.invalid/rooms/chat/lobby", { WebSocket: class {} });
socket.addEventListener("close", (event) => console.log(event.code));
socket.close();
await socket.send("hello").catch((error) => console.log(error instanceof SendError));
`;

test("a TypeScript project can install, compile against and run the packed archive", async (t) => {
  const cwd = mkdtempSync(join(tmpdir(), "roomd-consumer-"));
  t.after(() => rmSync(cwd, { recursive: true }));
  await runCommand("npm", ["pack", join(repositoryDirectory, "sdk/js")], { cwd });
  const [archive] = readdirSync(cwd);
  writeFileSync(join(cwd, "package.json"), '{"type":"module"}');
  writeFileSync(join(cwd, "main.ts"), CONSUMER_SOURCE);
  await runCommand("npm", ["install", "--offline", `./${archive}`], { cwd });
  const compiler = join(repositoryDirectory, "node_modules/.bin/tsc");
  await runCommand(compiler, ["--strict", "--module", "nodenext", "main.ts"], { cwd });
  const { stdout } = await runCommand(process.execPath, ["main.js"], { cwd });
  assert.equal(stdout, "1000\ntrue\n");
});

test("the lock file names no registry", () => {
  assert.doesNotMatch(readFileSync(join(repositoryDirectory, "package-lock.json"), "utf8"), /"resolved": "http/);
});
