#pragma once

#include <boost/container/flat_map.hpp>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/storage/datasets/dataset_store.h"
#include "cluster/tasks/range_runner.h"
#include "cluster/tasks/task_dispatcher.h"
#include "cluster/tasks/work_stealer.h"

namespace alate {

/// Runs the ranges that callers send to this node and returns their results. Most attempts never
/// leave its RangeRunner. It *tracks* the others one by one: those that ask their caller for
/// anything, start processes or tasks, fail or run long, and those that have only further processes
/// here. It does so until their caller permits or cancels them.
///
/// Invariants:
/// 1. While the caller may return, only the node of an attempt's first process kills the attempt
///    without a cancellation. So no process waits for a child that was killed alone.
/// 2. ResultKind::kNotFound is answered only for an attempt that was never permitted here.
/// 3. An attempt is direct before it asks its caller for anything, or has a remote process.
class TaskExecutor final : public Service,
                           private TaskRelay::Executor,
                           private RangeRunner::Listener {
 public:
  TaskExecutor(const ClusterServices& services, TaskRelay& relay, TaskDispatcher& dispatcher,
               DatasetStore& datasets, TaskHost& host);

  /// For a running attempt whose dataset was not in memory. If another node may be able to
  /// read the dataset, a failure cancels the attempt, and the caller places the task again.
  void fetch_dataset(const AttemptId& id, const TaskDataset& dataset,
                     const DatasetStore::FetchCallback& on_done);
  /// Call before the attempt raises because the node of its migrated first process is down.
  void record_migrated_loss(const AttemptId& id);
  /// Call when an attempt that is not yet permitted starts a task here.
  void track_attempt(const AttemptId& id, std::unique_ptr<AttemptProcesses> processes);
  /// Call when a process of such an attempt arrives here, or is spawned on or migrates to another
  /// node, the `destination`.
  void join_attempt(const AttemptId& id, std::unique_ptr<AttemptProcesses> processes,
                    NodeId destination = kNoNode);
  /// Asks the caller to permit a tracked attempt, which forbids other attempts of its task.
  void request_claim(const AttemptId& id);
  /// Asks the callers of `id` and of its ancestors to cancel all other attempts, and to start none
  /// except after a failure. `on_done` gets false if `id` itself has been cancelled or abandoned.
  void request_exclusive_run(const AttemptId& id, Exclusivity reason,
                             std::function<void(bool)> on_done);
  /// Call when a process of a permitted attempt is spawned on this node or migrates here. Asks to
  /// be told if the attempt is lost.
  void report_permitted_arrival(const AttemptId& id);

  uint64_t get_stolen_count() const { return stealer_.get_stolen_count(); }
  size_t get_attempt_count() const { return attempts_.size() + runner_.get_attempt_count(); }
  std::set<NodeId> list_callers() const;
  TaskAdmission& get_admission() { return runner_.get_admission(); }

  void handle_frame(NodeId source, ByteView payload) override;
  void handle_epoch_end(NodeId peer) override;
  void handle_peer_exit(NodeId peer) override;
  void handle_peer_reachable(NodeId peer) override;
  void handle_flush() override;
  /// Whether the attempt `id` runs here, and a drain may have it rerun elsewhere.
  bool may_abandon_attempt(const AttemptId& id) const;
  void continue_drain(std::vector<std::string>& remaining) override;

 private:
  struct Attempt {
    std::unique_ptr<AttemptProcesses> processes;
    std::shared_ptr<AttemptBatch> batch;   // Set while its first process runs here.
    const TaskDataset* dataset = nullptr;  // Valid while `batch` is set.
    Instant start_time;
    bool is_pinned = false;
    bool is_direct = true;  // If so, its caller is watched. See TaskRelay.
    bool is_permitted = false;
    bool is_exclusive = false;
    bool has_requested_claim = false;
    bool has_requested_rerun = false;
    bool has_dependents = false;
    bool has_migrated_loss = false;
    std::shared_ptr<ScanWindows::Lease> dataset_lease;
    // See AttemptActivity.
    uint64_t event_count = 0;
    boost::container::flat_map<NodeId, uint64_t> destinations;  // See AttemptDestination.
  };
  struct Result {
    AttemptId id;
    ResultKind kind;
    bool has_survivors = false;
    Payload value;
    std::shared_ptr<void> charge;
    bool is_irreplaceable = false;  // The attempt may have caused an effect.
    bool is_relayed = false;        // The relays still have the attempt.
    bool is_interactive = false;
    bool is_large_summand = false;
    PhaseTimes phases;
  };
  /// An irreplaceable result for a client whose epoch ended before it was acknowledged.
  struct KeptResult {
    Result result;
    TimerId expiry_timer;
  };

  void start_range(AttemptRange range) override;
  void cancel_relayed_attempts(const AttemptSet& ids) override;
  void set_unplaced_time(const TaskLevel& level, Instant time) override {
    runner_.get_admission().set_unplaced_time(level, time);
  }

  void complete_attempts(RangeResults results) override;
  void complete_attempt(const AttemptId& id, AttemptResult result) override;
  void report_start(const AttemptSet& ids) override { relay_.report_start(ids); }
  void make_direct(const AttemptId& id) override;

  /// Reports and removes the attempts of `range` that must not run here.
  void reject_attempts(AttemptRange& range);
  /// Starts to track the attempt if the runner has it. Returns null if it has ended or is unknown.
  Attempt* find_attempt(const AttemptId& id);
  void count_ended_attempts(AttemptBatch& batch, size_t count);
  void watch_caller(NodeId caller);
  void unwatch_caller(NodeId caller);
  void mark_exclusive(const AttemptId& id);
  void permit_attempt(const AttemptId& id);
  void confirm_permit(const AttemptId& id);
  void cancel_attempt(const AttemptId& id);
  void abandon_attempt(Result result);
  /// Has the caller run the attempt `id` elsewhere, unless it has granted the claim meanwhile.
  void request_rerun(const AttemptId& id);
  void forget_attempt(const AttemptId& id);
  void queue_result(Result result);
  void flush_results(NodeId caller);
  void flush_results_later();
  void send_results(NodeId caller);
  void handle_exclusive_run_request(ReplyAddress address, ByteView request);
  void give_up_unstarted_attempts(const AttemptSet& ids, NodeId thief);

  // In task_activity.cpp.
  void handle_description_request(const DescribeAttemptsRequest& request,
                                  Responder<DescribeAttemptsRequest> respond);
  bool has_first_process(const AttemptId& id) const;
  DescribeAttemptsRequest::Reply describe_attempts(const std::vector<AttemptId>& ids);

  // In task_resumption.cpp.
  bool may_be_client(NodeId peer) const;
  /// After the end of an epoch, cancels, forgets or announces `max_count` attempts in each step.
  void review_attempts(NodeId caller, size_t max_count);
  void review_attempt(const AttemptId& id);
  bool awaits_review(const AttemptId& id) const;
  void keep_unacknowledged_results(NodeId client);
  void keep_result(Result result);
  /// Returns whether the result of attempt `id` was kept.
  bool resend_kept_result(const AttemptId& id);
  void resend_results_to_reachable_clients();
  void handle_resume(NodeId client, ByteReader& reader);

  ClusterServices services_;
  TaskRelay& relay_;
  TaskDispatcher& dispatcher_;
  DatasetStore& datasets_;
  TaskHost& host_;
  RangeRunner runner_;
  WorkStealer stealer_;
  std::map<AttemptId, Attempt> attempts_;  // Not a hash table, whose growth would stall the node.
  std::map<NodeId, size_t> direct_attempt_counts_;  // By caller. Never zero.
  std::map<NodeId, std::vector<Result>> unsent_results_;
  std::map<NodeId, std::deque<AttemptId>> unreviewed_ids_;  // By unreachable caller. Sorted.
  std::map<AttemptId, KeptResult> kept_results_;
  std::set<NodeId> clients_with_expired_results_;
  /// Each unacknowledged frame of results has a copy.
  const std::shared_ptr<void> drain_guard_ = std::make_shared<char>();
  std::set<NodeId> callers_to_flush_;
  bool is_flush_timer_running_ = false;
  /// Of all attempts, so that the count of one that is forgotten and tracked again still increases.
  uint64_t event_count_ = 0;
};

}  // namespace alate
