import type { RoomObject } from "@roomd/server";
import type { TLRecord } from "@tldraw/tlschema";

/** roomd's limit of a value, less the clock that is stored with a record. */
const maxRecordSize = (2 << 20) - 32;
/** An image is stored in base64, which adds a third. */
export const maxImageSize = 1_500_000;
/** These are what one turn can validate and store, with a margin. */
const maxPushRecordCount = 2000;
const maxPushSize = 8 << 20;
/** One turn sends a new page the whole drawing. Existing records can grow a little further, so a full drawing stays editable. */
const maxDrawingSize = 16 << 20;
const maxEditedDrawingSize = 18 << 20;
/** roomd's default limit of a room. The rest is for messages that arrive in chunks. */
const maxRoomSize = 256 << 20;
/** A deletion costs less than this share of another change. */
const deletionWeight = 0.2;

const encoder = new TextEncoder();
const measureRecord = (record: TLRecord) => encoder.encode(JSON.stringify(record)).length;

/** Decides which records of one push can be stored. A failed turn would make the page send the same push forever. */
export class PushLimits {
  /** Says why a record was refused, if any was. */
  refusal: string | undefined;
  #size = 0;
  /** A drawing that is nearly full refuses all new records of a push, and not half of a pasted group. */
  readonly #acceptsNewRecords: boolean;

  constructor(
    private readonly room: RoomObject,
    pushText: string,
  ) {
    this.#acceptsNewRecords = this.#hasSpace(encoder.encode(pushText).length, maxDrawingSize);
  }

  admitPush(diff: Record<string, [operation: string]>) {
    const count = Object.values(diff).reduce((sum, [operation]) => sum + (operation === "remove" ? deletionWeight : 1), 0);
    if (count > maxPushRecordCount) this.refusal = `A change of over ${maxPushRecordCount} shapes at once was not saved. Change fewer at a time.`;
    return this.refusal === undefined;
  }

  admitRecord(previous: TLRecord | null, next: TLRecord) {
    const refusal = this.#findRefusal(previous, measureRecord(next));
    this.refusal ??= refusal;
    return refusal === undefined;
  }

  #findRefusal(previous: TLRecord | null, size: number) {
    if (size > maxRecordSize) return "An image or a shape was not saved, because it is too large.";
    if (this.#size + size > maxPushSize) return "A part of a change was not saved, because the change is too large.";
    const hasSpace = previous ? this.#hasSpace(size, maxEditedDrawingSize) || size <= measureRecord(previous) : this.#acceptsNewRecords;
    if (!hasSpace) return "A change was not saved, because the drawing is full. Delete some shapes.";
    this.#size += size;
    return undefined;
  }

  #hasSpace(size: number, maxSize: number) {
    try {
      this.room.checkRoomSpace(size, 1 - maxSize / maxRoomSize);
      return true;
    } catch (error) {
      if ((error as { code?: string }).code !== "LimitExceeded") throw error;
      return false;
    }
  }
}
