#pragma once

#include <filesystem>
#include <memory>
#include <mutex>

namespace ridgeline {

struct TerrainFile;

// Follows the file that `provision` writes, so that neither a start nor a reload waits for it. Thread-safe.
class TerrainStore {
 public:
  explicit TerrainStore(std::filesystem::path path) : path_(std::move(path)) {}

  // Blocks while a changed file is read. Throws HttpError: 404 if it is absent or empty, 503 if damaged.
  std::shared_ptr<const TerrainFile> load_terrain();
  // Returns null instead of throwing.
  std::shared_ptr<const TerrainFile> find_terrain();

 private:
  std::filesystem::path path_;
  std::mutex mutex_;
  // The file's size and modification time when it was read.
  std::pair<std::uintmax_t, std::filesystem::file_time_type> stamp_{0, std::filesystem::file_time_type::min()};
  // Null if that failed.
  std::shared_ptr<const TerrainFile> terrain_;
};

}  // namespace ridgeline
