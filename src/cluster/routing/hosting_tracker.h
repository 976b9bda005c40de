#pragma once

#include <map>
#include <optional>
#include <set>

#include "cluster/routing/routing_context.h"

namespace alate {

/// Lets a client decide whether its sleep has lost messages, because a server that ends takes its
/// backlogs and notices with it.
///
/// 1. A server tells a client while it runs processes of that client that no link or monitor may
///    watch, and until it has sent their messages. It is then a *host* of the client. If the
///    client is unreachable, a notice on the server's backup stands in for that.
/// 2. After a sleep, the client asks each host until that has sent everything, or has ended.
/// 3. If it has ended, each local process that it may have sent to is told once. The exception is a
///    complete drain within kAbandonmentTimeout, which has moved the processes and the notices.
class HostingTracker {
 public:
  explicit HostingTracker(RoutingContext& context);

  /// A process of `client`, which may be kNoNode, has started or arrived on this node.
  void record_process(NodeId client);
  /// `server` may have become a host while this client was unreachable.
  void add_unconfirmed_host(NodeId server);
  /// The local process `pid` has been told of an outage of `server`.
  void record_report(GlobalId pid, NodeId server);
  /// Whether `server` has ended in a sleep of this client, and `pid` has been told.
  bool has_reported_end(GlobalId pid, NodeId server) const;

 private:
  struct Host {
    /// The value of Endpoint::get_sleep_duration() up to which no message is missing.
    Duration confirmed_sleep_duration;
    std::optional<Instant> wake_time;  ///< Of the first sleep after that.
    std::set<GlobalId> informed_pids;
    bool is_request_in_flight = false;
    bool is_down = false;  ///< Since before the next sleep, which therefore loses nothing there.
  };

  void schedule_check();
  // On a server.
  void check_clients();
  void send_hosting_state(NodeId client, bool is_hosting);
  void withdraw_notice(NodeId client);
  bool has_unsent_signals(NodeId client) const;
  // On a client.
  void check_host(NodeId server);
  template <typename Request, typename Handler>
  void send_host_request(NodeId server, NodeId peer, const Request& request, Handler handle_reply);
  void report_end(NodeId server);

  RoutingContext& context_;
  std::map<NodeId, std::optional<bool>> client_states_;  // What each was told, unless that failed.
  std::map<NodeId, Host> hosts_;
  std::map<NodeId, std::set<GlobalId>> informed_pids_by_ended_host_;
  bool is_check_scheduled_ = false;
};

}  // namespace alate
