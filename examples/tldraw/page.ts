import { useSync } from "@tldraw/sync";
import { createElement } from "react";
import { createRoot } from "react-dom/client";
import { inlineBase64AssetStore, isRecordsDiffEmpty, Tldraw, type Editor, type RecordsDiff, type TLRecord } from "tldraw";
import "tldraw/tldraw.css";
import { maxImageSize } from "./limits.js";

const query = new URLSearchParams(location.search);
const uri = `${query.get("gateway") ?? "ws://127.0.0.1:8080"}/rooms/tldraw/${encodeURIComponent(query.get("room") ?? "demo")}`;
const connectionWarningDelay = 5000;

/** tldraw's client, which it exposes for debugging. Its speculative changes are those that the room has not confirmed. */
const getClient = () => (globalThis as { tlsync?: { isConnectedToRoom: boolean; speculativeChanges: RecordsDiff<TLRecord> } }).tlsync;

function hasUnsavedChanges() {
  const client = getClient();
  return client !== undefined && !isRecordsDiffEmpty(client.speculativeChanges);
}

addEventListener("beforeunload", (event) => {
  if (hasUnsavedChanges()) event.preventDefault();
});

// The warning covers a connection that stays down, and one that fails again right after each reconnect.
let lastHealthyTime = Date.now();
let connectedTickCount = 0;
setInterval(() => {
  connectedTickCount = getClient()?.isConnectedToRoom ? connectedTickCount + 1 : 0;
  if (connectedTickCount > 0 && (connectedTickCount > 20 || !hasUnsavedChanges())) lastHealthyTime = Date.now();
  const warning = document.querySelector<HTMLElement>("#connection")!;
  warning.hidden = Date.now() - lastHealthyTime < connectionWarningDelay;
  const text = hasUnsavedChanges()
    ? "Your latest changes are not saved. Keep this page open while it reconnects."
    : `Cannot connect to ${uri}. Does the cluster run, with --script?`;
  if (warning.textContent !== text) warning.textContent = text;
}, 100);

function showRefusal({ refusal }: { refusal: string }) {
  const notice = document.querySelector<HTMLDialogElement>("#refusal")!;
  notice.querySelector("p")!.textContent = refusal;
  notice.show();
}

/** For the browser's console. */
const exposeEditor = (editor: Editor) => void Object.assign(globalThis, { editor });

function Page() {
  const store = useSync({ uri, assets: inlineBase64AssetStore, onCustomMessageReceived: showRefusal });
  return createElement(Tldraw, { store, maxAssetSize: maxImageSize, onMount: exposeEditor });
}

createRoot(document.querySelector("main")!).render(createElement(Page));
