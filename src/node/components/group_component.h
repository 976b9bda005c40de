#pragma once

#include <map>
#include <memory>
#include <string>
#include <tuple>
#include <variant>
#include <vector>

#include "cluster/groups/process_groups.h"
#include "node/node.h"
#include "process/accounting/memory_charge.h"

namespace alate {

/// Ties group memberships to the processes of this node: they are charged to the process, migrate
/// with it and end when it exits. Every method but delete_records() needs the NodeLock.
class GroupComponent {
 public:
  using MembersResult = std::variant<std::shared_ptr<const std::vector<GlobalId>>, Failure>;
  using MembersCallback = std::function<void(const MembersResult&)>;

  explicit GroupComponent(Node& node);

  ProcessGroups& get_groups() { return groups_; }

  /// Calls of one `requester` that wait together share the next lookup, which starts after all of
  /// them.
  void list_members(const std::string& name, LookupScope scope, RequesterId requester,
                    MembersCallback on_done);

  /// `pid` is a process of this node, and must not migrate before `on_done` runs. A failure has no
  /// effect.
  void join_group(const std::string& name, GlobalId pid, CompletionCallback on_done);
  void leave_group(const std::string& name, GlobalId pid);
  /// Roughly what the memberships of this node occupy, here and in the catalog.
  size_t get_membership_bytes() const { return membership_bytes_; }

  // The source of a migration writes the groups into the snapshot. The destination reserves them
  // before its vote, and restores them after the commit. The source then records the departure.
  void write_groups(ByteWriter& writer, GlobalId pid) const;
  static std::vector<std::string> read_groups(ByteReader& reader);
  /// `on_done` gets null if the catalog fails.
  void reserve_groups(const std::vector<std::string>& names,
                      std::function<void(GroupReservation)> on_done);
  void restore_groups(const std::vector<std::string>& names, GlobalId pid);
  void record_departure(const Location& location);

  /// For a client that is exiting. Blocks for a second at most; the servers delete what remains
  /// when they learn of the exit.
  void delete_records();

 private:
  using ChargesByName = std::map<std::string, MemoryCharge>;
  using LookupKey = std::tuple<GroupId, LookupScope, RequesterId>;
  struct LookupQueue {
    std::vector<MembersCallback> callbacks;  ///< Those of the next lookup.
    size_t lookup_count = 0;                 ///< In flight.
  };

  void start_lookup(const LookupKey& key);
  /// Returns false if `pid` has that charge already, or has exited.
  bool add_charge(const std::string& name, GlobalId pid);
  bool has_charge(const std::string& name, GlobalId pid) const;
  /// Runs without the NodeLock, on the worker of the exiting process.
  void leave_all_groups(GlobalId pid);

  ProcessGroups groups_;
  std::map<GlobalId, ChargesByName> memberships_;  // Each of these processes has an exit handler.
  size_t membership_bytes_ = 0;
  std::map<LookupKey, LookupQueue> lookup_queues_;
};

}  // namespace alate
