#pragma once

#include <string>
#include <string_view>

namespace ridgeline {

// Replaces with a space each character of the UTF-8 `text` that would move a terminal's cursor or reorder the text
// around it, except for the ASCII characters in `kept_characters`.
std::string replace_control_characters(std::string_view text, std::string_view kept_characters = "");

}  // namespace ridgeline
