#pragma once

#include <deque>
#include <map>

#include "archive/archive_client.h"
#include "gateway/subscriber.h"

namespace ridgeline {

// Answers one viewer's archive requests. Destroying it cancels those that are open.
class ArchiveProxy {
 public:
  // A page delays the live blocks on its connection, so it is small unless the viewer has lately read fast.
  static constexpr std::size_t kPageBytes = std::size_t{1} << 20;
  static constexpr std::size_t kMaxPageBytes = std::size_t{8} << 20;

  ArchiveProxy(ArchiveClient& archive, Subscriber& viewer) : archive_(archive), viewer_(viewer) {}
  ArchiveProxy(const ArchiveProxy&) = delete;
  ArchiveProxy& operator=(const ArchiveProxy&) = delete;
  ~ArchiveProxy();

  // Unless it is refused, `request` waits for start_next_request().
  void add_request(const ArchiveRequest& request);
  // Requires has_waiting_request().
  void start_next_request(MonotonicTime now);
  [[nodiscard]] bool has_waiting_request() const { return !waiting_requests_.empty(); }
  // The sum of the open requests' page sizes.
  [[nodiscard]] std::size_t count_requested_bytes() const;

 private:
  struct OpenRequest {
    ArchiveClient::RequestId id = 0;
    std::size_t page_bytes = kPageBytes;
  };

  // Appends the result of `query` to `earlier`.
  void read_page(MonotonicTime now, const ArchiveRequest& request, const ReadQuery& query, ReadPage earlier);
  void finish_page(MonotonicTime now, const ArchiveRequest& request, ReadPage page);
  void send_page(const ArchiveRequest& request, const ReadPage& page);
  void send_timeline(RequestId request, const ArchiveTimeline& timeline);

  ArchiveClient& archive_;
  Subscriber& viewer_;
  std::deque<ArchiveRequest> waiting_requests_;
  std::map<RequestId, OpenRequest> open_requests_;
};

}  // namespace ridgeline
