#include "unit/cluster/simulation/random_scenario.h"

#include <algorithm>
#include <array>

#include "base/mix_bits.h"
#include "unit/cluster/simulation/simulation.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLoadDuration = 12s;
constexpr Duration kSettlingDuration = 29s;

enum class Action : uint8_t {
  kSend,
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
enum class Fault : uint8_t {
  kCrash,
  kIsolation,
  kStop,
  kPause,
  kPairPartition,
  kOneWayPartition,
  kStall,
  kReset,
  kDrain,
  kCount
};

/// Selects which checks apply beside those for safety and progress.
enum class FaultProfile : uint8_t {
  kBrokenConnections,   ///< No node-down may be reported.
  kOneFailure,          ///< It must be reported within 5 s.
  kPermanentPartition,  ///< Of one pair. No process may be lost or stuck.
  kMixed,
};

class RandomScenario {
 public:
  explicit RandomScenario(const ScenarioOptions& options)
      : node_count_(options.node_count != 0 ? options.node_count : 3 + mix_bits(options.seed) % 6),
        simulation_(options.seed, node_count_) {}

  ScenarioResult run_and_check() {
    const auto profile =
        static_cast<FaultProfile>(std::min<uint64_t>(network_.draw_integer(10), 3));
    configure_network(profile);
    start_load();
    schedule_faults(profile);
    simulation_.run_receivers(kLoadDuration);
    is_load_running_ = false;
    network_.conditions.loss_probability = 0;
    simulation_.run_receivers(kSettlingDuration);
    finish_queued_migrations();

    simulation_.check_quiescent_state();
    world_.history.check(profile != FaultProfile::kBrokenConnections || world_.node_down_count == 0,
                         "P5: a broken connection was reported as node-down");
    network_.heal_partitions();
    simulation_.run_receivers(2s);
    simulation_.check_progress();
    simulation_.check_cleanup();

    return {world_.history.get_violation(), network_.get_trace_hash(), world_.delivery_count,
            count_migrations(), world_.node_down_count};
  }

 private:
  uint64_t count_migrations() const {
    uint64_t count = 0;
    for (const auto& node : simulation_.get_nodes())
      count += node->get_migration().get_arrival_count();
    return count;
  }

  /// In a large cluster, one process may still be serving hundreds of `migrate!` requests in turn.
  /// Runs on only while each second completes a migration, and for no more than were requested.
  void finish_queued_migrations() {
    const uint64_t max_count = count_migrations() + world_.pids.size();
    for (uint64_t count = 0; count != count_migrations() && count <= max_count;) {
      count = count_migrations();
      simulation_.run_receivers(1s);
    }
  }

  template <typename Range>
  auto& draw_element(Range& elements) {
    return elements[network_.draw_integer(elements.size())];
  }
  template <typename Enumeration>
  Enumeration draw_enumerator() {
    return static_cast<Enumeration>(
        network_.draw_integer(static_cast<uint64_t>(Enumeration::kCount)));
  }
  SimulatedNode& draw_node() { return draw_element(simulation_.get_nodes())->get_node(); }
  /// Usually a running process; sometimes one that has ended, or whose spawn is in flight.
  GlobalId draw_pid() {
    if (network_.draw_boolean(0.05)) return world_.pids.back();
    GlobalId pid = draw_element(world_.pids);
    for (int attempt = 0; attempt < 30 && !world_.is_running(pid); ++attempt)
      pid = draw_element(world_.pids);
    return pid;
  }

  void configure_network(FaultProfile profile) {
    static constexpr std::array<Duration, 4> kDelays = {300us, 3ms, 10ms, 30ms};
    NetworkConditions& conditions = network_.conditions;
    conditions.max_delay = draw_element(kDelays);
    if (profile == FaultProfile::kOneFailure) return;
    if (network_.draw_boolean(0.5)) {
      conditions.loss_probability = 0.005;
      conditions.duplicate_probability = conditions.reorder_probability = 0.02;
    }
    for (const auto& node : network_.get_nodes()) {
      node->clock_drift = static_cast<double>(network_.draw_integer(200)) / 1000;
    }
  }

  /// Each seed draws its own mix of actions, so that some runs are dominated by each.
  void start_load() {
    actions_ = {Action::kSend, Action::kSend};
    for (int count = 0; count < 10; ++count) actions_.push_back(draw_enumerator<Action>());
    process_count_ = 2 + network_.draw_integer(2 * node_count_);
    for (size_t count = 0; count < process_count_; ++count) {
      draw_element(simulation_.get_nodes())->create_process();
    }
    schedule_action();
  }

  void schedule_action() {
    if (!is_load_running_) return;
    network_.schedule_event(network_.draw_duration({}, Duration(100ms) / process_count_), [this] {
      simulation_.run_process(draw_pid(), [this](ModelNode& node, ModelProcess& process) {
        perform_action(draw_element(actions_), node, process);
      });
      schedule_action();
    });
  }

  void perform_action(Action action, ModelNode& node, ModelProcess& process) {
    using enum SignalKind;
    static constexpr std::array kSpawnKinds = {kSpawn, kSpawnLink, kSpawnMonitor};
    const GlobalId target = draw_pid();
    const NodeId destination = draw_node().get_id();
    const bool is_large = network_.draw_boolean(world_.large_probability);
    if (target == process.pid && action != Action::kSend && action != Action::kMigrate) return;
    switch (action) {
      case Action::kSendAcknowledged:
        node.send_message(process, kAcknowledgedMessage, target, is_large);
        return;
      case Action::kCall:
        node.send_message(process, kCall, target, is_large);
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
        return node.spawn_child(process, draw_element(kSpawnKinds), destination, is_large);
      case Action::kExit:
        if (world_.last_nodes.size() >= process_count_ && network_.draw_boolean(0.2))
          node.exit_process(process);
        return;
      default:
        node.send_message(process, kMessage, target, is_large);
    }
  }

  void schedule_faults(FaultProfile profile) {
    const auto schedule = [this](std::function<void()> fault) {
      network_.schedule_event(network_.draw_duration(100ms, 6s), std::move(fault));
    };
    if (profile == FaultProfile::kOneFailure) {
      schedule([this] {
        SimulatedNode& node = draw_node();
        start_fault(network_.draw_boolean(0.5) ? Fault::kCrash : Fault::kIsolation, node, 5500ms);
        network_.schedule_event(
            5s, [this, &node] { simulation_.check_failure_reports(node.get_id()); });
      });
    } else if (profile == FaultProfile::kPermanentPartition) {
      schedule([this] { start_fault(Fault::kPairPartition, draw_node(), 1h); });
    } else {
      for (size_t count = 1 + network_.draw_integer(6 + node_count_ / 8); count > 0; --count) {
        const Fault fault =
            profile == FaultProfile::kMixed ? draw_enumerator<Fault>() : Fault::kReset;
        const Duration duration = network_.draw_duration(500ms, 7s);
        schedule([=, this] { start_fault(fault, draw_node(), duration); });
      }
    }
  }

  void start_fault(Fault fault, SimulatedNode& node, Duration duration) {
    const NodeId other = draw_node().get_id();
    switch (fault) {
      case Fault::kCrash:
      case Fault::kStop:
        return end_incarnation(fault, node, duration);
      case Fault::kPause:
        network_.pause_node(node);
        return network_.schedule_event(duration, [this, &node] { network_.resume_node(node); });
      case Fault::kDrain:
        return network_.run_on_node(node, [&node] { node.membership.set_draining(true); });
      case Fault::kStall:
        return network_.stall_link(node.get_id(), other, duration);
      case Fault::kOneWayPartition:
        return block_link(node.get_id(), other, duration);
      default:
        for (const auto& peer : network_.get_nodes()) {
          if (fault == Fault::kPairPartition && peer->get_id() != other) continue;
          const Duration outage = fault == Fault::kReset ? duration / 50 : duration;
          block_link(node.get_id(), peer->get_id(), outage);
          block_link(peer->get_id(), node.get_id(), outage);
        }
    }
  }

  void block_link(NodeId source, NodeId destination, Duration duration) {
    network_.block_link(source, destination);
    network_.schedule_event(duration, [=, this] { network_.unblock_link(source, destination); });
  }

  void end_incarnation(Fault fault, SimulatedNode& node, Duration restart_delay) {
    if (!node.is_running() || ++crash_count_ >= node_count_) return;
    fault == Fault::kCrash ? network_.crash_node(node) : network_.stop_node(node);
    if (network_.draw_boolean(0.5)) {
      network_.schedule_event(restart_delay, [this, &node] { simulation_.restart_node(node); });
    }
  }

  size_t node_count_;
  Simulation simulation_;
  ModelWorld& world_ = simulation_.get_world();
  SimulatedNetwork& network_ = simulation_.get_network();
  std::vector<Action> actions_;
  size_t process_count_ = 0;
  size_t crash_count_ = 0;
  bool is_load_running_ = true;
};

}  // namespace

ScenarioResult run_random_scenario(const ScenarioOptions& options) {
  return RandomScenario(options).run_and_check();
}

}  // namespace alate
