#include "cluster/routing/hosting_tracker.h"

#include <algorithm>
#include <ranges>

#include "cluster/routing/hold_table.h"
#include "cluster/routing/route_resolver.h"
#include "cluster/routing/routing_frames.h"

namespace alate {
namespace {

constexpr std::chrono::milliseconds kCheckInterval{750};

}  // namespace

HostingTracker::HostingTracker(RoutingContext& context) : context_(context) {
  context.requests.register_method<SetHostingRequest>([this](const auto& request, auto respond) {
    if (request.is_hosting) {
      hosts_.try_emplace(respond.get_requester(), Host{context_.endpoint.get_sleep_duration()});
      schedule_check();
    } else {
      hosts_.erase(respond.get_requester());
    }
    respond();
  });
  context.requests.register_method<CheckHostingRequest>([this](auto /*request*/, auto respond) {
    const NodeId client = respond.get_requester();
    respond(CheckHostingReply{client_states_.contains(client), has_unsent_signals(client)});
  });
  context.requests.register_method<ServerStateRequest>([this](const auto& request, auto respond) {
    const Member* server = context_.membership.find_member(request.server);
    respond(ServerStateReply{.is_down = server == nullptr || !server->is_live(),
                             .is_drained = server != nullptr && server->is_draining &&
                                           server->drain_backlog == DrainBacklog::kNone});
  });
}

void HostingTracker::schedule_check() {
  if ((client_states_.empty() && hosts_.empty()) || std::exchange(is_check_scheduled_, true))
    return;
  context_.endpoint.start_timer(kCheckInterval, [this] {
    is_check_scheduled_ = false;
    if (!client_states_.empty()) check_clients();
    for (auto entry = hosts_.begin(); entry != hosts_.end();) check_host((entry++)->first);
    schedule_check();
  });
}

void HostingTracker::record_process(NodeId client) {
  if (client == kNoNode || context_.membership.get_self().is_client) return;
  if (client_states_[client] != true) send_hosting_state(client, true);
  schedule_check();
}

void HostingTracker::check_clients() {
  const std::set<NodeId> hosted_clients = context_.host.list_hosted_clients();
  for (auto entry = client_states_.begin(); entry != client_states_.end();) {
    const auto [client, state] = *entry++;
    const bool is_hosting = hosted_clients.contains(client) || has_unsent_signals(client);
    if (!is_hosting) withdraw_notice(client);
    if (!is_hosting && (state == false || context_.endpoint.is_abandoned(client))) {
      client_states_.erase(client);
    } else if (state != is_hosting) {
      send_hosting_state(client, is_hosting);
    }
  }
}

void HostingTracker::send_hosting_state(NodeId client, bool is_hosting) {
  if (context_.endpoint.is_unreachable(client)) {
    const GlobalId self{context_.self, 0};
    if (is_hosting && !context_.endpoint.has_exited(client))
      context_.replicas.record_message(client, {{{.sender = self, .target = self}}});
    return;
  }
  client_states_[client] = is_hosting;
  context_.requests.send_request(client, SetHostingRequest{is_hosting},
                                 [this, client](std::optional<EmptyReply> reply) {
                                   if (reply) return withdraw_notice(client);
                                   client_states_[client].reset();
                                   schedule_check();
                                 });
}

void HostingTracker::withdraw_notice(NodeId client) {
  if (!context_.undelivered.has_backlogs(client)) context_.replicas.withdraw_notices(client);
}

void HostingTracker::add_unconfirmed_host(NodeId server) {
  if (!context_.endpoint.has_resumed_within(kAbandonmentTimeout) ||
      informed_pids_by_ended_host_.contains(server))
    return;
  hosts_.try_emplace(server, Host{context_.endpoint.get_sleep_duration() - Duration(1)});
  schedule_check();
}

bool HostingTracker::has_unsent_signals(NodeId client) const {
  return context_.undelivered.has_backlogs(client) || context_.missed.has_notices(client) ||
         std::ranges::any_of(context_.holds.get_holds(), [&](const auto& entry) {
           return context_.routes.get_route(entry.first).node == client;
         });
}

void HostingTracker::record_report(GlobalId pid, NodeId server) {
  if (const auto host = hosts_.find(server); host != hosts_.end())
    host->second.informed_pids.insert(pid);
}

bool HostingTracker::has_reported_end(GlobalId pid, NodeId server) const {
  const auto entry = informed_pids_by_ended_host_.find(server);
  return entry != informed_pids_by_ended_host_.end() && entry->second.contains(pid);
}

void HostingTracker::check_host(NodeId server) {
  Endpoint& endpoint = context_.endpoint;
  Host& host = hosts_.at(server);
  const Duration sleep_duration = endpoint.get_sleep_duration();
  const Membership& membership = context_.membership;
  if (host.is_down && !membership.is_down(server)) {
    host.is_down = false;
    informed_pids_by_ended_host_.erase(server);
  }
  if (host.is_down) host.confirmed_sleep_duration = sleep_duration;
  if (host.confirmed_sleep_duration == sleep_duration) {
    const Member* member = membership.find_member(server);
    // The channel alone does not tell, because this client may have lost its network.
    host.is_down |= member != nullptr && !member->is_live();
    if (!membership.is_down(server)) host.informed_pids.clear();
    if (member == nullptr || membership.has_ended(server)) hosts_.erase(server);
    return;
  }
  if (!host.wake_time) host.wake_time = endpoint.get_now();
  if (host.is_request_in_flight) return;
  if (!endpoint.is_unreachable(server)) {
    return send_host_request(server, server, CheckHostingRequest(), [=, this](const auto& reply) {
      if (!reply.has_unsent_signals) hosts_[server] = {sleep_duration};
      if (!reply.has_unsent_signals && !reply.is_hosting) hosts_.erase(server);
    });
  }
  // Links and monitors report first, because their holders need no second report.
  if (context_.watches.has_failure_steps()) return;
  const Duration absence_duration =
      sleep_duration - host.confirmed_sleep_duration + (endpoint.get_now() - *host.wake_time);
  const NodeId witness = context_.membership.select_random_server();
  if (witness == kNoNode) {
    if (!endpoint.is_abandoned(server)) return;
    report_end(server);
    host = {.confirmed_sleep_duration = sleep_duration, .is_down = true};
    return;
  }
  send_host_request(server, witness, ServerStateRequest{server}, [=, this](const auto& reply) {
    if (!reply.is_down && !context_.endpoint.is_abandoned(server)) return;
    if (!reply.is_drained || absence_duration >= kAbandonmentTimeout) report_end(server);
    hosts_[server] = {.confirmed_sleep_duration = sleep_duration, .is_down = true};
  });
}

/// `handle_reply` is called only if `peer` answers while `server` is still a host.
template <typename Request, typename Handler>
void HostingTracker::send_host_request(NodeId server, NodeId peer, const Request& request,
                                       Handler handle_reply) {
  hosts_.at(server).is_request_in_flight = true;
  context_.requests.send_request(peer, request, [=, this](const auto& reply) {
    const auto host = hosts_.find(server);
    if (host != hosts_.end() && std::exchange(host->second.is_request_in_flight, false) && reply)
      handle_reply(*reply);
  });
}

void HostingTracker::report_end(NodeId server) {
  std::set<GlobalId> informed_pids = std::move(hosts_.at(server).informed_pids);
  for (const GlobalId pid : context_.host.list_exported_processes()) {
    if (informed_pids.contains(pid)) continue;
    if (context_.resolver.is_frozen(pid)) {
      context_.missed.forward_notice(context_.self, {pid, {server, 0}, server});
    } else {
      informed_pids.insert(pid);
      context_.host.report_loss(pid, {server, 0}, server);
    }
  }
  // Another server may still deliver a copy of the notices of `server`.
  informed_pids_by_ended_host_[server] = std::move(informed_pids);
  context_.endpoint.start_timer(kRedeliveryTimeout,
                                [this, server] { informed_pids_by_ended_host_.erase(server); });
}

}  // namespace alate
