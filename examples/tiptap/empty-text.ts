import type { Schema } from "@tiptap/pm/model";
import { ySyncPluginKey } from "@tiptap/y-tiptap";
import * as Y from "yjs";

/**
 * Gives each empty paragraph that this page creates an empty text, which all users then share.
 *
 * The binding creates a paragraph's text with its first letter. Two users who start to type on one empty line thus get
 * two texts, which the binding joins by deleting and copying. That moves both carets, and reorders or doubles letters.
 */
export function shareEmptyParagraphs(doc: Y.Doc, schema: Schema) {
  doc.on("afterTransaction", ({ origin, beforeState, afterState }) => {
    if (origin !== ySyncPluginKey) return;
    const [startClock, endClock] = [beforeState.get(doc.clientID) ?? 0, afterState.get(doc.clientID) ?? 0];
    if (startClock === endClock) return;
    const structs = doc.store.clients.get(doc.clientID)!;
    for (const struct of structs.slice(Y.findIndexSS(structs, startClock))) {
      const element = struct instanceof Y.Item && !struct.deleted && struct.content instanceof Y.ContentType && struct.content.type;
      if (element instanceof Y.XmlElement && element.length === 0 && schema.nodes[element.nodeName].isTextblock) {
        doc.transact(() => element.insert(0, [new Y.XmlText()]), ySyncPluginKey); // An undo removes it with the element.
      }
    }
  });
}
