#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "cluster/migration/migration.h"
#include "unit/cluster/simulated_network.h"
#include "unit/cluster/simulation/history.h"

namespace alate {

/// A link, monitor or request, as its holder sees it.
struct ModelWatch {
  RoutedSignal signal;
  size_t message_index = 0;      ///< For a kCall or kAcknowledgedMessage.
  NodeId destination = kNoNode;  ///< For a kMigrate.
  Instant start_time;
};

/// What the protocols can observe of a Scheme process.
struct ModelProcess {
  GlobalId pid;
  uint64_t step_count = 0;
  std::map<GlobalId, ModelWatch> watches;     ///< By ref, or for a link by the peer's pid.
  std::map<GlobalId, RoutedSignal> watchers;  ///< The monitors and unanswered calls on it, by ref.
  std::set<GlobalId> unraised_losses;         ///< Targets for which a `recv` would raise.
  std::optional<GlobalId> awaited_ref;
  bool is_blocked = false;
  bool is_paused = false;
  bool accepts_direct_delivery = true;
  Instant resume_time;

  bool is_runnable() const { return !is_paused && !is_blocked && !awaited_ref; }
};

class ModelNode;

/// What the model nodes of one run share.
struct ModelWorld {
  explicit ModelWorld(uint64_t seed) : network(seed) {}

  /// Whether a node that has not crashed has the process.
  bool is_running(GlobalId pid) const;

  SimulatedNetwork network;
  History history;
  std::vector<ModelProcess> snapshots;  ///< A snapshot's bytes are its index here.
  std::vector<GlobalId> pids;           ///< Every pid, including those whose spawn is in flight.
  std::map<GlobalId, NodeId>
      last_nodes;  ///< Where each started process that has not exited last ran.
  std::set<GlobalId> reported_exits;
  std::map<NodeId, ModelNode*> nodes;
  double large_probability = 0.1;  ///< That a payload needs a transfer first.
  uint64_t ref_count = 0;
  uint64_t node_down_count = 0;
  uint64_t delivery_count = 0;
};

/// The production routing and migration of one node, under a model of the scheduler.
class ModelNode final : private SignalHost, private MigrationHost {
 public:
  ModelNode(ModelWorld& world, SimulatedNode& node);

  SimulatedNode& get_node() { return node_; }
  SignalRouter& get_router() { return router_; }
  Migration& get_migration() { return migration_; }
  std::map<GlobalId, ModelProcess>& get_processes() { return processes_; }
  ModelProcess* find_process(GlobalId pid);

  ModelProcess& create_process();

  // The actions of a runnable process.

  /// `kind` is kMessage, kAcknowledgedMessage or kCall. A large message waits for a transfer.
  SendResult send_message(ModelProcess& process, SignalKind kind, GlobalId target,
                          bool is_large = false);
  /// `kind` is kLink, kMonitor, kLocate or kMigrate.
  void start_watch(ModelProcess& process, SignalKind kind, GlobalId target,
                   NodeId destination = kNoNode);
  void withdraw_monitor(ModelProcess& process);
  void spawn_child(ModelProcess& process, SignalKind kind, NodeId node, bool is_large);
  /// Answers every pending call, and raises every reported loss.
  void receive_messages(ModelProcess& process);
  void exit_process(ModelProcess& process);

 private:
  bool deliver_signal(const RoutedSignal& signal, ByteView bytes,
                      const Dependencies& dependencies) override;
  void spawn_process(const RoutedSignal& signal, ByteView bytes, const Dependencies& dependencies,
                     bool accepts_direct_delivery) override;
  bool has_process(GlobalId pid) override { return processes_.contains(pid); }
  bool is_watch_held(const RoutedSignal& watch) override;
  void wake_sender(GlobalId sender) override;
  void report_loss(GlobalId sender, GlobalId target, NodeId node) override;
  void set_direct_delivery(GlobalId pid, bool is_enabled) override;
  uint64_t lease_serials(uint32_t count) override;
  bool prepare_dependencies(NodeId node, const Dependencies& dependencies) override;
  Bytes encode_dependencies(NodeId /*node*/, const Dependencies& /*dependencies*/) override {
    return {};
  }
  Dependencies decode_dependencies(NodeId /*source*/, ByteView /*bytes*/) override { return {}; }

  void pause_process(GlobalId pid) override;
  void snapshot_process(GlobalId pid) override;
  void resume_process(GlobalId pid) override;
  void remove_process(GlobalId pid) override;
  void restore_process(GlobalId pid, const Payload& snapshot) override;
  void handle_departed_exit(GlobalId /*pid*/) override {}

  ModelProcess& add_process(GlobalId pid);
  SendResult send_signal(const RoutedSignal& signal, ByteView bytes = {}, bool is_large = false);
  RoutedSignal make_signal(const ModelProcess& process, SignalKind kind, GlobalId target);
  ModelWatch& add_watch(ModelProcess& process, const RoutedSignal& signal);
  void accept_watch(ModelProcess& process, const RoutedSignal& signal);
  void apply_answer(ModelProcess& process, const RoutedSignal& answer, ByteView bytes);
  /// Runs `action` a little later, as a worker would.
  void defer_action(std::function<void()> action);

  ModelWorld& world_;
  SimulatedNode& node_;
  SignalRouter router_;
  Migration migration_;
  std::map<GlobalId, ModelProcess> processes_;
  // Whether the transfer to a node in an epoch is complete. A complete one is soon forgotten.
  std::map<std::pair<NodeId, uint64_t>, bool> transfers_;
  uint64_t next_serial_ = 1;
};

}  // namespace alate
