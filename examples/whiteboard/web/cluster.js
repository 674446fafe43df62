import { cloneTemplate, findElement, showNotice } from "./dom.js";

/** Calls an endpoint of `roomd dev`. */
export async function callDev(method, path) {
  const response = await fetch(`/@dev${path}`, { method });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

const showError = (error) => showNotice(error.message);

export function showConnection(room) {
  const showState = (text) => {
    findElement("#connection").textContent = text;
    findElement("#connection").classList.toggle("open", text === "Connected");
  };
  let openCount = 0;
  room.socket.addEventListener("open", () => {
    showState("Connected");
    if (openCount > 0) showNotice("Reconnected.");
    findElement("#reconnects").textContent = openCount++;
  });
  room.socket.addEventListener("reconnecting", () => {
    showState("Reconnecting");
    if (openCount > 0) showNotice("The connection was lost.");
  });
  room.socket.addEventListener("close", () => {
    showState("Closed");
    showNotice("");
  });
  for (const type of ["snapshot", "update", "ack"]) {
    room.addFrameListener(type, ({ version }) => (findElement("#version").textContent = version.toLocaleString()));
  }
}

/** Shows the room's host and epoch. The socket announces each epoch, and `dev` knows its owner. */
export function showPlacement({ socket }, roomPath, hosts) {
  const hostElements = hosts.map((host) => Object.assign(cloneTemplate(".host"), { textContent: host }));
  findElement("#hosts").append(...hostElements);
  let shownEpoch = 0;
  const refreshPlacement = async (event) => {
    const { owner, epoch } = await callDev("GET", roomPath);
    if (epoch < shownEpoch) return;
    findElement("#epoch").textContent = shownEpoch = epoch;
    for (const element of hostElements) element.classList.toggle("owner", element.textContent === owner);
    if (event.type === "epoch" && owner) {
      showNotice(`The room is now on ${owner}, at epoch ${epoch}. The socket stayed open.`);
    }
  };
  for (const type of ["open", "epoch"]) socket.addEventListener(type, (event) => refreshPlacement(event).catch(showError));
}

/** Each control has a shortcut, so that it can be used in the middle of a stroke. */
export function enableControls(roomPath) {
  // Only the user ends typing. If someone deletes the focused note, the keys that follow are still no shortcuts.
  let isTyping = false;
  for (const type of ["focusin", "pointerdown"]) document.addEventListener(type, ({ target }) => (isTyping = target.matches(":read-write")));
  document.addEventListener("keydown", ({ key, target }) => (isTyping = key !== "Escape" && (isTyping || target.matches(":read-write"))));
  for (const button of [findElement("#move"), findElement("#kill-host")]) {
    button.addEventListener("click", async () => {
      button.disabled = true;
      await callDev("POST", `${roomPath}/${button.id}`).catch(showError);
      button.disabled = false;
    });
    document.addEventListener("keydown", ({ key, repeat, ctrlKey, metaKey, altKey }) => {
      if (isTyping || repeat || ctrlKey || metaKey || altKey) return;
      if (key.toUpperCase() === button.querySelector("kbd").textContent) button.click();
    });
  }
}
