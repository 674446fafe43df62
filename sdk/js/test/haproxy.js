import { spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { join } from "node:path";
import { repositoryDirectory, runCommand } from "./cluster.js";

/** Writes a self-signed certificate for 127.0.0.1. HAProxy finds the key by its name. */
export async function createCertificate(directory) {
  const certificatePath = join(directory, "server.pem");
  const keyPath = `${certificatePath}.key`;
  await runCommand("openssl", [
    "req", "-x509", "-nodes", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-subj", "/CN=127.0.0.1",
    "-addext", "subjectAltName=IP:127.0.0.1", "-out", certificatePath, "-keyout", keyPath,
  ]);
  return { certificatePath, keyPath };
}

/**
 * Runs the shipped configuration before the three gateways of `cluster` for the duration of test `t`, and returns its URL.
 * `replacements` has pairs of a text in the configuration and its substitute.
 */
export async function startHAProxy(t, cluster, certificatePath, replacements = []) {
  let config = readFileSync(join(repositoryDirectory, "deploy/haproxy/haproxy.cfg"), "utf8");
  for (const [text, substitute] of [
    ["bind :443", "bind fd@3"],
    ["/etc/haproxy/rooms.pem", certificatePath],
    ["/etc/haproxy/gateway-ca.pem", certificatePath],
    ...cluster.listNodes("gateway").map(({ address, monitoring_address }, index) => [
      `10.0.0.${index + 1}:8443`, `${address} port ${monitoring_address.split(":").at(-1)}`,
    ]),
    ...replacements,
  ]) {
    if (!config.includes(text)) throw new Error(`haproxy.cfg lacks "${text}"`);
    config = config.replace(text, substitute);
  }
  const configPath = join(cluster.directory, `haproxy-${randomUUID()}.cfg`);
  writeFileSync(configPath, config);

  // HAProxy inherits the listener, so no other process can take its port.
  const listener = createServer().listen(0, "127.0.0.1");
  await once(listener, "listening");
  const url = `wss://127.0.0.1:${listener.address().port}`;
  const haproxy = spawn("haproxy", ["-db", "-f", configPath], { stdio: ["ignore", "ignore", "inherit", listener._handle.fd] });
  listener.close();
  t.after(() => haproxy.kill() && once(haproxy, "exit"));
  await once(haproxy, "spawn");
  return url;
}
