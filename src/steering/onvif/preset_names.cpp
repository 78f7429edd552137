#include "steering/onvif/preset_names.h"

#include <fmt/format.h>

#include <boost/algorithm/string/trim.hpp>
#include <boost/locale/encoding_utf.hpp>

#include "runtime/terminal_text.h"
#include "steering/onvif/soap_client.h"
#include "steering/steering_messages.h"

namespace ridgeline {
namespace {

constexpr std::size_t kMaxTokenSuffixBytes = 24;

// Drops invalid UTF-8, and so a character that `max_size_bytes` would split.
std::string normalize_name(const std::string& name, std::size_t max_size_bytes) {
  const std::string text = boost::trim_copy(replace_control_characters(boost::locale::conv::utf_to_utf<char>(name)));
  return boost::trim_copy(boost::locale::conv::utf_to_utf<char>(text.substr(0, max_size_bytes)));
}

}  // namespace

PtzResult name_presets(pugi::xml_node response) {
  PtzResult result;
  // By index in result.presets, the token of each preset whose name an earlier one has.
  std::map<std::size_t, std::string> duplicates;
  for (const pugi::xml_node element : find_elements(response, "Preset")) {
    const std::string token = element.attribute("token").value();
    std::string name = normalize_name(find_element(element, "Name").text().get(), kMaxPresetNameBytes);
    if (name.empty()) name = normalize_name(token, kMaxPresetNameBytes);
    // Nothing can recall it.
    if (token.empty() || name.empty()) continue;
    if (!result.preset_tokens.emplace(name, token).second) duplicates[result.presets.size()] = token;
    result.presets.push_back(std::move(name));
  }
  // The suffix is the token, so that removing a preset gives its name to no other duplicate.
  for (const auto& [index, token] : duplicates) {
    std::string& name = result.presets[index];
    const std::string stem = name;
    for (std::size_t attempt = 0; !result.preset_tokens.emplace(name, token).second; ++attempt) {
      const std::string suffix = fmt::format(" ({}{})", normalize_name(token, kMaxTokenSuffixBytes),
                                             attempt == 0 ? "" : fmt::format(" {}", index + attempt));
      name = normalize_name(stem, kMaxPresetNameBytes - suffix.size()) + suffix;
    }
  }
  return result;
}

}  // namespace ridgeline
