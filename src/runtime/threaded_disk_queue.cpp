#include "runtime/threaded_disk_queue.h"

#include <boost/asio/post.hpp>

namespace ridgeline {

void ThreadedDiskQueue::submit_task(IoClass io_class, std::function<void()> work,
                                    std::function<void()> handle_completion) {
  boost::asio::thread_pool& threads = io_class == IoClass::kCommit  ? commit_thread_
                                      : io_class == IoClass::kRead  ? read_threads_
                                      : io_class == IoClass::kIndex ? index_thread_
                                                                    : background_thread_;
  boost::asio::post(threads,
                    [&loop = loop_, work = std::move(work), complete = std::move(handle_completion)]() mutable {
                      work();
                      boost::asio::post(loop.get_io_context(), [&loop, complete = std::move(complete)] {
                        complete();
                        loop.request_poll();
                      });
                    });
}

}  // namespace ridgeline
