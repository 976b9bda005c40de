#include "process/accounting/owner.h"

#include <boost/container_hash/hash.hpp>
#include <mutex>

#include "process/process.h"

namespace alate {

size_t hash_value(const OwnerId& id) {
  return boost::hash_value(std::tie(id.client, id.job, id.scope, id.task, id.attempt));
}

void write_owner_id(ByteWriter& writer, const OwnerId& id) {
  writer.write_fixed(id.client);
  writer.write_bytes(id.user);
  writer.write_bytes(id.job);
  writer.write_varint(id.scope);
  writer.write_varint(id.task.node);
  writer.write_varint(id.task.serial);
  writer.write_varint(id.attempt);
}

OwnerId read_owner_id(ByteReader& reader) {
  return {.client = reader.read_fixed<NodeId>(),
          .user = std::string(reader.read_bytes()),
          .job = std::string(reader.read_bytes()),
          .scope = reader.read_varint(),
          .task = {reader.read_varint(), reader.read_varint()},
          .attempt = static_cast<uint32_t>(reader.read_varint())};
}

void Owner::add_process(Process& process) {
  const std::lock_guard guard(lock_);
  if (first_process_ == nullptr) {
    self_reference_ = shared_from_this();
  } else {
    first_process_->previous_link_of_owner = &process.next_of_owner;
  }
  process.next_of_owner = std::exchange(first_process_, &process);
  process.previous_link_of_owner = &first_process_;
  process_count_.store(get_process_count() + 1, std::memory_order_relaxed);
}

void Owner::remove_process(Process& process) {
  OwnerPtr last_reference;  // Released after the lock.
  const std::lock_guard guard(lock_);
  *process.previous_link_of_owner = process.next_of_owner;
  if (process.next_of_owner != nullptr) {
    process.next_of_owner->previous_link_of_owner = process.previous_link_of_owner;
  }
  process_count_.store(get_process_count() - 1, std::memory_order_relaxed);
  if (first_process_ == nullptr) last_reference = std::move(self_reference_);
}

std::vector<Value> Owner::list_pids() {
  std::vector<Value> pids;
  pids.reserve(get_process_count());
  const std::lock_guard guard(lock_);
  for (const Process* process = first_process_; process != nullptr;
       process = process->next_of_owner) {
    pids.push_back(process->get_pid());
  }
  return pids;
}

}  // namespace alate
