#include <algorithm>

#include "fountain/code.h"
#include "fountain/field.h"
#include "fountain/solver.h"

namespace ridgeline {

// Validates and deduplicates symbols, and holds them until the block size allows a Solver to be created.
class FountainDecoder::Implementation {
 public:
  Implementation(CodeKind kind, std::size_t symbol_size) : kind_(kind), symbol_size_(symbol_size) {}

  bool add_symbol(std::uint32_t symbol_id, std::size_t block_size, ByteView symbol) {
    if (is_decoded_ || !is_valid_symbol(symbol_id, block_size, symbol)) return is_decoded_;
    if (block_size_ == 0 && block_size != 0) create_solver(block_size);
    if (is_decoded_ || !insert_symbol_id(symbol_id)) return is_decoded_;
    if (solver_) {
      is_decoded_ = solver_->add_symbol(symbol_id, symbol);
    } else {
      hold_early_symbol(symbol_id, symbol);
    }
    return is_decoded_;
  }

  Bytes take_block() {
    RIDGELINE_CHECK(is_decoded_ && solver_);
    Bytes block = std::exchange(solver_, nullptr)->take_source_symbols();
    block.resize(block_size_);
    return block;
  }

 private:
  // One batch covers the usual block. A single growing buffer would copy the symbols again whenever it doubles.
  static constexpr std::size_t kEarlyBatchSize = 32;

  void hold_early_symbol(std::uint32_t symbol_id, ByteView symbol) {
    if (early_ids_.size() % kEarlyBatchSize == 0) early_batches_.emplace_back().reserve(kEarlyBatchSize * symbol_size_);
    fountain::append_padded(symbol, symbol_size_, early_batches_.back());
    early_ids_.push_back(symbol_id);
    min_source_count_ = std::max<std::size_t>(min_source_count_, symbol_id + 1);
  }

  [[nodiscard]] bool is_valid_symbol(std::uint32_t symbol_id, std::size_t block_size, ByteView symbol) const {
    if (symbol_size_ == 0 || symbol_size_ > kMaxSymbolSize) return false;
    if (symbol.size() > symbol_size_ || symbol_id > kMaxSymbolId) return false;
    const std::size_t max_block_size = kMaxSourceSymbolCount * symbol_size_;
    if (block_size == 0) {
      return is_systematic(kind_) && symbol_id * symbol_size_ < (block_size_ == 0 ? max_block_size : block_size_);
    }
    if (block_size_ != 0) return block_size == block_size_;
    return block_size <= max_block_size && count_source_symbols(block_size, symbol_size_) >= min_source_count_;
  }

  // Returns false if `symbol_id` is a duplicate.
  bool insert_symbol_id(std::uint32_t symbol_id) {
    const std::size_t word_index = symbol_id / 64;
    const std::uint64_t mask = std::uint64_t{1} << symbol_id % 64;
    if (word_index >= received_ids_.size()) received_ids_.resize(word_index + 1);
    return (std::exchange(received_ids_[word_index], received_ids_[word_index] | mask) & mask) == 0;
  }

  void create_solver(std::size_t block_size) {
    block_size_ = block_size;
    const fountain::BlockShape shape{kind_, count_source_symbols(block_size, symbol_size_), symbol_size_};
    solver_ = kind_ == CodeKind::kRobustSoliton ? make_peeling_solver(shape) : make_elimination_solver(shape);
    for (std::size_t index = 0; index < early_ids_.size(); ++index) {
      const ByteView batch = early_batches_[index / kEarlyBatchSize];
      is_decoded_ =
          solver_->add_symbol(early_ids_[index], batch.subspan(index % kEarlyBatchSize * symbol_size_, symbol_size_));
    }
    early_batches_.clear();
  }

  CodeKind kind_;
  std::size_t symbol_size_;
  // 0 until a symbol states it.
  std::size_t block_size_ = 0;
  // Source symbols received while block_size_ was 0. Holding them apart lets the block be allocated once, at its size.
  fountain::ScratchVector<std::uint16_t, kEarlyBatchSize> early_ids_;
  fountain::ScratchVector<Bytes, 4> early_batches_;
  std::size_t min_source_count_ = 0;
  // A bitmap, indexed by symbol id.
  fountain::ScratchVector<std::uint64_t, 8> received_ids_;
  std::unique_ptr<fountain::Solver> solver_;
  bool is_decoded_ = false;
};

FountainDecoder::FountainDecoder(CodeKind kind, std::size_t symbol_size)
    : implementation_(std::make_unique<Implementation>(kind, symbol_size)) {}
FountainDecoder::FountainDecoder(FountainDecoder&&) noexcept = default;
FountainDecoder& FountainDecoder::operator=(FountainDecoder&&) noexcept = default;
FountainDecoder::~FountainDecoder() = default;

bool FountainDecoder::add_symbol(std::uint32_t symbol_id, std::size_t block_size, ByteView symbol) {
  return implementation_->add_symbol(symbol_id, block_size, symbol);
}

Bytes FountainDecoder::take_block() { return implementation_->take_block(); }

}  // namespace ridgeline
