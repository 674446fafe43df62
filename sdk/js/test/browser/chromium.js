import { chromium } from "playwright-core";
import { runCommand } from "../cluster.js";

/** CHROMIUM names the browser if `chromium` is not on PATH. */
export async function launchChromium(...args) {
  return chromium.launch({
    executablePath: process.env.CHROMIUM ?? (await runCommand("which", ["chromium"])).stdout.trim(),
    args: ["--no-proxy-server", ...args],
  });
}
