#include "fountain/workloads.h"

#include <benchmark/benchmark.h>
#include <isa-l/erasure_code.h>

#include <cmath>
#include <cstring>
#include <numeric>

extern "C" {
#include <lcrq.h>
}

namespace ridgeline {
namespace {

constexpr std::size_t kTableSize = 32;

// Contiguous symbols, with the pointer array that ISA-L takes.
struct SymbolBuffer {
  SymbolBuffer(Bytes initial_bytes, std::size_t symbol_size) : bytes(std::move(initial_bytes)) {
    bytes.resize(count_source_symbols(bytes.size(), symbol_size) * symbol_size);
    for (std::size_t offset = 0; offset < bytes.size(); offset += symbol_size) symbols.push_back(&bytes[offset]);
  }
  explicit SymbolBuffer(const TestBlock& block) : SymbolBuffer(block.bytes, block.symbol_size) {}
  SymbolBuffer(const TestBlock& block, std::size_t symbol_count)
      : SymbolBuffer(Bytes(symbol_count * block.symbol_size), block.symbol_size) {}

  Bytes bytes;
  std::vector<std::uint8_t*> symbols;
};

class FountainCodec {
 public:
  explicit FountainCodec(const Transfer& transfer)
      : block_(transfer.block),
        first_sized_id_(transfer.is_block_size_late ? block_.source_count - 1 : 0),
        expected_block_size_(transfer.expected_block_size),
        repair_(block_, transfer.lost_ids.size()),
        ids_(transfer.received_ids) {
    FountainDecoder decoder = block_.make_decoder();
    bool is_decoded = false;
    for (const std::uint32_t id : ids_) is_decoded = block_.send_symbol(id, decoder);
    for (std::uint32_t id = block_.source_count; !is_decoded; ++id) {
      is_decoded = block_.send_symbol(id, decoder);
      ids_.push_back(id);
    }
    for (const std::uint32_t id : ids_) received_.push_back(block_.encode_range(id, 1));
    RIDGELINE_CHECK(decode_block() == block_.bytes);
  }

  void encode_block() { encode_symbols(block_.bytes, block_.symbol_size, block_.source_count, repair_.bytes); }

  Bytes decode_block() {
    FountainDecoder decoder(block_.symbol_size, expected_block_size_);
    for (std::size_t index = 0; index < ids_.size(); ++index) {
      decoder.add_symbol(ids_[index], ids_[index] < first_sized_id_ ? 0 : block_.bytes.size(), received_[index]);
    }
    return decoder.take_block();
  }

 private:
  const TestBlock& block_;
  std::uint32_t first_sized_id_;
  std::size_t expected_block_size_;
  SymbolBuffer repair_;
  std::vector<std::uint32_t> ids_;
  std::vector<Bytes> received_;
};

// A matrix of one row per lost symbol and K columns, with its tables.
class KernelCodec {
 public:
  explicit KernelCodec(const Transfer& transfer)
      : source_count_(static_cast<int>(transfer.block.source_count)),
        lost_count_(static_cast<int>(transfer.lost_ids.size())),
        symbol_size_(static_cast<int>(transfer.block.symbol_size)),
        source_(transfer.block),
        copy_(transfer.block, source_count_),
        repair_(transfer.block, lost_count_),
        tables_(kTableSize * source_count_ * lost_count_) {
    Bytes matrix(tables_.size() / kTableSize);
    std::ranges::generate(matrix, Random(1));
    ec_init_tables(source_count_, lost_count_, matrix.data(), tables_.data());
  }

  void encode_block() { multiply_symbols(source_); }

  std::uint8_t* copy_block() {
    for (int index = 0; index < source_count_; ++index)
      std::copy_n(source_.symbols[index], symbol_size_, copy_.symbols[index]);
    return copy_.bytes.data();
  }

  std::uint8_t* decode_block() {
    copy_block();
    multiply_symbols(copy_);
    return copy_.bytes.data();
  }

 private:
  void multiply_symbols(SymbolBuffer& input) {
    ec_encode_data(symbol_size_, source_count_, lost_count_, tables_.data(), input.symbols.data(),
                   repair_.symbols.data());
  }

  int source_count_;
  int lost_count_;
  int symbol_size_;
  SymbolBuffer source_;
  SymbolBuffer copy_;
  SymbolBuffer repair_;
  Bytes tables_;
};

class ReedSolomonCodec {
 public:
  explicit ReedSolomonCodec(const Transfer& transfer)
      : transfer_(transfer),
        source_count_(static_cast<int>(transfer.block.source_count)),
        lost_count_(static_cast<int>(transfer.lost_ids.size())),
        symbol_size_(static_cast<int>(transfer.block.symbol_size)),
        source_(transfer.block),
        repair_(transfer.block, lost_count_),
        generator_((source_count_ + lost_count_) * source_count_),
        encode_tables_(kTableSize * source_count_ * lost_count_),
        decode_tables_(encode_tables_.size()) {
    gf_gen_cauchy1_matrix(generator_.data(), source_count_ + lost_count_, source_count_);
    ec_init_tables(source_count_, lost_count_, generator_.data() + source_count_ * source_count_,
                   encode_tables_.data());
    encode_block();
    RIDGELINE_CHECK(decode_block() == transfer.block.bytes);
  }

  void encode_block() {
    ec_encode_data(symbol_size_, source_count_, lost_count_, encode_tables_.data(), source_.symbols.data(),
                   repair_.symbols.data());
  }

  Bytes decode_block() {
    SymbolBuffer output(transfer_.block, source_count_);
    Bytes matrix;
    std::vector<std::uint8_t*> inputs;
    for (const std::uint32_t id : transfer_.received_ids) {
      append_row(generator_, id, matrix);
      inputs.push_back(output.symbols[id]);
      std::copy_n(source_.symbols[id], symbol_size_, output.symbols[id]);
    }
    for (int index = 0; index < lost_count_; ++index) append_row(generator_, source_count_ + index, matrix);
    inputs.insert(inputs.end(), repair_.symbols.begin(), repair_.symbols.end());

    Bytes inverse(matrix.size());
    RIDGELINE_CHECK(gf_invert_matrix(matrix.data(), inverse.data(), source_count_) == 0);
    matrix.clear();
    std::vector<std::uint8_t*> outputs;
    for (const std::uint32_t id : transfer_.lost_ids) {
      append_row(inverse, id, matrix);
      outputs.push_back(output.symbols[id]);
    }
    ec_init_tables(source_count_, lost_count_, matrix.data(), decode_tables_.data());
    ec_encode_data(symbol_size_, source_count_, lost_count_, decode_tables_.data(), inputs.data(), outputs.data());
    return std::move(output.bytes);
  }

 private:
  void append_row(ByteView matrix, std::size_t row_index, Bytes& output) const {
    const ByteView row = matrix.subspan(row_index * source_count_, source_count_);
    output.insert(output.end(), row.begin(), row.end());
  }

  const Transfer& transfer_;
  int source_count_;
  int lost_count_;
  int symbol_size_;
  SymbolBuffer source_;
  SymbolBuffer repair_;
  Bytes generator_;
  Bytes encode_tables_;
  Bytes decode_tables_;
};

// RaptorQ. A context belongs to one block, so creating it is part of the work.
class LcrqCodec {
 public:
  explicit LcrqCodec(const Transfer& transfer)
      : symbol_size_(transfer.block.symbol_size),
        source_(transfer.block.bytes),
        repair_(transfer.block, transfer.lost_ids.size()),
        ids_(transfer.received_ids) {
    const Context context = make_encoder();
    // Two spare symbols make a decoding failure improbable.
    for (std::uint32_t id = rq_KP(context.get()); ids_.size() < transfer.block.source_count + 2; ++id) {
      ids_.push_back(id);
    }
    received_.resize(ids_.size() * symbol_size_);
    for (std::size_t index = 0; index < ids_.size(); ++index) {
      write_symbol(context, ids_[index], &received_[index * symbol_size_]);
    }
    RIDGELINE_CHECK(decode_block() == source_);
  }

  void encode_block() {
    const Context context = make_encoder();
    std::uint32_t id = rq_KP(context.get());
    for (std::uint8_t* symbol : repair_.symbols) write_symbol(context, id++, symbol);
  }

  Bytes decode_block() {
    const Context context = make_context();
    Bytes output(std::size_t{rq_KP(context.get())} * symbol_size_);
    RIDGELINE_CHECK(rq_decode(context.get(), output.data(), received_.data(), ids_.data(), ids_.size()) == 0);
    output.resize(source_.size());
    return output;
  }

 private:
  using Context = std::unique_ptr<rq_t, decltype(&rq_free)>;

  [[nodiscard]] Context make_context() const { return {rq_init(source_.size(), symbol_size_), rq_free}; }

  Context make_encoder() {
    Context context = make_context();
    RIDGELINE_CHECK(rq_encode(context.get(), source_.data(), source_.size()) == 0);
    return context;
  }

  static void write_symbol(const Context& context, std::uint32_t id, std::uint8_t* output) {
    rq_pid_t payload_id = htonl(id) >> 8;
    rq_symbol(context.get(), &payload_id, output, 0);
  }

  std::size_t symbol_size_;
  Bytes source_;
  SymbolBuffer repair_;
  std::vector<std::uint32_t> ids_;
  Bytes received_;
};

template <typename Codec>
Workload make_workload(const Transfer& transfer) {
  const auto codec = std::make_shared<Codec>(transfer);
  return {[codec] { codec->encode_block(); }, [codec] { benchmark::DoNotOptimize(codec->decode_block()); }};
}

}  // namespace

Transfer::Transfer(std::size_t source_count, const TransferOptions& options)
    : block(source_count * options.symbol_size - (options.is_irregular ? options.symbol_size / 2 : 0),
            options.symbol_size),
      is_block_size_late(options.is_block_size_late),
      expected_block_size(static_cast<std::size_t>(options.expected_size_ratio * block.bytes.size())) {
  std::vector<std::uint32_t> ids(source_count);
  std::iota(ids.begin(), ids.end(), 0);
  const auto lost_count = static_cast<std::ptrdiff_t>(std::ceil(options.loss_ratio * source_count));
  std::ranges::sample(ids, std::back_inserter(lost_ids), lost_count, Random(source_count));
  std::ranges::set_difference(ids, lost_ids, std::back_inserter(received_ids));
  for (std::size_t index = 1; options.is_irregular && index < received_ids.size(); index += 8) {
    std::swap(received_ids[index - 1], received_ids[index]);
  }
}

Workload make_fountain_workload(const Transfer& transfer) { return make_workload<FountainCodec>(transfer); }
Workload make_reed_solomon_workload(const Transfer& transfer) { return make_workload<ReedSolomonCodec>(transfer); }
Workload make_lcrq_workload(const Transfer& transfer) { return make_workload<LcrqCodec>(transfer); }
Workload make_kernel_workload(const Transfer& transfer) { return make_workload<KernelCodec>(transfer); }

Workload make_copy_workload(const Transfer& transfer) {
  const auto copy = [codec = std::make_shared<KernelCodec>(transfer)] {
    benchmark::DoNotOptimize(codec->copy_block());
  };
  return {copy, copy};
}

}  // namespace ridgeline
