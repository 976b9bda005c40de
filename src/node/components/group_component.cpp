#include "node/components/group_component.h"

#include <utility>

#include "etcd/store_directory.h"
#include "node/components/signal_component.h"
#include "process/workers/worker.h"
#include "value/identity.h"

namespace alate {
namespace {

size_t estimate_membership_bytes(const std::string& name) {
  constexpr size_t kRecordBytes = 512;
  constexpr size_t kNameCopyCount = 3;
  return kRecordBytes + kNameCopyCount * name.size();
}

}  // namespace

GroupComponent::GroupComponent(Node& node)
    : groups_(node.get_endpoint(), node.get_membership(), node.get_requests(),
              node.get_component<SignalComponent>().get_signal_service()) {
  const std::string& state_directory = node.get_options().state_directory;
  if (!state_directory.empty())
    client_file_.emplace(node, groups_, StoreDirectory(state_directory).get_group_clients_path());
}

void GroupComponent::join_group(const std::string& name, GlobalId pid,
                                ProcessGroups::JoinCallback on_done) {
  if (const LockedProcess process = get_runtime().processes.find_process(make_pid(pid))) {
    const auto [entry, is_first] = memberships_.try_emplace(pid);
    if (is_first) {
      process->get_extension().exit_handlers.emplace_back([this, pid] { leave_all_groups(pid); });
    }
    const size_t byte_count = estimate_membership_bytes(name);
    if (entry->second.try_emplace(name, process->get_account(), byte_count).second)
      membership_bytes_ += byte_count;
  } else {
    return;  // It exited on arrival.
  }
  groups_.add_member(name, pid, std::move(on_done));
}

void GroupComponent::leave_group(const std::string& name, GlobalId pid,
                                 std::function<void()> on_done) {
  const auto entry = memberships_.find(pid);
  if (entry == memberships_.end() || entry->second.erase(name) == 0) return on_done();
  membership_bytes_ -= estimate_membership_bytes(name);
  groups_.remove_member(name, pid, std::move(on_done));
}

void GroupComponent::list_members(const std::string& name, MembersCallback on_done) {
  lookup_queues_[name].callbacks.push_back(std::move(on_done));
  start_lookup(name);
}

void GroupComponent::start_lookup(const std::string& name) {
  // Several, so that one that waits for a failed node does not double the delay of the next.
  constexpr size_t kMaxLookupCount = 4;
  LookupQueue& queue = lookup_queues_[name];
  if (queue.callbacks.empty() || queue.lookup_count == kMaxLookupCount) {
    if (queue.lookup_count == 0) lookup_queues_.erase(name);
    return;
  }
  ++queue.lookup_count;
  groups_.list_members(
      name, [this, name, callbacks = std::exchange(queue.callbacks, {})](const auto& members) {
        const MemberList list =
            members ? std::make_shared<MemberList::element_type>(members->begin(), members->end())
                    : nullptr;
        for (const MembersCallback& callback : callbacks) callback(list);
        --lookup_queues_[name].lookup_count;
        start_lookup(name);
      });
}

void GroupComponent::leave_all_groups(GlobalId pid) {
  if (Worker::get_current().get_process().flags.migration_phase == MigrationPhase::kCommitted)
    return;
  for (;;) {
    const NodeLock lock;  // Per group, so that heartbeats continue.
    const ChargesByName& charges = memberships_[pid];
    if (charges.empty()) {
      memberships_.erase(pid);
      return;
    }
    leave_group(std::string(charges.begin()->first), pid, nullptr);
  }
}

void GroupComponent::write_groups(ByteWriter& writer, GlobalId pid) const {
  const auto entry = memberships_.find(pid);
  if (entry == memberships_.end()) return writer.write_varint(0);
  writer.write_varint(entry->second.size());
  for (const auto& [name, charge] : entry->second) writer.write_bytes(name);
}

void GroupComponent::restore_groups(ByteReader& reader, GlobalId pid) {
  for (size_t count = reader.read_count(); count > 0; --count) {
    join_group(std::string(reader.read_bytes()), pid, nullptr);
  }
}

void GroupComponent::record_departure(const Location& location) {
  const auto entry = memberships_.extract(location.pid);
  if (entry.empty()) return;
  for (const auto& [name, charge] : entry.mapped()) {
    membership_bytes_ -= estimate_membership_bytes(name);
    groups_.record_departure(name, location);
  }
}

}  // namespace alate
