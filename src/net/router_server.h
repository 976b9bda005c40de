#pragma once

#include <atomic>
#include <string>
#include <unordered_map>
#include <vector>

#include "net/batch_policy.h"
#include "net/router.h"

namespace alate {

struct RouterServerOptions {
  RouterOptions router;  ///< The address at index i belongs to the node in slot i.
  std::string socket_path;
  size_t slot_count = 0;
  // See BatchPolicy. An interval of zero never batches.
  Duration max_batch_interval{};
  size_t core_count = 1;
};

/// The body of a machine's router process: a Router whose nodes attach through a Unix socket.
class RouterServer final : private LocalNodes {
 public:
  /// Throws NetworkError if it cannot listen.
  explicit RouterServer(const RouterServerOptions& options);

  /// Forwards frames until stop().
  void run();
  /// After run(): forwards the last frames of exited nodes, which announce their exits.
  void forward_last_frames();
  /// Thread-safe.
  void stop();

  bool has_attached_nodes() const;
  Reactor& get_reactor() { return reactor_; }

 private:
  struct Slot {
    NodeId node = kNoNode;  // The latest incarnation that attached.
    Connection* connection = nullptr;
    ByteQueue early_frames;  // After a router restart, peers may reconnect before the node does.
    NodeId last_remote_server = kNoNode;  // Of those that have sent a frame to the node.
  };

  void deliver_frame(const RoutedFrame& frame) override;
  NodeId select_server(size_t address_index) const override;

  /// Runs one iteration of the reactor, and writes the output that has at least `urgency`. Returns
  /// whether it had events.
  bool forward_frames(Duration timeout, Urgency urgency = Urgency::kDeferrable);
  bool spin_for_frames();
  void forward_batch(Duration interval);
  void forward_urgent_frames(Instant deadline);

  void accept_socket(FileDescriptor socket);
  void read_attach_request(int descriptor);
  void attach_node(NodeId node, std::unique_ptr<Stream> stream);

  Reactor reactor_;
  Router router_;
  const RouterId id_;
  const Duration spin_time_;
  BatchPolicy batch_policy_;
  int spin_backoff_ = 0;
  int skipped_spin_count_ = 0;
  std::vector<Slot> slots_;
  std::unordered_map<int, FileDescriptor> attaching_sockets_;
  std::atomic<bool> is_stopped_ = false;
};

}  // namespace alate
