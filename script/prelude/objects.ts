import type { Data, Frame, Handler, PresenceRelay, Range, Recipients, RoomObject, Socket } from "../server/src/index.js";
import { native, type Handle } from "./native.js";
import { callAsOwner, trackMethods } from "./owner.js";
import { iterateRange, recordWrite, StorageHandle } from "./storage.js";

/** The instances of all rooms in this runtime, by the IDs that Go gave them. */
export const instances = new Map<number, Handler>();

export class SocketHandle implements Socket {
  readonly #handle: Handle;
  #description: ReturnType<typeof native.describeSocket> | undefined;

  constructor(handle: Handle) {
    this.#handle = handle;
  }

  static getHandle(socket: Socket) {
    return (socket as SocketHandle).#handle;
  }

  #describeSocket() {
    return (this.#description ??= native.describeSocket(this.#handle));
  }

  get id() {
    return this.#describeSocket()[0];
  }

  get subject() {
    return this.#describeSocket()[1];
  }

  get mayHavePresence() {
    return this.#describeSocket()[2];
  }

  send(frame: Data) {
    native.send(this.#handle, frame);
  }

  close(code = 1000, reason = "") {
    native.closeSocket(this.#handle, code, reason);
  }

  getAttachment() {
    return native.getAttachment(this.#handle, false) as Uint8Array;
  }

  getAttachmentText() {
    return native.getAttachment(this.#handle, true) as string;
  }

  setAttachment(data: Data) {
    native.setAttachment(this.#handle, data);
  }

  getTags() {
    return native.getTags(this.#handle);
  }

  setTags(...tags: string[]) {
    native.setTags(this.#handle, tags);
  }

  setPresence(frame: Frame) {
    native.setPresence(this.#handle, frame);
  }

  relayPresence({ match, jsonPrefix, endsWithJson, discard, tag = "", echo, initial }: PresenceRelay) {
    native.relayPresence(this.#handle, match, jsonPrefix, endsWithJson, discard, tag, echo, initial);
  }
}

const wrapSocket = (handle: Handle) => new SocketHandle(handle);
const wrapObject = (handle: Handle | undefined) => (handle === undefined ? undefined : new ObjectHandle(handle));

export class ObjectHandle implements RoomObject {
  readonly #handle: Handle;
  #description: ReturnType<typeof native.describeObject> | undefined;
  #storage: StorageHandle | undefined;

  constructor(handle: Handle) {
    this.#handle = handle;
  }

  #describeObject() {
    return (this.#description ??= native.describeObject(this.#handle));
  }

  get roomId() {
    return this.#describeObject()[0];
  }

  get name() {
    return this.#describeObject()[1];
  }

  get path() {
    return this.#describeObject()[2];
  }

  get typeName() {
    return this.#describeObject()[3];
  }

  get now() {
    return this.#describeObject()[4];
  }

  get epoch() {
    return this.#describeObject()[5];
  }

  get storage() {
    return (this.#storage ??= new StorageHandle(this.#handle));
  }

  broadcast(frame: Data) {
    native.broadcast(this.#handle, frame);
  }

  broadcastExcept(except: Socket, frame: Data) {
    native.broadcast(this.#handle, frame, SocketHandle.getHandle(except));
  }

  /** A misspelled field, or an empty list in Go, would select every socket. */
  broadcastTo(recipients: Recipients, frame: Data) {
    if (recipients?.constructor !== Object || Object.keys(recipients).some((key) => key !== "tags" && key !== "except")) {
      throw new TypeError("broadcastTo expects an object with some of the fields tags, except");
    }
    const { tags, except } = recipients;
    if (tags?.length === 0) return;
    native.broadcast(this.#handle, frame, except && SocketHandle.getHandle(except), tags);
  }

  getSocket(id: string) {
    const handle = native.getSocket(this.#handle, id);
    return handle === undefined ? undefined : wrapSocket(handle);
  }

  listSockets(tag = "") {
    return native.listSockets(this.#handle, tag).map(wrapSocket);
  }

  listSocketsOfSubject(subject: string) {
    return native.listSocketsOfSubject(this.#handle, subject).map(wrapSocket);
  }

  getChild(name: string): RoomObject | undefined {
    return wrapObject(native.getChild(this.#handle, name));
  }

  ensureChild(typeName: string, name: string): RoomObject {
    recordWrite();
    return new ObjectHandle(native.ensureChild(this.#handle, typeName, name));
  }

  listChildren(range: Range = {}) {
    return iterateRange(
      range,
      1,
      (bounds, maxCount) => native.listChildren(this.#handle, ...bounds, maxCount),
      (names, index) => names[index]!,
    );
  }

  getParent(): RoomObject | undefined {
    return wrapObject(native.getParent(this.#handle));
  }

  getInstance<Instance>(type: abstract new (...args: never[]) => Instance) {
    const id = callAsOwner(undefined, () => native.getInstance(this.#handle)); // Go may call a constructor.
    const instance = instances.get(id)!;
    if (!(instance instanceof type)) throw new TypeError(`the instance of object "${this.path}" is not a ${type.name}`);
    trackMethods(instance, id);
    return instance;
  }

  abort() {
    native.abort(this.#handle);
  }

  delete() {
    recordWrite();
    callAsOwner(undefined, () => native.deleteObject(this.#handle)); // Go may call onClose.
  }

  discardChild(name: string) {
    recordWrite();
    native.discardChild(this.#handle, name);
  }

  setAlarm(dueTime: number | Date) {
    native.setAlarm(this.#handle, dueTime.valueOf());
  }

  setCleanupAlarm(dueTime: number | Date) {
    native.setCleanupAlarm(this.#handle, dueTime.valueOf());
  }

  getAlarm() {
    return native.getAlarm(this.#handle);
  }

  deleteAlarm() {
    native.deleteAlarm(this.#handle);
  }

  startTask(name: string, input: Data = "") {
    return native.startTask(this.#handle, name, input);
  }

  sendMessage(address: string, data: Data) {
    native.sendMessage(this.#handle, address, data);
  }

  copyTo(address: string) {
    native.copyTo(this.#handle, address);
  }

  restoreFrom(address: string) {
    native.restoreFrom(this.#handle, address);
  }

  measureRoomSize() {
    return native.measureRoomSize(this.#handle);
  }

  checkRoomSpace(size: number, reservedFraction = 0) {
    native.checkRoomSpace(this.#handle, size, reservedFraction);
  }
}
