import { bindEntries, findElement, findEntryKey, handleSubmit, setInputValue } from "./dom.js";
import { generateKey, hasFields } from "./replica.js";

const CHAT_PAGE_SIZE = 50;

export function showChat(room, user) {
  const list = findElement("#chat ul");
  bindEntries(room.replicateObject("chat", { reverse: true, limit: CHAT_PAGE_SIZE }), list, {
    isValid: (message) => hasFields(message, { name: "string", color: "number", text: "string" }),
    getTemplate: () => ".message",
    updateElement(element, { name, color, text }) {
      element.dataset.color = color;
      element.querySelector("strong").textContent = name;
      element.querySelector("p").textContent = text;
      list.scrollTop = list.scrollHeight;
    },
  });
  handleSubmit(findElement("#chat form"), (text) => {
    room.sendCommand({ op: "append", object: "chat", value: { ...user, text } });
  });
}

export function showDocument(room) {
  const items = room.replicateObject("checklist");
  const list = findElement("#document ul");
  bindEntries(items, list, {
    isValid: (item) => hasFields(item, { isDone: "boolean", text: "string" }),
    getTemplate: () => ".item",
    updateElement({ children: [checkbox, textInput] }, { isDone, text }) {
      checkbox.checked = isDone;
      setInputValue(textInput, text);
    },
  });
  list.addEventListener("input", ({ target }) => {
    const fields = target.type === "checkbox" ? { isDone: target.checked } : { text: target.value };
    items.mergeFields(findEntryKey(target), fields);
  });
  list.addEventListener("click", ({ target }) => {
    if (target.matches("button")) items.setValue(findEntryKey(target), undefined);
  });
  handleSubmit(findElement("#document form"), (text) => items.setValue(generateKey(), { isDone: false, text }));
}
