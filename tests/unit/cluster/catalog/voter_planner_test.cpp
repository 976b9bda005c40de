#include "cluster/catalog/voter_planner.h"

#include <gtest/gtest.h>

namespace alate {
namespace {

using namespace std::chrono_literals;
using Kind = MemberChange::Kind;

/// A store's id is its letter, and its machine is that letter in lower case.
class VoterPlannerTest : public testing::Test {
 protected:
  VoterPlannerTest() {
    start_stores("a");
    member_list_.members = {{.store_id = 'a', .key = stores_['a'].key}};
    stores_['a'].health.is_serving = true;
  }

  void start_stores(std::string_view labels) {
    for (const char label : labels) {
      stores_[label] = {.identity = {.store_id = static_cast<StoreId>(label)},
                        .machine = {static_cast<char>(std::tolower(label))},
                        .key = ++key_count_};
    }
  }

  /// Applies changes until there is none. Returns them: +learner, ^promoted, -removed, >leader.
  std::string apply_changes(Duration delay = {}) {
    now_ += delay;
    for (std::string changes; changes.size() < 100;) {
      std::map<StoreId, SupervisorStatus> peers = stores_;
      SupervisorStatus leader = peers.extract(leader_).mapped();
      leader.member_list = member_list_;
      leader.records = records_;
      const MemberChange change = planner_.plan_change(leader, peers, decommissioned_, now_);
      if (change.kind == Kind::kNone) return changes;
      if (change.kind == Kind::kWait) return changes + "...";
      changes += {apply_change(change), static_cast<char>(change.member.store_id)};
    }
    return "the changes do not end";
  }

  std::map<StoreId, SupervisorStatus> stores_;
  std::set<StoreId> decommissioned_;
  std::set<StoreId> slow_learners_;

 private:
  char apply_change(const MemberChange& change) {
    const StoreId store_id = change.member.store_id;
    std::vector<CatalogMember>& members = member_list_.members;
    switch (change.kind) {
      case Kind::kAddLearner:
        EXPECT_EQ(members.size(), member_list_.count_voters());
        members.push_back(change.member);
        records_[store_id].machine = stores_.at(store_id).machine;
        stores_.at(store_id).phase = MemberPhase::kRunning;
        stores_.at(store_id).health.is_ready = !slow_learners_.contains(store_id);
        return '+';
      case Kind::kPromote:
        std::ranges::find(members, change.member)->is_learner = false;
        stores_.at(store_id).health.is_serving = true;
        return '^';
      case Kind::kRemove:
        EXPECT_NE(store_id, leader_);
        std::erase(members, change.member);
        if (const auto store = stores_.find(store_id); store != stores_.end()) {
          store->second.key = ++key_count_;
          store->second.phase = MemberPhase::kSpare;
          store->second.health = {};
        }
        return '-';
      default:
        leader_ = store_id;
        ++member_list_.term;
        return '>';
    }
  }

  VoterPlanner planner_;
  MemberList member_list_;
  PeerRecords records_{{'a', {.machine = "a"}}};
  StoreId leader_ = 'a';
  MemberKey key_count_ = 0;
  Instant now_ = Instant(1h);
};

TEST_F(VoterPlannerTest, GrowsToOneThreeAndFiveVoters) {
  for (const auto& [label, expected] : std::map<std::string, std::string>{
           {"b", "+b"}, {"c", "^b+c^c"}, {"d", ""}, {"e", "+d^d+e^e"}, {"f", ""}}) {
    start_stores(label);
    EXPECT_EQ(apply_changes(), expected);
  }
}

TEST_F(VoterPlannerTest, VotersShareAMachineOnlyUntilThereAreThree) {
  start_stores("Ab");
  EXPECT_EQ(apply_changes(), "+A^A+b^b");
  start_stores("B");
  EXPECT_EQ(apply_changes(), "");
  start_stores("c");
  EXPECT_EQ(apply_changes(), "+c^c-A");
}

TEST_F(VoterPlannerTest, LostVotersAreReplacedAfterADelay) {
  start_stores("bcdefg");
  apply_changes();
  stores_.erase('b');
  stores_.erase('c');
  EXPECT_EQ(apply_changes(kVoterReplacementDelay - 1s), "");
  EXPECT_EQ(apply_changes(1s), "+f^f-c+g^g-b");
}

TEST_F(VoterPlannerTest, LostVoterWithoutASpareIsKept) {
  start_stores("bc");
  apply_changes();
  stores_.erase('b');
  EXPECT_EQ(apply_changes(24h), "");
}

TEST_F(VoterPlannerTest, MachineWithAnEmptyDiskReplacesItsFormerStoreAtOnce) {
  start_stores("bc");
  apply_changes();
  stores_.erase('b');
  start_stores("B");
  EXPECT_EQ(apply_changes(), "+B^B-b");
}

TEST_F(VoterPlannerTest, RetiredVoterIsRemovedAndRejoinsAsALearner) {
  start_stores("bc");
  apply_changes();
  stores_['b'].phase = MemberPhase::kRetired;
  EXPECT_EQ(apply_changes(), "-b+b^b");
}

TEST_F(VoterPlannerTest, LearnerThatDoesNotCatchUpMakesRoom) {
  start_stores("bcd");
  slow_learners_ = {'b'};
  EXPECT_EQ(apply_changes(), "+b...");
  EXPECT_EQ(apply_changes(10min), "-b+c^c+d^d");
}

TEST_F(VoterPlannerTest, LearnerThatIsCatchingUpOutlastsABriefSilence) {
  start_stores("bcd");
  slow_learners_ = {'b'};
  EXPECT_EQ(apply_changes(), "+b...");
  stores_.erase('b');
  EXPECT_EQ(apply_changes(3s), "...");
  EXPECT_EQ(apply_changes(kVoterReplacementDelay), "-b+c^c+d^d");
}

TEST_F(VoterPlannerTest, DrainMovesLeadershipAndKeepsTheVote) {
  start_stores("bcd");
  apply_changes();
  stores_['a'].is_draining = stores_['b'].is_draining = true;
  EXPECT_EQ(apply_changes(), ">c");
  stores_['c'].is_draining = true;
  EXPECT_EQ(apply_changes(), "");
}

TEST_F(VoterPlannerTest, OnlyVoterChangesRolesWithItsLearnerToDrain) {
  start_stores("b");
  apply_changes();
  stores_['a'].is_draining = true;
  EXPECT_EQ(apply_changes(), "^b>b-a+a");
}

TEST_F(VoterPlannerTest, DrainedMachineWithTwoStoresHandsOverToTheOtherMachine) {
  start_stores("Ab");
  apply_changes();
  stores_['a'].is_draining = stores_['A'].is_draining = true;
  EXPECT_EQ(apply_changes(), "-A>b-a+a");
}

TEST_F(VoterPlannerTest, StoreCountsOnlyOnceANodeHasJoined) {
  start_stores("bc");
  stores_['c'].is_joining = true;
  EXPECT_EQ(apply_changes(), "+b");
  stores_['c'].is_joining = false;
  EXPECT_EQ(apply_changes(), "^b+c^c");
}

TEST_F(VoterPlannerTest, SpareIsPreferredToAStoreWithAFullDisk) {
  start_stores("bcd");
  apply_changes();
  stores_['b'].phase = MemberPhase::kRetired;
  stores_['b'].is_disk_full = true;
  EXPECT_EQ(apply_changes(), "-b+d^d");
}

TEST_F(VoterPlannerTest, LostVoterLeavesBeforeADecommissionedOneThatTheQuorumNeeds) {
  start_stores("bc");
  apply_changes();
  stores_.erase('c');
  decommissioned_ = {'b'};
  EXPECT_EQ(apply_changes(), "-c-b");
}

TEST_F(VoterPlannerTest, DecommissioningLowersTheTarget) {
  start_stores("bcde");
  apply_changes();
  decommissioned_ = {'a'};
  EXPECT_EQ(apply_changes(), ">b-a-e");
  decommissioned_ = {'a', 'd', 'e'};
  EXPECT_EQ(apply_changes(), "-d");
  EXPECT_EQ(apply_changes(kVoterReplacementDelay), "-c+c");
  decommissioned_ = {'a', 'b', 'c', 'd', 'e'};
  EXPECT_EQ(apply_changes(), "-c");
}

}  // namespace
}  // namespace alate
