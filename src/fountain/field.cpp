#include "fountain/field.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <array>
#include <bit>
#include <boost/align/align_up.hpp>
#include <cstring>
#include <numeric>

#include "fountain/gfni_kernel.h"

namespace ridgeline::fountain {
namespace {

constexpr std::size_t kMaxTableSize = 32;
// The number of outputs of ISA-L's widest kernel.
constexpr std::size_t kKernelRowCount = 6;

// ISA-L's multiplication table for every field element. Copying from it is several times faster than ec_init_tables().
class TableCache {
 public:
  TableCache() {
    std::array<std::uint8_t, kFieldSize> elements{};
    std::iota(elements.begin(), elements.end(), 0);
    ec_init_tables(kFieldSize, 1, elements.data(), tables_.data());
    // ISA-L does not export the table size: 8 bytes for its GFNI kernels, otherwise 32.
    const auto last_written = std::find_if(tables_.rbegin(), tables_.rend(), [](auto byte) { return byte != 0; });
    table_size_ = std::bit_ceil(static_cast<std::size_t>(tables_.rend() - last_written)) / kFieldSize;
    RIDGELINE_CHECK(table_size_ == kGfniTableSize || table_size_ == kMaxTableSize);
  }

  // Writes one table per coefficient to `output`, and returns the end of the written range.
  std::uint8_t* copy_tables(ByteView coefficients, std::uint8_t* output) const {
    return table_size_ == kGfniTableSize ? copy_fixed_size_tables<kGfniTableSize>(coefficients, output)
                                         : copy_fixed_size_tables<kMaxTableSize>(coefficients, output);
  }

 private:
  static constexpr std::size_t kGfniTableSize = 8;

  template <std::size_t kTableSize>
  std::uint8_t* copy_fixed_size_tables(ByteView coefficients, std::uint8_t* output) const {
    for (const std::uint8_t coefficient : coefficients) {
      std::memcpy(output, &tables_[coefficient * kTableSize], kTableSize);
      output += kTableSize;
    }
    return output;
  }

  alignas(kMaxTableSize) std::array<std::uint8_t, kFieldSize * kMaxTableSize> tables_{};
  std::size_t table_size_;
};

const TableCache& get_table_cache() {
  static const TableCache cache;
  return cache;
}

// Uninitialized space for tables, aligned so that no table spans two cache lines.
class TableBuffer {
 public:
  explicit TableBuffer(std::size_t table_count)
      : bytes_((table_count + 1) * kMaxTableSize, boost::container::default_init) {}
  std::uint8_t* data() { return static_cast<std::uint8_t*>(boost::alignment::align_up(bytes_.data(), kMaxTableSize)); }

 private:
  ScratchVector<std::uint8_t, 1024 * kMaxTableSize> bytes_;
};

// ISA-L's prototypes have no const qualifiers. It writes neither to the inputs nor to the pointer arrays.
std::uint8_t** remove_const(const std::uint8_t* const* pointers) { return const_cast<std::uint8_t**>(pointers); }

}  // namespace

void multiply_matrix(InputVectors rows, InputVectors inputs, OutputVectors outputs, std::size_t vector_size) {
#ifdef __x86_64__
  if (is_gfni_kernel_usable(vector_size)) return multiply_matrix_with_gfni(rows, inputs, outputs, vector_size);
#endif
  multiply_matrix_with_isal(rows, inputs, outputs, vector_size);
}

void multiply_matrix_with_isal(InputVectors rows, InputVectors inputs, OutputVectors outputs, std::size_t vector_size) {
  const TableCache& cache = get_table_cache();
  TableBuffer tables(std::min(rows.size(), kKernelRowCount) * inputs.size());
  for (std::size_t first_row = 0; first_row < rows.size(); first_row += kKernelRowCount) {
    const std::size_t row_count = std::min(rows.size() - first_row, kKernelRowCount);
    std::uint8_t* tables_end = tables.data();
    for (const std::uint8_t* row : rows.subspan(first_row, row_count)) {
      tables_end = cache.copy_tables({row, inputs.size()}, tables_end);
    }
    ec_encode_data(static_cast<int>(vector_size), static_cast<int>(inputs.size()), static_cast<int>(row_count),
                   tables.data(), remove_const(inputs.data()), remove_const(&outputs[first_row]));
  }
}

void combine_vectors(ByteView coefficients, InputVectors inputs, MutableByteView output) {
  multiply_matrix(std::array{coefficients.data()}, inputs, std::array{output.data()}, output.size());
}

void add_combination(ByteView coefficients, InputVectors inputs, MutableByteView output) {
  // The kernel reads all its inputs in parallel; more than this many exceed the prefetcher and the TLB.
  constexpr std::size_t kGroupSize = 16;
  ScratchVector<std::uint8_t> group_sum(output.size(), boost::container::default_init);
  for (std::size_t first = 0; first < inputs.size(); first += kGroupSize) {
    const std::size_t count = std::min(kGroupSize, inputs.size() - first);
    combine_vectors(coefficients.subspan(first, count), inputs.subspan(first, count),
                    {group_sum.data(), output.size()});
    add_multiples(std::array<std::uint8_t, 1>{1}, make_span(group_sum), std::array{output.data()});
  }
}

void add_multiples(ByteView factors, ByteView input, OutputVectors outputs) {
  if (outputs.empty()) return;
  TableBuffer tables(factors.size());
  get_table_cache().copy_tables(factors, tables.data());
  ec_encode_data_update(static_cast<int>(input.size()), 1, static_cast<int>(outputs.size()), 0, tables.data(),
                        const_cast<std::uint8_t*>(input.data()), remove_const(outputs.data()));
}

}  // namespace ridgeline::fountain
