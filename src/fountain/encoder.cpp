#include <algorithm>

#include "fountain/code.h"
#include "fountain/coefficients.h"
#include "fountain/field.h"

namespace ridgeline {
namespace fountain {
namespace {

void encode_coded_symbols(InputVectors sources, std::size_t symbol_size, std::uint32_t symbol_id,
                          MutableByteView output) {
  ScratchVector<std::uint8_t, kMaxBatchRowCount * 256> matrix(kMaxBatchRowCount * sources.size(),
                                                              boost::container::default_init);
  ScratchVector<const std::uint8_t*, kMaxBatchRowCount> batch_rows;
  ScratchVector<std::uint8_t*, kMaxBatchRowCount> batch_outputs;
  const auto flush_batch = [&] {
    multiply_matrix(make_span(batch_rows), sources, make_span(batch_outputs), symbol_size);
    batch_rows.clear();
    batch_outputs.clear();
  };
  for (std::size_t offset = 0; offset < output.size(); offset += symbol_size, ++symbol_id) {
    const MutableByteView row(&matrix[batch_rows.size() * sources.size()], sources.size());
    generate_coefficients(symbol_id, row);
    batch_rows.push_back(row.data());
    batch_outputs.push_back(&output[offset]);
    if (batch_rows.size() == kMaxBatchRowCount) flush_batch();
  }
  flush_batch();
}

}  // namespace
}  // namespace fountain

void encode_symbols(ByteView block, std::size_t symbol_size, std::uint32_t first_symbol_id, MutableByteView output) {
  RIDGELINE_CHECK(symbol_size >= 1 && symbol_size <= kMaxSymbolSize);
  const std::size_t source_count = count_source_symbols(block.size(), symbol_size);
  const std::size_t symbol_count = output.size() / symbol_size;
  RIDGELINE_CHECK(source_count >= 1 && source_count <= kMaxSourceSymbolCount);
  RIDGELINE_CHECK(first_symbol_id + symbol_count <= kMaxSymbolId + 1);
  output = output.first(symbol_count * symbol_size);

  if (first_symbol_id < source_count) {
    const std::size_t copied_size = std::min(output.size(), (source_count - first_symbol_id) * symbol_size);
    const ByteView remainder = block.subspan(first_symbol_id * symbol_size);
    fountain::copy_padded(remainder.first(std::min(remainder.size(), copied_size)), output.first(copied_size));
    output = output.subspan(copied_size);
    first_symbol_id = source_count;
  }
  if (output.empty()) return;

  fountain::ScratchVector<const std::uint8_t*> sources(source_count, boost::container::default_init);
  for (std::size_t index = 0; index < source_count; ++index) sources[index] = &block[index * symbol_size];
  fountain::ScratchVector<std::uint8_t, 1500> padded_symbol;
  if (const std::size_t tail_size = block.size() % symbol_size; tail_size != 0) {
    padded_symbol.resize(symbol_size, boost::container::default_init);
    fountain::copy_padded(block.last(tail_size), {padded_symbol.data(), symbol_size});
    sources.back() = padded_symbol.data();
  }
  fountain::encode_coded_symbols(fountain::make_span(sources), symbol_size, first_symbol_id, output);
}

}  // namespace ridgeline
