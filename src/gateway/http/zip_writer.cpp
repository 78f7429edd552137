#include "gateway/http/zip_writer.h"

#include <archive.h>
#include <archive_entry.h>

#include <stdexcept>

namespace ridgeline {
namespace {

la_ssize_t append_output(struct ::archive* /*writer*/, void* output, const void* data, std::size_t size_bytes) {
  const auto* begin = static_cast<const std::uint8_t*>(data);
  Bytes& bytes = *static_cast<Bytes*>(output);
  bytes.insert(bytes.end(), begin, begin + size_bytes);
  return static_cast<la_ssize_t>(size_bytes);
}

}  // namespace

ZipWriter::ZipWriter() : archive_(archive_write_new(), archive_write_free) {
  check_result(archive_write_set_format_zip(archive_.get()) == ARCHIVE_OK &&
               archive_write_zip_set_compression_store(archive_.get()) == ARCHIVE_OK &&
               archive_write_set_bytes_per_block(archive_.get(), 0) == ARCHIVE_OK &&
               archive_write_open(archive_.get(), &output_, nullptr, append_output, nullptr) == ARCHIVE_OK);
}

void ZipWriter::begin_file(const std::string& name, UtcTime modification_time) {
  const std::unique_ptr<archive_entry, decltype(&archive_entry_free)> entry(archive_entry_new(), archive_entry_free);
  archive_entry_set_pathname(entry.get(), name.c_str());
  archive_entry_set_mode(entry.get(), AE_IFREG | 0644);
  archive_entry_set_mtime(entry.get(), modification_time.time_since_epoch() / 1s, 0);
  check_result(archive_write_header(archive_.get(), entry.get()) == ARCHIVE_OK);
}

void ZipWriter::append_bytes(ByteView bytes) {
  check_result(archive_write_data(archive_.get(), bytes.data(), bytes.size()) == std::ssize(bytes));
}

void ZipWriter::finish() { check_result(archive_write_close(archive_.get()) == ARCHIVE_OK); }

void ZipWriter::check_result(bool is_successful) const {
  if (is_successful) return;
  const char* reason = archive_error_string(archive_.get());
  throw std::runtime_error(std::string("cannot write the ZIP file: ") + (reason != nullptr ? reason : "short write"));
}

}  // namespace ridgeline
