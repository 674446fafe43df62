/** Stands for a DOMException, which the standards tell apart by its name. */
export const createNamedError = (name: string, message: string) => Object.assign(new Error(message), { name });
