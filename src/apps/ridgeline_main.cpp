#include <map>

#include "apps/cli.h"
#include "runtime/program.h"

namespace ridgeline {
namespace {

int run_command_line(int argument_count, char** arguments) {
  CLI::App app("Wildfire camera video over a radio mesh. With no arguments, runs the demo.", "ridgeline");
  app.set_version_flag("--version", RIDGELINE_VERSION);
  // If one were required, the error for a mistyped name would not quote it.
  app.require_subcommand(0, 1);
  std::map<std::string, Subcommand::Action> actions;
  for (const Subcommand& command : Subcommand::get_registry()) {
    actions[command.name] = command.define(*app.add_subcommand(command.name, command.description));
  }
  try {
    app.parse(argument_count, arguments);
    if (app.get_subcommands().empty()) app.parse("demo");
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kExitBadInput;
  }
  return actions.at(app.get_subcommands().front()->get_name())();
}

}  // namespace
}  // namespace ridgeline

int main(int argument_count, char** arguments) {
  return ridgeline::run_program("ridgeline", [&] { return ridgeline::run_command_line(argument_count, arguments); });
}
