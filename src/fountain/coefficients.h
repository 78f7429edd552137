#pragma once

#include "fountain/code.h"

namespace ridgeline::fountain {

// Writes the K = row.size() coefficients by which symbol `symbol_id` combines the source symbols, and returns how many
// are non-zero (the degree). The output is part of the wire format; docs/fountain-code.md specifies it.
std::size_t generate_coefficients(CodeKind kind, std::uint32_t symbol_id, MutableByteView row);

}  // namespace ridgeline::fountain
