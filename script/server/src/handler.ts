import type { RoomError } from "./index.js";
import type { Data, Entry, Frame, RoomObject, Socket, Storage } from "./objects.js";

/** The reading methods of the standard Headers and URLSearchParams. */
export interface NamedValues extends Iterable<[name: string, value: string]> {
  get(name: string): string | null;
  has(name: string): boolean;
}

/** An HTTP request to a room, or the upgrade request of a WebSocket. */
export interface RoomRequest {
  readonly method: string;
  /** The decoded URL path after "/rooms/TYPE/ID/", or "". */
  readonly path: string;
  readonly query: NamedValues & { getAll(name: string): string[] };
  readonly headers: NamedValues;
  readonly remoteAddress: string;
  /** The "sub" claim of the token that the gateway verified, or "". */
  readonly subject: string;
  /** All claims of that token, or undefined for an anonymous client. */
  readonly claims: Record<string, unknown> | undefined;
  readonly subprotocol: string;
  readonly body: Uint8Array;
  /** The body as UTF-8. */
  readonly text: string;
}

/** The answer to a request. onRequest can also return a standard Response. */
export interface RoomResponse {
  /** The default is 200. */
  status?: number;
  headers?: Record<string, string> | Iterable<readonly [string, string]>;
  body?: Data | null;
}

export interface CloseStatus {
  code: number;
  reason: string;
}

export interface Alarm {
  /** The number of earlier attempts at this occurrence that failed. */
  retryCount: number;
}

/** One run of a task's function. */
export interface Task {
  /** Unique within the room, and kept by a retry. With roomType and roomId it can be an idempotency key. */
  readonly id: number;
  readonly roomType: string;
  readonly roomId: string;
  readonly epoch: number;
  readonly input: Uint8Array;
  readonly inputText: string;
  /** Passes a partial result to onTaskOutput, and resolves once that turn has run. */
  emit(data: Data): Promise<void>;
}

export interface TaskOutput {
  readonly id: number;
  readonly name: string;
  readonly data: Uint8Array;
  readonly text: string;
}

export interface TaskResult {
  readonly id: number;
  readonly name: string;
  readonly input: Uint8Array;
  readonly inputText: string;
  readonly output: Uint8Array;
  readonly outputText: string;
  /** What the function threw, or an error with the code "TaskInterrupted" if the room changed hosts first. */
  readonly error: RoomError | undefined;
}

export interface Message {
  /** The address of the object that sent it. No client can forge it. */
  readonly sender: string;
  readonly data: Uint8Array;
  readonly text: string;
  readonly retryCount: number;
}

export interface MessageFailure {
  readonly address: string;
  readonly data: Uint8Array;
  readonly text: string;
  /** Its code is "MessageRejected" or "MessageUnconfirmed". */
  readonly error: RoomError;
}

export interface CopyResult {
  /** The argument of copyTo or restoreFrom. */
  readonly address: string;
  readonly isRestore: boolean;
  /** Undefined after a success. Its code can be "TargetExists", "NotFound", "LimitExceeded" or "CopyUnconfirmed". */
  readonly error: RoomError | undefined;
}

/** A handler may be async, for a library that needs it, if it awaits only what finishes without I/O or a timer. */
export type TurnResult<Result = void> = Result | Promise<Result>;

/**
 * The in-memory instance of an object. Each call is a turn, whose writes and frames commit together.
 * An exception rolls the turn back, and discards the room's instances. Handlers are synchronous: use a task for I/O.
 */
export interface Handler {
  /** An exception refuses the socket. */
  onOpen?(object: RoomObject, socket: Socket, request: RoomRequest): TurnResult;
  /** An exception closes the socket. */
  onFrame?(object: RoomObject, socket: Socket, frame: Frame): TurnResult;
  /**
   * Gets the socket's request with the claims of a new token. An exception closes the socket. It must be a method, and not a field.
   * Without it, a token with other claims makes the client reconnect.
   */
  onToken?(object: RoomObject, socket: Socket, request: RoomRequest): TurnResult;
  onClose?(object: RoomObject, socket: Socket, status: CloseStatus): TurnResult;
  /** Authorizes a socket for the child with this name, and may create that child. Without it, children accept no sockets. */
  onChildOpen?(object: RoomObject, name: string, request: RoomRequest): TurnResult;
  /** Answers an HTTP request to the room. No result is status 404, and an exception 500. */
  onRequest?(object: RoomObject, request: RoomRequest): TurnResult<RoomResponse | { readonly ok: boolean } | undefined>;
  onAlarm?(object: RoomObject, alarm: Alarm): TurnResult;
  onTaskOutput?(object: RoomObject, output: TaskOutput): TurnResult;
  onTaskResult?(object: RoomObject, result: TaskResult): TurnResult;
  /** It must be a method, and not a field. */
  onMessage?(object: RoomObject, message: Message): TurnResult;
  onMessageFailure?(object: RoomObject, failure: MessageFailure): TurnResult;
  onCopyResult?(object: RoomObject, result: CopyResult): TurnResult;
}

/** One call of migrateStep or revertStep. */
export interface Step {
  readonly fromSchema: number;
  readonly toSchema: number;
  /** The result of the previous step, or "" in the first. */
  readonly cursor: string;
  /** Unless it is "", revertStep must stop here, because the migration got no further. */
  readonly end: string;
  /** A whole step for a conversion that keeps the keys. It converts the next values whose keys have prefix, and returns the step's result. */
  convertValues(storage: Storage, prefix: string, convert: (entry: Entry) => Data): string;
}

/** The class of a room or a child, with its static members. The fields from childTypes on apply only to a room. */
export interface RoomType {
  /** Runs before an object's first event, and again whenever its instance was dropped. An instance is only a cache of its storage. */
  new (object: RoomObject): Handler;

  /** The functions that startTask can run. They are asynchronous, have fetch, and share no variables with the room. */
  readonly tasks?: Readonly<Record<string, (task: Task) => Data | void | Promise<Data | void>>>;
  /** Converts the storage of an object that last ran under fromSchema. */
  migrate?(object: RoomObject, fromSchema: number): TurnResult;
  /** Replaces migrate for a large object. It converts a part, and returns the cursor of the next, or "" after the last. */
  migrateStep?(object: RoomObject, step: Step): string;
  /** Converts an object back, so that a rollout with a higher schema can be aborted. */
  revertStep?(object: RoomObject, step: Step): string;
  /** Derives, from the last presence of a closed socket, the frame that its recipients get next. */
  departure?(last: Frame): Frame | undefined;
  /** Reports to `roomd erase` whether an object still stores data that users have deleted. */
  hasDeletedData?(entries: Entry[]): boolean;
  /** Declares that what onOpen sends makes all earlier broadcasts obsolete. */
  readonly openSendsSnapshot?: boolean;

  /** The classes of the room's children, at any depth, by type name. */
  readonly childTypes?: RoomTypes;
  /** The version of the room's stored data. */
  readonly schema?: number;
  /** For how many milliseconds the socket of a roomd client outlives a lost connection. */
  readonly resumeGracePeriod?: number;
  /** Text frames that the gateway answers by itself, without waking the room. */
  readonly autoResponses?: Readonly<Record<string, string>>;
  readonly subprotocols?: readonly string[];
  /** Replaces 1008 and 1009 when the runtime refuses a socket or a message. */
  readonly refusalCode?: number;
  readonly acceptsTokenMessage?: boolean;
  readonly acceptsIdMessage?: boolean;
  readonly maxMessageSize?: number;
  readonly maxStorageSize?: number;
}

/** A script's default export: its classes, by the TYPE in /rooms/TYPE/ID. */
export type RoomTypes = Readonly<Record<string, RoomType>>;
