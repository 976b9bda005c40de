#pragma once

#include <deque>

#include "cluster/tasks/attempt_map.h"
#include "cluster/tasks/relay_frames.h"
#include "cluster/tasks/task_admission.h"

namespace alate {

/// The results of some attempts of one range, none of which has asked its caller for anything.
struct RangeResults {
  struct DirectResult {
    uint64_t serial = 0;
    Payload value;
    std::shared_ptr<void> charge;
    PhaseTimes phases;
  };

  RunningRangePtr range;
  AttemptSet ids;        ///< Without those that were cancelled while their results were collected.
  Duration run_time{};   ///< The mean.
  AttemptReport report;  ///< For the relays. It may name no attempt.
  std::vector<DirectResult> direct_results;  ///< The others, which go straight to the caller.
  /// How many of the attempts used each dataset, which may be listed several times.
  std::vector<std::pair<const TaskDataset*, size_t>> dataset_counts;
};

/// Whether the result of an attempt that is not direct returns through the relays.
bool may_relay_result(const AttemptBatch& batch, NodeId executor, ResultKind kind,
                      const Payload& value);

/// Runs a TaskExecutor's ranges. It has each attempt until its result is collected, it is
/// cancelled, or the executor tracks it. Methods need the node's lock, unless they say otherwise.
///
/// The worker that finishes a range packs its results, and adds those of a sum. So does one that
/// finds many bytes of results in a range. Otherwise a result waits for at most 5 ms.
class RangeRunner {
 public:
  /// The TaskExecutor.
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void complete_attempts(RangeResults results) = 0;
    /// For an attempt that is tracked, or whose result cannot be packed with others.
    virtual void complete_attempt(const AttemptId& id, AttemptResult result) = 0;
    virtual void report_start(const AttemptSet& ids) = 0;
    /// The attempt, which may have ended, started so long ago that no relay's failure must end it.
    virtual void make_direct(const AttemptId& id) = 0;
  };
  /// An attempt that has left the runner for the executor.
  struct TrackedAttempt {
    RunningRangePtr range;
    const TaskDataset* dataset = nullptr;
    std::unique_ptr<AttemptProcesses> processes;  ///< Also if they do not exist yet.
  };

  RangeRunner(Endpoint& endpoint, TaskHost& host, Listener& listener, size_t thread_count);

  void add_range(const RunningRangePtr& range);
  /// Returns nothing unless the runner has the attempt, and it has not finished.
  std::optional<TrackedAttempt> track_attempt(const AttemptId& id);
  bool is_unfinished(const AttemptId& id) const;
  /// Returns those of `ids` that have not started, and now never do. cancel_attempts() must follow.
  AttemptSet prevent_starts(const AttemptSet& ids);
  /// Kills those of `ids` that the runner has, and returns them by range.
  AttemptMap<RunningRange>::Parts cancel_attempts(const AttemptSet& ids);
  /// A range may be listed several times.
  std::vector<RunningRangePtr> list_ranges() const;
  size_t get_attempt_count() const { return ranges_.get_size(); }
  TaskAdmission& get_admission() { return admission_; }

  // For StartedAttempt. Thread-safe.
  Instant read_clock() { return host_.read_clock(); }
  void finish_attempt(const RunningRangePtr& range, RunningRange::Slot& slot, AttemptResult result,
                      bool has_had_children);

 private:
  class TrackedProcesses;

  /// Thread-safe. `may_add` is false under the node's lock.
  void collect_results(const RunningRangePtr& range, bool may_add);
  void schedule_collection(const RunningRangePtr& range);
  void remove_attempts(const RunningRangePtr& range, const AttemptSet& ids);
  void schedule_age_check();
  /// Returns whether `range` needs another check.
  bool detach_old_attempts(RunningRange& range, size_t& detached_count);

  Endpoint& endpoint_;
  TaskHost& host_;
  Listener& listener_;
  TaskAdmission admission_;
  AttemptMap<RunningRange> ranges_;
  std::vector<std::weak_ptr<RunningRange>> uncollected_ranges_;
  TimerId collection_timer_;  // Runs unless that list is empty.
  struct AgeCheck {
    Instant due_time;
    std::weak_ptr<RunningRange> range;
  };
  std::deque<AgeCheck> age_checks_;
  bool is_age_check_scheduled_ = false;
};

}  // namespace alate
