#include "cluster/proxy/version_reader.h"

namespace alate {
namespace {

constexpr Duration kMinRequestSpacing = std::chrono::microseconds(200);
/// The spacing adds at most the inverse of this to the duration of a map.
constexpr int kDemandTimePerSpacing = 8;
/// A longer demand is that of batch work or of a stream of messages, which routers may batch.
constexpr Duration kMaxUrgentDemandDuration = std::chrono::milliseconds(100);

std::optional<int64_t> decode_reply(const ProxyReply& reply) {
  if (reply.status != ProxyReply::Status::kApplied || reply.payload.bytes.size() != sizeof(int64_t))
    return std::nullopt;
  return ByteReader(reply.payload.bytes).read_fixed<int64_t>();
}

}  // namespace

void VersionReader::send_reply(ProxyService& service, const ProxyRequest& request,
                               int64_t version) {
  Payload payload;
  ByteWriter(payload.bytes).write_fixed(version);
  service.send_reply(request, payload);
  service.request_urgency(request.source);
}

void VersionReader::read_version(const BoundReference& cell, Callback callback) {
  Endpoint& endpoint = service_.get_endpoint();
  const Instant now = endpoint.get_now();
  const GlobalId id = get_handle(cell).get_id();
  const auto [entry, is_new] = demands_.try_emplace(id, Demand{cell, now});
  Demand& demand = entry->second;
  demand.queued_callbacks.push_back(std::move(callback));
  if (is_new) return send_request(id);
  if (demand.timer) return;
  const Duration spacing =
      std::max(kMinRequestSpacing, (now - demand.start_time) / kDemandTimePerSpacing);
  demand.timer =
      endpoint.start_timer(std::max(demand.last_send_time + spacing - now, Duration::zero()),
                           [this, id] { send_request(id); });
}

void VersionReader::send_request(GlobalId id) {
  Endpoint& endpoint = service_.get_endpoint();
  Demand& demand = demands_.at(id);
  if (demand.timer) endpoint.cancel_timer(*std::exchange(demand.timer, std::nullopt));
  demand.last_send_time = endpoint.get_now();
  ++demand.request_count;
  const BoundReference successor = get_handle(demand.cell).get_successor();
  const GlobalId target = successor ? get_handle(successor).get_id() : id;
  const bool is_urgent = endpoint.get_now() - demand.start_time < kMaxUrgentDemandDuration;
  service_.send_request(
      target, request_details_, {},
      [this, id, callbacks = std::exchange(demand.queued_callbacks, {})](
          const ProxyReply& reply) mutable { handle_reply(id, std::move(callbacks), reply); });
  if (is_urgent) service_.request_urgency(target.node);
}

void VersionReader::handle_reply(GlobalId id, std::vector<Callback> callbacks,
                                 const ProxyReply& reply) {
  Demand& demand = demands_.at(id);
  if (!is_enabled(Safeguard::kReadFreshness)) {
    for (const Callback& callback : demand.queued_callbacks) callbacks.push_back(callback);
    std::ranges::fill(demand.queued_callbacks, [](std::optional<int64_t>) {});
  }
  const BoundReference cell = demand.cell;  // The callbacks may use it.
  if (--demand.request_count == 0) {
    demand.queued_callbacks.empty() ? static_cast<void>(demands_.erase(id)) : send_request(id);
  }
  const std::optional<int64_t> version = decode_reply(reply);
  for (const Callback& callback : callbacks) callback(version);
}

}  // namespace alate
