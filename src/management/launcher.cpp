#include "management/launcher.h"

#include "management/image_file.h"

namespace ridgeline {

bool launch_release(FileSystem& file_system, std::string_view installed_version, ProgramTarget target,
                    const std::function<std::optional<std::string>(const ReleaseProgram& program)>& run_program) {
  TrialSlots slots(file_system, kReleaseSlotsFileName);
  slots.set_base_digest(compute_short_hash(view_bytes(installed_version)));
  slots.count_start();
  const TrialSlots::State& state = slots.get_state();
  const auto run_slot = [&](const TrialSlots::Slot& slot) {
    const std::optional<ReleaseManifest> manifest = parse_manifest(slot.content);
    std::optional<Bytes> bytes = manifest ? load_program(file_system, *manifest, target) : std::nullopt;
    return bytes ? run_program({slot.serial, *std::move(bytes), state.revert_timeout}) : "its image is damaged";
  };
  if (state.trial) {
    const std::optional<std::string> error = run_slot(*state.trial);
    if (!error) return true;
    slots.revert_trial(*error);
  }
  return state.confirmed && slots.count_confirmed_start() && !run_slot(*state.confirmed);
}

}  // namespace ridgeline
