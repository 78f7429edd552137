#pragma once

#include <filesystem>
#include <string>
#include <string_view>

namespace ridgeline {

// Reads a configuration or other small input file. Throws ConfigError if it is unreadable or larger than 64 MiB.
std::string read_text_file(const std::filesystem::path& path);

// Replaces `path` atomically. Throws std::system_error.
void write_text_file(const std::filesystem::path& path, std::string_view text);
// The same, for a file that only its owner may read.
void write_secret_file(const std::filesystem::path& path, std::string_view text);

// Makes a file's contents or a directory's entries durable. Throws std::system_error.
void sync_path(const std::filesystem::path& path);

}  // namespace ridgeline
