#include "wire/camera_messages.h"

#include <gtest/gtest.h>

#include "wire/byte_mutations.h"
#include "wire/telemetry.h"

namespace ridgeline {
namespace {

constexpr BlockId kBlockId{0xF0000000, 77};

TEST(SymbolTest, RoundTrips) {
  const Bytes data = make_random_bytes(kMaxSymbolBytes);
  const Bytes payload = encode_symbol({kBlockId, kMaxAttempt, 3, 65535, kMaxSymbolBytes, kMaxBlockBytes, data});
  EXPECT_LE(payload.size(), kMaxPacketPayloadBytes);
  const Symbol symbol = decode_symbol(payload).value();
  EXPECT_EQ(symbol.block, kBlockId);
  EXPECT_EQ(symbol.attempt, kMaxAttempt);
  EXPECT_EQ(symbol.code, 3);
  EXPECT_EQ(symbol.id, 65535);
  EXPECT_EQ(symbol.symbol_size, kMaxSymbolBytes);
  EXPECT_EQ(symbol.sealed_size, kMaxBlockBytes);
  EXPECT_EQ(copy_bytes(symbol.data), data);
}

TEST(SymbolTest, RejectsEmptyDataAndInvalidSizes) {
  const Bytes data(32);
  for (const Bytes& mutation : list_length_mutations(encode_symbol({.symbol_size = 32, .data = data}))) {
    EXPECT_EQ(decode_symbol(mutation).has_value(),
              mutation.size() > kSymbolHeaderBytes && mutation.size() <= kSymbolHeaderBytes + 32);
  }
  EXPECT_FALSE(decode_symbol(encode_symbol({.symbol_size = kMaxSymbolBytes + kSymbolSizeUnit, .data = data})));
}

TEST(BlockTrailerTest, RoundTripsAndBoundsTheMediaSize) {
  const BlockHeader header{3, kBlockId, BootId{4}, MonotonicTime{5s}, UtcTime{6s}, 200ms, 7, true, 8, kLastGapCause};
  const Bytes trailer = encode_block_trailer(header);
  const auto append_trailer = [&](Bytes media) {
    std::ranges::copy(trailer, std::back_inserter(media));
    return SharedBytes(std::move(media));
  };
  const Block block = decode_block(append_trailer(make_random_bytes(50))).value();
  EXPECT_EQ(block.header, header);
  EXPECT_EQ(copy_bytes(block.media.view()), make_random_bytes(50));
  EXPECT_TRUE(decode_block(append_trailer(Bytes(kMaxBlockBytes))));
  EXPECT_FALSE(decode_block(append_trailer(Bytes(kMaxBlockBytes + 1))));
  EXPECT_FALSE(decode_block(SharedBytes(trailer).slice(1, trailer.size() - 1)));
}

TEST(StatusTest, RoundTripsAndRejectsEveryOtherLength) {
  const Bytes plaintext = encode_status({true, false, true, kBlockId, GapCause::kCongestion, 0.2, 2s, 5 << 20,
                                         ClockEcho{BootId{1}, MonotonicTime{2s}, MonotonicTime{3s}}, true});
  const StatusMessage status = decode_status(plaintext).value();
  EXPECT_TRUE(status.has_epoch);
  EXPECT_FALSE(status.is_primary);
  EXPECT_TRUE(status.is_watched);
  EXPECT_TRUE(status.is_pinned);
  EXPECT_EQ(status.next_block, kBlockId);
  EXPECT_EQ(status.pause_cause, GapCause::kCongestion);
  EXPECT_DOUBLE_EQ(status.symbol_loss, 0.2);
  EXPECT_EQ(status.gop_duration, 2s);
  EXPECT_EQ(status.unsaved_bytes, 5U << 20);
  EXPECT_EQ(status.echo.value().gateway_boot_id, BootId{1});
  EXPECT_EQ(status.echo->gateway_time, MonotonicTime{2s});
  EXPECT_EQ(status.echo->camera_time, MonotonicTime{3s});
  for (const Bytes& mutation : list_length_mutations(plaintext)) EXPECT_FALSE(decode_status(mutation));
  EXPECT_FALSE(decode_status(encode_status({})).value().echo);
  EXPECT_FALSE(decode_status(encode_status({.pause_cause = static_cast<GapCause>(200)})));
}

TEST(FeedbackTest, RoundTripsAndRejectsEveryOtherLength) {
  const Bytes plaintext =
      encode_feedback({1, 2, MonotonicTime{3s}, UtcTime{4s}, false, true,
                       std::vector<ReceptionReport>(kMaxReceptionReports, {5, 6000, 7, true, SoleLinkWait{200}}),
                       std::vector<SavedRange>(kMaxSavedRanges, {kBlockId, 9}), true, false, 65'000, true});
  const FeedbackMessage feedback = decode_feedback(plaintext).value();
  EXPECT_EQ(feedback.status_counter, 1U);
  EXPECT_EQ(feedback.granted_epoch, 2U);
  EXPECT_EQ(feedback.gateway_time, MonotonicTime{3s});
  EXPECT_EQ(feedback.gateway_utc, UtcTime{4s});
  EXPECT_FALSE(feedback.is_watched);
  EXPECT_TRUE(feedback.has_clock_bound);
  EXPECT_TRUE(feedback.is_disk_outdated);
  EXPECT_EQ(feedback.delivered_sequence, 65'000);
  EXPECT_TRUE(feedback.is_video_late);
  EXPECT_EQ(feedback.is_pinned, std::optional(false));
  EXPECT_EQ(decode_feedback(encode_feedback({})).value().is_pinned, std::nullopt);
  ASSERT_EQ(feedback.reports.size(), kMaxReceptionReports);
  EXPECT_EQ(feedback.reports.back().sequence, 5);
  EXPECT_EQ(feedback.reports.back().received_count, 6000);
  EXPECT_EQ(feedback.reports.back().isolated_loss_count, 7);
  EXPECT_TRUE(feedback.reports.back().is_congested);
  EXPECT_EQ(feedback.reports.back().sole_link_wait, 400ms);
  ASSERT_EQ(feedback.saved_ranges.size(), kMaxSavedRanges);
  EXPECT_EQ(feedback.saved_ranges.back().first, kBlockId);
  EXPECT_EQ(feedback.saved_ranges.back().block_count, 9U);
  for (const Bytes& mutation : list_length_mutations(plaintext)) EXPECT_FALSE(decode_feedback(mutation));
}

TEST(TelemetryTest, RoundTripsAndRejectsPartialLinks) {
  constexpr NodeId kRelay{Role::kRelay, 4};
  constexpr NodeId kNeighbor{Role::kGateway, 1};
  const Bytes payload = encode_relay_telemetry({kRelay, 0.4, 300, {{kNeighbor, 0.8, 1.5}}});
  const RelayTelemetry telemetry = decode_relay_telemetry(kRelay, payload).value();
  EXPECT_EQ(telemetry.relay, kRelay);
  EXPECT_DOUBLE_EQ(telemetry.utilization, 0.4);
  EXPECT_EQ(telemetry.queue_delay_ms, 300);
  ASSERT_EQ(telemetry.links.size(), 1U);
  EXPECT_EQ(telemetry.links[0].neighbor, kNeighbor);
  EXPECT_DOUBLE_EQ(telemetry.links[0].reception_rate, 0.8);
  EXPECT_EQ(telemetry.links[0].traffic_share, 1);
  const std::size_t size_without_links = encode_relay_telemetry({}).size();
  for (const Bytes& mutation : list_length_mutations(payload)) {
    EXPECT_EQ(decode_relay_telemetry(kRelay, mutation).has_value(), mutation.size() == size_without_links);
  }
}

}  // namespace
}  // namespace ridgeline
