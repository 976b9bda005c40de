#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <set>
#include <string>

#include "cluster/jobs/job_spawn_monitor.h"
#include "cluster/routing/signal_service.h"
#include "node/components/recent_exits.h"
#include "node/node.h"
#include "process/scheduler.h"

namespace alate {

class Transfer;

/// Carries the scheduler's signals through the SignalService: encodes them on the sending worker,
/// and decodes them into mailboxes on the polling thread.
class SignalComponent final : public RemoteTransport, public SignalHost {
 public:
  explicit SignalComponent(Node& node);

  /// The result needs the NodeLock.
  SignalService& get_signal_service() { return signal_service_; }
  /// `listener` is called under the NodeLock for each exit that the transport is told of.
  void set_exit_listener(std::function<void(GlobalId)> listener) {
    exit_listener_ = std::move(listener);
  }
  /// The targets of the signals that have yet to be delivered from this node, if only after an
  /// outage. Needs the NodeLock.
  std::set<GlobalId> list_pending_targets();
  /// For a client that exits, since a `send` returns before its message has arrived. Blocks until
  /// each message is applied, refused or lost, and reports the last two. Not for a worker thread.
  void finish_sends();
  /// A process that may have no link or monitor has started or arrived here. Needs the NodeLock.
  void record_unwatched_process(const OwnerId& owner);

  SendStatus send_signal(const Signal& signal, Value payload) override;
  SendStatus send_encoded_signal(const Signal& signal, ByteView bytes,
                                 const Dependencies& dependencies) override;
  void flush_signals() override;
  SpawnResult spawn_remote(Value node_name, Value parent, const OwnerId& owner, Value start,
                           const Signal* watch) override;
  void monitor_node(Value watcher, Value ref, Value node_name) override;
  void demonitor_node(Value ref) override;
  void find_remote_name(Value requester, Value ref, Value node_name, Value name) override;
  std::string find_node_name(Value pid) override;
  bool is_node_unreachable(Value pid) override;
  bool is_on_client(Value pid) override;
  void clear_loss_mark(Value sender, Value target) override;
  void handle_process_exit(Value pid) override;

  bool deliver_signal(const RoutedSignal& signal, ByteView bytes,
                      const Dependencies& dependencies) override;
  bool deliver_burst(const RoutedSignal& signal, ByteView payloads) override;
  void deliver_failures(std::span<const RoutedSignal> answers) override;
  void spawn_process(const RoutedSignal& signal, ByteView bytes, const Dependencies& dependencies,
                     bool accepts_direct_delivery) override;
  bool enqueue_message(const RoutedSignal& signal, ByteView bytes) override;
  void finish_deliveries(GlobalId target) override;
  void finish_all_deliveries() override;
  void drain_outboxes() override;
  bool has_process(GlobalId pid) override;
  NodeId find_client(GlobalId pid) override;
  std::set<NodeId> list_hosted_clients() override;
  std::vector<GlobalId> list_exported_processes() override;
  bool is_watch_held(const RoutedSignal& watch) override;
  void wake_sender(GlobalId sender) override;
  void report_loss(GlobalId sender, GlobalId target, NodeId node) override;
  void report_unraised_refusal(GlobalId sender, GlobalId target, NodeId client) override;
  void report_unraised_loss(GlobalId sender, GlobalId target, NodeId node) override;
  void set_direct_delivery(GlobalId pid, bool is_enabled) override;
  uint64_t lease_serials(uint32_t count) override;
  bool prepare_dependencies(NodeId node, const Dependencies& dependencies) override;
  bool are_dependencies_refused(NodeId node, const Dependencies& dependencies) override;
  Bytes encode_dependencies(NodeId node, const Dependencies& dependencies) override;
  Dependencies decode_dependencies(NodeId source, ByteView bytes) override;

 private:
  SendStatus encode_and_send(const Signal& signal, Value payload);
  /// Whether `signal` is a kExit or kDown, whose sender cannot wait, for a channel that holds an
  /// eighth of --max-memory. Needs the NodeLock.
  bool is_exit_backlog_full(const RoutedSignal& signal);
  /// Whether the channel of `reply` is congested, and all channels together hold an eighth of
  /// --max-memory. Until then, one slow caller does not delay the others. Needs the NodeLock.
  bool is_reply_backlog_full(const RoutedSignal& reply);
  bool is_client_request(SignalKind kind) const {
    return starts_watch(kind) && node_.get_options().is_client;
  }
  /// Returns false, having sent nothing, if `signal` needs the lock.
  bool try_buffer_signal(const Signal& signal, ByteView bytes);
  /// Applies BlobAdmission to the sender of `message`, and returns whether to deliver it.
  bool limit_sender(const RoutedSignal& message, const Dependencies& dependencies);
  /// Sends the bursts of this thread that `mask` selects. Needs the NodeLock.
  void send_bursts(uint64_t mask);
  OwnerPtr intern_owner(ByteView encoded_owner);

  Node& node_;
  EventLoop& event_loop_;
  Scheduler& scheduler_;
  Transfer& transfer_;
  SignalService signal_service_;
  JobSpawnMonitor job_spawns_{node_.get_endpoint(), node_.get_requests(),
                              [this] { return list_pending_targets(); }};
  std::function<void(GlobalId)> exit_listener_;
  RecentExits recent_exits_;
  std::atomic<Instant> request_buffering_deadline_;  // Until then, this client has not slept.
  // Consecutive spawns usually have one owner.
  Bytes last_encoded_owner_;
  std::weak_ptr<Owner> last_owner_;
};

}  // namespace alate
