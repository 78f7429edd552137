#include "wire/camera_messages.h"

#include <gtest/gtest.h>

#include "wire/byte_mutations.h"
#include "wire/telemetry.h"

namespace ridgeline {
namespace {

constexpr BlockId kBlockId{0xF0000000, 77};

TEST(SymbolTest, RoundTrips) {
  const Bytes data(kMaxSymbolBytes, 1);
  const SealedBlockId id{StreamKind::kSubstream, kBlockId, kMaxAttempt};
  const Bytes payload = encode_symbol({id, kSymbolRoundCount - 1, 65535, kMaxSymbolBytes, 4096, data});
  EXPECT_LE(payload.size(), kMaxPacketPayloadBytes);
  const Symbol symbol = decode_symbol(payload).value();
  EXPECT_EQ(symbol.sealed_block, id);
  EXPECT_EQ(symbol.round, kSymbolRoundCount - 1);
  EXPECT_EQ(symbol.id, 65535);
  EXPECT_EQ(symbol.symbol_size, kMaxSymbolBytes);
  EXPECT_EQ(symbol.source_count, 4096U);
  EXPECT_EQ(copy_bytes(symbol.data), data);
}

TEST(SymbolTest, OmitsPadding) {
  const Bytes payload = encode_symbol({.symbol_size = 8, .data = Bytes{1, 0, 2, 0, 0, 0, 0, 0}});
  EXPECT_EQ(copy_bytes(decode_symbol(payload).value().data), (Bytes{1, 0, 2}));
}

TEST(SymbolTest, RejectsInvalidSizes) {
  const Bytes data(32, 1);
  for (const Bytes& mutation : list_length_mutations(encode_symbol({.symbol_size = 32, .data = data}))) {
    EXPECT_EQ(decode_symbol(mutation).has_value(),
              mutation.size() >= kSymbolHeaderBytes && mutation.size() <= kSymbolHeaderBytes + 32);
  }
  EXPECT_FALSE(decode_symbol(encode_symbol({.symbol_size = kMaxSymbolBytes + kSymbolSizeUnit, .data = data})));
  EXPECT_FALSE(decode_symbol(encode_symbol({.symbol_size = 0})));
}

TEST(ConfirmationsTest, ContainsExactlyTheRecentBlocksAdded) {
  Confirmations confirmations;
  EXPECT_FALSE(confirmations.contains(0));
  for (const std::uint32_t sequence : {0, 5, 3}) confirmations.add_block(sequence);
  for (std::uint32_t sequence = 0; sequence < 100; ++sequence) {
    EXPECT_EQ(confirmations.contains(sequence), sequence == 0 || sequence == 3 || sequence == 5) << sequence;
  }
  for (const std::uint32_t sequence : {37, 4}) confirmations.add_block(sequence);
  for (std::uint32_t sequence = 0; sequence < 100; ++sequence) {
    EXPECT_EQ(confirmations.contains(sequence), sequence == 37) << sequence;
  }
}

TEST(StatusTest, RoundTripsSkipsLaterFieldsAndRejectsTruncation) {
  const Bytes plaintext =
      encode_status({true, false, true, kBlockId, GapCause::kCongestion, 0.2, 2s, 5 << 20,
                     ClockEcho{BootId{1}, MonotonicTime{2s}, MonotonicTime{3s}}, true, 12, true, 2s});
  const StatusMessage status = decode_status(plaintext).value();
  EXPECT_TRUE(status.has_epoch);
  EXPECT_FALSE(status.is_primary);
  EXPECT_TRUE(status.is_watched);
  EXPECT_TRUE(status.is_pinned);
  EXPECT_EQ(status.lost_block_count, 12U);
  EXPECT_TRUE(status.has_substream);
  EXPECT_EQ(status.frame_interval, 2s);
  EXPECT_EQ(status.next_block, kBlockId);
  EXPECT_EQ(status.pause_cause, GapCause::kCongestion);
  EXPECT_DOUBLE_EQ(status.symbol_loss, 0.2);
  EXPECT_EQ(status.gop_duration, 2s);
  EXPECT_EQ(status.unsaved_bytes, 5U << 20);
  EXPECT_EQ(status.echo.value().gateway_boot_id, BootId{1});
  EXPECT_EQ(status.echo->gateway_time, MonotonicTime{2s});
  EXPECT_EQ(status.echo->camera_time, MonotonicTime{3s});
  for (const Bytes& mutation : list_length_mutations(plaintext)) {
    EXPECT_EQ(decode_status(mutation).has_value(), mutation.size() > plaintext.size());
  }
  EXPECT_FALSE(decode_status(encode_status({})).value().echo);
  EXPECT_FALSE(decode_status(encode_status({.pause_cause = static_cast<GapCause>(200)})));
}

TEST(FeedbackTest, RoundTripsSkipsLaterFieldsAndRejectsTruncation) {
  const Bytes plaintext =
      encode_feedback({1,
                       2,
                       MonotonicTime{3s},
                       UtcTime{4s},
                       false,
                       true,
                       std::vector<ReceptionReport>(kMaxReceptionReports, {5, 6000, 7, true}),
                       std::vector<SavedRange>(kMaxSavedRanges, {kBlockId, 9}),
                       false,
                       true,
                       {{70'000, 5}, {8, 1}},
                       std::vector<OverdueBlock>(kMaxOverdueBlocks, {StreamKind::kSubstream, 10, 11})});
  const FeedbackMessage feedback = decode_feedback(plaintext).value();
  EXPECT_EQ(feedback.status_counter, 1U);
  EXPECT_EQ(feedback.granted_epoch, 2U);
  EXPECT_EQ(feedback.gateway_time, MonotonicTime{3s});
  EXPECT_EQ(feedback.gateway_utc, UtcTime{4s});
  EXPECT_EQ(feedback.watcher_count, 0);
  EXPECT_TRUE(feedback.has_clock_bound);
  EXPECT_TRUE(feedback.is_substream_requested);
  EXPECT_TRUE(feedback.confirmations[StreamKind::kMain].contains(69'998));
  EXPECT_TRUE(feedback.confirmations[StreamKind::kSubstream].contains(8));
  ASSERT_EQ(feedback.overdue_blocks.size(), kMaxOverdueBlocks);
  EXPECT_EQ(feedback.overdue_blocks.back().stream, StreamKind::kSubstream);
  EXPECT_EQ(feedback.overdue_blocks.back().sequence, 10);
  EXPECT_EQ(feedback.overdue_blocks.back().received_count, 11);
  EXPECT_EQ(feedback.is_pinned, std::optional(false));
  EXPECT_EQ(decode_feedback(encode_feedback({})).value().is_pinned, std::nullopt);
  ASSERT_EQ(feedback.reports.size(), kMaxReceptionReports);
  EXPECT_EQ(feedback.reports.back().sequence, 5);
  EXPECT_EQ(feedback.reports.back().received_count, 6000);
  EXPECT_EQ(feedback.reports.back().isolated_loss_count, 7);
  EXPECT_TRUE(feedback.reports.back().is_congested);
  ASSERT_EQ(feedback.saved_ranges.size(), kMaxSavedRanges);
  EXPECT_EQ(feedback.saved_ranges.back().first, kBlockId);
  EXPECT_EQ(feedback.saved_ranges.back().block_count, 9U);
  for (const Bytes& mutation : list_length_mutations(plaintext)) {
    EXPECT_EQ(decode_feedback(mutation).has_value(), mutation.size() > plaintext.size());
  }
}

TEST(ArchiveLookupTest, RoundTripsAfterAnUnknownExtension) {
  Bytes status = encode_status({});
  const auto extension_offset = std::ssize(status);
  status = encode_status({.archive_query = kBlockId});
  status.insert(status.begin() + extension_offset, {200, 2, 1, 8});
  EXPECT_EQ(decode_status(status).value().archive_query, kBlockId);

  for (const auto& header : {std::optional<BlockHeader>(), std::optional(BlockHeader{3, kBlockId, BootId{4}})}) {
    const FeedbackMessage feedback =
        decode_feedback(
            encode_feedback({.lacks_archive_quorum = true, .archive_answer = ArchiveAnswer{kBlockId, header}}))
            .value();
    EXPECT_TRUE(feedback.lacks_archive_quorum);
    EXPECT_EQ(feedback.archive_answer.value().query, kBlockId);
    EXPECT_EQ(feedback.archive_answer->header, header);
  }
}

TEST(FeedbackTest, RoundTripsARateGrantAfterAnArchiveAnswer) {
  const Bytes plaintext = encode_feedback({.archive_answer = ArchiveAnswer{kBlockId}, .grant = {1.25, 40'000}});
  const RateGrant grant = decode_feedback(plaintext).value().grant;
  EXPECT_EQ(grant.shortage, 1.25);
  EXPECT_NEAR(grant.max_backfill_bytes_per_second.value(), 40'000, 10);
  EXPECT_FALSE(decode_feedback(encode_feedback({.grant = {2}})).value().grant.max_backfill_bytes_per_second);
}

TEST(StatusTest, RoundTripsTheDemandOfAPrimaryStatus) {
  const RateDemand demand =
      decode_status(encode_status({.is_primary = true, .demand = {2e6, 0, 340ms}})).value().demand;
  EXPECT_NEAR(demand.main_bytes_per_second, 2e6, 500);
  EXPECT_EQ(demand.floor_bytes_per_second, 0);
  EXPECT_EQ(demand.queue_delay, 340ms);
}

TEST(TelemetryTest, RoundTripsAndRejectsPartialLinks) {
  constexpr NodeId kRelay{Role::kRelay, 4};
  constexpr NodeId kNeighbor{Role::kGateway, 1};
  const NodeInfo info{{1, 2, 3}, std::nullopt, -20, 4, 5};
  const Bytes payload = encode_relay_telemetry({kRelay, 0.4, 300, {{kNeighbor, 0.8, 1.5}}, 60, info});
  const RelayTelemetry telemetry = decode_relay_telemetry(kRelay, payload).value();
  EXPECT_EQ(telemetry.relay, kRelay);
  EXPECT_DOUBLE_EQ(telemetry.utilization, 0.4);
  EXPECT_EQ(telemetry.queue_delay_ms, 300);
  ASSERT_EQ(telemetry.links.size(), 1U);
  EXPECT_EQ(telemetry.links[0].neighbor, kNeighbor);
  EXPECT_DOUBLE_EQ(telemetry.links[0].reception_rate, 0.8);
  EXPECT_EQ(telemetry.links[0].traffic_share, 1);
  EXPECT_EQ(telemetry.info, info);
  for (const Bytes& mutation : list_length_mutations(payload)) {
    EXPECT_EQ(decode_relay_telemetry(kRelay, mutation).has_value(), mutation.size() >= payload.size());
  }
}

}  // namespace
}  // namespace ridgeline
