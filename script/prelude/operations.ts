import { createError, type ErrorFields } from "./native.js";

/** Settles the promise of each blocking operation that the running task has started in Go. */
const settlers = new Map<number, (result: unknown, error: ErrorFields | undefined) => void>();
let lastId = 0;

/** Timers and operations share one sequence of IDs. */
export const allocateId = () => ++lastId;

export function runOperation<Result>(start: (id: number) => void): Promise<Result> {
  return new Promise((resolve, reject) => {
    const id = allocateId();
    start(id);
    settlers.set(id, (result, error) => (error ? reject(createError(error)) : resolve(result as Result)));
  });
}

export function settleOperation(id: number, result: unknown, error: ErrorFields | undefined) {
  const settle = settlers.get(id);
  settlers.delete(id);
  settle?.(result, error);
}

export const hasOperations = () => settlers.size > 0;
