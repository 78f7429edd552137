#include "gateway/http/shared_record.h"

#include <gmock/gmock.h>

#include <random>

#include "gateway/http/shared_records.h"
#include "support/temporary_directory.h"

namespace ridgeline {
namespace {

using nlohmann::ordered_json;

ordered_json make_group(const std::string& name, int camera = 0) { return {{"name", name}, {"cameras", {camera}}}; }

ordered_json merge_values(const SharedRecord& first, const SharedRecord& second) {
  const SharedRecord merged = merge_records(first, second).value();
  EXPECT_EQ(merged.value, merge_records(second, first).value().value);
  EXPECT_GT(merged.version, std::max(first.version, second.version));
  return ordered_json::parse(merged.value);
}

// Returns a function that delivers `messages`.
auto connect_records(SharedRecords& sender, SharedRecords& receiver, std::vector<Message>& messages) {
  sender.start([&](NodeId /*peer*/, Message message) { messages.push_back(std::move(message)); }, 1, [] {});
  sender.handle_peer_connected({});
  return [&] {
    for (const Message& message : std::exchange(messages, {})) receiver.handle_peer_message({}, message);
  };
}

TEST(SharedRecordTest, GroupThatBothGatewaysChangedIsKeptTwice) {
  ListWriter first(1);
  ListWriter second(2);
  const SharedRecord base = first.replace_items({}, ordered_json::array({make_group("A")}), 10);
  EXPECT_EQ(merge_values(first.replace_items(base, {make_group("A", 1), make_group("B")}, 20),
                         second.replace_items(base, {make_group("A", 2), make_group("B")}, 30)),
            (ordered_json{make_group("A", 2), make_group("B"), make_group("A (2)", 1)}));
}

TEST(SharedRecordTest, EditAfterTheLossOfADiskReplacesNothing) {
  const SharedRecord earlier = ListWriter(1).replace_items({}, ordered_json::array({make_group("A")}), 10);
  const SharedRecord later = ListWriter(2).replace_items({}, ordered_json::array({make_group("B")}), 20);
  EXPECT_EQ(merge_values(earlier, later), (ordered_json{make_group("B"), make_group("A")}));
}

TEST(SharedRecordTest, GatewaysConvergeOnAllAdditionsAndRemovals) {
  for (unsigned seed = 0; seed < 100; ++seed) {
    std::mt19937 random(seed);
    std::array<SharedRecord, 3> records;
    records.fill({.version = 1000, .value = "[]"});
    std::array<ListWriter, 3> writers{ListWriter(1), ListWriter(2), ListWriter(3)};
    const auto send_record = [&](std::size_t sender, std::size_t receiver) {
      const std::optional<SharedRecord> merged = merge_records(records.at(receiver), records.at(sender));
      if (merged) records.at(receiver) = *merged;
    };
    std::set<ordered_json> expected;
    for (int step = 0; step < 40; ++step) {
      const std::size_t index = random() % records.size();
      ordered_json items = ordered_json::parse(records.at(index).value);
      if (items.empty() || random() % 3 > 0) {
        items.push_back(*expected.insert(make_group(std::to_string(step))).first);
      } else {
        const std::size_t item_index = random() % items.size();
        expected.erase(items[item_index]);
        items.erase(item_index);
      }
      records.at(index) = writers.at(index).replace_items(records.at(index), items, 0);
      if (random() % 2 == 0) send_record(index, random() % records.size());
    }
    for (std::size_t step = 0; step < 3 * records.size(); ++step)
      send_record(step % records.size(), (step + 1) % records.size());
    for (const SharedRecord& record : records) {
      ASSERT_EQ(record.value, records[0].value) << seed;
      ASSERT_EQ(record.version, records[0].version) << seed;
    }
    ASSERT_EQ(ordered_json::parse(records[0].value).get<std::multiset<ordered_json>>(),
              std::multiset<ordered_json>(expected.begin(), expected.end()))
        << seed;
  }
}

TEST(SharedRecordTest, ProposalSucceedsOnlyIfTheCoordinatorAppliedItEvenAfterALaterEdit) {
  SharedRecords coordinator({});
  SharedRecords proposer({});
  std::vector<Message> proposals;
  std::vector<Message> changes;
  const auto deliver_proposals = connect_records(proposer, coordinator, proposals);
  const auto deliver_changes = connect_records(coordinator, proposer, changes);

  ListWriter writer(1);
  const SharedRecord refused = writer.replace_items({}, ordered_json::array({make_group("A")}), 10);
  const SharedRecord applied = writer.replace_items({}, ordered_json::array({make_group("B")}), 10);
  proposer.propose_record({}, "groups", 0, applied, writer.get_edit(applied));
  proposer.propose_record({}, "groups", 0, refused, writer.get_edit(refused));
  deliver_proposals();
  const SharedRecord later = ListWriter(2).replace_items(applied, {make_group("B"), make_group("C")}, 20);
  ASSERT_TRUE(coordinator.replace_record("groups", applied.version, later));
  // A new connection brings only the latest version.
  changes.clear();
  coordinator.handle_peer_connected({});
  deliver_changes();
  EXPECT_TRUE(proposer.finish_proposal(writer.get_edit(applied)));
  EXPECT_FALSE(proposer.finish_proposal(writer.get_edit(refused)));
  EXPECT_EQ(proposer.find_record("groups").value().value, later.value);
}

TEST(SharedRecordTest, ExpiredRecordDoesNotCirculateBetweenGateways) {
  SharedRecords first({});
  SharedRecords second({});
  std::vector<Message> to_second;
  std::vector<Message> to_first;
  const auto deliver_to_second = connect_records(first, second, to_second);
  const auto deliver_to_first = connect_records(second, first, to_first);
  const std::string key = make_ended_session_key("hash");
  first.put_record(key, {.expiry = UtcTime{10s}});
  // Each save erases the record before the peer's copy arrives.
  for (int round = 0; round < 3; ++round) {
    first.save_records(UtcTime{20s});
    deliver_to_second();
    second.save_records(UtcTime{20s});
    deliver_to_first();
  }
  EXPECT_THAT(to_second, testing::IsEmpty());
  // The clocks were wrong, and the user repeats the logout.
  first.put_record(key, {.expiry = UtcTime{10s}});
  EXPECT_TRUE(first.find_record(key));
}

TEST(SharedRecordTest, ExpiryNeedsNoMemoryOfEachKey) {
  SharedRecords records({});
  records.save_records(UtcTime{20s});
  EXPECT_FALSE(records.put_record(make_ended_session_key("expired"), {.expiry = UtcTime{10s}}));
  EXPECT_TRUE(records.put_record(make_ended_session_key("current"), {.expiry = UtcTime{30s}}));
}

// The gateway of 9fc46da wrote release_0.5.0/records.json. Never regenerate it.
TEST(ReleasedFormat, RecordsOpenWholeAndTheirGroupsCanBeMerged) {
  const TemporaryDirectory directory;
  std::filesystem::copy(RIDGELINE_SOURCE_DIRECTORY "/tests/http/release_0.5.0", directory.get_path());
  const SharedRecords records(directory.get_path());
  EXPECT_EQ(records.find_record("ended_session/957f2d34ef0a539d7d2443b94d597dbf2e3b459120c86c216b6e2f98377712a7")
                .value()
                .expiry,
            UtcTime{1'800'201'526'784'330us});
  const SharedRecord base = records.find_record("user_groups/ann").value();
  EXPECT_EQ(base.version, 1'799'510'326'795);
  const ordered_json groups = ordered_json::parse(base.value);
  ASSERT_EQ(groups, ordered_json::parse(R"([{"name": "Nörth", "cameras": [4, 3]}, {"name": "Empty", "cameras": []}])"));

  const SharedRecord edit = ListWriter(1).replace_items(base, ordered_json::array({groups[0]}), 0);
  EXPECT_EQ(merge_records(base, edit).value().value, edit.value);
  EXPECT_FALSE(merge_records(edit, base));
  EXPECT_EQ(merge_values(edit, ListWriter(2).replace_items(base, {groups[0], groups[1], make_group("New")}, 0)),
            (ordered_json{groups[0], make_group("New")}));
}

}  // namespace
}  // namespace ridgeline
