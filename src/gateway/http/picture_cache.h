#pragma once

#include <map>

#include "core/ids.h"
#include "gateway/http/mailbox.h"
#include "media/ffmpeg/snapshot.h"

namespace ridgeline {

struct PictureQuery {
  CameraId camera = 0;
  // Empty for the latest picture, which may be `max_age` old.
  std::optional<UtcTime> time;
  Duration max_age{};
  int max_width = 0;
  int quantizer = kFineJpegQuantizer;
  auto operator<=>(const PictureQuery&) const = default;
};

struct Picture {
  Snapshot snapshot;
  // From find_pose_text().
  std::string pose_text;
  bool is_date_estimated = false;
  // Only of the latest picture, when it was read.
  std::optional<Duration> age;
  bool is_age_unverified = false;
};

// Decodes a picture once for all who ask for it within its lifetime. Thread-safe.
class PictureCache {
 public:
  using Reader = std::function<Task<Picture>()>;

  // Rethrows the exception of `read_picture`, which is remembered briefly too.
  Task<std::shared_ptr<const Picture>> get_picture(PictureQuery query, Reader read_picture);

 private:
  using Clock = std::chrono::steady_clock;
  using Outcome = std::variant<std::exception_ptr, std::shared_ptr<const Picture>>;
  struct Entry {
    // Empty during the read.
    std::optional<Outcome> outcome;
    std::vector<Mailbox<Outcome>::Sender> waiters;
  };

  // Returns true if the caller must read the picture.
  bool add_waiter(const PictureQuery& query, const Mailbox<Outcome>::Sender& waiter);
  void finish_read(const PictureQuery& query, const Outcome& outcome);
  static std::size_t get_size_bytes(const Outcome& outcome);

  std::mutex mutex_;
  std::map<PictureQuery, Entry> entries_;
  // Of the entries that have an outcome.
  std::multimap<Clock::time_point, PictureQuery> queries_by_expiry_;
  std::size_t size_bytes_ = 0;
};

}  // namespace ridgeline
