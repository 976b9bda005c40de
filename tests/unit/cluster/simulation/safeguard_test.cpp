// Each safeguard has a scenario that keeps every promise with it and breaks one without it.
#include <gtest/gtest.h>

#include "unit/cluster/simulation/random_scenario.h"
#include "unit/cluster/simulation/simulation.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

/// Four servers and two clients. Membership runs no heartbeats between clients, so one of them can
/// end their epoch without the other noticing.
class Script {
 public:
  Script() : simulation(1, 4) {
    network.conditions.min_delay = network.conditions.max_delay = 2ms;
    network.run_for(1s);
  }

  NodeId get_server(size_t index) const {
    return simulation.get_nodes()[index]->get_node().get_id();
  }
  ModelNode& get_node(NodeId node) { return *simulation.get_world().nodes.at(node); }
  GlobalId create_process(NodeId node) { return get_node(node).create_process().pid; }

  void send_message(GlobalId sender, GlobalId target) {
    EXPECT_TRUE(simulation.run_process(sender, [&](ModelNode& node, ModelProcess& process) {
      node.send_message(process, SignalKind::kMessage, target);
    }));
  }
  bool start_migration(GlobalId pid, NodeId destination) {
    return simulation.run_process(pid, [&](ModelNode& node, ModelProcess&) {
      node.get_migration().evict_process(pid, destination);
    });
  }
  void migrate_process(GlobalId pid, NodeId destination) {
    EXPECT_TRUE(start_migration(pid, destination));
    network.run_for(50ms);
  }
  /// Returns once the destination has sent *prepared*, before the source has committed.
  void prepare_migration(GlobalId pid, NodeId destination) {
    EXPECT_TRUE(start_migration(pid, destination));
    Migration& migration = get_node(destination).get_migration();
    EXPECT_TRUE(network.run_until([&] { return migration.get_prepared_count() == 1; }));
  }
  void check_one_delivery() {
    ModelWorld& world = simulation.get_world();
    world.history.check(world.delivery_count == 1, "progress: a message never reached its target");
  }

  Simulation simulation;
  SimulatedNetwork& network = simulation.get_network();
  const NodeId first_client = simulation.add_client();
  const NodeId second_client = simulation.add_client();
};

/// The packet that carries a message arrives after the end of its epoch has been confirmed.
void deliver_packet_of_ended_epoch(Script& script) {
  const GlobalId sender = script.create_process(script.first_client);
  const GlobalId receiver = script.create_process(script.second_client);
  script.network.delay_next_packet(6s);
  script.send_message(sender, receiver);
  script.network.block_link(script.first_client, script.second_client);
  script.simulation.run_receivers(5s);
  script.network.heal_partitions();
  script.network.run_for(1010ms);
  script.send_message(sender, receiver);
}

/// Packets keep arriving, but through a queue that grows without bound.
void grow_delay_without_bound(Script& script) {
  const GlobalId target = script.create_process(script.second_client);
  script.simulation.run_process(script.create_process(script.first_client),
                                [&](ModelNode& node, ModelProcess& process) {
                                  node.start_watch(process, SignalKind::kMonitor, target);
                                });
  for (Duration elapsed{}; elapsed < 6s; elapsed += 10ms) {
    script.network.stall_link(script.second_client, script.first_client, 3 * elapsed);
    script.network.run_for(10ms);
  }
  script.simulation.check_failure_reports(script.second_client);
}

/// One message arrives while the receiver is away, and the next after it has returned.
void migrate_receiver_and_return(Script& script) {
  const GlobalId sender = script.create_process(script.get_server(0));
  const GlobalId receiver = script.create_process(script.get_server(1));
  script.network.stall_link(script.get_server(1), script.get_server(0), 1s);
  for (const size_t destination : {2, 1}) {
    script.migrate_process(receiver, script.get_server(destination));
    script.send_message(sender, receiver);
    script.network.run_for(10ms);
  }
}

/// A sender migrates before it is told of a loss, and sends again.
void migrate_sender_after_loss(Script& script) {
  const GlobalId sender = script.create_process(script.first_client);
  const GlobalId receiver = script.create_process(script.second_client);
  script.network.block_link(script.first_client, script.second_client);
  script.send_message(sender, receiver);
  script.network.run_for(5s);
  script.migrate_process(sender, script.get_server(0));
  script.send_message(sender, receiver);
}

/// A message that was reported lost arrives after one that its sender sent from a new node.
void overtake_delayed_message_by_migrating(Script& script) {
  const GlobalId sender = script.create_process(script.first_client);
  const GlobalId receiver = script.create_process(script.second_client);
  script.network.stall_link(script.first_client, script.second_client, 8s);
  script.send_message(sender, receiver);
  script.simulation.run_receivers(5s);
  script.migrate_process(sender, script.get_server(0));
  script.send_message(sender, receiver);
}

/// The state of an aborted attempt arrives between the state and the commit of a later one.
void deliver_state_of_aborted_attempt(Script& script) {
  const GlobalId pid = script.create_process(script.first_client);
  script.network.stall_link(script.first_client, script.second_client, 5500ms);
  script.start_migration(pid, script.second_client);
  script.network.run_for(5s);
  script.migrate_process(pid, script.get_server(0));
  script.prepare_migration(pid, script.second_client);
  script.network.stall_link(script.get_server(0), script.second_client, 1s);
}

void isolate_destination_before_commit(Script& script) {
  script.prepare_migration(script.create_process(script.get_server(0)), script.get_server(1));
  script.network.isolate_node(script.get_server(1));
  script.network.run_for(10s);
  script.network.heal_partitions();
}

void partition_pair_for_good_before_commit(Script& script) {
  script.prepare_migration(script.create_process(script.get_server(0)), script.get_server(1));
  script.network.partition_pair(script.get_server(0), script.get_server(1));
}

/// The receiver migrates again sooner than a distant sender can follow a bounce.
void migrate_faster_than_sender_follows(Script& script) {
  const GlobalId sender = script.create_process(script.first_client);
  const GlobalId receiver = script.create_process(script.get_server(0));
  for (size_t step = 0; step < 2000; ++step) {
    script.network.stall_link(script.first_client, script.get_server(step % 4), 50ms);
    script.start_migration(receiver, script.get_server(step % 4));
    if (step == 100) script.send_message(sender, receiver);
    script.network.run_for(1ms);
  }
  script.check_one_delivery();
}

void crash_home_after_migration(Script& script) {
  const GlobalId receiver = script.create_process(script.get_server(0));
  script.migrate_process(receiver, script.get_server(1));
  script.network.crash_node(script.get_node(script.get_server(0)).get_node());
  script.network.run_for(6s);
  const GlobalId sender = script.create_process(script.first_client);
  for (int attempt = 0; attempt < 2; ++attempt) {  // The first one blocks for the lookup.
    script.send_message(sender, receiver);
    script.network.run_for(1s);
  }
  script.check_one_delivery();
}

struct SafeguardCase {
  const char* name;
  Safeguard safeguard;
  /// Null if random scenarios find the violation quickly.
  void (*run_script)(Script&) = nullptr;
};

std::string find_violation(void (*run_script)(Script&), Safeguard safeguard) {
  disabled_safeguard = safeguard;
  Script script;
  script.simulation.get_world().large_probability = 0;
  run_script(script);
  script.simulation.run_receivers(30s);
  script.simulation.check_quiescent_state();
  return script.simulation.get_world().history.get_violation();
}

class SafeguardTest : public testing::TestWithParam<SafeguardCase> {
  void TearDown() override { disabled_safeguard = Safeguard::kNone; }
};

TEST_P(SafeguardTest, RemovalBreaksAPromise) {
  const auto [name, safeguard, run_script] = GetParam();
  if (run_script != nullptr) {
    EXPECT_EQ(find_violation(run_script, Safeguard::kNone), "");
    EXPECT_NE(find_violation(run_script, safeguard), "");
    return;
  }
  uint64_t seed = 0;
  disabled_safeguard = safeguard;
  while (run_random_scenario({.seed = seed}).violation.empty()) {
    ASSERT_LT(++seed, 2000) << "no seed breaks a promise without " << name;
  }
  disabled_safeguard = Safeguard::kNone;
  EXPECT_EQ(run_random_scenario({.seed = seed}).violation, "") << "seed " << seed;
}

using enum Safeguard;
constexpr SafeguardCase kCases[] = {
    {"Retransmission", kRetransmission},
    {"StaleEpochCheck", kStaleEpochCheck, deliver_packet_of_ended_epoch},
    {"HeartbeatEcho", kHeartbeatEcho, grow_delay_without_bound},
    {"AcknowledgementOrder", kAcknowledgementOrder},
    {"LossMark", kLossMark},
    {"HeldSignalFailure", kHeldSignalFailure},
    {"NodeDownSubstitute", kNodeDownSubstitute},
    {"HoldOrder", kHoldOrder},
    {"LeaseBuffer", kLeaseBuffer},
    {"RouteVersionCheck", kRouteVersionCheck, migrate_receiver_and_return},
    {"RouteSettling", kRouteSettling},
    {"SenderSettling", kSenderSettling},
    {"FrozenBounce", kFrozenBounce},
    {"LossMarkTransfer", kLossMarkTransfer, migrate_sender_after_loss},
    {"EpochFence", kEpochFence, overtake_delayed_message_by_migrating},
    {"CommitWait", kCommitWait},
    {"FinalCommit", kFinalCommit},
    {"AbortIncrement", kAbortIncrement},
    {"StateVersionCheck", kStateVersionCheck, deliver_state_of_aborted_attempt},
    {"PreparedRetention", kPreparedRetention, isolate_destination_before_commit},
    {"DecisionRetention", kDecisionRetention, isolate_destination_before_commit},
    {"DecisionRelay", kDecisionRelay, partition_pair_for_good_before_commit},
    {"MovedNotice", kMovedNotice},
    {"Pin", kPin, migrate_faster_than_sender_follows},
    {"LocationDirectory", kLocationDirectory, crash_home_after_migration},
};

INSTANTIATE_TEST_SUITE_P(All, SafeguardTest, testing::ValuesIn(kCases),
                         [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace alate
