#pragma once

#include <map>
#include <optional>
#include <set>

#include "cluster/catalog/supervisor_status.h"

namespace alate {

/// Stands for the join addresses of a store that has none but its own.
inline constexpr char kUnlistedMachinesLabel[] = "unlisted-machines";

/// What a member adds to its log before it starts etcd.
struct LogRepair {
  uint64_t min_term = 0;  ///< It starts in at least this term, as having voted in it.
  /// Its own last entry, and those after it that only a learner has. A leader sends an
  /// entry before it syncs it, and a learner cannot be elected in order to send it back.
  LogTail entries;

  bool operator==(const LogRepair&) const = default;
};

/// Finds a log position, the barrier, that covers whatever a member may have promised before its
/// supervisor started. Its disk cannot tell, because it may have been rolled back.
///
/// The barrier is the position of an entry that the others committed after that start. Without
/// such an entry, it is the newest log of all members, each read from a stopped etcd after that
/// start. The operator may waive some members, if the others include a majority of the voters.
///
/// A list with no other member may be from before the others joined. Every join address must then
/// answer or be waived, since the store there may have a newer list.
class RestartBarrier {
 public:
  using Peers = std::map<StoreId, SupervisorStatus>;

  RestartBarrier(StoreId store_id, uint64_t session_id)
      : store_id_(store_id), session_id_(session_id) {}

  /// `own_log` is empty if this store's log is unreadable. `peers` are the live ones.
  /// No store has answered at the join addresses in `silent_addresses`.
  void update_barrier(const LocalMemberState& member, const std::optional<LogState>& own_log,
                      const Peers& peers, const std::vector<std::string>& silent_addresses);
  void waive_stores(const std::set<StoreId>& store_ids) {
    waived_stores_.insert(store_ids.begin(), store_ids.end());
  }
  /// For a member under a new key, which has promised nothing.
  void remove_barrier();

  /// Whether this store's log has reached the barrier. That is final.
  bool is_reached() const { return is_reached_; }
  bool may_start_etcd() const {
    return is_reached_ || may_catch_up_ || (barrier_ && !log_repair_.entries.empty());
  }
  bool may_replicate_with(const SupervisorStatus& peer) const;
  const LogRepair& get_log_repair() const { return log_repair_; }
  /// Those that must return or be waived, unless the others have a quorum.
  const std::set<StoreId>& get_awaited_stores() const { return awaited_stores_; }
  /// See RestartStatus::awaited_addresses.
  const std::map<StoreId, std::string>& get_awaited_addresses() const { return awaited_addresses_; }
  /// The members whose logs the barrier omits. They must not keep their replicas.
  const std::set<MemberKey>& get_waived_keys() const { return waived_keys_; }

 private:
  void collect_answer(const SupervisorStatus& peer);
  void merge_member_list(const MemberList& member_list);
  void await_addresses(const std::vector<std::string>& addresses);
  /// Returns the log of each member, or nothing while one that is required has not answered.
  std::optional<std::map<StoreId, LogState>> list_member_logs(const PeerRecords& records,
                                                              const Peers& peers);
  bool has_voter_majority() const;
  /// Returns whether the repair takes a log that ends at `position` to the barrier.
  bool find_missing_entries(LogPosition position, const Peers& peers);

  StoreId store_id_;
  uint64_t session_id_;
  MemberList member_list_;  // The newest that any store has reported.
  std::map<StoreId, LogState> stopped_logs_;
  std::set<StoreId> stores_with_logs_;  // The others in `stopped_logs_` have no usable replica.
  std::map<StoreId, LogState> committed_logs_;
  std::set<StoreId> waived_stores_;
  std::set<MemberKey> waived_keys_;
  std::set<StoreId> awaited_stores_;
  std::map<StoreId, std::string> awaited_addresses_;
  std::optional<LogPosition> barrier_;
  LogRepair log_repair_;
  bool may_catch_up_ = false;
  bool is_reached_ = false;
};

}  // namespace alate
