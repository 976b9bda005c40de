#include "cluster/migration/migration_pins.h"

#include "cluster/migration/migration_frames.h"

namespace alate {
namespace {

constexpr auto kPinTimeout = std::chrono::seconds(1);

}  // namespace

MigrationPins::MigrationPins(Endpoint& endpoint, SignalService& signal_service)
    : endpoint_(endpoint), signal_service_(signal_service) {
  endpoint.register_service(ServiceId::kPins, *this);
}

void MigrationPins::route_request(GlobalId pid, NodeId requester) {
  if (!is_enabled(Safeguard::kPin)) return;
  const Location location{pid, signal_service_.get_route(pid)};
  if (location.route.node != endpoint_.get_node_id()) {
    return PinFrames::send(endpoint_, location.route.node, PinRequestFrame{location, requester});
  }
  const auto pins = pins_.find(pid);
  if (signal_service_.get_resolver().is_frozen(pid) ||
      (pins != pins_.end() && pins->second.callback)) {
    deferred_requests_[pid].insert(requester);
    return;
  }
  add_pin(pid, requester);
  PinFrames::send(endpoint_, requester, PinGrantFrame{location, requester});
}

void MigrationPins::add_pin(GlobalId pid, NodeId requester) {
  TimerId& timer = pins_[pid].holders[requester];
  endpoint_.cancel_timer(timer);
  if (is_enabled(Safeguard::kPinExpiry)) {
    timer = endpoint_.start_timer(kPinTimeout, [=, this] { remove_pin(pid, requester); });
  }
}

void MigrationPins::handle_route_change(GlobalId pid) {
  const auto deferred = deferred_requests_.extract(pid);
  if (deferred.empty()) return;
  for (const NodeId requester : deferred.mapped()) route_request(pid, requester);
}

void MigrationPins::handle_frame(NodeId source, ByteView payload) {
  const OverloadSet handle_pin_frame{
      [&](const PinRequestFrame& frame) { route_request(frame.location.pid, frame.requester); },
      [&](const PinGrantFrame& frame) {
        signal_service_.get_hold_table().call_when_released(frame.location.pid, [=, this] {
          PinFrames::send(endpoint_, source, PinReleaseFrame{frame.location, frame.requester});
        });
      },
      [&](const PinReleaseFrame& frame) { remove_pin(frame.location.pid, frame.requester); }};
  PinFrames::dispatch(payload, [&](const auto& frame) {
    signal_service_.get_resolver().update_route(frame.location.pid, frame.location.route);
    handle_pin_frame(frame);
  });
}

void MigrationPins::call_when_unpinned(GlobalId pid, std::function<void()> callback) {
  const auto pins = pins_.find(pid);
  if (pins == pins_.end()) return callback();
  pins->second.callback = std::move(callback);
}

void MigrationPins::remove_pin(GlobalId pid, NodeId holder) {
  const auto pins = pins_.find(pid);
  if (pins == pins_.end()) return;
  const auto removed = pins->second.holders.extract(holder);
  if (!removed.empty()) endpoint_.cancel_timer(removed.mapped());
  if (!pins->second.holders.empty()) return;
  const auto ended = pins_.extract(pins);
  if (ended.mapped().callback) ended.mapped().callback();
}

}  // namespace alate
