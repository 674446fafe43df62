import type { Settings } from "./options.js";

type BackoffLimits = Pick<Settings, "initialBackoffMs" | "maxBackoffMs" | "stableDurationMs">;

/** Exponential backoff with jitter. A connection that opens and fails soon afterwards does not reset it. */
export class Backoff {
  readonly #limits: BackoffLimits;
  #failureCount = 0;

  constructor(limits: BackoffLimits) {
    this.#limits = limits;
  }

  /** Returns the delay after a connection that was open for `openDurationMs`, which is 0 for a failed attempt. */
  drawDelayMs(openDurationMs: number): number {
    const { initialBackoffMs, maxBackoffMs, stableDurationMs } = this.#limits;
    if (openDurationMs >= stableDurationMs) this.#failureCount = 0;
    const upperBoundMs = Math.min(initialBackoffMs * 2 ** this.#failureCount++, maxBackoffMs);
    return (upperBoundMs * (1 + Math.random())) / 2;
  }
}
