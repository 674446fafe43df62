import { buildSavedIdRanges, checkTextLength } from "./text.js";

/**
 * This page's unsaved changes to one entry. It holds only what the user changed, so a command built from it
 * overwrites nothing else. `committed` is the entry's value in the room, or undefined.
 */
export class Draft {
  /** The `op` and `value` that create the entry, until it exists. */
  creation;
  fields = {};
  /** A TextDraft, if the user edited the text. */
  text;
  isDeleted = false;
  isInFlight = false;
  /** Why the changes could not be saved. They are not sent again until it is cleared. */
  error;

  getValue(committed = this.creation?.value) {
    if (this.isDeleted || !committed) return undefined;
    return { ...committed, ...this.fields, ...this.text?.mergeText(committed) };
  }

  /** Returns the next command, or undefined if nothing remains to save. Throws if the text is too long. */
  buildCommand(committed) {
    if (committed === undefined) return this.isDeleted ? undefined : this.creation;
    if (this.isDeleted) return { op: "delete" };
    if (Object.keys(this.fields).length > 0) return { op: "merge", value: { ...this.fields } };
    if (!this.text?.hasChanges(committed)) return undefined;
    const value = { ...this.text.mergeText(committed), savedIdRanges: buildSavedIdRanges(committed) };
    const lengthError = checkTextLength(value.text);
    if (lengthError) throw new RangeError(lengthError);
    const { text, textIds = null, savedIdRanges = null } = committed;
    return { op: "merge", value, expected: { text, textIds, savedIdRanges } };
  }

  /** Removes the changes that `command` saved, except fields that have changed again. */
  confirmCommand(command) {
    this.creation = undefined;
    for (const [name, value] of Object.entries(command.value ?? {})) {
      if (this.fields[name] === value) delete this.fields[name];
    }
  }

  /** Accounts for a new committed value. Returns the user's unsaved text if that value has no text to merge it into. */
  rebaseChanges(committed) {
    if (committed !== undefined) this.creation = undefined;
    if (this.creation || this.isDeleted) return undefined;
    if (typeof committed?.text === "string") {
      this.text?.confirmInsertions(committed);
      return undefined;
    }
    const unsavedText = this.text?.getUnsavedText();
    this.text = undefined;
    return unsavedText;
  }
}
