#include <array>
#include "unit/cluster/simulation/workload.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

enum class Action : uint8_t {
  kSend,
  kSendBurst,
  kSendAcknowledged,
  kCall,
  kMonitor,
  kDemonitor,
  kLink,
  kLocate,
  kMigrate,
  kEvict,
  kSpawn,
  kExit,
  kCount
};

class SignalWorkload final : public Workload {
 public:
  /// Each seed draws its own mix of actions, so that some runs are dominated by each.
  SignalWorkload(Simulation& simulation, const FaultInjector& faults)
      : Workload(simulation, faults) {
    for (int count = 0; count < 10; ++count) actions_.push_back(network_.draw_enumerator<Action>());
    for (size_t count = 0; count < process_count_; ++count)
      simulation_.draw_node().create_process();
  }

  Duration start_operation() override {
    simulation_.run_process(draw_pid(), [this](ModelNode& node, ModelProcess& process) {
      perform_action(network_.draw_element(actions_), node, process);
    });
    return Duration(100ms) / process_count_;
  }

  void check_final_state() override { simulation_.check_progress(); }

 private:
  /// Usually a running process; sometimes one that has ended, or whose spawn is in flight.
  GlobalId draw_pid() {
    if (network_.draw_boolean(0.05)) return world_.pids.back();
    GlobalId pid = network_.draw_element(world_.pids);
    for (int attempt = 0; attempt < 30 && !world_.is_running(pid); ++attempt)
      pid = network_.draw_element(world_.pids);
    return pid;
  }

  void perform_action(Action action, ModelNode& node, ModelProcess& process) {
    using enum SignalKind;
    static constexpr std::array kSpawnKinds = {kSpawn, kSpawnLink, kSpawnMonitor};
    const GlobalId target = draw_pid();
    const NodeId destination = simulation_.draw_node().get_node().get_id();
    if (target == process.pid && action != Action::kSend && action != Action::kMigrate) return;
    switch (action) {
      case Action::kSendBurst:
        return node.begin_burst(process, target, 1 + network_.draw_integer(4));
      case Action::kSendAcknowledged:
        node.send_message(process, kAcknowledgedMessage, target);
        return;
      case Action::kCall:
        node.send_message(process, kCall, target);
        return;
      case Action::kMonitor:
        if (process.watches.size() < 8) return node.start_watch(process, kMonitor, target);
        [[fallthrough]];
      case Action::kDemonitor:
        return node.withdraw_monitor(process);
      case Action::kLink:
        if (process.watches.size() < 8) node.start_watch(process, kLink, target);
        return;
      case Action::kLocate:
        return node.start_watch(process, kLocate, target);
      case Action::kMigrate:
        return node.start_watch(process, kMigrate, target, destination);
      case Action::kEvict:
        return node.get_migration().evict_process(process.pid, destination);
      case Action::kSpawn:
        if (world_.last_nodes.size() > process_count_ + 2 ||
            destination == node.get_node().get_id())
          return;
        return node.spawn_child(process, network_.draw_element(kSpawnKinds), destination);
      case Action::kExit:
        if (world_.last_nodes.size() >= process_count_ && network_.draw_boolean(0.2))
          node.exit_process(process);
        return;
      default:
        node.send_message(process, kMessage, target);
    }
  }

  std::vector<Action> actions_ = {Action::kSend, Action::kSend};
  size_t process_count_ = 2 + network_.draw_integer(2 * simulation_.get_server_count());
};

}  // namespace

std::unique_ptr<Workload> make_signal_workload(Simulation& simulation,
                                               const FaultInjector& faults) {
  return std::make_unique<SignalWorkload>(simulation, faults);
}

}  // namespace alate
