// A timer belongs to the instance whose code sets it. Go knows the instance that it has called, but that can get
// another with getInstance, and call its methods. This module tracks those calls.

/** Has each instance that getInstance has returned. */
const instanceIds = new WeakMap<object, number>();
const trackedPrototypes = new WeakSet<object>([Object.prototype]);
let methodOwnerId: number | undefined;

/** Returns the ID of the instance whose method runs, or undefined for the one that Go has called. */
export const getMethodOwnerId = () => methodOwnerId;

export function callAsOwner<Result>(ownerId: number | undefined, call: () => Result) {
  const outerId = methodOwnerId;
  methodOwnerId = ownerId;
  try {
    return call();
  } finally {
    methodOwnerId = outerId;
  }
}

function wrapMethod(method: (...args: unknown[]) => unknown) {
  const wrapper = function (this: object, ...args: unknown[]) {
    const id = instanceIds.get(this);
    return id === undefined || id === methodOwnerId ? method.apply(this, args) : callAsOwner(id, () => method.apply(this, args));
  };
  return Object.defineProperties(wrapper, { name: { value: method.name }, length: { value: method.length } });
}

/** Wraps the methods of the instance's classes, once for each. Built-in base classes, such as Map, set no timer. */
export function trackMethods(instance: object, id: number) {
  instanceIds.set(instance, id);
  let prototype = Reflect.getPrototypeOf(instance);
  for (; prototype && !trackedPrototypes.has(prototype); prototype = Reflect.getPrototypeOf(prototype)) {
    trackedPrototypes.add(prototype);
    if (Reflect.get(globalThis, prototype.constructor.name) === prototype.constructor) return;
    for (const [name, { value }] of Object.entries(Object.getOwnPropertyDescriptors(prototype))) {
      const isMethod = typeof value === "function" && name !== "constructor";
      if (isMethod) Reflect.defineProperty(prototype, name, { value: wrapMethod(value as () => unknown) });
    }
  }
}
