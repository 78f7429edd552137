/** `base` with some values replaced, without a copy of it. */
export class OverlayMap<Key, Value> implements ReadonlyMap<Key, Value> {
  constructor(
    private readonly base: ReadonlyMap<Key, Value>,
    private readonly replacements: ReadonlyMap<Key, Value>,
  ) {}

  get size(): number {
    return this.base.size;
  }

  get(key: Key): Value | undefined {
    return this.replacements.get(key) ?? this.base.get(key);
  }

  has(key: Key): boolean {
    return this.base.has(key);
  }

  keys(): MapIterator<Key> {
    return this.base.keys();
  }

  *entries(): MapIterator<[Key, Value]> {
    for (const [key, value] of this.base) yield [key, this.replacements.get(key) ?? value];
  }

  *values(): MapIterator<Value> {
    for (const [key, value] of this.base) yield this.replacements.get(key) ?? value;
  }

  [Symbol.iterator](): MapIterator<[Key, Value]> {
    return this.entries();
  }

  forEach(callback: (value: Value, key: Key, map: ReadonlyMap<Key, Value>) => void): void {
    for (const [key, value] of this) callback(value, key, this);
  }
}
