/** How long changes to one key are merged before they are sent. */
const SEND_INTERVAL_MS = 30;

/** Returns a unique key that sorts by creation time. */
export const generateKey = () => `${Date.now().toString(36)}-${crypto.randomUUID().slice(0, 8)}`;

/** Checks the types of the fields of an untrusted JSON value. */
export function hasFields(value, types) {
  return Object.entries(types).every(([name, type]) => typeof value?.[name] === type);
}

/** The local copy of one object: its committed entries, overlaid with this page's unacknowledged edits. */
export class Replica {
  #committed = new Map();
  /** The latest local edit of each key. */
  #pending = new Map();
  #sendEdit;
  onChange = () => {};

  constructor(sendEdit) {
    this.#sendEdit = sendEdit;
  }

  getValue(key) {
    return this.#pending.has(key) ? this.#pending.get(key).value : this.#committed.get(key);
  }

  /** Shows `value` immediately and sends it. `undefined` deletes the entry. */
  setValue(key, value) {
    let edit = this.#pending.get(key);
    if (!edit || edit.isSent) {
      this.#pending.set(key, (edit = { isSent: false }));
      setTimeout(() => this.#commitEdit(key, edit), SEND_INTERVAL_MS);
    }
    edit.value = value;
    this.onChange(key);
  }

  /** Changes some fields of an entry, unless it has been deleted. */
  mergeFields(key, fields) {
    const value = this.getValue(key);
    if (value) this.setValue(key, { ...value, ...fields });
  }

  applyUpdate({ key, value }) {
    if (value === undefined) this.#committed.delete(key);
    else this.#committed.set(key, value);
    this.onChange(key);
  }

  applySnapshot(entries) {
    const previousKeys = this.#committed.keys();
    this.#committed = new Map(Object.entries(entries));
    for (const key of new Set([...previousKeys, ...this.#committed.keys()])) this.onChange(key);
  }

  async #commitEdit(key, edit) {
    edit.isSent = true;
    await this.#sendEdit({ op: edit.value === undefined ? "delete" : "put", key, value: edit.value });
    if (this.#pending.get(key) !== edit) return;
    this.#pending.delete(key);
    this.onChange(key);
  }
}
