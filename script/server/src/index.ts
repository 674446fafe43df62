export type * from "./handler.js";
export type * from "./objects.js";

/** Thrown by onOpen, onChildOpen or onFrame, it rolls the turn back and closes the socket with this status. It is not logged. */
export class CloseError extends Error {
  override name = "CloseError";

  constructor(
    readonly code: number,
    readonly reason = "",
  ) {
    super(`close with code ${code}: ${reason}`);
  }

  /** What the runtime reads. */
  protected get __details(): [code: number, reason: string, isRefusal: boolean] {
    return [this.code, this.reason, this instanceof Refusal];
  }
}

/** A CloseError of a handler that has not modified any instance. Unless the turn has written or sent something, the room keeps its instances. */
export class Refusal extends CloseError {}

/** The property `code` of an error that roomd throws or reports. */
export type ErrorCode =
  | "LimitExceeded"
  | "StaleHandle"
  | "NotFound"
  | "SocketClosed"
  | "TaskInterrupted"
  | "MessageRejected"
  | "MessageUnconfirmed"
  | "MessagesUnavailable"
  | "TargetExists"
  | "CopyUnconfirmed";

export interface RoomError extends Error {
  readonly code?: ErrorCode;
}

/** WebSocket close codes. Codes 4000 to 4999 are free for the application. */
export const CloseCode = {
  Normal: 1000,
  GoingAway: 1001,
  NoStatus: 1005,
  Abnormal: 1006,
  PolicyViolation: 1008,
  HandlerFailed: 1011,
  TryAgainLater: 1013,
} as const;

declare const __roomd: { getEnv(name: string): [value: string, exists: boolean] };

/** Returns an environment variable of the host, such as the key of a service that a task calls. */
export function getEnv(name: string): string | undefined {
  const [value, exists] = __roomd.getEnv(name);
  return exists ? value : undefined;
}
