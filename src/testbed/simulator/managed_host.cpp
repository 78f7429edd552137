#include "testbed/simulator/managed_host.h"

#include "config/desired_state_files.h"
#include "management/launcher.h"

namespace ridgeline {
namespace {

NodeConfig parse_files(const NodeConfigText& text) { return parse_node_config(text, "node.toml"); }

}  // namespace

ManagedHost::ManagedHost(NodeContext context, const NodeConfigText& installed_files,
                         const std::set<std::uint64_t>& broken_serials, const NodeFactory& make_node)
    : poll_time_(context.boot_time) {
  const NodeConfig installed = parse_files(installed_files);
  AgentConfig config{.id = context.id,
                     .boot_id = context.boot_id,
                     .boot_time = context.boot_time,
                     .provisioning_key = *installed.provisioning_key,
                     .signing_public_key = *installed.signing_public_key,
                     .installed_files = installed_files,
                     .target = {context.id.role},
                     .log_message = context.log_warning};
  launch_release(*context.file_system, "simulator", config.target, [&](const ReleaseProgram& program) {
    config.running_release_serial = program.serial;
    return std::nullopt;
  });
  is_broken_ = broken_serials.contains(config.running_release_serial);
  if (is_broken_) context.radio = this;
  agent_.emplace(std::move(config), *context.file_system, static_cast<FilesHost&>(*this));
  agent_->set_radio(*context.radio);
  channel_server_.emplace(*installed.management_key, context.boot_id,
                          [this](MonotonicTime now, ByteView request) { return run_operation(*this, now, request); });
  MeshConfig mesh = parse_files(agent_->get_files()).mesh;
  mesh.answer_management_request = std::bind_front(&ChannelServer::answer_packet, &*channel_server_);
  mesh.extension = &*agent_;
  node_ = make_node(context, mesh);
}

LinkSettings ManagedHost::check_files(const NodeConfigText& text) const {
  return read_link_settings(parse_files(text));
}

bool ManagedHost::needs_restart(const NodeConfigText& running, const NodeConfigText& text) const {
  return !list_unreloadable_keys(running, text).empty();
}

void ManagedHost::visit_metrics(const MetricVisitor& visitor) const {
  node_->visit_metrics(visitor);
  agent_->visit_metrics(visitor);
}

}  // namespace ridgeline
