import { setTimeout } from "./timers.js";

const createReason = (name: string, message: string) => Object.assign(new Error(message), { name });

export class AbortSignal {
  aborted = false;
  reason: unknown;
  readonly #listeners = new Set<(event: { type: string }) => void>();

  static timeout(delay: number) {
    const signal = new AbortSignal();
    setTimeout(() => AbortSignal.abortSignal(signal, createReason("TimeoutError", `the operation has timed out after ${delay} ms`)), delay);
    return signal;
  }

  static abortSignal(signal: AbortSignal, reason: unknown) {
    if (signal.aborted) return;
    Object.assign(signal, { aborted: true, reason });
    for (const listener of signal.#listeners) listener({ type: "abort" });
  }

  addEventListener(_type: "abort", listener: () => void) {
    this.#listeners.add(listener);
  }

  removeEventListener(_type: "abort", listener: () => void) {
    this.#listeners.delete(listener);
  }

  throwIfAborted() {
    if (this.aborted) throw this.reason;
  }
}

export class AbortController {
  readonly signal = new AbortSignal();

  abort(reason: unknown = createReason("AbortError", "the operation was aborted")) {
    AbortSignal.abortSignal(this.signal, reason);
  }
}
