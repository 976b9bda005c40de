#include "unit/cluster/simulation/workload.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr char kGroupName[] = "workers";

/// Uses the processes of the signal workload, which migrate and exit.
class GroupWorkload final : public Workload {
 public:
  using Workload::Workload;

  Duration start_operation() override {
    for (const auto& node : network_.get_nodes()) {
      if (!faults_.is_affected(node->get_id()))
        last_unaffected_times_[node->get_id()] = network_.get_now();
    }
    if (!world_.pids.empty() && network_.draw_boolean(0.3)) {
      simulation_.run_process(network_.draw_element(world_.pids),
                              std::bind_front(&GroupWorkload::toggle_membership, this));
    } else {
      run_on_random_node([this](ModelNode& node) { check_lookup(node, /*is_final=*/false); });
    }
    return 200ms;
  }

  void check_final_state() override {
    // A silent crash cannot be told from a partition until the node is abandoned.
    const auto is_crashed_host = [this](const auto& node) {
      return node->get_node().is_crashed && is_affected_host(*node);
    };
    if (std::ranges::any_of(simulation_.get_nodes(), is_crashed_host))
      network_.run_for(kAbandonmentTimeout + 10s);
    check_lookup(simulation_.get_late_client(), /*is_final=*/true);
  }

 private:
  /// Twice the number of changes, less one while a change is in progress. Joins and leaves
  /// alternate.
  using Phase = uint64_t;

  void toggle_membership(ModelNode& node, ModelProcess& process) {
    Phase& phase = phases_[process.pid];
    if (phase % 2 != 0) return;
    const auto finish = world_.begin_operation(node, "progress: a change of a group never ended");
    node.set_membership(process, kGroupName, ++phase % 4 == 1,
                        [this, &phase, finish, pid = process.pid, host = node.get_member().id,
                         start = network_.get_now()](bool is_confirmed) {
                          history_.check(is_confirmed || may_fail_join(host, start),
                                         "groups: a join on a connected node failed");
                          ++phase;
                          confirmations_[pid] = is_confirmed;
                          finish();
                        });
  }

  bool may_be_unreachable(NodeId node) const {
    return faults_.is_affected(node) && faults_.get_profile() != FaultProfile::kRollingRestart;
  }

  /// Whether an outage since `start` may have denied `host` half of the machines.
  bool may_fail_join(NodeId host, Instant start) const {
    return (may_be_unreachable(host) || faults_.exceeds_one_failure()) &&
           world_.outages.is_denied_half_of_cluster(host, start);
  }

  /// Whether `node` has had a fault, and a member since then or since `start`.
  bool is_affected_host(ModelNode& node, Instant start = Instant::max()) {
    const NodeId id = node.get_node().get_id();
    if (!may_be_unreachable(id)) return false;
    const auto deadline = world_.group_host_deadlines.find(id);
    return (deadline != world_.group_host_deadlines.end() &&
            deadline->second >= std::min(start, last_unaffected_times_[id])) ||
           std::ranges::any_of(phases_, [&](const auto& entry) {
             const ModelProcess* process = node.find_process(entry.first);
             return process != nullptr && !process->group_names.empty();
           });
  }

  /// Without overlapping faults, a caller that is not affected must also regard the host as down.
  bool may_fail_lookup(ModelNode& caller, Instant start) {
    const NodeId id = caller.get_node().get_id();
    const bool is_connected = !may_be_unreachable(id) && !faults_.exceeds_one_failure();
    return may_fail_join(id, start) ||
           (!is_connected && world_.outages.is_evenly_split(id, start)) ||
           std::ranges::any_of(simulation_.get_nodes(), [&](const auto& node) {
             const NodeId host = node->get_node().get_id();
             return is_affected_host(*node, start) &&
                    world_.outages.has_outage({id, host}, start) &&
                    (!is_connected || caller.get_node().membership.is_down(host));
           });
  }

  /// The known issue `LossOfTheSavedClientsHidesNoMember`. Simulated servers save no clients.
  bool may_be_unannounced(GlobalId pid, const ModelNode& caller, Instant start) const {
    const Member& host = world_.nodes.at(world_.last_nodes.at(pid))->get_member();
    return host.is_client && faults_.has_lost_all_servers() &&
           (world_.outages.is_denied_all_servers(host.id, start) ||
            world_.outages.has_outage({host.id, caller.get_member().id}, start));
  }

  void check_lookup(ModelNode& node, bool is_final) {
    const auto finish = world_.begin_operation(node, "progress: a group was never listed");
    const Instant start = network_.get_now();
    const auto handle_members = [=, this, &node, initial_phases = phases_](const auto& members) {
      finish();
      history_.check(members || (!is_final && may_fail_lookup(node, start)),
                     "groups: a lookup on a connected node failed");
      for (const auto& [pid, phase] : initial_phases) {
        if (!members || phase % 2 != 0 || phases_[pid] != phase) continue;
        if (phase % 4 == 0) {
          history_.check(!members->contains(pid), "groups: a former member is still listed");
        } else if (world_.is_running(pid) &&
                   (is_final || (confirmations_[pid] && !may_be_unannounced(pid, node, start)))) {
          history_.check(members->contains(pid), "groups: a member is not listed");
        }
      }
      for (const GlobalId pid : exited_pids_) {
        history_.check(!members || !members->contains(pid), "groups: an exited member is listed");
      }
    };
    for (const auto& [pid, phase] : phases_) {
      if (is_final && !world_.is_running(pid)) exited_pids_.push_back(pid);
    }
    node.get_groups().list_members(kGroupName, handle_members);
  }

  std::map<GlobalId, Phase> phases_;
  std::map<GlobalId, bool> confirmations_;  // Whether the last change returned without an error.
  std::map<NodeId, Instant> last_unaffected_times_;
  std::vector<GlobalId> exited_pids_;  // Before the final lookup.
};

}  // namespace

std::unique_ptr<Workload> make_group_workload(Simulation& simulation, const FaultInjector& faults) {
  return std::make_unique<GroupWorkload>(simulation, faults);
}

}  // namespace alate
