#pragma once

#include <atomic>
#include <span>

#include "cluster/tasks/task_host.h"
#include "cluster/tasks/task_times.h"

namespace alate {

struct AdmissionLevel;
struct AdmittedMap;
class RangeRunner;

/// How the first process of an attempt has ended.
struct AttemptResult {
  ResultKind kind = ResultKind::kReturned;
  Payload value;
  bool has_survivors = false;    ///< The attempt has other processes on this node.
  std::shared_ptr<void> charge;  ///< Kept until the caller has the value.
  Duration run_time{};           ///< Set by StartedAttempt, like `phases`.
  PhaseTimes phases;
};

/// A range on its executor. Workers take its attempts by a cursor, and leave the results in its
/// slots, without the node's lock. Thread-safe.
///
/// An attempt leaves the range in exactly one way: it *finishes* with a result in its slot, it is
/// killed, or the TaskExecutor starts to *track* it. So a result that is packed with others, or
/// added to them, belongs to an attempt that has asked its caller for nothing.
class RunningRange {
 public:
  /// Who may access a field follows from `flags`: `payload` and `dataset_value` belong to the
  /// thread that sets kStarted, or else to the one that sets kKilled, and a result to the one that
  /// sets kCollected. After kStarted, `processes` belongs to the thread that removes the attempt.
  struct Slot {
    uint64_t serial = 0;
    const TaskDataset* dataset = nullptr;
    Payload payload;  ///< The argument, and then the result.
    std::shared_ptr<const Payload> dataset_value;
    std::shared_ptr<AttemptProcesses> processes;
    std::shared_ptr<void> charge;
    Instant start_time;
    Duration run_time{};  ///< From when its process began to run. Set with the result.
    PhaseTimes phases;
    std::atomic<uint8_t> flags = 0;
  };

  /// `wall_time` is `now` by TaskHost::read_wall_clock.
  RunningRange(AttemptRange range, Instant now, Duration wall_time);

  std::span<Slot> get_slots() { return slots_; }
  /// The range must have `serial`.
  Slot& get_slot(uint64_t serial);
  /// Whether every attempt has been taken.
  bool is_exhausted() const { return cursor_.load(std::memory_order_relaxed) >= slots_.size(); }
  /// Whether every attempt has left the range. Results may remain to be collected.
  bool has_ended() const { return pending_count_ == 0; }

  /// Returns the next attempt to start, or null.
  Slot* take_slot();
  /// Returns false if the attempt has been killed.
  bool attach_processes(Slot& slot, const std::shared_ptr<AttemptProcesses>& processes);
  /// Moves the value of `result` to `slot`. Returns false, and leaves it, if the attempt has left.
  bool try_finish_attempt(Slot& slot, AttemptResult& result);
  /// The size of the results in the slots, roughly.
  int64_t get_buffered_size() const { return buffered_size_.load(std::memory_order_relaxed); }
  /// Returns each finished attempt once, in order.
  std::vector<Slot*> collect_finished_slots();

  // These need the node's lock.

  /// Returns false if the attempt has already left the range.
  bool try_track_attempt(Slot& slot);
  /// These two are for a tracked attempt.
  static void permit_effects(Slot& slot);
  static void release_processes(Slot& slot);
  void kill_attempt(Slot& slot);
  /// Returns false, and does nothing, if the attempt has started or has left the range.
  bool try_kill_unstarted_attempt(Slot& slot);
  /// Nothing if the attempt has not started, and Instant::max() if it has finished or was killed.
  static std::optional<Instant> find_start_time(const Slot& slot);
  static bool is_pending(const Slot& slot) { return (slot.flags & kRemovalFlags) == 0; }

  const RangeHeader header;
  const AttemptSet ids;
  const Instant arrival_time;
  const Duration transfer_time;  ///< From the caller to this node.
  std::shared_ptr<AdmissionLevel> level;
  std::shared_ptr<AdmittedMap> map;  ///< Null unless its tasks are those of a map.
  /// How many of its first attempts have ended or become direct. Needs the node's lock.
  size_t old_attempt_count = 0;
  /// Set from the first uncollected result until the timeout that collects it.
  std::atomic<bool> is_collection_scheduled = false;

 private:
  enum Flag : uint8_t {
    kStarted = 1,
    kPermitted = 2,
    kFinished = 4,
    kTracked = 8,
    kKilled = 16,
    kCollected = 32,
    kRemovalFlags = kFinished | kTracked | kKilled,
  };

  /// Sets `flag`, unless one of `excluded_flags` is set.
  bool try_remove_attempt(Slot& slot, Flag flag, uint8_t excluded_flags = kRemovalFlags);
  static void release_input(Slot& slot);

  std::vector<Slot> slots_;
  // Written for each attempt, so kept off the cache lines that are only read.
  alignas(64) std::atomic<size_t> cursor_ = 0;
  std::atomic<size_t> pending_count_;
  std::atomic<int64_t> buffered_size_ = 0;
  std::atomic<size_t> first_uncollected_index_ = 0;
};

using RunningRangePtr = std::shared_ptr<RunningRange>;

/// What the TaskHost keeps for the first process of an attempt. One thread at a time may use it,
/// with or without the node's lock.
class StartedAttempt {
 public:
  StartedAttempt(RangeRunner& runner, RunningRangePtr range, RunningRange::Slot& slot)
      : runner_(&runner), range_(std::move(range)), slot_(&slot) {}

  const AttemptBatch& get_batch() const { return *range_->header.batch; }
  AttemptId get_id() const { return range_->header.get_id(slot_->serial); }
  size_t get_task_index() const { return slot_->serial - get_batch().group.serial; }
  /// Null if the task has none.
  const TaskDataset* get_dataset() const { return slot_->dataset; }

  /// Call before the process is created. Returns false if the attempt has been cancelled, and this
  /// object must then be dropped. Otherwise it sets `argument` and `dataset_value`, and the next
  /// two methods may be called.
  bool attach_processes(const std::shared_ptr<AttemptProcesses>& processes);
  const Payload& get_procedure() const {
    return get_batch().is_coalesced ? own_procedure_ : get_batch().procedure;
  }
  /// The same for every attempt of the task.
  uint64_t get_lineage() const { return lineage_; }
  /// The process has begun to run, so another attempt may start. Idempotent.
  void report_running();
  /// For traces. A call of `end_transfer` without one of `begin_transfer` does nothing.
  void add_compilation_time(Duration time) { phases_.compiling += time; }
  void begin_transfer();
  void end_transfer();
  /// Call once, when the process has ended. `has_had_children` is whether it has started a process
  /// or a task, of which the TaskExecutor may not have heard yet.
  void report_result(AttemptResult result, bool has_had_children);

  Payload argument;
  std::shared_ptr<const Payload> dataset_value;  ///< Set if this node holds the dataset.

 private:
  RangeRunner* runner_;
  RunningRangePtr range_;
  RunningRange::Slot* slot_;
  Payload own_procedure_;
  uint64_t lineage_ = 0;
  std::optional<Instant> running_time_;
  std::optional<Instant> transfer_start_time_;
  PhaseTimes phases_;
};

}  // namespace alate
