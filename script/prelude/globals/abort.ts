import { createNamedError } from "./errors.js";
import { setBackgroundTimeout } from "./timers.js";

interface AbortEvent {
  type: "abort";
  target: AbortSignal;
}

type Listener = ((this: AbortSignal, event: AbortEvent) => void) | { handleEvent(event: AbortEvent): void };

export class AbortSignal {
  aborted = false;
  reason: unknown;
  readonly #listeners = new Set<Listener>();
  #onabort: Listener | null = null;
  readonly #callOnabort = (event: AbortEvent) => this.#callListener(this.#onabort, event);

  static abort(reason?: unknown) {
    const controller = new AbortController();
    controller.abort(reason);
    return controller.signal;
  }

  static any(signals: Iterable<AbortSignal>) {
    const combined = new AbortSignal();
    for (const signal of signals) {
      if (signal.aborted) return AbortSignal.abort(signal.reason);
      signal.addEventListener("abort", () => AbortSignal.abortSignal(combined, signal.reason), { signal: combined });
    }
    return combined;
  }

  static timeout(delay: number) {
    const signal = new AbortSignal();
    setBackgroundTimeout(() => AbortSignal.abortSignal(signal, createNamedError("TimeoutError", `the operation has timed out after ${delay} ms`)), delay);
    return signal;
  }

  static abortSignal(signal: AbortSignal, reason: unknown) {
    if (signal.aborted) return;
    Object.assign(signal, { aborted: true, reason });
    for (const listener of [...signal.#listeners]) {
      if (signal.#listeners.has(listener)) signal.#callListener(listener, { type: "abort", target: signal });
    }
  }

  #callListener(listener: Listener | null, event: AbortEvent) {
    if (typeof listener === "function") listener.call(this, event);
    else listener?.handleEvent(event);
  }

  get onabort() {
    return this.#onabort;
  }

  set onabort(listener) {
    this.#onabort = listener;
    this.#listeners.add(this.#callOnabort);
  }

  addEventListener(type: string, listener: Listener, options?: { signal?: AbortSignal }) {
    if (type !== "abort" || options?.signal?.aborted) return;
    this.#listeners.add(listener);
    options?.signal?.addEventListener("abort", () => this.#listeners.delete(listener));
  }

  removeEventListener(type: string, listener: Listener) {
    if (type === "abort") this.#listeners.delete(listener);
  }

  throwIfAborted() {
    if (this.aborted) throw this.reason;
  }
}

export class AbortController {
  readonly signal = new AbortSignal();

  abort(reason: unknown = createNamedError("AbortError", "the operation was aborted")) {
    AbortSignal.abortSignal(this.signal, reason);
  }
}
