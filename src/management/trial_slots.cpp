#include "management/trial_slots.h"

#include "core/state_file.h"
#include "management/record_codec.h"
#include "management/signing.h"

namespace ridgeline {
namespace {

constexpr std::size_t kMaxReasonBytes = 300;

}  // namespace

// The file is a checksum and the record.
TrialSlots::TrialSlots(FileSystem& file_system, std::string file_name)
    : file_system_(file_system), file_name_(std::move(file_name)) {
  const SharedBytes content = read_state_file(file_system_, file_name_).value_or(SharedBytes());
  ByteReader reader(content.view());
  const auto checksum = reader.read<std::uint64_t>();
  const ByteView record = reader.read_remaining();
  if (compute_short_hash(record) == checksum)
    state_ = parse_record<State>(RecordType::kSlots, record).value_or(State{});
}

bool TrialSlots::save_state(State state) {
  const Bytes record = encode_record(RecordType::kSlots, state);
  Bytes content;
  ByteWriter writer(content);
  writer.write(compute_short_hash(record));
  writer.write_bytes(record);
  if (!replace_state_file(file_system_, file_name_, SharedBytes(std::move(content)))) return false;
  state_ = std::move(state);
  return true;
}

void TrialSlots::set_base_digest(std::uint64_t base_digest) {
  if (state_.base_digest == base_digest) return;
  state_ = {.base_digest = base_digest, .min_serial = state_.min_serial};
  save_state(state_);
}

void TrialSlots::count_start() {
  if (!state_.trial) return;
  if (state_.start_count >= kMaxStartCount)
    return revert_trial("it has started " + std::to_string(kMaxStartCount) + " times without a confirmation");
  State state = state_;
  ++state.start_count;
  if (!save_state(std::move(state))) revert_trial("the data directory is not writable");
}

bool TrialSlots::count_confirmed_start() {
  State state = state_;
  state.start_count = (state.start_count + 1) % (kMaxStartCount + 1);
  return !save_state(std::move(state)) || state_.start_count > 0;
}

void TrialSlots::record_contact() {
  if (state_.trial || std::exchange(state_.start_count, 0) == 0) return;
  save_state(state_);
}

bool TrialSlots::start_trial(Slot slot, TrialTerms terms) {
  RIDGELINE_CHECK(!state_.trial);
  return save_state({.base_digest = state_.base_digest,
                     .min_serial = std::max(state_.min_serial, slot.serial),
                     .confirmed = state_.confirmed,
                     .trial = std::move(slot),
                     .revert_timeout = terms.revert_timeout,
                     .baseline = std::move(terms.baseline)});
}

bool TrialSlots::confirm_trial() {
  State state = state_;
  state.confirmed = std::exchange(state.trial, std::nullopt);
  state.baseline = {};
  state.start_count = 0;
  return save_state(std::move(state));
}

void TrialSlots::revert_trial(std::string reason) {
  if (!state_.trial) return;
  state_.reverted_serial = state_.trial->serial;
  state_.revert_reason = std::move(reason);
  state_.revert_reason.resize(std::min(state_.revert_reason.size(), kMaxReasonBytes));
  state_.trial.reset();
  state_.baseline = {};
  state_.start_count = 0;
  save_state(state_);
}

}  // namespace ridgeline
