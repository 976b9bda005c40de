#pragma once

#include <memory>
#include <vector>

#include "cluster/endpoint.h"
#include "cluster/routed_signal.h"

namespace alate {

/// The links, monitors and requests that local processes hold on remote ones. A watch is stored as
/// the signal that started it, and keeps heartbeats running to the node of its target.
class WatchTable {
 public:
  explicit WatchTable(Endpoint& endpoint);
  ~WatchTable();

  /// Does nothing if the watch exists or `node` is this node.
  void add_watch(const RoutedSignal& watch, NodeId node);
  void remove_watch(const RoutedSignal& watch);
  /// Removes the watch that a local process no longer holds after it has sent or
  /// received `signal`, if there is one.
  void remove_ended_watch(const RoutedSignal& signal, bool is_outgoing);

  /// `target` is now at `node`. Returns whether any watch on it remains.
  bool move_target(GlobalId target, NodeId node);
  /// Removes and returns the watches whose target is at `node`.
  std::vector<RoutedSignal> take_watches(NodeId node);
  size_t get_watch_count() const;

 private:
  struct Entries;

  Endpoint& endpoint_;
  std::unique_ptr<Entries> entries_;
};

}  // namespace alate
