#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/attained_service.h"
#include "base/mix_bits.h"
#include "base/payload.h"
#include "cluster/tasks/task_frames.h"
#include "cluster/tasks/task_level.h"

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
  /// The frames of interactive accounts have an UrgencyLimiter that batch work cannot exhaust.
  virtual const std::shared_ptr<AttainedService>& get_service() const = 0;
  /// Ends the charge for the frame, none of whose attempts is still queued.
  virtual void release_queue_memory() = 0;
};

/// What the attempts of one frame have in common.
struct AttemptBatch {
  GlobalId group;              ///< The id of its first task.
  NodeId first_hop = kNoNode;  ///< The node that got it from the caller; kNoNode at the caller.
  uint64_t lineage = 0;
  bool is_pinned = false;
  bool is_permitted = false;
  bool is_sum = false;  ///< Results are parts for TaskHost::merge_sums.
  bool ends_with_caller = false;
  bool is_idempotent = false;
  Bytes context;
  Payload procedure;
  std::unique_ptr<BatchAccount> account;
  size_t running_count = 0;
};

/// Why an attempt runs beside another of its task.
enum class HedgeReason : uint8_t { kNone, kSilence, kLongSilence, kStraggler };

struct AttemptRequest {
  size_t get_task_index() const { return id.task.serial - batch->group.serial; }
  /// The same for every attempt of the task.
  uint64_t get_lineage() const { return mix_bits(batch->lineage + mix_bits(get_task_index() + 1)); }

  AttemptId id;
  std::shared_ptr<AttemptBatch> batch;
  std::string dataset_name;
  std::optional<ContentHash> dataset_hash;  ///< Set if a client has seen the dataset's record.
  Payload argument;
  std::optional<Payload> dataset_value;  ///< Set by the host, if this node holds the dataset.
  NodeId executor = kNoNode;             ///< Set once the attempt is placed.
  NodeId avoided_node = kNoNode;         ///< An earlier attempt was lost or is delayed there.
  HedgeReason hedge_reason = HedgeReason::kNone;
  bool needs_start_report = false;  ///< See TaskPacer.
  bool bypasses_entry = false;
  bool may_fetch_dataset = false;  ///< If not, only a holder of the dataset runs the attempt.
  bool is_location_fresh = false;  ///< This node has looked up the dataset for this attempt.
};

/// Runs attempts as processes.
class TaskHost {
 public:
  using SumParts = std::shared_ptr<std::vector<Bytes>>;
  /// Gets nothing if the parts cannot be added.
  using SumCallback = std::function<void(std::optional<Bytes>)>;

  virtual ~TaskHost() = default;
  /// Charges the account in `context` for a frame of `byte_count` bytes. Throws DecodeError.
  virtual std::unique_ptr<BatchAccount> open_account(ByteView context, size_t byte_count) = 0;
  /// After this call returns, the host calls TaskAdmission::report_running if the process runs, and
  /// then TaskExecutor::complete_attempt once.
  virtual std::unique_ptr<AttemptProcesses> start_attempt(AttemptRequest request,
                                                          bool is_permitted) = 0;
  /// Kills any processes of an attempt that the executor no longer tracks. May be slow.
  virtual void kill_untracked_attempt(const AttemptId& id) = 0;
  /// Kills the processes of every attempt of `task`, and of its nested tasks, on every node.
  virtual void fence_task(GlobalId task) = 0;
  /// From zero to kFullLoad.
  virtual uint8_t get_load() = 0;
  /// Adds `parts` without the node's lock, and calls `on_done` with it, after this call returns.
  virtual void merge_sums(SumParts parts, SumCallback on_done) = 0;
};

}  // namespace alate
