#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "apps/node/wired_runtime.h"
#include "runtime/program.h"

int main(int argument_count, char** arguments) {
  using namespace ridgeline;
  return run_node_program(Role::kArchive, argument_count, arguments, [](NodeProcess& process) {
    raise_descriptor_limit();
    WiredRuntime runtime(process);
    NodeContext context = process.make_context();
    context.network = &process.get_platform().wrap_network(runtime.get_network());
    boost::asio::thread_pool compactor_thread(1);
    context.run_in_background = [&](std::function<void()> task) {
      boost::asio::post(compactor_thread, std::move(task));
    };
    ArchiveConfig config = process.get_config().archive;
    config.retired_nodes = process.get_config().wired.retired;
    std::unique_ptr<Node> node;
    // A signal during the scan of the segments must stop the node too.
    runtime.stop_on_signal(node);
    node = make_archive_node(context, config);
    runtime.start_node(*node);
    runtime.run_loop();
  });
}
