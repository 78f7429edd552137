#include "up/up_fixture.h"

namespace ridgeline {
namespace {

TEST_F(UpTest, RestoreCommandImportsIntoAStoppedNodeOnly) {
  const fs::path log_path = directory.get_path() / "restore.log";
  const auto run_restore = [&](const fs::path& config_path, const fs::path& backup_directory) {
    const FileDescriptor log(::open(log_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
    const bool has_succeeded =
        ChildProcess({kProgram, "restore", config_path, backup_directory}, log.get()).wait_for_exit().empty();
    return (has_succeeded ? "success: " : "failure: ") + read_text_file(log_path);
  };
  Command run(*this, "run", {"--duration-s", "0", "--keep-data", "--set", "drain_s=0"});
  ASSERT_TRUE(run.wait_for_events("archive-0", "durable", 1)) << run.read_log();
  const fs::path node_directory = run.get_output() / "nodes/archive-0";
  const fs::path config_path = node_directory / "node.toml";
  const fs::path backup_directory = directory.get_path() / "backup";
  fs::copy(node_directory / "data", backup_directory);
  EXPECT_THAT(run_restore(config_path, backup_directory), testing::ContainsRegex("failure: .*has locked it"));
  run.get_process().send_signal(SIGINT);
  run.get_process().wait_for_exit();

  EXPECT_THAT(run_restore(config_path, node_directory / "data"),
              testing::ContainsRegex("failure: .*own data_directory"));
  EXPECT_THAT(run_restore(config_path, node_directory), testing::ContainsRegex("failure: .*no files of an archive"));
  fs::remove_all(node_directory / "data");
  EXPECT_THAT(run_restore(config_path, backup_directory), testing::ContainsRegex("success: restored [1-9]"));
  EXPECT_THAT(run_restore(config_path, backup_directory), HasSubstr("success: restored 0 blocks"));

  // As a copy of a node with a footage disk below its data directory.
  fs::remove_all(node_directory / "data");
  fs::create_directories(directory.get_path() / "outer/disk-0");
  fs::rename(backup_directory, directory.get_path() / "outer/disk-0/footage");
  for (const char* name : {"outer/node-01", "outer/disk-0/footage/node-01"})
    write_text_file(directory.get_path() / name, "");
  EXPECT_THAT(run_restore(config_path, directory.get_path() / "outer"),
              testing::ContainsRegex("success: restored [1-9]"));
}

}  // namespace
}  // namespace ridgeline
