import type { RoomObject } from "../../server/src/index.js";
import { native } from "../native.js";
import { allocateId } from "../operations.js";
import { getMethodOwnerId } from "../owner.js";

type Callback = (...args: unknown[]) => unknown;

interface Timer {
  callback: Callback;
  args: unknown[];
  /** undefined unless the timer repeats. */
  interval: number | undefined;
  owner: Set<number>;
}

const maxDelay = 2 ** 31 - 1;

const timers = new Map<number, Timer>();
/** The IDs of the timers of each room, or of the task. */
const owners = new Map<number, Set<number>>();

function startTimer(callback: Callback, delay: unknown, args: unknown[], repeats: boolean) {
  if (typeof callback !== "function") throw new TypeError("a timer's callback must be a function");
  const id = allocateId();
  const milliseconds = Math.min(Math.max(Number(delay) || 0, 0), maxDelay);
  const ownerId = native.setTimer(id, milliseconds, getMethodOwnerId());
  if (ownerId === undefined) return id;
  const owner = owners.get(ownerId) ?? new Set();
  owners.set(ownerId, owner.add(id));
  timers.set(id, { callback, args, interval: repeats ? Math.max(milliseconds, 1) : undefined, owner });
  return id;
}

export function deleteTimer(id: number) {
  timers.get(id)?.owner.delete(id);
  timers.delete(id);
}

export const setTimeout = (callback: Callback, delay?: number, ...args: unknown[]) => startTimer(callback, delay, args, false);
export const setInterval = (callback: Callback, delay?: number, ...args: unknown[]) => startTimer(callback, delay, args, true);

const backgroundCallbacks = new WeakSet<Callback>();

/** Sets a timer that no code awaits, so hasAwaitedTimers omits it. */
export function setBackgroundTimeout(callback: () => void, delay: number) {
  backgroundCallbacks.add(callback);
  setTimeout(callback, delay);
}

export const hasAwaitedTimers = () => [...timers.values()].some(({ callback }) => !backgroundCallbacks.has(callback));

export function clearTimeout(id: unknown) {
  if (Number.isSafeInteger(id) && timers.has(id as number) && native.clearTimer(id as number)) deleteTimer(id as number);
}

/** In a room, a callback without arguments of its own gets the root, since the handles of earlier turns are stale. */
export function runTimer(id: number, root: RoomObject | undefined) {
  const { callback, args, interval } = timers.get(id)!;
  if (interval !== undefined) native.setTimer(id, interval);
  else if (!root) deleteTimer(id); // Go frees the timer of a room after the turn.
  const result = args.length === 0 && root ? callback(root) : callback(...args);
  return root && result; // A task's timer may start work that outlasts it.
}

export function forgetTimers(ownerId: number) {
  for (const id of owners.get(ownerId) ?? []) timers.delete(id);
  owners.delete(ownerId);
}
