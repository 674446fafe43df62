const CHECKS_PER_TIMEOUT = 6;
const MAX_TIMEOUT_FACTOR = 16;

/**
 * Detects a silent connection. It counts timer ticks, not elapsed time, so a suspended page does not mistake its
 * own pause for silence.
 *
 * WebSocket reports no progress within a message, so a slow download also looks silent. Each timeout therefore
 * doubles the next, until a pong arrives: otherwise a large snapshot would be restarted forever.
 */
export class LivenessMonitor {
  #timer?: ReturnType<typeof setTimeout>;
  #silentCheckCount = 0;
  #timeoutFactor = 1;

  startChecks(timeoutMs: number, sendPing: () => void, onTimeout: () => void): void {
    const scheduleCheck = () => (this.#timer = setTimeout(checkSilence, timeoutMs / CHECKS_PER_TIMEOUT));
    const checkSilence = () => {
      scheduleCheck();
      if (++this.#silentCheckCount === CHECKS_PER_TIMEOUT / 2) {
        sendPing();
      } else if (this.#silentCheckCount >= CHECKS_PER_TIMEOUT * this.#timeoutFactor) {
        this.#timeoutFactor = Math.min(2 * this.#timeoutFactor, MAX_TIMEOUT_FACTOR);
        onTimeout();
      }
    };
    this.#silentCheckCount = 0;
    scheduleCheck();
  }

  recordMessage(isPong: boolean): void {
    this.#silentCheckCount = 0;
    if (isPong) this.#timeoutFactor = 1;
  }

  stopChecks(): void {
    clearTimeout(this.#timer);
  }
}
