#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "cluster/channel/endpoint.h"
#include "cluster/request_service.h"
#include "cluster/routing/route_table.h"
#include "cluster/routing/routed_signal.h"

namespace alate {

/// The links, monitors and requests that local processes hold on remote ones. A watch is stored as
/// the signal that started it, and keeps heartbeats running to the node of its target.
///
/// When a target migrates, the answer to a watch may already have left its old node and been lost
/// there. So a watch that follows its target fails unless a kMoved confirms, within
/// kFailureTimeout, that the target took it along. It also waits for a round trip to the old node,
/// or for the end of that epoch, because a stall or backlog at either end can delay the kMoved, and
/// then until that node holds no signal for the watcher, which may be migrating itself.
///
/// If an epoch ends with more than kStepSize watches, they are *failing*: each fails in one of
/// several later steps, whatever its two processes do meanwhile, unless it is removed first.
class WatchTable {
 public:
  /// Failing this many watches takes a few milliseconds.
  static constexpr size_t kStepSize = 8192;

  /// `fail_watch` gets each watch that was not confirmed in time, and the node that owed the
  /// answer. `has_bounced` tells whether a frozen process has bounced a signal from a node.
  WatchTable(Endpoint& endpoint, RequestService& requests,
             std::function<bool(GlobalId, NodeId)> has_bounced,
             std::function<void(const RoutedSignal&, NodeId)> fail_watch);
  ~WatchTable();

  /// Does nothing if the watch exists, or is confirmed at this node.
  void add_watch(const RoutedSignal& watch, Route confirmed_route, Route current_route = {});
  void confirm_watch(const RoutedSignal& watch, Route route);
  /// The last route at which the target is known to have had `watch`, if that is in the table.
  std::optional<Route> find_confirmed_route(const RoutedSignal& watch) const;
  void remove_watch(const RoutedSignal& watch);
  /// As remove_watch() for a watcher that has migrated away, but keeps a failing watch.
  void release_watch(const RoutedSignal& watch);
  /// Removes the watch that a local process no longer holds after it has sent or
  /// received `signal`, if there is one.
  void remove_ended_watch(const RoutedSignal& signal, bool is_outgoing);

  /// `target` is now at `route`. Returns whether any watch on it remains.
  bool move_target(GlobalId target, Route route);
  /// The watches whose target is at `node`, apart from failing ones.
  std::vector<RoutedSignal> list_watches(NodeId node, size_t max_count = SIZE_MAX) const;
  size_t get_watch_count() const;

  /// The epoch with `node` has ended. Returns its watches, or else makes them failing.
  std::vector<RoutedSignal> begin_failure(NodeId node);
  bool has_failure_steps() const;
  /// Does a step of about kStepSize entries, which ends some failing watches or frees ended ones.
  /// Returns their node, and by watcher the watches that the caller must report.
  std::pair<NodeId, std::map<GlobalId, std::vector<RoutedSignal>>> continue_failure();

 private:
  struct Entry;
  struct Entries;

  void insert_entry(Entry entry);
  void expire_unconfirmed_watches();
  bool is_still_unconfirmed(const Entry& entry) const;
  void await_confirmations(NodeId former_node, std::vector<Entry> entries);
  void await_release(NodeId former_node, const std::vector<GlobalId>& watchers,
                     const std::function<void()>& on_done);

  Endpoint& endpoint_;
  RequestService& requests_;
  std::unique_ptr<Entries> entries_;
  std::function<bool(GlobalId, NodeId)> has_bounced_;
  std::function<void(const RoutedSignal&, NodeId)> fail_watch_;
};

}  // namespace alate
