// Releases in a fleet of two processors. The nodes are models that answer each call at once.
#include <elf.h>
#include <gmock/gmock.h>

#include "management/rollout.h"

namespace ridgeline {
namespace {

constexpr std::uint32_t kNodeCount = 400;
constexpr std::uint32_t kArmNodeCount = 16;

enum class ArmProgram : std::uint8_t { kWorking, kBroken, kMissing };

NodeStatus answer_call(const SyncRequest& request, std::uint64_t serial, ArmProgram program, NodeStatus status) {
  const bool is_arm = status.machine == EM_AARCH64;
  SlotStatus& slot = status.release;
  if (request.manifest) {
    status.image_serial = serial;
    status.has_program = !is_arm || program != ArmProgram::kMissing;
    slot.staged_serial = status.has_program ? serial : 0;
  }
  if (request.activated_release_serial == serial) {
    slot = is_arm && program == ArmProgram::kBroken ? SlotStatus{.reverted_serial = serial}
                                                    : SlotStatus{.running_serial = serial, .is_on_trial = true};
  }
  if (request.confirmed_release_serial == serial) slot.is_on_trial = false;
  return status;
}

// Every node has `role`, and is the gateway's neighbor. `serial` also seeds the waves.
RolloutProgress roll_out_release(Role role, ArmProgram program, std::uint64_t serial) {
  FleetBundle bundle{.serial = 1, .settings = {.soak = 5s}, .nodes = {{{Role::kGateway, 0}}}};
  std::vector<NodeStatus> statuses;
  for (std::uint32_t index = 0; index < kNodeCount; ++index) {
    bundle.nodes.push_back({{role, index}, {0}});
    bundle.nodes[0].neighbors.push_back(index + 1);
    statuses.push_back({.files = {.running_serial = 1},
                        .machine = static_cast<std::uint16_t>(index < kArmNodeCount ? EM_AARCH64 : EM_X86_64)});
  }
  const VideoMonitor video;
  MonotonicTime now{1h};
  Rollout rollout(
      now, {std::make_shared<FleetBundle>(bundle), std::make_shared<Release>(Release{.manifest = {serial}})}, video);
  rollout.set_gateway_live(now, 0, true);
  for (const MonotonicTime end_time = now + 300s; now < end_time; now += 1s) {
    rollout.update_waves(now);
    while (const auto call = rollout.take_due_call(now)) {
      NodeStatus& status = statuses[call->first.index];
      status = answer_call(call->second, serial, program, status);
      rollout.finish_call(now, call->first, status);
    }
    for (NodeStatus& status : statuses) {
      if (status.release.is_on_trial) status.uptime = status.release.trial_age += 1s;
    }
  }
  return rollout.get_release_progress(now);
}

class MixedRolloutTest : public testing::TestWithParam<Role> {};
INSTANTIATE_TEST_SUITE_P(Roles, MixedRolloutTest, testing::Values(Role::kRelay, Role::kCamera));

TEST_P(MixedRolloutTest, OneReleaseReachesBothProcessors) {
  EXPECT_EQ(roll_out_release(GetParam(), ArmProgram::kWorking, 1).current_count, kNodeCount);
}

TEST_P(MixedRolloutTest, AProgramThatIsBrokenOnARareProcessorHaltsAtItsOwnCanary) {
  for (std::uint64_t serial = 1; serial <= 10; ++serial) {
    const RolloutProgress progress = roll_out_release(GetParam(), ArmProgram::kBroken, serial);
    EXPECT_TRUE(progress.is_halted) << serial;
    EXPECT_EQ(progress.count_nodes(UpdateState::kReverted), 1) << serial;
  }
}

TEST_P(MixedRolloutTest, NamesTheProgramThatTheReleaseLacks) {
  const RolloutProgress progress = roll_out_release(GetParam(), ArmProgram::kMissing, 1);
  EXPECT_EQ(progress.current_count, kNodeCount - kArmNodeCount);
  EXPECT_EQ(progress.count_nodes(UpdateState::kSkipped), kArmNodeCount);
  EXPECT_EQ(progress.nodes.at(0).reason,
            "the release has no ridgeline-" + std::string(to_string(GetParam())) + " for arm64");
}

}  // namespace
}  // namespace ridgeline
