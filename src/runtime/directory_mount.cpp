#include "runtime/directory_mount.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "core/error.h"
#include "runtime/directory_lock.h"

namespace ridgeline {

void DirectoryMount::create_directory() {
  const std::scoped_lock lock(mutex_);
  adopt_descriptor(lock_directory(path_));
}

std::shared_ptr<const FileDescriptor> DirectoryMount::get_descriptor() {
  struct stat status {};
  const int error = ::stat(path_.c_str(), &status) == 0 ? 0 : errno;
  const std::scoped_lock lock(mutex_);
  if (error == 0 && descriptor_ && identity_ == std::pair(status.st_dev, status.st_ino)) return descriptor_;
  // An open descriptor keeps the old mount alive, and XFS refuses a second mount of the same UUID.
  if (std::exchange(descriptor_, nullptr)) ++generation_;
  const auto make_error = [](const std::string& cause) {
    return std::system_error(EIO, std::generic_category(), cause);
  };
  if (error != 0) throw make_error("stat " + path_.string() + ": " + std::generic_category().message(error));
  if (was_mount_point_ && !is_mount_point(status.st_dev)) throw make_error(path_.string() + " is no longer mounted");
  try {
    adopt_descriptor(is_locked_ ? lock_directory(path_)
                                : FileDescriptor(check_system_call(
                                      ::open(path_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), "open")));
  } catch (const ConfigError& lock_error) {
    throw make_error(lock_error.what());
  }
  return descriptor_;
}

bool DirectoryMount::is_mount_point(dev_t device) const {
  struct stat parent {};
  return ::stat((path_ / "..").c_str(), &parent) == 0 && parent.st_dev != device;
}

void DirectoryMount::adopt_descriptor(FileDescriptor descriptor) {
  struct stat status {};
  check_system_call(::fstat(descriptor.get(), &status), "fstat");
  identity_ = {status.st_dev, status.st_ino};
  was_mount_point_ = is_mount_point(status.st_dev);
  descriptor_ = std::make_shared<const FileDescriptor>(std::move(descriptor));
}

}  // namespace ridgeline
