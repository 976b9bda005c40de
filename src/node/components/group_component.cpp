#include "node/components/group_component.h"

#include <algorithm>
#include <utility>

#include "base/router_id.h"
#include "node/components/catalog_component.h"
#include "node/components/signal_component.h"
#include "process/workers/worker.h"
#include "value/exported_pids.h"
#include "value/identity.h"

namespace alate {
namespace {

constexpr std::chrono::seconds kRecordDeletionTimeout{1};

size_t estimate_membership_bytes(const std::string& name) {
  constexpr size_t kRecordBytes = 512;
  constexpr size_t kNameCopyCount = 3;
  return kRecordBytes + kNameCopyCount * name.size();
}

GroupContext make_group_context(Node& node) {
  auto& catalog = node.get_component<CatalogComponent>();
  // A client has no status, and no cluster id, until its first catalog host has answered.
  const auto is_quorum_lost = [&catalog] {
    return catalog.get_cluster_id() != 0 && !catalog.get_status().has_quorum;
  };
  return {node.get_endpoint(),
          node.get_membership(),
          node.get_requests(),
          catalog.get_catalog(),
          get_router_id(node.get_id()),
          is_quorum_lost,
          [&catalog] { return catalog.get_cluster_id(); }};
}

}  // namespace

GroupComponent::GroupComponent(Node& node)
    : groups_(make_group_context(node),
              node.get_component<SignalComponent>().get_signal_service().get_resolver()) {
  node.get_component<CatalogComponent>().add_cluster_id_listener(
      [this] { groups_.get_registration().schedule_verification(); });
}

bool GroupComponent::add_charge(const std::string& name, GlobalId pid) {
  const LockedProcess process = get_runtime().processes.find_process(make_pid(pid));
  if (!process) return false;
  const auto [entry, is_first] = memberships_.try_emplace(pid);
  if (is_first)
    process->get_extension().exit_handlers.emplace_back([this, pid] { leave_all_groups(pid); });
  const size_t byte_count = estimate_membership_bytes(name);
  if (!entry->second.try_emplace(name, process->get_account(), byte_count).second) return false;
  membership_bytes_ += byte_count;
  return true;
}

bool GroupComponent::has_charge(const std::string& name, GlobalId pid) const {
  const auto entry = memberships_.find(pid);
  return entry != memberships_.end() && entry->second.contains(name);
}

void GroupComponent::join_group(const std::string& name, GlobalId pid, CompletionCallback on_done) {
  record_pid_export(make_pid(pid));
  const bool is_new = add_charge(name, pid);
  const GroupId group = compute_group_id(name);
  groups_.get_registration().reserve_groups(
      {group}, [=, this, on_done = std::move(on_done)](const ReservationResult& result) {
        if (const auto* failure = std::get_if<Failure>(&result)) {
          if (is_new) leave_group(name, pid);
          return on_done(*failure);
        }
        if (has_charge(name, pid)) groups_.get_local_members().add_member(group, pid);
        on_done(std::nullopt);
      });
}

void GroupComponent::leave_group(const std::string& name, GlobalId pid) {
  const auto entry = memberships_.find(pid);
  if (entry == memberships_.end() || entry->second.erase(name) == 0) return;
  membership_bytes_ -= estimate_membership_bytes(name);
  groups_.get_local_members().remove_member(compute_group_id(name), pid);
}

void GroupComponent::list_members(const std::string& name, LookupScope scope, RequesterId requester,
                                  MembersCallback on_done) {
  const LookupKey key(compute_group_id(name), scope, requester);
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
  auto finish_calls = [this, key, callbacks = std::exchange(queue.callbacks, {})](
                          const LookupResult& result, const std::vector<NodeId>& /*hosts*/) {
    const auto* members = std::get_if<std::vector<GlobalId>>(&result);
    const MembersResult shared_result =
        members != nullptr ? MembersResult(std::make_shared<std::vector<GlobalId>>(*members))
                           : std::get<Failure>(result);
    for (const MembersCallback& callback : callbacks) callback(shared_result);
    --lookup_queues_[key].lookup_count;
    start_lookup(key);
  };
  const auto [group, scope, requester] = key;
  groups_.list_members(group, scope, std::move(finish_calls), requester);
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
    leave_group(std::string(charges.begin()->first), pid);
  }
}

void GroupComponent::write_groups(ByteWriter& writer, GlobalId pid) const {
  const auto entry = memberships_.find(pid);
  if (entry == memberships_.end()) return writer.write_varint(0);
  writer.write_varint(entry->second.size());
  for (const auto& [name, charge] : entry->second) writer.write_bytes(name);
}

std::vector<std::string> GroupComponent::read_groups(ByteReader& reader) {
  std::vector<std::string> names;
  for (size_t count = reader.read_count(); count > 0; --count)
    names.emplace_back(reader.read_bytes());
  return names;
}

void GroupComponent::reserve_groups(const std::vector<std::string>& names,
                                    std::function<void(GroupReservation)> on_done) {
  std::vector<GroupId> groups;
  std::ranges::transform(names, std::back_inserter(groups), compute_group_id);
  groups_.get_registration().reserve_groups(
      groups, [on_done = std::move(on_done)](const ReservationResult& result) {
        const auto* reservation = std::get_if<GroupReservation>(&result);
        on_done(reservation != nullptr ? *reservation : nullptr);
      });
}

void GroupComponent::restore_groups(const std::vector<std::string>& names, GlobalId pid) {
  for (const std::string& name : names) {
    if (add_charge(name, pid)) groups_.get_local_members().add_member(compute_group_id(name), pid);
  }
}

void GroupComponent::record_departure(const Location& location) {
  const auto entry = memberships_.extract(location.pid);
  if (entry.empty()) return;
  for (const auto& [name, charge] : entry.mapped()) {
    membership_bytes_ -= estimate_membership_bytes(name);
    groups_.get_local_members().record_departure(compute_group_id(name), location);
  }
}

void GroupComponent::delete_records() {
  if (get_node().get_options().catalog_host == get_node().get_id()) return;  // They end with it.
  HostRegistration& registration = groups_.get_registration();
  {
    const NodeLock lock;
    registration.close();
  }
  wait_until([&] { return !registration.has_pending_deletions(); }, kRecordDeletionTimeout);
}

}  // namespace alate
