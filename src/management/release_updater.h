#pragma once

#include "management/image_transfer.h"
#include "management/operations.h"
#include "management/trial_slots.h"

namespace ridgeline {

// A relay's or camera node's part in a rollout: it fetches the image, passes it on, and sets up the next start.
class ReleaseUpdater {
 public:
  // `running_serial` is the release that launch_release() has started, or 0. `file_system` must outlive the updater.
  ReleaseUpdater(const Key& public_key, FileSystem& file_system, ProgramTarget target, std::uint64_t running_serial,
                 std::uint64_t random_seed);

  [[nodiscard]] const TrialSlots::State& get_slots() const { return slots_.get_state(); }
  [[nodiscard]] SlotStatus get_status() const;
  // Of the image that the node fetches or passes on. Null if there is none.
  [[nodiscard]] const ReleaseManifest* find_manifest() const { return image_ ? &image_->get_manifest() : nullptr; }
  [[nodiscard]] bool has_program() const { return image_ && image_->get_manifest().find_program(target_) != nullptr; }
  // Duplicates included.
  [[nodiscard]] std::uint64_t get_received_bytes() const { return received_bytes_; }

  void record_contact() { slots_.record_contact(); }
  // These throw std::exception, with the reason, if they refuse.
  void fetch_release(const SignedBytes& signed_manifest);
  // Returns true if the node must restart.
  bool activate_release(std::uint64_t serial, TrialTerms terms);
  void confirm_release(std::uint64_t serial);
  // Returns true if the node must restart.
  bool revert_release(std::string reason);

  // Returns true if the download has ended, in success or with an I/O error.
  bool handle_packet(MonotonicTime now, NodeId sender, ByteView payload);
  MonotonicTime poll(MonotonicTime now, MeshPort& port);

 private:
  [[nodiscard]] SharedBytes read_chunk(std::uint64_t serial, std::uint32_t chunk_index) const;
  void close_image();

  Key public_key_;
  FileSystem& file_system_;
  ProgramTarget target_;
  std::uint64_t running_serial_;
  Random random_;
  TrialSlots slots_;
  Bytes manifest_content_;
  std::optional<ImageFile> image_;
  std::optional<ImageClient> client_;
  ImageServer server_;
  // Why the last download has failed. The next fetch_release() reports it.
  std::optional<std::string> download_error_;
  std::uint64_t received_bytes_ = 0;
};

}  // namespace ridgeline
