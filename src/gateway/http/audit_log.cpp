#include "gateway/http/audit_log.h"

#include <fcntl.h>
#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>

#include "runtime/file_descriptor.h"

namespace ridgeline {
namespace {

constexpr Duration kRepeatInterval = 10min;
constexpr std::size_t kMaxRepeatKeyCount = 1'000'000;
constexpr std::size_t kMaxPendingBytes = std::size_t{64} << 20;

void append_to_file(const std::filesystem::path& path, std::string_view text) {
  const std::string operation = "cannot write " + path.string();
  const FileDescriptor file(
      check_system_call(::open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600), operation));
  while (!text.empty()) text.remove_prefix(check_system_call(::write(file.get(), text.data(), text.size()), operation));
  check_system_call(::fsync(file.get()), operation);
}

}  // namespace

void AuditLog::append_line(UtcTime now, const std::string& line) {
  const std::scoped_lock lock(mutex_);
  if (pending_lines_.size() > kMaxPendingBytes) {
    ++failure_count_;
    return;
  }
  if (pending_lines_.empty()) boost::asio::post(writer_, [this, now] { write_pending_lines(now); });
  pending_lines_.append(line).push_back('\n');
}

bool AuditLog::admit_repeat(MonotonicTime now, std::string key) {
  const std::scoped_lock lock(mutex_);
  if (now - repeat_interval_start_ >= kRepeatInterval || repeat_keys_.size() >= kMaxRepeatKeyCount) {
    repeat_interval_start_ = now;
    repeat_keys_.clear();
  }
  return repeat_keys_.insert(std::move(key)).second;
}

void AuditLog::write_pending_lines(UtcTime now) {
  std::unique_lock lock(mutex_);
  const std::string lines = std::exchange(pending_lines_, {});
  lock.unlock();
  try {
    const std::string name = fmt::format("audit-{:%F}.jsonl", fmt::gmtime(now.time_since_epoch() / 1s));
    if (!directory_.empty()) return append_to_file(directory_ / name, lines);
  } catch (const std::system_error& error) {
    ++failure_count_;
    spdlog::error("{}", error.what());
  }
  spdlog::info("audit: {}", std::string_view(lines).substr(0, lines.size() - 1));
}

}  // namespace ridgeline
