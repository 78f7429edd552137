#pragma once

#include <boost/asio/post.hpp>
#include <deque>
#include <mutex>
#include <optional>
#include <variant>

#include "client/websocket/task.h"

namespace ridgeline {

// A queue from any thread to one coroutine. Senders hold no reference to that coroutine, so it can be destroyed at
// any time. The owner must bound what it asks senders for.
template <typename T>
class Mailbox {
  struct State {
    std::mutex mutex;
    std::deque<T> items;
    // Null once the mailbox is destroyed.
    asio::steady_timer* timer = nullptr;
    bool is_waiting = false;
  };

 public:
  class Sender {
   public:
    explicit Sender(std::shared_ptr<State> state) : state_(std::move(state)) {}

    // Discards `item` if the mailbox has been destroyed.
    void push(T item) const {
      const std::scoped_lock lock(state_->mutex);
      if (state_->timer == nullptr) return;
      state_->items.push_back(std::move(item));
      if (!std::exchange(state_->is_waiting, false)) return;
      asio::post(state_->timer->get_executor(), [state = state_] {
        if (state->timer != nullptr) state->timer->cancel();
      });
    }

   private:
    std::shared_ptr<State> state_;
  };

  // `executor` is the receiving coroutine's, and runs on one thread.
  explicit Mailbox(const asio::any_io_executor& executor) : timer_(executor) { state_->timer = &timer_; }
  ~Mailbox() {
    const std::scoped_lock lock(state_->mutex);
    state_->timer = nullptr;
  }

  [[nodiscard]] Sender get_sender() const { return Sender(state_); }

  // Empty after `timeout`.
  Task<std::optional<T>> pop(std::chrono::nanoseconds timeout) {
    const auto deadline = std::chrono::steady_clock::now() + timeout;
    std::optional<T> item = take_item(/*will_wait=*/true);
    for (bool is_due = false; !item && !is_due; item = take_item(!is_due))
      is_due = co_await wait_for_timer(timer_, deadline);
    co_return item;
  }

  Task<T> pop() {
    std::optional<T> item;
    while (!item) item = co_await pop(std::chrono::hours{1});
    co_return *std::move(item);
  }

  std::optional<T> try_pop() { return take_item(/*will_wait=*/false); }

 private:
  // A sender wakes the receiver's thread only if `will_wait`.
  std::optional<T> take_item(bool will_wait) {
    const std::scoped_lock lock(state_->mutex);
    state_->is_waiting = will_wait && state_->items.empty();
    if (state_->items.empty()) return std::nullopt;
    std::optional<T> item = std::move(state_->items.front());
    state_->items.pop_front();
    return item;
  }

  std::shared_ptr<State> state_ = std::make_shared<State>();
  asio::steady_timer timer_;
};

// Runs `function` on `executor`, and returns its result or rethrows its exception. Empty after `timeout`, though
// `function` still runs.
template <typename Function, typename Result = std::invoke_result_t<Function>>
Task<std::optional<Result>> try_call_on(asio::any_io_executor executor, Function function,
                                        std::chrono::nanoseconds timeout) {
  Mailbox<std::variant<std::exception_ptr, Result>> mailbox(co_await asio::this_coro::executor);
  asio::post(executor, [sender = mailbox.get_sender(), call = std::move(function)] {
    try {
      sender.push(call());
    } catch (...) {
      sender.push(std::current_exception());
    }
  });
  auto outcome = co_await mailbox.pop(timeout);
  if (!outcome) co_return std::nullopt;
  if (outcome->index() == 0) std::rethrow_exception(std::get<0>(*outcome));
  co_return std::optional<Result>(std::in_place, std::get<1>(*std::move(outcome)));
}

// The same without a timeout.
template <typename Function, typename Result = std::invoke_result_t<Function>>
Task<Result> call_on(asio::any_io_executor executor, Function function) {
  std::optional<Result> result =
      co_await try_call_on(std::move(executor), std::move(function), std::chrono::years{100});
  co_return std::move(result).value();
}

}  // namespace ridgeline
