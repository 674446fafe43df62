import { bindEntries, buildBoardUrl, findElement, findEntryKey, handleRemovalClick } from "./dom.js";
import { hasFields, Replica } from "./replica.js";

// ../mention.go has the same limits, and the same rule for the ID of an inbox.
const MAX_MENTION_COUNT = 8;
const MAX_HANDLE_LENGTH = 40;
const PAGE_SIZE = 50;

const truncateHandle = (text) => [...text].slice(0, MAX_HANDLE_LENGTH).join("");

/** Returns what follows "@" in a mention of the user with `name`: its letters, their marks and its digits, in lower case and NFC. */
function getHandle(name) {
  // The lower case of "İ" has a combining dot, and an emoji's variation selector is a mark too.
  const text = name.toLowerCase().replaceAll("i\u0307", "i").replace(/\p{Variation_Selector}|\p{Join_Control}/gu, "").normalize("NFC");
  return truncateHandle(text.match(/\p{L}[\p{Mn}\p{Mc}]*|[\p{N}_-]/gu)?.join("") ?? "");
}

/** Returns the handle under which release 0.6.0 stored the mentions of `name`. It has no marks, so several users can share it. */
const getLegacyHandle = (name) => truncateHandle(name.toLowerCase().replace(/[^\p{L}\p{N}_-]/gu, ""));

const getInboxId = (boardId, handle) => `${boardId.slice(0, boardId.lastIndexOf(":") + 1)}inbox-${handle}`;

/** Returns the distinct handles in `text`. An email address has none. */
export function listMentions(text) {
  const matches = text.matchAll(/@(?<![\p{L}\p{N}]\p{M}*@)([\p{L}\p{N}_-][\p{L}\p{M}\p{N}\p{Join_Control}_-]*)/gu);
  return [...new Set([...matches].map(([, name]) => getHandle(name)))].slice(0, MAX_MENTION_COUNT);
}

/** Lists the latest mentions of the user `name` in the team of `boardId`, until the user dismisses them. */
export function showInbox(connectRoom, boardId, name) {
  const openInbox = (handle, pageSize) => new Replica(connectRoom(getInboxId(boardId, handle)), "mentions", pageSize);
  const [handle, legacyHandle] = [getHandle(name), getLegacyHandle(name)];
  const list = findElement("#inbox ul");
  findElement("#inbox small").textContent = `@${handle}`;
  bindMentions(openInbox(handle, PAGE_SIZE), list);
  if (legacyHandle === handle) return;
  // An entry with `to` belongs to the user whose handle is `legacyHandle`. Such entries could fill a page, so all are loaded.
  bindMentions(openInbox(legacyHandle), list.parentNode.insertBefore(list.cloneNode(), list), ({ to }) => to === undefined);
}

function bindMentions(mentions, list, isVisible = () => true) {
  bindEntries(mentions, list, {
    isValid: (mention) => hasFields(mention, { board: "string", name: "string", text: "string" }) && isVisible(mention),
    getTemplate: () => ".mention",
    updateElement(element, { board, name, text }) {
      element.querySelector("strong").textContent = name;
      Object.assign(element.querySelector("a"), { textContent: board, href: buildBoardUrl(board) });
      element.querySelector("p").textContent = text;
    },
  });
  handleRemovalClick(list, (button) => mentions.deleteEntry(findEntryKey(button)));
}
