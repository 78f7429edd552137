#include "archive/file_names.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "core/error.h"

namespace ridgeline::archive {
namespace {

constexpr std::size_t kNumberDigits = 16;
// By FileKind.
constexpr std::array<std::string_view, 3> kSuffixes = {".v1.segment", ".v1.chunks", ".v1.partial"};

}  // namespace

std::string format_file_name(FileNumber number, FileKind kind) {
  return fmt::format("{:0{}}{}", number, kNumberDigits, kSuffixes.at(static_cast<std::size_t>(kind)));
}

std::optional<std::pair<FileNumber, FileKind>> parse_file_name(std::string_view name) {
  FileNumber number = 0;
  const char* number_end = std::from_chars(name.begin(), name.end(), number).ptr;
  if (number_end != name.begin() + kNumberDigits || number <= 0) return std::nullopt;
  const std::string_view suffix = name.substr(kNumberDigits);
  const auto* match = std::ranges::find(kSuffixes, suffix);
  if (match != kSuffixes.end()) return std::pair{number, static_cast<FileKind>(match - kSuffixes.begin())};
  if (!suffix.starts_with(".v") || suffix.starts_with(".v1.")) return std::nullopt;
  throw ConfigError(fmt::format("archive file {} has an unsupported format version; this program reads v1", name));
}

}  // namespace ridgeline::archive
