// The sequence parameter set of ITU-T H.264, sections 7.3.2.1.1 and E.1.1.
import { BitReader, formatExpGolomb, joinNalUnits, packNalUnit, splitNalUnits } from "./bitstream";

export const MAX_DPB_FRAME_COUNT = 16;
const IDR_TYPE = 5;
const SPS_TYPE = 7;
const PROFILES_WITH_CHROMA_FORMAT = [44, 83, 86, 100, 110, 118, 122, 128, 134, 135, 138, 139, 244];
const CHROMA_FORMAT_444 = 3;
const EXTENDED_SAR = 255;
/** vui_parameters_present_flag, and the eight flags that precede bitstream_restriction_flag. */
const EMPTY_VUI_BITS = "100000000";
/** Vectors may cross picture boundaries, sizes have no limit, and vector lengths have the greatest valid one. */
const UNRESTRICTED_BITS = `1${[0, 0, 15, 15].map(formatExpGolomb).join("")}`;

export const isH264Sps = (unit: Uint8Array): boolean => ((unit[0] ?? 0) & 31) === SPS_TYPE;

export function hasH264Sps(accessUnit: Uint8Array): boolean {
  for (const unit of splitNalUnits(accessUnit)) if (isH264Sps(unit)) return true;
  return false;
}

export function isH264Idr(accessUnit: Uint8Array): boolean {
  return [...splitNalUnits(accessUnit)].some((unit) => ((unit[0] ?? 0) & 31) === IDR_TYPE);
}

function skipScalingLists(reader: BitReader, listCount: number): void {
  for (let list = 0; list < listCount; ++list) {
    if (!reader.readFlag()) continue;
    for (let index = 0, scale = 8; index < (list < 6 ? 16 : 64) && scale !== 0; ++index) {
      scale = (scale + reader.readSignedExpGolomb() + 256) % 256;
    }
  }
}

/** Reads up to vui_parameters_present_flag, and returns max_num_ref_frames. */
function readSequenceFields(reader: BitReader): number {
  reader.readBits(8); // The NAL unit header.
  const profile = reader.readBits(8);
  reader.readBits(16); // Constraints and level.
  reader.skipExpGolombs(1); // seq_parameter_set_id
  if (PROFILES_WITH_CHROMA_FORMAT.includes(profile)) {
    const is444 = reader.readExpGolomb() === CHROMA_FORMAT_444;
    if (is444) reader.readFlag(); // separate_colour_plane_flag
    reader.skipExpGolombs(2); // Bit depths.
    reader.readFlag(); // qpprime_y_zero_transform_bypass_flag
    if (reader.readFlag()) skipScalingLists(reader, is444 ? 12 : 8);
  }
  reader.skipExpGolombs(1); // log2_max_frame_num_minus4
  const orderCountType = reader.readExpGolomb();
  if (orderCountType === 0) reader.skipExpGolombs(1);
  if (orderCountType === 1) {
    reader.readFlag();
    reader.skipExpGolombs(2);
    reader.skipExpGolombs(reader.readExpGolomb());
  }
  const referenceCount = reader.readExpGolomb();
  reader.readFlag(); // gaps_in_frame_num_value_allowed_flag
  reader.skipExpGolombs(2); // Width and height.
  if (!reader.readFlag()) reader.readFlag(); // Interlacing.
  reader.readFlag(); // direct_8x8_inference_flag
  if (reader.readFlag()) reader.skipExpGolombs(4); // Cropping.
  return referenceCount;
}

/** Returns whether the HRD parameters are present. */
function skipHrdParameters(reader: BitReader): boolean {
  if (!reader.readFlag()) return false;
  const bufferCount = reader.readExpGolomb() + 1;
  reader.readBits(8);
  for (let index = 0; index < bufferCount; ++index) {
    reader.skipExpGolombs(2);
    reader.readFlag();
  }
  reader.readBits(20);
  return true;
}

/** Reads up to bitstream_restriction_flag. */
function skipVuiFields(reader: BitReader): void {
  if (reader.readFlag() && reader.readBits(8) === EXTENDED_SAR) reader.readBits(32);
  if (reader.readFlag()) reader.readFlag(); // Overscan.
  if (reader.readFlag()) {
    reader.readBits(4); // Video format and range.
    if (reader.readFlag()) reader.readBits(24); // Colour description.
  }
  if (reader.readFlag()) reader.skipExpGolombs(2); // Chroma location.
  if (reader.readFlag()) reader.readBits(65); // Timing.
  if ([skipHrdParameters(reader), skipHrdParameters(reader)].includes(true)) reader.readFlag();
  reader.readFlag(); // pic_struct_present_flag
}

function restrictSps(sps: Uint8Array, reorderDepth: number): { sps: Uint8Array; reorderDepth: number } {
  const reader = new BitReader(sps);
  const referenceCount = readSequenceFields(reader);
  let prefix = reader.getConsumedBits() + EMPTY_VUI_BITS;
  if (reader.readFlag()) {
    skipVuiFields(reader);
    prefix = reader.getConsumedBits();
    if (reader.readFlag()) {
      reader.readFlag();
      reader.skipExpGolombs(4);
      return { sps, reorderDepth: reader.readExpGolomb() };
    }
  }
  const bufferCount = Math.min(referenceCount + reorderDepth, MAX_DPB_FRAME_COUNT);
  const restriction = `1${UNRESTRICTED_BITS}${formatExpGolomb(reorderDepth)}${formatExpGolomb(bufferCount)}`;
  return { sps: packNalUnit(prefix + restriction), reorderDepth };
}

/**
 * Without max_num_reorder_frames in the SPS, a hardware decoder fills its whole picture buffer before it outputs a
 * picture. Returns a copy of `accessUnit` in which each SPS without that field has `reorderDepth`, and the depth that
 * the result declares. An SPS that cannot be parsed is left for the decoder to judge.
 */
export function declareReorderDepth(
  accessUnit: Uint8Array,
  reorderDepth: number,
): { data: Uint8Array; reorderDepth: number } {
  let declaredDepth = reorderDepth;
  const units = Array.from(splitNalUnits(accessUnit), (unit) => {
    if (!isH264Sps(unit)) return unit;
    try {
      const result = restrictSps(unit, reorderDepth);
      declaredDepth = Math.max(declaredDepth, result.reorderDepth);
      return result.sps;
    } catch (error) {
      if (error instanceof RangeError) return unit;
      throw error;
    }
  });
  return { data: joinNalUnits(units), reorderDepth: declaredDepth };
}
