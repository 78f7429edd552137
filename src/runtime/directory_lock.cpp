#include "runtime/directory_lock.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include "core/error.h"

namespace ridgeline {

FileDescriptor lock_directory(const std::filesystem::path& directory, LockMode mode) try {
  std::filesystem::create_directories(directory);
  FileDescriptor lock(check_system_call(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), "open"));
  check_system_call(::flock(lock.get(), mode == LockMode::kWait ? LOCK_EX : LOCK_EX | LOCK_NB), "flock");
  return lock;
} catch (const std::system_error& error) {
  const bool is_locked = error.code() == std::errc::operation_would_block;
  throw ConfigError(fmt::format("cannot use directory {}: {}", directory.string(),
                                is_locked ? "another process has locked it" : error.code().message()));
}

}  // namespace ridgeline
