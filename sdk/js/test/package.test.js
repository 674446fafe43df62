import assert from "node:assert/strict";
import { mkdtempSync, readFileSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { repositoryDirectory, runCommand } from "./cluster.js";

const CONSUMER_SOURCE = `
import { RoomSocket, SendError } from "@roomd/client";
const socket = new RoomSocket("ws://gateway.invalid/rooms/chat/lobby", { WebSocket: class {} });
socket.addEventListener("close", (event) => console.log(event.code));
socket.close();
socket.send("hello").catch((error) => console.log(error instanceof SendError));
// @ts-expect-error This fails to compile if Payload has degraded to any.
export const invalidPayload: Parameters<RoomSocket["send"]>[0] = 1;
`;
const PLATFORM_SOURCE = `
export const sendBlob = (url: URL) => new RoomSocket(url, ["chat"]).send(new Blob([]));
export const target: EventTarget = socket;
`;
const NODE_SOURCE = `${PLATFORM_SOURCE}
import type { WebSocket } from "ws";
export const openSocket = (constructor: typeof WebSocket) => new RoomSocket("", { WebSocket: constructor });
`;
const ENVIRONMENTS = {
  "the DOM lib": { lib: ["es2020", "dom"], types: [], source: PLATFORM_SOURCE },
  "@types/node": { lib: ["es2020"], types: ["node"], source: NODE_SOURCE },
  "no platform types": { lib: ["es2020"], types: [], source: "declare const console: { log(value: unknown): void };" },
};

const cwd = mkdtempSync(join(tmpdir(), "roomd-consumer-"));
after(() => rmSync(cwd, { recursive: true }));
before(async () => {
  // Without prepack, which would rewrite dist/ while other tests import it.
  await runCommand("npm", ["pack", "--ignore-scripts", join(repositoryDirectory, "sdk/js")], { cwd });
  const [archive] = readdirSync(cwd);
  writeFileSync(join(cwd, "package.json"), "{}");
  await runCommand("npm", ["install", "--offline", `./${archive}`], { cwd });
});

for (const [moduleResolution, module, file] of [
  ["node10", "commonjs", "main.ts"],
  ["node16", "node16", "main.cts"],
  ["node16", "node16", "main.mts"],
  ["nodenext", "nodenext", "main.cts"],
  ["nodenext", "nodenext", "main.mts"],
  ["bundler", "esnext", "main.mts"],
]) {
  for (const [name, { lib, types, source }] of Object.entries(ENVIRONMENTS)) {
    test(`${file} compiles against the packed archive and runs, under ${moduleResolution} with ${name}`, async () => {
      const compilerOptions = {
        module, moduleResolution, lib, types, typeRoots: [join(repositoryDirectory, "node_modules/@types")],
        target: "es2020", strict: true, skipDefaultLibCheck: true, ignoreDeprecations: "6.0",
      };
      writeFileSync(join(cwd, "tsconfig.json"), JSON.stringify({ compilerOptions, files: [file] }));
      writeFileSync(join(cwd, file), CONSUMER_SOURCE + source);
      await runCommand(join(repositoryDirectory, "node_modules/.bin/tsc"), { cwd }).catch(({ stdout }) => assert.fail(stdout));
      const { stdout } = await runCommand(process.execPath, [file.replace(/ts$/, "js")], { cwd });
      assert.equal(stdout, "1000\ntrue\n");
    });
  }
}

test("the repository's root, which a git URL installs, exports this package", () => {
  const readManifest = (directory) => readFileSync(join(repositoryDirectory, directory, "package.json"), "utf8");
  const rootManifest = JSON.parse(readManifest("."));
  const clientManifest = JSON.parse(readManifest("sdk/js").replaceAll(/(?<="(\.\/)?)dist/g, "sdk/js/dist"));
  for (const field of ["name", "version", "type", "sideEffects", "main", "exports", "files", "dependencies"]) {
    assert.deepEqual(rootManifest[field], clientManifest[field], field);
  }
});

test("the lock file names no registry", () => {
  assert.doesNotMatch(readFileSync(join(repositoryDirectory, "package-lock.json"), "utf8"), /"resolved": "http/);
});
