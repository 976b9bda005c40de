#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "cluster/jobs/job_checkpointer.h"
#include "cluster/jobs/job_file_check.h"
#include "cluster/jobs/job_log.h"
#include "cluster/jobs/job_references.h"
#include "cluster/jobs/job_requests.h"
#include "cluster/tasks/task_dispatcher.h"
#include "cluster/traces/task_trace.h"

namespace alate {

/// One run of a job on this node. It writes itself into the job's record, runs the thunk as a task,
/// stores the result and log, and commits the outcome.
///
/// Invariants:
/// 1. Only a run makes the record name that run, and the thunk starts only afterwards.
/// 2. Unless the job is idempotent, effects are permitted only once the run has committed a claim
///    or its outcome.
/// 3. An outcome is disclosed only as the catalog has reported it.
/// 4. The run ends only when the record can no longer name it. It repeats a transaction whose
///    outcome is unknown, so a live node has every run that the catalog assigns to it.
/// 5. A checkpoint is from before the first effect, and commits only while the record names the
/// run.
class JobRun : public std::enable_shared_from_this<JobRun> {
 public:
  /// Gets the job's last record if the job has ended, and else null.
  using EndCallback = std::function<void(const JobRecord*)>;

  /// `record` names this run. It is to replace the record of `revision`, or none.
  JobRun(const JobServices& services, TaskDispatcher& dispatcher, JobReferences& references,
         JobRecord record, Revision revision, EndCallback on_end);

  /// Stores `thunk` and creates the record. `on_started` gets nothing if the submission exists.
  void submit_job(Payload thunk, CompletionCallback on_started);
  /// As submit_job(), for a record that exists.
  void take_over_job(CompletionCallback on_started);

  /// Reads the record, and ends the run if that no longer names it.
  void verify_record();
  /// Replies when the run ends, or after `max_wait`.
  void answer_query(const QueryRunRequest& request, Responder<QueryRunRequest> respond);
  /// Has no effect once the outcome is decided, or on an unprepared run that has not started.
  void cancel_job();
  /// Ignores the thunk's outcome from now on, but lets it run until cancel_job(), which must
  /// follow. A thunk that has not started never does.
  void prepare_cancellation();
  /// Stops the thunk, and asks servers to take the job over until one has. Needs is_repeatable().
  void hand_over_job();
  /// Makes a repeatable run wait at its first effect, and so stay repeatable. A claim that the
  /// catalog has certainly not applied is withdrawn.
  void withhold_claim() { is_claim_withheld_ = true; }
  /// Requests the claim that withhold_claim() has deferred, if the run is no longer repeatable.
  void review_deferred_claim();
  /// Whether the job could start again elsewhere, as far as its effects and dataset puts go.
  bool is_repeatable() const;

  /// An epoch with `node` has ended while that had a process of the job, or was about to get one.
  /// kNoNode stands for such a loss before the checkpoint. The job starts again if it stalls.
  void handle_process_loss(NodeId node);

  // In job_run_checkpoint.cpp.
  /// Null unless the thunk is executing, and has begun no effect.
  JobCheckpointer* find_checkpointer() const { return checkpointer_.get(); }
  /// Null unless the run waits for restore_checkpoint().
  const SharedBytes& get_checkpoint_file() const { return checkpoint_file_; }
  void restore_checkpoint(const JobCheckpoint& checkpoint);
  /// What the checkpoint will need that its user's share does not count yet.
  size_t get_reserved_memory_size() const;
  const std::string& get_user() const { return record_.user; }
  /// For a write of the job that has found no space. Removes the checkpoint and takes no further
  /// one. Returns whether its space may still be about to become free.
  bool release_checkpoint_space();
  /// As hand_over_job(), but the next run does not use the checkpoint.
  void restart_from_beginning();

  const std::string& get_name() const { return record_.name; }
  /// The record of a running job, with its current progress and without its thunk.
  JobRecord get_status() const;
  const std::shared_ptr<TaskCounts>& get_progress() const { return progress_; }
  /// The maps that have ended in this run.
  TaskTrace& get_trace() { return trace_; }
  JobLog& get_log() { return log_; }
  JobFileCheck& get_file_check() { return file_check_; }
  bool is_executing() const { return group_ != nullptr; }
  /// The outermost task of the job's processes. Needs is_executing().
  GlobalId get_job_task() const { return {record_.run.node, group_->first_serial}; }
  uint64_t get_run_number() const { return record_.run_number; }

 private:
  enum class Phase : uint8_t {
    kStoringThunk,
    kAcquiring,
    kRunning,
    kAwaitingRestart,
    kHandingOver,
    kAwaitingCancellation,
    kStoringOutcome,
    kCommittingOutcome,
    kEnded,
  };

  enum class RetryKind : uint8_t { kNone, kInOutage, kWithoutOutage };

  /// Returns a callback that calls `action`, unless set_phase() has been called since.
  template <typename Action>
  auto bind_to_phase(Action action) {
    return [weak_run = weak_from_this(), count = phase_change_count_,
            action = std::move(action)](const auto&... arguments) {
      const auto run = weak_run.lock();
      if (run && run->phase_change_count_ == count) action(arguments...);
    };
  }
  void set_phase(Phase phase);

  /// Sends the next request to the catalog, if one is needed and none is in flight.
  void reconcile_record();
  enum class SentChange : uint8_t { kOther, kCheckpoint, kOutcome };
  void handle_entry(const JobEntry& entry, SentChange sent_change);
  void handle_catalog_failure(Failure failure);
  void report_start(const std::optional<Failure>& failure);
  void refuse_start(const Failure& failure);
  void request_takeover();
  void end_run(const JobRecord* ended_record);

  void load_thunk(Instant start_time);
  void start_thunk(Payload thunk);
  void handle_claim_request();
  void stop_thunk();

  // In job_run_checkpoint.cpp.
  bool has_usable_checkpoint() const;
  void load_checkpoint(const Payload& thunk, Instant start_time);
  void start_checkpointer(const Payload& thunk);
  void stop_checkpointer();
  void commit_checkpoint(const JobStore::Callback& on_done);
  void remove_checkpoint(const JobStore::Callback& on_done);

  // In job_run_restart.cpp.
  /// Returns false if `raised` is the outcome of the job.
  bool try_restart_job(const RaisedValue& raised);
  void schedule_stall_check(Instant last_active_time);
  bool has_down_server() const;
  bool is_node_down(const std::string& node_name) const;
  /// Whether another run could succeed once the node `node_name`, which is down, has returned.
  bool should_await_node(const std::string& node_name) const;
  /// Waits for the node `node_name`, or for every server if that is empty.
  void wait_for_servers(Instant deadline, const std::string& node_name);

  // In job_run_outcome.cpp.
  void handle_thunk_exit();
  void finish_job(JobState state, std::string failure = {}, Payload result = {});
  void store_result();
  void handle_result_failure(const Failure& failure);
  void store_log();
  /// Sets `inline_content` if `content` is small, and otherwise `upload`.
  void store_content(const SharedBytes& content, std::optional<Bytes>& inline_content,
                     UploadPtr& upload, const CompletionCallback& on_done);

  static constexpr std::chrono::milliseconds kRetryDelay{250};

  const JobServices& services_;
  TaskDispatcher& dispatcher_;
  JobReferences& references_;
  EndCallback on_end_;
  CompletionCallback on_started_;
  Phase phase_ = Phase::kStoringThunk;
  uint64_t phase_change_count_ = 0;

  JobRecord record_;  // After kAcquiring, as the catalog has it at `revision_`.
  Revision revision_;
  JobUploads uploads_;
  bool is_request_in_flight_ = false;
  bool may_be_acquired_ = false;
  bool needs_claim_ = false;
  bool may_be_claimed_ = false;  // A transaction with the claim has an unknown outcome.
  bool is_claim_withheld_ = false;
  bool is_claim_deferred_ = false;
  bool needs_verification_ = false;
  bool is_cancellation_prepared_ = false;
  bool is_cancellation_requested_ = false;
  RetryKind retry_kind_ = RetryKind::kNone;  // The takeover commits the counts of retries.
  TimerId verification_timer_;

  Payload value_;              // The submitted thunk until it starts, and later the result.
  std::string thunk_failure_;  // Set while the thunk has been unreadable for a long time.
  TaskGroupPtr group_;
  std::shared_ptr<TaskCounts> progress_ = std::make_shared<TaskCounts>();
  TaskTrace trace_;
  JobLog log_;
  JobFileCheck file_check_{services_};
  std::map<TimerId, Responder<QueryRunRequest>> waiters_;

  const bool counts_as_resumption_;
  bool has_thunk_objects_ = false;
  SharedBytes checkpoint_file_;
  bool has_resumed_ = false;
  Instant resumption_time_;
  bool has_lost_process_ = false;
  std::set<NodeId> lost_nodes_;  // The arguments of handle_process_loss().
  bool discards_checkpoint_ = false;
  bool is_checkpoint_released_ = false;
  Instant space_release_time_ = Instant::min();  // When its space should be free.
  std::string checkpoint_obstacle_;
  JobTime checkpoint_time_{};
  std::shared_ptr<JobCheckpointer> checkpointer_;
  UploadPtr checkpoint_upload_;        // Until its commit has ended.
  size_t checkpoint_memory_size_ = 0;  // Of that upload.

  JobRecord outcome_;
  bool was_thunk_repeatable_ = true;  // When it ended.
  SharedBytes stored_result_;
  std::string space_failure_;           // Set while the disks have no space for the result.
  StorageQuota::Charge result_charge_;  // Set once the result has had to wait.
};

}  // namespace alate
