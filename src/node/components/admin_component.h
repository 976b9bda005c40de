#pragma once

#include "cluster/membership/client_tracker.h"
#include "node/components/error_reporter.h"
#include "node/node.h"

namespace alate {

/// Stops processes by owner: at a client's exit, for Ctrl-C, and for `alate kill`. Also shows
/// an uncaught error to its owner.
class AdminComponent final : private ClientTracker::Host {
 public:
  /// RequestService methods. The request is a name, and the reply the process count in decimal.
  static constexpr std::string_view kKillUserMethod = "kill-user";
  static constexpr std::string_view kKillJobMethod = "kill-job";

  explicit AdminComponent(Node& node);

  /// Kills the processes of one of this client's evaluation scopes, or of all, on every node.
  /// Returns at once. Takes the NodeLock.
  void kill_scope(std::optional<uint64_t> scope);

 private:
  std::set<NodeId> list_hosted_clients() override;
  void kill_scope(NodeId client, std::optional<uint64_t> scope) override;
  void kill_abandoned_processes(NodeId client) override;

  ClientTracker tracker_;
  ErrorReporter error_reporter_;
};

}  // namespace alate
