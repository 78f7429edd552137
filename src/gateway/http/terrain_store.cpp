#include "gateway/http/terrain_store.h"

#include <spdlog/spdlog.h>

#include "core/error.h"
#include "gateway/http/http_connection.h"
#include "terrain/terrain_file.h"

namespace ridgeline {

std::shared_ptr<const TerrainFile> TerrainStore::load_terrain() {
  const std::scoped_lock lock(mutex_);
  std::error_code error;
  const std::pair stamp{std::filesystem::file_size(path_, error), std::filesystem::last_write_time(path_, error)};
  const bool has_changed = std::exchange(stamp_, stamp) != stamp;
  if (has_changed) terrain_.reset();
  if (error || stamp.first == 0)
    throw HttpError(http::status::not_found, "no_terrain", "the gateway has no terrain; see provision --terrain");
  try {
    if (has_changed) terrain_ = std::make_shared<const TerrainFile>(read_terrain_file(path_));
  } catch (const ConfigError& failure) {
    spdlog::error("{}", failure.what());
  }
  if (!terrain_)
    throw HttpError(http::status::service_unavailable, "unavailable", "the gateway cannot read its terrain file");
  return terrain_;
}

std::shared_ptr<const TerrainFile> TerrainStore::find_terrain() try {
  return load_terrain();
} catch (const HttpError&) {
  return nullptr;
}

}  // namespace ridgeline
