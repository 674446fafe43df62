import { Editor } from "@tiptap/core";
import Collaboration from "@tiptap/extension-collaboration";
import CollaborationCaret from "@tiptap/extension-collaboration-caret";
import StarterKit from "@tiptap/starter-kit";
import { yUndoPluginKey } from "@tiptap/y-tiptap";
import { WebsocketProvider } from "y-websocket";
import * as Y from "yjs";
import { watchDroppedText } from "./dropped-text.js";
import { shareEmptyParagraphs } from "./empty-text.js";
import { LocalCopy } from "./local-copy.js";
import { SaveTracker } from "./save-tracker.js";
import { canUndoInsertion } from "./undo-filter.js";

const COLORS = ["#b91c1c", "#b45309", "#15803d", "#1d4ed8", "#7e22ce"];
/** How long a handshake or a confirmation may take before the status reports it. */
const RESPONSE_TIMEOUT_MS = 3000;
/** The close code for a copy from before a deletion or a restore. */
const CLOSE_STALE = 4410;
/** The close code for a copy that may be stale, or may be the only one with its content. */
const CLOSE_UNORDERED = 4409;

const parameters = new URLSearchParams(location.search);
const gatewayUrl = parameters.get("gateway") ?? "ws://127.0.0.1:8080";
const documentName = parameters.get("document") ?? "notes";
const documentUrl = `${gatewayUrl}/rooms/yjs/${encodeURIComponent(documentName)}`;

const OFFLINE_NOTICE = `Offline: no connection to ${gatewayUrl}. Keep this page open to save your edits.`;
const UNSAVED_NOTICE = "Not saved yet: the server does not answer. Keep this page open to save your edits.";
const DROPPED_NOTICE = "This paragraph was joined, changed or deleted while it was being edited, so the document lacks some of its text:";
const REPLACED_NOTICE = "The document was deleted or restored, and this page shows its new state.";
const UNORDERED_NOTICE = "This browser's copy may be from before a deletion or a restore of the document. It is kept until you decide.";

/** The tracker of the document that is open. */
let tracker: SaveTracker | undefined;

function showStatus(text: string) {
  const status = document.querySelector("#status")!;
  if (status.textContent !== text) status.textContent = text;
}

/** Shows `message` with `unsavedText` for the user to copy, until the action of one of its buttons has succeeded. */
function showNotice(message: string, unsavedText = "", actions: Record<string, () => unknown> = { Dismiss: () => undefined }) {
  const notice = document.createElement("div");
  for (const [label, runAction] of Object.entries(actions)) {
    const button = notice.appendChild(document.createElement("button"));
    button.textContent = label;
    const showFailure = (error: Error) => showStatus(`${label} failed: ${error.message}`);
    button.addEventListener("click", () => void Promise.resolve(runAction()).then(() => notice.remove(), showFailure));
  }
  notice.appendChild(document.createElement("p")).textContent = message;
  if (unsavedText) notice.appendChild(document.createElement("blockquote")).textContent = unsavedText;
  document.querySelector("#notices")!.prepend(notice);
}

/** Adds the content of `doc` to the document, even if that was deleted or restored. */
async function postCopy(doc: Y.Doc) {
  const body = new Uint8Array(Y.encodeStateAsUpdate(doc));
  const response = await fetch(documentUrl.replace(/^ws/, "http"), { method: "POST", body });
  if (!response.ok) throw new Error(await response.text());
}

/** Keeps the status up to date until `provider` closes permanently, and returns the tracker of its edits. */
function trackStatus(provider: WebsocketProvider, localCopy: LocalCopy) {
  let isOverdue = false;
  let responseTimer: number | undefined;

  function renderStatus() {
    if (!provider.shouldConnect) return;
    if (provider.synced) showStatus(isOverdue ? UNSAVED_NOTICE : "Connected");
    else showStatus(isOverdue || provider.wsUnsuccessfulReconnects > 0 || saveTracker.hasUnsavedEdits ? OFFLINE_NOTICE : "Connecting");
  }

  /** Runs the response timer while an answer is outstanding. `hasResponse` restarts it. */
  function updateStatus(hasResponse: boolean) {
    if (hasResponse) {
      clearTimeout(responseTimer);
      responseTimer = undefined;
      isOverdue = false;
    }
    if (!provider.synced || saveTracker.hasUnsavedEdits) {
      responseTimer ??= window.setTimeout(() => {
        isOverdue = true;
        renderStatus();
      }, RESPONSE_TIMEOUT_MS);
    }
    renderStatus();
  }

  const saveTracker = new SaveTracker(provider, localCopy, (event) => updateStatus(event === "confirmation"));
  provider.on("sync", updateStatus);
  provider.on("status", () => updateStatus(false));
  return saveTracker;
}

function openDocument() {
  const doc = new Y.Doc();
  const provider = new WebsocketProvider(`${gatewayUrl}/rooms/yjs`, encodeURIComponent(documentName), doc, {
    connect: false, // The listeners below must see the first connection.
    disableBc: true, // Tabs of one browser would otherwise also sync directly.
  });
  const localCopy = new LocalCopy(documentUrl, doc);
  tracker = trackStatus(provider, localCopy);
  watchDroppedText(provider, tracker, (text) => showNotice(DROPPED_NOTICE, text));
  void localCopy.loaded.then(() => provider.connect()); // The handshake must show whether the copy is stale.

  const user = { name: parameters.get("user") ?? "Guest", color: COLORS[doc.clientID % COLORS.length] };
  const editor = new Editor({
    element: document.querySelector("main"),
    extensions: [
      StarterKit.configure({
        undoRedo: false, // Collaboration has its own history.
        trailingNode: false, // The binding would reuse a converted last paragraph for it, and move concurrent text there.
      }),
      Collaboration.configure({ document: doc }),
      CollaborationCaret.configure({ provider, user }),
    ],
  });
  yUndoPluginKey.getState(editor.state)!.undoManager.deleteFilter = canUndoInsertion;
  shareEmptyParagraphs(doc, editor.schema);

  function discardAndReopen() {
    const hadFocus = editor.view.hasFocus();
    localCopy.discard();
    editor.destroy();
    provider.destroy();
    doc.destroy();
    const newEditor = openDocument();
    if (hadFocus) newEditor.view.focus();
  }

  async function replaceStaleCopy() {
    const hasUnsavedEdits = (await localCopy.reload()) || tracker?.hasUnsavedEdits;
    const unsavedText = hasUnsavedEdits ? editor.getText({ blockSeparator: "\n" }) : "";
    showNotice(unsavedText ? `${REPLACED_NOTICE} Your copy had unsaved edits:` : REPLACED_NOTICE, unsavedText);
    discardAndReopen();
  }

  async function mergeCopy() {
    await localCopy.reload();
    await postCopy(doc);
    discardAndReopen();
  }

  provider.on("closed", ({ code, reason }) => {
    if (code === CLOSE_STALE) {
      void replaceStaleCopy();
      return;
    }
    editor.setEditable(false);
    showStatus(code === CLOSE_UNORDERED ? "Not connected" : `Closed: ${reason}`);
    if (code === CLOSE_UNORDERED) {
      showNotice(UNORDERED_NOTICE, "", { "Discard the copy": discardAndReopen, "Merge the copy": mergeCopy });
    }
  });
  return editor;
}

window.addEventListener("beforeunload", (event) => {
  if (tracker?.hasUnsavedEdits || document.querySelector("#notices blockquote")) event.preventDefault();
});

document.querySelector("h1")!.textContent = documentName;
try {
  // The gateway refuses this name with an HTTP status, which a browser does not reveal to the page.
  if (documentName.includes("/")) throw new Error("The name of a document must not contain a slash.");
  openDocument();
} catch (error) {
  showStatus(`Cannot open the document. ${(error as Error).message}`);
}
