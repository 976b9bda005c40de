#pragma once

#include <atomic>
#include <map>
#include <optional>
#include <set>

#include "cluster/request_service.h"
#include "compiler/syntax/source_files.h"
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
/// 3. Otherwise they have exited before the program runs. A server that is unreachable then is
///    told to stop them when it returns.
/// 4. Step 3 includes the processes that were spawned on other nodes. A changed text starts it even
///    if no process has moved.
class StartupComponent {
 public:
  explicit StartupComponent(Node& node);

  /// Returns the scope in which to run the program `text`, or nothing if its earlier run is
  /// adopted. Blocks. Not for a worker thread.
  std::optional<uint64_t> prepare_program(ByteView text);
  /// Before the program runs: the files that its text consists of.
  void set_program_sources(SourceHashes sources) { program_sources_ = std::move(sources); }

  /// As Service::continue_drain(). Tells the other servers whether processes of the program are
  /// still here.
  void continue_drain(std::vector<std::string>& remaining);

  // These are thread-safe.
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

 private:
  /// A server may have missed the last report of a node, so the latest on any server decides.
  struct DrainReport {
    int64_t wall_time = 0;  ///< On the clock of the draining node. Zero if there is no report.
    bool has_processes = false;
  };

  static DrainReport read_drain_report(ByteReader& reader);
  /// Returns the reply of each reachable server, and adds the others to `silent_servers`.
  std::vector<Bytes> query_servers(std::string_view method, uint64_t scope,
                                   std::set<NodeId>& silent_servers);
  /// Repeats the stop request until `server` has answered or exited. Needs the NodeLock.
  void request_late_stop(NodeId server, uint64_t scope);
  void describe_moved_processes(ReplyAddress address, ByteView request);
  /// The new run does not start while the epoch with the requester is `request_epoch`.
  void stop_earlier_runs(ReplyAddress address, uint64_t scope,
                         std::optional<uint64_t> request_epoch);

  Node& node_;
  const uint64_t node_hash_;
  std::atomic<bool> has_program_ended_ = false;
  SourceHashes program_sources_;
  std::atomic<bool> has_uncompared_source_ = false;
  DrainReport own_report_;
  std::set<NodeId> informed_servers_;  // They have `own_report_`, or it is in flight.
  size_t pending_report_count_ = 0;
  std::map<uint64_t, DrainReport> reports_by_node_hash_;
};

}  // namespace alate
