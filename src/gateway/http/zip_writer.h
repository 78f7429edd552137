#pragma once

#include <memory>
#include <string>

#include "core/bytes.h"
#include "core/units.h"

struct archive;

namespace ridgeline {

// Writes an uncompressed ZIP file of any size as a stream. Methods throw std::runtime_error.
class ZipWriter {
 public:
  ZipWriter();
  ZipWriter(const ZipWriter&) = delete;
  ZipWriter& operator=(const ZipWriter&) = delete;

  // Ends the previous file.
  void begin_file(const std::string& name, UtcTime modification_time);
  void append_bytes(ByteView bytes);
  void finish();
  // Returns what has been written since the last call.
  Bytes take_output() { return std::exchange(output_, {}); }

 private:
  void check_result(bool is_successful) const;

  Bytes output_;
  std::unique_ptr<struct ::archive, int (*)(struct ::archive*)> archive_;
};

}  // namespace ridgeline
