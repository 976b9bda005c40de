#include "cluster/membership/reconnection.h"

#include <algorithm>
#include <ranges>

namespace alate {
namespace {

using std::chrono::milliseconds;

/// After the first answer, the other channels have this long to recover. It is below
/// kFailureTimeout, so the wait has ended when a server that had answered times out.
constexpr milliseconds kMinAnswerAge{3000};
static_assert(kMinAnswerAge < kFailureTimeout);

/// Rounded up to a millisecond. The wake must be less than kNetworkReturnTimeout ago.
Instant find_wake_time(const Endpoint& endpoint) {
  const auto ages_ms = std::views::iota(1, static_cast<int>(kNetworkReturnTimeout.count()));
  const auto first_age_before_wake = std::ranges::partition_point(
      ages_ms, [&](int age_ms) { return !endpoint.has_resumed_within(milliseconds(age_ms)); });
  return endpoint.get_now() - milliseconds(first_age_before_wake - ages_ms.begin());
}

bool is_live_server(const Endpoint& endpoint, const Member* member) {
  return member != nullptr && !member->is_client && member->is_live() &&
         !endpoint.has_exited(member->id);
}

}  // namespace

bool is_awaiting_network(const Endpoint& endpoint, const Membership& membership) {
  if (!membership.get_self().is_client || !endpoint.has_resumed_within(kNetworkReturnTimeout))
    return false;
  const Instant wake_time = find_wake_time(endpoint);
  return std::ranges::none_of(endpoint.list_peers(), [&](NodeId peer) {
    if (!endpoint.has_answered_since(peer, wake_time) ||
        endpoint.has_answered_since(peer, endpoint.get_now() - kMinAnswerAge))
      return false;
    const Member* member = membership.find_member(peer);
    return member != nullptr && !member->is_client;
  });
}

bool may_reconnect(const Endpoint& endpoint, const Membership& membership, NodeId node) {
  return is_awaiting_network(endpoint, membership) &&
         is_live_server(endpoint, membership.find_member(node));
}

bool may_reconnect_to_any_server(const Endpoint& endpoint, const Membership& membership) {
  return is_awaiting_network(endpoint, membership) &&
         std::ranges::any_of(membership.get_servers(), [&](const Member* server) {
           return is_live_server(endpoint, server);
         });
}

bool is_disconnected_since_wake(const Endpoint& endpoint, const Membership& membership) {
  if (!may_reconnect_to_any_server(endpoint, membership)) return false;
  const Instant wake_time = find_wake_time(endpoint);
  return std::ranges::none_of(membership.get_servers(), [&](const Member* server) {
    return endpoint.has_answered_since(server->id, wake_time);
  });
}

}  // namespace alate
