// Code generated from sdk/js by make bundle. DO NOT EDIT.

// sdk/js/src/errors.ts
var SendError = class extends Error {
  constructor(code, message, mayHaveCommitted = false) {
    super(message);
    this.code = code;
    this.mayHaveCommitted = mayHaveCommitted;
  }
  code;
  mayHaveCommitted;
  name = "SendError";
};

// sdk/js/src/backoff.ts
var Backoff = class {
  #limits;
  #failureCount = 0;
  constructor(limits) {
    this.#limits = limits;
  }
  /** Returns the delay after a connection that was open for `openDurationMs`, which is 0 for a failed attempt. */
  drawDelayMs(openDurationMs) {
    const { initialBackoffMs, maxBackoffMs, stableDurationMs } = this.#limits;
    if (openDurationMs >= stableDurationMs) this.#failureCount = 0;
    const upperBoundMs = Math.min(initialBackoffMs * 2 ** this.#failureCount++, maxBackoffMs);
    return upperBoundMs * (1 + Math.random()) / 2;
  }
};

// sdk/js/src/protocol.ts
var SUBPROTOCOL = "roomd.v1";
var SESSION_PARAMETER = "roomd_session";
var ATTEMPT_PARAMETER = "roomd_attempt";
var FEATURES_PARAMETER = "roomd_features";
var TRANSFER_PARAMETER = "roomd_transfer";
var CURSOR_PARAMETER = "roomd_cursor";
var FEATURES = "transfer,replay";
var REFRESH_FEATURE = "refresh";
var TOKEN_PARAMETER = "token";
var PING = "p";
var CLOSE_NORMAL = 1e3;
var CLOSE_PROTOCOL_ERROR = 1002;
var CLOSE_ABNORMAL = 1006;
var CLOSE_HANDLER_FAILED = 1011;
var RETRYABLE_CLOSE_CODES = [1001, 1005, CLOSE_ABNORMAL, CLOSE_HANDLER_FAILED, 1012, 1013, 1014, 1015];
var MAX_CLOSE_REASON_SIZE = 123;
var DATA = "m";
var VOLATILE = "v";
var TOKEN = "r";
var textEncoder = new TextEncoder();
var scratchBuffer = new Uint8Array(64 << 10);
function measureUtf8Size(text) {
  let size = 0;
  for (let offset = 0; offset < text.length; ) {
    const { read, written } = textEncoder.encodeInto(text.slice(offset), scratchBuffer);
    offset += read;
    size += written;
  }
  return size;
}
function hasClass(value, name) {
  return value?.[Symbol.toStringTag] === name;
}
function isBlob(value) {
  return hasClass(value, "Blob") || hasClass(value, "File");
}
function isBuffer(value) {
  return hasClass(value, "ArrayBuffer") || hasClass(value, "SharedArrayBuffer");
}
function encodeData(payload, isVolatile = false) {
  const kind = isVolatile ? VOLATILE : DATA;
  const view = isBuffer(payload) ? new DataView(payload) : payload;
  if (!ArrayBuffer.isView(view)) {
    const text = String(view);
    return { encoded: kind + text, payloadSize: measureUtf8Size(text), isVolatile };
  }
  const encoded = new Uint8Array(1 + view.byteLength);
  encoded[0] = kind.charCodeAt(0);
  encoded.set(new Uint8Array(view.buffer, view.byteOffset, view.byteLength), 1);
  return { encoded, payloadSize: view.byteLength, isVolatile };
}
function encodeEpochEcho(epoch) {
  return `${PING}e${epoch}`;
}
function encodeToken(token) {
  return TOKEN + token;
}
function encodeSwitch(endPayload, maxFrameSize) {
  return `s${endPayload.length > maxFrameSize ? "" : endPayload}`;
}
function decodeMessage(message) {
  if (typeof message !== "string") {
    const kind = String.fromCharCode(new Uint8Array(message)[0] ?? 0);
    if (kind !== DATA && kind !== VOLATILE) return { kind: "unknown" };
    return { kind: kind === DATA ? "data" : "presence", data: message.slice(1) };
  }
  const body = message.slice(1);
  switch (message[0]) {
    case DATA:
      return { kind: "data", data: body };
    case VOLATILE:
      return { kind: "presence", data: body };
    case "c":
      return { kind: "position", position: body };
    case "w":
      return { kind: "welcome", welcome: JSON.parse(body) };
    case "a":
      return { kind: "ack", committedCount: Number(body) };
    case "e":
      return { kind: "epoch", epoch: Number(body) };
    case "t":
      return { kind: "transfer", request: JSON.parse(body) };
    case "x":
      return { kind: "end", payload: body };
    case TOKEN:
      return { kind: "token-request" };
    case "q":
      return { kind: "pong" };
    default:
      return { kind: "unknown" };
  }
}
function parseFailedNumber({ code, reason }) {
  const match = code === CLOSE_HANDLER_FAILED ? /^frame (\d+):/.exec(reason) : null;
  return match ? Number(match[1]) : void 0;
}
function isApplicationCode(code) {
  return Number.isInteger(code) && code >= 3e3 && code <= 4999;
}
function isRetryableCode(code) {
  return RETRYABLE_CLOSE_CODES.includes(code);
}
function validateCloseStatus({ code, reason }) {
  if (code !== CLOSE_NORMAL && !isApplicationCode(code)) {
    throw new RangeError(`code is ${code}; expected 1000, or 3000 to 4999`);
  }
  const reasonSize = measureUtf8Size(reason);
  if (reasonSize > MAX_CLOSE_REASON_SIZE) {
    throw new RangeError(`reason has ${reasonSize} bytes; the maximum is ${MAX_CLOSE_REASON_SIZE}`);
  }
}
function isTransferredClose({ code, reason }) {
  return code === 1013 && reason === "session transferred";
}

// sdk/js/src/handshake.ts
var HTTP_TOKEN = /^[\w!#$%&'*+.^`|~-]+$/;
function parseRoomUrl(source) {
  const url = new URL(source, globalThis.document?.baseURI ?? globalThis.location?.href);
  url.protocol = url.protocol.replace(/^http/, "ws");
  if (url.protocol !== "ws:" && url.protocol !== "wss:") {
    throw new TypeError(`url has the scheme "${url.protocol}"; expected ws:, wss:, http: or https:`);
  }
  url.hash = "";
  return url;
}
function createUrlProvider(source) {
  if (typeof source === "function") return source;
  const urls = [source].flat().map(parseRoomUrl);
  if (urls.length === 0) throw new TypeError("url is an empty array; expected at least one URL");
  const firstIndex = Math.floor(Math.random() * urls.length);
  return (attemptIndex) => urls[(firstIndex + attemptIndex) % urls.length];
}
function listProtocols(protocols) {
  const names = [.../* @__PURE__ */ new Set([SUBPROTOCOL, ...typeof protocols === "string" ? [protocols] : protocols])];
  const invalidName = names.find((name) => !HTTP_TOKEN.test(name));
  if (invalidName !== void 0) throw new SyntaxError(`protocols contains "${invalidName}"; expected an HTTP token`);
  return names;
}

// sdk/js/src/transport.ts
function openTransport(WebSocket, url, protocols) {
  const dispatcher = findNodeDispatcher(WebSocket);
  if (dispatcher) {
    const unlimited = { dispatch: dispatcher.dispatch.bind(dispatcher), webSocketOptions: { maxPayloadSize: 0, maxFragments: 0 } };
    return Reflect.construct(WebSocket, [url, { protocols, dispatcher: unlimited }]);
  }
  return Reflect.construct(WebSocket, [url, protocols, { maxPayload: 0, maxFragments: 0, maxBufferedChunks: 0 }]);
}
function findNodeDispatcher(WebSocket) {
  const undiciVersion = globalThis.process?.versions?.undici;
  if (!undiciVersion || WebSocket !== globalThis.WebSocket || !String(WebSocket).includes("webSocketOptions")) return void 0;
  return Reflect.get(globalThis, /* @__PURE__ */ Symbol.for(`undici.globalDispatcher.${parseInt(undiciVersion) < 8 ? 1 : 2}`));
}

// sdk/js/src/connection.ts
var CONNECTING = 0;
var Connection = class {
  /** The URL without the parameters that the client adds. Set once its provider has returned. */
  url;
  /** Set once the providers have returned. */
  transport;
  /** Set once the room has accepted the connection. */
  accepted;
  /** The last result of the token function that its URL or a message has presented. */
  token;
  /** `Date.now()` at its first message. A replay or a transfer's old output can delay the acceptance. */
  welcomeTime;
  /** Set from a welcome with `replayed` until the replay, before which the connection does not count as accepted. */
  replayWelcome;
  /** Set from an epoch message until the next data is sent. */
  epochEcho;
  /** Unset once the connection is released. */
  listener;
  /** `time` is when the socket opened. `clockOffsetMs` is NaN if the welcome lacks the gateway's time. */
  markAccepted(welcome, time) {
    const clockOffsetMs = (welcome.time_ms ?? NaN) - (this.welcomeTime ?? NaN);
    this.accepted = { time, maxFrameSize: welcome.max_frame_size, refreshesToken: welcome.refreshes_token, clockOffsetMs };
  }
  /** Ends the connection or the attempt, which then reports no event. Without `status`, it may be aborted. */
  release(status) {
    if (!this.listener) return;
    this.listener = void 0;
    if (status) this.transport?.close(status.code, status.reason);
    else if (this.transport?.terminate) this.transport.terminate();
    else this.transport?.close();
  }
};
var Dialer = class {
  #provideUrl;
  #protocols;
  #settings;
  #tokens;
  #attemptCount = 0;
  constructor(url, protocols, settings, tokens) {
    this.#protocols = protocols;
    this.#provideUrl = createUrlProvider(url);
    this.#settings = settings;
    this.#tokens = tokens;
  }
  /** Calls `listener` only after returning. A failed provider is reported as an error and a close. */
  openConnection(target, listener) {
    const connection = Object.assign(new Connection(), { listener });
    this.#openTransport(connection, target).catch((error) => {
      connection.listener?.({ kind: "error", error });
      connection.listener?.({ kind: "close", status: { code: CLOSE_ABNORMAL, reason: String(error) } });
    });
    return connection;
  }
  async #buildUrl(connection, { sessionId, ticket, cursor }) {
    const attemptIndex = this.#attemptCount++;
    const source = this.#provideUrl(attemptIndex);
    const url = parseRoomUrl(source instanceof URL ? source : await source);
    connection.url = url.href;
    if (this.#tokens) connection.token = await this.#tokens.fetchToken();
    const { token } = this.#settings;
    if (token) setParameter(url, TOKEN_PARAMETER, typeof token === "string" ? token : connection.token.text);
    setParameter(url, ATTEMPT_PARAMETER, String(attemptIndex + 1));
    const features = this.#tokens ? `${FEATURES},${REFRESH_FEATURE}` : FEATURES;
    setParameter(url, FEATURES_PARAMETER, features);
    if (sessionId) setParameter(url, SESSION_PARAMETER, sessionId);
    if (ticket) setParameter(url, TRANSFER_PARAMETER, ticket);
    if (cursor) setParameter(url, CURSOR_PARAMETER, cursor);
    return url.href;
  }
  async #openTransport(connection, target) {
    const url = await this.#buildUrl(connection, target);
    if (!connection.listener) return;
    const transport = connection.transport = openTransport(this.#settings.WebSocket, url, this.#protocols);
    transport.binaryType = "arraybuffer";
    transport.onopen = () => connection.listener?.({ kind: "upgrade-end" });
    transport.onmessage = ({ data }) => {
      connection.welcomeTime ??= Date.now();
      connection.listener?.({ kind: "message", data });
    };
    transport.onerror = (event) => {
      const error = "error" in event ? event.error : new Error("the WebSocket connection failed");
      connection.listener?.({ kind: "error", error });
      if (transport.readyState === CONNECTING) connection.listener?.({ kind: "close", status: { code: CLOSE_ABNORMAL, reason: "" } });
    };
    transport.onclose = ({ code, reason }) => connection.listener?.({ kind: "close", status: { code, reason } });
    connection.listener({ kind: "upgrade-start" });
  }
};
function setParameter(url, name, value) {
  if (url.searchParams.has(name)) url.searchParams.delete(name);
  url.search += `${url.search ? "&" : ""}${name}=${encodeURIComponent(value)}`;
}

// sdk/js/src/events.ts
var TypedEventTarget = EventTarget;
var RoomEventTarget = class extends TypedEventTarget {
  onopen = null;
  onmessage = null;
  onepoch = null;
  onreconnecting = null;
  onexpire = null;
  onerror = null;
  onclose = null;
  constructor() {
    super();
    for (const type of ["open", "message", "epoch", "reconnecting", "expire", "error", "close"]) {
      this.addEventListener(type, (event) => this[`on${type}`]?.(event));
    }
  }
  emitEvent(type, fields) {
    this.dispatchEvent(Object.assign(new Event(type), fields));
  }
};

// sdk/js/src/liveness.ts
var CHECKS_PER_TIMEOUT = 6;
var MAX_TIMEOUT_FACTOR = 16;
var LivenessMonitor = class {
  #timer;
  #silentCheckCount = 0;
  #timeoutFactor = 1;
  startChecks(timeoutMs, sendPing, onTimeout) {
    const scheduleCheck = () => this.#timer = setTimeout(checkSilence, timeoutMs / CHECKS_PER_TIMEOUT);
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
  recordMessage(isPong) {
    this.#silentCheckCount = 0;
    if (isPong) this.#timeoutFactor = 1;
  }
  stopChecks() {
    clearTimeout(this.#timer);
  }
};

// sdk/js/src/options.ts
var DEFAULT_LIMITS = {
  maxBufferedBytes: 16 << 20,
  initialBackoffMs: 250,
  maxBackoffMs: 15e3,
  stableDurationMs: 1e4,
  connectTimeoutMs: 25e3,
  livenessTimeoutMs: 3e4
};
var MAX_LIMIT = 2 ** 31 - 1;
function resolveOptions(options) {
  const limits = { ...DEFAULT_LIMITS };
  for (const name of Object.keys(limits)) {
    const value = options[name] ?? limits[name];
    if (!(value > 0 && value <= MAX_LIMIT)) {
      throw new RangeError(`options.${name} is ${value}; expected a number above 0, up to ${MAX_LIMIT}`);
    }
    limits[name] = value;
  }
  const WebSocket = options.WebSocket ?? globalThis.WebSocket;
  if (!WebSocket) {
    throw new TypeError('options.WebSocket is required without a global WebSocket; pass that of the package "ws"');
  }
  return { ...options, ...limits, WebSocket };
}

// sdk/js/src/replay.ts
var HEADER_SIZE = 4;
var SIZE_MASK = 16777215;
var textDecoder = new TextDecoder("utf-8", { ignoreBOM: true });
var Cursor = class {
  #connection;
  #position;
  #messageCount = 0;
  /** `connection` is that of the welcome. Without one, the socket ends with its connection. */
  constructor(connection) {
    this.#connection = connection;
  }
  recordMessage(message) {
    if (message.kind === "data") {
      this.#messageCount++;
    } else if (message.kind === "position") {
      this.#position = message.position;
      this.#messageCount = 0;
    }
  }
  /** Returns the value of the query parameter, unless the connection has had no position. */
  encode() {
    return this.#connection && this.#position ? `${this.#connection}.${this.#position}.${this.#messageCount}` : void 0;
  }
};
function decodeReplay(replay) {
  if (typeof replay === "string") throw new TypeError("the replay is a text message; expected a binary one");
  const view = new DataView(replay);
  const messages = [];
  for (let offset = 0; offset < replay.byteLength; ) {
    const end = offset + HEADER_SIZE + (view.getUint32(offset) & SIZE_MASK);
    if (end > replay.byteLength) throw new RangeError("the replay ends within a message");
    const payload = replay.slice(offset + HEADER_SIZE, end);
    messages.push(view.getUint8(offset) ? payload : textDecoder.decode(payload));
    offset = end;
  }
  return messages;
}

// sdk/js/src/queue.ts
var Queue = class {
  /** The oldest items, in reverse order. */
  #front = [];
  #back = [];
  get length() {
    return this.#front.length + this.#back.length;
  }
  pushBack(item) {
    this.#back.push(item);
  }
  pushFront(item) {
    this.#front.push(item);
  }
  popFront() {
    if (this.#front.length === 0) [this.#front, this.#back] = [this.#back.reverse(), this.#front];
    return this.#front.pop();
  }
  /** Empties the queue and returns its items, oldest first. */
  takeAll() {
    return this.#front.splice(0).reverse().concat(this.#back.splice(0));
  }
};

// sdk/js/src/send-buffer.ts
var MESSAGE_OVERHEAD = 128;
var MAX_IN_FLIGHT_BYTES = 4 << 20;
function getCost(frame) {
  return frame.payloadSize + MESSAGE_OVERHEAD;
}
var SendBuffer = class {
  #inFlight = new Queue();
  #unsent = new Queue();
  #maxCost;
  #totalCost = 0;
  #inFlightCost = 0;
  #committedCount = 0;
  /** The current connection's last volatile message, and the number of the message before it. */
  #lastVolatile;
  constructor(maxBufferedBytes) {
    this.#maxCost = maxBufferedBytes;
  }
  get messageCount() {
    return this.#inFlight.length + this.#unsent.length;
  }
  get payloadSize() {
    return this.#totalCost - this.messageCount * MESSAGE_OVERHEAD;
  }
  /** Reports whether `frame` fits, if `reservedBytes` also count against the limit. */
  hasSpace(frame, reservedBytes = 0) {
    return this.#totalCost + reservedBytes + getCost(frame) <= this.#maxCost;
  }
  /** Throws if the message does not fit. */
  addMessage(message) {
    const cost = getCost(message.frame);
    if (!this.hasSpace(message.frame)) {
      throw new SendError(
        cost > this.#maxCost ? "too-large" : "buffer-full",
        `the send buffer would hold ${this.#totalCost + cost} bytes; maxBufferedBytes is ${this.#maxCost}`
      );
    }
    this.#totalCost += cost;
    this.#unsent.pushBack(message);
  }
  /** Puts the next message in flight if the window allows it. Rejects unreadable messages and those above `maxFrameSize`. */
  takeNextFrame(maxFrameSize) {
    if (this.#inFlightCost >= MAX_IN_FLIGHT_BYTES) return void 0;
    for (let message; message = this.#unsent.popFront(); ) {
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
    return void 0;
  }
  /** Resolves the messages up to number `committedCount`. */
  acknowledgeMessages(committedCount) {
    this.#checkNumber(committedCount, this.#committedCount);
    for (; this.#committedCount < committedCount; this.#committedCount++) this.#settleOldest();
  }
  /** Rejects message `failedNumber`. Earlier messages have committed, and later ones did not run. */
  failMessage(failedNumber, reason) {
    this.#checkNumber(failedNumber, this.#committedCount + 1);
    this.acknowledgeMessages(failedNumber - 1);
    this.#settleOldest(new SendError("handler-failed", reason));
    this.requeueInFlight();
  }
  /** Marks the messages in flight as unsent. The caller knows that none of them can commit. */
  requeueInFlight() {
    for (const message of this.#inFlight.takeAll().reverse()) this.#unsent.pushFront(message);
    this.#inFlightCost = 0;
    this.#lastVolatile = void 0;
  }
  /**
   * Like `requeueInFlight`, but includes the last volatile message at its position, because the room may have missed it.
   * It is omitted if a later message has committed, which proves that the room got it.
   */
  requeueForSameSocket() {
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
  endSession(code, description) {
    const inFlightError = new SendError(code, `${description}; the message may have committed`, true);
    const unsentError = new SendError(code, `${description}; the message did not commit`);
    for (const message of this.#inFlight.takeAll()) this.#settleMessage(message, inFlightError);
    for (const message of this.#unsent.takeAll()) this.#settleMessage(message, unsentError);
    this.#inFlightCost = this.#committedCount = 0;
  }
  #checkNumber(number, minimum) {
    const maximum = this.#committedCount + this.#inFlight.length;
    if (!Number.isInteger(number) || number < minimum || number > maximum) {
      throw new RangeError(`the server named message ${number}; expected ${minimum} to ${maximum}`);
    }
  }
  #settleOldest(error) {
    const message = this.#inFlight.popFront();
    this.#inFlightCost -= getCost(message.frame);
    this.#settleMessage(message, error);
  }
  #settleMessage(message, error) {
    this.#totalCost -= getCost(message.frame);
    if (error) message.reject(error);
    else message.resolve();
  }
};

// sdk/js/src/tokens.ts
var MIN_REFRESH_INTERVAL_MS = 5e3;
var MAX_DELAY_MS = 2 ** 31 - 1;
var TokenSource = class {
  #getToken;
  #callCount = 0;
  #newest;
  #refreshTimer;
  constructor(getToken) {
    this.#getToken = getToken;
  }
  get newest() {
    return this.#newest;
  }
  /** Returns the result of a new call, or of a later one. */
  async fetchToken() {
    const callNumber = ++this.#callCount;
    const getToken = this.#getToken;
    const text = await getToken();
    if (!this.#newest || callNumber > this.#newest.callNumber) this.#newest = { text, callNumber };
    return this.#newest;
  }
  /**
   * Calls `refresh` when `token` reaches its claim `exp`, and again until the next call of this method or of `cancelRefresh`.
   * The gateway asks earlier, but its request can wait behind a download. `clockOffsetMs` is its time minus `Date.now()`.
   */
  scheduleRefresh(token, clockOffsetMs, refresh) {
    this.cancelRefresh();
    const remainingMs = parseExpiryTime(token.text) - clockOffsetMs - Date.now();
    if (!(remainingMs <= MAX_DELAY_MS)) return;
    const repeatRefresh = () => {
      this.scheduleRefresh(token, clockOffsetMs, refresh);
      refresh();
    };
    this.#refreshTimer = setTimeout(repeatRefresh, Math.max(remainingMs, MIN_REFRESH_INTERVAL_MS));
  }
  cancelRefresh() {
    clearTimeout(this.#refreshTimer);
  }
};
function parseExpiryTime(token) {
  try {
    const claims = atob((token.split(".")[1] ?? "").replaceAll("-", "+").replaceAll("_", "/"));
    return JSON.parse(claims).exp * 1e3;
  } catch {
    return NaN;
  }
}

// sdk/js/src/transfer.ts
var UPGRADE_TIMEOUT_MS = 3e3;
var SWITCH_TIMEOUT_MS = 2e3;
var BACKOFF_LIMITS = { initialBackoffMs: 50, maxBackoffMs: 1e3, stableDurationMs: Infinity };
var Transfer = class {
  #owner;
  #connectTimeoutMs;
  #state = { name: "idle" };
  /** The time limit of the state. */
  #stateTimer;
  #upgradeTimer;
  constructor(owner, connectTimeoutMs) {
    this.#owner = owner;
    this.#connectTimeoutMs = connectTimeoutMs;
  }
  /** Whether the room is known to have rebound the socket, so that it ignores what the old connection sends. */
  get isSwitching() {
    return this.#state.name === "awaiting-end" || this.#state.name === "awaiting-welcome";
  }
  /** Whether a candidate's request can take the socket, although it could not send a Close frame yet. */
  get isUpgrading() {
    return this.#upgradeTimer !== void 0;
  }
  handleRequest({ ticket, timeout_ms }) {
    const state = this.#state;
    const request = { ticket, deadline: performance.now() + timeout_ms, backoff: new Backoff(BACKOFF_LIMITS) };
    if (state.name === "idle") this.#startAttempt(request);
    else if ("request" in state) state.request = request;
  }
  /** Takes the last message of the old connection. */
  handleEnd(endPayload) {
    const state = this.#state;
    if (state.name === "awaiting-end") this.#complete({ ...state, endPayload });
    else if (state.name === "dialing") this.#awaitWelcome(state.candidate, endPayload);
    else this.#fail("an abandoned attempt took the socket");
  }
  /** Closes any candidate, with `status` if the application has closed the socket. */
  cancel(status) {
    if ("candidate" in this.#state) this.#state.candidate.release(status);
    this.#enterState({ name: "idle" });
  }
  #enterState(state) {
    clearTimeout(this.#stateTimer);
    this.#stopUpgradeTimer();
    this.#state = state;
  }
  #stopUpgradeTimer() {
    clearTimeout(this.#upgradeTimer);
    this.#upgradeTimer = void 0;
  }
  #startAttempt(request) {
    const candidate = this.#owner.openCandidate(request.ticket, (event) => this.#handleCandidateEvent(event));
    this.#enterState({ name: "dialing", request, candidate });
    this.#stateTimer = setTimeout(() => this.#handleCandidateFailure(), this.#connectTimeoutMs);
  }
  #handleCandidateEvent(event) {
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
  #handleFirstMessage(data) {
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
  #handleCandidateFailure() {
    const state = this.#state;
    if (state.name !== "dialing") return this.#fail("the transfer's connection failed");
    state.candidate.release();
    const backoffState = { name: "backoff", request: state.request };
    this.#enterState(backoffState);
    this.#stateTimer = setTimeout(() => {
      if (performance.now() < backoffState.request.deadline) this.#startAttempt(backoffState.request);
      else this.cancel();
    }, state.request.backoff.drawDelayMs(0));
    this.#owner.handleUpgradeEnd();
  }
  #awaitWelcome(candidate, endPayload) {
    this.#enterState({ name: "awaiting-welcome", candidate, endPayload });
    this.#stateTimer = setTimeout(() => this.#fail("transfer timeout"), SWITCH_TIMEOUT_MS);
  }
  #complete(result) {
    this.#enterState({ name: "idle" });
    this.#owner.completeTransfer(result);
  }
  #fail(reason) {
    this.cancel();
    this.#owner.failTransfer(reason);
  }
};

// sdk/js/src/room-socket.ts
var RoomSocket = class _RoomSocket extends RoomEventTarget {
  static CONNECTING = 0;
  static OPEN = 1;
  static CLOSING = 2;
  static CLOSED = 3;
  CONNECTING = _RoomSocket.CONNECTING;
  OPEN = _RoomSocket.OPEN;
  CLOSING = _RoomSocket.CLOSING;
  CLOSED = _RoomSocket.CLOSED;
  /** The type of received binary messages. The default differs from that of `WebSocket`. */
  binaryType = "arraybuffer";
  #settings;
  #tokens;
  #dialer;
  #transfer;
  #buffer;
  #backoff;
  #liveness = new LivenessMonitor();
  #connection;
  /** The connect timeout, or the delay before the next attempt. */
  #timer;
  #previousUrl = "";
  #sessionId;
  /** That of the last connection that was accepted. */
  #cursor = new Cursor();
  #epoch = 0;
  #requestedClose;
  #isClosed = false;
  constructor(url, protocolsOrOptions, options) {
    super();
    const argument = protocolsOrOptions ?? [];
    const hasProtocols = typeof argument === "string" || Symbol.iterator in argument;
    const protocols = listProtocols(hasProtocols ? argument : []);
    this.#settings = resolveOptions(hasProtocols ? options ?? {} : argument);
    if (typeof this.#settings.token === "function") this.#tokens = new TokenSource(this.#settings.token);
    this.#dialer = new Dialer(url, protocols, this.#settings, this.#tokens);
    this.#transfer = new Transfer(
      {
        openCandidate: (ticket, listener) => this.#dialer.openConnection({ sessionId: this.#sessionId, ticket }, listener),
        completeTransfer: (result) => this.#runHandler(() => this.#switchConnection(result)),
        failTransfer: (reason) => this.#abortConnection(reason),
        handleUpgradeEnd: () => this.#flushBuffer()
      },
      this.#settings.connectTimeoutMs
    );
    this.#buffer = new SendBuffer(this.#settings.maxBufferedBytes);
    this.#backoff = new Backoff(this.#settings);
    this.#startAttempt();
  }
  /** As on `WebSocket`, except that it returns to `CONNECTING` during a reconnect. */
  get readyState() {
    if (this.#isClosed) return _RoomSocket.CLOSED;
    if (this.#requestedClose) return _RoomSocket.CLOSING;
    return this.#connection?.accepted ? _RoomSocket.OPEN : _RoomSocket.CONNECTING;
  }
  /** The absolute URL of the connection or the latest attempt, without the token and the other parameters that the socket adds. */
  get url() {
    return this.#connection?.url ?? this.#previousUrl;
  }
  /** The size in bytes of the messages that are not yet acknowledged. */
  get bufferedAmount() {
    return this.#buffer.payloadSize;
  }
  /** The room's latest known epoch, which grows when it changes hosts. It is 0 before the first `open` event. */
  get epoch() {
    return this.#epoch;
  }
  /**
   * Queues `data`, also while disconnected. Resolves once the room has committed it, or rejects with a
   * {@link SendError}.
   */
  send(data) {
    return new Promise((resolve, reject) => {
      if (this.readyState >= _RoomSocket.CLOSING) throw new SendError("closed", "the socket is closed");
      if (isBlob(data)) this.#addBlob(data, { frame: { payloadSize: data.size }, resolve, reject });
      else this.#buffer.addMessage({ frame: encodeData(data), resolve, reject });
      this.#flushBuffer();
    });
  }
  /**
   * Sends a message that a later one replaces, such as a cursor position. It keeps its order, but is neither
   * acknowledged nor resent. If its handler only sets presence, it costs the room no commit. Returns false and
   * drops `data` if the socket is not open, or `data` exceeds a limit.
   */
  sendVolatile(data) {
    const { transport, accepted } = this.#connection ?? {};
    if (!transport || !accepted || this.#requestedClose) return false;
    const frame = encodeData(data, true);
    if (frame.payloadSize > accepted.maxFrameSize || !this.#buffer.hasSpace(frame, transport.bufferedAmount)) return false;
    this.#buffer.addMessage({ frame, resolve: () => {
    }, reject: () => {
    } });
    this.#flushBuffer();
    return true;
  }
  /**
   * Presents the result of the function `options.token` on the open connection, so that the room sees its claims before
   * any later message. During an attempt, it follows the welcome. Between attempts this does nothing, because each calls that function.
   * The socket also does this by itself, when the gateway asks before an expiry.
   */
  async refreshToken() {
    const connection = this.#connection;
    if (!this.#tokens || !connection || connection.accepted && !connection.accepted.refreshesToken) return;
    await this.#tokens.fetchToken();
    this.#sendNewestToken();
  }
  /** Stops reconnecting. An open connection first completes the pending sends; without one they are rejected. */
  close(code = CLOSE_NORMAL, reason = "") {
    const status = { code, reason };
    validateCloseStatus(status);
    if (this.readyState >= _RoomSocket.CLOSING) return;
    this.#requestedClose = status;
    if (this.#connection?.accepted) {
      this.#flushBuffer();
    } else {
      this.#releaseConnection();
      queueMicrotask(() => this.#finishClose(status));
    }
  }
  /** Queues `message` before `blob` is read, so that later messages wait behind it. */
  #addBlob(blob, message) {
    this.#buffer.addMessage(message);
    const recordError = (error) => {
      message.frame = { payloadSize: blob.size, readError: new SendError("unreadable", `data cannot be read: ${String(error)}`) };
    };
    void blob.arrayBuffer().then((buffer) => message.frame = encodeData(buffer), recordError).then(() => this.#flushBuffer());
  }
  /** A failure is only reported, because the gateway's request and the timer both repeat. */
  #startRefresh() {
    this.refreshToken().catch((error) => this.emitEvent("error", { error }));
  }
  /** Follows each new token, and precedes the messages of each connection. The room ignores the old connection of a transfer. */
  #sendNewestToken() {
    const connection = this.#connection;
    const token = this.#tokens?.newest;
    if (!token || !connection?.accepted?.refreshesToken || this.#hasSentClose || this.#transfer.isSwitching) return;
    if (token !== connection.token) connection.transport?.send(encodeToken(token.text));
    connection.token = token;
    this.#tokens?.scheduleRefresh(token, connection.accepted.clockOffsetMs, () => this.#startRefresh());
  }
  #startAttempt() {
    const target = { sessionId: this.#sessionId, cursor: this.#cursor.encode() };
    this.#connection = this.#dialer.openConnection(target, (event) => this.#handleEvent(event));
    this.#timer = setTimeout(() => this.#abortConnection("connect timeout"), this.#settings.connectTimeoutMs);
  }
  /** Takes the events of the current connection. */
  #handleEvent(event) {
    this.#runHandler(() => {
      if (event.kind === "message") this.#handleMessage(decodeMessage(event.data));
      else if (event.kind === "error") this.emitEvent("error", { error: event.error });
      else if (event.kind === "close") this.#handleDisconnect(event.status);
    });
  }
  /** After an exception in `handler` the numbering is uncertain, so the socket ends. */
  #runHandler(handler) {
    try {
      handler();
    } catch (error) {
      this.emitEvent("error", { error });
      this.#finishClose({ code: CLOSE_PROTOCOL_ERROR, reason: String(error) });
    }
  }
  #handleMessage(message) {
    this.#liveness.recordMessage(message.kind === "pong");
    const connection = this.#connection;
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
        connection.epochEcho = encodeEpochEcho(message.epoch);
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
  #emitMessage(data) {
    const isBlob2 = this.binaryType === "blob" && typeof data !== "string";
    this.emitEvent("message", { data: isBlob2 ? new Blob([data]) : data });
  }
  /** The promises of acknowledged messages settle after this returns, and so after their replies. */
  #handleReplay(welcome, missedMessages) {
    this.#connection.replayWelcome = void 0;
    this.#handleWelcome(welcome);
    for (const data of missedMessages) this.#emitMessage(data);
  }
  #raiseEpoch(epoch) {
    if (epoch > this.#epoch) this.emitEvent("epoch", { epoch: this.#epoch = epoch });
  }
  #handleWelcome(welcome) {
    const connection = this.#connection;
    const replayed = welcome.replayed ?? false;
    const hasExpired = this.#sessionId !== void 0 && !welcome.resumed;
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
    if (this.readyState === _RoomSocket.OPEN) this.emitEvent("open", { resumed: welcome.resumed, replayed });
  }
  /** Completes a transfer. The old connection has delivered its last message, and is released. */
  #switchConnection({ candidate, welcome, endPayload, heldEvents }) {
    const openTime = this.#connection?.accepted?.time ?? performance.now();
    this.#connection = candidate;
    candidate.listener = (event) => this.#handleEvent(event);
    candidate.markAccepted(welcome, openTime);
    this.#startLivenessChecks(candidate);
    this.#buffer.acknowledgeMessages(welcome.committed);
    this.#buffer.requeueForSameSocket();
    this.#cursor = new Cursor(welcome.connection);
    candidate.transport?.send(encodeSwitch(endPayload, welcome.max_frame_size));
    this.#sendNewestToken();
    this.#flushBuffer();
    this.#raiseEpoch(welcome.epoch);
    for (const event of heldEvents) candidate.listener?.(event);
  }
  #startLivenessChecks(connection) {
    this.#liveness.startChecks(
      this.#settings.livenessTimeoutMs,
      () => connection.transport?.send(PING),
      () => this.#abortConnection("liveness timeout")
    );
  }
  /** Holds once `close` has completed the pending sends, unless that waits for a transfer's upgrade or switch. */
  get #hasSentClose() {
    const { isUpgrading, isSwitching } = this.#transfer;
    return this.#requestedClose !== void 0 && this.#buffer.messageCount === 0 && !isUpgrading && !isSwitching;
  }
  #flushBuffer() {
    const connection = this.#connection;
    if (!connection?.transport || !connection.accepted || this.#transfer.isSwitching) return;
    const { transport, accepted } = connection;
    for (let frame; frame = this.#buffer.takeNextFrame(accepted.maxFrameSize); ) {
      if (connection.epochEcho) transport.send(connection.epochEcho);
      connection.epochEcho = void 0;
      transport.send(frame.encoded);
    }
    if (this.#requestedClose && this.#hasSentClose) {
      this.#transfer.cancel(this.#requestedClose);
      transport.close(this.#requestedClose.code, this.#requestedClose.reason);
    }
  }
  #abortConnection(reason) {
    this.#handleDisconnect({ code: CLOSE_ABNORMAL, reason });
  }
  #handleDisconnect(status) {
    if (this.#requestedClose && this.#hasSentClose && isTransferredClose(status)) return this.#finishClose(this.#requestedClose);
    const accepted = this.#connection?.accepted;
    this.#releaseConnection();
    const failedNumber = accepted && parseFailedNumber(status);
    if (failedNumber !== void 0) this.#buffer.failMessage(failedNumber, status.reason);
    const isRetryable = isApplicationCode(status.code) ? this.#settings.shouldReconnect?.(status) : isRetryableCode(status.code);
    if (!isRetryable || this.#requestedClose) {
      this.#finishClose(status);
      return;
    }
    const delayMs = this.#backoff.drawDelayMs(accepted ? performance.now() - accepted.time : 0);
    this.#timer = setTimeout(() => this.#startAttempt(), delayMs);
    this.emitEvent("reconnecting", { ...status, delayMs });
  }
  #releaseConnection() {
    this.#previousUrl = this.url;
    this.#connection?.release();
    this.#connection = void 0;
    this.#transfer.cancel();
    this.#tokens?.cancelRefresh();
    clearTimeout(this.#timer);
    this.#liveness.stopChecks();
  }
  #finishClose(status) {
    if (this.#isClosed) return;
    this.#isClosed = true;
    this.#releaseConnection();
    this.#buffer.endSession("closed", `the socket closed with code ${status.code} and reason "${status.reason}"`);
    this.emitEvent("close", status);
  }
};
export {
  RoomSocket,
  SendError
};
