import { removeEmulationPrevention, splitNalUnits } from "./bitstream";
import type { Frame } from "./frames";
import { isH264Sps } from "./h264_sps";

const H265_SPS_TYPE = 33;
/** Covers the NAL unit header and the H.265 general profile, tier and level. */
const SPS_PREFIX_BYTES = 15;

const isH265Sps = (unit: Uint8Array): boolean => (unit[0] ?? 0) >> 1 === H265_SPS_TYPE;

/** Returns the first SPS_PREFIX_BYTES of the first matching NAL unit, without emulation prevention bytes. */
function readNalPrefix(data: Uint8Array, isMatch: (unit: Uint8Array) => boolean): DataView | null {
  for (const unit of splitNalUnits(data)) {
    if (!isMatch(unit)) continue;
    const prefix = new Uint8Array(SPS_PREFIX_BYTES);
    prefix.set(removeEmulationPrevention(unit).subarray(0, SPS_PREFIX_BYTES));
    return new DataView(prefix.buffer);
  }
  return null;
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
    const sps = readNalPrefix(keyframe.data, isH264Sps);
    return sps && `avc1.${(sps.getUint32(0) & 0xffffff).toString(16).padStart(6, "0")}`;
  }
  const sps = keyframe.codec === "H.265" ? readNalPrefix(keyframe.data, isH265Sps) : null;
  return sps && formatH265String(sps);
}
