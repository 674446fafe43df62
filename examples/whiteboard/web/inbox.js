import { bindEntries, buildBoardUrl, findElement, findEntryKey, handleRemovalClick } from "./dom.js";
import { hasFields, Replica } from "./replica.js";

// ../mention.go has the same limits, and the same rule for the ID of an inbox.
const MAX_MENTION_COUNT = 8;
const MAX_HANDLE_LENGTH = 40;
const PAGE_SIZE = 50;

/** Returns what follows "@" in a mention of the user with `name`. */
export const getHandle = (name) => [...name.toLowerCase().replace(/[^\p{L}\p{N}_-]/gu, "")].slice(0, MAX_HANDLE_LENGTH).join("");

export const getInboxId = (boardId, handle) => `${boardId.slice(0, boardId.lastIndexOf(":") + 1)}inbox-${handle}`;

/** Returns the distinct handles in `text`. An email address has none. */
export function listMentions(text) {
  const handles = [...text.matchAll(/(?<![\p{L}\p{N}])@([\p{L}\p{N}_-]+)/gu)].map(([, name]) => getHandle(name));
  return [...new Set(handles)].slice(0, MAX_MENTION_COUNT);
}

/** Lists the latest mentions in the board `inbox`, until the user dismisses them. */
export function showInbox(inbox, handle) {
  const mentions = new Replica(inbox, "mentions", PAGE_SIZE);
  const list = findElement("#inbox ul");
  findElement("#inbox small").textContent = `@${handle}`;
  bindEntries(mentions, list, {
    isValid: (mention) => hasFields(mention, { board: "string", name: "string", text: "string" }),
    getTemplate: () => ".mention",
    updateElement(element, { board, name, text }) {
      element.querySelector("strong").textContent = name;
      Object.assign(element.querySelector("a"), { textContent: board, href: buildBoardUrl(board) });
      element.querySelector("p").textContent = text;
    },
  });
  handleRemovalClick(list, (button) => mentions.deleteEntry(findEntryKey(button)));
}
