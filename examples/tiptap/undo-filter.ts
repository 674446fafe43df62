import * as Y from "yjs";

/** A list item must begin with a paragraph, and the binding deletes an element that violates the schema. */
function isRequiredByParent(element: Y.XmlElement) {
  const { parent, prevSibling, nextSibling } = element;
  if (!(parent instanceof Y.XmlElement) || parent.nodeName !== "listItem" || prevSibling) return false;
  return nextSibling instanceof Y.XmlElement && nextSibling.nodeName !== "paragraph";
}

/**
 * Reports whether an undo or redo may delete `item`, which this page has inserted.
 *
 * Yjs deletes an element together with its children. An undo visits the children first, so those that remain were
 * inserted by other users, and their element must stay. The binding's own filter keeps only paragraphs.
 */
export function canUndoInsertion({ content }: Y.Item) {
  if (!(content instanceof Y.ContentType)) return true;
  const { type } = content;
  if (type instanceof Y.XmlElement) return type.length === 0 && !isRequiredByParent(type as Y.XmlElement);
  return !(type instanceof Y.XmlText) || type.length === 0;
}
