import { listPairs, PairList, type PairsInit } from "./pairs.js";

export class Headers extends PairList {
  constructor(init: PairsInit = []) {
    super();
    for (const [name, value] of listPairs(init)) this.append(name, value);
  }

  protected override normalizeName(name: string) {
    return String(name).toLowerCase();
  }

  get(name: string) {
    return this.has(name) ? this.listValues(name).join(", ") : null;
  }

  getSetCookie() {
    return this.listValues("set-cookie");
  }
}
