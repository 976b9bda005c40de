#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <variant>
#include <vector>

#include "cluster/catalog/quorum_monitor.h"
#include "cluster/groups/group_context.h"
#include "cluster/groups/group_records.h"

namespace alate {

/// A client that has keys rewrites its HostRecord this often.
inline constexpr std::chrono::seconds kHostRenewalInterval{20};

/// Keeps this node's keys of some groups in the catalog, until its last copy is destroyed. That
/// must precede the destruction of its HostRegistration.
using GroupReservation = std::shared_ptr<void>;
using ReservationResult = std::variant<GroupReservation, Failure>;

/// Makes this node's keys in the catalog equal to the groups for which it has a reservation.
///
/// 1. One transaction is in flight, and each compares the revision of the node's HostRecord. So
///    one that commits late, after its timeout, cannot undo a later one.
/// 2. A conflict reveals whether another node has deleted keys. All are then written again.
/// 3. Other nodes delete the keys of a client whose record is old, so on a client every call of
///    reserve_groups() waits for a transaction.
/// 4. A client whose keys may have been deleted holds its output until they exist again. So no
///    lookup that follows an action of one of its processes omits its members.
class HostRegistration {
 public:
  using Callback = std::function<void(ReservationResult)>;

  explicit HostRegistration(const GroupContext& context) : context_(context) {}

  /// Calls `on_done`, possibly at once, when the keys of `groups` are in the catalog. A failure has
  /// no effect.
  void reserve_groups(const std::vector<GroupId>& groups, Callback on_done);
  /// Adds a reservation without waiting. `group` must already have one.
  GroupReservation share_reservation(GroupId group) { return make_reservation({group}); }
  bool is_reserved(GroupId group) const {
    return !is_closed_ && reservation_counts_.contains(group);
  }

  /// Checks that the keys still exist, after this node may have been regarded as gone.
  void schedule_verification();
  /// For a node that is exiting: deletes every key, whatever its reservations.
  void close();
  bool has_pending_deletions() const {
    return !released_groups_.empty() || !deletion_queue_.empty() || is_deleting_;
  }

 private:
  struct Waiter {
    std::vector<GroupId> groups;
    GroupReservation reservation;
    Callback on_done;
    size_t initial_failure_count = 0;
  };
  struct Batch {
    std::set<GroupId> added_groups;
    std::set<GroupId> deleted_groups;
    uint64_t last_waiter_id = 0;
    Instant boot_time;  ///< When it was sent.
  };

  GroupReservation make_reservation(const std::vector<GroupId>& groups);
  void release_group(GroupId group);
  bool has_keys(const std::vector<GroupId>& groups) const;
  void schedule_renewal(Duration delay);

  /// The keys of this client existed at `boot_time`, or no node could delete them then.
  void extend_lease(Instant boot_time);
  void check_lease();

  Batch take_batch();
  void send_transaction();
  void handle_commit(const Batch& batch, Revision revision);
  void handle_conflict(const CatalogEntry& host_entry);
  void handle_failure(const CatalogFailure& failure);

  const GroupContext& context_;
  QuorumMonitor quorum_monitor_{context_.endpoint, context_.catalog};
  std::map<GroupId, size_t> reservation_counts_;  // None is zero.
  std::set<GroupId> recorded_groups_;  // Their keys exist, and no transaction will delete them.
  // A queue may have groups that no longer need that change.
  std::deque<GroupId> addition_queue_;
  std::deque<GroupId> deletion_queue_;
  std::set<GroupId> released_groups_;  // They enter `deletion_queue_` after a delay.
  Revision revision_ = kAbsentRevision;
  uint64_t transaction_count_ = 0;
  uint64_t committed_transaction_number_ = 0;
  size_t failure_count_ = 0;
  TimerId renewal_timer_;
  TimerId lease_timer_;
  Instant wait_start_time_;  // Since then, transactions have failed although servers answer.
  bool has_failed_ = false;  // Since the last commit.
  bool is_restoring_keys_ = false;
  bool is_renewal_due_ = false;
  bool is_busy_ = false;  // A transaction is in flight, or its retry is scheduled.
  bool is_deleting_ = false;
  bool is_closed_ = false;
  uint64_t last_waiter_id_ = 0;
  std::map<uint64_t, Waiter> waiters_;  // Last, because its reservations use the other fields.
};

}  // namespace alate
