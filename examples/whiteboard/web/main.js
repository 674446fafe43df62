import { Board } from "./board.js";
import { callDev, enableControls, showConnection, showPlacement } from "./cluster.js";
import { shareCursors } from "./cursors.js";
import { findElement, showNotice } from "./dom.js";
import { enableDuplication } from "./duplicate.js";
import { showInbox } from "./inbox.js";
import { Replica } from "./replica.js";
import { Room } from "./room.js";
import { showChat, showDocument } from "./sidebar.js";
import { showSaveStatus } from "./status.js";

const COLOR_COUNT = 5;
const CHAT_PAGE_SIZE = 50;

const parameters = new URLSearchParams(location.search);
const roomName = parameters.get("room") || "demo";
const getRoomPath = (id) => `/rooms/whiteboard/${encodeURIComponent(id)}`;
const roomPath = getRoomPath(roomName);
const name = parameters.get("name") || `Guest ${Math.floor(Math.random() * 1000)}`;
const user = { name, color: [...name].reduce((sum, character) => sum + character.codePointAt(0), 0) % COLOR_COUNT };
findElement("#room-name").textContent = roomName;

const { gateways, hosts } = await callDev("GET", "/cluster");
const connectRoom = (id) => new Room(gateways.map((gateway) => gateway + getRoomPath(id)));
const room = connectRoom(roomName);
const shapes = new Replica(room, "");
const items = new Replica(room, "checklist");
const messages = new Replica(room, "chat", CHAT_PAGE_SIZE);
shareCursors(room, new Board(shapes), user);
showDocument(items);
showChat(messages, user);
showInbox(connectRoom, roomName, name);
room.addFrameListener("error", ({ id, message }) => id === undefined && showNotice(`Error: ${message}`));
const replicas = [shapes, items, messages];
enableDuplication(room, replicas);
showSaveStatus(room, replicas);
showConnection(room);
showPlacement(room, roomPath, hosts);
enableControls(roomPath);
