import type { WebsocketProvider } from "y-websocket";
import * as Y from "yjs";
import { addUpdateListener, type SaveTracker } from "./save-tracker.js";

/** The `text` that one transaction has deleted in a deleted element, and the IDs of its units that concern this page. */
type DeletedParagraph = { text: string; ids: Y.ID[] };

function listDeletedParagraphs(transaction: Y.Transaction, tracker: SaveTracker): DeletedParagraph[] {
  const { deleteSet } = transaction;
  const parents = new Set<Y.XmlText>();
  Y.iterateDeletedStructs(transaction, deleteSet, (struct) => {
    if (struct instanceof Y.Item && struct.parent instanceof Y.XmlText && struct.parent._item?.deleted) parents.add(struct.parent);
  });
  return [...parents].map((parent) => {
    // An element that was deleted earlier still exists only if this page's undo history retains it.
    const isDeletedLocally = !Y.isDeleted(deleteSet, parent._item!.id);
    const paragraph: DeletedParagraph = { text: "", ids: [] };
    for (let item = parent._start; item; item = item.right) {
      if (!(item.content instanceof Y.ContentString)) continue;
      const { client, clock } = item.id;
      if (Y.isDeleted(deleteSet, item.id)) {
        paragraph.text += item.content.str;
        if (!isDeletedLocally && !tracker.isOwn(item.id)) continue;
        for (let offset = 0; offset < item.length; offset++) paragraph.ids.push(Y.createID(client, clock + offset));
      } else if (isDeletedLocally && !paragraph.text.endsWith("…")) {
        paragraph.text += "…";
      }
    }
    return paragraph;
  });
}

/**
 * Calls `onDropped` with the paragraphs from which an update removes text that no user has deleted.
 *
 * Yjs cannot move text. To join a paragraph or change its type, Tiptap's binding deletes its element and inserts a
 * copy, and Yjs deletes whatever is concurrently typed into a deleted element. An update lists only the deletions that
 * its author saw, so any other text that it deletes is missing from the copy. That text is reported to the page that
 * typed it, and also to the page that deleted the element, because the former may have been closed.
 */
export function watchDroppedText(provider: WebsocketProvider, tracker: SaveTracker, onDropped: (text: string) => void) {
  const { doc } = provider;
  const paragraphs: DeletedParagraph[] = [];
  let isHandshake = true;
  provider.on("connection-close", () => (isHandshake = true));
  // Yjs discards deleted content right after this event.
  doc.on("afterTransaction", (transaction) => {
    if (transaction.origin === provider) listDeletedParagraphs(transaction, tracker).forEach((paragraph) => paragraphs.push(paragraph));
  });
  addUpdateListener(provider, (update, isSyncStep2) => {
    if (paragraphs.length > 0) {
      const listedDeletions = Y.decodeUpdate(update).ds;
      // A handshake also lists the deletions that the server derived for text whose confirmation was lost.
      const isDropped = (id: Y.ID) => (isHandshake && tracker.isUnconfirmed(id)) || !Y.isDeleted(listedDeletions, id);
      const affected = paragraphs.splice(0).filter(({ ids }) => ids.some(isDropped));
      if (affected.length > 0) onDropped(affected.map(({ text }) => text).join("\n"));
    }
    if (isSyncStep2) isHandshake = false;
  });
}
