#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <map>

#include "cluster/membership/server_view.h"
#include "cluster/tasks/task_host.h"

namespace alate {

struct CongestionNotice {
  bool is_empty() const { return delay <= Duration::zero() && !lacks_datasets; }

  Duration delay{};  ///< Zero unless the sender is congested.
  /// The sender is loading datasets, or has too little memory for them.
  bool lacks_datasets = false;
};

/// Tells the cluster which executors would delay an interactive task. Only an executor itself has
/// enough samples for that: a node that places tasks meets most executors once in seconds.
///
/// An executor that has recently had tasks measures its *delay*: how late its timers are, which
/// shows a machine that stalls, and for how long interactive work has been waiting for a worker.
/// While that is high, the executor is *congested*, and repeats a notice to the other executors and
/// to its recent clients. So does one that lacks some of its datasets. A notice expires, and
/// affects only placement.
class CongestionMonitor {
 public:
  /// With fewer executors, doing without one costs more than its delays do.
  static constexpr size_t kMinExecutorCount = 4;

  CongestionMonitor(Endpoint& endpoint, const ServerView& servers, TaskHost& host)
      : endpoint_(endpoint), servers_(servers), host_(host) {}

  void set_dataset_test(std::function<bool()> lacks_datasets) {
    lacks_datasets_ = std::move(lacks_datasets);
  }
  /// Call for each frame of tasks. `client` is its sender if that is a client, or else kNoNode.
  void record_tasks(NodeId client);
  void handle_notice(NodeId source, CongestionNotice notice);

  /// Zero unless `node`, which may be this one, is congested.
  Duration get_delay(NodeId node) const { return get_notice(node).delay; }
  bool lacks_datasets(NodeId node) const { return get_notice(node).lacks_datasets; }
  bool is_congested(NodeId node) const { return get_delay(node) > Duration::zero(); }
  /// Whether this node is congested by its own tasks.
  bool is_overloaded() const;

 private:
  struct Entry {
    CongestionNotice notice;
    Instant time;
  };

  void schedule_sample();
  void take_sample(Instant due_time);
  void send_notices(const CongestionNotice& notice);
  /// Empty if `node` has sent none recently.
  CongestionNotice get_notice(NodeId node) const;
  Duration get_notice_interval() const;

  Endpoint& endpoint_;
  const ServerView& servers_;
  TaskHost& host_;
  std::function<bool()> lacks_datasets_ = [] { return false; };
  boost::unordered_flat_map<NodeId, Entry> notices_;  // The latest of each node, also of this one.
  std::map<NodeId, Instant> client_times_;            // Of each client's latest frame.
  Instant task_time_;
  bool is_sampling_ = false;
  Duration backlog_age_{};
  // Moving averages over time.
  Seconds stall_delay_{};
  Seconds backlog_delay_{};
};

}  // namespace alate
