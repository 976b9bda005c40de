#include <gtest/gtest-spi.h>

#include "unit/cluster/simulation/scripted_scenario.h"

namespace alate {
namespace {

using namespace std::chrono_literals;
using Members = std::set<GlobalId>;

constexpr char kGroupName[] = "workers";

class GroupScenario : public ScriptedScenario {
 protected:
  using ScriptedScenario::ScriptedScenario;

  /// Cuts `side` off from every other node.
  void partition_nodes(const std::set<NodeId>& side) {
    for (const auto& peer : network_.get_nodes()) {
      if (side.contains(peer->get_id())) continue;
      for (const NodeId node : side) network_.partition_pair(node, peer->get_id());
    }
  }

  /// Replaces every server while `second_client_` is paused. Each restores `saved_clients`, if any.
  void restart_servers(const Bytes& saved_clients, Duration age) {
    network_.pause_node(get_node(second_client_).get_node());
    for (size_t index = 0; index < 4; ++index)
      network_.crash_node(get_node(get_server(index)).get_node());
    for (size_t index = 0; index < 4; ++index) {
      simulation_.restart_node(get_node(get_server(index)).get_node());
      if (saved_clients.empty()) continue;
      simulation_.get_nodes().back()->get_groups().get_exchange().restore_clients(saved_clients,
                                                                                  age);
    }
    network_.run_for(5s);
  }

  void restart_server(NodeId server) {
    network_.crash_node(get_node(server).get_node());
    simulation_.restart_node(get_node(server).get_node());
  }

  NodeId add_server() {
    simulation_.add_server();
    return simulation_.get_nodes().back()->get_node().get_id();
  }

  /// Returns whether the change was confirmed.
  bool try_set_membership(GlobalId pid, bool is_member) {
    std::optional<bool> result;
    simulation_.run_process(pid, [&](ModelNode& node, ModelProcess& process) {
      node.set_membership(process, kGroupName, is_member,
                          [&](bool is_confirmed) { result = is_confirmed; });
    });
    EXPECT_TRUE(network_.run_until([&] { return result.has_value(); }));
    return result.value_or(false);
  }

  void set_membership(GlobalId pid, bool is_member) {
    EXPECT_TRUE(try_set_membership(pid, is_member));
  }

  GlobalId create_member(NodeId node) {
    const GlobalId pid = create_process(node);
    set_membership(pid, true);
    return pid;
  }

  std::optional<Members> list_members(NodeId caller) {
    std::optional<Members> members;
    bool is_done = false;
    network_.run_on_node(get_node(caller).get_node(), [&] {
      get_node(caller).get_groups().list_members(kGroupName, [&](const auto& result) {
        members = result;
        is_done = true;
      });
    });
    EXPECT_TRUE(network_.run_until([&] { return is_done; }));
    return members;
  }

  /// Makes the registrar subscribe to every node.
  void fill_cache() {
    list_members(first_client_);
    network_.run_for(5s);
  }

  /// Returns once `client` and the servers consider each other down.
  void partition_from_servers(NodeId client) {
    for (size_t index = 0; index < simulation_.get_server_count(); ++index) {
      network_.partition_pair(client, get_server(index));
    }
    EXPECT_EQ(list_members(client), std::nullopt);
    network_.run_for(5s);
  }

  /// The leave must wait for the rest of stall_links_to_servers(), but for no failure timeout.
  void leave_after_stalled_departure(GlobalId pid) {
    const Instant start = network_.get_now();
    set_membership(pid, false);
    EXPECT_GT(network_.get_now() - start, 50ms);
    EXPECT_LT(network_.get_now() - start, 1s);
  }

  /// Until then, a server cannot tell whether a member on an unreachable client has left.
  void expect_no_members_after_heal() {
    EXPECT_EQ(list_members(get_server(0)), std::nullopt);
    network_.heal_partitions();
    network_.run_for(5s);
    EXPECT_EQ(list_members(get_server(0)), Members());
  }

  void stall_links_to_servers(NodeId source) {
    for (size_t index = 0; index < simulation_.get_server_count(); ++index) {
      network_.stall_link(source, get_server(index), 200ms);
    }
  }
};

TEST_F(GroupScenario, JoinOnANewServerReturnsOnceEveryServerKnowsIt) {
  for (size_t index = 0; index < 4; ++index) stall_links_to_servers(get_server(index));
  simulation_.add_server();
  SimulatedNode& server = simulation_.get_nodes().back()->get_node();
  ASSERT_TRUE(network_.run_until([&] { return server.membership.get_servers().size() == 5; }));
  const GlobalId member = create_member(server.get_id());
  for (size_t index = 0; index < 4; ++index)
    EXPECT_NE(get_node(get_server(index)).get_node().membership.find_member(member.node), nullptr);
  EXPECT_EQ(list_members(get_server(3)), Members{member});
}

TEST_F(GroupScenario, JoinDuringAPauseIsRepeatedOncePerServer) {
  for (int count = 0; count < 12; ++count) simulation_.add_server();
  network_.run_for(5s);
  SimulatedNode& client = get_node(first_client_).get_node();
  const GlobalId member = create_process(first_client_);
  for (const Member* server : client.membership.get_servers())
    get_node(server->id).get_node().endpoint.watch_peer(first_client_);
  network_.pause_node(client);
  network_.run_for(5s);
  bool is_done = false;
  get_node(first_client_)
      .set_membership(get_process(member), kGroupName, true,
                      [&](bool is_confirmed) { is_done = is_confirmed; });
  const uint64_t byte_count = client.endpoint.get_counters().sent_byte_count;
  network_.resume_node(client);
  ASSERT_TRUE(network_.run_until([&] { return is_done; }));
  EXPECT_LT(client.endpoint.get_counters().sent_byte_count - byte_count, 16 * 1000);
  EXPECT_EQ(list_members(second_client_), Members{member});
}

TEST_F(GroupScenario, JoinOnALeavingServerIsListed) {
  set_membership(create_member(get_server(0)), false);  // It has announced itself while listed.
  SimulatedNode& server = get_node(get_server(0)).get_node();
  network_.run_on_node(server, [&] {
    server.membership.set_draining(true);
    server.membership.leave_cluster();
  });
  network_.run_for(200ms);
  const GlobalId member = create_member(server.get_id());
  EXPECT_EQ(list_members(get_server(3)), Members{member});
}

TEST_F(GroupScenario, DrainWaitsUntilTheRegistrarHasTheArrival) {
  const GlobalId member = create_member(get_server(0));
  fill_cache();
  for (const size_t index : {1, 2, 3})
    network_.stall_link(second_client_, get_server(index), 600ms);
  migrate_process(member, second_client_);
  bool has_stopped = false;
  simulation_.drain_and_stop_node(get_node(get_server(0)), [&] { has_stopped = true; });
  ASSERT_TRUE(network_.run_until([&] { return has_stopped; }));
  EXPECT_EQ(list_members(first_client_), Members{member});
}

TEST_F(GroupScenario, LookupRestartsIfASourceExitsWhileItsCachedRecordsAreInTransit) {
  const GlobalId member = create_member(second_client_);
  fill_cache();
  stall_links_to_servers(get_server(0));
  migrate_process(member, get_server(0));
  stall_links_to_servers(second_client_);
  network_.stop_node(get_node(second_client_).get_node());
  EXPECT_EQ(list_members(first_client_), Members{member});
}

TEST_F(GroupScenario, MembersOnLiveNodesAreListed) {
  Members expected{create_member(get_server(0)), create_member(get_server(1))};
  Members all_members = expected;
  for (const NodeId node : {get_server(2), second_client_}) all_members.insert(create_member(node));
  fill_cache();
  EXPECT_EQ(list_members(first_client_), all_members);
  for (const NodeId node : {get_server(2), second_client_})
    network_.stop_node(get_node(node).get_node());
  EXPECT_EQ(list_members(first_client_).value_or(Members()).count(*expected.begin()), 1);
  network_.run_for(5s);
  EXPECT_EQ(list_members(first_client_), expected);
}

TEST_F(GroupScenario, SilentNodeWithMembersFailsLookupsUntilItIsAbandoned) {
  const Members expected{create_member(get_server(0))};
  for (const NodeId node : {get_server(2), second_client_}) {
    create_member(node);
    fill_cache();
    network_.crash_node(get_node(node).get_node());
    EXPECT_EQ(list_members(first_client_), std::nullopt);
    network_.run_for(10s);
    EXPECT_EQ(list_members(get_server(0)), std::nullopt);
    network_.run_for(kAbandonmentTimeout);
    EXPECT_EQ(list_members(first_client_), expected);
  }
}

TEST_F(GroupScenario, SilentNodeWithoutMembersFailsNoLookup) {
  const Members expected{create_member(get_server(0))};
  for (const NodeId node : {get_server(2), second_client_}) {
    set_membership(create_member(node), false);
    fill_cache();
    network_.crash_node(get_node(node).get_node());
    EXPECT_EQ(list_members(first_client_), expected);
  }
}

TEST_F(GroupScenario, IsolationOfAnyServerWithMembersFailsLookups) {
  Members expected;
  for (size_t index = 0; index < 4; ++index) {
    expected.insert(create_member(get_server(index)));
    network_.isolate_node(get_server(index));
    EXPECT_EQ(list_members(first_client_), std::nullopt);
    network_.heal_partitions();
    network_.run_for(20s);
    EXPECT_EQ(list_members(first_client_), expected);
  }
}

TEST_F(GroupScenario, CachedLookupTakesASecondRoundTripOnlyForMembers) {
  fill_cache();
  Instant start = network_.get_now();
  EXPECT_EQ(list_members(first_client_), Members());
  EXPECT_LT(network_.get_now() - start, 3 * network_.conditions.max_delay);
  Members expected{create_member(first_client_)};
  fill_cache();
  start = network_.get_now();
  EXPECT_EQ(list_members(first_client_), expected);
  EXPECT_LT(network_.get_now() - start, 3 * network_.conditions.max_delay);
  for (const NodeId node : {get_server(0), get_server(1), second_client_})
    expected.insert(create_member(node));
  fill_cache();
  start = network_.get_now();
  EXPECT_EQ(list_members(first_client_), expected);
  EXPECT_LT(network_.get_now() - start, 4.25 * network_.conditions.max_delay);
}

TEST_F(GroupScenario, JoinReturnsOnceEveryNodeListsTheMember) {
  set_membership(create_member(second_client_), false);  // A node with members is asked directly.
  fill_cache();
  stall_links_to_servers(second_client_);
  Members expected{create_member(second_client_)};
  EXPECT_EQ(list_members(first_client_), expected);
  stall_links_to_servers(second_client_);
  expected.insert(create_member(second_client_));
  EXPECT_EQ(list_members(first_client_), expected);
}

TEST_F(GroupScenario, JoinInAnAnnouncedBucketWaitsForTheCaches) {
  const std::string other_group = std::string(1, '\0') + kGroupName;
  ASSERT_EQ(compute_group_bucket(other_group), compute_group_bucket(kGroupName));
  simulation_.run_process(create_process(second_client_),
                          [&](ModelNode& node, ModelProcess& process) {
                            node.set_membership(process, other_group, true, [](bool) {});
                          });
  fill_cache();
  stall_links_to_servers(second_client_);
  const Members expected{create_member(second_client_)};
  EXPECT_EQ(list_members(first_client_), expected);
}

TEST_F(GroupScenario, MemberIsListedBeforeTheCommitArrives) {
  const GlobalId pid = create_member(get_server(0));
  prepare_migration(pid, get_server(1));
  network_.stall_link(get_server(0), get_server(1), 200ms);
  network_.run_for(10ms);
  EXPECT_EQ(list_members(first_client_), Members{pid});
}

TEST_F(GroupScenario, MemberThatHasMigratedToAnUnreachableClientFailsLookups) {
  const GlobalId pid = create_member(get_server(0));
  prepare_migration(pid, second_client_);
  network_.pause_node(get_node(second_client_).get_node());
  network_.run_for(10ms);
  EXPECT_EQ(list_members(get_server(1)), std::nullopt);
  EXPECT_EQ(list_members(first_client_), std::nullopt);
  network_.resume_node(get_node(second_client_).get_node());
  network_.run_for(10s);
  EXPECT_EQ(list_members(first_client_), Members{pid});
}

TEST_F(GroupScenario, MemberThatHasMigratedToAnExitedClientFailsNoLookup) {
  migrate_process(create_member(get_server(0)), second_client_);
  network_.stop_node(get_node(second_client_).get_node());
  network_.run_for(1s);
  EXPECT_EQ(list_members(get_server(1)), Members());
  EXPECT_EQ(list_members(simulation_.get_late_client().get_member().id), Members());
}

TEST_F(GroupScenario, ServerThatMissedALeaveFailsNoLookup) {
  const GlobalId pid = create_member(get_server(3));
  network_.partition_pair(get_server(2), get_server(3));
  set_membership(pid, false);
  network_.run_for(10s);
  network_.isolate_node(get_server(3));
  network_.run_for(10s);
  for (const NodeId caller : {get_server(0), get_server(2), first_client_})
    EXPECT_EQ(list_members(caller), Members());
  network_.heal_partitions();
}

// An expected failure: an imported entry has no version.
TEST_F(GroupScenario, NewServerThatMissedALeaveFailsNoLookup) {
  const GlobalId pid = create_member(get_server(3));
  simulation_.add_server();
  network_.partition_pair(simulation_.get_nodes().back()->get_node().get_id(), get_server(3));
  network_.run_for(10s);
  set_membership(pid, false);
  network_.run_for(1s);
  network_.isolate_node(get_server(3));
  network_.run_for(10s);
  const std::optional<Members> members = list_members(get_server(0));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(members, Members()), "nullopt");
  network_.heal_partitions();
}

TEST_F(GroupScenario, ServerThatMissedASecondJoinHidesNoMember) {
  const GlobalId pid = create_member(get_server(3));
  set_membership(pid, false);
  network_.run_for(1s);
  network_.partition_pair(get_server(2), get_server(3));
  set_membership(pid, true);
  network_.isolate_node(get_server(3));
  network_.run_for(10s);
  for (const NodeId caller : {get_server(0), get_server(2), first_client_})
    EXPECT_EQ(list_members(caller), std::nullopt);
  network_.heal_partitions();
}

TEST_F(GroupScenario, JoinKnownOnlyToTheCallerFailsItsLookup) {
  const NodeId caller = get_server(1);  // Not the registrar.
  const NodeId host = get_server(3);
  for (const NodeId node : {get_server(0), get_server(2), first_client_, second_client_}) {
    network_.partition_pair(caller, node);
    network_.partition_pair(host, node);
  }
  create_member(host);
  network_.heal_partitions();
  network_.isolate_node(host);
  network_.run_for(20s);
  EXPECT_EQ(list_members(caller), std::nullopt);
  network_.heal_partitions();
}

TEST_F(GroupScenario, CachedRecordsDoNotCountTowardsAQuorum) {
  const NodeId registrar = get_server(2);
  network_.run_for(5s);
  fill_cache();
  network_.partition_pair(registrar, get_server(3));
  network_.partition_pair(first_client_, get_server(3));
  // The join makes the client detect the partition.
  set_membership(create_member(first_client_), false);
  simulation_.run_process(create_process(get_server(3)), [](ModelNode& node, auto& process) {
    node.set_membership(process, kGroupName, true, [](bool) {});
  });
  network_.run_for(50ms);
  // Only the servers whose records the registrar has cached know of the member.
  EXPECT_EQ(list_members(first_client_), std::nullopt);
  network_.heal_partitions();
}

TEST_F(GroupScenario, MemberInTransitFromAnUnreachableServerFailsLookups) {
  network_.partition_pair(get_server(1), get_server(3));
  const GlobalId pid = create_member(get_server(3));
  EXPECT_EQ(list_members(get_server(1)), std::nullopt);
  prepare_migration(pid, second_client_);
  network_.stall_link(get_server(3), second_client_, 200ms);
  network_.run_for(50ms);
  EXPECT_EQ(list_members(get_server(1)), std::nullopt);
  network_.run_for(10s);
  EXPECT_EQ(list_members(get_server(1)), Members{pid});
  network_.heal_partitions();
}

TEST_F(GroupScenario, CrashOfAFormerHostDuringAPauseFailsNoLookup) {
  const GlobalId pid = create_member(second_client_);
  SimulatedNode& server = get_node(get_server(3)).get_node();
  network_.pause_node(server);
  migrate_process(pid, get_server(0));
  network_.run_for(1s);
  network_.crash_node(get_node(second_client_).get_node());
  network_.resume_node(server);
  network_.run_for(10s);
  EXPECT_EQ(list_members(first_client_), Members{pid});
}

TEST_F(GroupScenario, RestartOfAFormerHostHidesNoMemberThatMigratedInAPartition) {
  const NodeId destination = add_server();
  network_.run_for(5s);
  const GlobalId pid = create_member(get_server(3));
  partition_nodes({get_server(3), destination});
  network_.run_for(10s);
  migrate_process(pid, destination);
  restart_server(get_server(3));
  network_.isolate_node(destination);
  network_.run_for(10s);
  for (const NodeId caller : {get_server(0), first_client_})
    EXPECT_EQ(list_members(caller), std::nullopt);
  network_.heal_partitions();
  network_.run_for(20s);
  EXPECT_EQ(list_members(first_client_), Members{pid});
}

TEST_F(GroupScenario, RestartOfAHostAfterAnotherFailureFailsNoLookup) {
  const Members expected{create_member(get_server(0))};
  create_member(get_server(3));
  network_.crash_node(get_node(get_server(2)).get_node());
  network_.run_for(20s);
  restart_server(get_server(3));
  network_.run_for(10s);
  EXPECT_EQ(list_members(first_client_), expected);
}

TEST_F(GroupScenario, RestartOfAHostWhileAClientSleepsFailsNoLookup) {
  create_member(get_server(3));
  list_members(second_client_);
  SimulatedNode& client = get_node(second_client_).get_node();
  network_.pause_node(client);
  restart_server(get_server(3));
  network_.run_for(10s);
  EXPECT_EQ(list_members(first_client_), Members());
  network_.resume_node(client);
}

// An expected failure: the other side does not know that the client could be a destination.
TEST_F(GroupScenario, RestartOfAFormerHostHidesNoMemberThatMigratedToAClient) {
  const GlobalId pid = create_member(get_server(3));
  partition_nodes({get_server(3), second_client_});
  network_.run_for(10s);
  migrate_process(pid, second_client_);
  restart_server(get_server(3));
  network_.isolate_node(second_client_);
  network_.run_for(10s);
  const std::optional<Members> members = list_members(first_client_);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(members, Members()), "members");
  network_.heal_partitions();
}

// An expected failure: the new server gives a majority to the half that missed the join.
TEST_F(GroupScenario, NewServerInAnEvenSplitHidesNoMember) {
  const std::set<NodeId> side{get_server(2), get_server(3)};
  partition_nodes(side);
  network_.run_for(10s);
  create_member(get_server(3));
  add_server();
  partition_nodes(side);
  network_.run_for(10s);
  const std::optional<Members> members = list_members(first_client_);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(members, Members()), "members");
  network_.heal_partitions();
}

// An expected failure: the partition cannot be told from a power loss.
TEST_F(GroupScenario, LongPartitionHidesNoMember) {
  create_member(get_server(3));
  network_.isolate_node(get_server(3));
  network_.run_for(kAbandonmentTimeout + 20s);
  const std::optional<Members> members = list_members(first_client_);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(members, Members()), "members");
  network_.heal_partitions();
}

TEST_F(GroupScenario, RestoredClientFailsLookupsUntilItIsAbandoned) {
  create_member(second_client_);
  restart_servers(get_node(get_server(0)).get_groups().get_exchange().export_clients(),
                  kAbandonmentTimeout - 30s);
  const NodeId caller = simulation_.get_late_client().get_member().id;
  EXPECT_EQ(list_members(caller), std::nullopt);
  network_.run_for(30s);
  EXPECT_EQ(list_members(caller), Members());
  network_.resume_node(get_node(second_client_).get_node());
}

TEST_F(GroupScenario, MissingRestartQuorumFailsLookupsUntilTheAbandonmentTimeout) {
  for (size_t index = 0; index < 4; ++index) {
    RestartQuorum& quorum = get_node(get_server(index)).get_groups().get_restart_quorum();
    quorum.require_stores(9, [] { return false; });
  }
  network_.run_for(kAbandonmentTimeout - 10s);
  EXPECT_EQ(list_members(first_client_), std::nullopt);
  EXPECT_EQ(list_members(get_server(0)), std::nullopt);
  network_.run_for(10s);
  EXPECT_EQ(list_members(first_client_), Members());
}

TEST_F(GroupScenario, CatalogQuorumOverridesAnOutdatedStoreCount) {
  for (size_t index = 0; index < 4; ++index) {
    RestartQuorum& quorum = get_node(get_server(index)).get_groups().get_restart_quorum();
    quorum.require_stores(9, [] { return true; });
  }
  EXPECT_EQ(list_members(first_client_), Members());
}

// An expected failure: no server has any record of the client.
TEST_F(GroupScenario, LossOfTheSavedClientsHidesNoMember) {
  create_member(second_client_);
  restart_servers({}, {});
  const std::optional<Members> members =
      list_members(simulation_.get_late_client().get_member().id);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(members, Members()), "members");
  network_.resume_node(get_node(second_client_).get_node());
}

/// Server `index` is on machine `index % 3`.
class DividedMachineScenario : public GroupScenario {
 protected:
  DividedMachineScenario() : GroupScenario(/*machine_count=*/3) {}
};

TEST_F(DividedMachineScenario, SideWithFewerServersConfirmsNoJoinAndFailsLookups) {
  add_server();
  network_.run_for(5s);
  partition_nodes({get_server(2), get_server(3)});
  network_.run_for(10s);
  EXPECT_FALSE(try_set_membership(create_process(get_server(3)), true));
  const Members expected{create_member(get_server(0))};
  EXPECT_EQ(list_members(get_server(1)), expected);
  EXPECT_EQ(list_members(get_server(2)), std::nullopt);
  network_.heal_partitions();
}

TEST_F(DividedMachineScenario, CrashOfAMachineWithMostServersFailsNoJoinOrLookup) {
  const Member& first_server = get_node(get_server(0)).get_member();
  simulation_.add_server(/*machine_count=*/4);  // The third on that machine.
  network_.run_for(5s);
  for (const auto& node : network_.get_nodes()) {
    if (node->membership.get_self().machine == first_server.machine) network_.crash_node(*node);
  }
  network_.run_for(10s);
  const Members expected{create_member(get_server(1))};
  EXPECT_EQ(list_members(first_client_), expected);
}

TEST_F(DividedMachineScenario, EvenSplitHidesNoMember) {
  partition_nodes({get_server(2), get_server(3)});
  network_.run_for(10s);
  create_member(get_server(3));
  EXPECT_EQ(list_members(first_client_), std::nullopt);
  network_.heal_partitions();
}

TEST_F(GroupScenario, LeaveOverridesAFormerNodesRecord) {
  const GlobalId pid = create_member(second_client_);
  create_member(first_client_);
  fill_cache();
  stall_links_to_servers(second_client_);
  migrate_process(pid, first_client_);
  set_membership(pid, false);
  EXPECT_EQ(list_members(first_client_).value_or(Members{pid}).count(pid), 0);
}

TEST_F(GroupScenario, LeaveOverridesAnEarlierReply) {
  const GlobalId pid = create_member(get_server(0));
  const Members expected{create_member(second_client_)};
  fill_cache();
  network_.stall_link(second_client_, first_client_, 500ms);
  std::optional<Members> members;
  network_.run_on_node(get_node(first_client_).get_node(), [&] {
    get_node(first_client_).get_groups().list_members(kGroupName, [&](const auto& result) {
      members = result;
    });
  });
  network_.run_for(50ms);
  migrate_process(pid, first_client_);
  set_membership(pid, false);
  EXPECT_EQ(members, std::nullopt);
  network_.run_for(1s);
  EXPECT_EQ(members, expected);
}

TEST_F(GroupScenario, NewServersKnowTheMembersOfUnreachableNodes) {
  for (const NodeId node : {second_client_, get_server(3)}) {
    const GlobalId pid = create_member(node);
    network_.isolate_node(node);
    network_.run_for(10s);
    // Enough that one of them becomes the registrar.
    for (int count = 0; count < 16; ++count) {
      simulation_.add_server();
      network_.isolate_node(node);
    }
    network_.run_for(15s);
    EXPECT_EQ(list_members(first_client_), std::nullopt);
    network_.heal_partitions();
    network_.run_for(20s);
    EXPECT_EQ(list_members(first_client_), Members{pid});
    set_membership(pid, false);
  }
}

TEST_F(GroupScenario, JoinReachesTheOtherSideThroughAPeer) {
  const NodeId server = get_server(3);
  const GlobalId pid = create_process(server);
  send_message(create_process(second_client_), pid);
  fill_cache();
  for (const NodeId node : {get_server(0), get_server(1), get_server(2), first_client_})
    network_.partition_pair(server, node);
  network_.run_for(10s);
  set_membership(pid, true);
  EXPECT_EQ(list_members(first_client_), std::nullopt);
  network_.heal_partitions();
}

TEST_F(GroupScenario, JoinOnAnIsolatedNodeIsNotConfirmed) {
  for (const NodeId node : {get_server(3), second_client_}) {
    for (const Duration delay : {0s, 10s}) {
      network_.isolate_node(node);
      network_.run_for(delay);
      const GlobalId pid = create_process(node);
      const Instant start_time = network_.get_now();
      EXPECT_FALSE(try_set_membership(pid, true));
      EXPECT_LT(network_.get_now() - start_time, 5s);
      EXPECT_FALSE(try_set_membership(pid, true));
      network_.heal_partitions();
      network_.run_for(20s);
      EXPECT_EQ(list_members(first_client_), Members{pid});
      set_membership(pid, true);
      set_membership(pid, false);
      network_.run_for(1s);
    }
  }
}

TEST_F(GroupScenario, LookupOnAnIsolatedServerHasNoResult) {
  network_.isolate_node(get_server(3));
  network_.run_for(10s);
  const Members expected{create_member(get_server(0))};
  EXPECT_EQ(list_members(get_server(1)), expected);
  EXPECT_EQ(list_members(get_server(3)), std::nullopt);
  network_.heal_partitions();
}

TEST_F(GroupScenario, EvenSplitConfirmsJoinsAndFailsLookups) {
  for (const NodeId client : {first_client_, second_client_}) network_.isolate_node(client);
  for (size_t index = 0; index < 4; ++index)
    network_.partition_pair(get_server(index / 2), get_server(2 + index % 2));
  network_.run_for(10s);
  create_member(get_server(0));
  EXPECT_EQ(list_members(get_server(3)), std::nullopt);
  network_.heal_partitions();
}

TEST_F(GroupScenario, NewServersDoNotRestartTheAbandonmentTimeout) {
  for (const NodeId node : {second_client_, get_server(3)}) {
    create_member(node);
    network_.crash_node(get_node(node).get_node());
    network_.run_for(150s);
    // Enough that one of them becomes the registrar.
    for (int count = 0; count < 16; ++count) simulation_.add_server();
    network_.run_for(kAbandonmentTimeout - 165s);
    EXPECT_EQ(list_members(first_client_), std::nullopt);
    network_.run_for(30s);
    EXPECT_EQ(list_members(first_client_), Members());
  }
}

TEST_F(GroupScenario, ExitOverridesAFormerNodesRecord) {
  const GlobalId pid = create_member(second_client_);
  const Members expected{create_member(first_client_)};
  fill_cache();
  stall_links_to_servers(second_client_);
  migrate_process(pid, first_client_);
  simulation_.run_process(
      pid, [](ModelNode& node, ModelProcess& process) { node.exit_process(process); });
  EXPECT_EQ(list_members(first_client_), expected);
}

TEST_F(GroupScenario, LeaveOnAnUnannouncedClientOverridesAFormerNodesRecord) {
  const GlobalId pid = create_member(second_client_);
  fill_cache();
  for (const NodeId client : {first_client_, second_client_}) stall_links_to_servers(client);
  migrate_process(pid, first_client_);
  set_membership(pid, false);
  EXPECT_EQ(list_members(get_server(0)), Members());
}

TEST_F(GroupScenario, LeaveOnAnUnreachableNodeWaitsForTheDeparture) {
  const GlobalId pid = create_member(second_client_);
  partition_from_servers(first_client_);
  list_members(get_server(0));
  network_.run_for(1s);
  stall_links_to_servers(second_client_);
  migrate_process(pid, first_client_);
  ASSERT_EQ(world_.last_nodes.at(pid), first_client_);
  leave_after_stalled_departure(pid);
  expect_no_members_after_heal();
}

TEST_F(GroupScenario, LeaveWaitsForTheDeparturesFromAllFormerNodes) {
  const NodeId destination = simulation_.add_client();
  const GlobalId pid = create_member(second_client_);
  network_.run_for(1s);
  partition_from_servers(destination);
  fill_cache();
  stall_links_to_servers(second_client_);
  migrate_process(pid, first_client_);
  migrate_process(pid, destination);
  ASSERT_EQ(world_.last_nodes.at(pid), destination);
  leave_after_stalled_departure(pid);
  expect_no_members_after_heal();
}

TEST_F(GroupScenario, LeaveCompletesIfTheFormerNodeCrashes) {
  const GlobalId pid = create_member(second_client_);
  fill_cache();
  stall_links_to_servers(second_client_);
  migrate_process(pid, first_client_);
  network_.crash_node(get_node(second_client_).get_node());
  set_membership(pid, false);
  EXPECT_EQ(list_members(get_server(0)), Members());
}

TEST_F(GroupScenario, PartitionBetweenServersHidesNoMemberFromAClient) {
  const Members expected{create_member(get_server(0)), create_member(get_server(1))};
  fill_cache();
  for (const size_t index : {1, 2}) network_.partition_pair(get_server(0), get_server(index));
  network_.run_for(20s);
  EXPECT_EQ(list_members(first_client_), expected);
  network_.heal_partitions();
}

TEST_F(GroupScenario, LeaveDuringAPartitionTakesEffect) {
  const GlobalId pid = create_member(get_server(0));
  fill_cache();
  network_.isolate_node(get_server(0));
  set_membership(pid, false);
  network_.heal_partitions();
  network_.run_for(5s);
  EXPECT_EQ(list_members(first_client_), Members());
}

TEST_F(GroupScenario, IsolatedClientGetsNoResult) {
  create_member(get_server(0));
  network_.isolate_node(first_client_);
  EXPECT_EQ(list_members(first_client_), std::nullopt);
  network_.run_for(30s);
  EXPECT_EQ(list_members(first_client_), std::nullopt);
  network_.heal_partitions();
}

}  // namespace
}  // namespace alate
