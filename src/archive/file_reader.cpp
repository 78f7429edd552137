#include "archive/file_reader.h"

namespace ridgeline::archive {

bool is_damage_error(const std::system_error& error) {
  const int code = error.code().value();
  return code == EIO || code == EBADMSG || code == EUCLEAN || code == ENODATA;
}

FileReader::FileReader(FileSystem& file_system, const std::string& name, ErrorCounter error_count)
    : error_count_(std::move(error_count)) {
  try_access([&] {
    std::unique_ptr<File> file = file_system.open_existing_file(name);
    size_bytes_ = file->get_size();
    file_ = std::move(file);
  });
}

SharedBytes FileReader::read_bytes(std::uint64_t offset, std::size_t size_bytes) {
  SharedBytes bytes;
  if (file_) {
    try_access([&] { bytes = file_->read(offset, size_bytes); });
  } else {
    has_error_ = true;
  }
  return bytes;
}

void FileReader::prefetch_range(std::uint64_t offset, std::uint64_t size_bytes) {
  if (file_) file_->prefetch_range(offset, size_bytes);
}

void FileReader::try_access(const std::function<void()>& access) {
  constexpr int kAttemptCount = 3;
  for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
    try {
      return access();
    } catch (const std::system_error& error) {
      if (!is_damage_error(error) && error.code() != std::errc::no_such_file_or_directory) throw;
      if (error_count_ && is_damage_error(error)) ++*error_count_;
    }
  }
  has_error_ = true;
}

}  // namespace ridgeline::archive
