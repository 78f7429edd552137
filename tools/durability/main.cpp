#include <CLI/CLI.hpp>

#include "core/error.h"
#include "durability/commands.h"
#include "runtime/program.h"

int main(int argc, char** argv) {
  using namespace ridgeline;
  return run_program("archive_durability", [&] {
    CLI::App app("Checks that archive nodes keep every saved block through faults. Their wired_key must be all zeros.");
    app.require_subcommand(1)->option_defaults()->always_capture_default();
    archive::DurabilityOptions options;
    std::vector<std::string> addresses;
    CLI::App* record = app.add_subcommand("record", "Store blocks as gateway:0, and list those confirmed as saved");
    record->add_option("--cameras", options.camera_count, "Each sends 0.4 MB/s")->check(CLI::Range(1, 2500));
    record->add_option("--duration-s", options.duration_s)->check(CLI::Range(1, 86400));
    CLI::App* check = app.add_subcommand("check", "Read the listed blocks as gateway:1; exit with 1 if one is lost");
    check->add_option("--timeout-s", options.duration_s, "For the nodes to reconcile")->check(CLI::Range(1, 86400));
    check->add_option("--only-node", options.only_node, "Read from this archive node alone");
    for (CLI::App* command : {record, check}) {
      command->add_option("--archive", addresses, "IP:PORT of each archive node, in order")->required();
      command->add_option("--ledger", options.ledger_path, "The list, on a disk that no fault affects")->required();
    }
    CLI11_PARSE(app, argc, argv);
    for (const std::string& text : addresses) {
      const std::optional<SocketAddress> address = SocketAddress::parse(text);
      if (!address) throw ConfigError("--archive must be an IP address and a port, got " + text);
      options.archive_addresses.push_back(*address);
    }
    if (options.only_node >= addresses.size()) throw ConfigError("--only-node must be below the number of --archive");
    if (check->parsed()) return archive::check_blocks(options) ? 0 : kExitFailure;
    archive::record_blocks(options);
    return 0;
  });
}
