import { cloneTemplate, findElement, handleRemovalClick } from "./dom.js";

/** How long changes may wait for an answer before the page reports that. */
const RESPONSE_TIMEOUT_MS = 3000;
const OVERDUE_REASON = "The server does not answer. Keep this page open until it does.";

/** Shows whether the changes in `replicas` are saved and why not, and warns before the page unloads with any. */
export function showSaveStatus(room, replicas) {
  const { socket } = room;
  const listDrafts = () => replicas.flatMap((replica) => replica.listDrafts());
  let connectionError = "There is no connection yet.";
  let closeError;
  /** Runs while there are drafts, from the last answer. A connection that stalls silently stays open for 30 s. */
  let responseTimer;
  let isOverdue = false;

  const stopResponseTimer = () => {
    clearTimeout(responseTimer);
    responseTimer = undefined;
    isOverdue = false;
  };

  const renderStatus = () => {
    const drafts = listDrafts();
    if (drafts.length === 0) stopResponseTimer();
    else responseTimer ??= setTimeout(reportOverdue, RESPONSE_TIMEOUT_MS);
    const waitReason = connectionError ?? (isOverdue ? OVERDUE_REASON : undefined);
    const draftError = drafts.find(({ error }) => error)?.error;
    const reason = closeError ?? draftError ?? (drafts.length > 0 ? waitReason : undefined);
    const summary = reason ? `${drafts.length} unsaved` : "Saving…";
    findElement("#save-status").textContent = drafts.length > 0 ? summary : closeError ? "" : "Saved";
    findElement("#unsaved").hidden = !reason;
    findElement("#unsaved p").textContent = reason ? `Changes are not saved. ${reason}` : "";
    findElement("#unsaved button").hidden = reason !== draftError;
  };

  const reportOverdue = () => {
    isOverdue = true;
    renderStatus();
  };

  for (const type of ["ack", "error", "snapshot"]) room.addFrameListener(type, stopResponseTimer);
  socket.addEventListener("open", () => {
    connectionError = undefined;
    stopResponseTimer();
  });
  socket.addEventListener("reconnecting", ({ reason }) => {
    connectionError = `There is no connection (${reason || "no gateway answers"}). Keep this page open until it returns.`;
  });
  socket.addEventListener("close", ({ code, reason }) => {
    closeError = `The connection closed permanently with code ${code}: ${reason}`;
    for (const element of document.querySelectorAll("#board, form")) element.setAttribute("inert", "");
  });
  for (const type of ["open", "reconnecting", "close"]) socket.addEventListener(type, renderStatus);
  for (const replica of replicas) Object.assign(replica, { onDraftsChange: renderStatus, onTextDiscarded: showDiscardedText });
  findElement("#unsaved button").addEventListener("click", () => replicas.forEach((replica) => replica.retryDrafts()));
  window.addEventListener("beforeunload", (event) => {
    if (listDrafts().length > 0) event.preventDefault();
  });
}

function showDiscardedText(text) {
  const alert = findElement("#alerts").appendChild(cloneTemplate(".discarded"));
  alert.querySelector("q").textContent = text;
  handleRemovalClick(alert, () => alert.remove());
}
