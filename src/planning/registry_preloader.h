#pragma once

#include <future>

#include "planning/registry.h"

namespace ridgeline {

// Parses an output directory's registry on another thread, while the caller loads the site list. Each takes 2 s at
// 20,000 cameras.
class RegistryPreloader {
 public:
  explicit RegistryPreloader(const std::filesystem::path& output_directory);

  // Call once. Empty if the file had an error, or another text than `text`: the preloader holds no lock.
  std::optional<Registry> take_registry(const std::string& text);

 private:
  std::future<std::pair<std::string, std::optional<Registry>>> future_;
};

}  // namespace ridgeline
