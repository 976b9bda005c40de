#include "node/components/output_component.h"

#include "base/log.h"
#include "base/standard_streams.h"
#include "cluster/membership/reconnection.h"
#include "node/proxy/proxy_component.h"
#include "node/sockets/tcp_connection.h"
#include "objects/file_output_port.h"
#include "process/runtime.h"

namespace alate {
namespace {

/// Allows for a file notice that is still in transit.
constexpr std::chrono::milliseconds kUnusedServerTimeout{250};

/// Outlives flush_servers(), which does not wait for every request.
struct FlushState {
  std::set<NodeId> pending_servers;
  std::vector<NodeId> unanswered_servers;
  std::vector<std::pair<NodeId, FlushOutputRequest::Reply>> replies;
};

/// As FileOutputPort::flush_all_files. Without `payer` the node is about to end, so it also
/// delivers the output of the sockets.
std::vector<std::string> flush_ports(bool may_wait, std::optional<PayerId> payer) {
  std::vector<std::string> messages = FileOutputPort::flush_all_files(may_wait, payer);
  if (!payer) std::ranges::move(TcpConnection::finish_connections(), std::back_inserter(messages));
  return messages;
}

}  // namespace

OutputComponent::OutputComponent(Node& node) : node_(node) {
  node.get_requests().register_method<FlushOutputRequest>(
      std::bind_front(&OutputComponent::handle_flush_request, this));
  node.get_requests().register_method<OutputFileNoticeRequest>(
      [this](auto /*request*/, auto respond) {
        servers_with_files_.insert(respond.get_requester());
        respond();
      });
}

void OutputComponent::announce_file(NodeId client) {
  const NodeLock lock;
  if (notified_clients_.contains(client)) return;
  std::erase_if(notified_clients_,
                [this](NodeId node) { return node_.get_endpoint().is_abandoned(node); });
  notified_clients_.insert(client);
  send_file_notice(client);
}

void OutputComponent::send_file_notice(NodeId client) {
  node_.get_requests().send_request(client, OutputFileNoticeRequest(),
                                    [this, client](std::optional<EmptyReply> reply) {
                                      if (reply) return;
                                      if (!node_.get_endpoint().is_abandoned(client))
                                        return send_file_notice(client);
                                      notified_clients_.erase(client);
                                    });
}

/// A server buffers console output only after it has failed to reach this client.
bool OutputComponent::may_hold_output(NodeId server) const {
  Endpoint& endpoint = node_.get_endpoint();
  return servers_with_files_.contains(server) || endpoint.get_epoch(server) > 0 ||
         endpoint.has_recently_silent_peer() || endpoint.has_resumed_within(kRedeliveryTimeout);
}

void OutputComponent::handle_flush_request(FlushOutputRequest request,
                                           Responder<FlushOutputRequest> respond) {
  const MemorySharePtr share = get_runtime().owners.obtain_share(respond.get_requester());
  const auto payer = request.includes_all_files ? std::nullopt : std::optional(share->get_payer());
  const auto flush_files = [respond, payer] {
    const FlushOutputRequest::Reply messages = flush_ports(/*may_wait=*/false, payer);
    const NodeLock lock;
    respond(messages);
  };
  node_.get_component<ProxyComponent>().get_console_relay().call_when_flushed(
      respond.get_requester(), [respond, payer, share, flush_files] {
        if (payer && !FileOutputPort::has_files(payer)) return respond();
        get_runtime().background.submit_work(share.get(), flush_files);
      });
}

void OutputComponent::flush_servers() {
  const bool are_servers_temporary = node_.get_options().catalog_host == node_.get_id();
  // The servers wait for the output of their sockets, which may be to this client.
  if (are_servers_temporary) TcpConnection::end_connections();
  const auto state = std::make_shared<FlushState>();
  const auto send_request = [&](NodeId server) {
    state->pending_servers.insert(server);
    node_.get_requests().send_request(server, FlushOutputRequest{are_servers_temporary},
                                      [state, server](const auto& reply) {
                                        state->pending_servers.erase(server);
                                        if (!reply)
                                          return state->unanswered_servers.push_back(server);
                                        state->replies.emplace_back(server, *reply);
                                      });
  };
  for (const NodeLock lock; const Member* server : node_.get_membership().get_servers()) {
    node_.get_membership().is_down(server->id) ? state->unanswered_servers.push_back(server->id)
                                               : send_request(server->id);
  }
  const Instant deadline = Clock::now() + kUnusedServerTimeout;
  std::vector<std::pair<NodeId, FlushOutputRequest::Reply>> replies;
  const auto retry_and_check = [&] {
    for (const NodeId server : std::exchange(state->unanswered_servers, {})) {
      if (may_reconnect(node_.get_endpoint(), node_.get_membership(), server)) send_request(server);
    }
    std::ranges::move(std::exchange(state->replies, {}), std::back_inserter(replies));
    return std::ranges::none_of(state->pending_servers, [&](NodeId server) {
      return are_servers_temporary || Clock::now() < deadline || may_hold_output(server);
    });
  };
  wait_until(retry_and_check, Duration::max());
  for (const auto& [node, reply] : replies) {
    for (const std::string& message : reply)
      report_lost_output(node_.get_node_name(node) + ": " + message);
  }
}

void OutputComponent::flush_local_files() {
  const bool is_client = node_.get_options().is_client;
  for (const std::string& message : flush_ports(/*may_wait=*/is_client, std::nullopt))
    is_client ? report_lost_output(message)
              : log_warning("file_output_lost", {{"reason", message}});
  // A wait for the reader must end before the node does, because callbacks of ports refer to it.
  is_client ? flush_standard_streams() : ignore_output_errors();
  cancel_output_callbacks();
}

}  // namespace alate
