#pragma once

#include <atomic>
#include <map>
#include <optional>
#include <set>

#include "compiler/syntax/source_files.h"
#include "node/components/startup_requests.h"
#include "node/node.h"
#include "process/scheduler.h"

namespace alate {

/// Whether the processes of `owner` belong to a --load program.
bool is_startup_owner(const OwnerId& owner);

/// Keeps a restart from duplicating the processes of a --load program that a drain has moved away.
///
/// 1. The program's processes and their descendants have an OwnerId::scope that identifies the
///    node's name and the program's text, and records whether a drain has moved them.
/// 2. At the next start the moved processes are adopted, and the program does not run, if its text
///    is the same, it had ended, each of them kept its registered names, and none was left behind.
/// 3. Otherwise they have exited before the program runs.
/// 4. Step 3 includes the processes that were spawned on other nodes, and a server that is
///    unreachable then stops those when it returns. A changed text starts it even if no process has
///    moved.
/// 5. The moved processes of a node are a process group, and the start waits for each of its hosts.
class StartupComponent {
 public:
  explicit StartupComponent(Node& node);

  struct ProgramStart {
    /// In which to run the program. Nothing if its earlier run is adopted.
    std::optional<uint64_t> scope;
  };

  /// Returns nothing, and must be called again, until every host of moved processes has answered.
  /// Blocks for a few seconds at most. Not for a worker thread.
  std::optional<ProgramStart> try_prepare_program(ByteView text);
  /// Before the program runs: the files that its text consists of.
  void set_program_sources(SourceHashes sources) { program_sources_ = std::move(sources); }

  /// As Service::continue_drain(). Tells the other servers whether processes of the program are
  /// still here.
  void continue_drain(std::vector<std::string>& remaining);

  // These are thread-safe.
  /// Kills the processes of the program that are on this node.
  void kill_program() const;
  void record_program_end() { has_program_ended_ = true; }
  /// The program has read `sources` while running. Its text does not cover those that are not
  /// among set_program_sources(), so after any of them it is never adopted.
  void record_loaded_files(const SourceHashes& sources) {
    if (!std::ranges::includes(program_sources_, sources)) has_uncompared_source_ = true;
  }
  /// Updates the `owner` of a process that leaves this node in a drain.
  void mark_eviction(OwnerId& owner) const;
  /// Updates the `owner` of an arriving process whose name belongs to another process here.
  static void mark_name_conflict(OwnerId& owner);
  /// Adds the group that an arriving process joins if a drain has moved it.
  static void add_moved_process_group(const OwnerId& owner, std::vector<std::string>& group_names);

 private:
  /// Returns the hosts of this node's moved processes, or nothing until a lookup has succeeded.
  std::optional<std::set<NodeId>> take_hosts();
  /// Returns the reply of each reachable server, and adds the others to `silent_servers`. Also asks
  /// those of `hosts` that gossip reports as down.
  template <TypedRequest Request>
  std::vector<typename Request::Reply> query_servers(const Request& request, std::set<NodeId> hosts,
                                                     std::set<NodeId>& silent_servers);
  /// Repeats the stop request until `server` has answered or exited. Needs the NodeLock.
  void request_late_stop(NodeId server, uint64_t scope);
  DescribeEarlierRunRequest::Reply describe_moved_processes(uint64_t scope);
  /// The new run does not start while the epoch with the requester is `request_epoch`.
  void stop_earlier_runs(Responder<StopEarlierRunsRequest> respond, uint64_t scope,
                         std::optional<uint64_t> request_epoch);

  Node& node_;
  const uint64_t node_hash_;
  std::atomic<bool> has_program_ended_ = false;
  SourceHashes program_sources_;
  std::atomic<bool> has_uncompared_source_ = false;
  std::optional<std::set<NodeId>> hosts_;
  bool is_lookup_pending_ = false;  // Or the delay after its failure.
  std::string lookup_error_;        // The last one that was logged.
  StartupDrainReport own_report_;
  std::set<NodeId> informed_servers_;  // They have `own_report_`, or it is in flight.
  size_t pending_report_count_ = 0;
  std::map<uint64_t, StartupDrainReport> reports_by_node_hash_;
};

}  // namespace alate
