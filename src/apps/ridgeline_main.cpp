#include <map>

#include "apps/cli.h"
#include "runtime/program.h"

namespace ridgeline {
namespace {

int run_command_line(int argument_count, char** arguments) {
  CLI::App app("Wildfire camera video over a radio mesh. With no arguments, runs the demo.", "ridgeline");
  app.set_version_flag("--version", RIDGELINE_VERSION);
  app.require_subcommand(1);
  std::map<std::string, Subcommand::Action> actions;
  for (const Subcommand& command : Subcommand::get_registry()) {
    actions[command.name] = command.define(*app.add_subcommand(command.name, command.description));
  }
  try {
    if (argument_count == 1) {
      app.parse("demo");
    } else {
      app.parse(argument_count, arguments);
    }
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
