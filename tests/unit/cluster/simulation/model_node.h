#pragma once

#include <list>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "cluster/groups/process_groups.h"
#include "cluster/migration/migration.h"
#include "cluster/timing.h"
#include "unit/cluster/simulated_disk.h"
#include "unit/cluster/simulation/group_history.h"
#include "unit/cluster/simulation/model_cells.h"
#include "unit/cluster/simulation/outage_history.h"
#include "unit/cluster/tasks/task_node.h"

namespace alate {

inline constexpr GroupId kModelGroup{1, 2};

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
  bool is_member = false;  ///< Of kModelGroup.
  bool is_blocked = false;
  bool is_paused = false;
  bool accepts_direct_delivery = true;
  Instant resume_time;

  bool is_runnable() const { return !is_paused && !is_blocked && !awaited_ref; }
};

class ModelNode;

/// What the model nodes of one run share.
struct ModelWorld {
  /// The jobs of a scenario take a few seconds.
  static constexpr Timing kTiming{.job_checkpoint_interval = std::chrono::milliseconds(300)};

  explicit ModelWorld(uint64_t seed, const Timing& timing = kTiming) : network(seed, timing) {}

  /// Whether a node that has not crashed has the process.
  bool is_running(GlobalId pid) const;
  /// Seals `bytes`, sometimes with dependencies from `memory`.
  Payload draw_payload(ModelMemory& memory, Bytes bytes);
  /// Checks that a node of `pair`, or `destination`, has had an outage since `start`.
  void record_node_down(const History::ProcessPair& pair, Instant start,
                        NodeId destination = kNoNode);
  /// The sender has been told of a loss, so a further report needs a further outage.
  void record_reported_loss(const History::ProcessPair& pair);
  /// Unless the result is called or `node` crashes, the run ends with `violation`.
  std::function<void()> begin_operation(ModelNode& node, const char* violation);

  SimulatedNetwork network;
  History history;
  SimulatedStorage storage{network};
  CellHistory cell_history{network, history};
  GroupHistory group_history{*this};
  OutageHistory outages{storage.quorum};
  bool checks_false_reports = false;  ///< Requires that `outages` has every fault.
  std::list<std::tuple<ModelNode*, const char*, Instant>> pending_operations;
  std::map<Bytes, int> effect_counts;   ///< See TaskNode.
  std::vector<ModelProcess> snapshots;  ///< A snapshot's bytes are its index here.
  std::vector<GlobalId> pids;           ///< Every pid, including those whose spawn is in flight.
  std::map<GlobalId, NodeId>
      last_nodes;  ///< Where each started process that has not exited last ran.
  std::map<GlobalId, std::set<NodeId>> visited_nodes;
  /// The node that spawned each process, and the destinations of its committed moves.
  std::map<GlobalId, std::set<NodeId>> transit_nodes;
  std::map<GlobalId, Instant> pause_times;  ///< Of the processes that are migrating.
  std::map<History::ProcessPair, Instant> loss_report_times;
  std::set<History::ProcessPair> logged_losses;  ///< Reported after the exit of the sender.
  std::set<GlobalId> reported_exits;
  std::map<NodeId, ModelNode*> nodes;
  double dependency_probability = 0.15;  ///< That a payload refers to blobs or cells.
  NodeId owning_client = kNoNode;        ///< If set, every process runs on its behalf.
  Duration max_handoff_delay = std::chrono::microseconds(200);  ///< In an outbox or an inbox.
  uint64_t ref_count = 0;
  uint64_t node_down_count = 0;
  uint64_t delivery_count = 0;
  uint64_t task_count = 0;
  uint64_t dataset_operation_count = 0;
  uint32_t job_count = 0;
  std::set<uint32_t> resumed_jobs;  ///< By TaskScript::job_number.
  uint64_t service_request_count = 0;
};

/// The production protocols of one node, under a model of the scheduler.
class ModelNode final : private SignalHost, private MigrationHost {
 public:
  ModelNode(ModelWorld& world, SimulatedNode& node);

  SimulatedNode& get_node() { return node_; }
  const Member& get_member() const { return node_.membership.get_self(); }
  ModelMemory& get_memory() { return memory_; }
  TaskNode& get_tasks() { return tasks_; }
  ModelCells& get_cells() { return cells_; }
  SignalService& get_signal_service() { return signal_service_; }
  ProcessGroups& get_groups() { return groups_; }
  Migration& get_migration() { return migration_; }
  std::map<GlobalId, ModelProcess>& get_processes() { return processes_; }
  ModelProcess* find_process(GlobalId pid);

  ModelProcess& create_process();
  /// Sends `payload`, whose dependencies become roots at `destination`.
  void share_payload(ModelNode& destination, const Payload& payload);

  /// GroupHistory checks the result.
  void list_members(LookupScope scope, std::function<void(const LookupResult&)> on_done);
  /// Whether a member is here, or may be joining, arriving or departing.
  bool needs_group_record();

  // The actions of a runnable process.

  /// `kind` is kMessage, kAcknowledgedMessage or kCall. `content` is random by default.
  SendResult send_message(ModelProcess& process, SignalKind kind, GlobalId target,
                          const std::optional<Payload>& content = std::nullopt);
  /// Sends a message, and buffers `count` more until end_burst(), which follows within 100 us.
  void begin_burst(ModelProcess& process, GlobalId target, size_t count);
  void end_burst();
  /// `kind` is kLink, kMonitor, kLocate or kMigrate.
  void start_watch(ModelProcess& process, SignalKind kind, GlobalId target,
                   NodeId destination = kNoNode);
  void withdraw_monitor(ModelProcess& process);
  void spawn_child(ModelProcess& process, SignalKind kind, NodeId node);
  /// Answers every pending call, and raises every reported loss.
  void receive_messages(ModelProcess& process);
  /// `on_done` gets false if the catalog fails, or if the process has begun to migrate or exited.
  void join_group(ModelProcess& process, std::function<void(bool)> on_done);
  void leave_group(ModelProcess& process);
  void exit_process(ModelProcess& process);

 private:
  bool deliver_signal(const RoutedSignal& signal, ByteView bytes,
                      const Dependencies& dependencies) override;
  void spawn_process(const RoutedSignal& signal, ByteView bytes, const Dependencies& dependencies,
                     bool accepts_direct_delivery) override;
  bool enqueue_message(const RoutedSignal& signal, ByteView bytes) override;
  void finish_deliveries(GlobalId target) override;
  void finish_all_deliveries() override;
  void drain_outboxes() override;
  bool has_process(GlobalId pid) override { return processes_.contains(pid); }
  std::set<NodeId> list_hosted_clients() override;
  std::vector<GlobalId> list_exported_processes() override;
  bool is_watch_held(const RoutedSignal& watch) override;
  void wake_sender(GlobalId sender) override;
  void report_loss(GlobalId sender, GlobalId target, NodeId node) override;
  void report_unraised_loss(GlobalId sender, GlobalId target, NodeId node) override;
  void set_direct_delivery(GlobalId pid, bool is_enabled) override;
  uint64_t lease_serials(uint32_t count) override;
  bool prepare_dependencies(NodeId node, const Dependencies& dependencies) override;
  bool are_dependencies_refused(NodeId node, const Dependencies& dependencies) override {
    return tasks_.transfer.are_dependencies_refused(node, dependencies);
  }
  NodeId find_client(GlobalId pid) override;
  Bytes encode_dependencies(NodeId node, const Dependencies& dependencies) override;
  Dependencies decode_dependencies(NodeId source, ByteView bytes) override;

  void pause_process(GlobalId pid) override;
  void snapshot_process(GlobalId pid) override;
  void resume_process(GlobalId pid) override;
  void remove_process(GlobalId pid, Route route) override;
  std::shared_ptr<void> reserve_memory(const Payload& /*snapshot*/) override {
    return std::make_shared<char>();
  }
  void reserve_groups(const Payload& snapshot,
                      std::function<void(std::shared_ptr<void>)> on_done) override;
  void restore_process(GlobalId pid, const Payload& snapshot) override;
  void handle_departed_exit(GlobalId /*pid*/) override {}

  /// `on_done` gets null if the catalog fails.
  void reserve_group(GlobalId pid, std::function<void(GroupReservation)> on_done);
  ModelProcess& add_process(GlobalId pid);
  SendResult send_signal(const RoutedSignal& signal, const Payload& payload = {});
  void accept_payload(ByteView bytes, const Dependencies& dependencies);
  RoutedSignal make_signal(const ModelProcess& process, SignalKind kind, GlobalId target);
  ModelWatch& add_watch(ModelProcess& process, const RoutedSignal& signal);
  void accept_watch(ModelProcess& process, const RoutedSignal& signal);
  void apply_answer(ModelProcess& process, const RoutedSignal& answer, ByteView bytes);
  /// Runs `action` a little later, as a worker would.
  void defer_handoff(std::function<void()> action);
  void defer_action(std::function<void()> action);

  ModelWorld& world_;
  SimulatedNode& node_;
  ModelMemory memory_;
  TaskNode tasks_;
  ModelCells cells_;
  SignalService signal_service_;
  ProcessGroups groups_{{node_.endpoint, node_.membership, node_.requests, tasks_.catalog},
                        signal_service_.get_resolver()};
  Migration migration_;
  size_t pending_reservation_count_ = 0;
  std::map<GlobalId, ModelProcess> processes_;
  std::optional<HeldSignal> burst_;
  std::vector<HeldSignal> outbox_;
  std::map<GlobalId, std::vector<HeldSignal>> inboxes_;  // By target.
  uint64_t next_serial_ = 1;
};

}  // namespace alate
