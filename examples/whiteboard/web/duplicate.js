import { buildBoardUrl, findElement, showNotice } from "./dom.js";

/**
 * The board chooses the ID of its duplicate, and reports when that is complete. It copies only committed entries,
 * so the request waits for the drafts of `replicas`.
 */
export function enableDuplication(room, replicas) {
  const button = findElement("#duplicate");
  const link = findElement("#duplicate-link");
  let pendingId;
  const finishDuplication = (notice, id) => {
    button.disabled = false;
    pendingId = undefined;
    showNotice(notice);
    if (id) Object.assign(link, { hidden: false, href: buildBoardUrl(id) });
  };
  button.addEventListener("click", async () => {
    button.disabled = link.hidden = true;
    const saveResults = await Promise.all(replicas.map((replica) => replica.waitUntilSaved()));
    if (saveResults.includes(false)) return finishDuplication("The board was not duplicated, because some changes are not saved.");
    let hasReply = false;
    const onReply = ({ type, message, room: id }) => {
      hasReply = true;
      if (type === "error") finishDuplication(`The board was not duplicated: ${message}`);
      else pendingId = id;
    };
    await room.sendCommand({ op: "duplicate" }, onReply).catch(() => {});
    if (!hasReply) finishDuplication("The connection was lost. Duplicate the board again.");
  });
  room.addFrameListener("duplicated", ({ room: id, error }) => {
    if (error) finishDuplication(`The board was not duplicated: ${error}`);
    else finishDuplication("The duplicate is ready.", id);
  });
  // Only the socket that has asked gets the result.
  room.socket.addEventListener("open", ({ replayed }) => {
    if (pendingId && !replayed) finishDuplication("The connection was lost. The duplicate may still be in progress.", pendingId);
  });
}
