#include "planning/registry_preloader.h"

#include "runtime/text_file.h"

namespace ridgeline {
namespace {

// Every change raises the serial, so a file that has this text later also had it in between.
std::pair<std::string, std::optional<Registry>> read_registry(const std::filesystem::path& path) try {
  std::string text = read_text_file(path);
  return {std::move(text), load_registry(path)};
} catch (const ConfigError&) {
  return {};
}

}  // namespace

RegistryPreloader::RegistryPreloader(const std::filesystem::path& output_directory)
    : future_(std::async(std::launch::async, read_registry, output_directory / kRegistryFile)) {}

std::optional<Registry> RegistryPreloader::take_registry(const std::string& text) {
  auto [loaded_text, registry] = future_.get();
  return loaded_text == text ? std::move(registry) : std::nullopt;
}

}  // namespace ridgeline
