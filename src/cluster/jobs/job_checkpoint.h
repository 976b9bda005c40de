#pragma once

#include <vector>

#include "cluster/tasks/task_group.h"

namespace alate {

/// The results of some tasks of one map, by ascending index.
class FinishedTaskList {
 public:
  FinishedTaskList() = default;
  /// Throws DecodeError unless `encoding` is a result of get_encoding() for a map of `task_count`.
  FinishedTaskList(Payload encoding, uint64_t task_count);

  /// `index` must exceed every earlier one.
  void append_result(size_t index, const Payload& result);
  std::vector<FinishedTask> list_tasks() const;
  const Payload& get_encoding() const { return encoding_; }

 private:
  Payload encoding_;
  size_t next_index_ = 0;
};

/// A job whose main process waits in a map, and that has begun no outside effect. It is valid only
/// for the wire version that wrote it, as the snapshot of a migrating process is.
struct JobCheckpoint {
  /// The main process. A resumed one starts its map again, which then gets `finished_tasks`.
  Payload process;
  Bytes log;
  bool is_log_closed = false;  ///< `log` ends with the notice that further output is dropped.
  /// Says which writes are in `log`, so that the unfinished tasks do not repeat theirs.
  Bytes log_writers;
  TaskCounts earlier_progress;  ///< When the map started.
  /// A node with a process of the job has failed, so the main process may wait for that process.
  bool has_lost_process = false;
  uint64_t task_count = 0;
  FinishedTaskList finished_tasks;
  /// The ended processes of the job to which a signal of the main process is no outside effect.
  std::vector<GlobalId> remote_processes;

  Payload encode() const;
  /// Throws DecodeError.
  static JobCheckpoint decode(const Payload& payload);
};

}  // namespace alate
