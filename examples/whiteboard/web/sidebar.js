import { bindEntries, findElement, findEntryKey, handleRemovalClick, handleSubmit } from "./dom.js";
import { listMentions } from "./inbox.js";
import { hasFields } from "./replica.js";

export function showChat(messages, user) {
  bindEntries(messages, findElement("#chat ul"), {
    isValid: (message) => hasFields(message, { name: "string", color: "number", text: "string" }),
    getTemplate: () => ".message",
    updateElement(element, { name, color, text, draftKey }) {
      element.dataset.color = color;
      element.querySelector("strong").textContent = name;
      element.querySelector("small").hidden = element.dataset.key !== draftKey;
      element.querySelector("p").textContent = text;
    },
  });
  const earlierButton = findElement("#earlier-messages");
  earlierButton.addEventListener("click", () => messages.loadEarlierPage());
  messages.onPage = (hasMore) => (earlierButton.hidden = !hasMore);
  handleSubmit(findElement("#chat form"), (text) => {
    messages.appendValue({ ...user, text }, listMentions(text));
    findElement("#history").scrollTop = 0; // The scroll origin is the bottom edge.
  });
}

export function showDocument(items) {
  const list = findElement("#document ul");
  bindEntries(items, list, {
    isValid: (item) => hasFields(item, { isDone: "boolean", text: "string" }),
    getTemplate: () => ".item",
    updateElement: ({ children: [checkbox] }, { isDone }) => (checkbox.checked = isDone),
  });
  list.addEventListener("input", ({ target }) => {
    if (target.type === "checkbox") items.mergeFields(findEntryKey(target), { isDone: target.checked });
  });
  list.addEventListener("keydown", (event) => {
    if (event.key === "Enter" && !event.isComposing && event.target.matches("textarea")) event.preventDefault(); // An item only wraps.
  });
  handleRemovalClick(list, (button) => items.deleteEntry(findEntryKey(button)));
  handleSubmit(findElement("#document form"), (text) => items.createEntry({ isDone: false, text }));
}
