#include "media/rtsp/keep_alive.h"

#include <algorithm>
#include <boost/algorithm/string.hpp>

namespace ridgeline {

void KeepAlivePolicy::start_session(std::string_view public_methods) {
  methods_.front().is_offered = boost::icontains(public_methods, methods_.front().name);
  next_index_ = 0;
  // The refusals may have come from a camera that was shutting down.
  if (std::ranges::all_of(methods_, &Method::is_refused)) {
    for (Method& method : methods_) method.is_refused = false;
  }
}

void KeepAlivePolicy::record_refusal(std::string_view name) {
  for (Method& method : methods_) method.is_refused |= method.name == name;
  accepts_play_ &= name != "PLAY";
}

std::optional<std::string_view> KeepAlivePolicy::select_method() {
  const bool allows_any_method = needs_receiver_reports();
  for (std::size_t count = 0; count < methods_.size(); ++count) {
    const Method& method = methods_.at(next_index_++ % methods_.size());
    if (!method.is_refused && (method.is_offered || allows_any_method)) return method.name;
  }
  return std::nullopt;
}

bool KeepAlivePolicy::needs_receiver_reports() const { return is_escalated_ || !has_offered_method(); }

bool KeepAlivePolicy::has_offered_method() const {
  return std::ranges::any_of(methods_, [](const Method& method) { return method.is_offered && !method.is_refused; });
}

}  // namespace ridgeline
