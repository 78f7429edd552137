#include "gateway/http/picture_cache.h"

namespace ridgeline {
namespace {

constexpr Duration kFailureLifetime = 1s;
constexpr Duration kLatestLifetime = 5s;
constexpr Duration kRecordedLifetime = 10min;
constexpr std::size_t kMaxSizeBytes = std::size_t{128} << 20;

}  // namespace

Task<std::shared_ptr<const Picture>> PictureCache::get_picture(PictureQuery query, Reader read_picture) {
  Mailbox<Outcome> mailbox(co_await asio::this_coro::executor);
  Outcome outcome;
  if (add_waiter(query, mailbox.get_sender())) {
    try {
      Picture picture = co_await read_picture();
      outcome = std::make_shared<const Picture>(std::move(picture));
    } catch (...) {
      outcome = std::current_exception();
    }
    finish_read(query, outcome);
  }
  outcome = co_await mailbox.pop();
  if (outcome.index() == 0) std::rethrow_exception(std::get<0>(outcome));
  co_return std::get<1>(outcome);
}

bool PictureCache::add_waiter(const PictureQuery& query, const Mailbox<Outcome>::Sender& waiter) {
  const std::scoped_lock lock(mutex_);
  const Clock::time_point now = Clock::now();
  while (!queries_by_expiry_.empty() && (queries_by_expiry_.begin()->first <= now || size_bytes_ > kMaxSizeBytes)) {
    const auto oldest = queries_by_expiry_.extract(queries_by_expiry_.begin());
    size_bytes_ -= get_size_bytes(entries_.extract(oldest.mapped()).mapped().outcome.value());
  }
  const auto [entry, is_new] = entries_.try_emplace(query);
  if (const std::optional<Outcome>& outcome = entry->second.outcome) {
    waiter.push(*outcome);
  } else {
    entry->second.waiters.push_back(waiter);
  }
  return is_new;
}

void PictureCache::finish_read(const PictureQuery& query, const Outcome& outcome) {
  const std::scoped_lock lock(mutex_);
  Entry& entry = entries_.at(query);
  entry.outcome = outcome;
  for (const auto& waiter : std::exchange(entry.waiters, {})) waiter.push(outcome);
  const Duration picture_lifetime = query.time ? kRecordedLifetime : kLatestLifetime;
  queries_by_expiry_.emplace(Clock::now() + (outcome.index() == 0 ? kFailureLifetime : picture_lifetime), query);
  size_bytes_ += get_size_bytes(outcome);
}

std::size_t PictureCache::get_size_bytes(const Outcome& outcome) {
  return sizeof(Entry) + (outcome.index() == 0 ? 0 : std::get<1>(outcome)->snapshot.file.size());
}

}  // namespace ridgeline
