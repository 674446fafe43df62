import { native, type Pair } from "../native.js";
import { listPairs, PairList, type PairsInit } from "./pairs.js";

const decodeEscapes = (escapes: string) => native.decodeText(Uint8Array.from(escapes.slice(1).split("%"), (digits) => parseInt(digits, 16)));
const decodeComponent = (text: string) => text.replaceAll("+", " ").replace(/(%[0-9a-f]{2})+/gi, decodeEscapes);

const encodeCharacters = (text: string) => Array.from(native.encodeText(text), (byte) => "%" + byte.toString(16).toUpperCase().padStart(2, "0")).join("");
const encodeComponent = (text: string) => text.replace(/[^\w*\-. ]+/g, encodeCharacters).replaceAll(" ", "+");

function parseQuery(query: string): Pair[] {
  const fields = query.replace(/^\?/, "").split("&");
  return fields.filter(Boolean).map((field) => {
    const [name = "", ...rest] = field.split("=");
    return [decodeComponent(name), decodeComponent(rest.join("="))];
  });
}

export class URLSearchParams extends PairList {
  /** The URL whose query this is. */
  #url: URL | undefined;

  constructor(init: string | PairsInit | null = "") {
    super();
    if (typeof init !== "object") this.pairs = parseQuery(this.normalizeValue(init));
    else for (const [name, value] of listPairs(init ?? [])) this.append(name, value);
  }

  protected override normalizeName(name: string) {
    return this.normalizeValue(name);
  }

  protected override normalizeValue(value: string) {
    return (String(value) as string & { toWellFormed(): string }).toWellFormed();
  }

  override has(name: string, value?: string) {
    return value === undefined ? super.has(name) : this.listValues(name).includes(this.normalizeValue(value));
  }

  override delete(name: string, value?: string) {
    if (value === undefined) return super.delete(name);
    this.replacePairs(this.pairs.filter((pair) => pair[0] !== this.normalizeName(name) || pair[1] !== this.normalizeValue(value)));
  }

  static readQuery(params: URLSearchParams, url: URL) {
    params.#url = url;
    params.pairs = parseQuery(url.search);
    return params;
  }

  protected override replacePairs(pairs: Pair[]) {
    this.pairs = pairs;
    if (this.#url) this.#url.search = this.toString();
  }

  get size() {
    return this.pairs.length;
  }

  get(name: string) {
    return this.listValues(name)[0] ?? null;
  }

  getAll(name: string) {
    return this.listValues(name);
  }

  sort() {
    this.replacePairs(this.pairs.toSorted(([a], [b]) => Number(a > b) - Number(a < b)));
  }

  override toString() {
    return this.pairs.map((pair) => pair.map(encodeComponent).join("=")).join("&");
  }
}

/** In the order of the result of parseURL. */
const propertyNames = ["href", "protocol", "username", "password", "host", "hostname", "port", "pathname", "search", "hash"];

export class URL {
  declare href: string;
  declare protocol: string;
  declare host: string;
  declare search: string;
  #values: string[] = [];
  #searchParams: URLSearchParams | undefined;

  static {
    propertyNames.forEach((name, index) =>
      Object.defineProperty(URL.prototype, name, {
        get(this: URL) {
          return this.#values[index];
        },
        set(this: URL, value: unknown) {
          if (name === "href") this.#parseUrl(String(value));
          else this.#parseUrl(this.href, undefined, name, String(value));
        },
      }),
    );
  }

  constructor(url: string | URL, base?: string | URL) {
    this.#parseUrl(String(url), base?.toString());
  }

  static canParse(url: string | URL, base?: string | URL) {
    return native.parseURL(String(url), base?.toString()) !== undefined;
  }

  static parse(url: string | URL, base?: string | URL) {
    return URL.canParse(url, base) ? new URL(url, base) : null;
  }

  #parseUrl(...args: Parameters<typeof native.parseURL>) {
    const values = native.parseURL(...args);
    if (!values) throw new TypeError(`Invalid URL: ${args[0]}`);
    this.#values = values;
    if (this.#searchParams) URLSearchParams.readQuery(this.#searchParams, this);
  }

  get origin() {
    return /^(https?|wss?|ftp):$/.test(this.protocol) ? `${this.protocol}//${this.host}` : "null";
  }

  get searchParams() {
    return (this.#searchParams ??= URLSearchParams.readQuery(new URLSearchParams(), this));
  }

  toString() {
    return this.href;
  }

  toJSON() {
    return this.href;
  }
}
