// The entry point of each runtime. It defines the functions that Go calls, and is the module @roomd/server.

import "./globals/index.js";
import * as server from "../server/src/index.js";
import { console } from "./globals/console.js";
import { deleteTimer, forgetTimers, hasAwaitedTimers, runTimer } from "./globals/timers.js";
import { createError, native, type ErrorFields, type Handle } from "./native.js";
import { instances, ObjectHandle, SocketHandle } from "./objects.js";
import { allocateId, hasOperations, runOperation, settleOperation } from "./operations.js";
import { createRequest, getResponseFields, type RequestFields } from "./request.js";
import { createStep } from "./step.js";
import { describeTypes, detectedMethodNames, registerTypes, registrations } from "./types.js";

export * from "../server/src/index.js";

const getType = (index: number) => registrations[index]!.type;
const getHandler = (id: number) => instances.get(id)!;

/** A handler may be async if nothing that it awaits blocks. Go then takes the outcome of the promise. */
function convertResult<Result>(result: Result | Promise<Result>, convert: (result: Result) => unknown) {
  return result instanceof Promise ? result.then(convert) : convert(result);
}

const ignoreResult = (result: unknown) => (result instanceof Promise ? result.then(() => {}) : undefined);

/** Adds a property that decodes the bytes of another, once a handler reads it. */
function addText<Fields extends object, Name extends string>(fields: Fields, name: Name, data: Uint8Array) {
  return Object.defineProperty(fields, name, { get: () => native.decodeText(data), enumerable: true }) as Fields & Record<Name, string>;
}

function requireModule(name: string) {
  if (name === "@roomd/server") return server;
  throw new Error(`cannot load the module "${name}" at run time; import it instead`);
}

/** Identifies the task that has this runtime. A module variable can resume the code of an earlier one, which may be another room's. */
let latestRunId = 0;

Object.assign(native, {
  describeTypes,
  settleOperation,

  requireModule,

  /** The default export of a script in CommonJS is its whole module.exports. */
  registerModule({ default: exported }: { default?: server.RoomTypes & { default?: unknown } }) {
    registerTypes(typeof exported?.default === "object" ? (exported.default as server.RoomTypes) : exported, true);
  },

  construct(index: number, id: number, object: Handle) {
    const type = getType(index);
    const instance = new type(new ObjectHandle(object));
    for (const name of detectedMethodNames) {
      if (instance[name] && !(name in type.prototype)) throw new TypeError(`${name} must be a method, and not a field`);
    }
    instances.set(id, instance);
  },

  freeInstances(ids: number[]) {
    for (const id of ids) {
      instances.delete(id);
      forgetTimers(id);
    }
  },

  hasUnfinishedWork: () => hasOperations() || hasAwaitedTimers(),

  freeTimers: (ids: number[]) => ids.forEach(deleteTimer),

  onOpen: (id: number, object: Handle, socket: Handle, request: RequestFields) =>
    ignoreResult(getHandler(id).onOpen?.(new ObjectHandle(object), new SocketHandle(socket), createRequest(request))),

  onToken: (id: number, object: Handle, socket: Handle, request: RequestFields) =>
    ignoreResult(getHandler(id).onToken?.(new ObjectHandle(object), new SocketHandle(socket), createRequest(request))),

  onFrame: (id: number, object: Handle, socket: Handle, frame: server.Frame) =>
    ignoreResult(getHandler(id).onFrame?.(new ObjectHandle(object), new SocketHandle(socket), frame)),

  onClose: (id: number, object: Handle, socket: Handle, code: number, reason: string) =>
    ignoreResult(getHandler(id).onClose?.(new ObjectHandle(object), new SocketHandle(socket), { code, reason })),

  onChildOpen(id: number, object: Handle, name: string, request: RequestFields) {
    const handler = getHandler(id);
    return handler.onChildOpen ? convertResult(handler.onChildOpen(new ObjectHandle(object), name, createRequest(request)), () => true) : false;
  },

  onRequest: (id: number, object: Handle, request: RequestFields) =>
    convertResult(getHandler(id).onRequest?.(new ObjectHandle(object), createRequest(request)), getResponseFields),

  onAlarm: (id: number, object: Handle, retryCount: number) => ignoreResult(getHandler(id).onAlarm?.(new ObjectHandle(object), { retryCount })),

  onTaskOutput: (id: number, object: Handle, taskId: number, name: string, data: Uint8Array) =>
    ignoreResult(getHandler(id).onTaskOutput?.(new ObjectHandle(object), addText({ id: taskId, name, data }, "text", data))),

  onTaskResult(id: number, object: Handle, taskId: number, name: string, input: Uint8Array, output: Uint8Array, error?: ErrorFields) {
    const handler = getHandler(id);
    if (error && !handler.onTaskResult) console.error(`the task "${name}" failed: ${error[0]}`);
    const result = addText({ id: taskId, name, input, output, error: error && createError(error) }, "inputText", input);
    return ignoreResult(handler.onTaskResult?.(new ObjectHandle(object), addText(result, "outputText", output)));
  },

  onMessage: (id: number, object: Handle, sender: string, data: Uint8Array, retryCount: number) =>
    ignoreResult(getHandler(id).onMessage?.(new ObjectHandle(object), addText({ sender, data, retryCount }, "text", data))),

  onMessageFailure(id: number, object: Handle, address: string, data: Uint8Array, error: ErrorFields) {
    const handler = getHandler(id);
    if (!handler.onMessageFailure) console.error(`a message to ${address} failed: ${error[0]}`);
    return ignoreResult(handler.onMessageFailure?.(new ObjectHandle(object), addText({ address, data, error: createError(error) }, "text", data)));
  },

  onCopyResult(id: number, object: Handle, address: string, isRestore: boolean, error: ErrorFields | undefined) {
    const handler = getHandler(id);
    if (error && !handler.onCopyResult) console.error(`a copy ${isRestore ? "from" : "to"} ${address} failed: ${error[0]}`);
    return ignoreResult(handler.onCopyResult?.(new ObjectHandle(object), { address, isRestore, error: error && createError(error) }));
  },

  runTimer: (id: number, root?: Handle) => ignoreResult(runTimer(id, root === undefined ? undefined : new ObjectHandle(root))),

  /** A rejection is unhandled, which fails the Go call in which it occurs, and so the task. */
  runTask(index: number, name: string, id: number, roomType: string, roomId: string, epoch: number, input: Uint8Array) {
    const runId = (latestRunId = allocateId());
    const emit = (data: server.Data) =>
      runOperation<void>((operation) => {
        if (runId !== latestRunId) throw new Error(`emit was called after the end of task ${id}`);
        native.emit(operation, data);
      });
    const task = addText({ id, roomType, roomId, epoch, input, emit }, "inputText", input);
    void Promise.resolve(getType(index).tasks![name]!(task)).then((output) => {
      if (runId === latestRunId) native.finishTask(output ?? "");
    });
  },

  migrate: (index: number, object: Handle, fromSchema: number) => ignoreResult(getType(index).migrate!(new ObjectHandle(object), fromSchema)),

  runStep: (index: number, object: Handle, name: "migrateStep" | "revertStep", ...step: Parameters<typeof createStep>) =>
    getType(index)[name]!(new ObjectHandle(object), createStep(...step)),

  departure: (index: number, _: undefined, last: server.Frame) => getType(index).departure!(last),

  hasDeletedData(index: number, _: undefined, fields: (string | Uint8Array)[]) {
    const entries = Array.from({ length: fields.length / 2 }, (_, position) => ({
      key: fields[2 * position] as string,
      value: fields[2 * position + 1] as Uint8Array,
    }));
    return getType(index).hasDeletedData!(entries);
  },
});
