#pragma once

#include <optional>

#include "core/file_system.h"
#include "core/units.h"
#include "management/trial_baseline.h"

namespace ridgeline {

struct TrialSlot {
  // Above 0.
  std::uint64_t serial = 0;
  Bytes content;
};

struct TrialTerms {
  Duration revert_timeout{};
  TrialBaseline baseline;
};

// Two versions of a node's files, or of its program, over the installed one: the last that a gateway has confirmed, and
// one on trial. They are in one file that is replaced atomically, so a power loss leaves the state before or after a
// step. A method that returns false has had an I/O error, and has changed nothing.
class TrialSlots {
 public:
  // A power loss must not fail a trial, and a program that crashes must.
  static constexpr int kMaxStartCount = 3;

  using Slot = TrialSlot;

  // The file's format. The installed program reads it whichever release has written it, so it must not change.
  struct State {
    // Identifies what was installed on the host. Both slots are dropped when that changes.
    std::uint64_t base_digest = 0;
    // The highest serial that was ever on trial.
    std::uint64_t min_serial = 0;
    std::optional<Slot> confirmed;
    std::optional<Slot> trial;
    Duration revert_timeout{};
    TrialBaseline baseline;
    std::uint8_t start_count = 0;
    // Of the last trial that failed.
    std::uint64_t reverted_serial = 0;
    std::string revert_reason;
  };

  // `file_system` must outlive the slots. A missing or damaged file gives empty slots.
  TrialSlots(FileSystem& file_system, std::string file_name);

  [[nodiscard]] const State& get_state() const { return state_; }
  void set_base_digest(std::uint64_t base_digest);
  // Call once for each start of the node. Reverts a trial that has used its starts, or whose start cannot be counted.
  void count_start();
  // Call for a start of the confirmed slot. Returns false after every kMaxStartCount starts without
  // record_contact(), so that the installed version gets a turn.
  bool count_confirmed_start();
  // A gateway has called.
  void record_contact();
  // Requires that there is no trial.
  bool start_trial(Slot slot, TrialTerms terms);
  bool confirm_trial();
  // Ends the trial for this object even after an I/O error. The count of starts then ends it on disk.
  void revert_trial(std::string reason);

 private:
  bool save_state(State state);

  FileSystem& file_system_;
  std::string file_name_;
  State state_;
};

}  // namespace ridgeline
