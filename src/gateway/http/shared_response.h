#pragma once

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <functional>
#include <vector>

#include "gateway/http/mailbox.h"

namespace ridgeline {

// Produces one response body for all the requests that wait for it, and rests in proportion to what that cost. So many
// pollers cost no more than a few, and unlike with a cache, no body is older than its request. Thread-safe.
class SharedResponse {
 public:
  using Body = std::shared_ptr<const std::string>;
  using Producer = std::function<Task<std::string>()>;

  // Any waiting caller's `produce` may serve all of them, and may outlive its caller. Rethrows its exception.
  Task<Body> get_body(Producer produce) {
    const asio::any_io_executor executor = co_await asio::this_coro::executor;
    Mailbox<Outcome> mailbox(executor);
    if (add_waiter(mailbox.get_sender())) asio::co_spawn(executor, serve_waiters(std::move(produce)), asio::detached);
    const Outcome outcome = co_await mailbox.pop();
    if (outcome.index() == 0) std::rethrow_exception(std::get<0>(outcome));
    co_return std::get<Body>(outcome);
  }

 private:
  using Outcome = std::variant<std::exception_ptr, Body>;
  using Waiter = Mailbox<Outcome>::Sender;
  using Clock = std::chrono::steady_clock;

  static constexpr int kRestFactor = 30;
  static constexpr std::chrono::milliseconds kMaxRest{900};

  // Returns true if nothing serves the waiters yet.
  bool add_waiter(Waiter waiter) {
    const std::scoped_lock lock(mutex_);
    waiters_.push_back(std::move(waiter));
    return !std::exchange(is_serving_, true);
  }

  std::vector<Waiter> take_waiters() {
    const std::scoped_lock lock(mutex_);
    is_serving_ = !waiters_.empty();
    return std::exchange(waiters_, {});
  }

  Task<> serve_waiters(Producer produce) {
    asio::steady_timer timer(co_await asio::this_coro::executor);
    for (std::vector<Waiter> waiters = take_waiters(); !waiters.empty(); waiters = take_waiters()) {
      const Clock::time_point start_time = Clock::now();
      Outcome outcome;
      try {
        std::string body = co_await produce();
        outcome = std::make_shared<const std::string>(std::move(body));
      } catch (...) {
        outcome = std::current_exception();
      }
      const Clock::duration rest = std::min<Clock::duration>(kRestFactor * (Clock::now() - start_time), kMaxRest);
      for (const Waiter& waiter : waiters) waiter.push(outcome);
      co_await wait_for_timer(timer, rest);
    }
  }

  std::mutex mutex_;
  std::vector<Waiter> waiters_;
  bool is_serving_ = false;
};

}  // namespace ridgeline
