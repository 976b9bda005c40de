#include <gtest/gtest-spi.h>

#include "cluster/catalog/store_registry.h"
#include "unit/cluster/simulation/scripted_scenario.h"

namespace alate {
namespace {

using namespace std::chrono_literals;
using Members = std::set<GlobalId>;

/// The latest time after its last contact at which a client's records are deleted.
constexpr Duration kClientExpiryTimeout = kAbandonmentTimeout + 35s;

class GroupScenario : public ScriptedScenario {
 protected:
  explicit GroupScenario(size_t machine_count = 0) : ScriptedScenario(machine_count) {
    quorum_.max_delay = std::chrono::microseconds(20);
  }

  /// Cuts `side` off from every other node.
  void partition_nodes(const std::set<NodeId>& side) {
    for (const auto& peer : network_.get_nodes()) {
      if (side.contains(peer->get_id())) continue;
      for (const NodeId node : side) network_.partition_pair(node, peer->get_id());
    }
  }

  /// Replaces every server while `second_client_` is paused.
  void restart_servers() {
    network_.pause_node(get_node(second_client_).get_node());
    for (size_t index = 0; index < 4; ++index)
      network_.crash_node(get_node(get_server(index)).get_node());
    for (size_t index = 0; index < 4; ++index)
      simulation_.restart_node(get_node(get_server(index)).get_node());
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

  bool try_join_group(GlobalId pid) {
    std::optional<bool> result;
    simulation_.run_process(pid, [&](ModelNode& node, ModelProcess& process) {
      node.join_group(process, [&](bool is_member) { result = is_member; });
    });
    EXPECT_TRUE(network_.run_until([&] { return result.has_value(); }));
    return result.value_or(false);
  }
  void join_group(GlobalId pid) { EXPECT_TRUE(try_join_group(pid)); }
  void leave_group(GlobalId pid) {
    EXPECT_TRUE(simulation_.run_process(pid, &ModelNode::leave_group));
  }

  GlobalId create_member(NodeId node) {
    const GlobalId pid = create_process(node);
    join_group(pid);
    return pid;
  }

  /// Returns once the destination has sent *prepared*, which waits for the catalog.
  void prepare_member_migration(GlobalId pid, NodeId destination) {
    prepare_migration(pid, destination);
    const std::string prefix = make_index_prefix(destination);
    EXPECT_TRUE(network_.run_until([&] { return count_keys(prefix) == 1; }));
    network_.run_for(100us);
  }

  void start_lookup(NodeId caller, LookupScope scope = LookupScope::kAll) {
    result_.reset();
    network_.run_on_node(get_node(caller).get_node(), [&] {
      get_node(caller).list_members(scope,
                                    [this](const LookupResult& result) { result_ = result; });
    });
  }
  /// Returns nothing if the lookup fails.
  std::optional<Members> finish_lookup() {
    EXPECT_TRUE(network_.run_until([this] { return result_.has_value(); }));
    const auto* members = result_ ? std::get_if<std::vector<GlobalId>>(&*result_) : nullptr;
    if (members == nullptr) return std::nullopt;
    return Members(members->begin(), members->end());
  }
  std::optional<Members> list_members(NodeId caller, LookupScope scope = LookupScope::kAll) {
    start_lookup(caller, scope);
    return finish_lookup();
  }

  /// Gives `first_client_` the current hosts as its hint, and lets every record settle.
  void fill_cache() {
    list_members(first_client_);
    network_.run_for(5s);
  }

  void stall_links_to_servers(NodeId source) {
    for (size_t index = 0; index < simulation_.get_server_count(); ++index) {
      network_.stall_link(source, get_server(index), 200ms);
    }
  }

  /// Has the effect of the expiry of `client`, which is not notified.
  void delete_client_records(NodeId client) {
    CatalogTransaction deletion{.writes = {{make_host_key(0, client)}}};
    append_group_writes(deletion, kModelGroup, client, std::nullopt);
    catalog_.commit_transaction(deletion);
  }

  size_t count_keys(const std::string& prefix) {
    return catalog_.list_entries({prefix}).entries.size();
  }

  SimulatedQuorum& quorum_ = world_.storage.quorum;
  CatalogState& catalog_ = quorum_.get_state();
  std::optional<LookupResult> result_;
};

TEST_F(GroupScenario, JoinOnANewServerIsListedBeforeGossipArrives) {
  for (size_t index = 0; index < 4; ++index) stall_links_to_servers(get_server(index));
  simulation_.add_server();
  SimulatedNode& server = simulation_.get_nodes().back()->get_node();
  ASSERT_TRUE(network_.run_until([&] { return server.membership.get_servers().size() == 5; }));
  const GlobalId member = create_member(server.get_id());
  EXPECT_EQ(list_members(get_server(3)), Members{member});
}

TEST_F(GroupScenario, JoinDuringAPauseSucceedsWithFewFrames) {
  for (int count = 0; count < 12; ++count) simulation_.add_server();
  network_.run_for(5s);
  SimulatedNode& client = get_node(first_client_).get_node();
  const GlobalId member = create_process(first_client_);
  for (const Member* server : client.membership.get_servers())
    get_node(server->id).get_node().endpoint.watch_peer(first_client_);
  network_.pause_node(client);
  network_.run_for(5s);
  bool is_done = false;
  get_node(first_client_).join_group(get_process(member), [&](bool is_member) {
    is_done = is_member;
  });
  const uint64_t byte_count = client.endpoint.get_counters().sent_byte_count;
  network_.resume_node(client);
  ASSERT_TRUE(network_.run_until([&] { return is_done; }));
  EXPECT_LT(client.endpoint.get_counters().sent_byte_count - byte_count, 16 * 1000);
  EXPECT_EQ(list_members(second_client_), Members{member});
}

TEST_F(GroupScenario, JoinOnALeavingServerIsListed) {
  leave_group(create_member(get_server(0)));
  SimulatedNode& server = get_node(get_server(0)).get_node();
  network_.run_on_node(server, [&] {
    server.membership.set_draining(true);
    server.membership.leave_cluster();
  });
  network_.run_for(200ms);
  const GlobalId member = create_member(server.get_id());
  EXPECT_EQ(list_members(get_server(3)), Members{member});
}

TEST_F(GroupScenario, MemberOfADrainedAndStoppedServerIsListed) {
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

TEST_F(GroupScenario, MemberIsListedAfterTheExitOfItsFormerHost) {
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

TEST_F(GroupScenario, SilentClientFailsLookupsForFiveMinutes) {
  const Members expected{create_member(get_server(0))};
  create_member(second_client_);
  fill_cache();
  network_.crash_node(get_node(second_client_).get_node());
  EXPECT_EQ(list_members(first_client_), std::nullopt);
  EXPECT_EQ(list_members(first_client_, LookupScope::kReachable), expected);
  network_.run_for(kAbandonmentTimeout - 10s);
  EXPECT_EQ(list_members(get_server(0)), std::nullopt);
  network_.run_for(kClientExpiryTimeout - kAbandonmentTimeout);
  EXPECT_EQ(list_members(first_client_), expected);
  EXPECT_EQ(count_keys("group"), 3);
}

TEST_F(GroupScenario, SilentServerFailsLookupsUntilItRestartsOrIsDecommissioned) {
  const Members expected{create_member(get_server(0))};
  for (const size_t index : {2, 3}) {
    SimulatedNode& server = get_node(get_server(index)).get_node();
    create_member(server.get_id());
    network_.crash_node(server);
    EXPECT_EQ(list_members(first_client_), std::nullopt);
    network_.run_for(2 * kAbandonmentTimeout);
    EXPECT_EQ(list_members(get_server(0)), std::nullopt);
    EXPECT_EQ(list_members(get_server(1), LookupScope::kReachable), expected);
    if (index == 2) {
      simulation_.restart_node(server);
    } else {
      const StoreId store = server.membership.get_self().store_id;
      catalog_.commit_transaction({.writes = {{make_store_key(kDecommissionedPrefix, store), ""}}});
    }
    network_.run_for(2s);
    EXPECT_EQ(list_members(first_client_), expected);
  }
}

TEST_F(GroupScenario, SilentNodeWithoutMembersFailsNoLookup) {
  const Members expected{create_member(get_server(0))};
  for (const NodeId node : {get_server(2), second_client_}) {
    leave_group(create_member(node));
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

TEST_F(GroupScenario, RepeatedLookupTakesOneReadAndTwoRoundTrips) {
  const SimulatedCatalog& catalog = get_node(first_client_).get_tasks().catalog;
  Members expected;
  for (const NodeId node : {kNoNode, first_client_, get_server(0), get_server(1), second_client_}) {
    if (node != kNoNode) expected.insert(create_member(node));
    list_members(first_client_);
    const uint64_t request_count = catalog.get_request_count();
    const Instant start = network_.get_now();
    EXPECT_EQ(list_members(first_client_), expected);
    EXPECT_EQ(catalog.get_request_count() - request_count, 1);
    EXPECT_LT(network_.get_now() - start,
              4.25 * network_.conditions.max_delay + 2 * quorum_.max_delay + 1ms);
  }
}

TEST_F(GroupScenario, JoinReturnsOnceEveryNodeListsTheMember) {
  leave_group(create_member(second_client_));
  fill_cache();
  stall_links_to_servers(second_client_);
  Members expected{create_member(second_client_)};
  EXPECT_EQ(list_members(first_client_), expected);
  stall_links_to_servers(second_client_);
  expected.insert(create_member(second_client_));
  EXPECT_EQ(list_members(first_client_), expected);
}

TEST_F(GroupScenario, LookupFindsAHostThatAppearsAfterItsFirstRead) {
  const GlobalId pid = create_member(get_server(0));
  network_.stall_link(first_client_, get_server(0), 300ms);
  start_lookup(first_client_);
  network_.run_for(10ms);
  migrate_process(pid, get_server(1));
  EXPECT_EQ(finish_lookup(), Members{pid});
}

TEST_F(GroupScenario, MemberThatMovesBetweenTheRepliesIsListed) {
  const GlobalId pid = create_member(get_server(0));
  const Members expected{pid, create_member(get_server(1))};
  fill_cache();
  start_lookup(first_client_);
  network_.run_for(1ms);  // The first requests have left, and the second have not.
  network_.stall_link(first_client_, get_server(0), 300ms);
  network_.run_for(50ms);
  migrate_process(pid, get_server(1));
  EXPECT_EQ(finish_lookup(), expected);
}

TEST_F(GroupScenario, MemberIsListedBeforeTheCommitArrives) {
  const GlobalId pid = create_member(get_server(0));
  prepare_member_migration(pid, get_server(1));
  network_.stall_link(get_server(0), get_server(1), 200ms);
  network_.run_for(10ms);
  EXPECT_EQ(list_members(first_client_), Members{pid});
}

TEST_F(GroupScenario, MemberThatHasMigratedToAnUnreachableClientFailsLookups) {
  const GlobalId pid = create_member(get_server(0));
  prepare_member_migration(pid, second_client_);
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
  leave_group(pid);
  network_.run_for(10s);
  network_.isolate_node(get_server(3));
  network_.run_for(10s);
  for (const NodeId caller : {get_server(0), get_server(2), first_client_})
    EXPECT_EQ(list_members(caller), Members());
  network_.heal_partitions();
}

TEST_F(GroupScenario, NewServerThatMissedALeaveFailsNoLookup) {
  const GlobalId pid = create_member(get_server(3));
  simulation_.add_server();
  network_.partition_pair(simulation_.get_nodes().back()->get_node().get_id(), get_server(3));
  network_.run_for(10s);
  leave_group(pid);
  network_.run_for(1s);
  network_.isolate_node(get_server(3));
  network_.run_for(10s);
  EXPECT_EQ(list_members(get_server(0)), Members());
  network_.heal_partitions();
}

TEST_F(GroupScenario, ServerThatMissedASecondJoinHidesNoMember) {
  const GlobalId pid = create_member(get_server(3));
  leave_group(pid);
  network_.run_for(1s);
  network_.partition_pair(get_server(2), get_server(3));
  join_group(pid);
  network_.isolate_node(get_server(3));
  network_.run_for(10s);
  for (const NodeId caller : {get_server(0), get_server(2), first_client_})
    EXPECT_EQ(list_members(caller), std::nullopt);
  network_.heal_partitions();
}

TEST_F(GroupScenario, JoinInAMinorityIsRefusedAndFailsNoLookup) {
  const NodeId host = get_server(3);
  partition_nodes({get_server(1), host});
  EXPECT_FALSE(try_join_group(create_process(host)));
  network_.heal_partitions();
  network_.run_for(10s);
  network_.isolate_node(host);
  network_.run_for(20s);
  EXPECT_EQ(list_members(get_server(1)), Members());
  network_.heal_partitions();
}

TEST_F(GroupScenario, JoinOnAServerThatTheCallerCannotReachFailsItsLookup) {
  fill_cache();
  network_.partition_pair(get_server(2), get_server(3));
  network_.partition_pair(first_client_, get_server(3));
  create_member(get_server(3));
  EXPECT_EQ(list_members(first_client_), std::nullopt);
  network_.heal_partitions();
}

TEST_F(GroupScenario, MemberInTransitFromAnUnreachableServerFailsLookups) {
  network_.partition_pair(get_server(1), get_server(3));
  const GlobalId pid = create_member(get_server(3));
  EXPECT_EQ(list_members(get_server(1)), std::nullopt);
  prepare_member_migration(pid, second_client_);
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

TEST_F(GroupScenario, MigrationOfAMemberInAMinorityIsRefused) {
  const NodeId server = add_server();
  network_.run_for(5s);
  const GlobalId pid = create_member(get_server(3));
  partition_nodes({get_server(3), server, second_client_});
  network_.run_for(10s);
  for (const NodeId destination : {server, second_client_}) {
    migrate_process(pid, destination);
    network_.run_for(5s);
    EXPECT_EQ(world_.last_nodes.at(pid), get_server(3));
    EXPECT_TRUE(get_process(pid).is_runnable());
    EXPECT_EQ(list_members(first_client_), std::nullopt);
  }
  network_.heal_partitions();
  network_.run_for(20s);
  EXPECT_EQ(list_members(first_client_), Members{pid});
}

TEST_F(GroupScenario, RestartOfAFormerHostHidesNoMemberThatMigrated) {
  for (const NodeId destination : {get_server(1), second_client_}) {
    const NodeId source = add_server();
    network_.run_for(5s);
    const GlobalId pid = create_member(source);
    migrate_process(pid, destination);
    restart_server(source);
    network_.isolate_node(destination);
    network_.run_for(10s);
    for (const NodeId caller : {get_server(0), first_client_})
      EXPECT_EQ(list_members(caller), std::nullopt);
    network_.heal_partitions();
    network_.run_for(20s);
    EXPECT_EQ(list_members(first_client_), Members{pid});
    leave_group(pid);
  }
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

TEST_F(GroupScenario, NewServerInAnEvenSplitHidesNoMember) {
  const std::set<NodeId> side{get_server(2), get_server(3)};
  partition_nodes(side);
  network_.run_for(10s);
  EXPECT_FALSE(try_join_group(create_process(get_server(3))));
  add_server();
  partition_nodes(side);
  network_.run_for(10s);
  EXPECT_FALSE(try_join_group(create_process(get_server(3))));
  network_.heal_partitions();
  network_.run_for(10s);
  EXPECT_EQ(list_members(first_client_), Members());
}

TEST_F(GroupScenario, LongPartitionHidesNoMember) {
  create_member(get_server(3));
  network_.isolate_node(get_server(3));
  network_.run_for(kAbandonmentTimeout + 20s);
  EXPECT_EQ(list_members(first_client_), std::nullopt);
  network_.heal_partitions();
}

TEST_F(GroupScenario, RestartOfEveryServerHidesNoMemberOnASleepingClient) {
  const GlobalId pid = create_member(second_client_);
  restart_servers();
  const NodeId caller = simulation_.get_late_client().get_member().id;
  EXPECT_EQ(list_members(caller), std::nullopt);
  network_.resume_node(get_node(second_client_).get_node());
  network_.run_for(10s);
  EXPECT_EQ(list_members(caller), Members{pid});
}

TEST_F(GroupScenario, ClientThatReturnsAfterFiveMinutesIsListedAgain) {
  const GlobalId pid = create_member(second_client_);
  network_.isolate_node(second_client_);
  network_.run_for(kClientExpiryTimeout + 30s);  // One renewal may commit late.
  world_.group_history.record_leave(pid);
  EXPECT_EQ(list_members(first_client_), Members());
  network_.heal_partitions();
  world_.group_history.record_join(pid);
  const Members expected{pid, create_member(second_client_)};
  EXPECT_EQ(list_members(first_client_), expected);
}

// An expected failure: a client's members are listed as soon as it is reachable again after over
// five minutes. They are omitted until it has registered them again. The control is a later lookup.
TEST_F(GroupScenario, ClientThatReturnsAfterFiveMinutesIsListedAtOnce) {
  const GlobalId pid = create_member(second_client_);
  network_.isolate_node(second_client_);
  network_.run_for(kClientExpiryTimeout + 30s);
  world_.group_history.record_leave(pid);
  network_.heal_partitions();
  const bool is_listed = list_members(get_server(0)) == Members{pid};
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_listed), "is_listed");
  network_.run_for(10s);
  world_.group_history.record_join(pid);
  EXPECT_EQ(list_members(get_server(0)), Members{pid});
}

TEST_F(GroupScenario, FirstLookupOfAnExpiredClientListsItsOwnMember) {
  const Members expected{create_member(second_client_)};
  SimulatedNode& client = get_node(second_client_).get_node();
  for (const LookupScope scope : {LookupScope::kAll, LookupScope::kReachable}) {
    network_.pause_node(client);
    network_.run_for(kClientExpiryTimeout);
    ASSERT_EQ(count_keys(make_index_prefix(second_client_)), 0);
    network_.resume_node(client);
    EXPECT_EQ(list_members(second_client_, scope), expected);
    network_.run_for(10s);
  }
}

TEST_F(GroupScenario, ClientWithoutRecordsListsItsMemberThatDepartsDuringTheLookup) {
  const GlobalId pid = create_member(second_client_);
  for (const LookupScope scope : {LookupScope::kAll, LookupScope::kReachable}) {
    for (Duration delay{}; delay < 20ms; delay += 1ms) {
      delete_client_records(second_client_);
      EXPECT_TRUE(start_migration(pid, get_server(0)));
      network_.run_for(delay);
      EXPECT_EQ(list_members(second_client_, scope), Members{pid});
      network_.run_for(1s);
      migrate_process(pid, second_client_);
      network_.run_for(1s);
    }
  }
}

TEST_F(GroupScenario, JoinOnAClientRestoresRecordsWhoseDeletionItHasNotNoticed) {
  Members expected{create_member(second_client_)};
  delete_client_records(second_client_);
  expected.insert(create_member(second_client_));
  EXPECT_EQ(list_members(first_client_), expected);
}

TEST_F(GroupScenario, MemberOnAnExpiredClientIsListedOnceItsMessageArrives) {
  const GlobalId member = create_member(second_client_);
  const GlobalId receiver = create_process(get_server(1));
  for (const bool is_paused : {true, false}) {
    SimulatedNode& client = get_node(second_client_).get_node();
    network_.isolate_node(second_client_);
    if (is_paused) network_.pause_node(client);
    network_.run_for(kClientExpiryTimeout + 30s);
    ASSERT_EQ(count_keys(make_index_prefix(second_client_)), 0);
    if (is_paused) network_.resume_node(client);
    network_.heal_partitions();
    const uint64_t delivery_count = world_.delivery_count;
    ASSERT_TRUE(network_.run_until([&] {
      simulation_.run_process(member, [&](ModelNode& node, ModelProcess& process) {
        node.send_message(process, SignalKind::kMessage, receiver);
      });
      return world_.delivery_count > delivery_count;
    }));
    EXPECT_EQ(list_members(get_server(1)), Members{member});
    simulation_.run_receivers(5s);
  }
}

TEST_F(GroupScenario, OutageOfTheCatalogDelaysNoMessageOfAClient) {
  const GlobalId member = create_member(second_client_);
  const GlobalId receiver = create_process(get_server(1));
  quorum_.start_outage(2 * kAbandonmentTimeout);
  for (uint64_t count = 1; count * 1s < 2 * kAbandonmentTimeout; ++count) {
    send_message(member, receiver);
    network_.run_for(1s);
    ASSERT_EQ(world_.delivery_count, count);
  }
}

TEST_F(GroupScenario, OutageOfTheCatalogExpiresNoClient) {
  const Members expected{create_member(second_client_), create_member(get_server(1))};
  fill_cache();
  quorum_.start_outage(2 * kAbandonmentTimeout);
  EXPECT_EQ(list_members(first_client_), std::nullopt);
  EXPECT_EQ(list_members(first_client_, LookupScope::kReachable), expected);
  network_.run_for(2 * kAbandonmentTimeout - 20s);
  network_.isolate_node(second_client_);
  network_.run_for(1min);
  EXPECT_EQ(list_members(first_client_), std::nullopt);
  network_.heal_partitions();
}

TEST_F(GroupScenario, BurstOfLookupsWaitsForASlowCatalogAndFailsInTimeWithoutIt) {
  constexpr size_t kLookupCount = 100 * ListingQueue::kMaxListingCount;
  quorum_.max_delay = 300ms;
  ModelNode& caller = get_node(first_client_);
  for (const bool has_quorum : {true, false}) {
    if (!has_quorum) quorum_.start_outage(10s);
    const uint64_t request_count = caller.get_tasks().catalog.get_request_count();
    size_t result_count = 0;
    for (size_t index = 0; index < kLookupCount; ++index) {
      caller.get_groups().list_members(
          {index, index}, LookupScope::kAll, [&](const LookupResult& result, const auto&) {
            EXPECT_NE(std::holds_alternative<Failure>(result), has_quorum);
            ++result_count;
          });
    }
    EXPECT_EQ(caller.get_tasks().catalog.get_request_count() - request_count,
              ListingQueue::kMaxListingCount);
    ASSERT_TRUE(network_.run_until([&] { return result_count == kLookupCount; },
                                   has_quorum ? 2min : kFailureReportTimeout));
  }
}

TEST_F(GroupScenario, BurstOfLookupsDoesNotDelayAnotherRequester) {
  constexpr size_t kLookupCount = 100 * ListingQueue::kMaxListingCount;
  constexpr RequesterId kBurstRequester = 1;
  const Members expected{create_member(get_server(0))};
  quorum_.max_delay = 100ms;
  size_t result_count = 0;
  for (size_t index = 0; index < kLookupCount; ++index) {
    get_node(first_client_)
        .get_groups()
        .list_members(
            {index, index}, LookupScope::kAll, [&](const auto&, const auto&) { ++result_count; },
            kBurstRequester);
  }
  EXPECT_EQ(list_members(first_client_), expected);
  EXPECT_LT(result_count, kLookupCount / 10);
  ASSERT_TRUE(network_.run_until([&] { return result_count == kLookupCount; }, 2min));
}

TEST_F(GroupScenario, ConnectedClientNeverExpires) {
  const GlobalId pid = create_member(second_client_);
  for (int minute = 0; minute < 12; ++minute) {
    network_.run_for(1min);
    EXPECT_EQ(list_members(first_client_), Members{pid});
  }
}

TEST_F(GroupScenario, RecordsOfManyGroupsAreAddedAndDeletedDespiteLostRequests) {
  std::vector<GroupId> groups;
  groups.reserve(5 * kMaxGroupsPerTransaction);
  for (uint64_t index = 0; index < 5 * kMaxGroupsPerTransaction; ++index)
    groups.push_back({index, index});
  std::vector<GroupReservation> reservations;
  const auto reserve_groups = [&](NodeId node) {
    bool is_done = false;
    get_node(node).get_groups().get_registration().reserve_groups(
        groups, [&](const ReservationResult& result) {
          is_done = true;
          const auto* reservation = std::get_if<GroupReservation>(&result);
          if (reservation == nullptr) return;
          EXPECT_EQ(count_keys(make_index_prefix(node)), groups.size());
          reservations.push_back(*reservation);
        });
    EXPECT_TRUE(network_.run_until([&] { return is_done; }, 5min));
  };
  quorum_.failure_probability = 0.1;
  for (int round = 0; round < 20; ++round) {
    reserve_groups(get_server(0));
    network_.run_for(SimulatedCatalog::kMaxCommitDelay);
    EXPECT_TRUE(reservations.empty() || count_keys("group/") == groups.size());
    reservations.clear();
    network_.run_for(network_.draw_duration({}, 300ms));
  }
  quorum_.failure_probability = 0;
  reserve_groups(second_client_);
  ASSERT_EQ(reservations.size(), 1);
  network_.stop_node(get_node(second_client_).get_node());
  network_.run_for(15s);
  EXPECT_EQ(count_keys("group/") + count_keys("group-index/"), 0);
}

TEST_F(GroupScenario, GroupWithMoreThanOnePageOfHostsIsListed) {
  const Members expected{create_member(get_server(0)), create_member(second_client_)};
  for (NodeId node = 1; node <= kMaxPageEntryCount; ++node) {
    CatalogTransaction addition;
    append_group_writes(addition, kModelGroup, node, "ended");
    catalog_.commit_transaction(addition);
  }
  EXPECT_EQ(list_members(first_client_), expected);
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
  EXPECT_FALSE(try_join_group(create_process(get_server(3))));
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
  EXPECT_FALSE(try_join_group(create_process(get_server(3))));
  EXPECT_EQ(list_members(first_client_), std::nullopt);
  network_.heal_partitions();
}

TEST_F(GroupScenario, LeaveOverridesAFormerNodesRecord) {
  const GlobalId pid = create_member(second_client_);
  create_member(first_client_);
  fill_cache();
  stall_links_to_servers(second_client_);
  migrate_process(pid, first_client_);
  leave_group(pid);
  EXPECT_EQ(list_members(first_client_).value_or(Members{pid}).count(pid), 0);
}

TEST_F(GroupScenario, LeaveDuringALookupIsReflectedByTheNext) {
  const GlobalId pid = create_member(get_server(0));
  const Members expected{create_member(second_client_)};
  fill_cache();
  network_.stall_link(second_client_, first_client_, 500ms);
  start_lookup(first_client_);
  network_.run_for(50ms);
  migrate_process(pid, first_client_);
  leave_group(pid);
  EXPECT_FALSE(result_);
  EXPECT_NE(finish_lookup(), std::nullopt);
  EXPECT_EQ(list_members(first_client_), expected);
}

TEST_F(GroupScenario, NewServersKnowTheMembersOfUnreachableNodes) {
  for (const NodeId node : {second_client_, get_server(3)}) {
    const GlobalId pid = create_member(node);
    network_.isolate_node(node);
    network_.run_for(10s);
    for (int count = 0; count < 16; ++count) {
      simulation_.add_server();
      network_.isolate_node(node);
    }
    network_.run_for(15s);
    EXPECT_EQ(list_members(first_client_), std::nullopt);
    network_.heal_partitions();
    network_.run_for(20s);
    EXPECT_EQ(list_members(first_client_), Members{pid});
    leave_group(pid);
  }
}

TEST_F(GroupScenario, JoinOnAServerThatReachesOnlyAClientIsRefused) {
  const NodeId server = get_server(3);
  for (const NodeId node : {get_server(0), get_server(1), get_server(2), first_client_})
    network_.partition_pair(server, node);
  network_.run_for(10s);
  EXPECT_FALSE(try_join_group(create_process(server)));
  network_.heal_partitions();
}

TEST_F(GroupScenario, JoinOnAnIsolatedNodeIsRefused) {
  for (const NodeId node : {get_server(3), second_client_}) {
    for (const Duration delay : {0s, 10s}) {
      network_.isolate_node(node);
      network_.run_for(delay);
      const GlobalId pid = create_process(node);
      const Instant start_time = network_.get_now();
      EXPECT_FALSE(try_join_group(pid));
      EXPECT_LT(network_.get_now() - start_time, 5s);
      EXPECT_FALSE(try_join_group(pid));
      network_.heal_partitions();
      network_.run_for(20s);
      EXPECT_EQ(list_members(first_client_), Members());
      join_group(pid);
      EXPECT_EQ(list_members(first_client_), Members{pid});
      leave_group(pid);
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

TEST_F(GroupScenario, EvenSplitRefusesJoinsAndLookups) {
  for (const NodeId client : {first_client_, second_client_}) network_.isolate_node(client);
  for (size_t index = 0; index < 4; ++index)
    network_.partition_pair(get_server(index / 2), get_server(2 + index % 2));
  network_.run_for(10s);
  EXPECT_FALSE(try_join_group(create_process(get_server(0))));
  EXPECT_EQ(list_members(get_server(3)), std::nullopt);
  network_.heal_partitions();
}

TEST_F(GroupScenario, NewServersAndARestartDoNotDelayTheExpiryOfAClient) {
  create_member(second_client_);
  network_.crash_node(get_node(second_client_).get_node());
  network_.run_for(150s);
  for (int count = 0; count < 16; ++count) simulation_.add_server();
  restart_server(get_server(0));
  network_.run_for(kAbandonmentTimeout - 165s);
  EXPECT_EQ(list_members(first_client_), std::nullopt);
  network_.run_for(kClientExpiryTimeout - kAbandonmentTimeout + 15s);
  EXPECT_EQ(list_members(first_client_), Members());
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

TEST_F(GroupScenario, LeaveOnAClientOverridesAFormerNodesRecord) {
  const GlobalId pid = create_member(second_client_);
  fill_cache();
  for (const NodeId client : {first_client_, second_client_}) stall_links_to_servers(client);
  migrate_process(pid, first_client_);
  leave_group(pid);
  EXPECT_EQ(list_members(get_server(0)), Members());
}

TEST_F(GroupScenario, LeaveAfterSeveralMigrationsTakesEffectAtOnce) {
  const NodeId destination = simulation_.add_client();
  const GlobalId pid = create_member(second_client_);
  fill_cache();
  stall_links_to_servers(second_client_);
  migrate_process(pid, first_client_);
  migrate_process(pid, destination);
  ASSERT_EQ(world_.last_nodes.at(pid), destination);
  leave_group(pid);
  EXPECT_EQ(list_members(get_server(0)), Members());
}

TEST_F(GroupScenario, DrainWaitsUntilAMemberHasStartedAtItsDestination) {
  const GlobalId pid = create_member(get_server(0));
  prepare_member_migration(pid, second_client_);
  network_.pause_node(get_node(second_client_).get_node());
  bool has_stopped = false;
  simulation_.drain_and_stop_node(get_node(get_server(0)), [&] { has_stopped = true; });
  network_.run_for(10s);
  EXPECT_FALSE(has_stopped);
  network_.resume_node(get_node(second_client_).get_node());
  ASSERT_TRUE(network_.run_until([&] { return has_stopped; }));
  EXPECT_EQ(count_keys(make_index_prefix(get_server(0))), 0);
  EXPECT_EQ(list_members(first_client_), Members{pid});
}

// The former node has not yet deleted its record, which fails complete lookups until it expires.
TEST_F(GroupScenario, LeaveCompletesIfTheFormerNodeCrashesWhileItIsRecorded) {
  const GlobalId pid = create_member(second_client_);
  fill_cache();
  stall_links_to_servers(second_client_);
  migrate_process(pid, first_client_);
  network_.crash_node(get_node(second_client_).get_node());
  leave_group(pid);
  EXPECT_EQ(list_members(get_server(0)).value_or(Members()), Members());
  EXPECT_EQ(list_members(get_server(0), LookupScope::kReachable), Members());
  network_.run_for(kClientExpiryTimeout);
  EXPECT_EQ(list_members(get_server(0)), Members());
}

TEST_F(GroupScenario, LeaveCompletesIfTheFormerNodeCrashes) {
  const GlobalId pid = create_member(second_client_);
  fill_cache();
  stall_links_to_servers(second_client_);
  migrate_process(pid, first_client_);
  network_.run_for(200ms);
  network_.crash_node(get_node(second_client_).get_node());
  leave_group(pid);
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
  leave_group(pid);
  network_.heal_partitions();
  network_.run_for(5s);
  EXPECT_EQ(list_members(first_client_), Members());
}

TEST_F(GroupScenario, IsolatedClientGetsNoResult) {
  create_member(get_server(0));
  network_.isolate_node(first_client_);
  const Instant start = network_.get_now();
  EXPECT_EQ(list_members(first_client_), std::nullopt);
  EXPECT_LT(network_.get_now() - start, kFailureReportTimeout);
  network_.run_for(30s);
  EXPECT_EQ(list_members(first_client_), std::nullopt);
  network_.heal_partitions();
}

}  // namespace
}  // namespace alate
