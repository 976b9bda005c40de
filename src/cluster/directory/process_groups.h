#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "cluster/directory/directory.h"

namespace alate {

/// Cluster-wide sets of pids. Each node announces its own members of a group as one directory
/// entry.
class ProcessGroups {
 public:
  ProcessGroups(Endpoint& endpoint, Directory& directory)
      : endpoint_(endpoint), directory_(directory) {}

  /// Adds or removes a process of this node. `on_done` runs once lookups reflect it.
  void set_membership(const std::string& name, GlobalId pid, bool is_member,
                      std::function<void()> on_done);
  /// Removes a process that has left this node. It may be in very many groups, so the other nodes
  /// are told of a few at a time.
  void remove_departed_member(const std::string& name, GlobalId pid);
  /// `on_done` gets the members on reachable nodes, in the same order on every node.
  void list_members(const std::string& name, std::function<void(std::set<GlobalId>)> on_done);
  /// Roughly what a registrar would keep for all groups that have a member on this node.
  size_t get_directory_bytes() const { return directory_bytes_; }

 private:
  struct Group {
    std::set<GlobalId> members;
    std::vector<std::function<void()>> waiting_callbacks;  // One per change not yet announced.
    bool is_announcing = false;
  };

  void schedule_announcement(const std::string& name, std::function<void()> on_done);
  void schedule_departure_step();
  Group& obtain_group(const std::string& name);
  void announce_changes(const std::string& name);

  Endpoint& endpoint_;
  Directory& directory_;
  std::map<std::string, Group> groups_;
  std::deque<std::string> departure_names_;  // Groups with a departure not yet announced.
  size_t directory_bytes_ = 0;
};

}  // namespace alate
