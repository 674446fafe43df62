/** A FIFO queue with amortized constant-time operations. `Array.shift` takes linear time on a large array. */
export class Queue<Item> {
  /** The oldest items, in reverse order. */
  #front: Item[] = [];
  #back: Item[] = [];

  get length(): number {
    return this.#front.length + this.#back.length;
  }

  pushBack(item: Item): void {
    this.#back.push(item);
  }

  pushFront(item: Item): void {
    this.#front.push(item);
  }

  popFront(): Item | undefined {
    if (this.#front.length === 0) [this.#front, this.#back] = [this.#back.reverse(), this.#front];
    return this.#front.pop();
  }

  /** Empties the queue and returns its items, oldest first. */
  takeAll(): Item[] {
    return this.#front.splice(0).reverse().concat(this.#back.splice(0));
  }
}
