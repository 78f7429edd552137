#pragma once

#include <atomic>
#include <unordered_map>

#include "gateway/http/mailbox.h"
#include "runtime/event_loop.h"

namespace ridgeline {

// The protocol thread's end of all client connections.
class ViewerPeers {
 public:
  explicit ViewerPeers(EventLoop& loop) : loop_(loop) {}

  // As in WiredNetwork.
  void disconnect(NodeId peer);
  void send(NodeId peer, Message message);
  [[nodiscard]] std::size_t get_backlog_bytes(NodeId peer) const;

 private:
  friend class ViewerLink;

  struct Peer {
    // An empty item closes the connection.
    Mailbox<std::optional<Message>>::Sender sender;
    std::shared_ptr<std::atomic<std::size_t>> backlog_bytes;
    // May be null.
    std::shared_ptr<std::atomic<bool>> is_evicted;
  };

  void report_disconnected(NodeId peer);

  EventLoop& loop_;
  std::atomic<std::uint32_t> next_index_ = 0;
  std::unordered_map<NodeId, Peer> peers_;
};

// An I/O thread's end of one client connection. The gateway sees a Role::kViewer peer for as long as it exists.
class ViewerLink {
 public:
  // `is_evicted` is set when the gateway closes the connection. A reader whose write is blocked would never reach the
  // empty item, and would keep the messages before it.
  ViewerLink(ViewerPeers& peers, const asio::any_io_executor& executor,
             std::shared_ptr<std::atomic<bool>> is_evicted = nullptr);
  ~ViewerLink();  // NOLINT(bugprone-exception-escape)

  // The gateway's messages. An empty item means that the connection has ended.
  Mailbox<std::optional<Message>>& get_mailbox() { return mailbox_; }
  // Removes a message from the backlog that the gateway sees.
  void mark_sent(const Message& message);

  void post_to_gateway(Message message);
  // Returns once the gateway has handled everything posted so far.
  Task<> wait_for_gateway();

 private:
  ViewerPeers& peers_;
  NodeId id_;
  Mailbox<std::optional<Message>> mailbox_;
  std::shared_ptr<std::atomic<std::size_t>> backlog_bytes_ = std::make_shared<std::atomic<std::size_t>>(0);
};

}  // namespace ridgeline
