#include "testbed/simulator/stored_bytes.h"

#include <algorithm>
#include <cstring>
#include <optional>

#include "core/random.h"

namespace ridgeline {
namespace {

constexpr std::size_t kWordBytes = sizeof(std::uint64_t);
// The search for a run advances by this much, so it finds every run that is a little longer.
constexpr std::size_t kSearchStrideBytes = 128;
// What mix_seed() adds to its seed for each word.
constexpr std::uint64_t kSeedIncrement = 0x9E3779B97F4A7C15;

// The words mix_seed(seed, 0), mix_seed(seed, 1) and so on.
struct Run {
  std::size_t begin = 0;
  std::size_t end = 0;
  std::uint64_t seed = 0;
};

// Returns the seed for which mix_seed(seed, 0) is `word`.
constexpr std::uint64_t recover_seed(std::uint64_t word) {
  word = (word ^ word >> 31 ^ word >> 62) * 0x319642B2D24D8EC3;
  word = (word ^ word >> 27 ^ word >> 54) * 0x96DE1B173F119089;
  return (word ^ word >> 30 ^ word >> 60) - kSeedIncrement;
}
static_assert(recover_seed(mix_seed(12345, 1)) == 12345 + kSeedIncrement);

std::uint64_t read_word(ByteView bytes, std::size_t offset) {
  std::uint64_t word = 0;
  std::memcpy(&word, bytes.data() + offset, kWordBytes);
  return word;
}

// Returns the longest run that has a word at `offset`, at least one after it, and none before `min_begin`.
std::optional<Run> find_run_at(ByteView bytes, std::size_t offset, std::size_t min_begin) {
  Run run{offset, offset + kWordBytes, recover_seed(read_word(bytes, offset))};
  for (std::uint64_t index = 1; run.end + kWordBytes <= bytes.size(); ++index, run.end += kWordBytes) {
    if (read_word(bytes, run.end) != mix_seed(run.seed, index)) break;
  }
  if (run.end == offset + kWordBytes) return std::nullopt;
  while (run.begin >= min_begin + kWordBytes &&
         read_word(bytes, run.begin - kWordBytes) == mix_seed(run.seed - kSeedIncrement, 0)) {
    run = {run.begin - kWordBytes, run.end, run.seed - kSeedIncrement};
  }
  return run;
}

std::vector<Run> find_runs(ByteView bytes) {
  std::vector<Run> runs;
  for (std::size_t offset = 0; offset + kSearchStrideBytes <= bytes.size();) {
    std::optional<Run> run;
    for (std::size_t alignment = 0; !run && alignment < kWordBytes; ++alignment) {
      run = find_run_at(bytes, offset + alignment, runs.empty() ? 0 : runs.back().end);
    }
    if (run) runs.push_back(*run);
    offset = run ? run->end : offset + kSearchStrideBytes;
  }
  return runs;
}

// Appends the part of `run` from `begin` to `end`.
void generate_bytes(const Run& run, std::size_t begin, std::size_t end, Bytes& output) {
  constexpr std::size_t kBatchWordCount = 512;
  while (begin < end) {
    const std::size_t first_index = (begin - run.begin) / kWordBytes;
    const std::size_t skipped_bytes = (begin - run.begin) % kWordBytes;
    const std::size_t size_bytes = std::min(end - begin, kBatchWordCount * kWordBytes - skipped_bytes);
    std::array<std::uint64_t, kBatchWordCount> words;
    for (std::size_t index = 0; index * kWordBytes < skipped_bytes + size_bytes; ++index) {
      words[index] = mix_seed(run.seed, first_index + index);
    }
    const auto* const first = reinterpret_cast<const std::uint8_t*>(words.data()) + skipped_bytes;
    output.insert(output.end(), first, first + size_bytes);
    begin += size_bytes;
  }
}

}  // namespace

struct StoredBytes::Encoding {
  // Ascending. The last one is empty, and marks the end.
  std::vector<Run> runs;
  // The bytes between the runs.
  Bytes literals;
};

StoredBytes::StoredBytes(SharedBytes bytes) : size_bytes_(bytes.size()) {
  const ByteView view = bytes.view();
  std::vector<Run> runs = find_runs(view);
  if (runs.empty()) {
    plain_ = std::move(bytes);
    return;
  }
  runs.push_back({view.size(), view.size()});
  Encoding encoding{std::move(runs)};
  for (std::size_t offset = 0; const Run& run : encoding.runs) {
    encoding.literals.insert(encoding.literals.end(), view.data() + offset, view.data() + run.begin);
    offset = run.end;
  }
  encoding.runs.shrink_to_fit();
  encoding.literals.shrink_to_fit();
  encoding_ = std::make_shared<const Encoding>(std::move(encoding));
}

StoredBytes StoredBytes::slice(std::size_t offset, std::size_t size_bytes) const {
  RIDGELINE_CHECK(offset <= size_bytes_ && size_bytes <= size_bytes_ - offset);
  StoredBytes result = *this;
  if (!encoding_) result.plain_ = plain_.slice(offset, size_bytes);
  result.offset_ += offset;
  result.size_bytes_ = size_bytes;
  return result;
}

SharedBytes StoredBytes::load_bytes() const {
  if (!encoding_) return plain_;
  Bytes bytes;
  bytes.reserve(size_bytes_);
  append_to(bytes);
  return SharedBytes(std::move(bytes));
}

void StoredBytes::append_to(Bytes& output) const {
  if (!encoding_) {
    output.insert(output.end(), plain_.data(), plain_.data() + plain_.size());
    return;
  }
  const auto clamp_to_slice = [&](std::size_t offset) { return std::clamp(offset, offset_, offset_ + size_bytes_); };
  const std::uint8_t* literals = encoding_->literals.data();
  for (std::size_t gap_begin = 0; const Run& run : encoding_->runs) {
    if (const std::size_t begin = clamp_to_slice(gap_begin), end = clamp_to_slice(run.begin); begin < end) {
      output.insert(output.end(), literals + (begin - gap_begin), literals + (end - gap_begin));
    }
    generate_bytes(run, clamp_to_slice(run.begin), clamp_to_slice(run.end), output);
    literals += run.begin - gap_begin;
    gap_begin = run.end;
  }
}

std::size_t StoredBytes::get_memory_bytes() const {
  return encoding_ ? encoding_->runs.size() * sizeof(Run) + encoding_->literals.size() : plain_.size();
}

}  // namespace ridgeline
