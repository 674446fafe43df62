import { RoomSocket } from "/@dev/client.js";
import { showNotice } from "./dom.js";
import { Replica } from "./replica.js";

/** The whiteboard's frames, which ../README.md specifies. Reconnecting and resending are left to `RoomSocket`. */
export class Room {
  #frames = new EventTarget();
  #commandsById = new Map();
  #lastCommandId = 0;

  constructor(urls) {
    this.socket = new RoomSocket(urls);
    this.socket.onmessage = ({ data }) => {
      const frame = JSON.parse(data);
      this.#frames.dispatchEvent(new CustomEvent(frame.type, { detail: frame }));
    };
    this.addFrameListener("error", ({ message }) => showNotice(`The room refused an edit: ${message}`));
  }

  addFrameListener(type, listener) {
    this.#frames.addEventListener(type, (event) => listener(event.detail));
  }

  /** Resolves once the command has committed, or its failure has been shown. */
  async sendCommand(command) {
    const id = ++this.#lastCommandId;
    this.#commandsById.set(id, command);
    try {
      await this.socket.send(JSON.stringify({ ...command, id }));
    } catch (error) {
      showNotice(`An edit was not confirmed: ${error.message}`);
    }
    this.#commandsById.delete(id);
  }

  /** Returns a replica of the object at the path `object`. `paging` holds further fields for its `get`. */
  replicateObject(object, paging = {}) {
    const replica = new Replica((edit) => this.sendCommand({ ...edit, object }));
    const requestSnapshot = () => this.sendCommand({ op: "get", object, ...paging });
    // Each connection gets the root's snapshot without a request.
    if (object !== "") this.socket.addEventListener("open", requestSnapshot);
    this.addFrameListener("snapshot", (frame) => frame.object === object && replica.applySnapshot(frame.entries));
    this.addFrameListener("update", (frame) => frame.object === object && replica.applyUpdate(frame));
    this.addFrameListener("ack", ({ id }) => {
      const command = this.#commandsById.get(id);
      if (command?.object !== object) return;
      // The acknowledgment of an append does not name the generated key.
      if (command.op === "append") requestSnapshot();
      else replica.applyUpdate(command);
    });
    return replica;
  }
}
