#pragma once

#include "runtime/text_file.h"

namespace ridgeline {

enum class FileAccess : std::uint8_t { kOwner, kAll };

// Returns "" if the file does not exist.
inline std::string read_generated_file(const std::filesystem::path& path) {
  return std::filesystem::exists(path) ? read_text_file(path) : "";
}

// Creates the parent directories. Leaves a file that already has this text untouched, so that copying tools skip it.
inline void write_generated_file(const std::filesystem::path& path, std::string_view text, FileAccess access) {
  if (read_generated_file(path) == text) return;
  std::filesystem::create_directories(path.parent_path());
  (access == FileAccess::kOwner ? write_secret_file : write_text_file)(path, text);
}

}  // namespace ridgeline
