// Each case has its expected result as JSON, or the name of its error. TestGlobalsMatchNode runs them in a task and in Node.
/* global AbortController, AbortSignal, Headers, Response, TextDecoder, URL, URLSearchParams, atob, btoa, console, crypto, fetch, structuredClone */

const readText = async (response) => (await response).text();
const listFields = (query) => [...new URLSearchParams(query)];

const cases = [
  [() => String(BigInt.asUintN(64, -1n)), "18446744073709551615"],
  [() => [32, 33, 0, "8"].map((bitCount) => String(BigInt.asUintN(bitCount, -1294967296n))), ["3000000000", "7294967296", "0", "0"]],
  [() => BigInt.asUintN(-1, 1n), "RangeError"],
  [() => [new Date(2027, 2, 14, 9).toISOString(), new Date(0).getTimezoneOffset()], ["2027-03-14T09:00:00.000Z", 0]],

  [() => new URLSearchParams("role=viewer").has("role", "admin"), false],
  [() => { const query = new URLSearchParams("c=red&c=blue"); query.delete("c", "red"); return String(query); }, "c=blue"],
  [() => [listFields({ a: "\ud800" }), listFields(1), listFields(new Map([["a", 1]]))], [[["a", "\ufffd"]], [["1", ""]], [["a", "1"]]]],
  [() => listFields([["a"]]), "TypeError"],
  [() => [new URL("http://a/"), new Headers()].map((value) => Object.prototype.toString.call(value)), ["[object URL]", "[object Headers]"]],

  [() => [...new Headers([["Via", "a"], ["set-cookie", "1"], ["via", "b"], ["set-cookie", "2"]])], [["set-cookie", "1"], ["set-cookie", "2"], ["via", "a, b"]]],
  [() => new Headers({ authorization: " Bearer key\n" }).get("authorization"), "Bearer key"],
  [() => new Headers({ a: "b\nc" }), "TypeError"],
  [() => new Headers({ "a b": "c" }), "TypeError"],

  [() => {
    const [controller, calls] = [new AbortController(), []];
    controller.signal.onabort = (event) => calls.push(event.type);
    controller.signal.addEventListener("other", () => calls.push("other"));
    AbortSignal.any([controller.signal]).addEventListener("abort", { handleEvent: ({ target }) => calls.push(target.reason) });
    controller.abort("reason");
    return calls;
  }, ["abort", "reason"]],
  [() => AbortSignal.abort().throwIfAborted(), "AbortError"],

  [() => { const copy = structuredClone(new RangeError("a", { cause: [1] })); return [copy instanceof RangeError, copy.cause]; }, [true, [1]]],
  [() => structuredClone([Object("text"), Object(1), Object.assign([1], { extra: 2 })]).map((copy) => copy.extra ?? copy.valueOf()), ["text", 1, 2]],
  [() => structuredClone(new (class Bytes extends Uint8Array {})(1)).constructor.name, "Uint8Array"],
  [() => { const buffer = new ArrayBuffer(2); return [structuredClone(buffer, { transfer: [buffer] }).byteLength, buffer.byteLength]; }, [2, 0]],
  [() => structuredClone(new WeakMap()), "DataCloneError"],
  [() => structuredClone({ promise: Promise.resolve() }), "DataCloneError"],

  [() => [[0xf0, 0x9f, 0x8e], [0xed, 0xa0, 0x80], [0xe2, 0x41]].map((bytes) => new TextDecoder().decode(Uint8Array.from(bytes))), ["\ufffd", "\ufffd\ufffd\ufffd", "\ufffdA"]],
  [() => new TextDecoder("utf-8", { fatal: true }).decode(Uint8Array.of(0xff)), "TypeError"],
  [() => [atob("/w"), atob("/w =\n="), btoa("\x80\xff")], ["\xff", "\xff", "gP8="]],
  [() => atob("/w="), "InvalidCharacterError"],
  [() => btoa("\u0100"), "InvalidCharacterError"],
  [() => crypto.getRandomValues(new Float64Array(1)), "TypeMismatchError"],
  [() => ["time", "timeLog", "timeEnd", "count", "table", "group", "groupEnd", "dir"].every((name) => typeof console[name] === "function"), true],

  [() => { const bytes = Uint8Array.of(65), response = new Response(bytes); bytes[0] = 66; return response.text(); }, "A"],
  [async () => { const response = new Response("a"); await response.body.getReader().read(); return response.text(); }, "TypeError"],
  [() => Response.json(undefined), "TypeError"],

  [(origin) => readText(fetch(`${origin}/auth0|7/a%2Fb?q=|`)), "GET /auth0|7/a%2Fb?q=|  "],
  [(origin) => readText(fetch(`${origin}/gzip`, { headers: { "accept-encoding": "gzip" } })), "hello"],
  [async (origin) => {
    const reader = (await fetch(`${origin}/stream`)).body.getReader();
    const results = await Promise.all(Array.from({ length: 20 }, () => reader.read()));
    return results.map(({ value }) => new TextDecoder().decode(value)).join("");
  }, "0123456789"],
  ...[[301, "PUT", "PUT /end a key"], [302, "POST", "GET /end  key"], [303, "PUT", "GET /end  key"], [307, "POST", "POST /end a key"]].map(([status, method, text]) => [
    async (origin) => {
      const response = await fetch(`${origin}/redirect?status=${status}&to=/end`, { method, body: "a", headers: { authorization: "key" } });
      return [await response.text(), response.redirected, response.url.slice(origin.length)];
    },
    [text, true, "/end"],
  ]),
  [(origin, otherOrigin) => readText(fetch(`${origin}/redirect?status=307&to=${otherOrigin}/end`, { headers: { authorization: "key" } })), "GET /end  "],
  [(origin) => fetch(`${origin}/redirect?status=302&to=/end`, { redirect: "error" }), "TypeError"],
];

/** Returns a line for each unexpected result. */
export async function listMismatches(...origins) {
  let mismatches = "";
  for (const [run, expected] of cases) {
    const actual = await Promise.resolve().then(() => run(...origins)).catch((error) => error.name);
    if (JSON.stringify(actual) !== JSON.stringify(expected)) mismatches += `${run}: ${JSON.stringify(actual)}, expected ${JSON.stringify(expected)}\n`;
  }
  return mismatches;
}
