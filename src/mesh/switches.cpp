#include "mesh/switches.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "core/error.h"

namespace ridgeline {
namespace {

using Choices = std::vector<std::string>;

void validate_choice(const std::string& name, const std::string& value, const Choices& choices) {
  if (std::ranges::find(choices, value) != choices.end()) return;
  throw ConfigError(fmt::format("{} must be one of {}, got \"{}\"", name, fmt::join(choices, ", "), value));
}

// Sets `target` to the index of `value` in `choices`.
template <typename T>
void parse_choice(const std::string& name, const std::string& value, const Choices& choices, T& target) {
  validate_choice(name, value, choices);
  target = static_cast<T>(std::ranges::find(choices, value) - choices.begin());
}

void parse_milliseconds(const std::string& name, const std::string& value, const Choices& choices,
                        std::optional<Duration>& target) {
  validate_choice(name, value, choices);
  target = value == "auto" ? std::nullopt : std::optional<Duration>(std::stoi(value) * 1ms);
}

void apply_switch(const std::string& name, const std::string& value, Switches& switches) {
  if (name == "forwarding") return parse_choice(name, value, {"priced", "greedy"}, switches.forwarding);
  if (name == "redundancy") return parse_choice(name, value, {"radio_loss", "total_loss"}, switches.redundancy);
  if (name == "allocation") return parse_choice(name, value, {"gateway", "route"}, switches.allocation);
  if (name == "disabled_adaptation") {
    return parse_choice(name, value, {"none", "symbol_size", "repair_count", "burstiness", "pacing"},
                        switches.disabled_adaptation);
  }
  if (name == "substream") return parse_choice(name, value, {"off", "on"}, switches.has_substream);
  if (name == "repair") return parse_choice(name, value, {"off", "on"}, switches.has_repair);
  if (name == "tick_ms") return parse_milliseconds(name, value, {"auto", "1", "2", "3", "4"}, switches.tick_interval);

  throw ConfigError(fmt::format("unknown key {}", name));
}

}  // namespace

void validate_protocol_switch(const std::string& name, const std::string& value) {
  Switches switches;
  apply_switch(name, value, switches);
}

Switches parse_switches(const ProtocolOptions& options) {
  Switches switches;
  for (const auto& [name, value] : options.switches) apply_switch(name, value, switches);
  return switches;
}

}  // namespace ridgeline
