#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <shared_mutex>
#include <vector>

#include "process/process_table.h"

namespace alate {

/// The registered names of a node. A process may have several. Thread-safe.
class NameRegistry {
 public:
  /// Gives the symbol `name` to `pid` if it is free, and returns the pid that then has it. Returns
  /// #f unless `pid` is in `table` or was passed to add_remote_process. `account` pays for the
  /// entry.
  Value register_name(Value name, Value pid, ProcessTable& table, Account& account);
  /// Allows names for `pid`, which is on another node. The caller must call unregister_process.
  void add_remote_process(Value pid);
  /// Removes the names of `pid` if it was passed to add_remote_process. Cheap if no pid was.
  void unregister_remote_process(Value pid);
  void unregister_name(Value name);
  void unregister_process(Value pid);
  /// Returns a pid or #f.
  Value find_name(Value name) const;
  std::vector<std::string> list_names(Value pid) const;
  /// Each name with its pid.
  std::vector<std::pair<std::string, Value>> list_entries() const;

 private:
  struct Entry {
    Pinned name;
    Value pid;
    MemoryCharge charge;
  };

  mutable std::shared_mutex mutex_;
  boost::unordered_flat_map<Value, Entry> entries_by_name_;
  boost::unordered_flat_map<Value, std::vector<Value>> names_by_pid_;
  boost::unordered_flat_set<Value> remote_pids_;
  std::atomic<bool> has_remote_pids_ = false;
};

}  // namespace alate
