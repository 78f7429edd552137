#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <deque>

#include "apps/node/wired_runtime.h"
#include "runtime/posix_file_system.h"
#include "runtime/program.h"
#include "runtime/threaded_disk_queue.h"

int main(int argument_count, char** arguments) {
  using namespace ridgeline;
  return run_node_program(Role::kArchive, argument_count, arguments, [](NodeProcess& process) {
    raise_descriptor_limit();
    WiredRuntime runtime(process);
    NodeContext context = process.make_context();
    context.network = &process.get_platform().wrap_network(runtime.get_network());
    std::vector<std::unique_ptr<FileSystem>> file_systems;
    std::deque<ThreadedDiskQueue> queues;
    context.disk_queue = &queues.emplace_back(runtime.get_loop(), kDataDirectoryReadThreadCount);
    for (const std::string& disk : process.get_config().archive.disks) {
      file_systems.push_back(
          make_posix_file_system(process.get_config().data_directory / disk, DirectoryAccess::kExisting));
      context.footage_disks.push_back(
          {disk, file_systems.back().get(), &queues.emplace_back(runtime.get_loop(), kHardDiskReadThreadCount)});
    }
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
