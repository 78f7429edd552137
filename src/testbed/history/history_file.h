#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

namespace ridgeline {

enum class HistoryMode : std::uint8_t {
  // For `up`: a line is in the kernel when append_line() returns, so SIGKILL loses and tears nothing.
  kUnbuffered,
  // For `simulate`: holds no file descriptor between flushes, so thousands of recorders fit in one process.
  kBuffered,
};

// Creates OUTPUT_DIRECTORY/history and deletes an earlier run's history and report. Call once, before any recorder.
void prepare_output_directory(const std::filesystem::path& output_directory);

// Appends lines to one file, which no other live instance may use. Throws std::system_error on an I/O error.
class HistoryFile {
 public:
  HistoryFile(std::filesystem::path path, HistoryMode mode);
  HistoryFile(const HistoryFile&) = delete;
  HistoryFile& operator=(const HistoryFile&) = delete;
  // Flushes, and aborts if that fails: a history with lines missing must not be judged.
  ~HistoryFile();

  // `line` has no line terminator.
  void append_line(std::string_view line);
  void flush();

 private:
  std::filesystem::path path_;
  HistoryMode mode_;
  int descriptor_ = -1;
  std::size_t size_bytes_ = 0;
  std::string buffer_;
};

}  // namespace ridgeline
