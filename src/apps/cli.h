// A cli_*.cpp file in this directory adds a subcommand to `ridgeline` by defining one Subcommand:
//
//   const Subcommand kCheck("check", "Check a run's history", [](CLI::App& app) -> Subcommand::Action {
//     auto directory = std::make_shared<std::string>();
//     app.add_option("DIR", *directory, "The run's output directory")->required();
//     return [directory] { return check_directory(*directory) ? 0 : 1; };
//   });
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <vector>

namespace ridgeline {

struct Subcommand {
  // Returns the exit status. An exception is printed; ConfigError gives status 2 and any other gives 1.
  using Action = std::function<int()>;
  // Declares the options on `app`, and returns what to run once they have been parsed.
  using Definition = Action (*)(CLI::App& app);

  Subcommand(const char* command_name, const char* command_description, Definition command_definition)
      : name(command_name), description(command_description), define(command_definition) {
    get_registry().push_back(*this);
  }

  static std::vector<Subcommand>& get_registry() {
    static std::vector<Subcommand> registry;
    return registry;
  }

  const char* name;
  const char* description;
  Definition define;
};

}  // namespace ridgeline
