#pragma once

#include <boost/unordered_map.hpp>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/storage/dataset_store.h"
#include "cluster/tasks/task_admission.h"
#include "cluster/tasks/task_dispatcher.h"

namespace alate {

/// The processes of one attempt on this node.
class AttemptProcesses {
 public:
  virtual ~AttemptProcesses() = default;
  virtual void permit_effects() = 0;
  /// Must not call the executor before it returns.
  virtual void kill_processes() = 0;
};

/// The account that pays for the attempts of one frame.
class BatchAccount {
 public:
  virtual ~BatchAccount() = default;
  virtual TaskLevel get_level() const = 0;
  /// The fraction of its share of this node's memory that is in use.
  virtual double get_memory_pressure() const = 0;
  /// Ends the charge for the frame, none of whose attempts is still queued.
  virtual void release_queue_memory() = 0;
};

/// What the attempts of one frame have in common.
struct AttemptBatch {
  Bytes context;
  Payload procedure;
  std::unique_ptr<BatchAccount> account;
  size_t running_count = 0;
};

struct AttemptRequest {
  AttemptId id;
  std::shared_ptr<AttemptBatch> batch;
  uint64_t lineage = 0;  ///< The same for every attempt of the task.
  std::string dataset_name;
  ContentHash dataset_hash{};
  Payload argument;
  std::optional<Payload> dataset_value;  ///< The host may set it as the attempt starts.
};

/// Runs attempts as processes.
class TaskHost {
 public:
  virtual ~TaskHost() = default;
  /// Charges the account in `context` for a frame of `byte_count` bytes. Throws DecodeError.
  virtual std::unique_ptr<BatchAccount> open_account(ByteView context, size_t byte_count) = 0;
  /// After this call returns, the host calls TaskAdmission::report_running if the process runs, and
  /// then TaskExecutor::complete_attempt once.
  virtual std::unique_ptr<AttemptProcesses> start_attempt(AttemptRequest request,
                                                          bool is_permitted) = 0;
  /// Kills any processes of an attempt that the executor no longer tracks. May be slow.
  virtual void kill_untracked_attempt(const AttemptId& id) = 0;
  /// From zero to kFullLoad.
  virtual uint8_t get_load() = 0;
};

/// Runs the attempts that callers send to this node and returns their results. It tracks each
/// attempt that has processes here until its caller permits or cancels it.
///
/// Invariants:
/// 1. While the caller may return, only the node of an attempt's first process kills the attempt
///    without a cancellation. So no process waits for a child that was killed alone.
/// 2. ResultKind::kNotFound is answered only for an attempt that was never permitted here.
class TaskExecutor final : public Service {
 public:
  TaskExecutor(const ClusterServices& services, TaskDispatcher& dispatcher, DatasetStore& datasets,
               TaskHost& host);

  /// The attempt's first process has exited. `has_survivors` is whether it has others here.
  /// `charge` is kept until the caller has the result.
  void complete_attempt(const AttemptId& id, ResultKind kind, Payload result, bool has_survivors,
                        std::shared_ptr<void> charge = nullptr);
  /// Call when an attempt that is not yet permitted starts a task here.
  void track_attempt(const AttemptId& id, std::unique_ptr<AttemptProcesses> processes);
  /// Call when such an attempt starts a remote process, or when one of its processes arrives here.
  void join_attempt(const AttemptId& id, std::unique_ptr<AttemptProcesses> processes);
  /// Asks the caller to permit a tracked attempt, which forbids other attempts of its task.
  void request_claim(const AttemptId& id);
  /// Asks the callers of `id` and of its ancestors to cancel all other attempts, and to start none
  /// except after a failure. `on_done` gets false if `id` itself has been cancelled.
  void request_exclusive_run(const AttemptId& id, Exclusivity reason,
                             std::function<void(bool)> on_done);
  /// Asks to be told of the cancellation of a permitted attempt whose process has migrated here.
  void report_permitted_arrival(const AttemptId& id);

  size_t get_attempt_count() const { return attempts_.size(); }
  TaskAdmission& get_admission() { return admission_; }

  void handle_frame(NodeId source, ByteView payload) override;
  void handle_epoch_end(NodeId peer) override;
  void handle_peer_exit(NodeId peer) override;
  void handle_flush() override;
  void continue_drain(std::vector<std::string>& remaining) override;

 private:
  struct Attempt {
    std::unique_ptr<AttemptProcesses> processes;
    std::shared_ptr<AttemptBatch> batch;  // Set while its first process runs here.
    std::string dataset_name;
    Instant start_time;
    bool is_pinned = false;
    bool is_permitted = false;
    bool is_exclusive = false;
    bool has_requested_claim = false;
    bool has_dependents = false;
  };
  struct Result {
    AttemptId id;
    ResultKind kind;
    bool has_survivors = false;
    Payload value;
    std::shared_ptr<void> charge;
    bool is_irreplaceable = false;  // The attempt may have caused an effect.
  };
  /// An irreplaceable result for a client whose epoch ended before it was acknowledged.
  struct KeptResult {
    Result result;
    TimerId expiry_timer;
  };

  void handle_run(NodeId caller, ByteReader& reader);
  bool is_misplaced(const AttemptRequest& request) const;
  void mark_exclusive(const AttemptId& id);
  void permit_attempt(const AttemptId& id);
  void cancel_attempt(const AttemptId& id);
  void forget_attempt(const AttemptId& id);
  void queue_result(Result result);
  void flush_results(NodeId caller);
  void flush_results_later();
  void handle_exclusive_run_request(ReplyAddress address, ByteView request);

  // In task_resumption.cpp.
  void keep_unacknowledged_results(NodeId client);
  void keep_result(Result result);
  void handle_resume(NodeId client, ByteReader& reader);

  ClusterServices services_;
  TaskDispatcher& dispatcher_;
  DatasetStore& datasets_;
  TaskHost& host_;
  TaskAdmission admission_;
  boost::unordered_map<AttemptId, Attempt> attempts_;
  std::map<NodeId, std::vector<Result>> unsent_results_;
  std::map<AttemptId, KeptResult> kept_results_;
  std::set<NodeId> clients_with_expired_results_;
  std::set<NodeId> callers_to_flush_;
  bool is_flush_timer_running_ = false;
};

}  // namespace alate
