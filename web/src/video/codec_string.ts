import type { Frame } from "./frames";

const H264_SPS_TYPE = 7;
const H265_SPS_TYPE = 33;
/** Covers the NAL unit header and the H.265 general profile, tier and level. */
const SPS_PREFIX_BYTES = 15;

/** Returns the first SPS_PREFIX_BYTES of the first matching NAL unit, without emulation prevention bytes. */
function readNalPrefix(data: Uint8Array, isMatch: (headerByte: number) => boolean): DataView | null {
  const start = data.findIndex(
    (byte, index) => data[index - 1] === 1 && data[index - 2] === 0 && data[index - 3] === 0 && isMatch(byte),
  );
  if (start < 0) return null;
  const prefix = new Uint8Array(SPS_PREFIX_BYTES);
  prefix.set(
    data
      .subarray(start, start + 2 * SPS_PREFIX_BYTES)
      .filter((byte, index, bytes) => !(byte === 3 && bytes[index - 1] === 0 && bytes[index - 2] === 0))
      .subarray(0, SPS_PREFIX_BYTES),
  );
  return new DataView(prefix.buffer);
}

function reverseBits(value: number): number {
  let result = 0;
  for (let bit = 0; bit < 32; ++bit) result = result * 2 + ((value >>> bit) & 1);
  return result;
}

/** ISO/IEC 14496-15, annex E. */
function formatH265String(sps: DataView): string {
  const profileByte = sps.getUint8(3);
  const profile = `${["", "A", "B", "C"][profileByte >> 6] ?? ""}${profileByte & 31}`;
  const level = `${profileByte & 32 ? "H" : "L"}${sps.getUint8(14)}`;
  return ["hev1", profile, reverseBits(sps.getUint32(4)).toString(16), level, sps.getUint8(8).toString(16)].join(".");
}

/** Returns the WebCodecs codec string, or null if `keyframe` has no SPS. */
export function findCodecString(keyframe: Frame): string | null {
  if (keyframe.codec === "H.264") {
    const sps = readNalPrefix(keyframe.data, (byte) => (byte & 31) === H264_SPS_TYPE);
    return sps && `avc1.${(sps.getUint32(0) & 0xffffff).toString(16).padStart(6, "0")}`;
  }
  const sps = keyframe.codec === "H.265" ? readNalPrefix(keyframe.data, (byte) => byte >> 1 === H265_SPS_TYPE) : null;
  return sps && formatH265String(sps);
}
