#include "builtins/tasks/catalog_retry.h"

#include "cluster/channel/endpoint.h"
#include "cluster/membership/reconnection.h"
#include "node/node.h"

namespace alate {
namespace {

constexpr std::chrono::milliseconds kPollInterval{100};
/// Above a healthy peer's Endpoint::get_unconfirmed_duration().
constexpr std::chrono::milliseconds kMaxClientSilence{1500};

/// After a success, a server's answer to a heartbeat and the other channels have this long.
constexpr std::chrono::seconds kRecoveryTimeout{3};

// Guarded by the NodeLock.
Instant recovery_time;
bool is_recovery_check_scheduled = false;

bool is_catalog_client_asleep() {
  const Endpoint& endpoint = get_node().get_endpoint();
  const NodeId client = get_node().get_options().catalog_host;
  return is_catalog_in_client() && !endpoint.is_abandoned(client) &&
         (endpoint.is_unreachable(client) ||
          endpoint.get_unconfirmed_duration(client) > kMaxClientSilence);
}

void call_when_client_wakes(const std::function<void()>& callback) {
  get_node().get_endpoint().start_timer(kPollInterval, [callback] {
    is_catalog_client_asleep() ? call_when_client_wakes(callback) : callback();
  });
}

}  // namespace

bool is_catalog_in_client() {
  const NodeId host = get_node().get_options().catalog_host;
  return host != kNoNode && host != get_node().get_id();
}

bool try_await_catalog_client(const Failure* failure, const std::function<void()>& retry) {
  const bool is_node_down =
      failure != nullptr && (failure->kind == FailureKind::kNodeDownUnknown ||
                             failure->kind == FailureKind::kNodeDownNotApplied);
  if (!is_node_down || !is_catalog_client_asleep()) return false;
  call_when_client_wakes(retry);
  return true;
}

void record_catalog_success() {
  Endpoint& endpoint = get_node().get_endpoint();
  if (!endpoint.has_resumed_within(kNetworkReturnTimeout) || has_catalog_recovered() ||
      std::exchange(is_recovery_check_scheduled, true))
    return;
  endpoint.start_timer(kRecoveryTimeout, [&endpoint] {
    is_recovery_check_scheduled = false;
    // The reply may have arrived before the sleep.
    if (!is_disconnected_since_wake(endpoint, get_node().get_membership()))
      recovery_time = endpoint.get_now();
  });
}

bool has_catalog_recovered() {
  const Endpoint& endpoint = get_node().get_endpoint();
  return !endpoint.has_resumed_within(endpoint.get_now() - recovery_time);
}

void call_when_connected(const std::function<void()>& start) {
  Endpoint& endpoint = get_node().get_endpoint();
  if (!is_disconnected_since_wake(endpoint, get_node().get_membership())) return start();
  endpoint.start_timer(kPollInterval, [start] { call_when_connected(start); });
}

}  // namespace alate
