#include "runtime/terminal_text.h"

#include <algorithm>
#include <array>

namespace ridgeline {
namespace {

using namespace std::string_view_literals;

// The first and last encodings of C0, DEL, C1, the line and paragraph separators, and the bidirectional controls.
constexpr std::array<std::pair<std::string_view, std::string_view>, 7> kControlRanges{{
    {"\0"sv, "\x1F"},
    {"\x7F", "\x7F"},
    {"\xC2\x80", "\xC2\x9F"},
    {"\xD8\x9C", "\xD8\x9C"},
    {"\xE2\x80\x8E", "\xE2\x80\x8F"},
    {"\xE2\x80\xA8", "\xE2\x80\xAE"},  // NOLINT(misc-misleading-bidirectional)
    {"\xE2\x81\xA6", "\xE2\x81\xA9"},  // NOLINT(misc-misleading-bidirectional)
}};

}  // namespace

std::string replace_control_characters(std::string_view text, std::string_view kept_characters) {
  std::string result;
  while (!text.empty()) {
    const auto range = std::ranges::find_if(kControlRanges, [&](const auto& bounds) {
      const std::string_view character = text.substr(0, bounds.first.size());
      return bounds.first <= character && character <= bounds.second;
    });
    const bool is_replaced =
        range != kControlRanges.end() && kept_characters.find(text.front()) == std::string_view::npos;
    result += is_replaced ? ' ' : text.front();
    text.remove_prefix(is_replaced ? range->first.size() : 1);
  }
  return result;
}

}  // namespace ridgeline
