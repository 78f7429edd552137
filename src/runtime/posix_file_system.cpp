#include "runtime/posix_file_system.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <boost/align/align_down.hpp>
#include <boost/align/align_up.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <chrono>
#include <climits>
#include <mutex>
#include <optional>
#include <system_error>
#include <thread>
#include <utility>

#include "runtime/directory_mount.h"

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

// A file that cannot be written, as after a remount on a disk error, can still be read.
FileDescriptor open_data_file(const std::filesystem::path& path) try {
  return open_path(path, O_RDWR | O_CREAT);
} catch (const std::system_error& error) {
  if (error.code() != std::errc::read_only_file_system && error.code() != std::errc::permission_denied) throw;
  FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (file.get() < 0) throw;
  return file;
}

// Sets O_DIRECT for its lifetime, if the file system supports it.
class DirectMode {
 public:
  explicit DirectMode(int descriptor) : descriptor_(descriptor) { ::fcntl(descriptor_, F_SETFL, O_DIRECT); }
  DirectMode(const DirectMode&) = delete;
  DirectMode& operator=(const DirectMode&) = delete;
  ~DirectMode() { ::fcntl(descriptor_, F_SETFL, 0); }

 private:
  int descriptor_;
};

class PosixFile final : public File {
 public:
  PosixFile(std::filesystem::path path, FileDescriptor descriptor)
      : path_(std::move(path)), descriptor_(std::move(descriptor)) {}

  void append(std::span<const SharedBytes> pieces) override { write_at(get_size(), pieces); }

  void allocate(std::uint64_t size_bytes) override {
    const auto offset = static_cast<off_t>(get_size());
    check_call("allocate", path_, [&] {
      errno = ::posix_fallocate(descriptor_.get(), offset, static_cast<off_t>(size_bytes));
      return errno == 0 ? 0 : -1;
    });
  }

  void write_at(std::uint64_t offset, std::span<const SharedBytes> pieces) override {
    std::vector<iovec> buffers;
    std::size_t size_bytes = 0;
    for (const SharedBytes& piece : pieces) {
      if (!piece.empty()) buffers.push_back({const_cast<std::uint8_t*>(piece.data()), piece.size()});
      size_bytes += piece.size();
    }
    if (has_direct_writes_ && size_bytes >= kMinDirectWriteBytes) return write_staged(offset, pieces);
    write_buffers(offset, buffers);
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

  bool punch_hole(std::uint64_t offset, std::uint64_t size_bytes) override {
    if (read_status().st_nlink > 1) return false;
    return check_call("punch a hole in", path_, [&] {
             const int result = ::fallocate(descriptor_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                                            static_cast<off_t>(offset), static_cast<off_t>(size_bytes));
             return result < 0 && errno == EOPNOTSUPP ? 1 : result;
           }) == 0;
  }

  void set_direct_writes(bool is_enabled) override { has_direct_writes_ = is_enabled; }

  void evict_pages(std::uint64_t end_offset) override {
    // A length of 0 would mean the whole file.
    if (end_offset > 0) ::posix_fadvise(descriptor_.get(), 0, static_cast<off_t>(end_offset), POSIX_FADV_DONTNEED);
  }

  void prefetch_range(std::uint64_t offset, std::uint64_t size_bytes) override {
    // Linux limits each call to the device's readahead size, which is at least this by default.
    constexpr std::uint64_t kStepBytes = std::uint64_t{128} << 10;
    ::posix_fadvise(descriptor_.get(), 0, 0, POSIX_FADV_RANDOM);
    for (const std::uint64_t end = offset + size_bytes; offset < end; offset += kStepBytes) {
      ::posix_fadvise(descriptor_.get(), static_cast<off_t>(offset),
                      static_cast<off_t>(std::min(kStepBytes, end - offset)), POSIX_FADV_WILLNEED);
    }
  }

  [[nodiscard]] std::uint64_t get_size() const override { return static_cast<std::uint64_t>(read_status().st_size); }

 private:
  static constexpr std::size_t kSectorBytes = 4096;
  static constexpr std::size_t kMinDirectWriteBytes = std::size_t{64} << 10;
  struct alignas(kSectorBytes) StagingBuffer : std::array<std::uint8_t, std::size_t{4} << 20> {};

  [[nodiscard]] struct stat read_status() const {
    struct stat status {};
    check_call("stat", path_, [&] { return ::fstat(descriptor_.get(), &status); });
    return status;
  }

  void write_buffers(std::uint64_t offset, std::span<iovec> buffers) {
    while (!buffers.empty()) {
      const auto buffer_count = static_cast<int>(std::min<std::size_t>(buffers.size(), IOV_MAX));
      auto written_bytes = static_cast<std::size_t>(check_call("write", path_, [&] {
        return ::pwritev(descriptor_.get(), buffers.data(), buffer_count, static_cast<off_t>(offset));
      }));
      offset += written_bytes;
      for (; !buffers.empty() && written_bytes >= buffers[0].iov_len; buffers = buffers.subspan(1)) {
        written_bytes -= buffers[0].iov_len;
      }
      if (written_bytes == 0) continue;
      buffers[0] = {static_cast<std::uint8_t*>(buffers[0].iov_base) + written_bytes,
                    buffers[0].iov_len - written_bytes};
    }
  }

  // O_DIRECT needs aligned memory, so this copies the pieces to addresses that are congruent to their file offsets.
  void write_staged(std::uint64_t offset, std::span<const SharedBytes> pieces) {
    if (!staging_) staging_ = std::make_unique_for_overwrite<StagingBuffer>();
    std::size_t begin = offset % kSectorBytes;
    std::size_t end = begin;
    offset -= begin;
    for (const SharedBytes& piece : pieces) {
      for (ByteView rest = piece.view(); !rest.empty();) {
        if (end == staging_->size()) {
          flush_staging(offset, std::exchange(begin, 0), end);
          offset += std::exchange(end, 0);
        }
        const std::size_t size_bytes = std::min(rest.size(), staging_->size() - end);
        std::copy_n(rest.begin(), size_bytes, staging_->begin() + end);
        end += size_bytes;
        rest = rest.subspan(size_bytes);
      }
    }
    flush_staging(offset, begin, end);
  }

  // Writes the range [begin, end) of a staging buffer that starts at the file offset `origin`. Partial sectors go
  // through the page cache, and so does whatever the direct write leaves.
  void flush_staging(std::uint64_t origin, std::size_t begin, std::size_t end) {
    const auto write_cached_until = [&](std::size_t part_end) {
      iovec buffer{staging_->data() + begin, part_end - begin};
      if (buffer.iov_len > 0) write_buffers(origin + std::exchange(begin, part_end), {&buffer, 1});
    };
    write_cached_until(boost::alignment::align_up(begin, kSectorBytes));
    const std::size_t aligned_end = boost::alignment::align_down(end, kSectorBytes);
    begin += write_direct(origin + begin, {staging_->data() + begin, aligned_end - begin});
    write_cached_until(end);
  }

  // Returns the number of bytes written. That is 0 if the file system needs a larger alignment than kSectorBytes, which
  // open(2) says it reports as EINVAL. statx(2) cannot tell in advance, since only some file systems support DIOALIGN.
  std::size_t write_direct(std::uint64_t offset, ByteView bytes) {
    const DirectMode direct_mode(descriptor_.get());
    return static_cast<std::size_t>(check_call("write", path_, [&] {
      const ssize_t result = ::pwrite(descriptor_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
      return result < 0 && errno == EINVAL ? 0 : result;
    }));
  }

  std::filesystem::path path_;
  FileDescriptor descriptor_;
  bool has_direct_writes_ = false;
  std::unique_ptr<StagingBuffer> staging_;
};

class PosixFileSystem final : public FileSystem {
 public:
  PosixFileSystem(const std::filesystem::path& directory, DirectoryAccess access)
      : directory_(directory), mount_(directory, /*is_locked=*/access != DirectoryAccess::kReadOnly) {
    if (access == DirectoryAccess::kCreate) mount_.create_directory();
  }
  ~PosixFileSystem() override { is_closing_ = true; }

  std::unique_ptr<File> open_file(const std::string& name) override {
    mount_.get_descriptor();
    return std::make_unique<PosixFile>(directory_ / name, open_data_file(directory_ / name));
  }

  std::unique_ptr<File> open_existing_file(const std::string& name) override {
    mount_.get_descriptor();
    return std::make_unique<PosixFile>(directory_ / name, open_path(directory_ / name, O_RDONLY));
  }

  std::vector<std::string> list_files() override {
    mount_.get_descriptor();
    std::vector<std::string> names;
    for (const auto& entry : std::filesystem::directory_iterator(directory_)) {
      if (entry.is_regular_file()) names.push_back(entry.path().filename());
    }
    std::ranges::sort(names);
    return names;
  }

  void rename_file(const std::string& old_name, const std::string& new_name) override {
    mount_.get_descriptor();
    std::filesystem::rename(directory_ / old_name, directory_ / new_name);
  }

  // The kernel frees a file's pages and extents when its last reference closes, which blocks for a time proportional
  // to its size. For a large file, a background thread holds that reference.
  void remove_file(const std::string& name) override {
    constexpr std::uintmax_t kLargeFileBytes = std::uintmax_t{64} << 20;
    mount_.get_descriptor();
    const std::filesystem::path path = directory_ / name;
    const bool is_large = std::filesystem::file_size(path) >= kLargeFileBytes;
    FileDescriptor file(is_large ? ::open(path.c_str(), O_WRONLY | O_CLOEXEC) : -1);
    std::filesystem::remove(path);
    if (file.get() >= 0) run_in_background([this, file = std::move(file)] { truncate_in_steps(file.get()); });
  }

  void sync_directory() override {
    const std::shared_ptr<const FileDescriptor> descriptor = mount_.get_descriptor();
    check_call("sync", directory_, [&] { return ::fsync(descriptor->get()); });
  }

  std::uint64_t get_free_bytes() override {
    mount_.get_descriptor();
    return std::filesystem::space(directory_).available;
  }

  [[nodiscard]] std::uint64_t get_mount_generation() const override { return mount_.get_generation(); }

 private:
  // With the mount option `discard`, freeing a whole file in one call stalls the disk's syncs for up to 1 ms per
  // MB; see journal/archive.md. Whatever remains of `file` on return is freed when it closes.
  void truncate_in_steps(int file) const {
    constexpr off_t kStepBytes = off_t{8} << 20;
    constexpr std::chrono::milliseconds kStepInterval{10};
    struct stat status {};
    // Another hard link, such as a backup's, must keep its content.
    if (::fstat(file, &status) != 0 || status.st_nlink > 0) return;
    // Without this, a power loss could restore the name of a truncated file. Linux reports a writeback error once
    // per descriptor, so using that of mount_ could hide one from sync_directory().
    const FileDescriptor directory(::open(directory_.c_str(), O_RDONLY | O_CLOEXEC));
    if (::fsync(directory.get()) != 0) return;
    for (off_t size_bytes = status.st_size - kStepBytes; size_bytes > 0; size_bytes -= kStepBytes) {
      if (must_free_at_once(file, status.st_size) || ::ftruncate(file, size_bytes) != 0) return;
      std::this_thread::sleep_for(kStepInterval);
    }
  }

  // Steps must not delay the exit, let removed files accumulate, or prolong a full disk, which makes retention delete
  // more footage.
  [[nodiscard]] bool must_free_at_once(int file, off_t file_size_bytes) const {
    constexpr int kMaxBacklogFileCount = 3;
    struct statvfs disk {};
    return is_closing_ || pending_task_count_ > kMaxBacklogFileCount || ::fstatvfs(file, &disk) != 0 ||
           std::cmp_less(disk.f_bavail * disk.f_frsize, file_size_bytes);
  }

  // Discards `task` if the disk is too far behind.
  template <typename Task>
  void run_in_background(Task task) {
    constexpr int kMaxPendingTaskCount = 256;
    if (pending_task_count_ >= kMaxPendingTaskCount) return;
    std::call_once(worker_flag_, [this] { worker_.emplace(1); });
    ++pending_task_count_;
    boost::asio::post(*worker_, [this, task = std::move(task)]() mutable {
      task();
      --pending_task_count_;
    });
  }

  std::filesystem::path directory_;
  // Consulted before each use of a path, which could otherwise lead to the file system below the mount point.
  DirectoryMount mount_;
  std::atomic<int> pending_task_count_ = 0;
  std::atomic<bool> is_closing_ = false;
  std::once_flag worker_flag_;
  std::optional<boost::asio::thread_pool> worker_;
};

}  // namespace

std::unique_ptr<FileSystem> make_posix_file_system(const std::filesystem::path& directory, DirectoryAccess access) {
  const bool is_new = access == DirectoryAccess::kCreate && !std::filesystem::exists(directory);
  auto file_system = std::make_unique<PosixFileSystem>(directory, access);
  if (is_new) {
    const FileDescriptor parent = open_path(directory / "..", O_RDONLY | O_DIRECTORY);
    check_call("sync", directory / "..", [&] { return ::fsync(parent.get()); });
  }
  return file_system;
}

}  // namespace ridgeline
