#pragma once

#include <functional>

#include "fountain/tables.h"
#include "fountain/test_block.h"

namespace ridgeline {

// One block of symbols, and the source symbols that the channel loses.
struct Transfer {
  // Loses loss_ratio * K source symbols, rounded up, at seeded positions.
  Transfer(std::size_t source_count, const TransferOptions& options);

  TestBlock block;
  bool is_block_size_late;
  std::size_t expected_block_size;
  std::vector<std::uint32_t> lost_ids;
  std::vector<std::uint32_t> received_ids;
};

// Each function processes one block. Encoding produces one coded symbol per lost symbol.
struct Workload {
  std::function<void()> encode;
  std::function<void()> decode;
};

// The codec workloads verify their output once, on construction. `transfer` must outlive the result.
Workload make_fountain_workload(const Transfer& transfer);
// Cached encode tables; decoding inverts the K by K matrix, as ISA-L's example does. Requires at most 256 symbols.
Workload make_reed_solomon_workload(const Transfer& transfer);
Workload make_lcrq_workload(const Transfer& transfer);
// `encode` is one ec_encode_data() call on prepared tables. `decode` first copies the K symbols to a reused buffer.
Workload make_kernel_workload(const Transfer& transfer);
// Both functions only copy the K symbols to a reused buffer, which no decoder of transient packets can avoid.
Workload make_copy_workload(const Transfer& transfer);

}  // namespace ridgeline
