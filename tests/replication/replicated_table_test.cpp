#include "replication/replicated_table.h"

#include <gmock/gmock.h>

#include <deque>
#include <random>

#include "testbed/simulator/simulated_file_system.h"

namespace ridgeline {
namespace {

constexpr UtcTime kExpiry{1'800'000'000s};

// Every node is connected to every other, unless it is down.
class Cluster {
 public:
  struct Replica {
    SimulatedFileSystem disk;
    std::optional<ReplicatedTable> table;
    std::map<std::string, std::uint64_t> versions;
  };

  explicit Cluster(std::uint32_t count) : replicas(count) {
    for (std::uint32_t index = 0; index < count; ++index) start_node(index);
  }

  void start_node(std::uint32_t index) {
    Replica& replica = replicas[index];
    const auto send = [this, index](NodeId node, Message message) {
      sent_bytes += message.header.size();
      if (replicas[node.index].table) messages_.push_back({index, node.index, std::move(message)});
    };
    replica.versions.clear();
    replica.table.emplace(
        send, [&replica](const TableRecordPointer& record) { replica.versions[record->key] = record->version; },
        ++boot_count_ << 32);
    replica.table->load_file(read_table_file(replica.disk));
    for (std::uint32_t other = 0; other < replicas.size(); ++other) {
      if (other != index && replicas[other].table) replica.table->synchronize_node({Role::kGateway, other});
    }
  }
  void crash_node(std::uint32_t index) {
    replicas[index].table.reset();
    replicas[index].disk.lose_power();
    std::erase_if(messages_, [&](const Delivery& entry) { return entry.sender == index || entry.receiver == index; });
  }
  bool deliver_message() {
    if (messages_.empty()) return false;
    const Delivery delivery = std::move(messages_.front());
    messages_.pop_front();
    EXPECT_TRUE(replicas[delivery.receiver].table->handle_message({Role::kGateway, delivery.sender}, delivery.message));
    return true;
  }
  void write_changes(std::uint32_t index, bool fails = false) {
    Replica& replica = replicas[index];
    if (const std::optional<TableWrite> write = replica.table ? replica.table->take_write() : std::nullopt)
      replica.table->finish_write(!fails && write_table_file(replica.disk, *write));
  }
  void run_until_idle() {
    do {
      for (std::uint32_t index = 0; index < replicas.size(); ++index) write_changes(index);
    } while (deliver_message());
  }

  std::deque<Replica> replicas;
  std::size_t sent_bytes = 0;

 private:
  struct Delivery {
    std::uint32_t sender = 0;
    std::uint32_t receiver = 0;
    Message message;
  };

  std::deque<Delivery> messages_;
  std::uint64_t boot_count_ = 0;
};

TEST(ReplicatedTable, ConfirmedRecordsSurviveCrashesAndTheLossOfAnyDisk) {
  for (unsigned seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    Cluster cluster(4);
    std::map<std::string, std::uint64_t> confirmed_versions;
    for (std::uint64_t step = 1; step <= 400; ++step) {
      const std::uint32_t index = random() % 4;
      const unsigned action = random() % 40;
      if (!cluster.replicas[index].table) {
        if (action < 4) cluster.start_node(index);
      } else if (action == 0) {
        cluster.crash_node(index);
      } else if (action < 4) {
        const std::string key = std::to_string(random() % 20);
        cluster.replicas[index].table->save_records({{key, step, "", kExpiry + random() % 3 * 24h}}, 2, [&, key, step] {
          confirmed_versions[key] = std::max(confirmed_versions[key], step);
        });
      } else if (action < 14) {
        cluster.write_changes(index, /*fails=*/action < 7);
      } else {
        cluster.deliver_message();
      }
    }
    for (std::uint32_t index = 0; index < 4; ++index) cluster.crash_node(index);
    cluster.replicas[seed % 4].disk.wipe();
    for (std::uint32_t index = 0; index < 4; ++index) cluster.start_node(index);
    cluster.run_until_idle();
    for (const auto& replica : cluster.replicas) ASSERT_EQ(replica.versions, cluster.replicas[0].versions) << seed;
    for (const auto& [key, version] : confirmed_versions) ASSERT_GE(cluster.replicas[0].versions[key], version) << seed;
  }
}

TEST(ReplicatedTable, SaveIsConfirmedOnlyOnceASecondDiskHasIt) {
  Cluster cluster(2);
  cluster.run_until_idle();
  bool is_saved = false;
  cluster.replicas[0].table->save_records({{"key", 1, "", kExpiry}}, 2, [&] { is_saved = true; });
  cluster.write_changes(0);
  cluster.deliver_message();
  cluster.write_changes(1, /*fails=*/true);
  cluster.deliver_message();
  EXPECT_FALSE(is_saved);
  cluster.run_until_idle();
  EXPECT_TRUE(is_saved);
}

TEST(ReplicatedTable, RestartedNodeGetsOnlyTheBucketsThatDiffer) {
  Cluster cluster(2);
  for (int day = 0; day < 100; ++day)
    cluster.replicas[0].table->put_records({{std::to_string(day), 1, std::string(10'000, 'x'), kExpiry + day * 24h}});
  cluster.run_until_idle();
  cluster.crash_node(1);
  cluster.replicas[0].table->put_records({{"missed", 1, "", kExpiry}});
  cluster.sent_bytes = 0;
  cluster.start_node(1);
  EXPECT_FALSE(cluster.replicas[1].table->is_synchronized({Role::kGateway, 0}));
  cluster.run_until_idle();
  EXPECT_TRUE(cluster.replicas[1].table->is_synchronized({Role::kGateway, 0}));
  EXPECT_EQ(cluster.replicas[1].versions.size(), 101);
  EXPECT_LT(cluster.sent_bytes, 20'000);
}

TEST(ReplicatedTable, FileIsCompactedAndRepairedAfterATornAppend) {
  Cluster cluster(1);
  Cluster::Replica& replica = cluster.replicas[0];
  for (std::uint64_t version = 1; version <= 2500; ++version) {
    replica.table->put_records({{"key", version, "", kExpiry}});
    cluster.write_changes(0);
  }
  EXPECT_LE(read_table_file(replica.disk).records.size(), 1001);
  const SharedBytes torn_record(Bytes(5, 7));
  replica.disk.open_file("table")->append({&torn_record, 1});
  cluster.start_node(0);
  replica.table->put_records({{"later", 1, "", kExpiry}});
  cluster.write_changes(0);
  cluster.start_node(0);
  EXPECT_EQ(replica.versions, (std::map<std::string, std::uint64_t>{{"key", 2500}, {"later", 1}}));
}

TEST(TableTime, IsAnnouncedOnlyToArchiveNodesAndOnceAMinute) {
  ReplicatedTable archive([](NodeId /*node*/, const Message& /*message*/) {}, {});
  std::vector<NodeId> receivers;
  ReplicatedTable gateway(
      [&](NodeId node, const Message& message) {
        receivers.push_back(node);
        archive.handle_message({Role::kGateway, 0}, message);
      },
      {});
  for (const Role role : {Role::kGateway, Role::kArchive}) gateway.synchronize_node({role, 1});
  receivers.clear();
  for (const Duration offset : {0s, 59s, 60s, 61s}) gateway.announce_time(kExpiry + offset);
  EXPECT_EQ(receivers, std::vector(2, NodeId{Role::kArchive, 1}));
  EXPECT_EQ(archive.get_announced_time(), kExpiry + 60s);
}

}  // namespace
}  // namespace ridgeline
