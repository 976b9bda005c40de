// Rules beyond those of docs/internals/protocols.md, each followed by its reason:
// - A signal in an outbox counts as sent. A loss mark that arises meanwhile fails it, also if its
//   sender has exited. The outboxes are drained before a `no-process` answer, and before a process
//   that has arrived gets direct sends. Nothing overtakes it, and it passes no gap.
// - A draining node delays no acknowledgement past a step of its drain. Switching it off reports no
//   loss of a message that it applied.
// - A node that refuses a message's small blob drops the pair's later messages until the sender's
//   node has marked the loss. The receiver sees no gap, and the epoch continues.
// - Failure timeouts overlap. Held signals watch the new node while they wait for the old one, and
//   then wait only 750 ms for registrars that answer no probe. Nodes that fail together are
//   reported within 5 s.
// - A client that a stored route names is probed every 2 s. Gossip does not report its crash.

#include "cluster/routing/signal_service.h"

#include "base/format_count.h"
#include "cluster/routing/routing_frames.h"

namespace alate {
namespace {

/// Returns the reachable server that joined first, other than this node, or kNoNode.
NodeId select_oldest_server(const Membership& membership) {
  const Member* oldest = nullptr;
  for (const Member* server : membership.get_servers()) {
    if (server->id == membership.get_self().id || membership.is_down(server->id)) continue;
    if (oldest == nullptr || server->join_order < oldest->join_order) oldest = server;
  }
  return oldest != nullptr ? oldest->id : kNoNode;
}

}  // namespace

SignalService::SignalService(Endpoint& endpoint, Membership& membership, RequestService& requests,
                             SignalHost& host)
    : context_{.endpoint = endpoint,
               .membership = membership,
               .requests = requests,
               .host = host,
               .self = endpoint.get_node_id(),
               .resolver = resolver_,
               .sender = sender_,
               .receiver = receiver_,
               .holds = holds_,
               .retained = retained_,
               .reporter = reporter_,
               .retries = retries_,
               .hosting = hosting_,
               .watches{endpoint, requests,
                        [this](GlobalId pid, NodeId node) {
                          return resolver_.is_frozen(pid) &&
                                 resolver_.get_frozen_process(pid).bounced_nodes.contains(node);
                        },
                        std::bind_front(&SignalService::fail_unconfirmed_watch, this)},
               .leases{endpoint, host, std::bind_front(&SignalService::abandon_early_signal, this)},
               .registry{endpoint, membership, requests,
                         std::bind_front(&SignalService::handle_lookup_end, this)},
               .undelivered{endpoint, membership, requests,
                            std::bind_front(&LossReporter::handle_removed_backlog, &reporter_)},
               .missed{endpoint, membership, requests, context_.undelivered,
                       std::bind_front(&SignalService::report_missed_message, this)},
               .replicas{endpoint, membership, requests, context_.missed}} {
  endpoint.register_service(ServiceId::kSignals, *this);
  endpoint.register_service(ServiceId::kRoutes, receiver_);
  requests.register_method<AwaitReleaseRequest>([this](const auto& request, auto respond) {
    holds_.call_when_all_released(request.pids, respond);
  });
  requests.register_method<RefreshRoutesRequest>([this](const auto& request, auto respond) {
    for (const auto& [pid, known_route] : request.locations) {
      if (const Route route = get_route(pid); route.version > known_route.version)
        resolver_.send_route(respond.get_requester(), {pid, route});
    }
    respond();
  });
  requests.register_method<HasClientExitedRequest>([this](const auto& request, auto respond) {
    respond(context_.membership.has_client_exited(request.client));
  });
  resolver_.sweep_routes();
}

void SignalService::query_client_exit(NodeId client, const std::function<void()>& on_no_exit) {
  if (context_.endpoint.has_exited(client)) return;
  // A server knows of every exit since its start, but of a bounded number of earlier ones.
  const NodeId server = select_oldest_server(context_.membership);
  if (server == kNoNode) return on_no_exit();
  context_.requests.send_request(
      server, HasClientExitedRequest{client},
      [this, client, on_no_exit](std::optional<bool> has_exited) {
        has_exited.value_or(false) ? context_.endpoint.report_peer_exit(client) : on_no_exit();
      });
}

bool SignalService::check_unreachable_clients() {
  bool is_known = true;
  for (const auto& [loss, node] : reporter_.list_unreported_losses()) {
    if (loss.kind == SignalKind::kMessage || !is_client_node(context_.membership, node)) continue;
    const auto [query, is_new] = exit_queries_.try_emplace(node, false);
    if (is_new) query_client_exit(node, [&has_no_exit = query->second] { has_no_exit = true; });
    is_known &= query->second;
  }
  return is_known;
}

void SignalService::fail_unconfirmed_watch(const RoutedSignal& watch, NodeId node) {
  reporter_.fail_watch(watch, node, SignalFailure::kNodeDownUnknown);
}

void SignalService::abandon_early_signal(const RoutedSignal& signal) {
  if (!starts_watch(signal.kind)) return;
  sender_.route_signal(
      make_failure_answer(signal, SignalFailure::kNodeDownNotApplied, context_.self));
}

void SignalService::handle_lookup_end() {
  sender_.wake_blocked_senders(kNoNode);
  holds_.handle_lookup_end();
}

void SignalService::report_missed_message(const MissedMessages::Notice& notice) {
  const GlobalId pid = notice.target;
  if (pid.serial == 0) return hosting_.add_unconfirmed_host(pid.node);
  if (const NodeId node = get_route(pid).node; node != context_.self || resolver_.is_frozen(pid)) {
    context_.missed.forward_notice(node, notice);
  } else if (context_.host.has_process(pid) &&
             !hosting_.has_reported_end(pid, notice.sender_node)) {
    hosting_.record_report(pid, notice.sender_node);
    context_.host.report_loss(pid, notice.sender, notice.sender_node);
  }
}

void SignalService::handle_peer_exit(NodeId peer) {
  sender_.remove_fences(peer);
  context_.undelivered.handle_peer_exit(peer);
}

void SignalService::handle_flush() {
  context_.host.drain_outboxes();
  resolver_.finish_arrivals();
  reporter_.remove_exited_senders();
  holds_.advance_scheduled_holds();
  retained_.check_settling_senders();
}

bool SignalService::continue_exit() {
  context_.host.drain_outboxes();
  return retained_.count_unsettled_signals(must_precede_exit) == 0 &&
         context_.undelivered.count_reachable_backlogs() == 0 && !reporter_.is_reconnecting() &&
         check_unreachable_clients();
}

std::vector<NodeId> SignalService::list_awaited_servers() const {
  const Membership& membership = context_.membership;
  std::vector<NodeId> servers = context_.endpoint.list_peers();
  std::erase_if(servers, [&](NodeId peer) {
    return !membership.is_down(peer) || is_client_node(membership, peer) ||
           membership.has_ended(peer) ||
           membership.find_member(peer)->state >= MemberState::kLeaving ||
           !(context_.undelivered.has_backlogs(peer) || retries_.has_parked_kill(peer));
  });
  return servers;
}

void SignalService::withdraw_monitors() {
  for (const NodeId peer : context_.endpoint.list_peers()) {
    for (const RoutedSignal& watch : context_.watches.list_watches(peer)) {
      if (!starts_link(watch.kind) && watch.target.serial != 0)
        sender_.route_signal({SignalKind::kDemonitor, watch.sender, watch.target, watch.ref});
    }
  }
}

void SignalService::continue_drain(std::vector<std::string>& remaining) {
  // If this node is switched off with an acknowledgement delayed, the sender is told of a loss.
  context_.endpoint.request_acknowledgement_flush();
  context_.undelivered.abandon_client_backlogs();
  const size_t signal_count = retained_.count_unsettled_signals([](SignalKind) { return true; }) +
                              context_.undelivered.count_reachable_backlogs() +
                              context_.missed.hand_over_notices();
  if (signal_count > 0) remaining.push_back(format_count(signal_count, "undelivered signal"));
}

}  // namespace alate
