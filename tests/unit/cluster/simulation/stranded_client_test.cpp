#include "unit/cluster/simulation/scripted_scenario.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

class StrandedClient : public ScriptedScenario {
 protected:
  /// Cuts off the first client together with server 0, which tells it that the others are down.
  void split_cluster() {
    for (size_t index = 1; index < 4; ++index) {
      network_.partition_pair(get_server(index), get_server(0));
      network_.partition_pair(get_server(index), first_client_);
    }
    network_.run_for(20s);
  }
  void crash_server_and_heal() {
    network_.crash_node(get_node(get_server(0)).get_node());
    network_.heal_partitions();
  }
};

TEST_F(StrandedClient, FindsTheServersThatItsLastServerReportedAsDown) {
  split_cluster();
  crash_server_and_heal();
  EXPECT_TRUE(network_.run_until_converged(10s));
}

TEST_F(StrandedClient, DiscardsDownRecordsThatNoOtherServerHasSeen) {
  for (size_t index = 1; index < 4; ++index) {
    network_.partition_pair(get_server(index), get_server(0));
    network_.partition_pair(get_server(index), first_client_);
  }
  network_.stop_node(get_node(second_client_).get_node());
  network_.run_for(20s);
  network_.crash_node(get_node(get_server(0)).get_node());
  network_.heal_partitions();
  // The client subscribes to the first two, while its request for a refutation is lost.
  network_.partition_pair(get_server(3), first_client_);
  network_.run_for(20s);
  network_.heal_partitions();
  EXPECT_TRUE(network_.run_until_converged(10s));
}

TEST_F(StrandedClient, AnswersAProcessThatHasLeftItsLastServer) {
  const GlobalId watcher = create_process(get_server(0));
  const GlobalId target = create_process(first_client_);
  start_monitor(watcher, target);
  migrate_process(watcher, second_client_);
  network_.run_for(5min);  // The node of `target` discards its unused route to `watcher`.
  split_cluster();
  crash_server_and_heal();
  get_node(first_client_).exit_process(get_process(target));
  network_.run_for(20s);
  EXPECT_TRUE(get_process(watcher).watches.empty());
}

TEST_F(StrandedClient, TellsARestartedClusterThatItsEarlierServersAreDown) {
  const GlobalId target = create_process(get_server(0));
  migrate_process(target, first_client_);
  for (size_t index = 0; index < 4; ++index)
    network_.crash_node(get_node(get_server(index)).get_node());
  simulation_.add_server();
  network_.run_for(20s);
  const NodeId server = simulation_.get_nodes().back()->get_member().id;
  for (const NodeId client : {first_client_, second_client_})
    get_node(client).get_node().membership.join_cluster(server);
  ASSERT_TRUE(network_.run_until_converged(10s));
  network_.run_for(1s);
  const GlobalId sender = simulation_.get_nodes().back()->create_process().pid;
  ASSERT_EQ(send_message(sender, target), SendResult::kBlocked) << "no lookup was started";
  network_.run_for(1s);
  send_message(sender, target);
  network_.run_for(1s);
  EXPECT_EQ(world_.delivery_count, 1);
}

using StoppedClient = ScriptedScenario;

TEST_F(StoppedClient, FirstSendFromANewServerReachesAProcessThatHasLeftIt) {
  const GlobalId target = create_process(first_client_);
  migrate_process(target, get_server(0));
  network_.stop_node(get_node(first_client_).get_node());
  network_.run_for(1s);
  simulation_.add_server();
  ASSERT_TRUE(network_.run_until_converged(1s));
  send_message(simulation_.get_nodes().back()->create_process().pid, target);
  network_.run_for(100ms);
  EXPECT_EQ(world_.delivery_count, 1);
}

TEST_F(StoppedClient, IsReportedWithinFiveSecondsIfNoRegistrarAnswers) {
  const GlobalId target = create_process(first_client_);
  network_.stop_node(get_node(first_client_).get_node());
  const GlobalId watcher = simulation_.get_late_client().create_process().pid;
  network_.isolate_node(watcher.node);
  start_monitor(watcher, target);
  EXPECT_TRUE(network_.run_until([&] { return get_process(watcher).watches.empty(); }, 5s));
  network_.heal_partitions();
}

}  // namespace
}  // namespace alate
