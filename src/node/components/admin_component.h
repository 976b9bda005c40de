#pragma once

#include <map>

#include "base/fence.h"
#include "cluster/frame_codec.h"
#include "cluster/membership/client_tracker.h"
#include "cluster/request_service.h"
#include "node/components/error_reporter.h"
#include "node/node.h"

namespace alate {

enum class KillRound : uint8_t {
  kCancelJobs,  ///< Counts the processes, and fixes the outcome of current and later runs.
  kFence,       ///< Kills later ones too, until kRelease, the issuer's exit or kMaxKillDuration.
  kRelease,     ///< The last round.
};
constexpr KillRound get_last_enumerator(KillRound /*type*/) { return KillRound::kRelease; }

/// Kills the processes of a user or job. The reply is their count, and is sent once the spawns and
/// migrations that had left the receiver have arrived.
struct KillRequest {
  static constexpr std::string_view kMethod = "kill";
  using Reply = uint64_t;
  KillRound round = KillRound::kCancelJobs;
  bool is_job = false;
  std::string name;  ///< Of the job, or else of the user.
};

class JobRun;

/// Stops processes by owner: at a client's exit, for Ctrl-C, and for `alate kill`. Also shows
/// an uncaught error to its owner.
class AdminComponent final : private ClientTracker::Host {
 public:
  static constexpr std::chrono::seconds kMaxKillDuration{30};

  explicit AdminComponent(Node& node);

  // These return at once, and take the NodeLock.
  /// Kills the processes of one of this client's evaluation scopes on every node.
  void kill_scope(uint64_t scope);
  /// Kills all processes of this client on every node.
  void kill_own_processes();

 private:
  struct KillCommand {
    Fence fence;
    TimerId expiry_timer{};
    bool is_fence_active = false;
  };

  std::set<NodeId> list_hosted_clients() override;
  void kill_client(NodeId client) override;
  void kill_abandoned_processes(NodeId client) override;
  void handle_abandonment(NodeId server) override;
  /// A server that counted as down gets no kRelease.
  void handle_peer_exit(NodeId peer) override { end_kill_command(peer); }
  void handle_kill_request(const KillRequest& request, Responder<KillRequest> respond);
  void register_kill_round(NodeId issuer, KillRound round, const Fence& fence);
  /// Ends the command if `issuer` becomes unreachable before its second round.
  void check_issuer(NodeId issuer);
  void prepare_new_run(JobRun& run) const;
  /// Also cancels the runs that the command has prepared.
  void end_kill_command(NodeId issuer);

  Node& node_;
  std::map<NodeId, KillCommand> kill_commands_;  // By issuer.
  ClientTracker tracker_;
  ErrorReporter error_reporter_;
};

}  // namespace alate
