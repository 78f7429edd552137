#include "archive/table_store.h"

#include <gmock/gmock.h>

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

class TableStoreTest : public testing::Test, private WiredNetwork, private WallClock {
 protected:
  TableStoreTest() {
    store.load_file();
    for (const NodeId gateway : {kFirstGateway, kSecondGateway})
      store.handle_message(gateway, encode_table_message(TableDigest{}));
    announce_time(store);
  }

  void announce_time(TableStore& receiver) const {
    receiver.handle_message(kFirstGateway, encode_table_message(TableTime{kUtc + now.time_since_epoch()}));
    receiver.save_changes(now);
  }
  void report_records(std::vector<TableRecord> records) {
    ASSERT_TRUE(store.handle_message(kFirstGateway, encode_table_message(TableUpdate{std::move(records)})));
    while (store.save_changes(now) == now) continue;
  }
  // What a gateway gets from a node that has restarted.
  std::vector<std::string> list_saved_keys() {
    sent_keys.clear();
    TableStore restarted(context);
    restarted.load_file();
    restarted.save_changes(now);
    announce_time(restarted);
    restarted.handle_message(kSecondGateway, encode_table_message(TableDigest{}));
    return sent_keys[kSecondGateway];
  }

  MonotonicTime now;
  Duration clock_error{};
  SimulatedFileSystem disk;
  NodeContext context{.network = this, .file_system = &disk, .wall_clock = this};
  TableStore store{context};
  std::map<NodeId, std::vector<std::string>> sent_keys;

 private:
  void connect(NodeId /*peer*/) override {}
  void disconnect(NodeId /*peer*/) override {}
  void send(NodeId peer, Message message) override {
    const TableMessage parsed = parse_table_message(message).value();
    if (const auto* update = std::get_if<TableUpdate>(&parsed)) {
      for (const TableRecord& record : update->records) sent_keys[peer].push_back(record.key);
    }
  }
  [[nodiscard]] std::size_t get_backlog_bytes(NodeId /*peer*/) const override { return 0; }
  [[nodiscard]] UtcTime get_utc(MonotonicTime time) const override {
    return kUtc + time.time_since_epoch() + clock_error;
  }
};

TEST_F(TableStoreTest, ForwardsEachUnexpiredRecordOnceToTheOtherGateways) {
  report_records({{.key = "first", .expiry = kUtc + 1h}, {.key = "expired", .expiry = kUtc - 1h}});
  report_records({{.key = "first", .expiry = kUtc + 1h}, {.key = "second", .expiry = kUtc + 1h}});
  EXPECT_THAT(sent_keys[kSecondGateway], ElementsAre("first", "second"));
  EXPECT_THAT(sent_keys[kFirstGateway], IsEmpty());
}

TEST_F(TableStoreTest, KeepsRecordsAcrossARestartUntilTheyExpire) {
  report_records({{.key = "first", .expiry = kUtc + 1h}});
  report_records({{.key = "second", .expiry = kUtc + 3h}});
  EXPECT_THAT(list_saved_keys(), ElementsAre("first", "second"));
  now += 2h;
  EXPECT_THAT(list_saved_keys(), ElementsAre("second"));
}

TEST_F(TableStoreTest, KeepsRecordsUnlessBothClocksHavePassedTheirExpiry) {
  report_records({{.key = "first", .expiry = kUtc + 1h}});
  clock_error = 240h;
  EXPECT_THAT(list_saved_keys(), ElementsAre("first"));
  now += 240h;
  clock_error = -240h;
  EXPECT_THAT(list_saved_keys(), ElementsAre("first"));
}

TEST_F(TableStoreTest, IgnoresADamagedFile) {
  report_records({{.key = "first", .expiry = kUtc + 1h}});
  const SharedBytes content = read_state_file(disk, "table").value();
  Bytes damaged(content.view().begin(), content.view().end());
  damaged.at(damaged.size() - 9) ^= 1;
  for (const Bytes& bytes : {damaged, Bytes(3)}) {
    ASSERT_TRUE(replace_state_file(disk, "table", SharedBytes(Bytes(bytes))));
    EXPECT_THAT(list_saved_keys(), IsEmpty());
  }
}

TEST_F(TableStoreTest, ReadsTheLogoutsOfThePreviousRelease) {
  // Version 1, type 193, one session with the hash "ab", and its expiry.
  Bytes encoded{1, 193, 1, 0, 0, 0, 2, 0, 0, 0, 'a', 'b'};
  ByteWriter(encoded).write_time(kUtc + 1h);
  Bytes content;
  ByteWriter(content).write(compute_checksum(encoded));
  ByteWriter(content).write_bytes(encoded);
  ASSERT_TRUE(replace_state_file(disk, "ended-sessions", SharedBytes(std::move(content))));
  EXPECT_THAT(list_saved_keys(), ElementsAre("ended_session/ab"));
}

TEST(ArchiveTable, IsSavedAtAShutdown) {
  ArchiveCluster cluster({.archive_count = 1});
  ASSERT_TRUE(cluster.run_until_reconciled());
  for (const char* key : {"first", "second"}) {
    const TableRecord record{.key = key, .expiry = kStartUtc + cluster.get_time().time_since_epoch() + 1h};
    cluster.get_gateway_endpoint().send({Role::kArchive, 0}, encode_table_message(TableUpdate{{record}}));
    cluster.run_for(100ms);
  }
  cluster.shut_down_node(0);
  EXPECT_EQ(read_table_file(cluster.get_disk(0)).records.at(1).key, "second");
}

}  // namespace
}  // namespace ridgeline::archive
