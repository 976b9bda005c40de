#include "cluster/proxy/references.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>

namespace alate {
namespace {

constexpr std::chrono::seconds kCheckInterval{2};
/// After this time, a node that was probed has either answered or become unreachable.
constexpr std::chrono::seconds kExitGracePeriod{5};
constexpr size_t kMaxListedExports = 20;
/// In place of a grant number: the cell has moved, and a reference to its successor follows.
constexpr uint64_t kSuccessorMarker = 0;

void write_id(ByteWriter& writer, GlobalId id) {
  writer.write_fixed(id.node);
  writer.write_varint(id.serial);
}

GlobalId read_id(ByteReader& reader) { return {reader.read_fixed<NodeId>(), reader.read_varint()}; }

}  // namespace

ReferenceService::ReferenceService(Endpoint& endpoint, BoundStore& store)
    : endpoint_(endpoint), store_(store) {
  endpoint.register_service(ServiceId::kReferences, *this);
}

ReferenceService::~ReferenceService() { endpoint_.cancel_timer(check_timer_); }

void ReferenceService::write_reference(ByteWriter& writer, NodeId destination,
                                       const BoundReference& reference) {
  const BoundHandle& handle = get_handle(reference);
  write_id(writer, handle.get_id());
  writer.write_bytes(handle.get_descriptor());
  if (handle.get_id().serial >= kFirstPermanentSerial) return;
  const BoundReference successor = handle.get_successor();
  if (!successor || (!is_enabled(Safeguard::kSuccessorTransfer) && !handle.is_movable()))
    return writer.write_varint(add_grant(destination, reference));
  writer.write_varint(kSuccessorMarker);
  writer.write_varint(get_handle(successor).get_move_count());
  write_reference(writer, destination, successor);
}

BoundReference ReferenceService::read_reference(ByteReader& reader, NodeId source) {
  const GlobalId id = read_id(reader);
  BoundReference reference = store_.intern_reference(id, reader.read_bytes());
  if (id.serial >= kFirstPermanentSerial) return reference;
  if (const uint64_t number = reader.read_varint(); number != kSuccessorMarker) {
    handle_grant(source, id, number);
    return reference;
  }
  const BoundReference successor = read_successor(reader, source);
  // This node may have missed the moves between its latest successor and `successor`.
  const BoundReference known = get_handle(reference).get_successor();
  if (known && get_handle(known).get_move_count() >= get_handle(successor).get_move_count())
    return reference;
  const BoundHandle& last = get_handle(known ? known : reference);
  last.set_successor(successor);
  const auto has_grant = [&](const auto& holder) {
    return holder.second.grants.contains(last.get_id());
  };
  if (std::ranges::any_of(holders_, has_grant)) successor_listener_();
  return reference;
}

BoundReference ReferenceService::read_successor(ByteReader& reader, NodeId source) {
  const uint64_t move_count = reader.read_varint();
  const GlobalId id = read_id(reader);
  BoundReference successor = store_.intern_reference(id, reader.read_bytes());
  get_handle(successor).set_move_count(move_count);
  handle_grant(source, id, reader.read_varint());
  return successor;
}

uint64_t ReferenceService::add_grant(NodeId holder, const BoundReference& reference) {
  Grant& grant = holders_[holder].grants[get_handle(reference).get_id()];
  if (!grant.reference && is_enabled(Safeguard::kReferenceGrant)) grant.reference = reference;
  schedule_check();
  return grant.number = ++last_grant_number_;
}

void ReferenceService::handle_grant(NodeId source, GlobalId id, uint64_t number) {
  if (id.node == endpoint_.get_node_id() || (source != id.node && home_grants_.contains(id))) {
    queue_record(source, RecordKind::kRelease, id, number);
  } else if (source == id.node) {
    // A queued grant can be overtaken by a later one in another service's frame.
    home_grants_[id] = std::max(home_grants_[id], number);
    end_registration(id);
  } else {
    const auto [entry, is_new] = registrations_.try_emplace(id);
    uint64_t& latest = entry->second.forwarder_grants[source];
    latest = std::max(latest, number);
    if (!is_enabled(Safeguard::kForwarderGrant))
      queue_record(source, RecordKind::kRelease, id, number);
    if (!is_new) return;
    entry->second.expiry = endpoint_.get_now() + kHolderTimeout;
    queue_record(id.node, RecordKind::kRegister, id);
    schedule_check();
  }
}

void ReferenceService::handle_release(NodeId source, GlobalId id, uint64_t number) {
  const auto holder = holders_.find(source);
  if (holder == holders_.end()) return;
  auto& grants = holder->second.grants;
  if (const auto grant = grants.find(id);
      grant != grants.end() &&
      (grant->second.number == number || !is_enabled(Safeguard::kGrantNumber))) {
    grants.erase(grant);
  }
  if (grants.empty()) holders_.erase(holder);
}

void ReferenceService::end_registration(GlobalId id) {
  const auto registration = registrations_.extract(id);
  if (registration.empty()) return;
  for (const auto& [forwarder, number] : registration.mapped().forwarder_grants) {
    queue_record(forwarder, RecordKind::kRelease, id, number);
  }
}

void ReferenceService::handle_proxy_collected(GlobalId id) {
  if (store_.find_reference(id)) return;  // A new proxy has taken over the grants.
  end_registration(id);
  if (const auto grant = home_grants_.find(id); grant != home_grants_.end()) {
    queue_record(id.node, RecordKind::kRelease, id, grant->second);
    home_grants_.erase(grant);
  }
}

void ReferenceService::release_proxies() {
  for (const auto& [peer, holder] : holders_) {
    for (const auto& [id, grant] : holder.grants) home_grants_.erase(id);
  }
  for (const auto& [id, number] : std::exchange(home_grants_, {}))
    queue_record(id.node, RecordKind::kRelease, id, number);
  handle_flush();
}

void ReferenceService::handle_frame(NodeId source, ByteView frame) {
  ReferenceFrames::dispatch(frame, [&](const ReferenceRecordsFrame& batch) {
    for (const ReferenceRecord& record : batch.records) handle_record(source, record);
  });
}

void ReferenceService::handle_record(NodeId source, const ReferenceRecord& record) {
  const GlobalId id{record.object_node, record.object_serial};
  if (record.kind == RecordKind::kRelease) return handle_release(source, id, record.grant_number);
  const BoundReference reference = store_.find_reference(id);
  if (record.kind == RecordKind::kRegister) {
    // The grant of a collected object only ends the registration.
    queue_record(source, RecordKind::kGrant, id, reference ? add_grant(source, reference) : 0);
  } else if (reference) {
    handle_grant(source, id, record.grant_number);
  } else {
    queue_record(source, RecordKind::kRelease, id, record.grant_number);
  }
}

void ReferenceService::queue_record(NodeId destination, RecordKind kind, GlobalId id,
                                    uint64_t number) {
  queued_records_[destination].records.push_back({kind, id.node, id.serial, number});
  endpoint_.request_flush(ServiceId::kReferences);
}

void ReferenceService::handle_flush() {
  for (const auto& [destination, records] : std::exchange(queued_records_, {})) {
    if (endpoint_.has_exited(destination)) continue;
    ReferenceFrames::send(endpoint_, destination, records);
  }
}

void ReferenceService::handle_epoch_end(NodeId peer) {
  if (!endpoint_.is_unreachable(peer)) return reconcile(peer);
  if (!is_enabled(Safeguard::kHolderExpiry)) return;
  if (const auto holder = holders_.find(peer); holder != holders_.end() && !holder->second.expiry) {
    holder->second.expiry = endpoint_.get_now() + kHolderTimeout;
  }
}

// `peer` may have forwarded a reference to any node. The probes show which ones cannot register.
void ReferenceService::handle_peer_exit(NodeId peer) {
  exit_listener_(peer);
  const auto holder = holders_.find(peer);
  if (holder == holders_.end() || holder->second.exit_time) return;
  holder->second.exit_time = endpoint_.get_now();
  if (!holder->second.expiry) holder->second.expiry = endpoint_.get_now() + kHolderTimeout;
  std::erase_if(servers_, [this](NodeId server) { return endpoint_.is_abandoned(server); });
  for (const NodeId node : servers_) queued_records_.try_emplace(node);
  for (const NodeId node : endpoint_.list_peers()) queued_records_.try_emplace(node);
  endpoint_.request_flush(ServiceId::kReferences);
}

// Only the home can tell that every node had the chance to register, so the grants of a forwarder
// last until the holder's expiry.
bool ReferenceService::expire_grants(Holder& holder) const {
  const Instant now = endpoint_.get_now();
  if (holder.expiry.value_or(Instant::max()) <= now) return true;
  if (!holder.exit_time || endpoint_.has_recently_silent_peer() ||
      now < std::max(*holder.exit_time, last_recovery_time_) + kExitGracePeriod) {
    return false;
  }
  erase_if(holder.grants,
           [this](const auto& grant) { return grant.first.node == endpoint_.get_node_id(); });
  return holder.grants.empty();
}

void ReferenceService::handle_peer_reachable(NodeId peer) {
  last_recovery_time_ = endpoint_.get_now();
  reconcile(peer);
}

void ReferenceService::reconcile(NodeId peer) {
  if (!is_enabled(Safeguard::kReconciliation)) return;
  if (const auto holder = holders_.find(peer); holder != holders_.end()) {
    holder->second.expiry.reset();
    for (auto& [id, grant] : holder->second.grants) {
      grant.number = ++last_grant_number_;
      queue_record(peer, RecordKind::kGrant, id, grant.number);
    }
  }
  for (auto entry = registrations_.lower_bound({peer, 0});
       entry != registrations_.end() && entry->first.node == peer; ++entry) {
    queue_record(peer, RecordKind::kRegister, entry->first);
  }
}

void ReferenceService::schedule_check() {
  if (check_timer_ != TimerId{}) return;
  check_timer_ = endpoint_.start_timer(kCheckInterval, [this] { check_peers(); });
}

/// Drops what has expired, and sends an empty frame to each remaining peer. That reveals its
/// failure, its recovery or an ended epoch at a lower cost than heartbeats.
void ReferenceService::check_peers() {
  check_timer_ = {};
  const Instant now = endpoint_.get_now();
  for (auto holder = holders_.begin(); holder != holders_.end();)
    holder = expire_grants(holder->second) ? holders_.erase(holder) : std::next(holder);
  for (const auto& [peer, holder] : holders_) {
    if (endpoint_.has_exited(peer)) handle_peer_exit(peer);
    queued_records_.try_emplace(peer);
  }
  for (auto entry = registrations_.begin(); entry != registrations_.end();) {
    const GlobalId id = entry->first;
    if (entry++->second.expiry <= now || endpoint_.has_exited(id.node)) end_registration(id);
    queued_records_.try_emplace(id.node);
  }
  endpoint_.request_flush(ServiceId::kReferences);
  if (!holders_.empty() || !registrations_.empty()) schedule_check();
}

void ReferenceService::for_each_grant(
    const std::function<void(NodeId, const BoundReference&)>& visit) const {
  for (const auto& [peer, holder] : holders_) {
    for (const auto& [id, grant] : holder.grants) visit(peer, grant.reference);
  }
}

std::vector<BoundReference> ReferenceService::list_exports() const {
  boost::unordered_flat_set<GlobalId> ids;
  std::vector<BoundReference> exports;
  for (const auto& [peer, holder] : holders_) {
    for (const auto& [id, grant] : holder.grants) {
      if (id.node == endpoint_.get_node_id() && ids.insert(id).second)
        exports.push_back(grant.reference);
    }
  }
  return exports;
}

std::vector<const BoundHandle*> ReferenceService::list_granted_objects() const {
  std::vector<const BoundHandle*> objects;
  for (const auto& [peer, holder] : holders_) {
    for (const auto& [id, grant] : holder.grants) {
      if (id.node == endpoint_.get_node_id()) objects.push_back(&get_handle(grant.reference));
    }
  }
  return objects;
}

void ReferenceService::fill_grant_numbers(IdleGraph& graph) const {
  boost::unordered_flat_map<GlobalId, IdleGraph::Vertex*> objects;
  for (IdleGraph::Vertex& vertex : graph.vertices) {
    if (vertex.id.node == endpoint_.get_node_id()) {
      objects[vertex.id] = &vertex;
    } else if (const auto grant = home_grants_.find(vertex.id); grant != home_grants_.end()) {
      vertex.grant_numbers = {grant->second};
    }
  }
  for (const auto& [peer, holder] : holders_) {
    for (const auto& [id, grant] : holder.grants) {
      if (const auto object = objects.find(id); object != objects.end())
        object->second->grant_numbers.push_back(grant.number);
    }
  }
}

void ReferenceService::revoke_grants(const std::set<uint64_t>& numbers) {
  for (auto& [peer, holder] : holders_) {
    erase_if(holder.grants,
             [&](const auto& entry) { return numbers.contains(entry.second.number); });
  }
  std::erase_if(holders_, [](const auto& entry) { return entry.second.grants.empty(); });
}

std::vector<NodeId> ReferenceService::list_holders() const {
  std::vector<NodeId> nodes;
  for (const auto& [peer, holder] : holders_) {
    if (!holder.grants.empty()) nodes.push_back(peer);
  }
  return nodes;
}

bool ReferenceService::has_recently_exited_holder() const {
  const auto is_movable = [](const auto& grant) {
    return grant.second.reference && get_handle(grant.second.reference).is_movable();
  };
  return std::ranges::any_of(holders_, [&](const auto& entry) {
    const Holder& holder = entry.second;
    return holder.exit_time && endpoint_.get_now() < *holder.exit_time + kFailureTimeout &&
           std::ranges::any_of(holder.grants, is_movable);
  });
}

bool ReferenceService::has_expiring_holder() const {
  return std::ranges::any_of(holders_, [&](const auto& entry) {
    const std::optional<Instant>& exit_time = entry.second.exit_time;
    return exit_time && endpoint_.get_now() < *exit_time + kExitGracePeriod + 2 * kCheckInterval;
  });
}

void ReferenceService::continue_drain(std::vector<std::string>& remaining) {
  std::vector<BoundReference> exports = list_exports();
  std::erase_if(exports, [](const auto& object) {
    return get_handle(object).is_movable() || get_handle(object).is_discardable();
  });
  for (size_t index = 0; index < std::min(exports.size(), kMaxListedExports); ++index) {
    remaining.push_back(get_handle(exports[index]).get_subject() +
                        " is referenced by another node");
  }
  if (exports.size() > kMaxListedExports) {
    remaining.push_back(std::to_string(exports.size() - kMaxListedExports) +
                        " more cells and ports are referenced by other nodes");
  }
}

}  // namespace alate
