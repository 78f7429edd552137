// Runs the real programs. Its tests assert nothing about latency, which a loaded machine would distort.
#pragma once

#include <fcntl.h>
#include <fmt/format.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "runtime/test_support.h"
#include "runtime/text_file.h"
#include "support/json_lines.h"
#include "support/temporary_directory.h"
#include "support/wait.h"
#include "testbed/up/child_process.h"
#include "testbed/up/placement.h"

namespace ridgeline {

namespace fs = std::filesystem;
using nlohmann::json;
using testing::HasSubstr;
using testing::IsEmpty;

inline const std::string kProgram = fs::path(RIDGELINE_BINARY_DIRECTORY) / "ridgeline";

inline constexpr std::string_view kSmallScenario = R"(
warmup_s = 2
drain_s = 3
topology = { layout = "chain", hop_count = 3, camera_count = 2 }
radio = { loss = [0.05, 0.1], burst_ms = [5, 10] }
video = { bitrate_kbit_s = 200, gop_s = 0.5 }
viewers = { count = 1, cameras_per_viewer = 1 }
)";

// The IDs of the processes whose command line contains `text`.
inline std::vector<pid_t> find_processes(const std::string& text) {
  std::vector<pid_t> ids;
  for (const auto& entry : fs::directory_iterator("/proc")) {
    std::string command_line;
    std::getline(std::ifstream(entry.path() / "cmdline"), command_line);
    if (command_line.find(text) != std::string::npos) ids.push_back(std::stoi(entry.path().filename()));
  }
  return ids;
}

class UpTest : public testing::Test {
 protected:
  // One `ridgeline up` command, with its own output directory.
  class Command {
   public:
    Command(const UpTest& test, const std::string& name, std::vector<std::string> arguments)
        : output_(test.directory.get_path() / name), log_path_(output_.string() + ".log") {
      arguments.insert(arguments.begin(), {kProgram, "up", test.scenario_path, "--output", output_});
      const FileDescriptor log(::open(log_path_.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
      process_.emplace(arguments, log.get());
    }

    ChildProcess& get_process() { return *process_; }
    [[nodiscard]] const fs::path& get_output() const { return output_; }
    [[nodiscard]] std::string read_log() const { return read_text_file(log_path_); }
    [[nodiscard]] json read_report() const { return json::parse(read_text_file(output_ / "report.json")); }
    [[nodiscard]] std::vector<pid_t> find_nodes(const std::string& name = "") const {
      return find_processes(output_ / "nodes" / name);
    }
    // Waits until `recorder` has written `count` lines of `event`.
    [[nodiscard]] bool wait_for_events(const std::string& recorder, const std::string& event, std::size_t count) const {
      return wait_until([&] { return list_events(recorder, event).size() >= count; });
    }
    [[nodiscard]] std::vector<json> list_events(const std::string& recorder, const std::string& event) const {
      std::vector<json> lines = read_json_lines(output_ / "history" / (recorder + ".jsonl"));
      std::erase_if(lines, [&](const json& line) { return line["event"] != event; });
      return lines;
    }
    void expect_intact_video() {
      ASSERT_EQ(process_->wait_for_exit(), "") << read_log();
      const json report = read_report();
      EXPECT_GT(report["on_time_ratio"], 0);
      EXPECT_GT(report["saved_ratio"], 0);
      for (const char* violation : {"corrupt", "duplicate", "out_of_order", "saved_lost", "saved_without_quorum"}) {
        EXPECT_EQ(report["violations"][violation], 0) << violation << read_log();
      }
      EXPECT_THAT(find_nodes(), IsEmpty());
    }

   private:
    fs::path output_;
    fs::path log_path_;
    std::optional<ChildProcess> process_;
  };

  UpTest() { write_scenario(""); }
  void write_scenario(std::string_view events) const {
    write_text_file(scenario_path, std::string(kSmallScenario).append(events));
  }
  // Three hosts on a loopback address that no other run uses.
  [[nodiscard]] std::vector<std::string> make_host_arguments(int host_index, const std::string& duration_s) const {
    const std::string& address = address_claim.get_hosts().front().name;
    write_secret_file(directory.get_path() / "secret", "the hosts' shared secret");
    return {"--host=" + address + ":14000=gateway,camera",
            "--host=" + address + ":14100=archive:0,archive:1",
            "--host=" + address + ":14200",
            "--host-index=" + std::to_string(host_index),
            "--secret-file=" + (directory.get_path() / "secret").string(),
            "--duration-s=" + duration_s};
  }

  TemporaryDirectory directory;
  fs::path scenario_path = directory.get_path() / "scenario.toml";
  Placement address_claim{{}, {}, {}, /*has_viewers=*/false};
};

}  // namespace ridgeline
