#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/allocation_counter.h"
#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"
#include "value/allocation_count.h"
#include "value/value.h"

namespace alate {

/// Identifies a payer on every node.
struct PayerName {
  void write(ByteWriter& writer) const {
    writer.write_fixed(client);
    writer.write_bytes(user);
  }
  /// Throws DecodeError.
  static PayerName read(ByteReader& reader) {
    return {reader.read_fixed<NodeId>(), std::string(reader.read_bytes())};
  }

  NodeId client = kNoNode;  ///< kNoNode for the jobs and daemons of `user`.
  std::string user;         ///< Empty for a client.
};

/// The memory that one client, or all jobs and daemons of one user, use on this node. Thread-safe.
///
/// Private memory (heaps, stacks, mailboxes) is charged as it changes. The shared space is charged
/// by what the node collector's last Census found. What was allocated there since may be garbage,
/// so it can start a review (see memory_review.h) but never causes an error by itself.
/// What a process allocates while it speculates is charged only when it commits.
class MemoryShare : public std::enable_shared_from_this<MemoryShare> {
 public:
  /// Roughly one end of a link or monitor, with what the router keeps if the other is remote.
  static constexpr size_t kWatchBytes = 160;

  MemoryShare(std::shared_ptr<MemoryBudget> budget, PayerId payer, PayerName name)
      : allocation_counter(std::make_shared<AllocationCounter>(budget)),
        budget_(std::move(budget)),
        payer_(payer),
        name_(std::move(name)) {}
  ~MemoryShare() {
    set_retained_bytes(0);
    add_unverified_bytes(-get_unverified_bytes());
  }

  PayerId get_payer() const { return payer_; }
  const PayerName& get_name() const { return name_; }
  bool is_of_client() const { return name_.client != kNoNode; }
  size_t get_used_bytes() const { return std::max<int64_t>(used_bytes_.load(kOrder), 0); }
  /// The part of get_used_bytes that is in the shared space.
  size_t get_retained_bytes() const { return retained_bytes_.load(kOrder); }

  /// Two thirds of what others leave, and so at most half of the budget, because a major collection
  /// copies a heap. The growth of others never lowers it to less than half above what is in use.
  size_t get_base_limit() const {
    const auto used_bytes = static_cast<int64_t>(get_used_bytes());
    const int64_t max_limit = std::min(budget_->max_bytes / 2, machine_limit.load(kOrder));
    return std::max(
        budget_->compute_limit(used_bytes, max_limit, 2.0 / 3, unused_reserved_bytes_.load(kOrder)),
        std::min(reserved_bytes_.load(kOrder), used_bytes / 2 * 3));
  }
  /// That plus the BacklogAllowances, as far as the node has memory for them.
  size_t get_limit() const {
    const int64_t base_limit = get_base_limit();
    const int64_t max_limit = static_cast<int64_t>(get_used_bytes()) + budget_->get_reserve_bytes();
    return std::max(base_limit, std::min(base_limit + allowance_bytes.load(kOrder), max_limit));
  }
  /// The fraction of get_limit that is in use.
  double get_pressure() const {
    return static_cast<double>(get_used_bytes()) / static_cast<double>(get_limit() + 1);
  }
  /// As get_pressure, if every speculating process committed. It may delay work, but not fail it.
  double get_expected_pressure() const {
    return static_cast<double>(get_used_bytes() + unconfirmed_bytes.load(kOrder)) /
           static_cast<double>(get_limit() + 1);
  }
  /// Allocated in the shared space since the last census began.
  int64_t get_unverified_bytes() const { return unverified_bytes_.load(kOrder); }
  /// How much more may be allocated there before this share or the whole node needs a census.
  int64_t get_unverified_headroom() const {
    const int64_t node_headroom = std::max(budget_->get_reserve_bytes(), budget_->max_bytes / 32) -
                                  budget_->unverified_bytes.load(kOrder);
    return std::min(static_cast<int64_t>(get_limit() - get_used_bytes()) - get_unverified_bytes(),
                    node_headroom);
  }

  void charge_memory(int64_t byte_count) {
    used_bytes_.fetch_add(byte_count, kOrder);
    budget_->used_bytes.fetch_add(byte_count, kOrder);
  }
  /// How many Watches have this share as their payer. OwnerTable keeps it while there are any.
  size_t get_watch_count() const { return watch_count_; }
  bool can_hold_watches(size_t added_count) const {
    const size_t count = get_watch_count() + added_count;
    const size_t byte_count = count * kWatchBytes + get_notice_bytes();
    return byte_count < kWatchesPerCharge * kWatchBytes || byte_count <= get_base_limit() / 2;
  }
  /// See Mailbox::push_list. OwnerTable keeps this share while there are any.
  size_t get_notice_bytes() const { return notice_bytes_; }
  void charge_notice(int64_t byte_count) {
    charge_memory(byte_count);
    notice_bytes_ += byte_count;  // After a release, nothing else may keep this share.
  }
  void charge_watch() {
    if (++watch_count_ % kWatchesPerCharge == 0) charge_memory(kWatchesPerCharge * kWatchBytes);
  }
  void release_watch() {
    for (size_t count = watch_count_;;) {
      // After the decrement, nothing else may keep this share.
      const auto charged_share = count % kWatchesPerCharge == 0 ? shared_from_this() : nullptr;
      if (!watch_count_.compare_exchange_weak(count, count - 1)) continue;
      if (charged_share) charge_memory(-static_cast<int64_t>(kWatchesPerCharge * kWatchBytes));
      return;
    }
  }
  void add_unverified_bytes(int64_t byte_count) {
    unverified_bytes_ += byte_count;
    budget_->unverified_bytes += byte_count;
  }
  /// For objects that this share has adopted since the last census.
  void add_retained_bytes(int64_t byte_count) {
    retained_bytes_ += byte_count;
    charge_memory(byte_count);
  }
  void set_retained_bytes(int64_t byte_count) {
    charge_memory(byte_count - retained_bytes_.exchange(byte_count));
  }
  /// Call periodically. Records how much of the present limit is protected from others' growth,
  /// and returns the unused part of that, which grows by at most `max_added_bytes`.
  int64_t update_reservation(int64_t max_added_bytes) {
    const auto used_bytes = static_cast<int64_t>(get_used_bytes());
    const int64_t reserved_bytes =
        std::min({static_cast<int64_t>(get_base_limit()), used_bytes / 2 * 3,
                  std::max(reserved_bytes_.load(kOrder), used_bytes) + max_added_bytes});
    reserved_bytes_.store(reserved_bytes, kOrder);
    return unused_reserved_bytes_ = std::max<int64_t>(reserved_bytes - used_bytes, 0);
  }

  std::atomic<int64_t> allowance_bytes = 0;  ///< See BacklogAllowance.
  /// See Speculation::update_unconfirmed_bytes.
  std::atomic<size_t> unconfirmed_bytes = 0;
  /// See Heap::share_allocation_limit.
  const std::shared_ptr<AllocationCounter> allocation_counter;
  /// See MachineLimit.
  std::atomic<int64_t> machine_limit = INT64_MAX;
  /// When a worker may next search for the largest processes.
  std::atomic<Instant> next_memory_scan = Instant();
  std::atomic<Instant> last_stop_time = Instant::min();  ///< When a review last stopped a process.
  std::atomic<Instant> next_reclaim_time = Instant();    ///< See ShareReclaimer.
  /// See try_start_heap_collection.
  std::atomic<Instant> next_heap_collection = Instant();
  std::atomic<size_t> bytes_after_heap_collection = 0;
  std::atomic<int64_t> open_file_count = 0;  ///< See reserve_file_descriptor.
  std::atomic<size_t> unread_log_bytes = 0;  ///< Output of jobs that their run has not taken.
  Instant last_admission_time;  ///< Of a large blob from its client. Guarded by the NodeLock.

  // The state of memory_review.cpp and result_backlog.cpp.
  std::atomic<size_t> result_backlog_bytes = 0;
  std::atomic<bool> is_under_review = false;
  std::mutex mutex;  ///< Guards the end of a review, and the next four members.
  /// By the bits of a pid, roughly what the process has lately added to the shared space.
  boost::unordered_flat_map<uint64_t, size_t> recent_bytes_by_pid;
  std::vector<Value> suspended_pids;
  std::vector<Value> unstarted_task_pids;
  size_t awaited_backlog_bytes = 0;  ///< Those are woken once the backlog is no larger.

 private:
  static constexpr std::memory_order kOrder = std::memory_order_relaxed;
  static constexpr size_t kWatchesPerCharge = 16;

  const std::shared_ptr<MemoryBudget> budget_;
  const PayerId payer_;
  const PayerName name_;
  std::atomic<size_t> watch_count_ = 0;
  std::atomic<int64_t> notice_bytes_ = 0;
  std::atomic<int64_t> used_bytes_ = 0;
  std::atomic<int64_t> retained_bytes_ = 0;
  std::atomic<int64_t> unverified_bytes_ = 0;
  std::atomic<int64_t> reserved_bytes_ = 0;
  std::atomic<int64_t> unused_reserved_bytes_ = 0;  ///< Its part of MemoryBudget::reserved_bytes.
};

using MemorySharePtr = std::shared_ptr<MemoryShare>;

}  // namespace alate
