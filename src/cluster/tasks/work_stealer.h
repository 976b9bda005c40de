#pragma once

#include <functional>
#include <vector>

#include "base/backoff.h"
#include "cluster/cluster_services.h"
#include "cluster/storage/datasets/dataset_store.h"
#include "cluster/tasks/range_runner.h"

namespace alate {

/// From an ephemeral executor that is nearly idle. The reply is whether the receiver has given up
/// any attempts, which their callers then send to the requester.
struct StealTasksRequest {
  static constexpr std::string_view kMethod = "task.steal";
  using Reply = bool;
  uint32_t max_count = 0;
  bool has_idle_worker = false;
  std::vector<UploadId> cached_files;  ///< Of the datasets that the requester has in memory.
};

/// Moves queued batch work to ephemeral executors, which placement alone would leave idle: they may
/// join after a map has been placed, and they hold no datasets.
///
/// A *thief* asks random executors. Such a *victim* gives up attempts that have not started, as a
/// draining node does, and reports ResultKind::kStolen to their caller. So no guarantee depends on
/// this class. It gives up a dataset's attempts only if the thief has the dataset, or can probably
/// fetch it in the time for which they have waited.
class WorkStealer {
 public:
  /// What it needs of its TaskExecutor.
  struct Callbacks {
    std::function<size_t()> count_attempts;
    /// Cancels those that have still not started, and reports that `thief` should get their tasks.
    std::function<void(const AttemptSet&, NodeId thief)> give_up_attempts;
  };

  WorkStealer(const ClusterServices& services, TaskHost& host, RangeRunner& runner,
              DatasetStore& datasets, Callbacks callbacks);

  /// Call when the executor has received attempts.
  void record_arrival() { arrival_deadline_ = {}; }
  /// Of the attempts that this node has given up.
  uint64_t get_stolen_count() const { return stolen_count_; }

 private:
  struct Candidate {
    AttemptId id;
    const TaskDataset* dataset = nullptr;
    Duration wait_time{};
  };

  void schedule_request(Duration delay);
  void send_request();
  bool handle_request(const StealTasksRequest& request, NodeId thief);
  /// The attempts that may be stolen, the last to start first.
  std::vector<Candidate> list_candidates() const;
  /// Removes the candidates whose dataset would take too long to fetch, and puts first those that
  /// need no transfer.
  void select_by_dataset(std::vector<Candidate>& candidates, const StealTasksRequest& request,
                         NodeId thief) const;

  const ClusterServices& services_;
  TaskHost& host_;
  RangeRunner& runner_;
  DatasetStore& datasets_;
  const Callbacks callbacks_;
  Backoff backoff_;
  uint64_t stolen_count_ = 0;
  Instant arrival_deadline_;  // For the attempts of the last steal.
};

}  // namespace alate
