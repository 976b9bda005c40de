#include "process/accounting/owner.h"

#include <algorithm>
#include <boost/container_hash/hash.hpp>
#include <mutex>
#include <utility>

#include "process/process.h"

namespace alate {

GlobalId OwnerId::get_job_task() const {
  if (job.empty()) return {};
  return enclosing_scopes.empty() ? task : enclosing_scopes.front().get_task();
}

ScopePath OwnerId::get_scope_path() const {
  ScopePath path;
  path.reserve(enclosing_scopes.size() + 1);
  path.assign(enclosing_scopes.begin(), enclosing_scopes.end());
  if (is_task()) path.push_back({{task.node, task.serial - task_index}, task_index});
  return path;
}

void OwnerId::leave_task() {
  if (!is_task()) return;
  enclosing_scopes = get_scope_path();
  task = {};
  task_index = attempt = 0;
}

size_t hash_value(const OwnerId& id) {
  return boost::hash_value(
      std::tie(id.client, id.job, id.scope, id.task, id.attempt, id.enclosing_scopes));
}

void write_owner_id(ByteWriter& writer, const OwnerId& id) {
  writer.write_fixed(id.client);
  writer.write_bytes(id.user);
  writer.write_bytes(id.job);
  writer.write_varint(id.scope);
  writer.write_varint(id.task.node);
  writer.write_varint(id.task.serial);
  writer.write_varint(id.attempt);
  writer.write_varint(id.task_depth);
  writer.write_varint(id.task_index);
  writer.write_varint(id.enclosing_scopes.size());
  for (const auto& [scope, task_index] : id.enclosing_scopes) {
    writer.write_fixed(scope.node);
    writer.write_varint(scope.serial);
    writer.write_varint(task_index);
  }
}

OwnerId read_owner_id(ByteReader& reader) {
  OwnerId id{.client = reader.read_fixed<NodeId>(),
             .user = std::string(reader.read_bytes()),
             .job = std::string(reader.read_bytes()),
             .scope = reader.read_varint(),
             .task = {reader.read_varint(), reader.read_varint()},
             .attempt = static_cast<uint32_t>(reader.read_varint()),
             .task_depth = static_cast<uint32_t>(reader.read_varint()),
             .task_index = static_cast<uint32_t>(reader.read_varint())};
  id.enclosing_scopes.resize(reader.read_count());
  for (TaskScope& task : id.enclosing_scopes) {
    task = {{reader.read_fixed<NodeId>(), reader.read_varint()},
            static_cast<uint32_t>(reader.read_varint())};
  }
  return id;
}

void Owner::link_process(Process& process, Process*& link) {
  if (link != nullptr) link->previous_link_of_owner = &process.next_of_owner;
  process.next_of_owner = std::exchange(link, &process);
  process.previous_link_of_owner = &link;
}

OwnerPtr Owner::unlink_process(Process& process) {
  *process.previous_link_of_owner = process.next_of_owner;
  if (process.next_of_owner != nullptr) {
    process.next_of_owner->previous_link_of_owner = process.previous_link_of_owner;
  }
  return first_process_ == nullptr ? std::move(self_reference_) : nullptr;
}

void Owner::add_process(Process& process) {
  const std::lock_guard guard(lock_);
  if (first_process_ == nullptr) self_reference_ = shared_from_this();
  link_process(process, first_process_);
  if (get_process_count() == 0) ++account_->live_owner_count;
  process_count_.store(get_process_count() + 1, std::memory_order_relaxed);
}

void Owner::remove_process(Process& process) {
  OwnerPtr last_reference;  // Released after the lock.
  const std::lock_guard guard(lock_);
  last_reference = unlink_process(process);
  if (get_process_count() == 1) --account_->live_owner_count;
  process_count_.store(get_process_count() - 1, std::memory_order_relaxed);
}

bool Owner::has_any_remote_process(const std::set<GlobalId>& pids) {
  const std::lock_guard guard(lock_);
  const bool has_fewer = remote_processes_.size() < pids.size();
  const std::set<GlobalId>& larger_set = has_fewer ? pids : remote_processes_;
  return std::ranges::any_of(has_fewer ? remote_processes_ : pids,
                             [&](GlobalId pid) { return larger_set.contains(pid); });
}

std::vector<GlobalId> Owner::list_remote_processes() {
  const std::lock_guard guard(lock_);
  return {remote_processes_.begin(), remote_processes_.end()};
}

void Owner::visit_pids(const std::function<void(Value)>& visit) {
  constexpr size_t kBatchSize = 256;
  Process cursor;  // Keeps the position in the list while the lock is released.
  std::vector<Value> pids;
  std::unique_lock guard(lock_);
  for (Process* next = first_process_;; pids.clear()) {
    for (; next != nullptr && pids.size() < kBatchSize; next = next->next_of_owner) {
      // Skips other cursors, and processes that have just left the process table.
      if (const Value pid = next->get_pid(); pid.is_pid()) pids.push_back(pid);
    }
    if (next != nullptr) link_process(cursor, *next->previous_link_of_owner);
    guard.unlock();
    for (const Value pid : pids) visit(pid);
    if (next == nullptr) return;
    guard.lock();
    next = cursor.next_of_owner;
    unlink_process(cursor);
  }
}

}  // namespace alate
