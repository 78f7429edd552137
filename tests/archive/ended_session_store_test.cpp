#include "archive/ended_session_store.h"

#include <gmock/gmock.h>

#include <map>

#include "archive/archive_cluster.h"
#include "core/state_file.h"
#include "testbed/simulator/simulated_file_system.h"

namespace ridgeline::archive {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr NodeId kFirstGateway{Role::kGateway, 0};
constexpr NodeId kSecondGateway{Role::kGateway, 1};
constexpr UtcTime kUtc{1'800'000'000s};

class EndedSessionStoreTest : public testing::Test, private WiredNetwork, private WallClock {
 protected:
  void report_sessions(std::vector<EndedSession> sessions) {
    ASSERT_TRUE(store.handle_message(now, kFirstGateway, encode_ended_sessions(std::move(sessions))));
    store.save_changes(now);
  }
  // What a gateway gets from a node that has restarted.
  std::vector<std::string> list_saved_hashes() {
    sent_hashes.clear();
    EndedSessionStore restarted(context, gateways);
    restarted.load_file(now);
    restarted.handle_gateway_connected(kSecondGateway);
    return sent_hashes[kSecondGateway];
  }

  MonotonicTime now;
  SimulatedFileSystem disk;
  NodeContext context{.network = this, .file_system = &disk, .wall_clock = this};
  std::set<NodeId> gateways{kFirstGateway, kSecondGateway};
  EndedSessionStore store{context, gateways};
  std::map<NodeId, std::vector<std::string>> sent_hashes;

 private:
  void connect(NodeId /*peer*/) override {}
  void disconnect(NodeId /*peer*/) override {}
  void send(NodeId peer, Message message) override {
    const std::vector<EndedSession> sessions = parse_ended_sessions(message).value();
    for (const EndedSession& session : sessions) sent_hashes[peer].push_back(session.token_hash);
  }
  [[nodiscard]] std::size_t get_backlog_bytes(NodeId /*peer*/) const override { return 0; }
  [[nodiscard]] UtcTime get_utc(MonotonicTime time) const override { return kUtc + time.time_since_epoch(); }
};

TEST_F(EndedSessionStoreTest, ForwardsEachUnexpiredSessionOnceToTheOtherGateways) {
  report_sessions({{"first", kUtc + 1h}, {"expired", kUtc - 1h}});
  report_sessions({{"first", kUtc + 1h}, {"second", kUtc + 1h}});
  EXPECT_THAT(sent_hashes[kSecondGateway], ElementsAre("first", "second"));
  EXPECT_THAT(sent_hashes[kFirstGateway], IsEmpty());
}

TEST_F(EndedSessionStoreTest, KeepsSessionsAcrossARestartUntilTheyExpire) {
  report_sessions({{"first", kUtc + 1h}});
  report_sessions({{"second", kUtc + 3h}});
  now = store.save_changes(now);
  store.save_changes(now);
  EXPECT_THAT(list_saved_hashes(), ElementsAre("first", "second"));
  now += 2h;
  EXPECT_THAT(list_saved_hashes(), ElementsAre("second"));
}

TEST_F(EndedSessionStoreTest, KeepsTheLatestSessionsBeyondItsLimit) {
  std::vector<EndedSession> sessions;
  for (std::size_t index = 0; index <= kMaxEndedSessionCount; ++index)
    sessions.push_back({std::to_string(index), kUtc + 1h + std::chrono::seconds{index}});
  report_sessions(sessions);
  const std::vector<std::string> hashes = list_saved_hashes();
  ASSERT_EQ(hashes.size(), kMaxEndedSessionCount);
  EXPECT_EQ(hashes.front(), "1");
}

TEST(ArchiveEndedSessions, AreSavedAtAShutdown) {
  ArchiveCluster cluster({.archive_count = 1});
  ASSERT_TRUE(cluster.run_until_reconciled());
  for (const char* token_hash : {"first", "second"}) {
    cluster.get_gateway_endpoint().send(
        {Role::kArchive, 0},
        encode_ended_sessions({{token_hash, kStartUtc + cluster.get_time().time_since_epoch() + 1h}}));
    cluster.run_for(100ms);
  }
  cluster.shut_down_node(0);
  const SharedBytes content = read_state_file(cluster.get_disk(0), "ended-sessions").value();
  EXPECT_THAT(std::string(content.view().begin(), content.view().end()), testing::HasSubstr("second"));
}

TEST_F(EndedSessionStoreTest, IgnoresADamagedFile) {
  report_sessions({{"first", kUtc + 1h}});
  const SharedBytes content = read_state_file(disk, "ended-sessions").value();
  Bytes damaged(content.view().begin(), content.view().end());
  damaged.at(damaged.size() - 9) ^= 1;
  for (const Bytes& bytes : {damaged, Bytes(3)}) {
    ASSERT_TRUE(replace_state_file(disk, "ended-sessions", SharedBytes(Bytes(bytes))));
    EXPECT_THAT(list_saved_hashes(), IsEmpty());
  }
}

}  // namespace
}  // namespace ridgeline::archive
