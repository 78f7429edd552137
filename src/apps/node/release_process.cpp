#include "apps/node/release_process.h"

#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdlib>

#include "runtime/file_descriptor.h"

// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming): the linker defines it.
extern "C" const ElfW(Ehdr) __ehdr_start;

namespace ridgeline {
namespace {

// Installed programs pass this to every later release.
constexpr const char* kSerialVariable = "RIDGELINE_RELEASE_SERIAL";
// Lets a program that still works revert by itself.
constexpr Duration kWatchdogMargin = 5s;

// The program runs from memory, so what runs is what was verified, and the data directory may forbid programs.
std::optional<std::string> execute_program(const ReleaseProgram& program, char** arguments) try {
  const FileDescriptor file(check_system_call(::memfd_create("ridgeline", MFD_CLOEXEC), "memfd_create"));
  for (ByteView bytes = program.bytes; !bytes.empty();)
    bytes = bytes.subspan(check_system_call(::write(file.get(), bytes.data(), bytes.size()), "write"));
  ::setenv(kSerialVariable, std::to_string(program.serial).c_str(), 1);
  set_watchdog(program.revert_timeout);
  ::fexecve(file.get(), arguments, environ);
  throw std::system_error(errno, std::generic_category(), "cannot run the program");
} catch (const std::system_error& error) {
  return error.what();
}

}  // namespace

ProgramTarget get_own_target(Role role) { return {role, __ehdr_start.e_machine}; }

std::uint64_t enter_release(FileSystem& file_system, Role role, std::string_view version, char** arguments) {
  const char* const text = std::getenv(kSerialVariable);
  const std::uint64_t serial = text != nullptr ? std::strtoull(text, nullptr, 10) : 0;
  if (serial == 0) {
    set_watchdog(std::nullopt);
    launch_release(file_system, version, get_own_target(role),
                   [&](const ReleaseProgram& program) { return execute_program(program, arguments); });
    set_watchdog(std::nullopt);
  }
  // A restart must pass through the installed program.
  ::unsetenv(kSerialVariable);
  return serial;
}

// An alarm outlasts exec, and its default action ends the process.
void set_watchdog(std::optional<Duration> timeout) {
  ::alarm(timeout ? static_cast<unsigned>((std::max(*timeout, 0us) + kWatchdogMargin) / 1s) : 0);
}

}  // namespace ridgeline
