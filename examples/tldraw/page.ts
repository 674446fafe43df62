import { useSync } from "@tldraw/sync";
import { createElement } from "react";
import { createRoot } from "react-dom/client";
import { inlineBase64AssetStore, Tldraw, type Editor } from "tldraw";
import "tldraw/tldraw.css";

const query = new URLSearchParams(location.search);
const uri = `${query.get("gateway") ?? "ws://127.0.0.1:8080"}/rooms/tldraw/${encodeURIComponent(query.get("room") ?? "demo")}`;

/** For the browser's console. */
const exposeEditor = (editor: Editor) => void Object.assign(globalThis, { editor });

function Page() {
  return createElement(Tldraw, { store: useSync({ uri, assets: inlineBase64AssetStore }), onMount: exposeEditor });
}

createRoot(document.querySelector("main")!).render(createElement(Page));
