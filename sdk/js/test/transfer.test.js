// The client's side of a transfer, on fake timers and transports. `old` is the connection that a gateway asks to move.
import assert from "node:assert/strict";
import { test } from "node:test";
import { RoomSocket } from "@roomd/client";
import { ROOM_URL, openFakeSocket } from "./fake-socket.js";
import { expectFailure } from "./known-issue.js";

const encodeRequest = (ticket = "ticket") => `t${JSON.stringify({ ticket, timeout_ms: 10_000, unknown: 1 })}`;
const getParameters = (transport) => Object.fromEntries(new URL(transport.url).searchParams);
const listMessages = (client) => client.events.message.map((event) => event.data);

async function openAcceptedSocket(t, options) {
  const client = await openFakeSocket(t, options);
  client.receiveWelcome();
  client.send = (...messages) => messages.map((message) => client.socket.send(message).catch(({ code }) => code));
  return client;
}

async function requestTransfer(client, old = client.transports.at(-1)) {
  old.receiveMessages(encodeRequest());
  await client.advanceTime(0);
  return { old, candidate: client.transports.at(-1) };
}

async function startTransfer(t, options) {
  const client = await openAcceptedSocket(t, options);
  return { client, ...(await requestTransfer(client)) };
}

function completeTransfer({ old, candidate }, welcomeFields) {
  candidate.receiveWelcome({ transferred: true, ...welcomeFields });
  old.receiveMessages("x");
}

function assertNoConnectionEvent({ socket, events }) {
  const { open, reconnecting, error, expire, close } = events;
  assert.deepEqual([open.length, reconnecting, error, expire, close], [1, [], [], [], []]);
  assert.equal(socket.readyState, RoomSocket.OPEN);
}

/** Expects that every connection has closed, and that the next one is an ordinary resume. */
async function assertFallback(client, expectedCode = 1006) {
  assert.deepEqual(client.events.reconnecting.map((event) => event.code), [expectedCode]);
  assert.ok(client.transports.every((transport) => transport.closeArguments?.length === 0));
  const roomd_attempt = String(client.transports.length + 1);
  await client.advanceTime(100);
  assert.deepEqual(getParameters(client.transports.at(-1)), { roomd_attempt, roomd_features: "transfer,replay", roomd_session: "id" });
  client.receiveWelcome();
  assert.deepEqual(client.events.open.map((event) => event.resumed), [false, true]);
}

test("a candidate has the next URL, a fresh token, the next attempt number and the ticket", async (t) => {
  let tokenCount = 0;
  const url = (index) => `${ROOM_URL}-${index}?name=a%20b&flag`;
  const client = await openAcceptedSocket(t, { url, token: async () => `token-${++tokenCount}` });
  client.receiveMessage(encodeRequest("a&b"));
  await client.advanceTime(0);
  const [old, candidate] = client.transports;
  assert.equal(old.url, `${url(0)}&token=token-1&roomd_attempt=1&roomd_features=transfer%2Creplay%2Crefresh`);
  assert.equal(candidate.url, `${url(1)}&token=token-2&roomd_attempt=2&roomd_features=transfer%2Creplay%2Crefresh&roomd_session=id&roomd_transfer=a%26b`);
  assert.equal(client.socket.url, url(0));
  completeTransfer({ old, candidate });
  assert.equal(client.socket.url, url(1));
});

for (const isWelcomeFirst of [false, true]) {
  test(`a token that is refreshed ${isWelcomeFirst ? "after" : "before"} a candidate's welcome is repeated after the switch`, async (t) => {
    let tokenCount = 0;
    const client = await openFakeSocket(t, { token: () => String(++tokenCount) });
    client.transports[0].receiveWelcome({ refreshes_token: true });
    const { old, candidate } = await requestTransfer(client);
    const welcomeFields = { transferred: true, refreshes_token: true };
    if (isWelcomeFirst) candidate.receiveWelcome(welcomeFields);
    await client.socket.refreshToken();
    client.socket.send("edit").catch(() => {});
    if (!isWelcomeFirst) candidate.receiveWelcome(welcomeFields);
    old.receiveMessages("x");
    assert.deepEqual(candidate.sent, ["s", "r3", "medit"]);

    const nextTransfer = await requestTransfer(client);
    completeTransfer(nextTransfer, welcomeFields);
    assert.deepEqual(nextTransfer.candidate.sent, ["s", "medit"], "its upgrade had a later token");
  });
}

test("a token that is refreshed during an upgrade follows the welcome", async (t) => {
  let tokenCount = 0;
  const client = await openFakeSocket(t, { token: () => String(++tokenCount) });
  await client.socket.refreshToken();
  client.socket.send("edit").catch(() => {});
  client.transports[0].receiveWelcome({ refreshes_token: true });
  assert.deepEqual(client.transports[0].sent, ["r2", "medit"]);
});

test("output keeps its order if the welcome precedes the last message", async (t) => {
  const { client, old, candidate } = await startTransfer(t);
  old.receiveMessages("m1");
  candidate.receiveWelcome({ transferred: true });
  candidate.receiveMessages("m3", "m4");
  old.receiveMessages("m2");
  assert.deepEqual([listMessages(client), candidate.sent], [["1", "2"], []]);
  old.receiveMessages("xSTATE");
  old.receiveClose(1013);
  candidate.receiveMessages("m5");
  assert.deepEqual([listMessages(client), candidate.sent], [["1", "2", "3", "4", "5"], ["sSTATE"]]);
  assert.deepEqual([old.closeArguments, candidate.closeArguments], [[], undefined]);
  await client.advanceTime(20_000);
  assert.deepEqual([old.sent, candidate.sent], [[], ["sSTATE", "p"]]);
  assertNoConnectionEvent(client);
});

test("the socket stays open between the last message and the welcome", async (t) => {
  const { client, old, candidate } = await startTransfer(t);
  old.receiveMessages("m1", "xSTATE", "mignored");
  old.onerror({});
  old.receiveClose(1013);
  client.send("edit");
  assert.equal(client.socket.sendVolatile("cursor"), true);
  await client.advanceTime(1900);
  assertNoConnectionEvent(client);
  candidate.receiveWelcome({ transferred: true });
  candidate.receiveMessages("m2");
  assert.deepEqual([listMessages(client), old.sent, candidate.sent], [["1", "2"], [], ["sSTATE", "medit", "vcursor"]]);
  await client.advanceTime(5000);
  assertNoConnectionEvent(client);
});

test("messages that did not commit on the old connection are resent in order, also a large one", async (t) => {
  const { client, old, candidate } = await startTransfer(t);
  const largeMessage = "x".repeat(900_000);
  const sends = client.send("1", "2", largeMessage, "4");
  assert.deepEqual([old.sent.length, old.closeArguments], [4, undefined]);
  candidate.receiveWelcome({ transferred: true, committed: 2 });
  sends.push(...client.send("5"));
  old.receiveMessages("a1", "x");
  assert.deepEqual(candidate.sent, ["s", `m${largeMessage}`, "m4", "m5"]);
  candidate.receiveMessages("a5");
  assert.deepEqual(await Promise.all(sends), Array(5).fill(undefined));
  assert.equal(client.socket.bufferedAmount, 0);
});

for (const [committed, expectedMessages] of [
  [0, ["s", "m1", "m2", "vlast", "m3"]],
  [2, ["s", "vlast", "m3"]],
  [3, ["s"]],
]) {
  test(`the last volatile message keeps its position if ${committed} of 3 messages have committed`, async (t) => {
    const { client, ...transfer } = await startTransfer(t);
    client.send("1");
    client.socket.sendVolatile("earlier");
    client.send("2");
    client.socket.sendVolatile("last");
    client.send("3");
    completeTransfer(transfer, { committed });
    assert.deepEqual(transfer.candidate.sent, expectedMessages);
    transfer.candidate.receiveMessages("a3");
    assert.equal(client.socket.bufferedAmount, 0);
  });
}

test("each transfer resends the last volatile message, until a reconnect", async (t) => {
  const client = await openAcceptedSocket(t);
  client.socket.sendVolatile("cursor");
  completeTransfer(await requestTransfer(client));
  completeTransfer(await requestTransfer(client));
  client.receiveClose(1013);
  await client.advanceTime(100);
  client.receiveWelcome();
  completeTransfer(await requestTransfer(client));
  assert.deepEqual(client.transports.map(({ sent }) => sent), [["vcursor"], ["s", "vcursor"], ["s", "vcursor"], [], ["s"]]);
});

test("a late close of the first connection does not affect a socket that has moved twice", async (t) => {
  const { client, ...first } = await startTransfer(t);
  first.candidate.receiveWelcome({ transferred: true });
  first.candidate.receiveMessages(encodeRequest("held"));
  first.old.receiveMessages("x");
  await client.advanceTime(0);
  const candidate = client.transports[2];
  assert.equal(getParameters(candidate).roomd_transfer, "held");
  completeTransfer({ old: first.candidate, candidate });
  first.old.receiveClose(1008);
  first.candidate.receiveClose(1008);
  assertNoConnectionEvent(client);
});

test("a move of the room during a transfer raises the epoch once, and never lowers it", async (t) => {
  const { client, ...first } = await startTransfer(t);
  first.old.receiveMessages("e3");
  completeTransfer(first, { epoch: 2 });
  assert.equal(client.socket.epoch, 3);
  const second = await requestTransfer(client);
  completeTransfer(second, { epoch: 4 });
  client.send("edit");
  assert.deepEqual(client.events.epoch.map((event) => event.epoch), [3, 4]);
  assert.deepEqual([first.candidate.sent, second.candidate.sent], [["s"], ["s", "medit"]]);
});

test("the new gateway's frame size limit applies, also to the switch message", async (t) => {
  const { client, old, candidate } = await startTransfer(t);
  const sends = client.send("12345");
  candidate.receiveWelcome({ transferred: true, max_frame_size: 4 });
  old.receiveMessages("xSTATE");
  assert.deepEqual([candidate.sent, await Promise.all(sends)], [["s"], ["too-large"]]);
});

const CANDIDATE_FAILURES = {
  "a refused upgrade": (candidate) => {
    candidate.onerror({});
    candidate.receiveClose(1006);
  },
  "a refused token": (candidate) => candidate.receiveClose(1008),
  "a refusal by the room": (candidate) => candidate.receiveClose(1013),
  "a welcome without a transfer": (candidate) => candidate.receiveWelcome(),
  "a malformed welcome": (candidate) => candidate.receiveMessages("w{"),
};

for (const [name, failCandidate] of Object.entries(CANDIDATE_FAILURES)) {
  test(`the old connection keeps serving after ${name}, and the next attempt succeeds`, async (t) => {
    const { client, old, candidate } = await startTransfer(t);
    failCandidate(candidate);
    client.send("edit");
    await client.advanceTime(100);
    assert.deepEqual([old.sent, old.closeArguments, candidate.closeArguments], [["medit"], undefined, []]);
    assert.equal(getParameters(client.transports[2]).roomd_attempt, "3");
    completeTransfer({ old, candidate: client.transports[2] }, { committed: 1 });
    assert.deepEqual(client.transports[2].sent, ["s"]);
    assertNoConnectionEvent(client);
  });

  test(`${name} after the last message falls back to a resume`, async (t) => {
    const { client, old, candidate } = await startTransfer(t);
    old.receiveMessages("x");
    failCandidate(candidate);
    await assertFallback(client);
  });
}

test("an upgrade has 3 s, and the welcome has the connect timeout", async (t) => {
  const { client, candidate } = await startTransfer(t, { connectTimeoutMs: 5000 });
  const assertTimeout = async (transport, timeoutMs) => {
    await client.advanceTime(timeoutMs - 100);
    assert.equal(transport.closeArguments, undefined);
    await client.advanceTime(100);
    assert.deepEqual(transport.closeArguments, []);
    await client.advanceTime(100);
  };
  await assertTimeout(candidate, 3000);
  client.transports[2].onopen();
  await assertTimeout(client.transports[2], 5000);
  assert.equal(client.transports.length, 4);
  assertNoConnectionEvent(client);
});

// See journal/bugs/conversion-outlasts-a-transfer-attempt.md.
test("an attempt outlasts a conversion of its room", expectFailure(/the attempt has been abandoned/, async (t) => {
  const { client, old, candidate } = await startTransfer(t, { livenessTimeoutMs: 60_000 });
  candidate.onopen();
  await client.advanceTime(30_000);
  assert.equal(candidate.closeArguments, undefined, "the attempt has been abandoned");
  completeTransfer({ old, candidate });
  assertNoConnectionEvent(client);
}));

test("a token function that throws or hangs is retried without an event", async (t) => {
  const tokens = [() => "first", () => Promise.reject(new Error("offline")), () => new Promise(() => {}), () => "fresh"];
  const { client } = await startTransfer(t, { token: () => tokens.shift()(), connectTimeoutMs: 1000 });
  await client.advanceTime(100);
  await client.advanceTime(1100);
  assert.deepEqual(client.transports.map((transport) => getParameters(transport).token), ["first", "fresh"]);
  assertNoConnectionEvent(client);
});

test("refused attempts back off up to 1 s, end at the deadline, and begin again at the next request", async (t) => {
  t.mock.method(Math, "random", () => 1);
  const { client, old } = await startTransfer(t, { url: () => ROOM_URL });
  const attemptTimes = [];
  for (let timeMs = 0; timeMs < 14_000; timeMs += 100) {
    if (client.transports.at(-1).closeArguments === undefined) attemptTimes.push(timeMs);
    client.receiveClose(1006);
    await client.advanceTime(100);
  }
  assert.deepEqual(attemptTimes, [0, 100, 200, 400, 800, 1600, 2600, 3600, 4600, 5600, 6600, 7600, 8600, 9600]);
  const transfer = await requestTransfer(client, old);
  completeTransfer(transfer);
  assert.deepEqual(transfer.candidate.sent, ["s"]);
  assertNoConnectionEvent(client);
});

test("a second request replaces the ticket and the deadline, and starts no second attempt", async (t) => {
  const { client, old, candidate } = await startTransfer(t);
  candidate.onopen();
  await client.advanceTime(11_000);
  old.receiveMessages(encodeRequest("second"));
  candidate.receiveClose(1013);
  old.receiveMessages(encodeRequest("third"));
  await client.advanceTime(100);
  assert.deepEqual(client.transports.map((transport) => getParameters(transport).roomd_transfer), [undefined, "ticket", "third"]);
});

const FALLBACKS = {
  "the old connection stays silent for the liveness timeout": async ({ client, candidate }) => {
    candidate.receiveWelcome({ transferred: true });
    candidate.receiveMessages("mbehind a gap");
    await client.advanceTime(30_000);
  },
  "the welcome is missing for 2 s": async ({ client, old }) => {
    old.receiveMessages("x");
    await client.advanceTime(2000);
  },
  "an abandoned attempt takes the socket": ({ old, candidate }) => {
    candidate.receiveClose(1006);
    old.receiveMessages("x");
  },
  "the old connection is lost before the welcome": ({ old }) => old.receiveClose(1006),
  "the old connection is lost between attempts": ({ old, candidate }) => {
    candidate.receiveClose(1006);
    old.receiveClose(1006);
  },
  "the old connection is lost after the welcome": ({ old, candidate }) => {
    candidate.receiveWelcome({ transferred: true });
    candidate.receiveMessages("mbehind a gap");
    old.receiveClose(1006);
  },
};

for (const [name, injectFault] of Object.entries(FALLBACKS)) {
  test(`the socket resumes if ${name}`, async (t) => {
    const transfer = await startTransfer(t);
    const { client } = transfer;
    client.send("edit");
    await injectFault(transfer);
    await assertFallback(client);
    await client.advanceTime(10_000);
    assert.deepEqual([client.transports.length, client.transports[2].sent, listMessages(client)], [3, ["medit"], []]);
  });
}

test("a candidate's close waits for the output of both connections", async (t) => {
  const { client, old, candidate } = await startTransfer(t);
  candidate.receiveWelcome({ transferred: true });
  candidate.receiveMessages("m2");
  candidate.receiveClose(1012);
  assertNoConnectionEvent(client);
  old.receiveMessages("m1", "x");
  assert.deepEqual(listMessages(client), ["1", "2"]);
  await assertFallback(client, 1012);
});

test("a terminal code on the old connection ends the socket and the candidate", async (t) => {
  const { client, old, candidate } = await startTransfer(t);
  old.receiveClose(4001);
  await client.advanceTime(60_000);
  assert.deepEqual([client.events.close.map((event) => event.code), candidate.closeArguments, client.transports.length], [[4001], [], 2]);
});

test("attempt numbers continue after an expired session", async (t) => {
  const client = await openAcceptedSocket(t);
  client.receiveClose(1006);
  await client.advanceTime(100);
  client.transports[1].receiveWelcome({ session: "next", resumed: false });
  const { roomd_attempt, roomd_session } = getParameters((await requestTransfer(client)).candidate);
  assert.deepEqual([roomd_attempt, roomd_session], ["3", "next"]);
});

test("a backlog on the old connection delays the switch, and loses nothing", async (t) => {
  const { client, old, candidate } = await startTransfer(t);
  candidate.receiveWelcome({ transferred: true });
  candidate.receiveMessages("mlater");
  await client.advanceTime(14_000);
  old.receiveMessages("mlarge", "x");
  assert.deepEqual(listMessages(client), ["large", "later"]);
  assertNoConnectionEvent(client);
});

test("close waits for a candidate's upgrade to fail", async (t) => {
  const { client, old, candidate } = await startTransfer(t);
  client.socket.close(4000, "done");
  candidate.receiveClose(1006);
  assert.deepEqual(old.closeArguments, [4000, "done"]);
});

test("the close event has the application's code if the candidate took the socket", async (t) => {
  const { client, old, candidate } = await startTransfer(t);
  candidate.onopen();
  client.socket.close(4000, "done");
  old.onclose({ code: 1013, reason: "session transferred" });
  assert.deepEqual(client.events.close.map((event) => event.code), [4000]);
});

test("close during an attempt closes both connections with its code, after the upgrade", async (t) => {
  const { client, old, candidate } = await startTransfer(t);
  client.socket.close(4000, "done");
  assert.deepEqual([old.closeArguments, candidate.closeArguments], [undefined, undefined]);
  candidate.onopen();
  assert.deepEqual([old.closeArguments, candidate.closeArguments], [[4000, "done"], [4000, "done"]]);
  old.receiveMessages(encodeRequest(), "x");
  old.receiveClose(4000);
  await client.advanceTime(60_000);
  assert.deepEqual([client.events.close.map((event) => event.code), client.transports.length], [[4000], 2]);
});

for (const pendingMessages of [[], ["edit"]]) {
  test(`close after the rebind completes ${pendingMessages.length} pending sends on the new connection`, async (t) => {
    const { client, old, candidate } = await startTransfer(t);
    const sends = client.send(...pendingMessages);
    candidate.receiveWelcome({ transferred: true });
    client.socket.close(4000, "done");
    old.receiveMessages("x");
    candidate.receiveMessages(`a${sends.length}`);
    assert.deepEqual([await Promise.all(sends), candidate.closeArguments], [sends.map(() => undefined), [4000, "done"]]);
    candidate.receiveClose(4000);
    assert.deepEqual(client.events.close.map((event) => event.code), [4000]);
  });
}

test("an impossible committed count ends the socket", async (t) => {
  const { client, ...transfer } = await startTransfer(t);
  completeTransfer(transfer, { committed: 1 });
  assert.deepEqual([client.events.close.map((event) => event.code), transfer.candidate.closeArguments], [[1002], []]);
});
