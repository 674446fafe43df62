import { native } from "../native.js";
import { AbortController, AbortSignal } from "./abort.js";
import { asUintN } from "./bigint.js";
import { structuredClone } from "./clone.js";
import { console } from "./console.js";
import { crypto } from "./crypto.js";
import { atob, btoa, TextDecoder, TextEncoder } from "./encoding.js";
import { fetch } from "./fetch.js";
import { Headers } from "./headers.js";
import { Response } from "./response.js";
import { clearTimeout, setInterval, setTimeout } from "./timers.js";
import { URL, URLSearchParams } from "./url.js";

const classes = { AbortController, AbortSignal, Headers, Response, TextDecoder, TextEncoder, URL, URLSearchParams };
for (const [name, type] of Object.entries(classes)) {
  Object.defineProperty(type.prototype, Symbol.toStringTag, { value: name, configurable: true });
  Object.defineProperty(type, "name", { value: name }); // The bundler renames some.
}

BigInt.asUintN = asUintN;

Object.assign(globalThis, classes, {
  atob,
  btoa,
  clearInterval: clearTimeout,
  clearTimeout,
  console,
  crypto,
  fetch,
  performance: { now: () => native.readClock() },
  queueMicrotask: (callback: () => void) => void Promise.resolve().then(() => callback()),
  self: globalThis,
  setInterval,
  setTimeout,
  structuredClone,
});
