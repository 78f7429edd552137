#include <algorithm>
#include <bit>
#include <map>

#include "fountain/cauchy.h"
#include "fountain/code.h"
#include "fountain/elimination.h"

namespace ridgeline {

using boost::container::default_init;
using fountain::copy_padded;
using fountain::make_span;
using fountain::ScratchVector;
using fountain::SymbolIds;

// Copies each source symbol to its offset in the block, and holds coded symbols apart. Once the symbols have rank K,
// one matrix multiplication writes the missing source symbols.
class FountainDecoder::Implementation {
 public:
  Implementation(std::size_t symbol_size, std::size_t expected_block_size)
      :  // With 0, no symbol is valid.
        symbol_size_(symbol_size <= kMaxSymbolSize ? symbol_size : 0),
        source_id_bound_(symbol_size_ != 0 ? kMaxSourceSymbolCount : 0) {
    block_.reserve(std::min(expected_block_size + expected_block_size / 4, kMaxReservedCount * symbol_size_));
  }

  bool add_symbol(std::uint32_t symbol_id, std::size_t block_size, ByteView symbol) {
    if (is_decoded_ || !is_valid_symbol(symbol_id, block_size, symbol)) return is_decoded_;
    if (block_size != 0 && block_size_ == 0) {
      set_block_size(block_size);
      if (symbol_count_ == source_count_) return try_to_solve();
    }
    if (!insert_symbol_id(symbol_id)) return false;
    ++symbol_count_;
    if (symbol_id >= source_id_bound_ || elimination_) {
      hold_symbol(symbol_id, symbol);
    } else if (is_near(symbol_id)) {
      store_source_symbol(symbol_id, symbol);
    } else {
      distant_symbols_.emplace(symbol_id, Bytes(symbol.begin(), symbol.end()));
    }
    while (!distant_symbols_.empty() && is_near(distant_symbols_.begin()->first)) {
      const auto node = distant_symbols_.extract(distant_symbols_.begin());
      store_source_symbol(node.key(), node.mapped());
    }
    return symbol_count_ == source_count_ && try_to_solve();
  }

  ByteView get_source_prefix() {
    while (!elimination_ && prefix_count_ * symbol_size_ < block_.size() &&
           (received_ids_[prefix_count_ / 64] >> prefix_count_ % 64 & 1) != 0) {
      ++prefix_count_;
    }
    return ByteView(block_).first(prefix_count_ * symbol_size_);
  }

  [[nodiscard]] std::size_t get_memory_bytes() const {
    return block_.size() + (held_batches_.size() * kBatchSize + distant_symbols_.size()) * symbol_size_;
  }

  Bytes take_block() {
    RIDGELINE_CHECK(is_decoded_ && block_size_ != 0);
    block_.resize(source_count_ * symbol_size_);
    if (elimination_) {
      compute_missing_symbols(elimination_->get_pivot_columns(), elimination_->get_rows(),
                              elimination_->get_row_size());
    } else if (!held_ids_.empty()) {
      solve_cauchy_system();
    }
    block_.resize(std::exchange(block_size_, 0));
    return std::move(block_);
  }

 private:
  using IdVector = ScratchVector<std::uint16_t, 32>;

  // Bounds the address space that is reserved before the symbols arrive.
  static constexpr std::size_t kMaxReservedCount = 256;
  static constexpr std::size_t kMaxInitialGap = 32;
  // Held symbols per allocation. A single growing buffer would copy them again whenever it doubles.
  static constexpr std::size_t kBatchSize = 16;

  MutableByteView get_held_symbol(std::size_t index) {
    return {&held_batches_[index / kBatchSize][index % kBatchSize * symbol_size_], symbol_size_};
  }

  [[nodiscard]] bool is_valid_symbol(std::uint32_t symbol_id, std::size_t block_size, ByteView symbol) const {
    if (symbol.size() > symbol_size_ || symbol_id > kMaxSymbolId) return false;
    if (block_size == 0) return symbol_id < source_id_bound_;
    if (block_size_ != 0) return block_size == block_size_;
    return block_size <= kMaxSourceSymbolCount * symbol_size_ &&
           find_id_bound() * symbol_size_ < block_size + symbol_size_;
  }

  // Returns the highest received id plus 1, or 0.
  [[nodiscard]] std::size_t find_id_bound() const {
    return 64 * received_ids_.size() - std::countl_zero(received_ids_.back());
  }

  // Returns false if `symbol_id` is a duplicate.
  bool insert_symbol_id(std::uint32_t symbol_id) {
    if (symbol_id / 64 >= received_ids_.size()) received_ids_.resize(symbol_id / 64 + 1);
    std::uint64_t& word = received_ids_[symbol_id / 64];
    const std::uint64_t mask = std::uint64_t{1} << symbol_id % 64;
    return (std::exchange(word, word | mask) & mask) == 0;
  }

  // Whether storing this source symbol zero-fills no more than the symbols so far justify. True for all from the K-th
  // on.
  [[nodiscard]] bool is_near(std::size_t symbol_id) const { return symbol_id < kMaxInitialGap + 2 * symbol_count_; }

  void set_block_size(std::size_t block_size) {
    block_size_ = block_size;
    source_count_ = count_source_symbols(block_size, symbol_size_);
    source_id_bound_ = source_count_;
    block_.reserve(std::min(source_count_, kMaxReservedCount) * symbol_size_);
  }

  // Symbols that arrive in order are appended, so only the gaps between them are ever zero-filled. Flattening
  // reduces insert() to its case of an append.
  [[gnu::flatten]] void store_source_symbol(std::size_t symbol_id, ByteView symbol) {
    const std::size_t offset = symbol_id * symbol_size_;
    if (offset < block_.size()) return copy_padded(symbol, {&block_[offset], symbol_size_});
    if (offset > block_.size()) block_.resize(offset);
    block_.insert(block_.end(), symbol.begin(), symbol.end());
    if (symbol.size() < symbol_size_) block_.resize(offset + symbol_size_);
  }

  void hold_symbol(std::uint32_t symbol_id, ByteView symbol) {
    if (held_ids_.size() == kBatchSize * held_batches_.size()) {
      held_batches_.push_back(std::make_unique_for_overwrite<std::uint8_t[]>(kBatchSize * symbol_size_));
    }
    copy_padded(symbol, get_held_symbol(held_ids_.size()));
    held_ids_.push_back(symbol_id);
  }

  // Called at K symbols and no earlier, since source symbols that arrive meanwhile reduce the work.
  bool try_to_solve() { return is_decoded_ = held_ids_.empty() || is_cauchy_system() || eliminate_held_symbols(); }

  // Requires K symbols, of which at least one is held.
  [[nodiscard]] IdVector find_missing_ids() const {
    IdVector ids(held_ids_.size(), default_init);
    auto id = ids.begin();
    for (std::size_t word_index = 0; id != ids.end(); ++word_index) {
      for (std::uint64_t bits = ~received_ids_[word_index]; bits != 0 && id != ids.end(); bits &= bits - 1) {
        *id++ = 64 * word_index + std::countr_zero(bits);
      }
    }
    return ids;
  }

  [[nodiscard]] bool is_cauchy_system() const { return find_id_bound() <= fountain::kCauchyIdBound; }

  void solve_cauchy_system() {
    const IdVector missing_ids = find_missing_ids();
    // K + missing_ids.size() <= kCauchyIdBound, which bounds their product.
    std::array<std::uint8_t, fountain::kCauchyIdBound * fountain::kCauchyIdBound / 4> rows;
    fountain::fill_cauchy_decoding_rows(source_count_, make_span(missing_ids), make_span(held_ids_), rows.data());
    compute_missing_symbols(make_span(missing_ids), rows.data(), source_count_);
  }

  // Discards the held symbols that are linearly dependent. Returns whether the rank is K.
  bool eliminate_held_symbols() {
    if (!elimination_) {
      elimination_ = std::make_unique<fountain::Elimination>(source_count_, make_span(find_missing_ids()));
    }
    std::size_t pivot_count = elimination_->get_pivot_columns().size();
    for (std::size_t index = pivot_count; index < held_ids_.size(); ++index) {
      if (!elimination_->add_symbol(held_ids_[index])) continue;
      if (pivot_count != index) copy_padded(get_held_symbol(index), get_held_symbol(pivot_count));
      held_ids_[pivot_count++] = held_ids_[index];
    }
    symbol_count_ -= held_ids_.size() - pivot_count;
    held_ids_.resize(pivot_count);
    return symbol_count_ == source_count_;
  }

  // Row i of `matrix` gives source symbol missing_ids[i], and column missing_ids[i] applies to held symbol i.
  void compute_missing_symbols(SymbolIds missing_ids, const std::uint8_t* matrix, std::size_t row_size) {
    ScratchVector<const std::uint8_t*> inputs(source_count_, default_init);
    const std::uint8_t* source_symbol = block_.data();
    for (const std::uint8_t*& input : inputs) input = std::exchange(source_symbol, source_symbol + symbol_size_);
    ScratchVector<const std::uint8_t*> rows(missing_ids.size(), default_init);
    ScratchVector<std::uint8_t*> outputs(missing_ids.size(), default_init);
    for (std::size_t index = 0; index < missing_ids.size(); ++index) {
      inputs[missing_ids[index]] = get_held_symbol(index).data();
      rows[index] = matrix + index * row_size;
      outputs[index] = &block_[missing_ids[index] * symbol_size_];
    }
    fountain::multiply_matrix(make_span(rows), make_span(inputs), make_span(outputs), symbol_size_);
  }

  std::size_t symbol_size_;
  // Both are 0 until a symbol states the block size.
  std::size_t block_size_ = 0;
  std::size_t source_count_ = 0;
  // Lower ids are source symbols.
  std::size_t source_id_bound_;
  // Lower ids are in block_.
  std::size_t prefix_count_ = 0;
  // Stored in block_ or held.
  std::size_t symbol_count_ = 0;
  bool is_decoded_ = false;
  // A bitmap, indexed by symbol id. It ends with the word of the highest id.
  ScratchVector<std::uint64_t, 8> received_ids_{0};
  // Each source symbol at its offset.
  Bytes block_;
  // The source symbols that are not near yet, by id.
  std::map<std::uint32_t, Bytes> distant_symbols_;
  // At most one coded symbol per missing source symbol.
  IdVector held_ids_;
  ScratchVector<std::unique_ptr<std::uint8_t[]>, 16> held_batches_;
  // Created at the K-th symbol, unless the system has a closed form. Later source symbols are held like coded ones.
  std::unique_ptr<fountain::Elimination> elimination_;
};

FountainDecoder::FountainDecoder(std::size_t symbol_size, std::size_t expected_block_size)
    : implementation_(std::make_unique<Implementation>(symbol_size, expected_block_size)) {}
FountainDecoder::FountainDecoder(FountainDecoder&&) noexcept = default;
FountainDecoder& FountainDecoder::operator=(FountainDecoder&&) noexcept = default;
FountainDecoder::~FountainDecoder() = default;

bool FountainDecoder::add_symbol(std::uint32_t symbol_id, std::size_t block_size, ByteView symbol) {
  return implementation_->add_symbol(symbol_id, block_size, symbol);
}

ByteView FountainDecoder::get_source_prefix() { return implementation_->get_source_prefix(); }

std::size_t FountainDecoder::get_memory_bytes() const { return implementation_->get_memory_bytes(); }

Bytes FountainDecoder::take_block() { return implementation_->take_block(); }

}  // namespace ridgeline
