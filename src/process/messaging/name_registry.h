#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <functional>
#include <shared_mutex>
#include <vector>

#include "process/process_table.h"

namespace alate {

/// The registered names of a node. A process may have several. Thread-safe.
class NameRegistry {
 public:
  using RemovalHandler = std::function<void(const std::vector<std::string>& keys)>;

  /// While removals are reported, `handler` gets the names that a local process loses, before the
  /// call that removes them returns. It runs without the registry's lock. Set it once.
  void set_removal_handler(RemovalHandler handler) { removal_handler_ = std::move(handler); }
  void set_reports_removals(bool is_enabled) { reports_removals_ = is_enabled; }
  /// Gives the symbol `name` to `pid` if it is free, and returns the pid that then has it. Returns
  /// #f unless `pid` is in `table` or was passed to add_remote_process. `account` pays for the
  /// entry.
  Value register_name(Value name, Value pid, ProcessTable& table, Account& account);
  /// Allows names for `pid`, which is on another node. The caller must call unregister_process.
  void add_remote_process(Value pid);
  /// `pid` has migrated from this node. Returns whether it has had a name here.
  bool add_departed_process(Value pid);
  /// `pid` has migrated back.
  void remove_departed_process(Value pid);
  /// Removes the names of `pid` if it was passed to add_remote_process, or if it `has_exited` and
  /// was passed to add_departed_process. Cheap if no pid was.
  void unregister_remote_process(Value pid, bool has_exited);
  void unregister_name(Value name);
  void unregister_process(Value pid);
  /// Whether register_name accepts `pid` while it is on another node.
  bool contains_process(Value pid) const;
  /// While `is_down`, the names of the remote `pid` are not found or listed, and are free.
  void set_process_down(Value pid, bool is_down);
  /// Replaces the names of the processes that are about to arrive from `source`, by symbol key.
  /// find_name falls back on them, and a registration replaces them.
  void set_announced_names(NodeId source, const std::vector<std::pair<std::string, Value>>& names);
  void withdraw_announced_name(NodeId source, Value name);
  /// Returns the announced process that will get `name` when it arrives, or #f. A name that has had
  /// another holder here during the announcement, or was unregistered here, is not reserved.
  Value find_reservation(Value name) const;
  /// Returns a pid or #f.
  Value find_name(Value name) const;
  /// As find_name, without the announced names.
  Value find_registered_name(Value name) const;
  /// The keys of the symbols.
  std::vector<std::string> list_names(Value pid) const;
  /// The key of each name with its pid.
  std::vector<std::pair<std::string, Value>> list_entries() const;

 private:
  struct Entry {
    Pinned name;
    Value pid;
    MemoryCharge charge;
  };

  struct AnnouncedName {
    Pinned name;
    Value pid;
    NodeId source;
  };

  /// These need `mutex_`.
  Value find_holder(Value name) const;
  void remove_name(Value name);
  bool should_report_removal(Value pid) const;
  void cancel_reservation(Value name);
  void remove_announced_names(Value pid);

  mutable std::shared_mutex mutex_;
  boost::unordered_flat_map<Value, Entry> entries_by_name_;
  boost::unordered_flat_map<Value, std::vector<Value>> names_by_pid_;
  boost::unordered_flat_set<Value> remote_pids_;
  boost::unordered_flat_set<Value> departed_pids_;
  boost::unordered_flat_set<Value> down_pids_;
  boost::unordered_flat_map<Value, AnnouncedName> announced_names_;
  boost::unordered_flat_map<Value, Pinned> unreserved_names_;  // Until the announcements end.
  std::atomic<bool> has_remote_pids_ = false;
  std::atomic<bool> reports_removals_ = false;
  RemovalHandler removal_handler_;
};

}  // namespace alate
