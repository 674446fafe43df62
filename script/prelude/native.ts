import type { Data, ErrorCode, Frame, FramePattern } from "../server/src/index.js";

/** Names an object or a socket during one turn. */
export type Handle = number;
export type RangeFields = [prefix: string, start: string, end: string, reverse: boolean];
export type Batch<Field> = [fields: Field[], mayContinue: boolean];
export type Pair = [name: string, value: string];
export type ErrorFields = [message: string, code: ErrorCode | ""];

/** The Go functions of package script. */
interface Native {
  describeObject(object: Handle): [roomId: string, name: string, path: string, typeName: string, now: number, epoch: number];
  measureRoomSize(object: Handle): number;
  checkRoomSpace(object: Handle, size: number, reservedFraction: number): void;
  getChild(object: Handle, name: string): Handle | undefined;
  ensureChild(object: Handle, typeName: string, name: string): Handle;
  getParent(object: Handle): Handle | undefined;
  listChildren(object: Handle, ...args: [...RangeFields, maxCount: number]): Batch<string>;
  getInstance(object: Handle): number;
  abort(object: Handle): void;
  deleteObject(object: Handle): void;
  discardChild(object: Handle, name: string): void;
  setAlarm(object: Handle, dueTime: number): void;
  setCleanupAlarm(object: Handle, dueTime: number): void;
  getAlarm(object: Handle): number | undefined;
  deleteAlarm(object: Handle): void;
  getSocket(object: Handle, id: string): Handle | undefined;
  listSockets(object: Handle, tag: string): Handle[];
  listSocketsOfSubject(object: Handle, subject: string): Handle[];
  broadcast(object: Handle, frame: Data, except?: Handle, tags?: readonly string[]): void;
  startTask(object: Handle, name: string, input: Data): number;
  sendMessage(object: Handle, address: string, data: Data): void;
  copyTo(object: Handle, address: string): void;
  restoreFrom(object: Handle, address: string): void;

  get(object: Handle, key: string, isText: boolean): Frame | undefined;
  put(object: Handle, key: string, value: Data): void;
  deleteKey(object: Handle, key: string): void;
  deleteRange(object: Handle, ...range: RangeFields): void;
  listEntries(object: Handle, ...args: [...RangeFields, maxCount: number, isText: boolean]): Batch<Frame>;

  describeSocket(socket: Handle): [id: string, subject: string, mayHavePresence: boolean];
  send(socket: Handle, frame: Data): void;
  closeSocket(socket: Handle, code: number, reason: string): void;
  getAttachment(socket: Handle, isText: boolean): Frame;
  setAttachment(socket: Handle, data: Data): void;
  getTags(socket: Handle): string[];
  setTags(socket: Handle, tags: string[]): void;
  setPresence(socket: Handle, frame: Frame): void;
  relayPresence(
    socket: Handle,
    match: FramePattern | undefined,
    jsonPrefix: readonly string[] | undefined,
    endsWithJson: boolean | undefined,
    discard: FramePattern | undefined,
    tag: string,
    echo: boolean | undefined,
    initial: Frame | undefined,
  ): void;

  setTimer(id: number, delay: number, instanceId?: number): number | undefined;
  clearTimer(id: number): boolean;
  finishTask(output: Data): void;
  emit(operation: number, data: Data): void;
  startFetch(operation: number, url: string, method: string, headers: Pair[], body: Data, redirect: string): void;
  readResponse(operation: number, response: number): void;
  closeResponse(response: number): void;

  writeLog(level: number, message: string): void;
  readClock(): number;
  encodeText(data: Data): Uint8Array;
  decodeText(data: Uint8Array): string;
  decodeValidText(data: Uint8Array): string | undefined;
  encodeBase64(text: string): string | undefined;
  decodeBase64(text: string): string | undefined;
  getRandomBytes(size: number): Uint8Array;
  parseURL(url: string, base?: string, property?: string, value?: string): string[] | undefined;
}

declare const __roomd: Native;
export const native = __roomd;

export function createError([message, code]: ErrorFields): Error {
  return Object.assign(new Error(message), code ? { code } : {});
}
