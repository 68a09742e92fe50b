const MIN_COMPACTION_COUNT = 1024;

/** A FIFO queue. `Array.prototype.shift` takes linear time on a large array. */
export class Queue<Item> {
  #items: (Item | undefined)[] = [];
  #headIndex = 0;

  get length(): number {
    return this.#items.length - this.#headIndex;
  }

  get first(): Item | undefined {
    return this.#items[this.#headIndex];
  }

  get last(): Item | undefined {
    return this.#items.at(-1);
  }

  push(item: Item): void {
    this.#items.push(item);
  }

  shift(): Item | undefined {
    const item = this.first;
    if (item === undefined) return undefined;
    this.#items[this.#headIndex++] = undefined;
    if (this.#headIndex >= MIN_COMPACTION_COUNT && this.#headIndex >= this.length) {
      this.#items = this.#items.slice(this.#headIndex);
      this.#headIndex = 0;
    }
    return item;
  }

  remove(item: Item): void {
    if (item === this.first) {
      this.shift();
      return;
    }
    const index = this.#items.lastIndexOf(item);
    if (index >= 0) this.#items.splice(index, 1);
  }

  toArray(): Item[] {
    return this.#items.slice(this.#headIndex) as Item[];
  }
}
