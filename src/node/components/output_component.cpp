#include "node/components/output_component.h"

#include "base/log.h"
#include "base/standard_streams.h"
#include "cluster/membership/reconnection.h"
#include "cluster/wire_format.h"
#include "node/proxy/proxy_component.h"
#include "objects/file_output_port.h"
#include "process/runtime.h"

namespace alate {
namespace {

constexpr std::string_view kFlushMethod = "output.flush";
constexpr std::string_view kFileNoticeMethod = "output.file_notice";
/// Allows for a file notice that is still in transit.
constexpr std::chrono::milliseconds kUnusedServerTimeout{250};

/// Outlives flush_servers(), which does not wait for every request.
struct FlushState {
  std::set<NodeId> pending_servers;
  std::vector<NodeId> unanswered_servers;
  std::vector<std::pair<NodeId, Bytes>> replies;
};

}  // namespace

OutputComponent::OutputComponent(Node& node) : node_(node) {
  node.get_requests().register_method(
      std::string(kFlushMethod), std::bind_front(&OutputComponent::handle_flush_request, this));
  node.get_requests().register_method(std::string(kFileNoticeMethod),
                                      [this](ReplyAddress address, ByteView) {
                                        servers_with_files_.insert(address.node);
                                        node_.get_requests().send_reply(address, {});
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
  node_.get_requests().send_request(client, kFileNoticeMethod, {},
                                    [this, client](std::optional<ByteView> reply) {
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

/// Replies with a message for each file that has failed.
void OutputComponent::handle_flush_request(ReplyAddress address, ByteView request) {
  const bool includes_all_files = ByteReader(request).read_byte() != 0;
  const MemorySharePtr share = get_runtime().owners.obtain_share(address.node);
  const auto payer = includes_all_files ? std::nullopt : std::optional(share->get_payer());
  const auto flush_files = [this, address, payer] {
    Bytes reply;
    ByteWriter writer(reply);
    for (const std::string& message : FileOutputPort::flush_all_files(/*may_wait=*/false, payer))
      writer.write_bytes(message);
    const NodeLock lock;
    node_.get_requests().send_reply(address, reply);
  };
  node_.get_component<ProxyComponent>().get_console_relay().call_when_flushed(
      address.node, [this, address, payer, share, flush_files] {
        if (!FileOutputPort::has_files(payer)) return node_.get_requests().send_reply(address, {});
        get_runtime().background.submit_work(share.get(), flush_files);
      });
}

void OutputComponent::flush_servers() {
  const bool are_servers_temporary = node_.get_options().catalog_host == node_.get_id();
  const auto state = std::make_shared<FlushState>();
  const auto send_request = [&](NodeId server) {
    state->pending_servers.insert(server);
    node_.get_requests().send_request(server, kFlushMethod, encode_fields(are_servers_temporary),
                                      [state, server](std::optional<ByteView> reply) {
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
  std::vector<std::pair<NodeId, Bytes>> replies;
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
    for (ByteReader reader(reply); !reader.is_at_end();)
      report_lost_output(node_.get_node_name(node) + ": " + Bytes(reader.read_bytes()));
  }
}

void OutputComponent::flush_local_files() {
  const bool is_client = node_.get_options().is_client;
  for (const std::string& message : FileOutputPort::flush_all_files(/*may_wait=*/is_client))
    is_client ? report_lost_output(message)
              : log_warning("file_output_lost", {{"reason", message}});
  // A wait for the reader must end before the node does, because callbacks of ports refer to it.
  is_client ? flush_standard_streams() : ignore_output_errors();
  cancel_output_callbacks();
}

}  // namespace alate
