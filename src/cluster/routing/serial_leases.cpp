#include "cluster/routing/serial_leases.h"

#include <algorithm>

#include "cluster/routing/routing_frames.h"

namespace alate {
namespace {

constexpr uint32_t kMinLeaseSize = 256;
constexpr uint32_t kMaxLeaseSize = 32768;
/// Bounds what waits for the spawns of an ended lease, which may never arrive.
constexpr size_t kMaxLateByteCount = 4 << 20;

}  // namespace

SerialLeases::SerialLeases(Endpoint& endpoint, SignalHost& host,
                           std::function<void(const RoutedSignal&)> abandon_signal)
    : endpoint_(endpoint), host_(host), abandon_signal_(std::move(abandon_signal)) {
  endpoint.register_service(ServiceId::kLeases, *this);
}

std::optional<GlobalId> SerialLeases::take_pid(NodeId node, GlobalId waiter) {
  HeldLease& lease = held_leases_[node];
  if (lease.current.count == 0) std::swap(lease.current, lease.next);
  if (lease.next.count == 0 && lease.current.count <= lease.last_request_size / 2 &&
      !std::exchange(lease.is_request_pending, true)) {
    lease.last_request_size = std::clamp(lease.last_request_size * 8, kMinLeaseSize, kMaxLeaseSize);
    LeaseFrames::send(endpoint_, node, LeaseRequestFrame{lease.last_request_size});
  }
  if (lease.current.count == 0) {
    lease.waiters.push_back(waiter);
    return std::nullopt;
  }
  --lease.current.count;
  return GlobalId{node, lease.current.first++};
}

void SerialLeases::handle_frame(NodeId source, ByteView payload) {
  const auto handle_request = [&](LeaseRequestFrame frame) {
    const uint32_t count = std::clamp(frame.serial_count, kMinLeaseSize, kMaxLeaseSize);
    const SerialRange range{host_.lease_serials(count), count};
    granted_leases_[range.first] = {source, count};
    unspawned_serials_.insert_range(range.first, count);
    first_serials_by_holder_.add_key(source, range.first);
    LeaseFrames::send(endpoint_, source, LeaseGrantFrame{range});
  };
  const auto handle_grant = [&](LeaseGrantFrame frame) {
    HeldLease& lease = held_leases_[source];
    lease.next = frame.range;
    lease.is_request_pending = false;
    for (const GlobalId waiter : std::exchange(lease.waiters, {})) host_.wake_sender(waiter);
  };
  LeaseFrames::dispatch(payload, handle_request, handle_grant);
}

SerialLeases::GrantedLeases::iterator SerialLeases::find_unspawned_lease(GlobalId pid) {
  return is_unspawned(pid) ? std::prev(granted_leases_.upper_bound(pid.serial))
                           : granted_leases_.end();
}

std::optional<std::vector<HeldSignal>> SerialLeases::accept_spawn(GlobalId pid, NodeId holder) {
  const auto entry = find_unspawned_lease(pid);
  if (entry == granted_leases_.end() || entry->second.holder != holder) return std::nullopt;
  GrantedLease& lease = entry->second;
  unspawned_serials_.erase_range(pid.serial, 1);
  auto early_signals = lease.early_signals.extract(pid.serial);
  const bool has_ended = lease.has_ended;
  if (++lease.spawned_count == lease.serial_count && !has_ended) {
    first_serials_by_holder_.remove_key(holder, entry->first);
    granted_leases_.erase(entry);
  }
  if (early_signals.empty()) return std::vector<HeldSignal>();
  if (!has_ended) endpoint_.unwatch_peer(holder);
  return std::move(early_signals.mapped());
}

bool SerialLeases::buffer_early_signal(const RoutedSignal& signal, ByteView bytes,
                                       const Dependencies& dependencies) {
  const auto entry = find_unspawned_lease(signal.target);
  if (entry == granted_leases_.end() || !is_enabled(Safeguard::kLeaseBuffer)) return false;
  GrantedLease& lease = entry->second;
  if (lease.has_ended && !starts_watch(signal.kind)) {
    lease.late_byte_count += sizeof(HeldSignal) + bytes.size();
    for (const BlobPtr& blob : dependencies.blobs) lease.late_byte_count += blob->get_memory_size();
    if (lease.late_byte_count > kMaxLateByteCount) revoke_lease(lease);
  }
  if (lease.holder == kNoNode || (lease.has_ended && starts_watch(signal.kind))) {
    abandon_signal_(signal);
    return true;
  }
  std::vector<HeldSignal>& signals = lease.early_signals[signal.target.serial];
  if (signals.empty() && !lease.has_ended) endpoint_.watch_peer(lease.holder);
  signals.push_back({signal, {Bytes(bytes), dependencies}});
  return true;
}

void SerialLeases::handle_epoch_end(NodeId peer) {
  if (const auto held = held_leases_.find(peer); held != held_leases_.end()) {
    for (const GlobalId waiter : held->second.waiters) host_.wake_sender(waiter);
    held_leases_.erase(held);
  }
  if (!is_enabled(Safeguard::kLeaseExpiry)) return;
  for (const uint64_t first_serial : first_serials_by_holder_.list_keys(peer)) {
    end_lease(first_serial, granted_leases_.at(first_serial));
  }
}

/// For kRedeliveryTimeout, the unspawned serials answer node-down instead of no-process.
void SerialLeases::end_lease(uint64_t first_serial, GrantedLease& lease) {
  const NodeId holder = lease.holder;
  lease.has_ended = true;
  first_serials_by_holder_.remove_key(holder, first_serial);
  std::vector<RoutedSignal> watches;
  for (auto& [serial, signals] : lease.early_signals) {
    endpoint_.unwatch_peer(holder);
    std::erase_if(signals, [&](const HeldSignal& held) {
      if (starts_watch(held.signal.kind)) watches.push_back(held.signal);
      return starts_watch(held.signal.kind);
    });
  }
  if (endpoint_.has_exited(holder)) revoke_lease(lease);
  for (const RoutedSignal& watch : watches) abandon_signal_(watch);
  endpoint_.start_timer(kRedeliveryTimeout, [this, first_serial, count = lease.serial_count] {
    granted_leases_.erase(first_serial);
    unspawned_serials_.erase_range(first_serial, count);
  });
}

void SerialLeases::revoke_lease(GrantedLease& lease) {
  lease.holder = kNoNode;
  lease.early_signals.clear();
}

}  // namespace alate
