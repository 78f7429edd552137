// What is delivered around a reconnection or a restart.

#include <fmt/format.h>

#include <atomic>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>
#include <set>
#include <thread>

#include "media/rtp_stream_fixture.h"
#include "media/rtsp/ingest_session.h"
#include "support/wait.h"

namespace ridgeline {
namespace {

namespace asio = boost::asio;
using testing::ElementsAre;
using testing::IsEmpty;

class ReconnectionTest : public RtpStreamTest {
 protected:
  ReconnectionTest() {
    encoder_options = kH264 + " -g 60";
    start_stream(180);
  }

  // The frames before `play_index` are cached, and arrive at once.
  void play(std::size_t first_index, std::size_t play_index, std::size_t end_index, std::int64_t offset_ticks = 0) {
    for (std::size_t index = first_index; index < end_index; ++index) {
      send_frame(index, get_capture_time(std::max(index, play_index)),
                 static_cast<std::int64_t>(index) * kFrameTicks + offset_ticks);
    }
    reconnect();
  }
};

TEST_F(ReconnectionTest, ContinuesBehindTheDeliveredPartOfACachedGop) {
  for (const std::int64_t offset_ticks : {0, 123'456'789}) {
    reset_receiver();
    play(0, 0, 100);
    play(60, 110, 180, offset_ticks);
    expect_true_dates(180);
    EXPECT_EQ(join_frame_data(frames), join_frame_data(source_frames));
    EXPECT_THAT(find_damage_indexes(frames), IsEmpty());
  }
}

TEST_F(ReconnectionTest, DropsACachedGopFromBeforeTheProcessStarted) {
  ingest.set_start_time(get_capture_time(100));
  play(60, 110, 180);
  EXPECT_EQ(join_frame_data(frames), join_frame_data(slice(source_frames, 120, 180)));
}

TEST_F(ReconnectionTest, DeliversAStaleGopAtMostOnce) {
  for (const bool is_paced : {false, true}) {
    reset_receiver();
    for (std::size_t session_index = 0; session_index < 5; ++session_index) {
      for (std::size_t index = 0; index < 30; ++index) {
        send_frame(index, get_capture_time(session_index * 90 + (is_paced ? index : 0)));
      }
      take_frames(get_capture_time(session_index * 90 + 45));
      reconnect();
    }
    EXPECT_EQ(frames.size(), is_paced ? 30 : 0);
  }
}

TEST_F(ReconnectionTest, DropsAStaleGopThatLiveFramesFollow) {
  for (const Duration age : {30s, 600s, 7200s}) {
    reset_receiver();
    ingest.set_start_time(kStartTime - 1s);
    send_play_reply(get_capture_time(60), 60 * kFrameTicks);
    for (std::size_t index = 0; index < 180; ++index) {
      send_frame(index, get_capture_time(std::max<std::size_t>(index, 60)),
                 static_cast<std::int64_t>(index) * kFrameTicks - (index < 60 ? to_ticks(age) : 0));
    }
    EXPECT_EQ(join_frame_data(frames), join_frame_data(slice(source_frames, 60, 180))) << age.count();
  }
}

TEST_F(ReconnectionTest, ReportsAnOutageWithoutDamageAsASilentCamera) {
  play(0, 0, 30);
  play(120, 120, 180);
  ASSERT_THAT(find_damage_indexes(frames), ElementsAre(30));
  EXPECT_EQ(frames[30].damage_cause, GapCause::kCameraSilent);
}

TEST_F(ReconnectionTest, ReportsASessionThatEndsInsideAFrameAsDamage) {
  for (std::size_t index = 0; index < 30; ++index) send_frame(index, get_capture_time(index));
  // The first fragment of a slice.
  Bytes packet;
  append_words({0x8060'0000U | sequence_number++, 30 * kFrameTicks, 1, 0x7C81'8000}, packet);
  stream->push_packet(get_capture_time(30), packet);
  reconnect();
  play(120, 120, 180);
  ASSERT_THAT(find_damage_indexes(frames), ElementsAre(30));
  EXPECT_EQ(frames[30].damage_cause, GapCause::kSourceDamaged);
}

TEST_F(ReconnectionTest, KeepsARenumberedKeyframeThatStartsWithSei) {
  const Bytes sei{0, 0, 0, 1, 6, 200, 1, 0xFF, 0x80};
  for (std::size_t index = 0; index < 180; ++index) {
    VideoFrame& frame = source_frames[index].frame;
    if (frame.is_keyframe) {
      sequence_number += 10'000;
      frame.data = SharedBytes(concatenate(sei, Bytes(frame.data.view().begin(), frame.data.view().end())));
    }
    send_frame(index, get_capture_time(index));
  }
  expect_true_dates(180);
  EXPECT_THAT(find_damage_indexes(frames), IsEmpty());
}

// Answers the requests up to the next PLAY.
void answer_requests(asio::ip::tcp::socket& socket, std::string_view headers = {}) {
  const std::string sdp = "m=video 0 RTP/AVP 96\r\n";
  for (std::string request; !request.starts_with("PLAY");) {
    request.clear();
    asio::read_until(socket, asio::dynamic_buffer(request), "\r\n\r\n");
    asio::write(socket, asio::buffer(fmt::format("RTSP/1.0 200 OK\r\n{}Content-Length: {}\r\n\r\n{}", headers,
                                                 sdp.size(), sdp)));
  }
}

void write_frame(asio::ip::tcp::socket& socket, const VideoFrame& frame, std::int64_t ticks,
                 std::uint16_t& sequence_number) {
  for (const Bytes& packet : packetize_frame(frame, ticks, sequence_number)) {
    Bytes header;
    append_words({std::uint64_t{'$'} << 24 | packet.size()}, header);
    asio::write(socket, asio::buffer(concatenate(header, packet)));
  }
}

// Serves two sessions. The first falls 3 s behind after its first second, and stays there. The second shares its
// encoder, or has `second_frames` from an encoder of its own, which takes 0.8 s to start and then catches up.
class LaggingCamera {
 public:
  explicit LaggingCamera(Frames frames, Frames second_frames = {})
      : frames_(std::move(frames)), second_frames_(std::move(second_frames)) {
    for (const bool is_lagging : {true, false})
      threads_.emplace_back([this, is_lagging] { serve_session(is_lagging); });
  }
  ~LaggingCamera() {
    // Ends a wait for a connection.
    shutdown(acceptor_.native_handle(), SHUT_RDWR);
  }

  [[nodiscard]] std::string get_url() const { return fmt::format("rtsp://127.0.0.1:{}/", endpoint_.port()); }
  // Where the second session has joined, or 0.
  [[nodiscard]] std::size_t get_join_index() const { return join_index_; }

 private:
  void serve_session(bool is_lagging) try {
    has_first_session_.wait(is_lagging);
    asio::ip::tcp::socket socket = acceptor_.accept();
    answer_requests(socket);
    if (is_lagging) {
      start_time_ = read_steady_clock();
      has_first_session_ = true;
      has_first_session_.notify_all();
    } else {
      join_index_ = static_cast<std::size_t>(to_ticks(read_steady_clock() - start_time_) / kFrameTicks);
    }
    const bool has_own_encoder = !is_lagging && !second_frames_.empty();
    if (has_own_encoder) std::this_thread::sleep_for(800ms);
    const Frames& frames = has_own_encoder ? second_frames_ : frames_;
    const std::size_t first_index = has_own_encoder ? get_join_index() : 0;
    std::uint16_t sequence_number = 0;
    for (std::size_t index = is_lagging ? 0 : get_join_index();; ++index) {
      const std::int64_t ticks = static_cast<std::int64_t>(index) * kFrameTicks;
      std::this_thread::sleep_for(start_time_ + from_ticks(ticks) + (is_lagging && index >= 30 ? 3s : 0s) -
                                  read_steady_clock());
      write_frame(socket, frames[(index - first_index) % frames.size()].frame, ticks, sequence_number);
    }
  } catch (const boost::system::system_error&) {
    has_first_session_ = true;
    has_first_session_.notify_all();
  }

  Frames frames_;
  Frames second_frames_;
  asio::io_context io_context_;
  asio::ip::tcp::acceptor acceptor_{io_context_, {asio::ip::address_v4::loopback(), 0}};
  asio::ip::tcp::endpoint endpoint_ = acceptor_.local_endpoint();
  MonotonicTime start_time_;
  std::atomic<bool> has_first_session_ = false;
  std::atomic<std::size_t> join_index_ = 0;
  std::vector<std::jthread> threads_;
};

using BacklogTest = VideoFixture;

TEST_F(BacklogTest, SavesTheBacklogOfALateSessionThatItReplaces) {
  constexpr std::size_t kFrameCount = 3000;
  encode_video("video.mp4", kH264, kFrameCount);
  const Frames source_frames = read_file_frames("video.mp4", kFrameCount);
  const LaggingCamera camera(source_frames);
  const auto source = open_source({.location = camera.get_url(), .stall_timeout = kTestTimeout});
  std::set<std::size_t> indexes;
  std::size_t index = 0;
  const auto read_indexes = [&] {
    while (const std::optional<CapturedFrame> captured = source->read_frame(read_steady_clock())) {
      const auto is_equal = [&](const CapturedFrame& other) {
        return std::ranges::equal(other.frame.data.view(), captured->frame.data.view());
      };
      while (index < kFrameCount && !is_equal(source_frames[index])) ++index;
      indexes.insert(index++);
    }
    return index;
  };
  ASSERT_TRUE(wait_until([&] { return read_indexes() > 200; }));
  ASSERT_TRUE(wait_until([&] { return read_indexes() > camera.get_join_index() + 30 && camera.get_join_index() > 0; }));
  ASSERT_LT(index, kFrameCount) << "a frame was repeated, or out of order";
  // The backlog is the 90 frames before the second session. The dates at its end are only as exact as the host.
  for (std::size_t age = 45; age < 90; ++age) EXPECT_TRUE(indexes.contains(camera.get_join_index() - age)) << age;
}

TEST_F(BacklogTest, KeepsTheFirstGopOfAReplacementWithItsOwnEncoder) {
  constexpr std::size_t kFrameCount = 900;
  encode_video("first.mp4", kH264, kFrameCount);
  encode_video("second.mp4", kH264 + " -g 60 -qp 40", kFrameCount);
  const Frames second_frames = read_file_frames("second.mp4", kFrameCount);
  const LaggingCamera camera(read_file_frames("first.mp4", kFrameCount), second_frames);
  const auto source = open_source({.location = camera.get_url(), .stall_timeout = kTestTimeout});
  std::optional<std::ptrdiff_t> first_index;
  const auto find_second_session = [&] {
    while (!first_index) {
      const std::optional<CapturedFrame> captured = source->read_frame(read_steady_clock());
      if (!captured) return false;
      const auto match = std::ranges::find_if(second_frames, [&](const CapturedFrame& other) {
        return other.frame.is_keyframe && std::ranges::equal(other.frame.data.view(), captured->frame.data.view());
      });
      if (match != second_frames.end()) first_index = match - second_frames.begin();
    }
    return true;
  };
  ASSERT_TRUE(wait_until([&] { return find_second_session() || camera.get_join_index() > 0; }));
  ASSERT_TRUE(wait_until(find_second_session));
  EXPECT_EQ(first_index, 0);
}

// Starts each session slowly, so that the client asks for its clock. After a repeated PLAY it sends every frame twice.
class DuplicatingCamera {
 public:
  explicit DuplicatingCamera(Frames frames) : frames_(std::move(frames)), thread_([this] { serve_sessions(); }) {}
  ~DuplicatingCamera() { shutdown(acceptor_.native_handle(), SHUT_RDWR); }

  [[nodiscard]] std::string get_url() const { return fmt::format("rtsp://127.0.0.1:{}/", endpoint_.port()); }
  // In the current session, without duplicates.
  [[nodiscard]] int get_intact_frame_count() const { return intact_frame_count_; }

 private:
  void serve_sessions() {
    for (boost::system::error_code error; !error;) {
      asio::ip::tcp::socket socket = acceptor_.accept(error);
      if (!error) serve_session(socket);
    }
  }

  void serve_session(asio::ip::tcp::socket& socket) try {
    intact_frame_count_ = 0;
    answer_requests(socket, "RTP-Info: rtptime=0\r\n");
    std::this_thread::sleep_for(1500ms);
    std::uint16_t sequence_number = 0;
    bool is_duplicating = false;
    std::string input;
    for (std::int64_t ticks = 0;; ticks += kFrameTicks) {
      asio::read(socket, asio::dynamic_buffer(input), asio::transfer_exactly(socket.available()));
      is_duplicating |= input.find("PLAY ") != std::string::npos;
      if (input.ends_with("\r\n\r\n")) {
        input.clear();
        asio::write(socket, asio::buffer(std::string("RTSP/1.0 200 OK\r\nRTP-Info: rtptime=0\r\n\r\n")));
      }
      const VideoFrame& frame = frames_[frame_index_++ % frames_.size()].frame;
      for (int count = is_duplicating ? 2 : 1; count > 0; --count) write_frame(socket, frame, ticks, sequence_number);
      intact_frame_count_ += is_duplicating ? 0 : 1;
      std::this_thread::sleep_for(from_ticks(kFrameTicks));
    }
  } catch (const boost::system::system_error&) {
    intact_frame_count_ = 0;
  }

  Frames frames_;
  std::size_t frame_index_ = 0;
  asio::io_context io_context_;
  asio::ip::tcp::acceptor acceptor_{io_context_, {asio::ip::address_v4::loopback(), 0}};
  asio::ip::tcp::endpoint endpoint_ = acceptor_.local_endpoint();
  std::atomic<int> intact_frame_count_ = 0;
  std::jthread thread_;
};

using RepeatedPlayTest = VideoFixture;

TEST_F(RepeatedPlayTest, ReplacesASessionThatARepeatedPlayHasDamaged) {
  encode_video("video.mp4", kH264, 300);
  const DuplicatingCamera camera(read_file_frames("video.mp4", 300));
  const auto source = open_source({.location = camera.get_url(), .stall_timeout = kTestTimeout});
  EXPECT_TRUE(wait_until([&] {
    while (source->read_frame(read_steady_clock())) {
    }
    return camera.get_intact_frame_count() > 60;
  }));
}

// Starts slowly and gives no readings, so that the client opens a parallel session. It rejects that session's login,
// ends the first session, and serves the third.
class SingleSessionCamera {
 public:
  explicit SingleSessionCamera(Frames frames) : frames_(std::move(frames)), thread_([this] { serve_sessions(); }) {}
  ~SingleSessionCamera() { shutdown(acceptor_.native_handle(), SHUT_RDWR); }

  [[nodiscard]] std::string get_url() const { return fmt::format("rtsp://127.0.0.1:{}/", endpoint_.port()); }
  [[nodiscard]] bool has_third_session() const { return has_third_session_; }

 private:
  void serve_sessions() try {
    asio::ip::tcp::socket first_socket = acceptor_.accept();
    answer_requests(first_socket);
    std::jthread sender([&](const std::stop_token& stop_token) { send_frames(first_socket, stop_token); });
    asio::ip::tcp::socket second_socket = acceptor_.accept();
    std::string request;
    asio::read_until(second_socket, asio::dynamic_buffer(request), "\r\n\r\n");
    asio::write(second_socket, asio::buffer(std::string("RTSP/1.0 401 Unauthorized\r\n\r\n")));
    boost::system::error_code end_of_file;
    asio::read(second_socket, asio::dynamic_buffer(request), end_of_file);
    // The client closes the connection before it records the rejection.
    std::this_thread::sleep_for(500ms);
    sender = {};
    first_socket.close();
    asio::ip::tcp::socket third_socket = acceptor_.accept();
    answer_requests(third_socket);
    has_third_session_ = true;
  } catch (const boost::system::system_error&) {
    has_third_session_ = false;
  }

  void send_frames(asio::ip::tcp::socket& socket, const std::stop_token& stop_token) try {
    // Longer than the wait that needs a parallel session, by a margin for a client that is not scheduled.
    std::this_thread::sleep_for(5s);
    std::uint16_t sequence_number = 0;
    for (std::size_t index = 0; !stop_token.stop_requested(); ++index) {
      write_frame(socket, frames_[index % frames_.size()].frame, static_cast<std::int64_t>(index) * kFrameTicks,
                  sequence_number);
      std::this_thread::sleep_for(from_ticks(kFrameTicks));
    }
  } catch (const boost::system::system_error&) {
    return;
  }

  Frames frames_;
  asio::io_context io_context_;
  asio::ip::tcp::acceptor acceptor_{io_context_, {asio::ip::address_v4::loopback(), 0}};
  asio::ip::tcp::endpoint endpoint_ = acceptor_.local_endpoint();
  std::atomic<bool> has_third_session_ = false;
  std::jthread thread_;
};

using SecondSessionTest = VideoFixture;

TEST_F(SecondSessionTest, ReconnectsWithoutALoginBackoffAfterASecondSessionWasRejected) {
  encode_video("video.mp4", kH264, 300);
  const SingleSessionCamera camera(read_file_frames("video.mp4", 300));
  const auto source = open_source({.location = camera.get_url(), .stall_timeout = kTestTimeout});
  bool has_login_backoff = false;
  EXPECT_TRUE(wait_until([&] {
    while (source->read_frame(read_steady_clock())) {
    }
    has_login_backoff = source->get_pause_cause() == GapCause::kLoginRejected;
    return has_login_backoff || camera.has_third_session();
  }));
  EXPECT_FALSE(has_login_backoff);
}

}  // namespace
}  // namespace ridgeline
