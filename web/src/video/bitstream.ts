// Annex B byte streams, and the bit fields in their NAL units.

const START_CODE_SIZE = 3;

function findStartCode(data: Uint8Array, offset: number): number {
  for (let index = offset + 2; (index = data.indexOf(1, index)) >= 0; ++index) {
    if (data[index - 1] === 0 && data[index - 2] === 0) return index - 2;
  }
  return data.length;
}

/** Yields views of `data`, without start codes and trailing zero bytes. */
export function* splitNalUnits(data: Uint8Array): Generator<Uint8Array, void> {
  for (let next = findStartCode(data, 0); next < data.length;) {
    const begin = next + START_CODE_SIZE;
    let end = (next = findStartCode(data, begin));
    while (end > begin && data[end - 1] === 0) --end;
    yield data.subarray(begin, end);
  }
}

export function joinNalUnits(units: Uint8Array[]): Uint8Array {
  const startCode = [0, 0, 0, 1];
  const data = new Uint8Array(units.reduce((size, unit) => size + startCode.length + unit.length, 0));
  let offset = 0;
  for (const part of units.flatMap((unit) => [startCode, unit])) {
    data.set(part, offset);
    offset += part.length;
  }
  return data;
}

export function removeEmulationPrevention(unit: Uint8Array): Uint8Array {
  return unit.filter((byte, index) => !(byte === 3 && unit[index - 1] === 0 && unit[index - 2] === 0));
}

/** `bits` is a string of binary digits, to which this adds the stop bit and the emulation prevention bytes. */
export function packNalUnit(bits: string): Uint8Array {
  const bytes: number[] = [];
  for (const digits of `${bits}1`.match(/.{1,8}/g) ?? []) {
    const byte = parseInt(digits.padEnd(8, "0"), 2);
    if (byte <= 3 && bytes.at(-1) === 0 && bytes.at(-2) === 0) bytes.push(3);
    bytes.push(byte);
  }
  return new Uint8Array(bytes);
}

export function formatExpGolomb(value: number): string {
  const digits = (value + 1).toString(2);
  return "0".repeat(digits.length - 1) + digits;
}

/** Reads a parameter set. Throws RangeError at its end. */
export class BitReader {
  private readonly bits: string;
  private offset = 0;

  constructor(unit: Uint8Array) {
    this.bits = Array.from(removeEmulationPrevention(unit), (byte) => byte.toString(2).padStart(8, "0")).join("");
  }

  getConsumedBits(): string {
    return this.bits.slice(0, this.offset);
  }

  readBits(count: number): number {
    this.offset += count;
    if (this.offset > this.bits.length) throw new RangeError(`the NAL unit ends after ${this.bits.length} bits`);
    return parseInt(this.bits.slice(this.offset - count, this.offset), 2);
  }

  readFlag(): boolean {
    return this.readBits(1) === 1;
  }

  readExpGolomb(): number {
    let zeroCount = 0;
    while (!this.readFlag()) ++zeroCount;
    --this.offset;
    return this.readBits(zeroCount + 1) - 1;
  }

  readSignedExpGolomb(): number {
    const code = this.readExpGolomb();
    return code % 2 === 1 ? (code + 1) / 2 : -code / 2;
  }

  skipExpGolombs(count: number): void {
    for (let index = 0; index < count; ++index) this.readExpGolomb();
  }
}
