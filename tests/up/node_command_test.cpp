#include "up/up_fixture.h"

namespace ridgeline {
namespace {

using testing::AllOf;
using testing::StartsWith;

class NodeCommandTest : public UpTest {
 protected:
  std::string run_node_command(const std::string& operation, const std::string& node) {
    const fs::path log_path = directory.get_path() / "node.log";
    const FileDescriptor log(::open(log_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
    const std::string outcome =
        ChildProcess({kProgram, "node", operation, node, "--json", "--endpoints", run.get_output() / "endpoints.json"},
                     log.get())
            .wait_for_exit();
    return outcome + read_text_file(log_path);
  }

  Command run{*this, "run", {"--duration-s", "0", "--keep-data", "--set", "drain_s=0"}};
};

TEST_F(NodeCommandTest, ReadsTheLogOfANodeAndRestartsIt) {
  ASSERT_TRUE(run.wait_for_events("archive-0", "durable", 1)) << run.read_log();
  for (const auto& [node, directory_name] : {std::pair("camera:1", "camera-1"), {"relay:0", "relay-0"}}) {
    const fs::path config_path = run.get_output() / "nodes" / directory_name / "node.toml";
    const std::string config = read_text_file(config_path);
    write_text_file(config_path, "unknown_key = 1\n" + config);
    EXPECT_THAT(run_node_command("restart", node),
                AllOf(StartsWith("exited with status 1"), HasSubstr("keeps running"), HasSubstr("unknown_key")));
    write_text_file(config_path, config);

    ::kill(run.find_nodes(directory_name).at(0), SIGHUP);
    ASSERT_TRUE(wait_until([&] { return run_node_command("log", node).find("reloaded") != std::string::npos; }));
    EXPECT_EQ(json::parse(run_node_command("restart", node))["node"], node);
    // The new boot has an empty log. A call that the restart overtakes is repeated.
    EXPECT_TRUE(wait_until([&] {
      const json log = json::parse(run_node_command("log", node), nullptr, /*allow_exceptions=*/false);
      return log.is_object() && log["lines"].empty();
    }));
  }
  EXPECT_THAT(run_node_command("log", "relay:99"), AllOf(StartsWith("exited with status 2"), HasSubstr("no node")));
  EXPECT_THAT(run_node_command("restart", "gateway:0"), HasSubstr("must be a relay or a camera node"));
  const std::size_t saved_count = run.list_events("archive-0", "durable").size();
  EXPECT_TRUE(run.wait_for_events("archive-0", "durable", saved_count + 20));
  run.get_process().send_signal(SIGINT);
  run.expect_intact_video();
}

}  // namespace
}  // namespace ridgeline
