/** A WebSocket message. A string is a text frame. */
export type Frame = string | Uint8Array;

/** Bytes to store or send. A string is encoded as UTF-8. */
export type Data = string | Uint8Array | ArrayBuffer;

/** Selects the keys that satisfy all of its fields. Keys are ordered by their UTF-8 bytes. */
export interface Range {
  prefix?: string;
  /** An inclusive lower bound. To continue after a key, append "\0" to it. */
  start?: string;
  /** An exclusive upper bound. */
  end?: string;
  reverse?: boolean;
  limit?: number;
}

export interface Entry<Value = Uint8Array> {
  key: string;
  value: Value;
}

/** The ordered key-value storage of one object. Reads see the turn's own writes, which commit with the turn. */
export interface Storage {
  get(key: string): Uint8Array | undefined;
  getText(key: string): string | undefined;
  put(key: string, value: Data): void;
  delete(key: string): void;
  /** Deletes the selected keys without reading them. */
  deleteRange(range: Omit<Range, "limit">): void;
  /** Loads entries as the loop advances. The loop may write, and sees its writes to keys that it has not reached. */
  list(range?: Range): Generator<Entry, void>;
  listText(range?: Range): Generator<Entry<string>, void>;
}

/** Matches the frames that start with its elements, with one unsigned varint between each two. */
export type FramePattern = readonly (string | Uint8Array)[];

/** Selects the frames of a socket that its gateway handles without the room. */
export interface PresenceRelay {
  /** The frames that become the socket's presence. */
  match?: FramePattern;
  /** Restricts match to the text frames that continue with one JSON value and "}", and replaces it, with the socket's ID between each two elements. */
  jsonPrefix?: readonly string[];
  /** Restricts match to the binary frames that continue with one JSON value, and whose first and last varints state the size of the rest. */
  endsWithJson?: boolean;
  /** Among the other frames, those that nobody receives. */
  discard?: FramePattern;
  /** Narrows the recipients to the sockets that have this tag. */
  tag?: string;
  /** Makes the socket itself a recipient. */
  echo?: boolean;
  /** The socket's presence until the first relayed frame. */
  initial?: Frame;
}

/** A handle to a WebSocket, valid for one turn. To refer to the socket later, keep its ID. */
export interface Socket {
  readonly id: string;
  /** The "sub" claim of the socket's token, or "". */
  readonly subject: string;
  /** False, in onClose, if no client has received a presence value of this socket. */
  readonly mayHavePresence: boolean;
  /** Sends the frame once the turn has committed. */
  send(frame: Frame | ArrayBuffer): void;
  /** Closes the socket after the frames that were sent to it. onClose runs at the end of this turn. */
  close(code?: number, reason?: string): void;
  getAttachment(): Uint8Array;
  getAttachmentText(): string;
  /** Stores data with the socket, until it closes. */
  setAttachment(data: Data): void;
  getTags(): string[];
  setTags(...tags: string[]): void;
  /** Sets the frame that represents this socket to the others, such as its cursor. It is not stored, and a newer one replaces it. */
  setPresence(frame: Frame): void;
  /** Makes the gateway relay the selected frames as presence, without a turn. */
  relayPresence(relay: PresenceRelay): void;
}

/** Narrows a broadcast. */
export interface Recipients {
  /** Selects the sockets that have at least one of these tags, so an empty list selects none. */
  tags?: readonly string[];
  except?: Socket;
}

/** A handle to the root of a room or to one of its children. It is valid for one turn, and then throws an error with the code "StaleHandle". */
export interface RoomObject {
  /** The ID in the room's URL, /rooms/TYPE/ID. */
  readonly roomId: string;
  /** The name of a child within its parent, or "" for the root. */
  readonly name: string;
  /** The names from the root to this object, joined by slashes. */
  readonly path: string;
  readonly typeName: string;
  /** When the turn began, in milliseconds since 1970. */
  readonly now: number;
  /** Increases whenever the room changes hosts, so other systems can use it as a fencing token. */
  readonly epoch: number;
  readonly storage: Storage;

  /** Sends the frame to the sockets of this object and its descendants, once the turn has committed. */
  broadcast(frame: Frame | ArrayBuffer): void;
  broadcastExcept(except: Socket, frame: Frame | ArrayBuffer): void;
  broadcastTo(recipients: Recipients, frame: Frame | ArrayBuffer): void;
  getSocket(id: string): Socket | undefined;
  /** Returns the open sockets that have the tag, or all of them. */
  listSockets(tag?: string): Socket[];
  listSocketsOfSubject(subject: string): Socket[];

  getChild(name: string): RoomObject | undefined;
  /** Creates the child if it does not exist. typeName is a key of the root's childTypes. */
  ensureChild(typeName: string, name: string): RoomObject;
  listChildren(range?: Range): Generator<string, void>;
  getParent(): RoomObject | undefined;
  /** Returns this object's instance, which must be of that class. Do not keep it beyond the turn. */
  getInstance<Instance>(type: abstract new (...args: never[]) => Instance): Instance;
  /** Discards the instances of this object and its descendants. Their storage remains. */
  abort(): void;
  /** Removes this object and its descendants, with their storage, and closes their sockets. */
  delete(): void;
  /** Deletes a child without running any of its code. */
  discardChild(name: string): void;

  /** Schedules onAlarm, and replaces the previous alarm. It is stored, and wakes the room. */
  setAlarm(dueTime: number | Date): void;
  /** Like setAlarm, for an alarm that removes data which users have deleted. `roomd erase` waits for it. */
  setCleanupAlarm(dueTime: number | Date): void;
  getAlarm(): number | undefined;
  deleteAlarm(): void;

  /** Runs a function of the class's tasks once the turn has committed, and returns the task's ID. */
  startTask(name: string, input?: Data): number;
  /** Sends data to the object at "TYPE/ID" or "TYPE/ID/PATH", exactly once if the turn commits. */
  sendMessage(address: string, data: Data): void;
  /** Copies the object and its descendants to an unused address in a room of the same type. onCopyResult follows. */
  copyTo(address: string): void;
  /** Replaces the object's storage, alarm and descendants by those at address, and closes their sockets. onCopyResult follows. */
  restoreFrom(address: string): void;

  /** Returns the bytes that the whole room stores. It may have to read the whole room. */
  measureRoomSize(): number;
  /** Throws "LimitExceeded" unless the room can store size more bytes, and still have that fraction of its limit free. */
  checkRoomSpace(size: number, reservedFraction?: number): void;
}
