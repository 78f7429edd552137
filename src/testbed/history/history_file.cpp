#include "testbed/history/history_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <system_error>
#include <utility>

namespace ridgeline {
namespace {

constexpr std::size_t kFlushThresholdBytes = std::size_t{64} << 10;
constexpr std::size_t kPageBytes = 4096;

[[noreturn]] void throw_file_error(const std::filesystem::path& path) {
  throw std::system_error(errno, std::generic_category(), "cannot write " + path.string());
}

}  // namespace

void prepare_output_directory(const std::filesystem::path& output_directory) {
  const std::filesystem::path history_directory = output_directory / "history";
  std::filesystem::create_directories(history_directory);
  for (const auto& entry : std::filesystem::directory_iterator(history_directory)) {
    if (entry.path().extension() == ".jsonl") std::filesystem::remove(entry.path());
  }
  std::filesystem::remove(output_directory / "report.json");
}

HistoryFile::HistoryFile(std::filesystem::path path, HistoryMode mode) : path_(std::move(path)), mode_(mode) {
  if (std::filesystem::exists(path_)) size_bytes_ = std::filesystem::file_size(path_);
}

HistoryFile::~HistoryFile() {
  try {
    flush();
  } catch (const std::system_error& error) {
    std::fprintf(stderr, "%s\n", error.what());
    std::abort();
  }
  if (descriptor_ >= 0) ::close(descriptor_);
}

void HistoryFile::append_line(std::string_view line) {
  if (mode_ == HistoryMode::kUnbuffered) {
    // Linux can abandon a write for SIGKILL only between two pages. Leading spaces keep the line in one page.
    const std::size_t page_remainder_bytes = kPageBytes - size_bytes_ % kPageBytes;
    if (line.size() >= page_remainder_bytes) buffer_.append(page_remainder_bytes % kPageBytes, ' ');
  }
  buffer_ += line;
  buffer_ += '\n';
  if (mode_ == HistoryMode::kUnbuffered || buffer_.size() >= kFlushThresholdBytes) flush();
}

void HistoryFile::flush() {
  if (buffer_.empty()) return;
  if (descriptor_ < 0) descriptor_ = ::open(path_.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644);
  std::string_view remaining = buffer_;
  while (descriptor_ >= 0 && !remaining.empty()) {
    const ssize_t written_bytes = ::write(descriptor_, remaining.data(), remaining.size());
    if (written_bytes < 0) break;
    remaining.remove_prefix(static_cast<std::size_t>(written_bytes));
  }
  size_bytes_ += buffer_.size() - remaining.size();
  const bool is_written = remaining.empty();
  buffer_.clear();
  if (!is_written) throw_file_error(path_);
  if (mode_ == HistoryMode::kBuffered) ::close(std::exchange(descriptor_, -1));
}

}  // namespace ridgeline
