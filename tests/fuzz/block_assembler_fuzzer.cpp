// The symbols of live blocks, mutated on their way to the gateway's assembler.
#include "camera/outgoing_block.h"
#include "fuzz/support.h"
#include "gateway/radio/block_assembler.h"

namespace ridgeline {

void run_fuzz_input(ByteView input) {
  constexpr std::uint32_t kBlockCount = 3;
  constexpr std::uint16_t kFrameCount = 4;
  Mutator mutator(input);
  BlockAssembler assembler(0);
  BlockAssembler::Events events;
  for (std::uint32_t sequence = 0; sequence < kBlockCount; ++sequence) {
    const auto sink = [&](const Symbol& symbol) {
      Bytes payload = encode_symbol(symbol);
      mutator.mutate_item(sequence, payload);
      if (const auto mutated = decode_symbol(payload))
        assembler.add_symbol({kFuzzStartTime, false, true}, *mutated, events);
    };
    OutgoingBlock block({{}, {BootId{1}, sequence}, {.id = {1, sequence}}, 0, 0}, {.symbol_size = 64}, kFuzzStartTime);
    for (std::uint16_t count = 1; count <= kFrameCount; ++count) {
      block.append_segment({Bytes(50, 1), count, count * 40ms, 0ms, count == kFrameCount}, 0,
                           {.is_flushed = sequence % 2 == 0});
      block.send_due_symbols(kFuzzStartTime, false, sink);
    }
    block.send_repair_symbols(3, sink);
  }
  assembler.sweep_assemblies(kFuzzStartTime + BlockAssembler::kOverdueDelay, events);
  assembler.sweep_assemblies(kFuzzStartTime + BlockAssembler::kAssemblyLifetime, events);
  RIDGELINE_CHECK(assembler.get_memory_bytes() == 0);
  const auto decoded_count = std::ranges::count_if(
      events, [](const auto& event) { return std::holds_alternative<BlockAssembler::DecodedBlock>(event); });
  RIDGELINE_CHECK(mutator.has_edits() || decoded_count == kBlockCount);
}

}  // namespace ridgeline
