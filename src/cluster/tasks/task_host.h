#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "cluster/tasks/attempt_range.h"

namespace alate {

class StartedAttempt;

/// The processes of one attempt on this node. Thread-safe.
class AttemptProcesses {
 public:
  virtual ~AttemptProcesses() = default;
  virtual void permit_effects() = 0;
  /// Must not call the executor before it returns.
  virtual void kill_processes() = 0;
};

/// Runs attempts as processes.
class TaskHost {
 public:
  using SumParts = std::shared_ptr<std::vector<Bytes>>;
  /// Gets nothing if the parts cannot be added.
  using SumCallback = std::function<void(std::optional<Bytes>)>;

  virtual ~TaskHost() = default;
  /// Charges the account in the context of `batch` for `byte_count` bytes. Throws DecodeError.
  virtual std::unique_ptr<BatchAccount> open_account(const AttemptBatch& batch,
                                                     size_t byte_count) = 0;
  /// Kills any processes of an attempt that the executor no longer tracks. May be slow.
  virtual void kill_untracked_attempt(const AttemptId& id) = 0;
  /// For each of `ids`, which are not permitted: its number of processes on this node, plus one if
  /// one of its signals has yet to be delivered from here, or one of its processes to arrive.
  virtual std::vector<size_t> count_activities(const std::vector<AttemptId>& ids) = 0;
  /// The least service of the accounts that are not batch work, and have a task or computation that
  /// waits for a worker. Duration::max() if there is none.
  virtual Duration find_backlog_service() = 0;
  bool has_interactive_backlog() { return find_backlog_service() != Duration::max(); }
  /// How many cores the workers of this node can use. Other nodes of its machine share them.
  virtual size_t get_core_count() const = 0;
  /// Calls `add_sums` without the node's lock, and `on_done` with it, after this call returns.
  virtual void merge_sums(SumParts parts, SumCallback on_done) = 0;

  // These are called on any thread, with or without the node's lock.

  /// Creates the first process of `attempt`, and returns false if
  /// StartedAttempt::attach_processes does. Calls no other method of `attempt` that changes it.
  virtual bool start_attempt(StartedAttempt attempt) = 0;
  /// Returns nothing if `parts` cannot be added.
  virtual std::optional<Bytes> add_sums(const std::vector<Bytes>& parts) = 0;
  /// Calls `callback` with the node's lock, after this call returns, in the order of posting.
  virtual void post_callback(std::function<void()> callback) = 0;
  /// As post_callback, but only after the console output for `caller` that is buffered here.
  virtual void post_after_output(NodeId caller, std::function<void()> callback) = 0;
  /// From zero to kFullLoad.
  virtual uint8_t get_load() = 0;
  /// On the clock of Endpoint::get_now.
  virtual Instant read_clock() = 0;
  /// The time since the Unix epoch. Only traces depend on it.
  virtual Duration read_wall_clock() = 0;
};

}  // namespace alate
