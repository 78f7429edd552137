#include "management/release_updater.h"

#include <system_error>

#include "management/launcher.h"

namespace ridgeline {

ReleaseUpdater::ReleaseUpdater(const Key& public_key, FileSystem& file_system, ProgramTarget target,
                               std::uint64_t running_serial, std::uint64_t random_seed)
    : public_key_(public_key),
      file_system_(file_system),
      target_(target),
      running_serial_(running_serial),
      random_(random_seed),
      slots_(file_system, kReleaseSlotsFileName),
      server_(std::bind_front(&ReleaseUpdater::read_chunk, this)) {
  const std::optional<TrialSlots::Slot>& trial = slots_.get_state().trial;
  if (trial && trial->serial != running_serial) slots_.revert_trial("the node could not start it");
}

SlotStatus ReleaseUpdater::get_status() const {
  const TrialSlots::State& state = slots_.get_state();
  const std::uint64_t serial = has_program() && image_->is_complete() ? image_->get_manifest().serial : 0;
  return {.running_serial = running_serial_,
          .is_on_trial = state.trial && state.trial->serial == running_serial_,
          .staged_serial = state.trial || serial == running_serial_ || serial == state.reverted_serial ? 0 : serial,
          .reverted_serial = state.reverted_serial,
          .revert_reason = state.revert_reason,
          .baseline = state.baseline};
}

void ReleaseUpdater::fetch_release(const SignedBytes& signed_manifest) {
  if (!is_signed_by(public_key_, SignaturePurpose::kRelease, signed_manifest))
    throw std::runtime_error("the release is not signed for this node's signing_public_key");
  const std::optional<ReleaseManifest> manifest = parse_manifest(signed_manifest.content);
  if (!manifest) throw std::runtime_error("the release's manifest has an unknown format");
  const TrialSlots::State& state = slots_.get_state();
  const std::uint64_t image_serial = image_ ? image_->get_manifest().serial : 0;
  if (manifest->serial < std::max(state.min_serial, image_serial))
    throw std::runtime_error("the release's serial " + std::to_string(manifest->serial) + " is older than the node's");
  if (download_error_) throw std::runtime_error(*std::exchange(download_error_, std::nullopt));
  if (manifest->serial == image_serial || (state.trial && state.trial->serial != manifest->serial)) return;
  close_image();
  remove_other_images(file_system_, {manifest->serial, state.confirmed ? state.confirmed->serial : 0});
  image_.emplace(file_system_, *manifest);
  client_.emplace(*image_, random_());
  manifest_content_ = signed_manifest.content;
}

void ReleaseUpdater::close_image() {
  client_.reset();
  image_.reset();
}

bool ReleaseUpdater::activate_release(std::uint64_t serial, TrialTerms terms) {
  if (serial == 0 || get_status().staged_serial != serial) return false;
  image_->sync();
  terms.baseline.has_restart = true;
  if (!slots_.start_trial({serial, manifest_content_}, std::move(terms)))
    throw std::runtime_error("the node cannot write to its data_directory");
  return true;
}

void ReleaseUpdater::confirm_release(std::uint64_t serial) {
  if (get_status().is_on_trial && running_serial_ == serial && !slots_.confirm_trial())
    throw std::runtime_error("the node cannot write to its data_directory");
}

bool ReleaseUpdater::revert_release(std::string reason) {
  if (!get_status().is_on_trial) return false;
  slots_.revert_trial(std::move(reason));
  return true;
}

SharedBytes ReleaseUpdater::read_chunk(std::uint64_t serial, std::uint32_t chunk_index) const try {
  const bool has_chunk = image_ && image_->get_manifest().serial == serial && chunk_index < image_->get_chunk_count();
  return has_chunk ? image_->read_chunk(chunk_index) : SharedBytes();
} catch (const std::system_error&) {
  return {};
}

bool ReleaseUpdater::handle_packet(MonotonicTime now, NodeId sender, ByteView payload) try {
  server_.handle_packet(now, sender, payload);
  if (!client_) return false;
  const bool was_complete = image_->is_complete();
  received_bytes_ += client_->handle_packet(now, sender, payload);
  return image_->is_complete() && !was_complete;
} catch (const std::system_error& error) {
  download_error_ = error.what();
  close_image();
  return true;
}

MonotonicTime ReleaseUpdater::poll(MonotonicTime now, MeshPort& port) {
  const MonotonicTime client_deadline = client_ ? client_->poll(now, port) : kNever;
  return std::min(client_deadline, server_.poll(now, port));
}

}  // namespace ridgeline
