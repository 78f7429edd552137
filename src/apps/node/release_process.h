// Starts a release's program in place of the installed one.
#pragma once

#include "management/launcher.h"

namespace ridgeline {

ProgramTarget get_own_target(Role role);

// In the installed program, replaces the process by the release that `file_system` selects, and returns 0 if there is
// none. In a release's program, returns its serial. `arguments` are main()'s, and stay those of the installed program.
std::uint64_t enter_release(FileSystem& file_system, Role role, std::string_view version, char** arguments);

// Kills the process after `timeout` and a margin, even if it hangs. An empty one cancels that.
void set_watchdog(std::optional<Duration> timeout);

}  // namespace ridgeline
