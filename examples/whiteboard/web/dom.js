import { TextEditor } from "./editor.js";
import { TextDraft, checkTextLength } from "./text.js";

export const findElement = (selector) => document.querySelector(selector);

export function cloneTemplate(selector) {
  return document.importNode(findElement("#templates").content.querySelector(selector), true);
}

export function showNotice(text) {
  findElement("#notice").textContent = text;
}

/** Returns the URL of this page for the board `id`. */
export function buildBoardUrl(id) {
  const parameters = new URLSearchParams(location.search);
  parameters.set("room", id);
  return `?${parameters}`;
}

/**
 * Calls `onClick` with each clicked button in `container`, whose row it may remove. The second click of a double click
 * is ignored, because it would hit the next row, which has moved under the pointer.
 */
export function handleRemovalClick(container, onClick) {
  container.addEventListener("click", ({ target, detail: clickCount }) => {
    if (target.matches("button") && clickCount <= 1) onClick(target);
  });
}

export function handleSubmit(form, onText) {
  const [input] = form.elements;
  const editor = new TextEditor(input, (edit) => {
    edit(new TextDraft()); // Nothing is saved before the form is submitted.
    input.setCustomValidity(checkTextLength(input.value));
  });
  editor.resetHistory();
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    if (input.value.trim()) onText(input.value);
    form.reset();
    editor.resetHistory();
  });
}

/**
 * Keeps one child of `container` for each entry of `replica`, in key order. Any client can store any JSON,
 * so entries that fail `isValid` are not shown. An element of the class `editor` edits its entry's text.
 */
export function bindEntries(replica, container, { isValid, getTemplate, updateElement }) {
  const elements = new Map();
  const editors = new WeakMap();
  replica.onChange = (key) => {
    const value = replica.getValue(key);
    const template = isValid(value) && getTemplate(value);
    if (!template || !elements.get(key)?.matches(template)) {
      // Removing a focused editor ends its composition, which reenters this function.
      const previous = elements.get(key);
      elements.delete(key);
      previous?.remove();
      if (!template) return;
      const element = insertInKeyOrder(container, cloneTemplate(template), key);
      elements.set(key, element);
      const input = element.querySelector(".editor");
      if (input) editors.set(element, new TextEditor(input, (edit) => replica.editText(key, edit), () => replica.onChange(key)));
    }
    updateElement(elements.get(key), value);
    editors.get(elements.get(key))?.showText(value);
  };
  return elements;
}

function insertInKeyOrder(container, element, key) {
  element.dataset.key = key;
  let previous = container.lastElementChild;
  while (previous && previous.dataset.key > key) previous = previous.previousElementSibling;
  return container.insertBefore(element, previous ? previous.nextSibling : container.firstChild);
}

/** Returns the key of the entry that `element` is part of, if any. */
export const findEntryKey = (element) => element?.closest("[data-key]")?.dataset.key;
