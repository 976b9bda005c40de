#include "cluster/scopes/cancellation_relay.h"

#include <set>
#include <string_view>
#include <utility>

namespace alate {
namespace {

constexpr size_t kRelayCount = 3;
constexpr std::chrono::seconds kProbeInterval{2};

}  // namespace

void CancellationRelay::delegate_cancellation(const RelayCancellationFrame& frame) {
  if (endpoint_.has_exited(frame.holder) || !is_enabled(Safeguard::kScopeCancellationRelay)) return;
  std::set<std::string_view> machines;
  for (const Member* server : membership_.get_servers()) {
    if (server->id == endpoint_.get_node_id() || server->id == frame.holder ||
        server->is_ephemeral || server->is_draining || membership_.is_down(server->id))
      continue;
    if (machines.insert(server->machine).second) ScopeFrames::send(endpoint_, server->id, frame);
    if (machines.size() == kRelayCount) return;
  }
}

void CancellationRelay::add_cancellation(const RelayCancellationFrame& frame) {
  if (cancellations_.empty()) schedule_resend();
  Cancellation& cancellation = cancellations_[frame.holder][frame.status.scope];
  cancellation.cancelled_tasks.advance_to(frame.status.cancelled_tasks);
  cancellation.expiry_time = endpoint_.get_now() + kCancellationLifetime;
}

void CancellationRelay::send_cancellations(NodeId holder) {
  const auto entry = cancellations_.find(holder);
  if (entry == cancellations_.end()) return;
  if (endpoint_.is_unreachable(holder)) return endpoint_.probe_peer(holder);
  for (const auto& [scope, cancellation] : entry->second) {
    ScopeFrames::send(endpoint_, holder,
                      ScopeStatusFrame{scope, ScopeState::kClosed, cancellation.cancelled_tasks});
  }
  const auto restore = [this, holder,
                        sent = std::exchange(entry->second, {})](bool is_acknowledged) {
    if (is_acknowledged) return;
    if (cancellations_.empty()) schedule_resend();
    cancellations_[holder].insert(sent.begin(), sent.end());
  };
  endpoint_.call_when_acknowledged(holder, restore);
}

void CancellationRelay::schedule_resend() {
  endpoint_.start_timer(kProbeInterval, [this] {
    for (auto& [holder, scopes] : cancellations_) {
      std::erase_if(scopes, [this](const auto& entry) {
        return entry.second.expiry_time <= endpoint_.get_now();
      });
    }
    std::erase_if(cancellations_, [this](const auto& entry) {
      return entry.second.empty() || endpoint_.has_exited(entry.first);
    });
    if (!cancellations_.empty()) schedule_resend();
    for (const auto& [holder, scopes] : cancellations_) send_cancellations(holder);
  });
}

}  // namespace alate
