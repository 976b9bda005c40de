#include "process/messaging/name_registry.h"

#include "value/symbol.h"

namespace alate {
namespace {

/// The symbol and both maps, including the old table during a rehash.
constexpr size_t kEntryBytes = 256;

}  // namespace

Value NameRegistry::register_name(Value name, Value pid, ProcessTable& table, Account& account) {
  const std::lock_guard guard(mutex_);
  if (const auto entry = entries_by_name_.find(name); entry != entries_by_name_.end()) {
    return entry->second.pid;
  }
  if (const LockedProcess process = table.find_process(pid)) {
    process->flags.has_name = true;
  } else if (!names_by_pid_.contains(pid)) {
    return kFalse;
  }
  const size_t byte_count = kEntryBytes + get_symbol_name(name).size();
  entries_by_name_.emplace(name, Entry{Pinned(name), pid, MemoryCharge(account, byte_count)});
  names_by_pid_[pid].push_back(name);
  return pid;
}

void NameRegistry::add_remote_process(Value pid) {
  const std::lock_guard guard(mutex_);
  names_by_pid_.try_emplace(pid);
  remote_pids_.insert(pid);
  has_remote_pids_ = true;
}

void NameRegistry::unregister_remote_process(Value pid) {
  if (!has_remote_pids_) return;
  if (const std::shared_lock guard(mutex_); !remote_pids_.contains(pid)) return;
  unregister_process(pid);
}

void NameRegistry::unregister_name(Value name) {
  const std::lock_guard guard(mutex_);
  const auto entry = entries_by_name_.find(name);
  if (entry == entries_by_name_.end()) return;
  std::erase(names_by_pid_[entry->second.pid], name);
  entries_by_name_.erase(entry);
}

void NameRegistry::unregister_process(Value pid) {
  const std::lock_guard guard(mutex_);
  for (const Value name : names_by_pid_[pid]) entries_by_name_.erase(name);
  names_by_pid_.erase(pid);
  if (remote_pids_.erase(pid) != 0) has_remote_pids_ = !remote_pids_.empty();
}

Value NameRegistry::find_name(Value name) const {
  const std::shared_lock guard(mutex_);
  const auto entry = entries_by_name_.find(name);
  return entry != entries_by_name_.end() ? entry->second.pid : kFalse;
}

std::vector<std::string> NameRegistry::list_names(Value pid) const {
  const std::shared_lock guard(mutex_);
  std::vector<std::string> names;
  if (const auto entry = names_by_pid_.find(pid); entry != names_by_pid_.end()) {
    for (const Value name : entry->second) names.emplace_back(get_symbol_name(name));
  }
  return names;
}

std::vector<std::pair<std::string, Value>> NameRegistry::list_entries() const {
  const std::shared_lock guard(mutex_);
  std::vector<std::pair<std::string, Value>> entries;
  entries.reserve(entries_by_name_.size());
  for (const auto& [name, entry] : entries_by_name_)
    entries.emplace_back(get_symbol_name(name), entry.pid);
  return entries;
}

}  // namespace alate
