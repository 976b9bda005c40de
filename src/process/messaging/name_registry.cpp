#include "process/messaging/name_registry.h"

#include "value/symbol.h"

namespace alate {
namespace {

/// The symbol and both maps, including the old table during a rehash.
constexpr size_t kEntryBytes = 256;

}  // namespace

Value NameRegistry::register_name(Value name, Value pid, ProcessTable& table, Account& account) {
  const std::lock_guard guard(mutex_);
  if (const Value holder = find_holder(name); holder.is_pid()) return holder;
  if (const LockedProcess process = table.find_process(pid)) {
    process->flags.has_name = true;
    down_pids_.erase(pid);
  } else if (!names_by_pid_.contains(pid)) {
    return kFalse;
  }
  remove_name(name);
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

bool NameRegistry::add_departed_process(Value pid) {
  const std::lock_guard guard(mutex_);
  if (!names_by_pid_.contains(pid)) return false;
  departed_pids_.insert(pid);
  has_remote_pids_ = true;
  return true;
}

void NameRegistry::remove_departed_process(Value pid) {
  const std::lock_guard guard(mutex_);
  departed_pids_.erase(pid);
  down_pids_.erase(pid);
}

void NameRegistry::unregister_remote_process(Value pid, bool has_exited) {
  if (!has_remote_pids_) return;
  std::shared_lock guard(mutex_);
  const bool has_ended = remote_pids_.contains(pid) || (has_exited && departed_pids_.contains(pid));
  const bool may_be_announced = !announced_names_.empty();
  guard.unlock();
  if (has_ended) return unregister_process(pid);
  if (!may_be_announced) return;
  const std::lock_guard write_guard(mutex_);
  remove_announced_names(pid);
}

void NameRegistry::unregister_name(Value name) {
  std::unique_lock guard(mutex_);
  const bool is_reported = should_report_removal(find_holder(name));
  cancel_reservation(name);
  remove_name(name);
  guard.unlock();
  if (is_reported) removal_handler_({std::string(Symbol::from_value(name).get_key())});
}

bool NameRegistry::should_report_removal(Value pid) const {
  return reports_removals_ && pid.is_pid() && !remote_pids_.contains(pid) &&
         !departed_pids_.contains(pid);
}

void NameRegistry::cancel_reservation(Value name) {
  if (announced_names_.contains(name)) unreserved_names_.emplace(name, Pinned(name));
}

void NameRegistry::remove_announced_names(Value pid) {
  erase_if(announced_names_, [pid](const auto& entry) { return entry.second.pid == pid; });
}

void NameRegistry::remove_name(Value name) {
  announced_names_.erase(name);
  const auto entry = entries_by_name_.find(name);
  if (entry == entries_by_name_.end()) return;
  std::erase(names_by_pid_[entry->second.pid], name);
  entries_by_name_.erase(entry);
}

void NameRegistry::unregister_process(Value pid) {
  std::unique_lock guard(mutex_);
  std::vector<std::string> reported_keys;
  for (const Value name : names_by_pid_[pid]) {
    if (should_report_removal(pid)) reported_keys.emplace_back(Symbol::from_value(name).get_key());
    entries_by_name_.erase(name);
  }
  names_by_pid_.erase(pid);
  down_pids_.erase(pid);
  remote_pids_.erase(pid);
  departed_pids_.erase(pid);
  remove_announced_names(pid);
  has_remote_pids_ = !remote_pids_.empty() || !departed_pids_.empty() || !announced_names_.empty();
  guard.unlock();
  if (!reported_keys.empty()) removal_handler_(reported_keys);
}

bool NameRegistry::contains_process(Value pid) const {
  const std::shared_lock guard(mutex_);
  return names_by_pid_.contains(pid);
}

void NameRegistry::set_process_down(Value pid, bool is_down) {
  const std::lock_guard guard(mutex_);
  if (!is_down) {
    down_pids_.erase(pid);
  } else if (names_by_pid_.contains(pid)) {
    down_pids_.insert(pid);
  }
}

void NameRegistry::set_announced_names(NodeId source,
                                       const std::vector<std::pair<std::string, Value>>& names) {
  const std::lock_guard guard(mutex_);
  erase_if(announced_names_, [source](const auto& entry) { return entry.second.source == source; });
  for (const auto& [key, pid] : names) {
    const Value name = intern_symbol(key);
    announced_names_.emplace(name, AnnouncedName{Pinned(name), pid, source});
    if (const Value holder = find_holder(name); holder.is_pid() && holder != pid)
      cancel_reservation(name);
    has_remote_pids_ = true;
  }
  if (announced_names_.empty()) unreserved_names_.clear();
}

void NameRegistry::withdraw_announced_name(NodeId source, Value name) {
  const std::lock_guard guard(mutex_);
  const auto entry = announced_names_.find(name);
  if (entry != announced_names_.end() && entry->second.source == source)
    announced_names_.erase(entry);
}

Value NameRegistry::find_reservation(Value name) const {
  if (!has_remote_pids_) return kFalse;
  const std::shared_lock guard(mutex_);
  const auto entry = announced_names_.find(name);
  const bool is_reserved = entry != announced_names_.end() && !unreserved_names_.contains(name) &&
                           find_holder(name).is_false();
  return is_reserved ? entry->second.pid : kFalse;
}

Value NameRegistry::find_holder(Value name) const {
  const auto entry = entries_by_name_.find(name);
  if (entry == entries_by_name_.end() || down_pids_.contains(entry->second.pid)) return kFalse;
  return entry->second.pid;
}

Value NameRegistry::find_name(Value name) const {
  const std::shared_lock guard(mutex_);
  if (const Value holder = find_holder(name); holder.is_pid()) return holder;
  const auto announced = announced_names_.find(name);
  return announced != announced_names_.end() ? announced->second.pid : kFalse;
}

Value NameRegistry::find_registered_name(Value name) const {
  const std::shared_lock guard(mutex_);
  return find_holder(name);
}

std::vector<std::string> NameRegistry::list_names(Value pid) const {
  const std::shared_lock guard(mutex_);
  std::vector<std::string> names;
  if (const auto entry = names_by_pid_.find(pid); entry != names_by_pid_.end()) {
    for (const Value name : entry->second) names.emplace_back(Symbol::from_value(name).get_key());
  }
  return names;
}

std::vector<std::pair<std::string, Value>> NameRegistry::list_entries() const {
  const std::shared_lock guard(mutex_);
  std::vector<std::pair<std::string, Value>> entries;
  entries.reserve(entries_by_name_.size());
  for (const auto& [name, entry] : entries_by_name_) {
    if (!down_pids_.contains(entry.pid))
      entries.emplace_back(Symbol::from_value(name).get_key(), entry.pid);
  }
  return entries;
}

}  // namespace alate
