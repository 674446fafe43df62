export const findElement = (selector) => document.querySelector(selector);

export function cloneTemplate(selector) {
  return document.importNode(findElement("#templates").content.querySelector(selector), true);
}

export function showNotice(text) {
  findElement("#notice").textContent = text;
}

/** Assigns only a changed value, because an assignment moves the caret. */
export function setInputValue(input, text) {
  if (input.value !== text) input.value = text;
}

export function handleSubmit(form, onText) {
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    onText(form.elements[0].value);
    form.reset();
  });
}

/**
 * Keeps one child of `container` for each entry of `replica`, in key order. Any client can store any JSON,
 * so entries that fail `isValid` are not shown.
 */
export function bindEntries(replica, container, { isValid, getTemplate, updateElement }) {
  const elements = new Map();
  replica.onChange = (key) => {
    const value = replica.getValue(key);
    const template = isValid(value) && getTemplate(value);
    if (!template || !elements.get(key)?.matches(template)) {
      elements.get(key)?.remove();
      elements.delete(key);
      if (!template) return;
      elements.set(key, insertInKeyOrder(container, cloneTemplate(template), key));
    }
    updateElement(elements.get(key), value);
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
