#pragma once

#include "fountain/code.h"

namespace ridgeline::fountain {

// Writes the K = row.size() coefficients by which symbol `symbol_id` combines the source symbols. The output is part of
// the wire format; docs/camera-protocol.md specifies it.
void generate_coefficients(std::uint32_t symbol_id, MutableByteView row);

}  // namespace ridgeline::fountain
