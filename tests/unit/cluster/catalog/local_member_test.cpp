#include "cluster/catalog/local_member.h"

#include <gtest/gtest.h>

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr StoreId kSelf = 1;
constexpr StoreId kPeer = 2;
constexpr ClusterId kCluster = 77;
constexpr MemberKey kOwnKey = 11;
constexpr MemberRun kLastRun{.start_count = 3, .run_id = 300, .progress = 5};
constexpr LogState kOwnLog{.term = 4, .position = {4, 50}};

class LocalMemberTest : public testing::Test {
 protected:
  void start_member(const SupervisorState& state, std::vector<std::string> join_addresses = {}) {
    member_ =
        std::make_unique<LocalMember>(LocalMemberOptions{"a", "a:1", std::move(join_addresses),
                                                         [this] { return ++random_count_; }},
                                      state, now_);
    advance_time();
  }
  void advance_time(Duration delay = {}) {
    if (member_->should_read_log(now_)) member_->handle_log_read(kOwnLog, {}, now_);
    member_->update_state(now_ += delay);
    member_->handle_state_saved(member_->get_state());
  }
  void receive_status(const SupervisorStatus& status, const std::string& address = "") {
    member_->handle_peer_status(status, address, now_);
    advance_time();
  }
  /// `peer` with the answer of a stopped etcd whose log is `log`.
  SupervisorStatus make_answer(StoreId store_id, const LogState& log = kOwnLog) const {
    SupervisorStatus status = peer_;
    status.identity.store_id = store_id;
    status.restart = {.log = log, .stop_answers = {{kSelf, member_->make_status().session_id}}};
    return status;
  }
  /// Starts `voter_`, which hears from the other members. They are no longer live afterwards.
  void start_answered_member() {
    start_member(voter_);
    for (const CatalogMember& member : voter_.member.member_list.members) {
      SupervisorStatus status = make_answer(member.store_id);
      status.health = {};
      status.runs = {};
      status.member_list = voter_.member.member_list;
      receive_status(status);
      member_->handle_peer_disconnected(member.store_id);
    }
  }
  void make_peer_leader() {
    peer_.health = {.is_ready = true, .is_serving = true, .is_leader = true};
  }
  MemberPhase get_phase() const { return member_->make_status().phase; }
  ClusterId get_cluster_id() const { return member_->get_state().identity.cluster_id; }

  const MemberList three_voters_{4, {{1, kSelf, kOwnKey}, {2, kPeer, 22}, {3, 3, 33}}};
  SupervisorState voter_{
      {kSelf, kCluster},
      {.key = kOwnKey, .has_log = true, .runs = {kLastRun}, .member_list = three_voters_}};
  SupervisorStatus peer_{.identity = {kPeer, kCluster},
                         .key = 22,
                         .phase = MemberPhase::kRunning,
                         .runs = {{1, 100}},
                         .member_list = three_voters_,
                         .records = {{kSelf, {.last_run = kLastRun}}}};
  std::unique_ptr<LocalMember> member_;
  Instant now_;
  uint64_t random_count_ = 1000;
};

TEST(OldDiskTest, ComparesRunsAndProgress) {
  const std::vector<MemberRun> runs = {{2, 200, 9}, {3, 300, 5}};
  for (const MemberRun& known : {MemberRun{3, 300, 5}, {3, 300, 4}, {2, 200, 9}, {1, 100, 50}})
    EXPECT_FALSE(is_old_disk(runs, known));
  for (const MemberRun& unknown : {MemberRun{3, 300, 6}, {2, 200, 10}, {3, 301, 0}, {4, 400, 0}})
    EXPECT_TRUE(is_old_disk(runs, unknown));
  EXPECT_TRUE(is_old_disk({}, {1, 100}));
}

TEST_F(LocalMemberTest, OnlyTheFirstAddressBootstrapsAndOnlyAfterAllAnswers) {
  for (const bool is_first : {true, false}) {
    start_member({{kSelf}}, {is_first ? "a:1" : "b:1", is_first ? "b:1" : "a:1"});
    receive_status(member_->make_status(), "a:1");
    advance_time(1h);
    EXPECT_EQ(get_cluster_id(), 0);
    receive_status({{kPeer}}, "b:1");
    EXPECT_EQ(member_->should_run_etcd(), is_first);
  }
}

TEST_F(LocalMemberTest, VoterWithoutAQuorumIsSettledOnlyOnceItsRunIsSaved) {
  start_answered_member();
  member_->update_state(now_ += 1s);
  EXPECT_FALSE(member_->is_settled(member_->make_status(), now_));
  member_->handle_state_saved(member_->get_state());
  EXPECT_TRUE(member_->is_settled(member_->make_status(), now_));
}

TEST_F(LocalMemberTest, OwnStallIsNotTakenForALossOfTheQuorum) {
  start_member(voter_);
  make_peer_leader();
  receive_status(peer_);
  advance_time(3s);
  EXPECT_FALSE(member_->is_settled(member_->make_status(), now_));
  advance_time(4s);
  EXPECT_TRUE(member_->is_settled(member_->make_status(), now_));
}

TEST_F(LocalMemberTest, RemovedStoreOfTheSecondMachineIsListedUntilItRejoinsOrIsDecommissioned) {
  const MemberList only_voter{4, {{1, kSelf, kOwnKey}}};
  const MemberList with_learner{4, {{1, kSelf, kOwnKey}, {2, kPeer, 22, /*is_learner=*/true}}};
  voter_.member.member_list = with_learner;
  voter_.member.records[kPeer].machine = "b";
  start_answered_member();
  advance_time(1s);
  member_->handle_verification(true);
  const auto observe_members = [&](const MemberList& list) {
    member_->handle_etcd_health({.is_ready = true, .is_serving = true, .is_leader = true}, 1, list,
                                now_);
    return member_->make_status().member_list.removed_store_id;
  };
  EXPECT_EQ(observe_members(only_voter), kPeer);
  EXPECT_EQ(observe_members(only_voter), kPeer);
  EXPECT_EQ(observe_members(with_learner), 0);
  EXPECT_EQ(observe_members(only_voter), kPeer);
  member_->forget_address(kPeer);
  EXPECT_EQ(observe_members(only_voter), 0);
}

TEST_F(LocalMemberTest, EmptyFirstAddressAdoptsTheClusterOfAPeer) {
  start_member({{9}}, {"a:1", "b:1"});
  receive_status(member_->make_status(), "a:1");
  receive_status(peer_, "b:1");
  EXPECT_EQ(get_cluster_id(), kCluster);
  EXPECT_EQ(get_phase(), MemberPhase::kSpare);
}

TEST_F(LocalMemberTest, EmptyStoreThatListsOnlyItselfWaitsForMembersToDialIt) {
  start_member({{9}}, {"a:1"});
  receive_status(member_->make_status(), "a:1");
  advance_time(2s);
  receive_status(peer_);
  EXPECT_EQ(get_cluster_id(), kCluster);
}

TEST_F(LocalMemberTest, EmptyStoreThatJoinsAnotherClusterIgnoresAPeerThatDialsIt) {
  start_member({{9}}, {"z:1"});
  advance_time(1h);
  receive_status(peer_);
  EXPECT_EQ(get_cluster_id(), 0);
}

TEST_F(LocalMemberTest, FollowerJoinsALaterRecoveryOfItsCluster) {
  start_member({{.store_id = 9, .previous_cluster_id = kCluster, .earlier_cluster_ids = {70}}});
  receive_status({{kPeer, kCluster, 70}});
  EXPECT_EQ(get_cluster_id(), 0);
  receive_status({{kPeer, 79, 78, {70, kCluster}}});
  EXPECT_EQ(get_cluster_id(), 79);
}

TEST_F(LocalMemberTest, RestartedMemberRunsOnlyAfterEveryMemberHasAnswered) {
  voter_.member.member_list.members.push_back({4, 4, 44, /*is_learner=*/true});
  voter_.member.stop_digest = 1;
  peer_.member_list = voter_.member.member_list;
  start_member(voter_);
  advance_time(1h);
  receive_status(make_answer(kPeer));
  receive_status(make_answer(3, {.term = 9, .position = {4, 40}}));
  EXPECT_FALSE(member_->should_run_etcd());
  EXPECT_EQ(member_->list_awaited_stores(), std::set<StoreId>{4});
  receive_status(make_answer(4));
  EXPECT_TRUE(member_->should_run_etcd());
  EXPECT_EQ(member_->get_log_repair().min_term, 9);
}

TEST_F(LocalMemberTest, OnlyMemberWaitsUntilEachJoinAddressHasAnsweredOrIsWaived) {
  voter_.member.member_list = {3, {{1, kSelf, kOwnKey}}};
  start_member(voter_, {"a:1", "b:1", "c:1"});
  advance_time(2s);
  EXPECT_FALSE(member_->is_settled(member_->make_status(), now_));
  advance_time(1h);
  EXPECT_TRUE(member_->is_settled(member_->make_status(), now_));
  EXPECT_EQ(member_->list_awaited_stores().size(), 2);
  receive_status({{kPeer}}, "b:1");
  EXPECT_FALSE(member_->should_run_etcd());
  const std::set<StoreId> awaited_stores = member_->list_awaited_stores();
  ASSERT_EQ(awaited_stores.size(), 1);
  EXPECT_EQ(member_->find_awaited_address(*awaited_stores.begin()), "c:1");
  member_->set_waived_stores(awaited_stores);
  advance_time();
  EXPECT_TRUE(member_->should_run_etcd());
}

TEST_F(LocalMemberTest, NewerListFromAJoinAddressReplacesTheOtherAddresses) {
  voter_.member.member_list = {3, {{1, kSelf, kOwnKey}}};
  start_member(voter_, {"b:1", "z:1"});
  advance_time(1h);
  receive_status(make_answer(kPeer), "b:1");
  EXPECT_EQ(member_->list_awaited_stores(), std::set<StoreId>{3});
  receive_status(make_answer(3));
  EXPECT_TRUE(member_->should_run_etcd());
}

TEST_F(LocalMemberTest, RestartedMemberWaitsForTheMembersOfTheNewestList) {
  start_member(voter_);
  peer_.member_list = {4, {{1, kSelf, kOwnKey}, {2, kPeer, 22}, {5, 5, 55}}, 0, /*log_index=*/45};
  receive_status(make_answer(kPeer));
  EXPECT_EQ(member_->list_awaited_stores(), std::set<StoreId>{5});
}

TEST_F(LocalMemberTest, MemberThatIsBehindReplicatesOnlyWithTheNewestLog) {
  start_member(voter_);
  advance_time(1s);
  receive_status(make_answer(kPeer));
  receive_status(make_answer(3, {.term = 4, .position = {4, 51}}));
  EXPECT_TRUE(member_->may_replicate_with(3));
  EXPECT_FALSE(member_->may_replicate_with(kPeer));
  member_->handle_etcd_health({.is_ready = true, .term = 4}, 51, {}, now_);
  advance_time();
  EXPECT_TRUE(member_->may_replicate_with(kPeer));
}

TEST_F(LocalMemberTest, WaiverNeedsAMajorityAndIsRecorded) {
  start_member(voter_);
  member_->set_waived_stores({kPeer, 3});
  advance_time(1s);
  EXPECT_FALSE(member_->should_run_etcd());

  start_member(voter_);
  member_->set_waived_stores({3});
  advance_time(1s);
  EXPECT_FALSE(member_->should_run_etcd());
  receive_status(make_answer(kPeer));
  EXPECT_TRUE(member_->should_run_etcd());
  EXPECT_EQ(member_->get_saved_state().member.waived_keys, std::set<MemberKey>{33});
}

TEST_F(LocalMemberTest, LearnerIsPromotedOnlyOnceAMajorityHasSavedIt) {
  voter_.member.member_list.members.push_back({4, 4, 44, /*is_learner=*/true});
  start_member(voter_);
  peer_.member_list = voter_.member.member_list;
  receive_status(peer_);
  EXPECT_FALSE(member_->may_promote_learner(44));
  peer_.is_member_list_saved = true;
  receive_status(peer_);
  EXPECT_TRUE(member_->may_promote_learner(44));
}

TEST_F(LocalMemberTest, CrashedMemberServesOnlyAfterItsRecordsAreVerified) {
  for (const bool is_intact : {true, false}) {
    const EtcdHealth serving{.is_ready = true, .is_serving = true};
    start_answered_member();
    advance_time(1s);
    member_->handle_etcd_health(serving, 1, {}, now_);
    EXPECT_FALSE(member_->make_status().health.is_serving);
    member_->handle_verification(is_intact);
    member_->handle_etcd_health(serving, 1, {}, now_);
    advance_time(1h);
    EXPECT_EQ(member_->make_status().health.is_serving, is_intact);
    EXPECT_EQ(get_phase(), is_intact ? MemberPhase::kRunning : MemberPhase::kRetired);
  }
}

TEST_F(LocalMemberTest, FollowerOfARecoveryJoinsNoOtherCluster) {
  start_member({{.store_id = 9, .previous_cluster_id = kCluster}});
  receive_status(peer_);
  EXPECT_EQ(get_cluster_id(), 0);
  receive_status({{kPeer, 78, kCluster}});
  EXPECT_EQ(get_cluster_id(), 78);
}

TEST_F(LocalMemberTest, PeerOfAnotherClusterIsIgnored) {
  start_answered_member();
  make_peer_leader();
  peer_.identity.cluster_id = 78;
  peer_.member_list.members.clear();
  receive_status(peer_);
  advance_time(1s);
  EXPECT_TRUE(member_->should_run_etcd());
  EXPECT_FALSE(member_->may_replicate_with(kPeer));
}

TEST_F(LocalMemberTest, RunsAreDurableOnBothSidesBeforeReplication) {
  start_answered_member();
  member_->update_state(now_ += 1s);
  EXPECT_FALSE(member_->should_run_etcd());
  EXPECT_EQ(member_->make_status().runs.back(), kLastRun);
  advance_time();
  EXPECT_TRUE(member_->should_run_etcd());
  member_->handle_peer_status(peer_, "", now_);
  EXPECT_FALSE(member_->may_replicate_with(kPeer));
  advance_time();
  EXPECT_TRUE(member_->may_replicate_with(kPeer));
}

TEST_F(LocalMemberTest, CleanStopResumesBesideAQuorumOnlyAfterACommitAndUnlessItWasWaived) {
  make_peer_leader();
  voter_.member.stop_digest = 1;
  for (const bool was_waived : {false, true}) {
    start_member(voter_);
    receive_status(peer_);
    EXPECT_EQ(get_phase(), MemberPhase::kWaiting);
    peer_.restart.commit_answers[kSelf] = member_->make_status().session_id;
    if (was_waived) peer_.waived_keys = {kOwnKey};
    receive_status(peer_);
    EXPECT_EQ(get_phase(), was_waived ? MemberPhase::kRetired : MemberPhase::kRunning);
  }
}

TEST_F(LocalMemberTest, CrashedMemberThatStartedAloneRetiresWhenItMeetsAQuorum) {
  voter_.member.member_list.members.resize(1);
  start_member(voter_);
  advance_time(1s);
  make_peer_leader();
  receive_status(peer_);
  EXPECT_EQ(get_phase(), MemberPhase::kRetired);
}

TEST_F(LocalMemberTest, RetiredMemberKeepsItsFilesAndResumesIfTheQuorumIsLost) {
  start_answered_member();
  make_peer_leader();
  receive_status(peer_);
  EXPECT_EQ(get_phase(), MemberPhase::kRetired);
  EXPECT_FALSE(member_->should_delete_etcd_files());
  peer_.health = {};
  advance_time(1s);
  receive_status(peer_);
  EXPECT_TRUE(member_->should_run_etcd());
  EXPECT_EQ(member_->make_status().key, kOwnKey);
}

TEST_F(LocalMemberTest, OldDiskStaysRetiredAcrossRestartsAndRejoinsUnderANewKey) {
  start_member(voter_);
  peer_.records[kSelf].last_run = {8, 800};
  receive_status(peer_);
  start_member(SupervisorState(member_->get_saved_state()));
  advance_time(1h);
  EXPECT_EQ(get_phase(), MemberPhase::kRetired);

  make_peer_leader();
  peer_.member_list.members.erase(peer_.member_list.members.begin());
  receive_status(peer_);
  EXPECT_FALSE(member_->should_delete_etcd_files());
  peer_.settled_tokens = {member_->make_status().get_token()};
  receive_status(peer_);
  EXPECT_TRUE(member_->should_delete_etcd_files());
  const MemberKey new_key = member_->make_status().key;
  EXPECT_NE(new_key, kOwnKey);
  peer_.member_list.members.push_back({4, kSelf, new_key, /*is_learner=*/true});
  receive_status(peer_);
  receive_status(peer_);
  EXPECT_TRUE(member_->should_run_etcd());
  EXPECT_FALSE(member_->get_state().member.has_log);
}

TEST_F(LocalMemberTest, PeerWithAnOldDiskIsNeitherFollowedNorReplicatedWith) {
  voter_.member.records[kPeer].last_run = {2, 200};
  start_answered_member();
  advance_time(1s);
  make_peer_leader();
  peer_.member_list = {99, {{2, kPeer, 22}}};
  receive_status(peer_);
  EXPECT_TRUE(member_->should_run_etcd());
  EXPECT_FALSE(member_->may_replicate_with(kPeer));
  EXPECT_EQ(member_->make_status().records.at(kPeer).last_run.run_id, 200);
}

TEST_F(LocalMemberTest, LeaderOfAnEarlierTermCannotRemoveTheMember) {
  start_member(voter_);
  make_peer_leader();
  peer_.member_list = {3, {{2, kPeer, 22}}};
  receive_status(peer_);
  EXPECT_EQ(member_->get_state().member.key, kOwnKey);
}

}  // namespace
}  // namespace alate
