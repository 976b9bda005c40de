#include "cluster/serial_leases.h"

#include <algorithm>

#include "cluster/wire_format.h"

namespace alate {
namespace {

enum class FrameType : uint8_t { kRequest, kGrant };

constexpr uint32_t kMinLeaseSize = 256;
constexpr uint32_t kMaxLeaseSize = 32768;
/// For this long the unspawned serials of an ended lease answer node-down instead of no-process.
constexpr auto kAbandonedLeaseRetention = std::chrono::minutes(1);

}  // namespace

SerialLeases::SerialLeases(Endpoint& endpoint, SignalHost& host)
    : endpoint_(endpoint), host_(host) {
  endpoint.register_service(ServiceId::kLeases, *this);
}

std::optional<GlobalId> SerialLeases::take_pid(NodeId node, GlobalId waiter) {
  HeldLease& lease = held_leases_[node];
  if (lease.current.count == 0) std::swap(lease.current, lease.next);
  if (lease.next.count == 0 && lease.current.count <= lease.last_request_size / 2 &&
      !std::exchange(lease.is_request_pending, true)) {
    lease.last_request_size = std::clamp(lease.last_request_size * 8, kMinLeaseSize, kMaxLeaseSize);
    endpoint_.send_frame(node, ServiceId::kLeases,
                         encode_fields(FrameType::kRequest, lease.last_request_size));
  }
  if (lease.current.count == 0) {
    lease.waiters.push_back(waiter);
    return std::nullopt;
  }
  --lease.current.count;
  return GlobalId{node, lease.current.first++};
}

void SerialLeases::handle_frame(NodeId source, ByteView payload) {
  ByteReader reader(payload);
  if (reader.read_fixed<FrameType>() == FrameType::kGrant) {
    HeldLease& lease = held_leases_[source];
    lease.next = reader.read_fixed<SerialRange>();
    lease.is_request_pending = false;
    for (const GlobalId waiter : std::exchange(lease.waiters, {})) host_.wake_sender(waiter);
    return;
  }
  const uint32_t count = std::clamp(reader.read_fixed<uint32_t>(), kMinLeaseSize, kMaxLeaseSize);
  const SerialRange range{host_.lease_serials(count), count};
  granted_leases_[range.first] = {source, std::vector<SerialState>(count)};
  endpoint_.send_frame(source, ServiceId::kLeases, encode_fields(FrameType::kGrant, range));
}

SerialLeases::GrantedLeases::iterator SerialLeases::find_granted_lease(GlobalId pid) {
  auto lease = granted_leases_.upper_bound(pid.serial);
  if (pid.node != endpoint_.get_node_id() || lease == granted_leases_.begin()) {
    return granted_leases_.end();
  }
  --lease;
  return pid.serial - lease->first < lease->second.serials.size() ? lease : granted_leases_.end();
}

bool SerialLeases::accept_spawn(GlobalId pid, NodeId holder) {
  const auto entry = find_granted_lease(pid);
  if (entry == granted_leases_.end() || entry->second.holder != holder) return false;
  GrantedLease& lease = entry->second;
  const SerialState state =
      std::exchange(lease.serials[pid.serial - entry->first], SerialState::kSpawned);
  if (state == SerialState::kSpawned) return false;
  if (state == SerialState::kReserved) endpoint_.unwatch_peer(holder);
  if (++lease.spawned_count == lease.serials.size()) granted_leases_.erase(entry);
  return true;
}

SerialLeases::Reservation SerialLeases::reserve_pid(GlobalId pid) {
  const auto entry = find_granted_lease(pid);
  if (entry == granted_leases_.end()) return Reservation::kNotLeased;
  SerialState& state = entry->second.serials[pid.serial - entry->first];
  if (state != SerialState::kUnused) return Reservation::kNotLeased;
  if (entry->second.holder == kNoNode) return Reservation::kAbandoned;
  state = SerialState::kReserved;
  endpoint_.watch_peer(entry->second.holder);
  host_.reserve_process(pid);
  return Reservation::kReserved;
}

void SerialLeases::handle_epoch_end(NodeId peer) {
  if (const auto held = held_leases_.find(peer); held != held_leases_.end()) {
    for (const GlobalId waiter : held->second.waiters) host_.wake_sender(waiter);
    held_leases_.erase(held);
  }
  for (auto& [first_serial, lease] : granted_leases_) {
    if (lease.holder == peer) abandon_lease(first_serial, lease);
  }
}

void SerialLeases::abandon_lease(uint64_t first_serial, GrantedLease& lease) {
  const NodeId holder = std::exchange(lease.holder, kNoNode);
  for (size_t index = 0; index < lease.serials.size(); ++index) {
    if (lease.serials[index] != SerialState::kReserved) continue;
    lease.serials[index] = SerialState::kUnused;
    endpoint_.unwatch_peer(holder);
    host_.abandon_process({endpoint_.get_node_id(), first_serial + index});
  }
  endpoint_.start_timer(kAbandonedLeaseRetention,
                        [this, first_serial] { granted_leases_.erase(first_serial); });
}

}  // namespace alate
