#include "node/components/group_component.h"

#include <algorithm>
#include <utility>

#include "etcd/store_directory.h"
#include "node/components/catalog_component.h"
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

/// A majority of the catalog's voters, but at most the store of `member` and those that the
/// operator had not stopped or drained before it.
size_t compute_required_store_count(const LocalMemberState& member) {
  const size_t active_peer_count =
      std::ranges::count_if(member.member_list.members, [&](const CatalogMember& peer) {
        const auto record = member.records.find(peer.store_id);
        return record != member.records.end() && !record->second.is_inactive;
      });
  return 1 + std::min(member.member_list.count_voters() / 2, active_peer_count);
}

}  // namespace

GroupComponent::GroupComponent(Node& node)
    : groups_(node.get_endpoint(), node.get_membership(), node.get_requests(),
              node.get_component<SignalComponent>().get_signal_service()) {
  const std::string& state_directory = node.get_options().state_directory;
  if (state_directory.empty()) return;
  const StoreDirectory directory(state_directory);
  client_file_.emplace(node, groups_, directory.get_group_clients_path());
  groups_.get_restart_quorum().require_stores(
      compute_required_store_count(directory.read_optional_member()),
      [&node] { return node.get_component<CatalogComponent>().get_status().has_quorum; });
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

void GroupComponent::list_members(const std::string& name, bool needs_restart_quorum,
                                  MembersCallback on_done) {
  const LookupKey key(name, needs_restart_quorum);
  lookup_queues_[key].callbacks.push_back(std::move(on_done));
  start_lookup(key);
}

void GroupComponent::start_lookup(const LookupKey& key) {
  // Several, so that one that waits for a failed node does not double the delay of the next.
  constexpr size_t kMaxLookupCount = 4;
  LookupQueue& queue = lookup_queues_[key];
  if (queue.callbacks.empty() || queue.lookup_count == kMaxLookupCount) {
    if (queue.lookup_count == 0) lookup_queues_.erase(key);
    return;
  }
  ++queue.lookup_count;
  groups_.list_members(
      key.first,
      [this, key, callbacks = std::exchange(queue.callbacks, {})](const auto& members) {
        const MemberList list =
            members ? std::make_shared<MemberList::element_type>(members->begin(), members->end())
                    : nullptr;
        for (const MembersCallback& callback : callbacks) callback(list);
        --lookup_queues_[key].lookup_count;
        start_lookup(key);
      },
      key.second);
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
