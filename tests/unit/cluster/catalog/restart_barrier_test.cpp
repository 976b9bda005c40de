// Runs LocalMember and VoterPlanner over a model of etcd, under crashes, partitions, drains and
// rollbacks of whole disks. Each index of the log is a write-once register.
#include <gtest/gtest.h>

#include <memory>
#include <random>
#include <sstream>

#include "cluster/catalog/local_member.h"
#include "cluster/catalog/voter_planner.h"
#include "unit/cluster/catalog/model_etcd.h"

namespace alate {
namespace {

using namespace std::chrono_literals;
using ChangeKind = MemberChange::Kind;

using Link = std::pair<size_t, size_t>;

struct Disk {
  SupervisorState state;
  ModelLog log;
};

struct Store {
  Disk disk;
  std::optional<Disk> snapshot;
  std::unique_ptr<LocalMember> member;  // Null while the machine is down.
  VoterPlanner planner;
  std::optional<ModelEtcd> etcd;
  std::set<size_t> tunnels;  // Open connections are not authorized again.
  uint64_t sequence = 0;
  bool is_draining = false;
  RestartStatus::Sessions pending_sessions;
  ModelEntry pending_entry;  // Proposed for `pending_sessions`.
};

class ModelCluster {
 public:
  ModelCluster(uint64_t seed, size_t store_count) : random_(seed), stores_(store_count) {
    for (size_t index = 0; index < store_count; ++index)
      stores_[index].disk.state.identity.store_id = index + 1;
    start_store(0);
  }

  void run_steps(size_t step_count, bool has_faults) {
    for (; step_count > 0 && !testing::Test::HasFailure(); --step_count) {
      if (has_faults && draw_below(fault_interval_) == 0) inject_fault();
      run_step(draw_below(stores_.size()), draw_below(stores_.size()));
    }
  }

  /// Returns whether the cluster confirms another write once all machines run.
  bool recover_from_faults() {
    blocked_links_.clear();
    stalled_tunnels_.clear();
    slow_store_ = SIZE_MAX;
    for (size_t index = 0; index < stores_.size(); ++index) {
      stores_[index].is_draining = false;
      start_store(index);
    }
    const uint64_t first_value = value_count_;
    for (int round = 0; round < 100; ++round) {
      run_steps(500, /*has_faults=*/false);
      if (!registers_.empty() && registers_.back().value > first_value) return true;
    }
    return false;
  }

  size_t get_rollback_count() const { return rollback_count_; }
  /// Fewer than three voters have no majority without the one that was rolled back, so they may
  /// need the operator.
  bool has_lost_voter_majority() const {
    const auto needs_faulty_voter = [this](const MemberList& list) {
      return list.count_voters() < 3 &&
             std::ranges::any_of(list.members, [this](const auto& member) {
               return member.store_id == faulty_index_ + 1 && !member.is_learner;
             });
    };
    return rollback_count_ > 0 && std::ranges::any_of(stores_, [&](const Store& store) {
             const ModelEtcd etcd = store.etcd.value_or(ModelEtcd(0, store.disk.log));
             return needs_faulty_voter({.members = etcd.get_members()}) ||
                    needs_faulty_voter(store.disk.state.member.member_list);
           });
  }

  std::string describe_stores() const {
    std::ostringstream text;
    for (const Store& store : stores_) {
      const SupervisorStatus status = store.member->make_status();
      const ModelLog& log = store.etcd ? store.etcd->get_log() : store.disk.log;
      const auto write_members = [&text](const std::vector<CatalogMember>& members) {
        for (const CatalogMember& member : members)
          text << ' ' << member.store_id << ':' << member.key % 100
               << (member.is_learner ? "L" : "");
      };
      text << "\nstore " << status.identity.store_id << ':' << status.key % 100 << " phase "
           << static_cast<int>(status.phase) << " damaged " << store.disk.state.member.is_damaged
           << " behind " << status.restart.needs_answers << " awaits "
           << status.restart.awaited_stores.size() << " term " << log.term << " log "
           << log.get_last_position().term << '/' << log.entries.size() << " commit "
           << log.commit_count << " list " << status.member_list.term << '/'
           << status.member_list.log_index;
      write_members(status.member_list.members);
      text << " etcd";
      write_members(ModelEtcd(0, log).get_members());
    }
    return text.str();
  }

 private:
  size_t draw_below(size_t limit) { return random_() % limit; }
  MemberKey get_key(const Store& store) const { return store.member->get_state().member.key; }

  void start_store(size_t index) {
    Store& store = stores_[index];
    if (store.member) return;
    const std::string label = std::to_string(index);
    LocalMemberOptions options{label, label, {}, [this] { return random_() | 1; }};
    if (index != 0) options.join_addresses = {"0"};
    options.may_have_unlisted_members = true;
    store.member = std::make_unique<LocalMember>(options, store.disk.state, now_);
    store.planner = {};
  }

  void stop_etcd(size_t index) {
    Store& store = stores_[index];
    if (!store.etcd) return;
    store.disk.log = store.etcd->get_synced_log();
    store.etcd.reset();
    store.tunnels.clear();
    store.pending_sessions.clear();
    for (Store& other : stores_) other.tunnels.erase(index);
  }

  void stop_store(size_t index, bool is_clean) {
    Store& store = stores_[index];
    if (!store.member) return;
    const bool was_healthy = store.etcd && store.member->is_trusted();
    stop_etcd(index);
    if (is_clean && was_healthy) {
      store.member->handle_clean_stop(1);
      store.disk.state = store.member->get_state();
    }
    store.member.reset();
  }

  void take_snapshot() {
    Store& store = stores_[faulty_index_];
    // An empty directory is no rollback.
    if (store.disk.state.member.member_list.members.empty()) return;
    store.snapshot = {store.disk.state, store.etcd ? store.etcd->get_synced_log() : store.disk.log};
  }

  void roll_back_disk() {
    Store& store = stores_[faulty_index_];
    if (!store.snapshot || !has_rollbacks_) return;
    stop_store(faulty_index_, /*is_clean=*/draw_below(8) != 0);
    // Peers recognize most rollbacks of the supervisor's files, but none of etcd's alone.
    const LocalMemberState& old_member = store.snapshot->state.member;
    if (draw_below(16) == 0 || old_member.key != store.disk.state.member.key ||
        !old_member.has_log ||
        old_member.member_list.members != store.disk.state.member.member_list.members)
      store.disk.state = store.snapshot->state;
    store.disk.log = store.snapshot->log;
    ++rollback_count_;
    start_store(faulty_index_);
    store.snapshot.reset();
  }

  /// Selects a random set of pairs of stores, or all pairs that a random cut separates.
  std::set<Link> draw_links() {
    const uint64_t side_bits = random_();
    const bool is_cut = draw_below(2) == 0;
    std::set<Link> links;
    for (size_t first = 0; first < stores_.size(); ++first) {
      for (size_t second = first + 1; second < stores_.size(); ++second) {
        if (is_cut ? (side_bits >> first ^ side_bits >> second) % 2 != 0 : draw_below(2) == 0)
          links.insert({first, second});
      }
    }
    return links;
  }

  void inject_fault() {
    const size_t index = draw_below(stores_.size());
    const bool is_clean = draw_below(2) == 0;
    const size_t percentile = draw_below(100);
    if (percentile < 16 && !has_other_faults_) return;
    if (percentile < 3) {
      stop_store(index, is_clean);
    } else if (percentile < 6) {
      for (size_t other = 0; other < stores_.size(); ++other) {
        if (draw_below(4) != 0) stop_store(other, is_clean);
      }
    } else if (percentile < 12) {
      blocked_links_ = draw_below(3) == 0 ? draw_links() : std::set<Link>{};
    } else if (percentile < 16) {
      stores_[index].is_draining = draw_below(4) == 0;
      slow_store_ = draw_below(3 * stores_.size());
    } else if (percentile < 50) {
      stalled_tunnels_ = draw_below(4) != 0 ? draw_links() : std::set<Link>{};
    } else if (percentile < 62) {
      take_snapshot();
    } else if (percentile < 80) {
      roll_back_disk();
      if (is_clean) stalled_tunnels_ = draw_links();
    } else {
      for (size_t other = 0; other < stores_.size(); ++other) {
        if (draw_below(2) == 0) start_store(other);
      }
    }
  }

  bool are_connected(size_t first, size_t second) const {
    return first != second && stores_[first].member && stores_[second].member &&
           !blocked_links_.contains(std::minmax({first, second}));
  }

  bool open_tunnel(size_t first, size_t second) {
    Store& source = stores_[first];
    Store& target = stores_[second];
    if (!are_connected(first, second) || !source.etcd || !target.etcd) return false;
    if (source.member->may_replicate_with(second + 1) &&
        target.member->may_replicate_with(first + 1)) {
      source.tunnels.insert(second);
      target.tunnels.insert(first);
    }
    return source.tunnels.contains(second) &&
           !stalled_tunnels_.contains(std::minmax({first, second}));
  }

  void run_step(size_t index, size_t other) {
    now_ += Duration(100ms) / stores_.size() / stores_.size();
    Store& store = stores_[index];
    if (!store.member) return;
    switch (draw_below(8)) {
      case 0:
      case 1:
        send_status(index, other);
        break;
      case 2:
        if (index != slow_store_) access_disk(store);
        break;
      case 3:
        if (store.etcd) observe_etcd(index);
        break;
      case 4:
        if (store.etcd) advance_etcd(index);
        break;
      default:
        if (!open_tunnel(index, other)) return;
        store.etcd->request_vote(*stores_[other].etcd);
        if (store.etcd->send_entries(*stores_[other].etcd, draw_below(8))) return;
        stores_[other].member->handle_etcd_failure(now_);
        return reconcile_store(other);
    }
    reconcile_store(index);
  }

  void send_status(size_t index, size_t other) {
    if (!are_connected(index, other)) return;
    SupervisorStatus status = stores_[index].member->make_status();
    status.sequence = ++stores_[index].sequence;
    stores_[other].member->handle_peer_status(status, status.address, now_);
    reconcile_store(other);
  }

  void reconcile_store(size_t index) {
    Store& store = stores_[index];
    store.member->set_draining(store.is_draining);
    // The operator resumes a machine whose disk is right to list no other.
    for (const StoreId awaited : store.member->list_awaited_stores()) {
      if (store.member->find_awaited_address(awaited) == kUnlistedMachinesLabel && index == 0 &&
          (faulty_index_ != 0 || rollback_count_ == 0))
        store.member->set_waived_stores({awaited});
    }
    store.member->update_state(now_);
    if (!store.member->should_run_etcd()) return stop_etcd(index);
    if (store.etcd) return;
    const LocalMemberState& state = store.member->get_state().member;
    if (!state.has_log) {
      store.disk.log = {};
      if (state.member_list.members.size() == 1)
        store.disk.log = {1, 0, {{1, 0, state.member_list.members}}, 1};
    }
    store.etcd.emplace(state.key, store.disk.log);
  }

  void access_disk(Store& store) {
    ModelLog& log = store.disk.log;
    if (store.member->should_read_log(now_))
      store.member->handle_log_read({{log.term, log.get_last_position()}}, log.encode_entries(),
                                    now_);
    const SupervisorState& state = store.member->get_state();
    if (state == store.disk.state) return;
    if (!store.etcd && state.member.runs != store.disk.state.member.runs)
      log.apply_repair(store.member->get_log_repair());
    store.disk.state = state;
    store.member->handle_state_saved(state);
  }

  /// Whether the store at `index` and the peers of which `is_counted` holds are a majority.
  template <typename Predicate>
  bool reaches_majority(size_t index, const Predicate& is_counted) {
    std::set<MemberKey> keys = {get_key(stores_[index])};
    for (size_t other = 0; other < stores_.size(); ++other) {
      if (open_tunnel(index, other) && is_counted(*stores_[other].etcd))
        keys.insert(get_key(stores_[other]));
    }
    return stores_[index].etcd->is_majority(keys);
  }

  /// The leader through which a linearizable read at `index` succeeds, or null.
  Store* find_leader(size_t index) {
    for (size_t other = 0; other < stores_.size(); ++other) {
      Store& store = stores_[other];
      if (other != index && !open_tunnel(index, other)) continue;
      const ModelLog& log = store.etcd->get_log();
      const auto has_same_term = [&](const ModelEtcd& etcd) {
        return etcd.get_log().term == log.term;
      };
      if (store.etcd->is_leader() && log.get_position(log.commit_count).term == log.term &&
          has_same_term(*stores_[index].etcd) && reaches_majority(other, has_same_term))
        return &store;
    }
    return nullptr;
  }

  void advance_etcd(size_t index) {
    ModelEtcd& etcd = *stores_[index].etcd;
    const ModelLog& log = etcd.get_log();
    if (draw_below(4) == 0 && etcd.count_votes()) {
      const MemberKey key = get_key(stores_[index]);
      // The term of an only voter has no witness, so a rollback erases it along with its entries.
      if (!etcd.is_majority({key})) {
        ASSERT_EQ(leaders_.try_emplace(log.term, key).first->second, key) << "in term " << log.term;
      }
      etcd.propose_entry(++value_count_, log.entries.back().members);
      return;
    }
    if (!etcd.is_leader()) {
      const auto accepts_log = [&](const ModelEtcd& voter) { return voter.accepts_log(etcd); };
      if (draw_below(2) == 0 && find_leader(index) == nullptr &&
          reaches_majority(index, accepts_log))
        etcd.start_election();
      return;
    }
    etcd.sync_and_commit();
    // SecondDiskCatalog confirms a write of the only voter once its learner has it too.
    const size_t confirmed_count = std::min(log.commit_count, etcd.count_copied_entries());
    for (size_t position = 0; position < confirmed_count; ++position) {
      if (position == registers_.size()) registers_.push_back(log.entries[position]);
      ASSERT_EQ(log.entries[position].value, registers_[position].value) << "at index " << position;
    }
    if (etcd.is_leader() && etcd.is_idle() && draw_below(4) == 0)
      etcd.propose_entry(++value_count_, etcd.get_members());
  }

  void observe_etcd(size_t index) {
    Store& store = stores_[index];
    const ModelLog& log = store.etcd->get_log();
    const std::vector<CatalogMember> members = store.etcd->get_members();
    Store* const leader = find_leader(index);
    const LogPosition position = log.get_position(log.commit_count);
    const bool is_serving = leader != nullptr && store.etcd->is_voter(get_key(store)) &&
                            log.commit_count >= leader->etcd->get_log().commit_count;
    if (is_serving && !store.member->is_verified()) store.member->handle_verification(true);
    store.member->handle_etcd_health(
        {.is_ready = MemberList{.members = members}.find_member(get_key(store)) != nullptr,
         .is_serving = is_serving,
         .is_leader = is_serving && leader == &store,
         .term = position.term},
        position.index, {position.term, members}, now_);
    if (!is_serving) return;
    const auto committed_end = log.entries.begin() + static_cast<ptrdiff_t>(log.commit_count);
    if (!store.pending_sessions.empty() &&
        std::find(log.entries.begin(), committed_end, store.pending_entry) != committed_end)
      store.member->handle_commit(std::exchange(store.pending_sessions, {}));
    if (!leader->etcd->is_idle()) return;
    store.pending_sessions = store.member->list_uncommitted_sessions();
    if (!store.pending_sessions.empty()) {
      leader->etcd->propose_entry(++value_count_, members);
      store.pending_entry = leader->etcd->get_log().entries.back();
    } else if (leader == &store && store.member->make_status().health.is_leader) {
      change_members(store, members);
    }
  }

  void change_members(Store& leader, std::vector<CatalogMember> members) {
    const MemberChange change = leader.planner.plan_change(
        leader.member->make_status(), leader.member->get_live_peers(), {}, now_);
    const MemberKey key = change.member.key;
    if (change.kind == ChangeKind::kAddLearner) {
      members.push_back(change.member);
    } else if (change.kind == ChangeKind::kRemove) {
      std::erase_if(members, [key](const CatalogMember& member) { return member.key == key; });
    } else if (change.kind == ChangeKind::kPromote && leader.member->may_promote_learner(key)) {
      std::ranges::find(members, key, &CatalogMember::key)->is_learner = false;
    } else {
      Store& target = stores_[(change.member.store_id + stores_.size() - 1) % stores_.size()];
      if (change.kind == ChangeKind::kMoveLeader && target.etcd) target.etcd->start_election();
      return;
    }
    leader.etcd->propose_entry(++value_count_, std::move(members));
  }

  std::mt19937_64 random_;
  std::vector<Store> stores_;
  const size_t faulty_index_ = draw_below(stores_.size());
  const bool has_rollbacks_ = draw_below(4) != 0;
  const bool has_other_faults_ =
      draw_below(2) == 0;  // Without them, rollbacks meet elections more often.
  const size_t fault_interval_ = stores_.size() * stores_.size() * (size_t{2} << draw_below(4));
  std::set<Link> blocked_links_;
  std::set<Link> stalled_tunnels_;         // Statuses still pass.
  std::map<uint64_t, MemberKey> leaders_;  // By term.
  size_t slow_store_ = SIZE_MAX;           // Its supervisor's disk accesses hang.
  std::vector<ModelEntry> registers_;
  uint64_t value_count_ = 0;
  size_t rollback_count_ = 0;
  Instant now_;
};

class RollbackTest : public testing::TestWithParam<size_t> {};

TEST_P(RollbackTest, ConfirmedWritesSurviveAndTheClusterResumes) {
  const char* const seed_count = std::getenv("ALATE_SEED_COUNT");
  size_t rollback_count = 0;
  for (uint64_t seed = 0; seed < (seed_count ? std::stoul(seed_count) : 100) && !HasFailure();
       ++seed) {
    SCOPED_TRACE(seed);
    ModelCluster cluster(seed, GetParam());
    // Otherwise the faults begin while the cluster grows.
    for (int round = 0; round < 10 && seed % 4 != 0; ++round)
      ASSERT_TRUE(cluster.recover_from_faults());
    cluster.run_steps(2500 * GetParam() * GetParam(), /*has_faults=*/true);
    EXPECT_TRUE(cluster.recover_from_faults() || cluster.has_lost_voter_majority())
        << cluster.describe_stores();
    rollback_count += cluster.get_rollback_count();
  }
  EXPECT_GT(rollback_count, 100);
}

INSTANTIATE_TEST_SUITE_P(StoreCounts, RollbackTest, testing::Values(2, 3, 4, 5));

}  // namespace
}  // namespace alate
