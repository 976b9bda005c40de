// `job-cancel!` issues the fence of a job whenever it finds the job cancelled or lost. A node
// forwards fences to the clients on which it has started a process. It keeps the latest 16,384,
// each for 24 hours. `alate kill` holds a temporary fence on each server until two rounds in a row
// have found no process.

#include "cluster/tasks/fence_service.h"

#include <algorithm>
#include <utility>

#include "cluster/wire_format.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFenceLifetime = 24h;
constexpr size_t kMaxFenceCount = 16384;

}  // namespace

FenceService::FenceService(Endpoint& endpoint, Membership& membership, Host& host)
    : endpoint_(endpoint), membership_(membership), host_(host) {
  endpoint.register_service(ServiceId::kFences, *this);
}

void FenceService::issue_fence(const Fence& fence) {
  add_fence(fence, {endpoint_.get_now() + kFenceLifetime});
  const auto entry = records_.find(fence);
  if (std::exchange(entry->second.is_own, true)) return;
  Bytes frame;
  write_fence(frame, *entry);
  for (const Member* server : membership_.get_servers()) send_fences(server->id, frame);
  for (const NodeId client : clients_) send_fences(client, frame);
}

void FenceService::forward_fence(NodeId peer, const Fence& fence) {
  Bytes frame;
  if (const auto entry = records_.find(fence); entry != records_.end()) write_fence(frame, *entry);
  send_fences(peer, frame);
}

void FenceService::record_process_destination(NodeId node) {
  const Member* member = membership_.find_member(node);
  if ((member == nullptr || member->is_client) && node != endpoint_.get_node_id() &&
      !endpoint_.has_exited(node)) {
    clients_.insert(node);
  }
}

bool FenceService::add_fence(const Fence& fence, Record record) {
  if (records_.contains(fence)) return false;
  if (records_.size() == kMaxFenceCount) remove_oldest_fence();
  records_by_expiry_.emplace(record.expiry_time, records_.emplace(fence, record).first);
  host_.add_fence(fence);
  schedule_expiry();
  return true;
}

void FenceService::schedule_expiry() {
  endpoint_.cancel_timer(expiry_timer_);
  if (records_.empty()) return;
  expiry_timer_ =
      endpoint_.start_timer(records_by_expiry_.begin()->first - endpoint_.get_now(), [this] {
        remove_oldest_fence();
        schedule_expiry();
      });
}

void FenceService::remove_oldest_fence() {
  const auto oldest = records_by_expiry_.begin();
  host_.remove_fence(oldest->second->first);
  records_.erase(oldest->second);
  records_by_expiry_.erase(oldest);
}

void FenceService::write_fence(Bytes& frame, const Records::value_type& entry) const {
  const auto& [fence, record] = entry;
  frame += encode_fields(fence.kind, fence.id, record.expiry_time - endpoint_.get_now());
  ByteWriter(frame).write_bytes(fence.name);
}

void FenceService::handle_frame(NodeId /*source*/, ByteView payload) {
  Bytes forwarded_frame;
  for (ByteReader reader(payload); !reader.is_at_end();) {
    Fence fence{read_enum(reader, Fence::Kind::kJob), reader.read_fixed<GlobalId>()};
    const Duration lifetime = std::clamp(reader.read_fixed<Duration>(), Duration(), kFenceLifetime);
    fence.name = reader.read_bytes();
    if (add_fence(fence, {endpoint_.get_now() + lifetime}))
      write_fence(forwarded_frame, *records_.find(fence));
  }
  for (const NodeId client : clients_) send_fences(client, forwarded_frame);
}

void FenceService::handle_peer_reachable(NodeId peer) {
  const Member* member = membership_.find_member(peer);
  if (clients_.contains(peer) || (member != nullptr && !member->is_client)) resend_fences(peer);
}

void FenceService::handle_member_change(const Member& member) {
  if (member.is_live() && !member.is_draining) resend_fences(member.id);
}

void FenceService::resend_fences(NodeId peer) {
  const bool is_server = !membership_.get_self().is_client;
  Bytes frame;
  for (const auto& entry : records_) {
    // A client may outlive a restore of the cluster, after which a job of that name may run.
    const bool is_responsible =
        entry.first.kind == Fence::Kind::kJob ? is_server : entry.second.is_own;
    if (is_responsible || clients_.contains(peer)) write_fence(frame, entry);
  }
  send_fences(peer, frame);
}

void FenceService::send_fences(NodeId peer, const Bytes& frame) {
  if (frame.empty() || peer == endpoint_.get_node_id() || endpoint_.is_unreachable(peer)) return;
  endpoint_.send_frame(peer, ServiceId::kFences, frame);
  endpoint_.call_when_acknowledged(peer, [=, this](bool is_acknowledged) {
    if (!is_acknowledged) send_fences(peer, frame);
  });
}

}  // namespace alate
