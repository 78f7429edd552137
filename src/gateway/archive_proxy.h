#pragma once

#include <map>

#include "archive/archive_client.h"
#include "gateway/subscriber.h"

namespace ridgeline {

// Answers one viewer's archive requests. Destroying it cancels those that are open.
class ArchiveProxy {
 public:
  ArchiveProxy(ArchiveClient& archive, Subscriber& viewer) : archive_(archive), viewer_(viewer) {}
  ArchiveProxy(const ArchiveProxy&) = delete;
  ArchiveProxy& operator=(const ArchiveProxy&) = delete;
  ~ArchiveProxy();

  void handle_request(MonotonicTime now, const ArchiveRequest& request);

 private:
  // Appends the result of `query` to `earlier`.
  void read_page(MonotonicTime now, const ArchiveRequest& request, const ReadQuery& query, ReadPage earlier);
  void finish_page(MonotonicTime now, const ArchiveRequest& request, ReadPage page);
  void send_page(const ArchiveRequest& request, const ReadPage& page);
  void send_timeline(RequestId request, const std::vector<TimelineRange>& ranges);

  ArchiveClient& archive_;
  Subscriber& viewer_;
  std::map<RequestId, ArchiveClient::RequestId> open_requests_;
};

}  // namespace ridgeline
