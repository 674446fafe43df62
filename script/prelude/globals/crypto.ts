import { native } from "../native.js";
import { viewBytes } from "./encoding.js";
import { createNamedError } from "./errors.js";

export const crypto = {
  getRandomValues<View extends ArrayBufferView>(array: View) {
    if (!/Int\d+(Clamped)?Array]$/i.test(Object.prototype.toString.call(array))) throw createNamedError("TypeMismatchError", "expected an array of integers");
    viewBytes(array).set(native.getRandomBytes(array.byteLength));
    return array;
  },

  randomUUID() {
    const bytes = native.getRandomBytes(16);
    bytes[6] = (bytes[6]! & 0x0f) | 0x40; // the version
    bytes[8] = (bytes[8]! & 0x3f) | 0x80; // the variant
    return Array.from(bytes, (byte, index) => ([4, 6, 8, 10].includes(index) ? "-" : "") + byte.toString(16).padStart(2, "0")).join("");
  },
};
