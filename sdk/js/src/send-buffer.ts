import { SendError, type SendErrorCode } from "./errors.js";
import type { DataFrame } from "./protocol.js";
import { Queue } from "./queue.js";

/** Added to each message's size, so that the limits also bound the number of small messages. */
const MESSAGE_OVERHEAD = 128;
/** Bounds the transport's copy of the buffer, what a ping waits behind, and what a reconnect resends. */
const MAX_IN_FLIGHT_BYTES = 4 << 20;

export interface PendingMessage {
  /** The frame of a `Blob` lacks `encoded` while it is read, and has `readError` if that failed. */
  frame: DataFrame | { payloadSize: number; readError?: SendError };
  resolve: () => void;
  reject: (error: SendError) => void;
}

function getCost(frame: { payloadSize: number }): number {
  return frame.payloadSize + MESSAGE_OVERHEAD;
}

/**
 * A session's unacknowledged messages. Those in flight have consecutive numbers from `committedCount + 1`, and
 * may have committed. Unsent ones follow them, have no number yet, and have not committed.
 */
export class SendBuffer {
  readonly #inFlight = new Queue<PendingMessage>();
  readonly #unsent = new Queue<PendingMessage>();
  readonly #maxCost: number;
  #totalCost = 0;
  #inFlightCost = 0;
  #committedCount = 0;
  /** The current connection's last volatile message, and the number of the message before it. */
  #lastVolatile?: { message: PendingMessage; precedingNumber: number };

  constructor(maxBufferedBytes: number) {
    this.#maxCost = maxBufferedBytes;
  }

  get messageCount(): number {
    return this.#inFlight.length + this.#unsent.length;
  }

  get payloadSize(): number {
    return this.#totalCost - this.messageCount * MESSAGE_OVERHEAD;
  }

  /** Reports whether `frame` fits, if `reservedBytes` also count against the limit. */
  hasSpace(frame: { payloadSize: number }, reservedBytes = 0): boolean {
    return this.#totalCost + reservedBytes + getCost(frame) <= this.#maxCost;
  }

  /** Throws if the message does not fit. */
  addMessage(message: PendingMessage): void {
    const cost = getCost(message.frame);
    if (!this.hasSpace(message.frame)) {
      throw new SendError(
        cost > this.#maxCost ? "too-large" : "buffer-full",
        `the send buffer would hold ${this.#totalCost + cost} bytes; maxBufferedBytes is ${this.#maxCost}`,
      );
    }
    this.#totalCost += cost;
    this.#unsent.pushBack(message);
  }

  /** Puts the next message in flight if the window allows it. Rejects unreadable messages and those above `maxFrameSize`. */
  takeNextFrame(maxFrameSize: number): DataFrame | undefined {
    if (this.#inFlightCost >= MAX_IN_FLIGHT_BYTES) return undefined;
    for (let message; (message = this.#unsent.popFront()); ) {
      const { frame } = message;
      if (frame.payloadSize > maxFrameSize) {
        const description = `data has ${frame.payloadSize} bytes; the gateway's maximum is ${maxFrameSize}`;
        this.#settleMessage(message, new SendError("too-large", description));
      } else if ("encoded" in frame && frame.isVolatile) {
        this.#lastVolatile = { message, precedingNumber: this.#committedCount + this.#inFlight.length };
        this.#settleMessage(message);
        return frame;
      } else if ("encoded" in frame) {
        this.#inFlight.pushBack(message);
        this.#inFlightCost += getCost(frame);
        return frame;
      } else if (frame.readError) {
        this.#settleMessage(message, frame.readError);
      } else {
        this.#unsent.pushFront(message);
        break;
      }
    }
    return undefined;
  }

  /** Resolves the messages up to number `committedCount`. */
  acknowledgeMessages(committedCount: number): void {
    this.#checkNumber(committedCount, this.#committedCount);
    for (; this.#committedCount < committedCount; this.#committedCount++) this.#settleOldest();
  }

  /** Rejects message `failedNumber`. Earlier messages have committed, and later ones did not run. */
  failMessage(failedNumber: number, reason: string): void {
    this.#checkNumber(failedNumber, this.#committedCount + 1);
    this.acknowledgeMessages(failedNumber - 1);
    this.#settleOldest(new SendError("handler-failed", reason));
    this.requeueInFlight();
  }

  /** Marks the messages in flight as unsent. The caller knows that none of them can commit. */
  requeueInFlight(): void {
    for (const message of this.#inFlight.takeAll().reverse()) this.#unsent.pushFront(message);
    this.#inFlightCost = 0;
    this.#lastVolatile = undefined;
  }

  /**
   * Like `requeueInFlight`, but includes the last volatile message at its position, because the room may have missed it.
   * It is omitted if a later message has committed, which proves that the room got it.
   */
  requeueForSameSocket(): void {
    if (this.#lastVolatile && this.#lastVolatile.precedingNumber >= this.#committedCount) {
      const { message, precedingNumber } = this.#lastVolatile;
      const messages = this.#inFlight.takeAll();
      messages.splice(precedingNumber - this.#committedCount, 0, message);
      for (const requeued of messages.reverse()) this.#unsent.pushFront(requeued);
      this.#totalCost += getCost(message.frame);
    }
    this.requeueInFlight();
  }

  /** Rejects every message, and restarts the numbering. */
  endSession(code: SendErrorCode, description: string): void {
    const inFlightError = new SendError(code, `${description}; the message may have committed`, true);
    const unsentError = new SendError(code, `${description}; the message did not commit`);
    for (const message of this.#inFlight.takeAll()) this.#settleMessage(message, inFlightError);
    for (const message of this.#unsent.takeAll()) this.#settleMessage(message, unsentError);
    this.#inFlightCost = this.#committedCount = 0;
  }

  #checkNumber(number: number, minimum: number): void {
    const maximum = this.#committedCount + this.#inFlight.length;
    if (!Number.isInteger(number) || number < minimum || number > maximum) {
      throw new RangeError(`the server named message ${number}; expected ${minimum} to ${maximum}`);
    }
  }

  #settleOldest(error?: SendError): void {
    const message = this.#inFlight.popFront() as PendingMessage;
    this.#inFlightCost -= getCost(message.frame);
    this.#settleMessage(message, error);
  }

  #settleMessage(message: PendingMessage, error?: SendError): void {
    this.#totalCost -= getCost(message.frame);
    if (error) message.reject(error);
    else message.resolve();
  }
}
