#pragma once

#include <functional>
#include <map>
#include <set>

#include "cluster/request_service.h"
#include "cluster/tasks/task_host.h"

namespace alate {

/// Runs this node's merges of partial sums, and gives the producers of large parts backpressure:
/// they can wait until their part has been merged. A sum then
/// holds a few parts per producer, however much faster than it they are.
class SumMerger {
 public:
  /// The windows of the tasks bound the memory of smaller parts.
  static constexpr size_t kMaxUnthrottledSize = 256 << 10;

  SumMerger(RequestService& requests, TaskHost& host);

  /// As TaskHost::merge_sums.
  void merge_sums(TaskHost::SumParts parts, TaskHost::SumCallback on_done);
  /// Call after sending parts to `node`, which may be this one. Calls `on_done` later, also if
  /// `node` fails.
  void call_when_merged(NodeId node, std::function<void()> on_done);

 private:
  void await_running_merges(NodeId node, std::function<void()> on_done);
  void answer_waiters();

  RequestService& requests_;
  TaskHost& host_;
  uint64_t merge_count_ = 0;
  std::set<uint64_t> running_serials_;
  std::multimap<uint64_t, ReplyAddress> waiters_;  // By the last serial that each waits for.
};

}  // namespace alate
