#include "apps/node/node_process.h"
#include "mesh/relay.h"

int main(int argument_count, char** arguments) {
  using namespace ridgeline;
  return run_node_program(Role::kRelay, argument_count, arguments, [](NodeProcess& process) {
    process.run_radio_node(*make_relay(process.make_context(), process.get_config().mesh));
  });
}
