import { Draft } from "./draft.js";
import { TextDraft } from "./text.js";

/** How long changes are coalesced before they are sent. */
const SEND_INTERVAL_MS = 30;

const UNCONFIRMED_CREATION_ERROR = "The connection was lost while a new entry was being saved, and someone may have deleted it since.";

/** Returns a unique key that sorts by creation time. */
const generateKey = () => `${Date.now().toString(36)}-${crypto.randomUUID().slice(0, 8)}`;

const findLastKey = (keys) => [...keys].sort().at(-1);

/** Checks the types of the fields of an untrusted JSON value. */
export function hasFields(value, types) {
  return Object.entries(types).every(([name, type]) => typeof value?.[name] === type);
}

/** The local copy of one object: its committed entries, overlaid with this page's drafts. */
export class Replica {
  #room;
  #object;
  #pageSize;
  #committed = new Map();
  #drafts = new Map();
  /** Set while `#committed` may be stale, and resolved by the next connection's snapshot or replay. */
  #pendingSnapshot = Promise.withResolvers();
  /** Whether the current socket has had its snapshot. */
  #hasSnapshot = false;
  /** The lowest key of the pages that are loaded. */
  #firstKey;
  #sendTimer;
  /** Resolved once there is no draft, or one has an error. */
  #pendingSave;

  onChange = () => {};
  onPage = () => {};
  onDraftsChange = () => {};
  onTextDiscarded = () => {};

  /** `object` is the object's path. With `pageSize`, only that many of the last entries are loaded at first. */
  constructor(room, object, pageSize) {
    this.#room = room;
    this.#object = object;
    this.#pageSize = pageSize;
    room.socket.addEventListener("reconnecting", () => (this.#pendingSnapshot ??= Promise.withResolvers()));
    room.addFrameListener("update", (frame) => frame.object === object && this.#storeEntry(frame.key, frame.value));
    room.socket.addEventListener("open", ({ replayed }) => this.#handleOpen(replayed));
    // Each socket gets the root's snapshot without a request.
    if (object === "") room.addFrameListener("snapshot", (frame) => frame.object === "" && this.#applySnapshot(frame));
  }

  getValue(key) {
    const committed = this.#committed.get(key);
    return this.#drafts.has(key) ? this.#drafts.get(key).getValue(committed) : committed;
  }

  listDrafts() {
    return [...this.#drafts.values()];
  }

  /** Returns the key of the new entry. */
  createEntry(value) {
    const key = generateKey();
    this.#editDraft(key, (draft) => (draft.creation = { op: "put", value }));
    return key;
  }

  /** Until the room generates the entry's key, it is shown under `draftKey`, which sorts last. */
  appendValue(value, mentions) {
    const draftKey = `~${generateKey()}`;
    this.#editDraft(draftKey, (draft) => (draft.creation = { op: "append", mentions, value: { ...value, draftKey } }));
  }

  mergeFields(key, fields) {
    this.#editDraft(key, (draft) => Object.assign(draft.fields, fields));
  }

  /** Calls `edit` with the entry's TextDraft. */
  editText(key, edit) {
    this.#editDraft(key, (draft) => edit((draft.text ??= new TextDraft())));
  }

  deleteEntry(key) {
    this.#editDraft(key, (draft) => (draft.isDeleted = true));
  }

  /** Resolves to true once no draft remains, or to false once a draft cannot be saved. It waits through outages. */
  waitUntilSaved() {
    const { promise } = (this.#pendingSave ??= Promise.withResolvers());
    this.#sendDrafts();
    return promise;
  }

  retryDrafts() {
    for (const draft of this.#drafts.values()) draft.error = undefined;
    this.#sendDrafts();
  }

  loadEarlierPage() {
    const before = this.#firstKey;
    this.#requestEntries({ reverse: true, limit: this.#pageSize, before }, (page) => {
      if (before === this.#firstKey) this.#applyPage(page);
    });
  }

  /** A replay continues the socket, with every update and reply that it has missed. */
  #handleOpen(isReplayed) {
    if (isReplayed) {
      if (this.#hasSnapshot) this.#markCurrent();
      return;
    }
    this.#hasSnapshot = false;
    if (this.#object !== "") this.#requestSnapshot();
  }

  #requestSnapshot() {
    const paging = this.#pageSize && { reverse: true, limit: Math.max(this.#pageSize, this.#committed.size) };
    this.#requestEntries(paging, (frame) => this.#applySnapshot(frame));
  }

  #requestEntries(paging, onReply) {
    // A get fails only with its session, and the next session requests a snapshot.
    this.#room.sendCommand({ op: "get", object: this.#object, ...paging }, onReply).catch(() => {});
  }

  #applySnapshot(frame) {
    for (const key of this.#committed.keys()) {
      if (!Object.hasOwn(frame.entries, key)) this.#storeEntry(key, undefined);
    }
    this.#applyPage(frame);
    this.#hasSnapshot = true;
    this.#markCurrent();
  }

  #markCurrent() {
    this.#pendingSnapshot?.resolve();
    this.#pendingSnapshot = undefined;
    this.#scheduleSend();
  }

  #applyPage({ entries, more = false }) {
    for (const [key, value] of Object.entries(entries)) this.#storeEntry(key, value);
    [this.#firstKey] = Object.keys(entries).sort();
    this.onPage(more);
  }

  #storeEntry(key, value) {
    if (value === undefined) this.#committed.delete(key);
    else this.#committed.set(key, value);
    if (this.#drafts.get(value?.draftKey)?.creation?.op === "append") {
      this.#drafts.delete(value.draftKey);
      this.onChange(value.draftKey);
    }
    this.#rebaseDraft(key);
  }

  #rebaseDraft(key) {
    const discardedText = this.#drafts.get(key)?.rebaseChanges(this.#committed.get(key));
    if (discardedText) this.onTextDiscarded(discardedText);
    this.onChange(key);
  }

  #editDraft(key, edit) {
    const draft = this.#drafts.get(key) ?? new Draft();
    this.#drafts.set(key, draft);
    draft.error = undefined;
    edit(draft);
    this.onChange(key);
    this.onDraftsChange();
    this.#scheduleSend();
  }

  #scheduleSend() {
    if (this.#sendTimer) return;
    this.#sendTimer = setTimeout(() => {
      this.#sendTimer = undefined;
      this.#sendDrafts();
    }, SEND_INTERVAL_MS);
  }

  #sendDrafts() {
    for (const [key, draft] of this.#drafts) {
      if (!this.#pendingSnapshot && !draft.isInFlight && !draft.error) this.#sendDraft(key, draft);
    }
    if (this.#pendingSave && (this.#drafts.size === 0 || this.listDrafts().some(({ error }) => error))) {
      this.#pendingSave.resolve(this.#drafts.size === 0);
      this.#pendingSave = undefined;
    }
    this.onDraftsChange();
  }

  /** Saves the draft's next command, or removes the draft if it has none. */
  async #sendDraft(key, draft) {
    draft.isInFlight = true;
    try {
      let command;
      do command = this.#drafts.get(key)?.buildCommand(this.#committed.get(key));
      while (command && !(await this.#runCommand(key, command)));
      if (command) draft.confirmCommand(command);
      else this.#drafts.delete(key);
      this.#rebaseDraft(key);
    } catch (error) {
      draft.error = error.message;
    }
    draft.isInFlight = false;
    this.#scheduleSend();
  }

  /** Returns whether `command` applied. If not, it must be rebuilt from the current entry. Throws if it was refused. */
  async #runCommand(key, command) {
    const previous = this.#committed.get(key);
    const lastKey = command.op === "append" ? findLastKey(this.#committed.keys()) : undefined;
    let error;
    let hasReply = false;
    const onReply = (reply) => {
      hasReply = true;
      if (reply.type === "error") error = new Error(`The room refused an edit: ${reply.message}`);
      else if (command.op === "merge") this.#storeEntry(key, { ...this.#committed.get(key), ...command.value });
      else this.#storeEntry(reply.key ?? key, command.value);
    };
    await this.#room.sendCommand({ ...command, object: this.#object, key }, onReply).catch((cause) => (error = cause));
    await this.#pendingSnapshot?.promise;
    if (error && error.code !== "session-expired" && this.#committed.get(key) === previous) throw error;
    // Without a reply, an absent new entry was either refused or deleted by another page, so only the user may repeat it.
    const draft = this.#drafts.get(key);
    if (command.op === "put" && !hasReply && draft.creation && !draft.isDeleted) throw new Error(UNCONFIRMED_CREATION_ERROR);
    if (error || hasReply) return !error;

    // A reconnect lost the reply, which may have been a refusal.
    if (command.op === "append") return !this.#drafts.has(key) || this.#hasAppendedEntry(key, lastKey);
    const current = this.#committed.get(key);
    // A field that has changed was set by this merge or by a concurrent one, which may count as later.
    const isFieldSaved = ([name, value]) => current?.[name] === value || current?.[name] !== previous[name];
    return command.op === "merge" && !command.expected && Object.entries(command.value).every(isFieldSaved);
  }

  /** Searches the room's entries whose keys are above `after` for one that has `draftKey`. */
  async #hasAppendedEntry(draftKey, after) {
    let page;
    await this.#room.sendCommand({ op: "get", object: this.#object, after, limit: this.#pageSize }, (reply) => (page = reply));
    if (!page) return this.#hasAppendedEntry(draftKey, after);
    if (Object.values(page.entries).some((value) => value?.draftKey === draftKey)) return true;
    return Boolean(page.more) && this.#hasAppendedEntry(draftKey, findLastKey(Object.keys(page.entries)));
  }
}
