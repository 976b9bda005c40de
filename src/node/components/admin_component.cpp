#include "node/components/admin_component.h"

#include "cluster/request_service.h"
#include "process/runtime.h"
#include "process/scheduler.h"

namespace alate {
namespace {

void register_kill_method(RequestService& requests, std::string_view method,
                          std::string OwnerId::*field) {
  requests.register_method(
      std::string(method), [&requests, field](ReplyAddress address, ByteView name) {
        const std::string quoted_name =
            '"' + std::string(name) + '"';  // A job may be named by a string.
        const size_t process_count = get_scheduler().kill_owners([&](const OwnerId& owner) {
          return !name.empty() && (owner.*field == name || owner.*field == quoted_name);
        });
        requests.send_reply(address, std::to_string(process_count));
      });
}

}  // namespace

AdminComponent::AdminComponent(Node& node)
    : tracker_(node.get_endpoint(), node.get_membership(), *this), error_reporter_(node) {
  register_kill_method(node.get_requests(), kKillUserMethod, &OwnerId::user);
  register_kill_method(node.get_requests(), kKillJobMethod, &OwnerId::job);
  node.get_scheduler().set_error_logger(
      std::bind_front(&ErrorReporter::report_error, &error_reporter_));
}

void AdminComponent::kill_scope(std::optional<uint64_t> scope) {
  const NodeLock lock;
  tracker_.end_own_scope(scope);
}

std::set<NodeId> AdminComponent::list_hosted_clients() {
  return get_runtime().owners.list_hosted_clients();
}

void AdminComponent::kill_scope(NodeId client, std::optional<uint64_t> scope) {
  get_scheduler().kill_client(client, scope);
}

void AdminComponent::kill_abandoned_processes(NodeId client) {
  get_scheduler().kill_owners([&](const OwnerId& owner) { return owner.client == client; });
}

}  // namespace alate
