#include "management/files_updater.h"

#include "management/launcher.h"
#include "management/record_codec.h"

namespace ridgeline {
namespace {

constexpr Duration kNeighborCheckInterval = 1s;
// Exceeds the interval of a camera's beacons.
constexpr Duration kMaxNeighborSilence = 30s;

struct SlotContent {
  NodeConfigText text;
  std::vector<NeighborTicket> tickets;
};

}  // namespace

FilesUpdater::FilesUpdater(NodeId self, const Key& public_key, const Key& provisioning_key, FileSystem& file_system,
                           FilesHost& host, NodeConfigText installed_text)
    : self_(self),
      public_key_(public_key),
      provisioning_key_(provisioning_key),
      host_(host),
      slots_(file_system, kFilesSlotsFileName),
      installed_text_(std::move(installed_text)) {
  slots_.set_base_digest(compute_files_digest(installed_text_));
  slots_.count_start();
  running_ = select_files();
  boot_text_ = running_.text;
}

FilesUpdater::Files FilesUpdater::check_files(std::uint64_t serial, const NodeConfigText& text,
                                              const std::vector<NeighborTicket>& tickets) const {
  return {serial, text, compute_files_digest(text), host_.check_files(text), tickets};
}

FilesUpdater::Files FilesUpdater::load_slot(const TrialSlots::Slot& slot) const {
  const std::optional<SlotContent> content = parse_record<SlotContent>(RecordType::kSlotContent, slot.content);
  if (!content) throw std::runtime_error("the stored files have an unknown format");
  return check_files(slot.serial, content->text, content->tickets);
}

FilesUpdater::Files FilesUpdater::select_files() {
  const TrialSlots::State& state = slots_.get_state();
  try {
    if (state.trial) return load_slot(*state.trial);
  } catch (const std::exception& error) {
    slots_.revert_trial(error.what());
  }
  try {
    if (state.confirmed) return load_slot(*state.confirmed);
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the gateway resends them, and shows the refusal.
  }
  return check_files(0, installed_text_, {});
}

SlotStatus FilesUpdater::get_status() const {
  const TrialSlots::State& state = slots_.get_state();
  return {.running_serial = running_.serial,
          .is_on_trial = state.trial && state.trial->serial == running_.serial,
          .staged_serial = staged_ ? staged_->serial : 0,
          .reverted_serial = state.reverted_serial,
          .revert_reason = state.revert_reason,
          .baseline = state.baseline};
}

void FilesUpdater::record_heard_neighbors(MonotonicTime now, const MeshPort& port) {
  if (now < neighbor_check_time_) return;
  neighbor_check_time_ = now + kNeighborCheckInterval;
  heard_neighbors_.clear();
  for (const auto& [neighbor, address] : running_.links.neighbors) {
    if (port.has_heard(neighbor, now - kMaxNeighborSilence)) heard_neighbors_.push_back(neighbor);
  }
}

void FilesUpdater::set_installed_files(NodeConfigText text) {
  if (text == installed_text_) return;
  running_ = check_files(0, text, {});
  installed_text_ = std::move(text);
  offered_tickets_.reset();
  slots_.set_base_digest(running_.digest);
  has_changed_ = true;
}

void FilesUpdater::stage_files(const SignedBytes& signed_files, const std::vector<NeighborTicket>& tickets,
                               TrialTerms terms) {
  if (!is_signed_by(public_key_, SignaturePurpose::kNodeFiles, signed_files))
    throw std::runtime_error("the files are not signed for this node's signing_public_key");
  const std::optional<DesiredFiles> parsed = open_desired_files(provisioning_key_, signed_files.content);
  if (!parsed || parsed->node != self_) throw std::runtime_error("the files are for another node or version");
  const TrialSlots::State& state = slots_.get_state();
  if (parsed->serial < std::max({state.min_serial, staged_ ? staged_->serial : 0, std::uint64_t{1}}))
    throw std::runtime_error("the files' serial " + std::to_string(parsed->serial) + " is older than the node's");
  offered_tickets_ = tickets;
  if (state.trial || parsed->serial == running_.serial || parsed->serial == state.reverted_serial) return;
  Files files = check_files(parsed->serial, parsed->text, tickets);
  staged_.reset();
  if (host_.needs_restart(boot_text_, files.text)) {
    staged_ = std::move(files);
    return;
  }
  start_trial(files, std::move(terms));
  reload_files(std::move(files));
}

void FilesUpdater::start_trial(const Files& files, TrialTerms terms) {
  for (const auto& [neighbor, address] : running_.links.neighbors) {
    const auto entry = files.links.neighbors.find(neighbor);
    const bool is_kept = entry != files.links.neighbors.end() && entry->second == address;
    if (!is_kept && std::ranges::binary_search(heard_neighbors_, neighbor))
      terms.baseline.dropped_neighbors.push_back(neighbor);
  }
  const SlotContent content{files.text, files.tickets};
  if (!slots_.start_trial({files.serial, encode_record(RecordType::kSlotContent, content)}, std::move(terms)))
    throw std::runtime_error("the node cannot write to its data_directory");
}

void FilesUpdater::reload_files(Files files) {
  running_ = std::move(files);
  has_changed_ = true;
  host_.reload_files(running_.text);
}

bool FilesUpdater::activate_files(std::uint64_t serial, TrialTerms terms) {
  if (!staged_ || staged_->serial != serial || slots_.get_state().trial) return false;
  terms.baseline.has_restart = true;
  start_trial(*staged_, std::move(terms));
  staged_.reset();
  return true;
}

void FilesUpdater::confirm_files(std::uint64_t serial) {
  if (get_status().is_on_trial && running_.serial == serial && !slots_.confirm_trial())
    throw std::runtime_error("the node cannot write to its data_directory");
}

bool FilesUpdater::revert_files(std::string reason) {
  if (!get_status().is_on_trial) return false;
  slots_.revert_trial(std::move(reason));
  Files files;
  try {
    files = select_files();
  } catch (const std::exception&) {
    // The node could not start with the previous files now, so the running ones are its best chance.
    return false;
  }
  if (host_.needs_restart(boot_text_, files.text)) return true;
  reload_files(std::move(files));
  return false;
}

}  // namespace ridgeline
