#include "testbed/model/site_file.h"

#include "core/error.h"

namespace ridgeline {

SiteList read_site_file(const std::filesystem::path& path) {
  throw ConfigError(path.string() + ": site files are not implemented yet");
}

}  // namespace ridgeline
