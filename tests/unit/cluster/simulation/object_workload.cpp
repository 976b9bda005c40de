#include "unit/cluster/simulation/workload.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

enum class Action : uint8_t { kRead, kReadAndWrite, kShare, kBroadcast, kDrop, kMove, kCount };

class ObjectWorkload final : public Workload {
 public:
  ObjectWorkload(Simulation& simulation, const FaultInjector& faults, bool caches_reads)
      : Workload(simulation, faults), caches_reads_(caches_reads) {
    for (int count = 0; count < 5; ++count) actions_.push_back(network_.draw_enumerator<Action>());
  }

  Duration start_operation() override {
    run_on_random_node(
        [this](ModelNode& node) { perform_action(network_.draw_element(actions_), node); });
    return Duration(400ms) / simulation_.get_server_count();
  }

  void check_final_state() override {
    world_.cell_history.check_completion();
    history_.check(faults_.get_profile() != FaultProfile::kRollingRestart ||
                       world_.cell_history.count_failed_operations() == 0,
                   "drain: an operation on a cell failed during a rolling restart");
    const std::vector<ModelNode*> nodes = simulation_.draw_running_nodes();
    const BoundReference cell = nodes[0]->get_memory().create_cell();
    for (ModelNode* node : nodes) nodes[0]->share_payload(*node, seal_payload({}, {{}, {cell}}));
    network_.run_for(1s);
    const GlobalId id = get_handle(cell).get_id();
    for (ModelNode* node : nodes) {
      const BoundReference proxy = node->get_memory().find_reference(id);
      if (proxy != nullptr) node->get_cells().start_operation(proxy, /*is_write=*/true);
    }
    history_.check(
        simulation_.wait_until([&] { return world_.cell_history.get_version(id) == nodes.size(); }),
        "progress: a cell is unreachable after the faults ended");
  }

 private:
  void perform_action(Action action, ModelNode& node) {
    ModelMemory& memory = node.get_memory();
    if (action == Action::kDrop) {
      memory.clear_roots();
      memory.collect_garbage();
    } else if (action == Action::kMove) {
      node.get_cells().get_migration().evict_cells(
          node.get_node().membership.select_random_server());
    } else if (action == Action::kShare || action == Action::kBroadcast) {
      Dependencies dependencies = memory.draw_dependencies();
      dependencies.references.push_back(memory.draw_reference());
      const Payload payload = seal_payload({}, dependencies);
      for (int count = action == Action::kShare ? 1 : 6; count > 0; --count) {
        node.share_payload(simulation_.draw_node(), payload);
      }
    } else {
      start_operations(node, action == Action::kReadAndWrite ? 0.5 : 0);
    }
  }

  /// Operates on one cell for about a round trip, at `node` and at the home.
  void start_operations(ModelNode& node, double write_probability) {
    const GlobalId id = get_handle(node.get_memory().draw_reference()).get_id();
    for (size_t count = 1 + network_.draw_integer(6); count > 0; --count) {
      const bool is_at_home = network_.draw_boolean(0.2);
      ModelNode& caller = is_at_home ? *world_.nodes.at(id.node) : node;
      const bool is_write = is_at_home || network_.draw_boolean(write_probability);
      const auto start = [=, this, &caller] {
        const BoundReference cell = caller.get_memory().find_reference(id);
        if (cell != nullptr) caller.get_cells().start_operation(cell, is_write, caches_reads_);
      };
      network_.schedule_event(
          network_.draw_duration({}, 2 * network_.conditions.max_delay),
          [=, this, &caller] { network_.run_on_node(caller.get_node(), start); });
    }
  }

  const bool caches_reads_;
  std::vector<Action> actions_ = {Action::kRead, Action::kReadAndWrite, Action::kShare};
};

}  // namespace

std::unique_ptr<Workload> make_object_workload(Simulation& simulation,
                                               const FaultInjector& faults) {
  return std::make_unique<ObjectWorkload>(simulation, faults, /*caches_reads=*/false);
}

std::unique_ptr<Workload> make_cached_read_workload(Simulation& simulation,
                                                    const FaultInjector& faults) {
  return std::make_unique<ObjectWorkload>(simulation, faults, /*caches_reads=*/true);
}

}  // namespace alate
