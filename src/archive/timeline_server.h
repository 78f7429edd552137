#pragma once

#include <deque>

#include "archive/storage.h"

namespace ridgeline::archive {

// Does a bounded amount of work, and says where it stopped. Leaves `coverage` to the caller.
TimelineReply list_footage(ExtentIndex& index, std::span<const Extent> log_extents, const TimelineRequest& request);

// Answers timeline requests in turn, on the index's thread: a camera's month has 46,000 rows.
class TimelineServer {
 public:
  TimelineServer(WiredNetwork& network, Storage& storage) : network_(network), storage_(storage) {}

  // Returns false if too many requests are queued.
  bool add_request(NodeId gateway, const TimelineRequest& request);
  void remove_peer(NodeId gateway);
  // Sends the answer of a finished query.
  void finish_query();
  // Call after the other users of the index, which then get a turn between any two queries.
  void start_query(const std::function<Coverage(CameraId)>& get_coverage);

 private:
  struct Answer {
    TimelineReply reply;
    bool has_expired_blocks = false;
  };
  struct Request {
    NodeId gateway;
    TimelineRequest fields;
    // Null until the query starts.
    std::shared_ptr<Answer> answer;
  };

  WiredNetwork& network_;
  Storage& storage_;
  std::deque<Request> requests_;
};

}  // namespace ridgeline::archive
