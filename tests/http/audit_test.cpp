#include <fmt/format.h>

#include "gateway/http/audit_log.h"
#include "http/server_fixture.h"
#include "http/test_viewer.h"
#include "runtime/text_file.h"

namespace ridgeline {
namespace {

class AuditTest : public ServerFixture {
 protected:
  std::ptrdiff_t count_entries(const std::string& action) {
    return std::ranges::count_if(read_audit_log(), [&](const Json& entry) { return entry["action"] == action; });
  }
};

TEST_F(AuditTest, EntryIsInTheFileBeforeTheResponse) {
  start_cluster();
  for (int count = 1; count <= 200; ++count) {
    ASSERT_EQ(send_request(http::verb::put, kCameraPath + "/pin", kOperatorToken).result_int(), 200);
    std::ptrdiff_t line_count = 0;
    for (const auto& file : std::filesystem::directory_iterator(get_path("gateway0"))) {
      if (file.path().extension() == ".jsonl") line_count += std::ranges::count(read_text_file(file.path()), '\n');
    }
    ASSERT_EQ(line_count, count);
  }
}

TEST_F(AuditTest, EntriesOutlastADiskFailure) {
  start_cluster();
  std::filesystem::rename(get_path("gateway0"), get_path("unmounted"));
  // The pin takes effect, but is not confirmed.
  EXPECT_EQ(send_request(http::verb::put, kCameraPath + "/pin", kOperatorToken).result_int(), 503);
  std::filesystem::rename(get_path("unmounted"), get_path("gateway0"));
  EXPECT_TRUE(wait_until([&] { return count_entries("pin") == 1; }));
}

TEST_F(AuditTest, EntryAfterATornLineHasItsOwnLineInTheFileOfItsDay) {
  write_text_file(get_path("audit-2026-01-01.jsonl"), R"({"ti)");
  {
    AuditLog log(get_path(""));
    log.append_line(kFootageStart + 24h - 1us, "{}");
    log.append_line(kFootageStart + 24h, "[]");
  }
  EXPECT_EQ(read_text_file(get_path("audit-2026-01-01.jsonl")), "{\"ti\n{}\n");
  EXPECT_EQ(read_text_file(get_path("audit-2026-01-02.jsonl")), "[]\n");
}

TEST_F(AuditTest, RepeatedLiveStreamsShareAnEntryAndRefusedOnesHaveNone) {
  start_cluster();
  EXPECT_EQ(send_get("/api/v1/cameras/4/live.ts?stream=other").result_int(), 400);
  for (int count = 0; count < 3; ++count) RawConnection(get_url()).start_stream(kCameraPath + "/live.ts");
  send_request(http::verb::put, "/api/v1/groups", kViewerToken, {}, R"({"version": 0, "groups": []})");
  ASSERT_TRUE(wait_until([&] { return count_entries("set_groups") == 1; }));
  EXPECT_EQ(count_entries("watch"), 1);
}

TEST_F(AuditTest, SubscriptionsToUnknownCamerasHaveFewEntries) {
  start_cluster();
  struct : ViewerClient::Listener {
    void handle_live_block(MonotonicTime /*now*/, const Block& /*block*/, Duration /*age*/) override {}
  } listener;
  TestViewer viewer(get_endpoints(), listener);
  for (CameraId camera = 1000; camera < 1500; ++camera) viewer.subscribe(camera);
  const auto has_entry = [&](const Json& camera) {
    return std::ranges::any_of(read_audit_log(), [&](Json entry) { return entry["camera"] == camera; });
  };
  ASSERT_TRUE(wait_until([&] { return has_entry(nullptr); }));
  viewer.subscribe(kDarkCamera);
  ASSERT_TRUE(wait_until([&] { return has_entry(kDarkCamera); }));
  EXPECT_LT(count_entries("watch"), 100);
}

}  // namespace
}  // namespace ridgeline
