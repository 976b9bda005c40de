#pragma once

#include <atomic>

#include "cluster/services/service_protocol.h"
#include "node/node.h"

namespace alate {

class ProcessSends;

/// Owns the protocol of services, runs their handlers, and keeps what all senders on this node
/// share. Every method needs a NodeLock, unless it says otherwise.
class ServiceComponent final : private ServiceHost {
 public:
  explicit ServiceComponent(Node& node);

  ServiceProtocol& get_protocol() { return protocol_; }

  /// Whether the service `name` existed when this node last used it.
  bool is_service_known(const std::string& name) const { return known_names_.contains(name); }
  /// Records the result of any operation that requires the service `name`.
  void record_outcome(const std::string& name, const std::optional<Failure>& failure);

  /// Submits the buffers of `sends` soon.
  void schedule_submission(std::shared_ptr<ProcessSends> sends);
  void add_unconfirmed_size(int64_t size) { unconfirmed_size_ += size; }
  /// `sends` has an error that its process has not seen.
  void record_errors(const std::shared_ptr<ProcessSends>& sends);

  /// Whether senders should wait for confirmations. Thread-safe, as is the next.
  bool is_full() const { return unconfirmed_size_.load(std::memory_order_relaxed) >= max_size_; }
  bool is_stopping() const { return is_stopping_.load(std::memory_order_relaxed); }

  /// For a client that exits: blocks until each send is durable or has failed, and reports the
  /// errors that no process has seen. Call it without the NodeLock, and not on a worker.
  void finish_sends();

 private:
  std::shared_ptr<ServiceHandler> create_handler(const std::string& user, SharedBytes initial_state,
                                                 SharedBytes handler) override;
  void run_in_background(std::function<void()> work, std::function<void()> on_done) override;
  void submit_scheduled_buffers(ChunkKind kind);

  ServiceProtocol protocol_;
  std::set<std::string> known_names_;
  std::vector<std::shared_ptr<ProcessSends>> scheduled_sends_;  // A timer runs unless it is empty.
  std::vector<std::weak_ptr<ProcessSends>> sends_with_errors_;  // Only on a client.
  const int64_t max_size_;
  std::atomic<int64_t> unconfirmed_size_ = 0;
  std::atomic<bool> is_stopping_ = false;
};

inline ServiceComponent& get_service_component() {
  return get_node().get_component<ServiceComponent>();
}

}  // namespace alate
