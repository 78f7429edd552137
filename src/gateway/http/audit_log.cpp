#include "gateway/http/audit_log.h"

#include <fcntl.h>
#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>

#include "gateway/http/mailbox.h"
#include "runtime/file_descriptor.h"
#include "runtime/text_file.h"

namespace ridgeline {
namespace {

constexpr Duration kRepeatInterval = 10min;
constexpr std::size_t kMaxRepeatKeyCount = 1'000'000;
constexpr std::size_t kMaxPendingBytes = std::size_t{64} << 20;
constexpr Duration kWriteTimeout = 2s;

// Writes the whole line or none of it.
void append_to_file(const std::filesystem::path& path, std::string line) {
  const std::string operation = "cannot write " + path.string();
  const FileDescriptor file(
      check_system_call(::open(path.c_str(), O_RDWR | O_CREAT | O_APPEND | O_CLOEXEC, 0600), operation));
  const off_t size_bytes = check_system_call(::lseek(file.get(), 0, SEEK_END), operation);
  // A power loss can have torn the last line.
  char last_character = '\n';
  if (size_bytes > 0) check_system_call(::pread(file.get(), &last_character, 1, size_bytes - 1), operation);
  if (last_character != '\n') line.insert(0, "\n");
  line.push_back('\n');
  try {
    for (std::string_view rest = line; !rest.empty();)
      rest.remove_prefix(check_system_call(::write(file.get(), rest.data(), rest.size()), operation));
  } catch (const std::system_error&) {
    std::ignore = ::ftruncate(file.get(), size_bytes);
    throw;
  }
}

void log_line(const std::string& line) { spdlog::info("audit: {}", line); }

}  // namespace

AuditLog::~AuditLog() {
  writer_.join();
  syncer_.join();
}

void AuditLog::append_line(UtcTime now, const std::string& line) {
  if (directory_.empty()) return log_line(line);
  const std::string name = fmt::format("audit-{:%F}.jsonl", fmt::gmtime(now.time_since_epoch() / 1s));
  const std::scoped_lock lock(mutex_);
  if (pending_bytes_ > kMaxPendingBytes) {
    ++failure_count_;
    return log_line(line);
  }
  pending_lines_.push_back({directory_ / name, line});
  pending_bytes_ += line.size();
  if (logged_count_ > 0) log_pending_lines();
  schedule_write();
}

Task<> AuditLog::wait_until_written() {
  std::unique_lock lock(mutex_);
  if (logged_count_ == pending_lines_.size()) co_return;
  lock.unlock();
  const auto do_nothing = [] { return true; };
  const std::optional<bool> result = co_await try_call_on(writer_.get_executor(), do_nothing, kWriteTimeout);
  if (result) co_return;
  lock.lock();
  log_pending_lines();
}

void AuditLog::retry_pending_lines() {
  const std::scoped_lock lock(mutex_);
  if (!pending_lines_.empty()) schedule_write();
}

bool AuditLog::admit_repeat(MonotonicTime now, std::string key) {
  const std::scoped_lock lock(mutex_);
  if (now - repeat_interval_start_ >= kRepeatInterval || repeat_keys_.size() >= kMaxRepeatKeyCount) {
    repeat_interval_start_ = now;
    repeat_keys_.clear();
  }
  return repeat_keys_.insert(std::move(key)).second;
}

void AuditLog::schedule_write() {
  if (!std::exchange(is_write_scheduled_, true)) asio::post(writer_, [this] { write_pending_lines(); });
}

void AuditLog::log_pending_lines() {
  while (logged_count_ < pending_lines_.size()) log_line(pending_lines_[logged_count_++].text);
}

void AuditLog::write_pending_lines() {
  std::unique_lock lock(mutex_);
  is_write_scheduled_ = false;
  for (std::size_t count = pending_lines_.size(); count > 0; --count) {
    const Line line = pending_lines_.front();
    lock.unlock();
    try {
      append_to_file(line.path, line.text);
    } catch (const std::system_error& error) {
      ++failure_count_;
      lock.lock();
      if (logged_count_ == 0) spdlog::error("{}", error.what());
      return log_pending_lines();
    }
    lock.lock();
    pending_lines_.pop_front();
    pending_bytes_ -= line.text.size();
    if (logged_count_ > 0) --logged_count_;
    if (unsynced_paths_.insert(line.path).second) asio::post(syncer_, [this] { sync_files(); });
  }
}

void AuditLog::sync_files() try {
  std::unique_lock lock(mutex_);
  const std::set<std::filesystem::path> paths = std::exchange(unsynced_paths_, {});
  lock.unlock();
  for (const std::filesystem::path& path : paths) sync_path(path);
  sync_path(directory_);
} catch (const std::system_error& error) {
  ++failure_count_;
  spdlog::error("{}", error.what());
}

}  // namespace ridgeline
