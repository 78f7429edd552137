#pragma once

#include <boost/asio/awaitable.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>

namespace ridgeline {

namespace asio = boost::asio;

// GCC 12 destroys a lambda or an aggregate twice if it is a temporary in a co_await expression. Name it first.
// It also miscompiles a co_await in a condition if the coroutine's outermost block declares no variable.
template <typename T = void>
using Task = asio::awaitable<T>;

// Returns true at `deadline`, or false as soon as `timer` is cancelled.
inline Task<bool> wait_for_timer(asio::steady_timer& timer, asio::steady_timer::time_point deadline) {
  timer.expires_at(deadline);
  boost::system::error_code error;
  co_await timer.async_wait(asio::redirect_error(asio::use_awaitable, error));
  co_return !error;
}

inline Task<bool> wait_for_timer(asio::steady_timer& timer, std::chrono::nanoseconds timeout) {
  return wait_for_timer(timer, std::chrono::steady_clock::now() + timeout);
}

}  // namespace ridgeline
