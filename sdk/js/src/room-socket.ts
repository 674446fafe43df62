import { Backoff } from "./backoff.js";
import { Dialer, type Connection, type ConnectionEvent } from "./connection.js";
import { SendError } from "./errors.js";
import { RoomEventTarget } from "./events.js";
import { listProtocols } from "./handshake.js";
import { LivenessMonitor } from "./liveness.js";
import { resolveOptions } from "./options.js";
import type { RoomSocketOptions, Settings, UrlSource } from "./options.js";
import * as protocol from "./protocol.js";
import type { ServerMessage, Welcome } from "./protocol.js";
import { Cursor, decodeReplay } from "./replay.js";
import { SendBuffer, type PendingMessage } from "./send-buffer.js";
import { TokenSource } from "./tokens.js";
import { Transfer, type TransferResult } from "./transfer.js";
import type { CloseStatus, Payload } from "./types.js";

/**
 * A socket to a room that reconnects by itself, and whose messages apply in order and exactly once.
 * When its gateway restarts, it moves to another without an event.
 *
 * ```ts
 * const socket = new RoomSocket("ws://127.0.0.1:8080/rooms/chat/lobby");
 * socket.onmessage = (event) => console.log(event.data);
 * await socket.send("hello");
 * ```
 */
export class RoomSocket extends RoomEventTarget {
  static readonly CONNECTING = 0;
  static readonly OPEN = 1;
  static readonly CLOSING = 2;
  static readonly CLOSED = 3;
  readonly CONNECTING = RoomSocket.CONNECTING;
  readonly OPEN = RoomSocket.OPEN;
  readonly CLOSING = RoomSocket.CLOSING;
  readonly CLOSED = RoomSocket.CLOSED;

  /** The type of received binary messages. The default differs from that of `WebSocket`. */
  binaryType: "arraybuffer" | "blob" = "arraybuffer";

  readonly #settings: Settings;
  readonly #tokens?: TokenSource;
  readonly #dialer: Dialer;
  readonly #transfer: Transfer;
  readonly #buffer: SendBuffer;
  readonly #backoff: Backoff;
  readonly #liveness = new LivenessMonitor();
  #connection?: Connection;
  /** The connect timeout, or the delay before the next attempt. */
  #timer?: ReturnType<typeof setTimeout>;
  #previousUrl = "";
  #sessionId?: string;
  /** That of the last connection that was accepted. */
  #cursor = new Cursor();
  #epoch = 0;
  #requestedClose?: CloseStatus;
  #isClosed = false;

  constructor(url: UrlSource, options?: RoomSocketOptions);
  /** `protocols` are offered after roomd.v1, which the gateway selects. */
  constructor(url: UrlSource, protocols?: string | readonly string[], options?: RoomSocketOptions);
  constructor(url: UrlSource, protocolsOrOptions?: Iterable<string> | RoomSocketOptions, options?: RoomSocketOptions) {
    super();
    const argument = protocolsOrOptions ?? [];
    const hasProtocols = typeof argument === "string" || Symbol.iterator in argument;
    const protocols = listProtocols(hasProtocols ? argument : []);
    this.#settings = resolveOptions(hasProtocols ? (options ?? {}) : argument);
    if (typeof this.#settings.token === "function") this.#tokens = new TokenSource(this.#settings.token);
    this.#dialer = new Dialer(url, protocols, this.#settings, this.#tokens);
    this.#transfer = new Transfer(
      {
        openCandidate: (ticket, listener) => this.#dialer.openConnection({ sessionId: this.#sessionId, ticket }, listener),
        completeTransfer: (result) => this.#runHandler(() => this.#switchConnection(result)),
        failTransfer: (reason) => this.#abortConnection(reason),
        handleUpgradeEnd: () => this.#flushBuffer(),
      },
      this.#settings.connectTimeoutMs,
    );
    this.#buffer = new SendBuffer(this.#settings.maxBufferedBytes);
    this.#backoff = new Backoff(this.#settings);
    this.#startAttempt();
  }

  /** As on `WebSocket`, except that it returns to `CONNECTING` during a reconnect. */
  get readyState(): 0 | 1 | 2 | 3 {
    if (this.#isClosed) return RoomSocket.CLOSED;
    if (this.#requestedClose) return RoomSocket.CLOSING;
    return this.#connection?.accepted ? RoomSocket.OPEN : RoomSocket.CONNECTING;
  }

  /** The absolute URL of the connection or the latest attempt, without the token and the other parameters that the socket adds. */
  get url(): string {
    return this.#connection?.url ?? this.#previousUrl;
  }

  /** The size in bytes of the messages that are not yet acknowledged. */
  get bufferedAmount(): number {
    return this.#buffer.payloadSize;
  }

  /** The room's latest known epoch, which grows when it changes hosts. It is 0 before the first `open` event. */
  get epoch(): number {
    return this.#epoch;
  }

  /**
   * Queues `data`, also while disconnected. Resolves once the room has committed it, or rejects with a
   * {@link SendError}.
   */
  send(data: Payload): Promise<void> {
    return new Promise((resolve, reject) => {
      if (this.readyState >= RoomSocket.CLOSING) throw new SendError("closed", "the socket is closed");
      if (protocol.isBlob(data)) this.#addBlob(data, { frame: { payloadSize: data.size }, resolve, reject });
      else this.#buffer.addMessage({ frame: protocol.encodeData(data), resolve, reject });
      this.#flushBuffer();
    });
  }

  /**
   * Sends a message that a later one replaces, such as a cursor position. It keeps its order, but is neither
   * acknowledged nor resent. If its handler only sets presence, it costs the room no commit. Returns false and
   * drops `data` if the socket is not open, or `data` exceeds a limit.
   */
  sendVolatile(data: string | ArrayBufferLike | ArrayBufferView): boolean {
    const { transport, accepted } = this.#connection ?? {};
    if (!transport || !accepted || this.#requestedClose) return false;
    const frame = protocol.encodeData(data, true);
    if (frame.payloadSize > accepted.maxFrameSize || !this.#buffer.hasSpace(frame, transport.bufferedAmount)) return false;
    this.#buffer.addMessage({ frame, resolve: () => {}, reject: () => {} });
    this.#flushBuffer();
    return true;
  }

  /**
   * Presents the result of the function `options.token` on the open connection, so that the room sees its claims before
   * any later message. During an attempt, it follows the welcome. Between attempts this does nothing, because each calls that function.
   * The socket also does this by itself, when the gateway asks before an expiry.
   */
  async refreshToken(): Promise<void> {
    const connection = this.#connection;
    if (!this.#tokens || !connection || (connection.accepted && !connection.accepted.refreshesToken)) return;
    await this.#tokens.fetchToken();
    this.#sendNewestToken();
  }

  /** Stops reconnecting. An open connection first completes the pending sends; without one they are rejected. */
  close(code: number = protocol.CLOSE_NORMAL, reason = ""): void {
    const status = { code, reason };
    protocol.validateCloseStatus(status);
    if (this.readyState >= RoomSocket.CLOSING) return;
    this.#requestedClose = status;
    if (this.#connection?.accepted) {
      this.#flushBuffer();
    } else {
      this.#releaseConnection();
      queueMicrotask(() => this.#finishClose(status));
    }
  }

  /** Queues `message` before `blob` is read, so that later messages wait behind it. */
  #addBlob(blob: Blob, message: PendingMessage): void {
    this.#buffer.addMessage(message);
    const recordError = (error: unknown) => {
      message.frame = { payloadSize: blob.size, readError: new SendError("unreadable", `data cannot be read: ${String(error)}`) };
    };
    void blob
      .arrayBuffer()
      .then((buffer) => (message.frame = protocol.encodeData(buffer)), recordError)
      .then(() => this.#flushBuffer());
  }

  /** A failure is only reported, because the gateway's request and the timer both repeat. */
  #startRefresh(): void {
    this.refreshToken().catch((error: unknown) => this.emitEvent("error", { error }));
  }

  /** Follows each new token, and precedes the messages of each connection. The room ignores the old connection of a transfer. */
  #sendNewestToken(): void {
    const connection = this.#connection;
    const token = this.#tokens?.newest;
    if (!token || !connection?.accepted?.refreshesToken || this.#hasSentClose || this.#transfer.isSwitching) return;
    if (token !== connection.token) connection.transport?.send(protocol.encodeToken(token.text));
    connection.token = token;
    this.#tokens?.scheduleRefresh(token, connection.accepted.clockOffsetMs, () => this.#startRefresh());
  }

  #startAttempt(): void {
    const target = { sessionId: this.#sessionId, cursor: this.#cursor.encode() };
    this.#connection = this.#dialer.openConnection(target, (event) => this.#handleEvent(event));
    this.#timer = setTimeout(() => this.#abortConnection("connect timeout"), this.#settings.connectTimeoutMs);
  }

  /** Takes the events of the current connection. */
  #handleEvent(event: ConnectionEvent): void {
    this.#runHandler(() => {
      if (event.kind === "message") this.#handleMessage(protocol.decodeMessage(event.data));
      else if (event.kind === "error") this.emitEvent("error", { error: event.error });
      else if (event.kind === "close") this.#handleDisconnect(event.status);
    });
  }

  /** After an exception in `handler` the numbering is uncertain, so the socket ends. */
  #runHandler(handler: () => void): void {
    try {
      handler();
    } catch (error) {
      this.emitEvent("error", { error });
      this.#finishClose({ code: protocol.CLOSE_PROTOCOL_ERROR, reason: String(error) });
    }
  }

  #handleMessage(message: ServerMessage): void {
    this.#liveness.recordMessage(message.kind === "pong");
    const connection = this.#connection as Connection;
    if (connection.replayWelcome) {
      if (message.kind === "data") this.#handleReplay(connection.replayWelcome, decodeReplay(message.data));
      return;
    }
    this.#cursor.recordMessage(message);
    switch (message.kind) {
      case "data":
      case "presence":
        this.#emitMessage(message.data);
        break;
      case "ack":
        this.#buffer.acknowledgeMessages(message.committedCount);
        this.#flushBuffer();
        break;
      case "welcome":
        if (connection.accepted) throw new Error("the server sent a second welcome");
        if (message.welcome.replayed) connection.replayWelcome = message.welcome;
        else this.#handleWelcome(message.welcome);
        break;
      case "epoch":
        connection.epochEcho = protocol.encodeEpochEcho(message.epoch);
        this.#raiseEpoch(message.epoch);
        break;
      case "token-request":
        this.#startRefresh();
        break;
      case "transfer":
        if (!this.#hasSentClose) this.#transfer.handleRequest(message.request);
        break;
      case "end":
        if (this.#hasSentClose) break;
        this.#connection?.release();
        this.#liveness.stopChecks();
        this.#transfer.handleEnd(message.payload);
        break;
    }
  }

  #emitMessage(data: string | ArrayBuffer): void {
    const isBlob = this.binaryType === "blob" && typeof data !== "string";
    this.emitEvent("message", { data: isBlob ? (new Blob([data]) as never) : data });
  }

  /** The promises of acknowledged messages settle after this returns, and so after their replies. */
  #handleReplay(welcome: Welcome, missedMessages: (string | ArrayBuffer)[]): void {
    (this.#connection as Connection).replayWelcome = undefined;
    this.#handleWelcome(welcome);
    for (const data of missedMessages) this.#emitMessage(data);
  }

  #raiseEpoch(epoch: number): void {
    if (epoch > this.#epoch) this.emitEvent("epoch", { epoch: (this.#epoch = epoch) });
  }

  #handleWelcome(welcome: Welcome): void {
    const connection = this.#connection as Connection;
    const replayed = welcome.replayed ?? false;
    const hasExpired = this.#sessionId !== undefined && !welcome.resumed;
    if (hasExpired) this.#buffer.endSession("session-expired", "the session expired");
    this.#buffer.acknowledgeMessages(welcome.committed);
    if (replayed) this.#buffer.requeueForSameSocket();
    else this.#buffer.requeueInFlight();
    this.#cursor = new Cursor(welcome.connection);
    this.#sessionId = welcome.session;
    this.#epoch = welcome.epoch;

    clearTimeout(this.#timer);
    connection.markAccepted(welcome, performance.now());
    this.#startLivenessChecks(connection);
    this.#sendNewestToken();
    this.#flushBuffer();
    if (hasExpired) this.emitEvent("expire", {});
    if (this.readyState === RoomSocket.OPEN) this.emitEvent("open", { resumed: welcome.resumed, replayed });
  }

  /** Completes a transfer. The old connection has delivered its last message, and is released. */
  #switchConnection({ candidate, welcome, endPayload, heldEvents }: TransferResult): void {
    const openTime = this.#connection?.accepted?.time ?? performance.now();
    this.#connection = candidate;
    candidate.listener = (event) => this.#handleEvent(event);
    candidate.markAccepted(welcome, openTime);
    this.#startLivenessChecks(candidate);
    this.#buffer.acknowledgeMessages(welcome.committed);
    this.#buffer.requeueForSameSocket();
    this.#cursor = new Cursor(welcome.connection);
    candidate.transport?.send(protocol.encodeSwitch(endPayload, welcome.max_frame_size));
    this.#sendNewestToken();
    this.#flushBuffer();
    this.#raiseEpoch(welcome.epoch);
    for (const event of heldEvents) candidate.listener?.(event);
  }

  #startLivenessChecks(connection: Connection): void {
    this.#liveness.startChecks(
      this.#settings.livenessTimeoutMs,
      () => connection.transport?.send(protocol.PING),
      () => this.#abortConnection("liveness timeout"),
    );
  }

  /** Holds once `close` has completed the pending sends, unless that waits for a transfer's upgrade or switch. */
  get #hasSentClose(): boolean {
    const { isUpgrading, isSwitching } = this.#transfer;
    return this.#requestedClose !== undefined && this.#buffer.messageCount === 0 && !isUpgrading && !isSwitching;
  }

  #flushBuffer(): void {
    const connection = this.#connection;
    if (!connection?.transport || !connection.accepted || this.#transfer.isSwitching) return;
    const { transport, accepted } = connection;
    for (let frame; (frame = this.#buffer.takeNextFrame(accepted.maxFrameSize)); ) {
      if (connection.epochEcho) transport.send(connection.epochEcho);
      connection.epochEcho = undefined;
      transport.send(frame.encoded);
    }
    if (this.#requestedClose && this.#hasSentClose) {
      this.#transfer.cancel(this.#requestedClose);
      transport.close(this.#requestedClose.code, this.#requestedClose.reason);
    }
  }

  #abortConnection(reason: string): void {
    this.#handleDisconnect({ code: protocol.CLOSE_ABNORMAL, reason });
  }

  #handleDisconnect(status: CloseStatus): void {
    // The Close frame of the candidate has reached the room instead.
    if (this.#requestedClose && this.#hasSentClose && protocol.isTransferredClose(status)) return this.#finishClose(this.#requestedClose);
    const accepted = this.#connection?.accepted;
    this.#releaseConnection();
    const failedNumber = accepted && protocol.parseFailedNumber(status);
    if (failedNumber !== undefined) this.#buffer.failMessage(failedNumber, status.reason);
    const isRetryable = protocol.isApplicationCode(status.code)
      ? this.#settings.shouldReconnect?.(status)
      : protocol.isRetryableCode(status.code);
    if (!isRetryable || this.#requestedClose) {
      this.#finishClose(status);
      return;
    }
    const delayMs = this.#backoff.drawDelayMs(accepted ? performance.now() - accepted.time : 0);
    this.#timer = setTimeout(() => this.#startAttempt(), delayMs);
    this.emitEvent("reconnecting", { ...status, delayMs });
  }

  #releaseConnection(): void {
    this.#previousUrl = this.url;
    this.#connection?.release();
    this.#connection = undefined;
    this.#transfer.cancel();
    this.#tokens?.cancelRefresh();
    clearTimeout(this.#timer);
    this.#liveness.stopChecks();
  }

  #finishClose(status: CloseStatus): void {
    if (this.#isClosed) return;
    this.#isClosed = true;
    this.#releaseConnection();
    this.#buffer.endSession("closed", `the socket closed with code ${status.code} and reason "${status.reason}"`);
    this.emitEvent("close", status);
  }
}
