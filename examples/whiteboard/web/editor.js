import { decodeCharacters, joinCharacters } from "./text.js";

/** Binds an `input` or a `textarea` to the text of the entry `key` of `replica`. */
export class TextEditor {
  #input;
  #replica;
  #key;
  /** The characters that `#input` shows. During an IME composition they lack other pages' edits. */
  #characters = [];
  #isComposing = false;
  /** The index of the selection that the current input event replaces, or Infinity. */
  #replacedIndex = Infinity;

  constructor(input, replica, key) {
    this.#input = input;
    this.#replica = replica;
    this.#key = key;
    input.addEventListener("beforeinput", (event) => {
      // A page has one undo history, so Ctrl+Z anywhere else would revert this text.
      if (event.inputType.startsWith("history") && input !== document.activeElement) event.preventDefault();
      const [start, end] = this.#getSelection();
      this.#replacedIndex = start < end ? start : Infinity;
    });
    input.addEventListener("input", () => this.#recordInput());
    input.addEventListener("compositionstart", () => (this.#isComposing = true));
    input.addEventListener("compositionend", () => {
      this.#isComposing = false;
      replica.onChange(key);
    });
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
  #recordInput() {
    const previous = this.#characters;
    const codePoints = [...this.#input.value];
    const isUnchanged = (index) => previous.at(index).codePoint === codePoints.at(index);
    const maxSuffixLength = Math.min(previous.length, codePoints.length - this.#getSelection()[1]);
    let suffixLength = 0;
    while (suffixLength < maxSuffixLength && isUnchanged(-1 - suffixLength)) suffixLength++;
    const [previousEnd, end] = [previous.length - suffixLength, codePoints.length - suffixLength];
    let start = 0;
    while (start < Math.min(previousEnd, end, this.#replacedIndex) && isUnchanged(start)) start++;
    this.#replica.editText(this.#key, (draft) => {
      this.#characters = draft.replaceRange(previous, start, previousEnd, codePoints.slice(start, end));
    });
  }
}
