#include "archive/index_preloader.h"

#include <filesystem>

namespace ridgeline::archive {

IndexPreloader::IndexPreloader(DiskSet& disks, const std::string& index_path)
    : disks_(disks), file_name_(std::filesystem::path(index_path).filename()), is_finished_(index_path.empty()) {}

void IndexPreloader::poll() {
  constexpr std::size_t kStepBytes = std::size_t{16} << 20;
  // Small enough that a commit, or a query that misses the cache, hardly waits behind one.
  constexpr std::size_t kReadBytes = std::size_t{128} << 10;
  while (!is_finished_ && (!step_ || step_->is_done)) {
    // SQLite reports any error itself.
    is_finished_ = step_ && (step_->error || !step_->get_result());
    if (is_finished_) return;
    const auto read = [name = file_name_,
                       begin = std::exchange(offset_, offset_ + kStepBytes)](FileSystem& file_system) {
      const std::unique_ptr<File> file = file_system.open_existing_file(name);
      for (std::uint64_t offset = begin; offset < begin + kStepBytes; offset += kReadBytes) {
        file->prefetch_range(offset, kReadBytes);
        if (file->read(offset, kReadBytes).size() < kReadBytes) return false;
      }
      return true;
    };
    step_ = disks_.start_task(kDataDirectory, IoClass::kBackground, read);
  }
}

}  // namespace ridgeline::archive
