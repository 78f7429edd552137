#pragma once

#include "gateway/http/handlers.h"

namespace ridgeline {

// Requests are read and checked on `requests`, which carry no video and so answer at once in any overload.
struct ServerThreads {
  explicit ServerThreads(std::size_t video_thread_count) : video(video_thread_count, "video") {}

  // Destroyed last, because a connection that has moved keeps its TLS timers here.
  IoThreads requests{2, "http"};
  IoThreads video;
  IoThreads exports{2, "export", kBulkNiceness};
};

// What a connection occupies.
struct ConnectionSlots {
  AddressSlots::Slot address_slot;
  SlotPool::Slot slot;
  // The connection is beyond the server's limit or that of its address, and gets one answer.
  bool is_overflow = false;
};

// Serves `socket`, which belongs to one of threads.requests, until it closes.
void start_connection_session(ServerState& server, ServerThreads& threads, ByteStream::Socket socket,
                              ConnectionSlots slots);

}  // namespace ridgeline
