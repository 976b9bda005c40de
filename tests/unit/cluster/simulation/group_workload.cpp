#include "base/log.h"
#include "unit/cluster/simulation/workload.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSampleInterval = 100ms;
/// The time in which a node that reaches the catalog deletes a record that it no longer needs.
constexpr Duration kRecordDeletionTimeout = 1s;

/// Also uses the processes of the signal workload, which exit. GroupHistory checks each list of
/// members, and this class checks that a lookup fails only for the catalog or a recorded host.
class GroupWorkload final : public Workload {
 public:
  GroupWorkload(Simulation& simulation, const FaultInjector& faults)
      : Workload(simulation, faults) {
    while (world_.pids.size() < 3) simulation_.draw_node().create_process();
    sample_hosts();
  }

  Duration start_operation() override {
    if (network_.draw_boolean(0.5)) {
      const auto scope = network_.draw_boolean(0.75) ? LookupScope::kAll : LookupScope::kReachable;
      run_on_random_node([=, this](ModelNode& node) { check_lookup(node, scope); });
    } else {
      simulation_.run_process(network_.draw_element(world_.pids),
                              std::bind_front(&GroupWorkload::change_member, this));
    }
    return max_delay_;
  }

  void check_final_state() override {
    is_final_ = true;
    end_crashed_hosts();
    check_lookup(simulation_.get_late_client(), LookupScope::kAll);
    network_.run_for(5s);
    for (const GlobalId pid : world_.pids) simulation_.run_process(pid, &ModelNode::leave_group);
    network_.run_for(kRecordDeletionTimeout);
    for (const CatalogEntry& entry :
         world_.storage.quorum.get_state().list_entries({"group/"}).entries) {
      history_.check(
          world_.nodes.at(parse_node_id(entry.key))->get_migration().get_prepared_count() > 0,
          "leak: a record of a group remains");
    }
  }

 private:
  void change_member(ModelNode& node, ModelProcess& process) {
    if (process.is_member && network_.draw_boolean(migration_probability_)) {
      return node.get_migration().evict_process(process.pid,
                                                simulation_.draw_node().get_node().get_id());
    }
    if (process.is_member) return node.leave_group(process);
    const auto finish = world_.begin_operation(node, "progress: a join of a group never ended");
    node.join_group(process, [finish](bool /*is_member*/) { finish(); });
  }

  /// A node may be recorded while it has members or awaits one, and then until it has had the
  /// catalog for kRecordDeletionTimeout.
  void sample_hosts() {
    if (is_final_) return;
    const Instant now = network_.get_now();
    for (const auto& node : simulation_.get_nodes()) {
      const NodeId id = node->get_member().id;
      if (node->needs_group_record()) groups_.record_host(id);
      const auto entry = record_times_.find(id);
      const bool was_recorded =
          entry != record_times_.end() && entry->second + kSampleInterval >= now;
      if (groups_.was_host_since(id, now - kRecordDeletionTimeout) ||
          (was_recorded && world_.outages.has_catalog_outage(id, now)))
        record_times_[id] = now;
    }
    network_.schedule_event(kSampleInterval, [this] { sample_hosts(); });
  }

  bool may_fail_lookup(NodeId caller, Instant start, NodeId host) {
    if (is_final_ || faults_.get_profile() == FaultProfile::kRollingRestart) return false;
    if (host == kNoNode) return world_.outages.has_catalog_outage(caller, start);
    return (groups_.was_host_since(host, start - kSampleInterval) ||
            record_times_[host] + kSampleInterval >= start) &&
           world_.outages.has_outage({caller, host}, start);
  }

  void check_lookup(ModelNode& node, LookupScope scope) {
    const auto finish = world_.begin_operation(node, "progress: a group was never listed");
    node.list_members(scope, [this, finish, caller = node.get_member().id,
                              start = network_.get_now()](const LookupResult& result) {
      finish();
      const auto* failure = std::get_if<Failure>(&result);
      if (failure == nullptr || may_fail_lookup(caller, start, failure->node)) return;
      log_info("group_lookup_failed", {{"ms", network_.get_elapsed_ms()},
                                       {"node", world_.nodes.at(caller)->get_member().name},
                                       {"reason", failure->message}});
      history_.check(false, "groups: a lookup on a connected node failed");
    });
  }

  /// A crashed server counts until it restarts, and a crashed client for five minutes.
  void end_crashed_hosts() {
    std::map<std::string, const SimulatedNode*> latest_nodes;
    std::set<std::string> host_names;
    for (const auto& node : network_.get_nodes()) {
      const Member& member = node->membership.get_self();
      latest_nodes[member.name] = node.get();
      if (node->is_crashed && record_times_[member.id] + kSampleInterval >= network_.get_now())
        host_names.insert(member.name);
    }
    Duration delay{};
    for (const std::string& name : host_names) {
      const SimulatedNode& node = *latest_nodes.at(name);
      const bool is_client = node.membership.get_self().is_client;
      if (node.is_crashed && !is_client) simulation_.restart_node(node);
      delay = std::max<Duration>(delay, is_client ? kAbandonmentTimeout + 40s : 5s);
    }
    network_.run_for(delay);
  }

  GroupHistory& groups_ = world_.group_history;
  /// Some seeds keep the members moving during each lookup.
  const Duration max_delay_ = network_.draw_boolean(0.3) ? 20ms : 200ms;
  const double migration_probability_ = network_.draw_boolean(0.5) ? 0.9 : 0.3;
  std::map<NodeId, Instant> record_times_;  // The last sample at which each may have been recorded.
  bool is_final_ = false;
};

}  // namespace

std::unique_ptr<Workload> make_group_workload(Simulation& simulation, const FaultInjector& faults) {
  return std::make_unique<GroupWorkload>(simulation, faults);
}

}  // namespace alate
