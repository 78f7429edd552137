#pragma once

#include <map>

#include "client/keyframe_filter.h"
#include "gateway/http/client_host.h"
#include "gateway/http/mailbox.h"

namespace ridgeline {

class NoFootageError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Too few archive nodes answered to tell whether footage is complete.
class ArchiveUnavailableError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Some archive nodes answered, so a reader that allows incomplete footage would have continued.
class IncompleteFootageError : public ArchiveUnavailableError {
 public:
  using ArchiveUnavailableError::ArchiveUnavailableError;
};

// Reads one camera's footage block by block, one page ahead of its caller.
class ArchiveReader final : private ViewerClient::Listener {
 public:
  struct Timeline {
    TimelineReply reply;
    TimelineDates dates;
  };

  // Starts `host`. Reads of blocks throw ArchiveUnavailableError if no archive node answers and, unless
  // `allows_incomplete`, where footage may be hidden.
  ArchiveReader(ClientHost& host, CameraId camera, bool allows_incomplete);

  Task<Timeline> read_timeline(UtcTime begin, UtcTime end);

  // Replaces the range of read_block(). `keyframe_spacing` selects only keyframe blocks, at least that far apart.
  void select_range(UtcTime begin, UtcTime end, std::optional<Duration> keyframe_spacing = std::nullopt,
                    BlockId first_block = {});
  // Returns the blocks that overlap the range and decode to correct pictures, preceded by the rest of the first one's
  // GOP. Empty at the end.
  Task<std::optional<Block>> read_block();

  // Returns the pages of `query` until they hold `min_count` blocks, whether or not those decode. Leaves the selected
  // range as it is.
  Task<std::vector<Block>> read_first_blocks(ArchiveQuery query, std::size_t min_count);
  // Returns `keyframe` and the consecutive blocks after it, enough for a gradual refresh to complete the picture.
  // Leaves the selected range as it is.
  Task<std::vector<Block>> read_refresh_period(Block keyframe);

  // False once any reply has been kUnavailable and was accepted.
  [[nodiscard]] bool is_complete() const { return is_complete_; }

 private:
  void handle_archive_page(MonotonicTime now, RequestId request, const ArchivePage& page) override;
  void handle_timeline(MonotonicTime now, RequestId request, const TimelineReply& reply,
                       const TimelineDates& dates) override;

  struct PageRequest {
    RequestId id = 0;
    ArchiveQuery query;
  };

  PageRequest request_page(const ArchiveQuery& query);
  Task<ArchivePage> wait_for_page(PageRequest request);
  // Queues the blocks of `page` that decode. Returns the query that follows `query`, if any.
  std::optional<ArchiveQuery> admit_page(ArchiveQuery query, ArchivePage page);

  ClientHost& host_;
  CameraId camera_;
  bool allows_incomplete_;
  bool is_complete_ = true;
  Mailbox<std::pair<RequestId, ArchivePage>> pages_;
  // Those that arrived while another was awaited.
  std::map<RequestId, ArchivePage> early_pages_;
  Mailbox<Timeline> timelines_;

  // The page that has been requested. Empty after the last one.
  std::optional<PageRequest> next_page_;
  KeyframeFilter filter_;
  // The last block that filter_ has judged, and the last for which a lead-in has been requested.
  std::optional<BlockId> last_block_;
  std::optional<BlockId> lead_in_block_;
  std::deque<Block> ready_blocks_;
};

// Throws NoFootageError or ArchiveUnavailableError, for a range in which `reader` has found nothing.
[[noreturn]] void throw_for_empty_range(const ArchiveReader& reader);

}  // namespace ridgeline
