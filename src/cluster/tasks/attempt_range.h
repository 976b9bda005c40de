#pragma once

#include <forward_list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/attained_service.h"
#include "base/payload.h"
#include "cluster/tasks/attempt_set.h"
#include "cluster/tasks/task_level.h"

namespace alate {

/// The account that pays for the attempts of one frame.
class BatchAccount {
 public:
  virtual ~BatchAccount() = default;
  virtual TaskLevel get_level() const = 0;
  /// The fraction of its share of this node's memory that is in use. Thread-safe.
  virtual double get_memory_pressure() const = 0;
  /// Whether as many of its processes wait for a worker to continue a computation as this node has
  /// workers. Thread-safe.
  virtual bool has_computing_backlog() const = 0;
  virtual bool is_job() const = 0;
  /// The frames of interactive accounts have an UrgencyLimiter that batch work cannot exhaust.
  virtual const std::shared_ptr<AttainedService>& get_service() const = 0;
  /// Ends the charge for the frame, none of whose attempts is still queued. Calls do not overlap.
  virtual void release_queue_memory() = 0;
};

struct TaskDataset {
  std::string name;
  std::optional<ContentHash> hash;  ///< Set if a client has seen the dataset's record.
};

/// What the attempts of one frame have in common.
struct AttemptBatch {
  /// The result lives as long as the batch.
  const TaskDataset* add_dataset(TaskDataset dataset) {
    return &datasets.emplace_front(std::move(dataset));
  }

  GlobalId group;              ///< The id of its first task.
  NodeId first_hop = kNoNode;  ///< The node that got it from the caller; kNoNode at the caller.
  uint64_t lineage = 0;
  uint64_t code_key = 0;   ///< See TaskGroup.
  Duration submit_time{};  ///< By the caller's TaskHost::read_wall_clock.
  bool is_pinned = false;
  bool is_permitted = false;
  bool is_sum = false;  ///< Results are parts for TaskHost::merge_sums.
  bool ends_with_caller = false;
  bool is_idempotent = false;
  /// Its tasks are consecutive calls of `async`. Each argument is a result of pack_async_call.
  bool is_coalesced = false;
  Bytes context;
  Payload procedure;
  std::unique_ptr<BatchAccount> account;
  std::forward_list<TaskDataset> datasets;
  size_t running_count = 0;
  Instant arrival_time;  ///< On this node.
};

/// Why an attempt runs beside another of its task.
enum class HedgeReason : uint8_t { kNone, kSilence, kLongSilence, kStraggler };

/// One attempt of an AttemptRange.
struct RangeElement {
  uint64_t serial = 0;                   ///< Of its task.
  const TaskDataset* dataset = nullptr;  ///< Null if any server may run it.
  Payload argument;
};

/// What the attempts of one range have in common.
struct RangeHeader {
  friend bool operator==(const RangeHeader&, const RangeHeader&) = default;

  AttemptId get_id(uint64_t serial) const { return {{batch->group.node, serial}, number}; }

  std::shared_ptr<AttemptBatch> batch;
  uint32_t number = 0;
  NodeId executor = kNoNode;      ///< Set once the attempts are placed.
  NodeId avoided_node = kNoNode;  ///< Earlier attempts were lost or are delayed there.
  Duration queue_time{};          ///< For which the attempts have waited for their placement.
  HedgeReason hedge_reason = HedgeReason::kNone;
  bool needs_start_report = false;  ///< See TaskPacer.
  bool bypasses_entry = false;
  bool may_fetch_dataset = false;  ///< If not, only a holder of its dataset runs an attempt.
  bool is_location_fresh = false;  ///< This node has looked up the dataset for these attempts.
};

/// Attempts of one group that travel together: the unit of placement, flow control and reports.
/// Placement divides a range among the executors, so its serials ascend but need not be
/// consecutive.
struct AttemptRange : RangeHeader {
  /// Bounds the time for which one range holds the node's lock.
  static constexpr size_t kMaxSize = 1024;

  AttemptSet list_ids() const {
    AttemptSet ids(batch->group.node, number);
    for (const RangeElement& element : elements) ids.add_serial(element.serial);
    return ids;
  }

  std::vector<RangeElement> elements;
};

/// Consecutive arguments usually refer to the same code and segments, which then count and travel
/// once.
inline bool have_same_dependencies(const Payload& first, const Payload& second) {
  return first.dependencies.blobs == second.dependencies.blobs &&
         first.dependencies.references == second.dependencies.references &&
         first.dependencies.is_refused == second.dependencies.is_refused;
}

}  // namespace alate
