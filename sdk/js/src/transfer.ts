import { Backoff } from "./backoff.js";
import type { Connection, ConnectionEvent } from "./connection.js";
import { decodeMessage, type TransferRequest, type Welcome } from "./protocol.js";
import type { CloseStatus } from "./types.js";

const UPGRADE_TIMEOUT_MS = 3000;
/**
 * The time from the old connection's last message to the candidate's welcome. The last message follows all of its
 * connection's output, so only the liveness timeout limits the reverse wait.
 */
const SWITCH_TIMEOUT_MS = 2000;
const BACKOFF_LIMITS = { initialBackoffMs: 50, maxBackoffMs: 1000, stableDurationMs: Infinity };

/** What a socket needs to switch to `candidate`. */
export interface TransferResult {
  candidate: Connection;
  welcome: Welcome;
  /** The payload of the old connection's last message. */
  endPayload: string;
  /** The candidate's events after its welcome, which can include its close. */
  heldEvents: ConnectionEvent[];
}

export interface TransferOwner {
  openCandidate(ticket: string, listener: (event: ConnectionEvent) => void): Connection;
  completeTransfer(result: TransferResult): void;
  /** The old connection has lost the socket, and no candidate can take it. */
  failTransfer(reason: string): void;
  /** `isUpgrading` has become false, and the old connection still serves. */
  handleUpgradeEnd(): void;
}

/** The gateway's latest request, and the delays between the attempts for it. */
interface Request {
  ticket: string;
  deadline: number;
  backoff: Backoff;
}

type State =
  | { name: "idle" }
  | { name: "dialing"; request: Request; candidate: Connection }
  | { name: "backoff"; request: Request }
  | ({ name: "awaiting-end" } & Omit<TransferResult, "endPayload">)
  | { name: "awaiting-welcome"; candidate: Connection; endPayload: string };

/**
 * Opens the connection that replaces a socket's current one, which keeps serving meanwhile.
 *
 * The invariant is that a transfer completes only with both the last message of the old connection and the welcome of
 * the candidate, whose later events are held until then. The application therefore gets all output once, and in order.
 *
 * Suppose that a load balancer sends the first candidate to the draining gateway, which refuses it: "dialing",
 * "backoff", "dialing". The second one is welcomed: "awaiting-end". The old connection's last message completes it.
 */
export class Transfer {
  readonly #owner: TransferOwner;
  readonly #connectTimeoutMs: number;
  #state: State = { name: "idle" };
  /** The time limit of the state. */
  #stateTimer?: ReturnType<typeof setTimeout>;
  #upgradeTimer?: ReturnType<typeof setTimeout>;

  constructor(owner: TransferOwner, connectTimeoutMs: number) {
    this.#owner = owner;
    this.#connectTimeoutMs = connectTimeoutMs;
  }

  /** Whether the room is known to have rebound the socket, so that it ignores what the old connection sends. */
  get isSwitching(): boolean {
    return this.#state.name === "awaiting-end" || this.#state.name === "awaiting-welcome";
  }

  /** Whether a candidate's request can take the socket, although it could not send a Close frame yet. */
  get isUpgrading(): boolean {
    return this.#upgradeTimer !== undefined;
  }

  handleRequest({ ticket, timeout_ms }: TransferRequest): void {
    const state = this.#state;
    const request = { ticket, deadline: performance.now() + timeout_ms, backoff: new Backoff(BACKOFF_LIMITS) };
    if (state.name === "idle") this.#startAttempt(request);
    else if ("request" in state) state.request = request;
  }

  /** Takes the last message of the old connection. */
  handleEnd(endPayload: string): void {
    const state = this.#state;
    if (state.name === "awaiting-end") this.#complete({ ...state, endPayload });
    else if (state.name === "dialing") this.#awaitWelcome(state.candidate, endPayload);
    else this.#fail("an abandoned attempt took the socket");
  }

  /** Closes any candidate, with `status` if the application has closed the socket. */
  cancel(status?: CloseStatus): void {
    if ("candidate" in this.#state) this.#state.candidate.release(status);
    this.#enterState({ name: "idle" });
  }

  #enterState(state: State): void {
    clearTimeout(this.#stateTimer);
    this.#stopUpgradeTimer();
    this.#state = state;
  }

  #stopUpgradeTimer(): void {
    clearTimeout(this.#upgradeTimer);
    this.#upgradeTimer = undefined;
  }

  #startAttempt(request: Request): void {
    const candidate = this.#owner.openCandidate(request.ticket, (event) => this.#handleCandidateEvent(event));
    this.#enterState({ name: "dialing", request, candidate });
    this.#stateTimer = setTimeout(() => this.#handleCandidateFailure(), this.#connectTimeoutMs);
  }

  #handleCandidateEvent(event: ConnectionEvent): void {
    if (this.#state.name === "awaiting-end") {
      this.#state.heldEvents.push(event);
    } else if (event.kind === "upgrade-start") {
      this.#upgradeTimer = setTimeout(() => this.#handleCandidateFailure(), UPGRADE_TIMEOUT_MS);
    } else if (event.kind === "upgrade-end") {
      this.#stopUpgradeTimer();
      this.#owner.handleUpgradeEnd();
    } else if (event.kind === "message") {
      this.#handleFirstMessage(event.data);
    } else {
      this.#handleCandidateFailure();
    }
  }

  #handleFirstMessage(data: string | ArrayBuffer): void {
    let message;
    try {
      message = decodeMessage(data);
    } catch {
      return this.#handleCandidateFailure();
    }
    if (message.kind === "unknown") return;
    if (message.kind !== "welcome" || !message.welcome.transferred) return this.#handleCandidateFailure();
    const state = this.#state;
    const result = { welcome: message.welcome, heldEvents: [] };
    if (state.name === "awaiting-welcome") this.#complete({ ...state, ...result });
    else if (state.name === "dialing") this.#enterState({ name: "awaiting-end", candidate: state.candidate, ...result });
  }

  /** Every close code is retried, because the old connection still works. */
  #handleCandidateFailure(): void {
    const state = this.#state;
    if (state.name !== "dialing") return this.#fail("the transfer's connection failed");
    state.candidate.release();
    const backoffState: State = { name: "backoff", request: state.request };
    this.#enterState(backoffState);
    this.#stateTimer = setTimeout(() => {
      if (performance.now() < backoffState.request.deadline) this.#startAttempt(backoffState.request);
      else this.cancel();
    }, state.request.backoff.drawDelayMs(0));
    this.#owner.handleUpgradeEnd();
  }

  #awaitWelcome(candidate: Connection, endPayload: string): void {
    this.#enterState({ name: "awaiting-welcome", candidate, endPayload });
    this.#stateTimer = setTimeout(() => this.#fail("transfer timeout"), SWITCH_TIMEOUT_MS);
  }

  #complete(result: TransferResult): void {
    this.#enterState({ name: "idle" });
    this.#owner.completeTransfer(result);
  }

  #fail(reason: string): void {
    this.cancel();
    this.#owner.failTransfer(reason);
  }
}
