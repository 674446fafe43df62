import { TextHistory } from "./history.js";
import { decodeCharacters, joinCharacters } from "./text.js";

const editorsByInput = new WeakMap();

/** Returns the `inputType` of an undo or redo shortcut, or undefined. A layout without Latin letters uses `code`. */
function parseHistoryShortcut({ key, code, ctrlKey, metaKey, altKey, shiftKey }) {
  if (altKey || !(ctrlKey || metaKey)) return undefined;
  const letter = /^[ -~]$/.test(key) ? key.toUpperCase() : code.replace("Key", "");
  if (letter === "Z") return shiftKey ? "historyRedo" : "historyUndo";
  return letter === "Y" && ctrlKey ? "historyRedo" : undefined;
}

/** The browser would revert the page's last edit, in any input, so only the focused editor's own history is used. */
function redirectHistoryEvent(event, inputType) {
  if (!inputType?.startsWith("history")) return;
  event.preventDefault();
  editorsByInput.get(document.activeElement)?.revertStep(inputType === "historyRedo");
}

// A shortcut causes no `beforeinput` while the browser's own stack is empty, and a menu item causes no `keydown`.
document.addEventListener("keydown", (event) => redirectHistoryEvent(event, parseHistoryShortcut(event)));
document.addEventListener("beforeinput", (event) => redirectHistoryEvent(event, event.inputType));

/** Records the edits of an `input` or a `textarea`, and undoes and redoes them. */
export class TextEditor {
  #input;
  #editText;
  #history = new TextHistory();
  /** The characters that `#input` shows. During an IME composition they lack other pages' edits. */
  #characters = [];
  #isComposing = false;
  /** The index of the selection that the current input event replaces, or Infinity. */
  #replacedIndex = Infinity;

  /** `editText` calls its argument with the text's TextDraft. `onCompositionEnd` can show the edits that waited. */
  constructor(input, editText, onCompositionEnd) {
    this.#input = input;
    this.#editText = editText;
    editorsByInput.set(input, this);
    input.addEventListener("beforeinput", () => {
      const [start, end] = this.#getSelection();
      this.#replacedIndex = start < end ? start : Infinity;
    });
    input.addEventListener("input", ({ inputType }) => this.#recordInput(inputType));
    input.addEventListener("compositionstart", () => (this.#isComposing = true));
    input.addEventListener("compositionend", () => {
      this.#isComposing = false;
      onCompositionEnd?.();
    });
  }

  /** Undoes this page's last step in the text, or redoes one if `isRedo`. */
  revertStep(isRedo) {
    if (this.#isComposing) return;
    this.#editText((draft) => {
      const reverted = this.#history.revertStep(isRedo, this.#characters, draft);
      if (!reverted) return;
      this.#characters = reverted.characters;
      this.#input.value = joinCharacters(reverted.characters);
      const caretOffset = joinCharacters(reverted.characters.slice(0, reverted.caretIndex)).length;
      this.#input.setSelectionRange(caretOffset, caretOffset);
    });
  }

  /** Takes the input's current value as the text, with an empty history. */
  resetHistory() {
    this.#history = new TextHistory();
    this.#characters = decodeCharacters({ text: this.#input.value });
  }

  /** Shows the text of `entry` and keeps the selection. Any assignment would cancel a composition, so it waits for one. */
  showText(entry) {
    if (this.#isComposing) return;
    const input = this.#input;
    const characters = decodeCharacters(entry);
    if (input.value !== entry.text) {
      const selection = input === document.activeElement && [...this.#mapSelection(characters), input.selectionDirection];
      input.value = entry.text;
      if (selection) input.setSelectionRange(...selection);
    }
    this.#characters = characters;
  }

  /** Returns the bounds of the selection as code point indexes. */
  #getSelection() {
    const { value, selectionStart, selectionEnd } = this.#input;
    return [selectionStart, selectionEnd].map((offset) => [...value.slice(0, offset)].length);
  }

  /** Returns the UTF-16 offsets in `characters` of the selected characters, or of the caret's nearest predecessor. */
  #mapSelection(characters) {
    const indexesById = new Map(characters.map(({ id }, index) => [id, index]));
    const mapIndexes = (from, to) => this.#characters.slice(from, to).flatMap(({ id }) => indexesById.get(id) ?? []);
    const [start, end] = this.#getSelection();
    const newEnd = (mapIndexes(0, end).at(-1) ?? -1) + 1;
    const newStart = mapIndexes(start, end)[0] ?? newEnd;
    return [newStart, newEnd].map((index) => joinCharacters(characters.slice(0, index)).length);
  }

  /** An input event replaces one range. The new caret marks its end, which repeated characters would leave ambiguous. */
  #recordInput(inputType) {
    const previous = this.#characters;
    const codePoints = [...this.#input.value];
    const isUnchanged = (index) => previous.at(index).codePoint === codePoints.at(index);
    const maxSuffixLength = Math.min(previous.length, codePoints.length - this.#getSelection()[1]);
    let suffixLength = 0;
    while (suffixLength < maxSuffixLength && isUnchanged(-1 - suffixLength)) suffixLength++;
    const [previousEnd, end] = [previous.length - suffixLength, codePoints.length - suffixLength];
    let start = 0;
    while (start < Math.min(previousEnd, end, this.#replacedIndex) && isUnchanged(start)) start++;
    const inserted = codePoints.slice(start, end);
    this.#editText((draft) => {
      this.#characters = draft.replaceRange(previous, start, previousEnd, inserted);
      const edit = { characters: previous, start, end: previousEnd, codePoints: inserted, result: this.#characters };
      this.#history.recordInput(edit, inputType, this.#replacedIndex < Infinity && !this.#isComposing);
    });
  }
}
