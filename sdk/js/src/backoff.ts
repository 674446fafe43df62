import type { Settings } from "./options.js";

/** Exponential backoff with jitter. A connection that opens and fails soon afterwards does not reset it. */
export class Backoff {
  readonly #settings: Settings;
  #failureCount = 0;

  constructor(settings: Settings) {
    this.#settings = settings;
  }

  /** Returns the delay after a connection that was open for `openDurationMs`, which is 0 for a failed attempt. */
  drawDelayMs(openDurationMs: number): number {
    const { initialBackoffMs, maxBackoffMs, stableDurationMs } = this.#settings;
    if (openDurationMs >= stableDurationMs) this.#failureCount = 0;
    const upperBoundMs = Math.min(initialBackoffMs * 2 ** this.#failureCount++, maxBackoffMs);
    return (upperBoundMs * (1 + Math.random())) / 2;
  }
}
