#include "unit/cluster/simulation/fault_injector.h"

#include <array>
#include <span>

#include "base/log.h"

namespace alate {

using namespace std::chrono_literals;

enum class FaultInjector::Fault : uint8_t {
  kCrash,
  kMachineCrash,
  kStop,
  kPause,
  kIsolation,
  kSplit,
  kPairPartition,
  kOneWayPartition,
  kStall,
  kReset,
  kDrain,
  kJoin,
  kCatalogOutage,
  kPowerLoss,
  kDamagedDisk,
  kFullDisk,
  kFailingDisk,
  kCount
};

/// A partition that is no longer than this must have no visible effect.
constexpr Duration kMaxResetDuration = 140ms;
constexpr std::array kFaultNames = {
    "crash",          "machine_crash",     "stop",         "pause",     "isolation",   "split",
    "pair_partition", "one_way_partition", "stall",        "reset",     "drain",       "join",
    "catalog_outage", "power_loss",        "damaged_disk", "full_disk", "failing_disk"};

FaultInjector::FaultInjector(Simulation& simulation)
    : simulation_(simulation),
      network_(simulation.get_network()),
      profile_(
          std::min(static_cast<FaultProfile>(network_.draw_integer(12)), FaultProfile::kMixed)) {
  configure_network();
}

void FaultInjector::configure_network() {
  static constexpr std::array<Duration, 4> kDelays = {300us, 3ms, 10ms, 30ms};
  NetworkConditions& conditions = network_.conditions;
  conditions.max_delay = network_.draw_element(kDelays);
  SimulatedQuorum& quorum = simulation_.get_world().storage.quorum;
  quorum.max_delay = network_.draw_element(kDelays);
  if (has_overlapping_faults() && network_.draw_boolean(0.5)) quorum.failure_probability = 0.05;
  exceeds_one_failure_ = quorum.failure_probability > 0;
  if (profile_ == FaultProfile::kOneFailure || profile_ == FaultProfile::kShortPartition ||
      profile_ == FaultProfile::kRollingRestart)
    return;
  if (network_.draw_boolean(0.5)) {
    conditions.loss_probability = 0.005;
    conditions.duplicate_probability = conditions.reorder_probability = 0.02;
  }
  for (const auto& node : network_.get_nodes()) {
    node->clock_drift = static_cast<double>(network_.draw_integer(200)) / 1000;
  }
}

void FaultInjector::schedule_faults(Duration duration) {
  const auto schedule = [&](std::function<void()> fault) {
    network_.schedule_event(network_.draw_duration(100ms, duration / 2), std::move(fault));
  };
  if (profile_ == FaultProfile::kOneFailure) {
    return schedule([this] {
      SimulatedNode& node = draw_node();
      start_fault(network_.draw_boolean(0.5) ? Fault::kCrash : Fault::kIsolation, node, 5500ms);
      schedule_report_check(node.get_id());
    });
  }
  if (profile_ == FaultProfile::kShortPartition) {
    return schedule([this] {
      const Duration length = network_.draw_duration(1s, 6s);
      start_fault(Fault::kPairPartition, draw_node(), length);
      network_.schedule_event(length + 2s, [this] { simulation_.check_pauses(2s); });
    });
  }
  if (profile_ == FaultProfile::kPermanentPartition) {
    return schedule([this] { start_fault(Fault::kPairPartition, draw_node(), 1h); });
  }
  if (profile_ == FaultProfile::kRollingRestart) {
    return schedule([this] { restart_servers_in_turn(3); });
  }
  const size_t max_count = 6 + simulation_.get_server_count() / 8;
  for (size_t count = 1 + network_.draw_integer(max_count); count > 0; --count) {
    const Fault fault =
        has_overlapping_faults() ? network_.draw_enumerator<Fault>() : Fault::kReset;
    const Duration length = network_.draw_duration(500ms, duration / 2 + 1s);
    schedule([=, this] { start_fault(fault, draw_node(), length); });
  }
}

void FaultInjector::schedule_pool(Duration duration) {
  network_.schedule_event(network_.draw_duration({}, duration / 2), [=, this] {
    const Duration lifetime = network_.draw_duration(duration / 4, duration / 2);
    for (size_t count = simulation_.get_server_count(); count > 0; --count) {
      SimulatedNode& node = simulation_.add_ephemeral_server().get_node();
      if (profile_ == FaultProfile::kBrokenConnections) continue;
      network_.schedule_event(lifetime, [this, &node] {
        if (!node.is_crashed) crash_node(node);
      });
    }
  });
}

bool FaultInjector::is_affected(NodeId node) const {
  // A later node may have joined through an affected one.
  const auto later_nodes = std::span(network_.get_nodes()).subspan(initial_node_count_);
  return affected_nodes_.contains(node) ||
         (has_overlapping_faults() &&
          std::ranges::count(later_nodes, node, &SimulatedNode::get_id) > 0);
}

void FaultInjector::record_fault(Fault fault, NodeId node, NodeId other) {
  using enum Fault;
  if (fault == kReset || fault == kJoin) return;
  const bool affects_all = fault == kSplit || fault == kPowerLoss;
  exceeds_one_failure_ |= !affected_nodes_.empty() || affects_all || fault == kCatalogOutage;
  affected_nodes_.insert(node);
  if (fault == kPairPartition || fault == kOneWayPartition || fault == kStall)
    affected_nodes_.insert(other);
  if (!affects_all) return;
  for (const auto& peer : network_.get_nodes()) affected_nodes_.insert(peer->get_id());
}

void FaultInjector::crash_node(SimulatedNode& node) {
  affected_nodes_.insert(node.get_id());
  network_.crash_node(node);
  if (has_overlapping_faults()) schedule_report_check(node.get_id());
}

void FaultInjector::schedule_report_check(NodeId node) {
  network_.schedule_event(5s, [this, node] { simulation_.check_failure_reports(node); });
}

void FaultInjector::start_fault(Fault fault, SimulatedNode& node, Duration duration) {
  const NodeId other = draw_node().get_id();
  log_info("fault", {{"ms", network_.get_elapsed_ms()},
                     {"kind", kFaultNames[static_cast<size_t>(fault)]},
                     {"node", node.membership.get_self().name},
                     {"other", node.membership.get_name(other)},
                     {"duration_ms", duration / 1ms}});
  std::set<NodeId> side{node.get_id()};
  record_fault(fault, node.get_id(), other);
  SimulatedStorage& storage = simulation_.get_world().storage;
  SimulatedDrive& drive = storage.get_drive(node);
  switch (fault) {
    case Fault::kCrash:
    case Fault::kStop:
      return end_incarnation(fault, node, duration);
    case Fault::kMachineCrash:
      for (const auto& peer : network_.get_nodes()) {
        if (peer->membership.get_self().machine != node.membership.get_self().machine) continue;
        end_incarnation(Fault::kCrash, *peer, duration);
      }
      return;
    case Fault::kPause:
      network_.pause_node(node);
      return network_.schedule_event(duration, [this, &node] { network_.resume_node(node); });
    case Fault::kSplit:
      for (const auto& peer : network_.get_nodes()) {
        if (network_.draw_boolean(0.4)) side.insert(peer->get_id());
      }
      [[fallthrough]];
    case Fault::kIsolation:
      return partition_nodes(side, duration);
    case Fault::kPairPartition:
      block_link(other, node.get_id(), duration);
      [[fallthrough]];
    case Fault::kOneWayPartition:
      return block_link(node.get_id(), other, duration);
    case Fault::kStall:
      outages_.record_link_outage(node.get_id(), other, duration);
      return network_.draw_boolean(0.5) ? network_.stall_connection(node.get_id(), other, duration)
                                        : network_.stall_link(node.get_id(), other, duration);
    case Fault::kReset:
      return partition_nodes(side, network_.draw_duration(10ms, kMaxResetDuration));
    case Fault::kDrain:
      if (node.membership.get_self().is_client) return;
      return network_.run_on_node(node, [&node] { node.membership.set_draining(true); });
    case Fault::kCatalogOutage:
      return storage.quorum.start_outage(duration);
    case Fault::kPowerLoss:
      return lose_power("", duration);
    case Fault::kDamagedDisk:
      return damage_drive(node, duration);
    case Fault::kFullDisk:
      outages_.record_disk_outage(node.membership.get_self().machine, duration);
      drive.capacity_bytes = 0;
      return network_.schedule_event(
          duration, [&drive] { drive.capacity_bytes = SimulatedDrive().capacity_bytes; });
    case Fault::kFailingDisk:
      outages_.record_disk_outage(node.membership.get_self().machine, duration);
      drive.is_failing = true;
      return network_.schedule_event(duration, [&drive] { drive.is_failing = false; });
    default:
      simulation_.add_server();
  }
}

void FaultInjector::block_link(NodeId source, NodeId destination, Duration duration) {
  if (source == destination) return;  // No network lies between a node and itself.
  if (duration > kMaxResetDuration) outages_.record_link_outage(source, destination, duration);
  network_.block_link(source, destination);
  network_.schedule_event(duration, [=, this] { network_.unblock_link(source, destination); });
}

void FaultInjector::partition_nodes(const std::set<NodeId>& side, Duration duration) {
  for (const auto& peer : network_.get_nodes()) {
    if (side.contains(peer->get_id())) continue;
    for (const NodeId node : side) {
      block_link(node, peer->get_id(), duration);
      block_link(peer->get_id(), node, duration);
    }
  }
}

void FaultInjector::end_incarnation(Fault fault, SimulatedNode& node, Duration restart_delay) {
  if (!node.is_running() || ++crash_count_ >= simulation_.get_server_count()) return;
  fault == Fault::kCrash ? crash_node(node) : network_.stop_node(node);
  if (node.membership.get_self().is_client || network_.draw_boolean(0.5)) return;
  network_.schedule_event(restart_delay, [this, &node] { simulation_.restart_node(node); });
}

void FaultInjector::lose_power(const std::string& machine, Duration restart_delay) {
  for (const auto& node : network_.get_nodes()) {
    const Member& member = node->membership.get_self();
    if (node->is_crashed || member.is_client || (!machine.empty() && member.machine != machine))
      continue;
    crash_node(*node);
    network_.schedule_event(restart_delay + network_.draw_duration({}, 2s),
                            [this, &crashed = *node] { simulation_.restart_node(crashed); });
  }
  for (auto& [name, drive] : simulation_.get_world().storage.drives) {
    if (machine.empty() || name == machine) drive.lose_power(network_);
  }
}

// The machine returns with an old, empty or corrupt disk. Three machines tolerate only one such.
void FaultInjector::damage_drive(SimulatedNode& node, Duration duration) {
  if (std::exchange(has_damaged_drive_, true)) return;
  SimulatedDrive& drive = simulation_.get_world().storage.get_drive(node);
  const auto old_files = network_.draw_boolean(0.5) ? drive.files : SimulatedDrive::FileMap();
  network_.schedule_event(duration / 2, [=, this, &node, &drive] {
    lose_power(node.membership.get_self().machine, duration / 2);
    // A sweep or a read finds the damage only later.
    outages_.record_disk_outage(node.membership.get_self().machine, 1min);
    if (network_.draw_boolean(0.4)) return drive.corrupt_files(network_);
    drive.files = old_files;
  });
}

void FaultInjector::restart_servers_in_turn(size_t count) {
  if (count == 0) return;
  ModelNode& server = *simulation_.get_nodes()[count - 1];
  affected_nodes_.insert(server.get_node().get_id());
  simulation_.drain_and_stop_node(server, [=, this, &server] {
    simulation_.restart_node(server.get_node());
    network_.schedule_event(network_.draw_duration(200ms, 1s),
                            [=, this] { restart_servers_in_turn(count - 1); });
  });
}

}  // namespace alate
