#pragma once

#include "gateway/radio/camera_receiver.h"
#include "runtime/event_loop.h"
#include "runtime/udp_radio_device.h"

namespace ridgeline {

// Runs a CameraReceiver and its radio on a thread of their own, so that frames do not compete with viewers for a core.
// The two threads share no state: each call, in either direction, is a message that leaves at the caller's next poll.
// The metrics, which include the radio's, and is_radio_working() are up to 50 ms old.
class ThreadedReceiver : public CameraReceiver {
 public:
  virtual void set_neighbors(const AddressBook& neighbors) = 0;
};

// `loop` drives the caller. `listener`, context.observer and context.wall_clock are used on its thread only. `radio`
// belongs to the new thread, which starts at the first poll. Stop the io_context before destroying the receiver.
std::unique_ptr<ThreadedReceiver> make_threaded_receiver(
    EventLoop& loop, UdpRadioDevice& radio, const NodeContext& context, const MeshConfig& config,
    CameraReceiver::Listener& listener, const CameraReceiverFactory& make_receiver = make_camera_receiver);

}  // namespace ridgeline
