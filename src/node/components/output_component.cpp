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

}  // namespace

OutputComponent::OutputComponent(Node& node) : node_(node) {
  node.get_requests().register_method(
      std::string(kFlushMethod), std::bind_front(&OutputComponent::handle_flush_request, this));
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
  size_t pending_count = 0;
  std::vector<std::pair<NodeId, Bytes>> replies;
  std::vector<NodeId> unanswered_servers;
  const auto send_request = [&](NodeId server) {
    ++pending_count;
    node_.get_requests().send_request(server, kFlushMethod, encode_fields(are_servers_temporary),
                                      [&, server](std::optional<ByteView> reply) {
                                        --pending_count;
                                        if (!reply) return unanswered_servers.push_back(server);
                                        replies.emplace_back(server, *reply);
                                      });
  };
  for (const NodeLock lock; const Member* server : node_.get_membership().get_servers()) {
    node_.get_membership().is_down(server->id) ? unanswered_servers.push_back(server->id)
                                               : send_request(server->id);
  }
  const auto retry_and_check = [&] {
    for (const NodeId server : std::exchange(unanswered_servers, {})) {
      if (may_reconnect(node_.get_endpoint(), node_.get_membership(), server)) send_request(server);
    }
    return pending_count == 0;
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
