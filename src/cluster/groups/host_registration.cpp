#include "cluster/groups/host_registration.h"

#include <algorithm>
#include <ranges>

namespace alate {
namespace {

using namespace std::chrono_literals;

/// A process that leaves and joins, or migrates back and forth, within this time costs no commit.
constexpr Duration kDeletionDelay = 100ms;
constexpr Duration kRetryDelay = 100ms;
/// Many peers become reachable together, and share one verification.
constexpr Duration kVerificationDelay = 200ms;
/// For a catalog that answers the QuorumMonitor, but commits nothing.
constexpr size_t kMaxAttemptCount = 5;
constexpr Duration kLeaseCheckInterval = 500ms;
/// If the catalog fails for this long while servers answer, it can serve no lookup or deletion.
constexpr Duration kCatalogOutageTimeout = 2 * kCatalogTimeout;

}  // namespace

void HostRegistration::reserve_groups(const std::vector<GroupId>& groups, Callback on_done) {
  if (const Member& self = context_.membership.get_self(); self.is_ephemeral && !groups.empty()) {
    return on_done(Failure{FailureKind::kInvalidName,
                           "node " + self.name + " is ephemeral, and hosts no member of a group"});
  }
  GroupReservation reservation = make_reservation(groups);
  if (groups.empty() || (!context_.membership.get_self().is_client && has_keys(groups)))
    return on_done(std::move(reservation));
  for (const GroupId group : groups) {
    if (!recorded_groups_.contains(group)) addition_queue_.push_back(group);
  }
  const uint64_t id = ++last_waiter_id_;
  Callback finish = quorum_monitor_.guard_operation<ReservationResult>(
      FailureKind::kNodeDownNotApplied, "record the membership",
      [this, id, on_done = std::move(on_done)](ReservationResult result) {
        waiters_.erase(id);
        on_done(std::move(result));
      });
  waiters_[id] = {groups, std::move(reservation), std::move(finish), failure_count_};
  send_transaction();
}

GroupReservation HostRegistration::make_reservation(const std::vector<GroupId>& groups) {
  for (const GroupId group : groups) ++reservation_counts_[group];
  return {this, [groups](HostRegistration* registration) {
            for (const GroupId group : groups) registration->release_group(group);
          }};
}

void HostRegistration::release_group(GroupId group) {
  const auto entry = reservation_counts_.find(group);
  if (--entry->second > 0) return;
  reservation_counts_.erase(entry);
  if (released_groups_.empty()) {
    context_.endpoint.start_timer(kDeletionDelay, [this] {
      std::ranges::copy(std::exchange(released_groups_, {}), std::back_inserter(deletion_queue_));
      send_transaction();
    });
  }
  released_groups_.insert(group);
}

bool HostRegistration::has_keys(const std::vector<GroupId>& groups) const {
  // Keys are added in order, so the last one is the most likely to be missing.
  return std::all_of(groups.rbegin(), groups.rend(),
                     [this](GroupId group) { return recorded_groups_.contains(group); });
}

void HostRegistration::schedule_verification() {
  if (!recorded_groups_.empty()) schedule_renewal(kVerificationDelay);
}

void HostRegistration::schedule_renewal(Duration delay) {
  Endpoint& endpoint = context_.endpoint;
  if (renewal_timer_ != TimerId() && renewal_timer_.first <= endpoint.get_now() + delay) return;
  endpoint.cancel_timer(renewal_timer_);
  renewal_timer_ = endpoint.start_timer(delay, [this] {
    renewal_timer_ = {};
    is_renewal_due_ = !recorded_groups_.empty();
    send_transaction();
  });
}

void HostRegistration::extend_lease(Instant boot_time) {
  Endpoint& endpoint = context_.endpoint;
  endpoint.cancel_timer(lease_timer_);
  if (recorded_groups_.empty() && !is_restoring_keys_)
    return endpoint.set_output_deadline(Instant::max());
  endpoint.set_output_deadline(boot_time + kAbandonmentTimeout);
  lease_timer_ = endpoint.start_timer(kLeaseCheckInterval, [this] { check_lease(); });
}

void HostRegistration::check_lease() {
  Endpoint& endpoint = context_.endpoint;
  const Instant now = endpoint.get_now();
  lease_timer_ = endpoint.start_timer(kLeaseCheckInterval, [this] { check_lease(); });
  if (!has_failed_ && !endpoint.is_output_held()) return;
  const auto has_answered = [&](const Member* server) {
    return endpoint.has_answered_since(server->id, now - kFailureTimeout);
  };
  if (endpoint.has_resumed_within(kFailureTimeout) ||
      std::ranges::none_of(context_.membership.get_servers(), has_answered))
    wait_start_time_ = now;
  if (has_failed_ && now - wait_start_time_ > kCatalogOutageTimeout)
    extend_lease(endpoint.get_boot_time());
  is_renewal_due_ = true;
  send_transaction();
}

void HostRegistration::close() {
  is_closed_ = true;
  for (const auto& [group, count] : reservation_counts_) deletion_queue_.push_back(group);
  std::ranges::copy(std::exchange(released_groups_, {}), std::back_inserter(deletion_queue_));
  send_transaction();
}

HostRegistration::Batch HostRegistration::take_batch() {
  Batch batch{.last_waiter_id = last_waiter_id_, .boot_time = context_.endpoint.get_boot_time()};
  const auto has_space = [&batch] {
    return batch.added_groups.size() + batch.deleted_groups.size() < kMaxGroupsPerTransaction;
  };
  for (; !addition_queue_.empty() && has_space(); addition_queue_.pop_front()) {
    const GroupId group = addition_queue_.front();
    if (is_reserved(group) && !recorded_groups_.contains(group)) batch.added_groups.insert(group);
  }
  for (; !deletion_queue_.empty() && has_space(); deletion_queue_.pop_front()) {
    const GroupId group = deletion_queue_.front();
    if (is_reserved(group)) continue;
    recorded_groups_.erase(group);
    batch.deleted_groups.insert(group);
  }
  return batch;
}

void HostRegistration::send_transaction() {
  if (is_busy_) return;
  Batch batch = take_batch();
  is_deleting_ = !batch.deleted_groups.empty();
  const bool has_changes = is_deleting_ || !batch.added_groups.empty();
  if (!has_changes && (is_closed_ || (!is_renewal_due_ && waiters_.empty()))) return;

  const Member& self = context_.membership.get_self();
  const HostRecord record{++transaction_count_, context_.run_id, context_.get_cluster_id(),
                          self.is_client,       self.name,       self.machine};
  const std::string host_key = make_host_key(self.store_id, self.id);
  CatalogTransaction transaction{{{host_key, revision_}}, {{host_key, record.encode()}}};
  for (const GroupId group : batch.added_groups)
    append_group_writes(transaction, group, self.id, self.name);
  for (const GroupId group : batch.deleted_groups)
    append_group_writes(transaction, group, self.id, std::nullopt);
  // A full catalog accepts only a transaction that deletes a key, and must accept a renewal.
  if (!has_changes) transaction.writes.push_back({make_index_prefix(self.id), std::nullopt});

  is_busy_ = true;
  const bool is_renewal = std::exchange(is_renewal_due_, false);
  auto handle_result = [this, is_renewal, batch = std::move(batch)](const CatalogResult& result) {
    if (!result.failure && result.is_committed) {
      handle_commit(batch, result.revision);
    } else {
      is_renewal_due_ |= is_renewal;
      std::ranges::copy(batch.added_groups, std::front_inserter(addition_queue_));
      std::ranges::copy(batch.deleted_groups, std::front_inserter(deletion_queue_));
      if (result.failure) return handle_failure(*result.failure);
      handle_conflict(result.entries.empty() ? CatalogEntry() : result.entries.front());
    }
    is_busy_ = false;
    send_transaction();
  };
  context_.catalog.commit_transaction(std::move(transaction), std::move(handle_result));
}

void HostRegistration::handle_commit(const Batch& batch, Revision revision) {
  revision_ = revision;
  committed_transaction_number_ = transaction_count_;
  recorded_groups_.insert(batch.added_groups.begin(), batch.added_groups.end());
  has_failed_ = false;
  is_restoring_keys_ &= !addition_queue_.empty();
  if (context_.membership.get_self().is_client) {
    schedule_renewal(kHostRenewalInterval);
    if (!is_restoring_keys_) extend_lease(batch.boot_time);
  }
  while (!waiters_.empty()) {
    const auto& [id, waiter] = *waiters_.begin();
    if (id > batch.last_waiter_id || !has_keys(waiter.groups)) return;
    const Callback on_done = waiter.on_done;  // It erases `waiter`.
    on_done(waiter.reservation);
  }
}

void HostRegistration::handle_conflict(const CatalogEntry& host_entry) {
  revision_ = host_entry.revision;
  const std::optional<HostRecord> record = HostRecord::decode(host_entry.value);
  // Only this node has written the record, with a transaction whose outcome was unknown.
  if (record && record->transaction_number >= committed_transaction_number_) return;
  is_restoring_keys_ = true;
  // The keys that are no longer reserved are in `released_groups_` or `deletion_queue_`.
  std::ranges::copy(std::exchange(recorded_groups_, {}), std::back_inserter(addition_queue_));
}

void HostRegistration::handle_failure(const CatalogFailure& failure) {
  ++failure_count_;
  if (!std::exchange(has_failed_, true)) wait_start_time_ = context_.endpoint.get_now();
  const bool is_full = failure.kind == CatalogFailure::Kind::kNoSpace;
  while (!waiters_.empty()) {
    const Waiter& waiter = waiters_.begin()->second;
    if (!is_full && failure_count_ - waiter.initial_failure_count < kMaxAttemptCount) break;
    const Callback on_done = waiter.on_done;  // It erases `waiter`.
    on_done(Failure{is_full ? FailureKind::kMemoryLimit : FailureKind::kNodeDownNotApplied,
                    "cannot record the membership: " + failure.message});
  }
  context_.endpoint.start_timer(kRetryDelay, [this] {
    is_busy_ = false;
    send_transaction();
  });
}

}  // namespace alate
