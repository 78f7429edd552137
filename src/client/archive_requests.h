#pragma once

#include <map>

#include "client/gateway_selector.h"
#include "client/viewer_client.h"

namespace ridgeline {

// A viewer's open archive requests. They are idempotent, so after a failover they are simply sent again.
class ArchiveRequests {
 public:
  ArchiveRequests(GatewaySelector& selector, ViewerClient::Listener& listener)
      : selector_(selector), listener_(listener) {}

  RequestId add_request(MonotonicTime now, bool is_timeline, const ArchiveQuery& query);
  void handle_reply(MonotonicTime now, const ArchiveBlock& message);
  void handle_reply(MonotonicTime now, const ArchivePageFailure& message);
  void handle_reply(MonotonicTime now, const ArchivePageEnd& message);
  void handle_reply(MonotonicTime now, const TimelineDates& message);
  void handle_reply(MonotonicTime now, const TimelineReply& message);
  void handle_failover();
  // Sends the requests that the gateway's limit allows, and fails those that no gateway answers.
  void poll(MonotonicTime now);

 private:
  struct Request {
    ArchiveRequest message;
    MonotonicTime start_time;
    bool is_sent = false;
    int attempt_count = 0;
    std::vector<Block> blocks;
    std::optional<ReadFailure> failure;
    TimelineDates dates;
  };

  void fail_request(MonotonicTime now, const ArchiveRequest& request);

  GatewaySelector& selector_;
  ViewerClient::Listener& listener_;
  std::map<RequestId, Request> requests_;
  RequestId next_id_ = 1;
};

}  // namespace ridgeline
