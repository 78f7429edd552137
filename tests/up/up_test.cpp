#include "up/up_fixture.h"

namespace ridgeline {
namespace {

TEST_F(UpTest, CarriesVideoThroughEveryFaultAndCleansUp) {
  write_scenario(R"(event = [
    { at_s = 0, action = "focus", target = "all_cameras" },
    { at_s = 0, action = "surge", target = "camera:1", factor = 4 },
    { at_s = 0, action = "clock_step", target = "archive:2", offset_s = 3600 },
    { at_s = 0.2, action = "throttle", target = "all_relays", factor = 0.5, duration_s = 1 },
    { at_s = 0.5, action = "rollback", target = "archive:0", snapshot_at_s = 0, duration_s = 0.2 },
    { at_s = 0.5, action = "kill", target = "busiest_relays:1", duration_s = 0.2 },
    { at_s = 1, action = "kill", target = "camera:0", duration_s = 0.2 },
    { at_s = 1.5, action = "pause", target = "relay:1", duration_s = 0.2 },
    { at_s = 2, action = "isolate", target = "gateway:0", duration_s = 0.5 },
    { at_s = 3, action = "wipe", target = "archive:0", duration_s = 0.2 },
  ])");
  Command run(*this, "run", {"--duration-s", "6"});
  run.expect_intact_video();
  EXPECT_FALSE(fs::exists(run.get_output() / "nodes"));
  EXPECT_EQ(run.list_events("testbed", "fault").size(), 17);
  EXPECT_EQ(run.list_events("viewer-0", "subscribed").size(), 2) << "focus adds the second camera";

  std::set<std::uint32_t> epochs;
  for (const json& line : run.list_events("camera-0", "captured"))
    epochs.insert(BlockId::from_number(line["block"]).epoch);
  EXPECT_EQ(epochs.size(), 2) << "the killed camera restarts with a new epoch";
  const json report = run.read_report();
  EXPECT_GT(report["captured_mbit_s"], 0.7) << "the surge raises 0.4 Mbit/s to 1";
  for (const char* role : {"camera", "relay", "gateway", "archive", "viewer"}) {
    EXPECT_GT(report["cpu_cores"][role], 0) << role;
    EXPECT_GT(report["pss_mib"][role], 0) << role;
  }
  const json endpoints = json::parse(read_text_file(run.get_output() / "endpoints.json"));
  EXPECT_THAT(endpoints["gateways"][0].get<std::string>(), testing::StartsWith("http://127.0.0.1:"));
}

TEST_F(UpTest, InterruptEndsAnUnboundedRunWithAReport) {
  Command run(*this, "run", {"--duration-s", "0", "--set", "warmup_s=0"});
  ASSERT_TRUE(run.wait_for_events("gateway-0", "saved", 20)) << run.read_log();
  run.get_process().send_signal(SIGINT);
  run.expect_intact_video();
}

TEST_F(UpTest, KilledSupervisorLeavesNoProcessEvenAPausedOne) {
  write_scenario(R"(event = [{ at_s = 0, action = "pause", target = "relay:0" }])");
  Command run(*this, "run", {});
  ASSERT_TRUE(run.wait_for_events("testbed", "fault", 1)) << run.read_log();
  EXPECT_EQ(run.find_nodes().size(), 11);
  run.get_process().send_signal(SIGKILL);
  EXPECT_TRUE(wait_until([&] { return run.find_nodes().empty(); }));
}

TEST_F(UpTest, CrashedNodeFailsTheRun) {
  Command run(*this, "run", {});
  ASSERT_TRUE(wait_until([&] { return fs::exists(run.get_output() / "endpoints.json"); })) << run.read_log();
  ::kill(run.find_nodes("relay-1/").at(0), SIGKILL);
  EXPECT_EQ(run.get_process().wait_for_exit(), "exited with status 1");
  EXPECT_THAT(run.read_log(), HasSubstr("relay:1 was ended by signal 9"));
  EXPECT_THAT(run.find_nodes(), IsEmpty());
}

TEST_F(UpTest, StalledNodeIsReportedAsHostOverload) {
  Command run(*this, "run", {"--duration-s", "0", "--set", "warmup_s=0"});
  ASSERT_TRUE(run.wait_for_events("gateway-0", "saved", 1)) << run.read_log();
  const pid_t relay = run.find_nodes("relay-0/").at(0);
  ::kill(relay, SIGSTOP);
  std::this_thread::sleep_for(1s);
  ::kill(relay, SIGCONT);
  ASSERT_TRUE(run.wait_for_events("gateway-0", "saved", run.list_events("gateway-0", "saved").size() + 10));
  run.get_process().send_signal(SIGINT);
  ASSERT_EQ(run.get_process().wait_for_exit(), "");
  EXPECT_THAT(run.read_log(), HasSubstr("this host was overloaded"));
}

TEST_F(UpTest, RefusesWhatItCannotRunAndDeletesNothing) {
  const auto expect_refusal = [&](const std::vector<std::string>& arguments, int status, const std::string& message) {
    Command run(*this, "run", arguments);
    EXPECT_EQ(run.get_process().wait_for_exit(), fmt::format("exited with status {}", status));
    EXPECT_THAT(run.read_log(), HasSubstr(message));
  };
  expect_refusal({"--set", "video.bitrate_kbit_s=200000", "--duration-s", "1000000"}, 1, "disk is too small");
  expect_refusal({"--host", "127.0.0.1"}, 2, "--host needs --secret-file");
  const fs::path user_file = directory.get_path() / "nodes/notes.txt";
  fs::create_directory(user_file.parent_path());
  write_text_file(user_file, "");
  expect_refusal({"--data-directory", directory.get_path()}, 2, "holds files that `up` did not create");
  EXPECT_TRUE(fs::exists(user_file));
  write_scenario(R"(event = [{ at_s = 1, action = "power_loss", target = "archive:0" }])");
  expect_refusal({}, 2, "scenario.toml:8");
}

TEST_F(UpTest, HostRejoinsOnItsOldDataAndHistoriesAreMerged) {
  write_scenario(R"(event = [{ at_s = 0, action = "kill", target = "archive:2" }])");
  Command relay_host(*this, "host-2", make_host_arguments(2, "0"));
  Command coordinator(*this, "host-0", make_host_arguments(0, "0"));
  std::optional<Command> archive_host(std::in_place, *this, "host-1", make_host_arguments(1, "0"));
  ASSERT_TRUE(coordinator.wait_for_events("testbed", "fault", 1)) << coordinator.read_log();
  ASSERT_TRUE(
      coordinator.wait_for_events("gateway-0", "saved", coordinator.list_events("gateway-0", "saved").size() + 10));

  // Only this host holds the latest saved blocks, so the read-back needs its old data.
  archive_host->get_process().send_signal(SIGKILL);
  ASSERT_TRUE(coordinator.wait_for_events("testbed", "fault", 2));
  archive_host.emplace(*this, "host-1", make_host_arguments(1, "0"));
  ASSERT_TRUE(coordinator.wait_for_events("testbed", "fault", 3)) << archive_host->read_log();
  ASSERT_TRUE(
      coordinator.wait_for_events("gateway-0", "saved", coordinator.list_events("gateway-0", "saved").size() + 10));

  coordinator.get_process().send_signal(SIGINT);
  coordinator.expect_intact_video();
  EXPECT_EQ(archive_host->get_process().wait_for_exit(), "") << archive_host->read_log();
  EXPECT_EQ(relay_host.get_process().wait_for_exit(), "") << relay_host.read_log();
  EXPECT_EQ(coordinator.list_events("archive-0", "durable"), archive_host->list_events("archive-0", "durable"));
  EXPECT_GT(coordinator.read_report()["hosts"][2]["clock_uncertainty_us"], 0);
}

TEST_F(UpTest, ReadBackIncludesTheBlocksThatAreSavedAfterTheDrain) {
  // The drain ends at at_s = 5.
  write_scenario(R"(event = [{ at_s = 3, action = "pause", target = "archive:0", duration_s = 2.5 },
                             { at_s = 3, action = "pause", target = "archive:1", duration_s = 2.5 }])");
  Command run(*this, "run", {"--duration-s", "2"});
  run.expect_intact_video();
  const json finished = run.list_events("testbed", "finished").at(0);
  EXPECT_GT(finished.at("read_back_start_us"), run.list_events("testbed", "fault").back()["time_us"]);
  EXPECT_GT(run.list_events("gateway-0", "saved").back()["time_us"], finished["drain_end_us"]);
}

TEST_F(UpTest, ReadBackWaitsForAHostThatStallsUntilItCountsAsLost) {
  const auto make_arguments = [&](int host_index) {
    std::vector<std::string> arguments = make_host_arguments(host_index, "2");
    arguments[1] = "--host=" + address_claim.get_hosts().front().name + ":14100=viewer";
    return arguments;
  };
  Command coordinator(*this, "host-0", make_arguments(0));
  Command viewer_host(*this, "host-1", make_arguments(1));
  Command relay_host(*this, "host-2", make_arguments(2));
  ASSERT_TRUE(coordinator.wait_for_events("testbed", "interval", 1)) << coordinator.read_log();
  viewer_host.get_process().send_signal(SIGSTOP);
  // The cameras stop with the drain, and the read-back would start at most 2 s later.
  ASSERT_TRUE(wait_until([&] { return coordinator.find_nodes("camera-").empty(); }));
  std::this_thread::sleep_for(3s);
  viewer_host.get_process().send_signal(SIGCONT);
  coordinator.expect_intact_video();
  EXPECT_THAT(coordinator.read_log(), HasSubstr("host 1 is lost"));
}

TEST_F(UpTest, HostsWithDifferentScenariosFailTogether) {
  Command coordinator(*this, "host-0", make_host_arguments(0, "5"));
  Command member(*this, "host-1", make_host_arguments(1, "6"));
  EXPECT_EQ(coordinator.get_process().wait_for_exit(), "exited with status 2");
  EXPECT_EQ(member.get_process().wait_for_exit(), "exited with status 1");
  EXPECT_THAT(member.read_log(), HasSubstr("host 1 was given a different scenario"));
}

TEST_F(UpTest, KeptConfigurationRunsWithoutTheEmulatorAndReloads) {
  Command run(*this, "run", {"--keep-data", "--duration-s", "0.1", "--set", "warmup_s=0", "--set", "drain_s=0"});
  ASSERT_EQ(run.get_process().wait_for_exit(), "") << run.read_log();
  const fs::path nodes = run.get_output() / "nodes";
  const fs::path keys_path = nodes / "gateway-0/keys.toml";
  const std::string all_keys = read_text_file(keys_path);
  const std::size_t key_start = all_keys.find("\"camera:1\"");
  write_secret_file(keys_path, std::string(all_keys).insert(key_start, "#"));

  const fs::path log_path = directory.get_path() / "deployed.log";
  const FileDescriptor log(::open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  std::map<std::string, ChildProcess> processes;
  for (const std::string name : {"relay-0", "relay-1", "camera-0", "camera-1", "gateway-0", "archive-0", "archive-1"}) {
    const std::string program = kProgram + "-" + name.substr(0, name.find('-'));
    processes.try_emplace(name, std::vector<std::string>{program, nodes / name / "node.toml"}, log.get());
  }
  const auto receives_video = [&](const std::string& camera) {
    const fs::path video_path = directory.get_path() / "video.ts";
    const FileDescriptor video(::open(video_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
    ChildProcess(
        {kProgram, "watch", camera, "--video", "--duration-s=1", "--endpoints", run.get_output() / "endpoints.json"},
        video.get())
        .wait_for_exit();
    return fs::file_size(video_path) > 10'000;
  };
  const auto reload_gateway = [&](const std::string& keys, const std::string& expected_message) {
    write_secret_file(keys_path, keys);
    processes.at("gateway-0").send_signal(SIGHUP);
    return wait_until([&] { return read_text_file(log_path).find(expected_message) != std::string::npos; });
  };
  ASSERT_TRUE(wait_until([&] { return receives_video("0"); })) << read_text_file(log_path);
  EXPECT_FALSE(receives_video("1"));
  EXPECT_TRUE(reload_gateway("mesh_key = 1", "kept the previous configuration"));
  EXPECT_TRUE(reload_gateway(all_keys, "gateway:0: reloaded"));
  EXPECT_TRUE(wait_until([&] { return receives_video("1"); }));

  ChildProcess second_archive({kProgram + "-archive", nodes / "archive-0/node.toml"}, log.get());
  EXPECT_NE(second_archive.wait_for_exit(), "");
  EXPECT_THAT(read_text_file(log_path), HasSubstr("lock"));
}

TEST_F(UpTest, RunsLinkRatesAndSectorsAndMeasuresTheNodesOfEveryHost) {
  std::deque<Command> hosts;
  for (int index = 0; index < 3; ++index) {
    std::vector<std::string> arguments = make_host_arguments(index, "4");
    // Every link has the lowest rate, which is 2 Mbit/s.
    for (const char* key :
         {"mac_scheduler=true", "link_rates=true", "snr_at_range_db=-20", "rate_mbit_s=40", "relay_sectors=2"}) {
      arguments.push_back(std::string("--set=radio.") + key);
    }
    hosts.emplace_back(*this, "host" + std::to_string(index), arguments);
  }
  hosts[0].expect_intact_video();
  const json report = hosts[0].read_report();
  const json& budget = report["time_budget"];
  for (const char* role : {"camera", "relay", "gateway", "archive", "viewer"}) {
    EXPECT_GT(budget["machines"][role]["computing"]["mean"], 0) << role;
  }
  EXPECT_GT(budget["machines"]["gateway"]["wired_sent_mbit_s"]["mean"], 0.4);
  // Each of the two relays uses both sectors.
  EXPECT_EQ(budget["airtime"]["groups"]["all"]["radio_count"], 7);
  const double input_mbit_s = budget["airtime"]["gateway_input_mbit_s"]["main_stream"];
  const double main_stream_share = budget["airtime"]["groups"]["last_hop"]["shares"]["main_stream"];
  EXPECT_NEAR(input_mbit_s / main_stream_share, 2, 0.5);
}

}  // namespace
}  // namespace ridgeline
