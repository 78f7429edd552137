#pragma once

#include <CLI/CLI.hpp>

#include "testbed/model/scenario.h"

namespace ridgeline {

inline void add_capacity_limit_flag(CLI::App& app, bool& is_requested) {
  app.add_flag("--capacity-limit", is_requested, "Report the capacity limit even on a map where that takes minutes");
}

// The command-line options of the commands that take a scenario.
class ScenarioOptions {
 public:
  // This object must outlive the parsing of `app`.
  void add_options(CLI::App& app) {
    app.add_option("SCENARIO", path_, "A scenario file; see docs/testbed.md")->required();
    app.add_option("--output", output_directory_, "Where to write the history and report [out/SCENARIO]")
        ->type_name("DIR");
    add_override_option(app, "--duration-s", "duration_s", "Length of the measured interval");
    add_override_option(app, "--seed", "seed", "Replaces the scenario's seed");
    app.add_option("--set", assignments_, "Replaces one key, as in radio.load_factor=0.8; repeatable")
        ->type_name("KEY=VALUE")
        ->allow_extra_args(false);
  }

  [[nodiscard]] Scenario load() const {
    std::vector<std::string> overrides = assignments_;
    overrides.insert(overrides.end(), option_overrides_.begin(), option_overrides_.end());
    return load_scenario(path_, overrides);
  }
  [[nodiscard]] std::filesystem::path get_output_directory() const {
    return output_directory_.empty() ? "out" / path_.stem() : output_directory_;
  }

 private:
  void add_override_option(CLI::App& app, const std::string& name, const std::string& key, const std::string& help) {
    const auto add_override = [this, key](const std::string& value) { option_overrides_.push_back(key + "=" + value); };
    app.add_option_function<std::string>(name, add_override, help)->type_name("N");
  }

  std::filesystem::path path_;
  std::filesystem::path output_directory_;
  std::vector<std::string> assignments_;
  std::vector<std::string> option_overrides_;
};

}  // namespace ridgeline
