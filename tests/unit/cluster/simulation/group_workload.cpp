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
                          announced_pids_.erase(pid);
                          if (!faults_.is_affected(pid.node)) announced_pids_.insert(pid);
                          finish();
                        });
  }

  bool may_be_unreachable(NodeId node) const {
    return faults_.is_affected(node) && faults_.get_profile() != FaultProfile::kRollingRestart;
  }

  /// Whether an outage since `start` may have denied `host` half of the machines.
  bool may_fail_join(NodeId host, Instant start) const {
    return (may_be_unreachable(host) || faults_.exceeds_one_failure()) &&
           faults_.may_lack_majority(host, start);
  }

  /// Whether `pid` has been only on nodes that every unaffected node reaches.
  bool is_always_reachable(GlobalId pid) const {
    return std::ranges::none_of(world_.visited_nodes[pid],
                                [this](NodeId node) { return may_be_unreachable(node); });
  }

  /// Whether `node` has had a fault, and a member since then.
  bool is_affected_host(ModelNode& node) {
    const NodeId id = node.get_node().get_id();
    if (!may_be_unreachable(id)) return false;
    const auto deadline = world_.group_host_deadlines.find(id);
    return (deadline != world_.group_host_deadlines.end() &&
            deadline->second >= last_unaffected_times_[id]) ||
           std::ranges::any_of(phases_, [&](const auto& entry) {
             const ModelProcess* process = node.find_process(entry.first);
             return process != nullptr && !process->group_names.empty();
           });
  }

  bool has_unreachable_host(ModelNode& caller) {
    return std::ranges::any_of(simulation_.get_nodes(), [&](const auto& node) {
      return is_affected_host(*node) &&
             caller.get_node().membership.is_down(node->get_node().get_id());
    });
  }

  /// Whether the join of `pid` ended before any fault of its node, which it has never left.
  bool is_announced(GlobalId pid) const {
    return announced_pids_.contains(pid) && world_.visited_nodes[pid].size() == 1;
  }

  void check_lookup(ModelNode& node, bool is_final) {
    const auto finish = world_.begin_operation(node, "progress: a group was never listed");
    const NodeId caller = node.get_node().get_id();
    const auto handle_members = [=, this, &node, initial_phases = phases_](const auto& members) {
      finish();
      const bool is_connected = is_final || !may_be_unreachable(caller);
      history_.check(
          members || !is_connected ||
              (!is_final && (faults_.exceeds_one_failure() || has_unreachable_host(node))),
          "groups: a lookup on a connected node failed");
      for (const auto& [pid, phase] : initial_phases) {
        if (!members || phase % 2 != 0 || phases_[pid] != phase) continue;
        if (phase % 4 == 0) {
          history_.check(!members->contains(pid), "groups: a former member is still listed");
        } else if (is_connected && world_.is_running(pid) &&
                   (is_final || is_always_reachable(pid) ||
                    (is_announced(pid) && !faults_.exceeds_one_failure()))) {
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
  std::set<GlobalId> announced_pids_;
  std::map<NodeId, Instant> last_unaffected_times_;
  std::vector<GlobalId> exited_pids_;  // Before the final lookup.
};

}  // namespace

std::unique_ptr<Workload> make_group_workload(Simulation& simulation, const FaultInjector& faults) {
  return std::make_unique<GroupWorkload>(simulation, faults);
}

}  // namespace alate
