/** The least time between two tokens that the gateway has not asked for. */
const MIN_REFRESH_INTERVAL_MS = 5000;
/** Timers with a longer delay fire immediately. */
const MAX_DELAY_MS = 2 ** 31 - 1;

export interface Token {
  text: string;
  /** The number of the call that returned it, from 1. */
  callNumber: number;
}

/**
 * Calls the application's token function.
 *
 * The invariant is that a token never replaces one from a later call. Suppose that the issuer is slow to answer call 2,
 * and that call 3 meanwhile returns a token with a new role. Call 2 then also results in that token.
 */
export class TokenSource {
  readonly #getToken: () => string | Promise<string>;
  #callCount = 0;
  #newest?: Token;
  #refreshTimer?: ReturnType<typeof setTimeout>;

  constructor(getToken: () => string | Promise<string>) {
    this.#getToken = getToken;
  }

  get newest(): Token | undefined {
    return this.#newest;
  }

  /** Returns the result of a new call, or of a later one. */
  async fetchToken(): Promise<Token> {
    const callNumber = ++this.#callCount;
    const getToken = this.#getToken;
    const text = await getToken();
    if (!this.#newest || callNumber > this.#newest.callNumber) this.#newest = { text, callNumber };
    return this.#newest;
  }

  /**
   * Calls `refresh` when `token` reaches its claim `exp`, and again until the next call of this method or of `cancelRefresh`.
   * The gateway asks earlier, but its request can wait behind a download. `clockOffsetMs` is its time minus `Date.now()`.
   */
  scheduleRefresh(token: Token, clockOffsetMs: number, refresh: () => void): void {
    this.cancelRefresh();
    const remainingMs = parseExpiryTime(token.text) - clockOffsetMs - Date.now();
    if (!(remainingMs <= MAX_DELAY_MS)) return;
    const repeatRefresh = () => {
      this.scheduleRefresh(token, clockOffsetMs, refresh);
      refresh();
    };
    this.#refreshTimer = setTimeout(repeatRefresh, Math.max(remainingMs, MIN_REFRESH_INTERVAL_MS));
  }

  cancelRefresh(): void {
    clearTimeout(this.#refreshTimer);
  }
}

/** Returns the claim `exp` in milliseconds, or NaN. */
function parseExpiryTime(token: string): number {
  try {
    const claims = atob((token.split(".")[1] ?? "").replaceAll("-", "+").replaceAll("_", "/"));
    return (JSON.parse(claims) as { exp: number }).exp * 1000;
  } catch {
    return NaN; // The gateway refuses such a token.
  }
}
