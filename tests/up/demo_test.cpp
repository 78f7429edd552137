#include <regex>

#include "up/up_fixture.h"

namespace ridgeline {
namespace {

TEST(Demo, RestartsAKilledNodeAndKeepsRunning) {
  const TemporaryDirectory directory;
  const fs::path output = directory.get_path() / "demo";
  const fs::path log_path = directory.get_path() / "demo.log";
  const FileDescriptor log(::open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  ChildProcess demo({kProgram, "demo", "--cameras=1", "--no-browser", "--output", output}, log.get());
  std::string text;
  std::smatch match;
  ASSERT_TRUE(wait_until([&] {
    return std::regex_search(text = read_text_file(log_path), match, std::regex("Failover: [^']*'(.*)'"));
  })) << text;
  const std::string pattern = match[1];
  const std::vector<pid_t> gateways = find_processes(pattern);
  ASSERT_EQ(gateways.size(), 1);
  EXPECT_THAT(read_text_file(output / "nodes/camera-0/node.toml"), HasSubstr("panorama"));

  ::kill(gateways[0], SIGTERM);
  EXPECT_TRUE(wait_until([&] { return find_processes(pattern).empty(); }));
  EXPECT_TRUE(wait_until([&] { return find_processes(pattern).size() == 1; }));
  EXPECT_THAT(read_text_file(log_path), HasSubstr("gateway:0 was ended by signal 15"));
  demo.send_signal(SIGINT);
  EXPECT_EQ(demo.wait_for_exit(), "");
  EXPECT_THAT(find_processes(output), IsEmpty());
}

}  // namespace
}  // namespace ridgeline
