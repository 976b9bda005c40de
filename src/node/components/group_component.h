#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "cluster/groups/process_groups.h"
#include "node/components/group_client_file.h"
#include "node/node.h"
#include "process/accounting/memory_charge.h"

namespace alate {

/// Ties group memberships to the processes of this node: they are charged to the process, migrate
/// with it and end when it exits. Every method needs the NodeLock.
class GroupComponent {
 public:
  /// Null if the members cannot be determined.
  using MemberList = std::shared_ptr<const std::vector<GlobalId>>;
  using MembersCallback = std::function<void(const MemberList&)>;

  explicit GroupComponent(Node& node);

  /// Calls that wait together share the next lookup, which starts after all of them.
  void list_members(const std::string& name, bool needs_restart_quorum, MembersCallback on_done);

  // `pid` is a process of this node. `on_done` is as in ProcessGroups.
  void join_group(const std::string& name, GlobalId pid, ProcessGroups::JoinCallback on_done);
  void leave_group(const std::string& name, GlobalId pid, std::function<void()> on_done);
  /// Roughly what the memberships of this node occupy, here and in each cache.
  size_t get_membership_bytes() const { return membership_bytes_; }

  // The source of a migration writes the groups into the snapshot, and the destination restores
  // them. The source records the departure when it commits.
  void write_groups(ByteWriter& writer, GlobalId pid) const;
  void restore_groups(ByteReader& reader, GlobalId pid);
  void record_departure(const Location& location);

 private:
  using ChargesByName = std::map<std::string, MemoryCharge>;
  using LookupKey = std::pair<std::string, bool>;  ///< The name, and `needs_restart_quorum`.
  struct LookupQueue {
    std::vector<MembersCallback> callbacks;  ///< Those of the next lookup.
    size_t lookup_count = 0;                 ///< In flight.
  };

  void start_lookup(const LookupKey& key);
  /// Runs without the NodeLock, on the worker of the exiting process.
  void leave_all_groups(GlobalId pid);

  ProcessGroups groups_;
  /// On a server with a state directory.
  std::optional<GroupClientFile> client_file_;
  std::map<GlobalId, ChargesByName> memberships_;  // Each of these processes has an exit handler.
  size_t membership_bytes_ = 0;
  std::map<LookupKey, LookupQueue> lookup_queues_;
};

}  // namespace alate
