#include "runtime/posix_file_system.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <climits>
#include <optional>
#include <system_error>

#include "runtime/directory_lock.h"

namespace ridgeline {
namespace {

// Retries `call` after EINTR, and throws after any other error.
template <typename Call>
auto check_call(const char* operation, const std::filesystem::path& path, const Call& call) {
  for (;;) {
    const auto result = call();
    if (result >= 0) return result;
    const int error = errno;
    if (error != EINTR) throw std::system_error(error, std::generic_category(), operation + (" " + path.string()));
  }
}

FileDescriptor open_path(const std::filesystem::path& path, int flags) {
  return FileDescriptor(check_call("open", path, [&] { return ::open(path.c_str(), flags | O_CLOEXEC, 0640); }));
}

class PosixFile final : public File {
 public:
  explicit PosixFile(std::filesystem::path path)
      : path_(std::move(path)), descriptor_(open_path(path_, O_RDWR | O_CREAT | O_APPEND)) {}

  void append(std::span<const SharedBytes> pieces) override {
    std::vector<iovec> buffers;
    for (const SharedBytes& piece : pieces) {
      if (!piece.empty()) buffers.push_back({const_cast<std::uint8_t*>(piece.data()), piece.size()});
    }
    for (std::span<iovec> rest = buffers; !rest.empty();) {
      const auto buffer_count = static_cast<int>(std::min<std::size_t>(rest.size(), IOV_MAX));
      auto written_bytes = static_cast<std::size_t>(
          check_call("write", path_, [&] { return ::writev(descriptor_.get(), rest.data(), buffer_count); }));
      for (; !rest.empty() && written_bytes >= rest[0].iov_len; rest = rest.subspan(1)) {
        written_bytes -= rest[0].iov_len;
      }
      if (written_bytes == 0) continue;
      rest[0] = {static_cast<std::uint8_t*>(rest[0].iov_base) + written_bytes, rest[0].iov_len - written_bytes};
    }
  }

  SharedBytes read(std::uint64_t offset, std::size_t size_bytes) override {
    Bytes bytes(size_bytes);
    std::size_t filled_bytes = 0;
    while (filled_bytes < size_bytes) {
      const ssize_t read_bytes = check_call("read", path_, [&] {
        return ::pread(descriptor_.get(), bytes.data() + filled_bytes, size_bytes - filled_bytes,
                       static_cast<off_t>(offset + filled_bytes));
      });
      if (read_bytes == 0) break;
      filled_bytes += static_cast<std::size_t>(read_bytes);
    }
    bytes.resize(filled_bytes);
    return SharedBytes(std::move(bytes));
  }

  void sync() override {
    check_call("sync", path_, [&] { return ::fdatasync(descriptor_.get()); });
  }

  void evict_pages() override { ::posix_fadvise(descriptor_.get(), 0, 0, POSIX_FADV_DONTNEED); }

  [[nodiscard]] std::uint64_t get_size() const override {
    struct stat status {};
    check_call("stat", path_, [&] { return ::fstat(descriptor_.get(), &status); });
    return static_cast<std::uint64_t>(status.st_size);
  }

 private:
  std::filesystem::path path_;
  FileDescriptor descriptor_;
};

class PosixFileSystem final : public FileSystem {
 public:
  explicit PosixFileSystem(std::filesystem::path directory)
      : directory_(std::move(directory)), descriptor_(lock_directory(directory_)) {}

  std::unique_ptr<File> open_file(const std::string& name) override {
    return std::make_unique<PosixFile>(directory_ / name);
  }

  std::vector<std::string> list_files() override {
    std::vector<std::string> names;
    for (const auto& entry : std::filesystem::directory_iterator(directory_)) {
      if (entry.is_regular_file()) names.push_back(entry.path().filename());
    }
    std::ranges::sort(names);
    return names;
  }

  void rename_file(const std::string& old_name, const std::string& new_name) override {
    std::filesystem::rename(directory_ / old_name, directory_ / new_name);
  }

  // The kernel frees a file's pages and extents when its last reference closes, which blocks for a time proportional
  // to its size. For a large file, a background thread closes that reference.
  void remove_file(const std::string& name) override {
    constexpr std::uintmax_t kLargeFileBytes = std::uintmax_t{64} << 20;
    const std::filesystem::path path = directory_ / name;
    const bool is_large = std::filesystem::file_size(path) >= kLargeFileBytes;
    FileDescriptor reference = open_path(path, O_PATH);
    std::filesystem::remove(path);
    if (is_large) run_in_background([last = std::move(reference)]() mutable { last = {}; });
  }

  void sync_file_in_background(const std::string& name) override {
    run_in_background([this, name] {
      const FileDescriptor file(::openat(descriptor_.get(), name.c_str(), O_RDONLY | O_CLOEXEC));
      if (file.get() >= 0 && ::fdatasync(file.get()) == 0) ::fsync(descriptor_.get());
    });
  }

  void sync_directory() override {
    check_call("sync", directory_, [&] { return ::fsync(descriptor_.get()); });
  }

 private:
  // Discards `task` if the disk is too far behind.
  template <typename Task>
  void run_in_background(Task task) {
    constexpr int kMaxPendingTaskCount = 256;
    if (pending_task_count_ >= kMaxPendingTaskCount) return;
    if (!worker_) worker_.emplace(1);
    ++pending_task_count_;
    boost::asio::post(*worker_, [this, task = std::move(task)]() mutable {
      task();
      --pending_task_count_;
    });
  }

  std::filesystem::path directory_;
  FileDescriptor descriptor_;
  std::atomic<int> pending_task_count_ = 0;
  std::optional<boost::asio::thread_pool> worker_;
};

}  // namespace

std::unique_ptr<FileSystem> make_posix_file_system(const std::filesystem::path& directory) {
  const bool is_new = !std::filesystem::exists(directory);
  auto file_system = std::make_unique<PosixFileSystem>(directory);
  if (is_new) {
    const FileDescriptor parent = open_path(directory / "..", O_RDONLY | O_DIRECTORY);
    check_call("sync", directory / "..", [&] { return ::fsync(parent.get()); });
  }
  return file_system;
}

}  // namespace ridgeline
