#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/channel/endpoint.h"
#include "cluster/frame_codec.h"
#include "cluster/request_service.h"
#include "node/node.h"
#include "process/scheduler.h"

namespace alate {

struct DrainStatus {
  /// One line per kind of state that is still on the node. Empty when the drain is complete.
  std::vector<std::string> remaining;
  /// Waiting will not help: what remains cannot move, or no other server can take it.
  bool is_blocked = false;
  /// What the drain has left here on purpose, one line each.
  std::vector<std::string> notices;

  bool is_final() const { return remaining.empty() || is_blocked; }
};

struct DrainRequest {
  static constexpr std::string_view kMethod = "drain";
  using Reply = DrainStatus;
  bool is_draining = false;
};

/// The reply follows a cycle of the receiver's node collector.
struct CollectProxiesRequest {
  static constexpr std::string_view kMethod = "drain.collect";
  using Reply = EmptyReply;
};

/// Empties a server: stops placement there, then keeps moving away its processes and whatever the
/// other services hold, until it is undrained. Needs the NodeLock.
class DrainComponent {
 public:
  explicit DrainComponent(Node& node);

  void set_draining(bool is_draining);
  const DrainStatus& get_status() const { return status_; }
  /// Returns the node on which a process that is spawned on `requested_node` starts. It differs for
  /// a draining server, which could be switched off before it has moved the process.
  NodeId redirect_spawn(NodeId requested_node, bool has_client);

  /// Applies set_draining() at `server`, and calls `callback` with its status, or with nothing if
  /// it is down. Repeat the call to follow the progress.
  void request_drain(NodeId server, bool is_draining,
                     std::function<void(std::optional<DrainStatus>)> callback);

 private:
  void continue_drain();
  void collect_remote_proxies();
  std::vector<NodeId> list_destinations();
  NodeId select_destination(const std::vector<NodeId>& destinations);
  /// The one of `destinations` that has the daemons of the draining `server`, or is to get them.
  NodeId find_daemon_host(NodeId server, const std::vector<NodeId>& destinations);
  void update_daemon_destination(const std::vector<NodeId>& destinations);
  /// Whether a move of processes or cells to `daemon_destination_` has failed since the last call.
  bool take_destination_failure();
  void evict_processes(const std::vector<NodeId>& destinations);

  Node& node_;
  DrainStatus status_;
  std::set<NodeId> collecting_holders_;
  TimerId timer_;
  Instant last_progress_time_;
  /// Gets the daemons and their cells, so that a service keeps its names and cells on one node.
  NodeId daemon_destination_ = kNoNode;
  Instant daemon_destination_expiry_;
  std::vector<Scheduler::ListedProcess> unvisited_processes_;
  size_t listed_daemon_count_ = 0;  // In the latest listing.
  size_t daemon_count_ = 0;         // The most that were listed at once during this drain.
};

/// Drains this node, blocking for at most `timeout`. Not for a worker thread.
DrainStatus drain_node(Node& node, Duration timeout);
/// As drain_node(), but also waits, until `deadline`, for jobs that cannot be rerun.
DrainStatus drain_node_and_await_jobs(Node& node, Duration timeout, Instant deadline);

/// Before a server that has been drained or left by processes exits: makes other nodes stop using
/// it, and blocks briefly to answer what they have already sent. Not for a worker thread.
void redirect_senders(Node& node);

}  // namespace alate
