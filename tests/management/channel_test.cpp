// The two ends of the control channel, joined by queues that the test controls.
#include <gmock/gmock.h>

#include "core/random.h"
#include "management/channel_client.h"
#include "management/channel_server.h"
#include "management/managed_node.h"
#include "management/recent_log.h"

namespace ridgeline {
namespace {

using enum CallOutcome;

constexpr NodeId kNode{Role::kRelay, 7};
constexpr Key kSecret{1, 2, 3};

Bytes make_message(std::size_t size_bytes) {
  Bytes message(size_bytes);
  std::ranges::generate(message,
                        [random = Random(size_bytes)]() mutable { return static_cast<std::uint8_t>(random()); });
  return message;
}

// The node echoes each request.
class ChannelTest : public testing::Test {
 protected:
  ChannelTest() {
    boot_gateway();
    boot_node();
  }

  void boot_gateway(const std::optional<Key>& secret = kSecret) {
    const auto send_to_node = [this](MonotonicTime /*now*/, NodeId /*node*/, ByteView payload) {
      requests.emplace_back(payload.begin(), payload.end());
    };
    client.emplace(0, BootId{++boot_count_}, 1, secret, ChannelClient::Transport{send_to_node});
  }

  void boot_node(const Key& key = derive_management_key(kSecret, kNode)) {
    server.emplace(key, BootId{++boot_count_}, [this](MonotonicTime /*now*/, ByteView request) {
      ++execution_count;
      return Bytes(request.begin(), request.end());
    });
  }

  void start_call(const Bytes& request = {42}) {
    client->start_call(now, kNode, request, [this](CallResult result) { results.push_back(std::move(result)); });
  }

  std::optional<Bytes> deliver_request(const Bytes& payload) { return server->answer_packet(now + 1000h, payload); }

  // One round trip of 100 ms.
  void exchange_packets() {
    client->poll(now);
    std::vector<Bytes> batch = std::exchange(requests, {});
    std::ranges::shuffle(batch, random_);
    now += 100ms;
    for (const Bytes& request : batch) {
      recorded_requests.push_back(request);
      if (random_.draw_bernoulli(request_loss)) continue;
      const std::optional<Bytes> reply = deliver_request(request);
      if (!reply || random_.draw_bernoulli(reply_loss)) continue;
      recorded_replies.push_back(*reply);
      for (int copy = 0; copy < 2; ++copy) client->handle_node_packet(now, kNode, *reply);
    }
  }

  CallResult wait_for_result() {
    for (const MonotonicTime deadline = now + kCallTimeout; results.empty() && now <= deadline;) exchange_packets();
    EXPECT_EQ(results.size(), 1);
    return std::exchange(results, {}).at(0);
  }

  void replay_requests() {
    for (const Bytes& request : recorded_requests) deliver_request(request);
  }

  MonotonicTime now{5s};
  std::optional<ChannelClient> client;
  std::optional<ChannelServer> server;
  double request_loss = 0;
  double reply_loss = 0;
  std::vector<Bytes> requests;
  std::vector<Bytes> recorded_requests;
  std::vector<Bytes> recorded_replies;
  std::vector<CallResult> results;
  std::size_t execution_count = 0;

 private:
  std::uint64_t boot_count_ = 0;
  Random random_{1};
};

TEST_F(ChannelTest, RunsEachRequestOnceDespiteLossReorderingAndDuplicates) {
  request_loss = reply_loss = 0.2;
  for (const std::size_t size_bytes :
       {std::size_t{0}, std::size_t{1}, kSegmentBytes, kSegmentBytes + 1, kMaxCallMessageBytes}) {
    execution_count = 0;
    start_call(make_message(size_bytes));
    const CallResult result = wait_for_result();
    EXPECT_EQ(result.outcome, kAnswered) << size_bytes;
    EXPECT_EQ(result.response, make_message(size_bytes));
    EXPECT_EQ(execution_count, 1);
  }
}

TEST_F(ChannelTest, ReplayedRequestsNeverRunAgain) {
  start_call();
  ASSERT_EQ(wait_for_result().outcome, kAnswered);
  const MonotonicTime call_time = now;
  replay_requests();
  now += kCallTimeout;
  replay_requests();
  // A new boot's clock can repeat the readings of the last.
  boot_node();
  now = call_time;
  replay_requests();
  EXPECT_EQ(execution_count, 1);
}

TEST_F(ChannelTest, ReplayedRepliesAnswerNoLaterCall) {
  start_call();
  ASSERT_EQ(wait_for_result().outcome, kAnswered);
  request_loss = 1;
  for (const bool restarts_gateway : {false, true}) {
    if (restarts_gateway) boot_gateway();
    start_call();
    for (const Bytes& reply : recorded_replies) client->handle_node_packet(now, kNode, reply);
    EXPECT_EQ(wait_for_result().outcome, kUnreachable);
  }
}

TEST_F(ChannelTest, WithheldRequestDoesNotRunAfterTheTimeout) {
  start_call();
  exchange_packets();
  request_loss = 1;
  EXPECT_EQ(wait_for_result().outcome, kTimedOut);
  replay_requests();
  EXPECT_EQ(execution_count, 0);
}

TEST_F(ChannelTest, RestartOfTheNodeEndsTheCallInsteadOfRepeatingIt) {
  start_call();
  exchange_packets();
  reply_loss = 1;
  exchange_packets();
  boot_node();
  reply_loss = 0;
  EXPECT_EQ(wait_for_result().outcome, kNodeRestarted);
  EXPECT_EQ(execution_count, 1);
}

TEST_F(ChannelTest, OnlyTheNodesOwnKeyIsAccepted) {
  for (const NodeId other : {NodeId{Role::kRelay, 8}, NodeId{Role::kCamera, 7}}) {
    boot_node(derive_management_key(kSecret, other));
    start_call();
    EXPECT_EQ(wait_for_result().outcome, kUnreachable);
  }
  boot_node();
  boot_gateway(Key{9});
  start_call();
  EXPECT_EQ(wait_for_result().outcome, kUnreachable);
  boot_gateway(std::nullopt);
  start_call();
  EXPECT_EQ(wait_for_result().outcome, kNotConfigured);
  EXPECT_THAT(recorded_replies, testing::IsEmpty());
}

TEST_F(ChannelTest, AnotherNodeCannotAnswerACall) {
  constexpr NodeId kOther{Role::kRelay, 8};
  start_call();
  const DownloadReply reply{{.call_id = 1}, make_segment(Bytes{1}, 0)};
  const Bytes payload = seal_reply(derive_management_key(kSecret, kOther), 0, BootId{1}, {}, reply);
  for (const NodeId sender : {kNode, kOther}) client->handle_node_packet(now, sender, payload);
  EXPECT_THAT(results, testing::IsEmpty());
  client->handle_node_packet(now, kNode, seal_reply(derive_management_key(kSecret, kNode), 0, BootId{1}, {}, reply));
  EXPECT_EQ(results.size(), 1);
}

TEST_F(ChannelTest, AlteredOrTruncatedPacketsAreIgnored) {
  start_call();
  exchange_packets();
  const Bytes upload = requests.at(0);
  for (std::size_t index = 1; index < upload.size(); ++index) {
    Bytes altered = upload;
    altered[index] ^= 1;
    EXPECT_FALSE(deliver_request(altered));
    altered = upload;
    altered.resize(index - 1);
    EXPECT_FALSE(deliver_request(altered));
  }
  EXPECT_TRUE(deliver_request(upload));
}

TEST_F(ChannelTest, FullCallTableForgetsNoCall) {
  for (std::size_t index = 0; index < ChannelServer::kMaxCallCount; ++index) {
    start_call();
    ASSERT_EQ(wait_for_result().outcome, kAnswered);
  }
  start_call();
  for (int round = 0; round < 20; ++round) exchange_packets();
  replay_requests();
  EXPECT_EQ(execution_count, ChannelServer::kMaxCallCount);
  EXPECT_EQ(wait_for_result().outcome, kAnswered);
}

TEST(MessageAssembler, IgnoresInconsistentSegments) {
  MessageAssembler assembler;
  assembler.add_segment({kMaxCallMessageBytes + 1, 0, Bytes(kSegmentBytes)});
  assembler.add_segment({10, 1, {}});
  assembler.add_segment({10, 0, Bytes(11)});
  EXPECT_EQ(assembler.get_segment_count(), 0);
  assembler.add_segment({kSegmentBytes + 1, 0, Bytes(kSegmentBytes)});
  assembler.add_segment({kSegmentBytes + 2, 1, Bytes(2)});
  EXPECT_FALSE(assembler.is_complete());
}

TEST(RecentLog, KeepsTheLastLinesAndTheSourceErrorWithinOneMessage) {
  RecentLog log(MonotonicTime{1s});
  log.add_line(MonotonicTime{2s}, "no such path", /*is_source_error=*/true);
  for (int index = 0; index < 1000; ++index) log.add_line(MonotonicTime{3s}, std::to_string(index));
  const LogResponse response = log.read_lines(MonotonicTime{10s});
  EXPECT_EQ(response.uptime, 9s);
  ASSERT_EQ(response.lines.size(), RecentLog::kMaxLineCount);
  EXPECT_EQ(response.lines.back().text, "999");
  EXPECT_EQ(response.source_error.value().text, "no such path");
  EXPECT_EQ(response.source_error.value().age, 8s);
  for (int index = 0; index < 100; ++index) log.add_line(MonotonicTime{3s}, std::string(100'000, 'x'), true);
  EXPECT_LE(encode_operation_response(log.read_lines(MonotonicTime{10s})).size(), kMaxCallMessageBytes);
}

TEST(Operations, UnknownOperationIsAnError) {
  class UnusedNode final : public ManagedNode {
    [[nodiscard]] LogResponse read_log(MonotonicTime /*now*/) const override { return {}; }
    std::optional<OperationError> request_restart(const RestartRequest& /*request*/) override { return {}; }
    OperationResponse sync_state(MonotonicTime /*now*/, const SyncRequest& /*request*/) override {
      return NodeStatus{};
    }
  } node;
  const auto response = parse_operation_response(run_operation(node, {}, Bytes{1, 200}));
  EXPECT_TRUE(std::holds_alternative<OperationError>(response.value()));
}

}  // namespace
}  // namespace ridgeline
