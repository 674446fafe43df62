import { Editor } from "@tiptap/core";
import Collaboration from "@tiptap/extension-collaboration";
import CollaborationCaret from "@tiptap/extension-collaboration-caret";
import StarterKit from "@tiptap/starter-kit";
import { WebsocketProvider } from "y-websocket";
import * as Y from "yjs";

const COLORS = ["#b91c1c", "#b45309", "#15803d", "#1d4ed8", "#7e22ce"];
const OFFLINE_NOTICE =
  "Offline: keep this page open to save your edits. Text is lost if someone changes its paragraph's type meanwhile.";

const parameters = new URLSearchParams(location.search);
const gatewayUrl = parameters.get("gateway") ?? "ws://127.0.0.1:8080";
const documentName = parameters.get("document") ?? "notes";

const doc = new Y.Doc();
const provider = new WebsocketProvider(`${gatewayUrl}/rooms/yjs`, encodeURIComponent(documentName), doc, {
  disableBc: true, // Tabs of one browser would otherwise also sync directly.
});
const user = { name: parameters.get("user") ?? "Guest", color: COLORS[doc.clientID % COLORS.length] };

const editor = new Editor({
  element: document.querySelector("main"),
  extensions: [
    StarterKit.configure({ undoRedo: false }), // Collaboration has its own history.
    Collaboration.configure({ document: doc }),
    CollaborationCaret.configure({ provider, user }),
  ],
});

function showStatus(text: string) {
  document.querySelector("#status")!.textContent = text;
}

document.querySelector("h1")!.textContent = documentName;
provider.on("sync", (isSynced) => {
  showStatus(isSynced ? "Connected" : OFFLINE_NOTICE);
});

// y-websocket has no acknowledgments, so after a disconnect any edit of this page may be unsaved.
let hasEdited = false;
doc.on("update", (_update, origin) => {
  if (origin === provider) return;
  hasEdited = true;
  if (!provider.synced && editor.isEditable) showStatus(OFFLINE_NOTICE);
});
window.addEventListener("beforeunload", (event) => {
  if (hasEdited && (!provider.synced || provider.ws?.bufferedAmount)) event.preventDefault();
});
provider.on("closed", ({ reason }) => {
  editor.setEditable(false);
  showStatus(`Closed: ${reason}`);
});
