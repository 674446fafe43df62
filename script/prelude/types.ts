import type { RoomType, RoomTypes } from "../server/src/index.js";

/** The methods that change how the runtime treats a type, and so must be known before it has an instance. */
export const detectedMethodNames = ["onMessage", "onToken"] as const;
const staticFunctionNames = ["migrate", "migrateStep", "revertStep", "departure", "hasDeletedData"] as const;
const rootFieldNames = [
  "schema",
  "resumeGracePeriod",
  "autoResponses",
  "subprotocols",
  "refusalCode",
  "acceptsTokenMessage",
  "acceptsIdMessage",
  "maxMessageSize",
  "maxStorageSize",
] as const;

interface Registration {
  name: string;
  type: RoomType;
  isRoot: boolean;
  childIndexes: number[];
}

/** Every class under each of its names. Go identifies one by its index, which is the same in every runtime. */
export const registrations: Registration[] = [];

export function registerTypes(types: RoomTypes | undefined, isRoot: boolean): number[] {
  if (typeof types !== "object" || (isRoot && Object.keys(types).length === 0)) {
    throw new TypeError(`${isRoot ? "the default export" : "childTypes"} must be an object with a class for each type, such as { chat: Chat }`);
  }
  return Object.entries(types).map(([name, type]) => {
    if (typeof type !== "function" || !type.prototype) throw new TypeError(`the type "${name}" is not a class`);
    const childIndexes = isRoot ? registerTypes(type.childTypes ?? {}, false) : [];
    return registrations.push({ name, type, isRoot, childIndexes }) - 1;
  });
}

/** Returns the typeDescription of script.go for each registration. */
export function describeTypes() {
  return JSON.stringify(
    registrations.map(({ name, type, isRoot, childIndexes }) => {
      const functions = Object.fromEntries(staticFunctionNames.map((key) => [key, type[key] !== undefined]));
      for (const key of detectedMethodNames) functions[key] = key in type.prototype;
      const common = { name, isRoot, childIndexes, functions, tasks: Object.keys(type.tasks ?? {}), openSendsSnapshot: type.openSendsSnapshot };
      return isRoot ? { ...common, ...Object.fromEntries(rootFieldNames.map((key) => [key, type[key]])) } : common;
    }),
  );
}
