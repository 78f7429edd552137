#pragma once

#include "fountain/field.h"

// The dense repair symbols with ids below kCauchyIdBound form a Cauchy matrix: symbol r multiplies source symbol c by
// 1 / (r + c). Any K distinct symbols with such ids decode, and the decoding matrix has a closed form.
namespace ridgeline::fountain {

inline constexpr std::size_t kCauchyIdBound = kFieldSize;

// Requires row.size() <= symbol_id < kCauchyIdBound.
void fill_cauchy_row(std::uint32_t symbol_id, MutableByteView row);

// Writes consecutive rows of source_count coefficients, in linear time. Row i gives source symbol missing_ids[i].
// Column missing_ids[j] of each row applies to the symbol repair_ids[j]; other columns apply to their source symbols.
void fill_cauchy_decoding_rows(std::size_t source_count, SymbolIds missing_ids, SymbolIds repair_ids,
                               std::uint8_t* rows);

}  // namespace ridgeline::fountain
