#include "node/components/admin_component.h"

#include <cstdio>

#include "base/log.h"
#include "cluster/request_service.h"
#include "process/scheduler.h"

namespace alate {
namespace {

constexpr std::string_view kErrorReportMethod = "error-report";

void print_error_report(std::string_view report) {
  std::fputs((std::string(report) + "\n").c_str(), stderr);
}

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

void send_error_report(const OwnerId& owner, std::string_view event, const std::string& report) {
  Node& node = get_node();
  if (owner.client == kNoNode)
    return log_error(event, {{"user", owner.user}, {"job", owner.job}, {"report", report}});
  if (owner.client == node.get_id()) return print_error_report(report);
  const NodeLock lock;
  if (node.get_endpoint().is_unreachable(owner.client) ||
      node.get_endpoint().is_congested(owner.client))
    return;
  node.get_requests().send_request(owner.client, kErrorReportMethod, report,
                                   [](std::optional<ByteView>) {});
}

}  // namespace

AdminComponent::AdminComponent(Node& node)
    : tracker_(node.get_endpoint(), node.get_membership(), *this) {
  register_kill_method(node.get_requests(), kKillUserMethod, &OwnerId::user);
  register_kill_method(node.get_requests(), kKillJobMethod, &OwnerId::job);
  node.get_scheduler().set_error_logger(send_error_report);
  node.get_requests().register_method(std::string(kErrorReportMethod),
                                      [&node](ReplyAddress address, ByteView report) {
                                        print_error_report(report);
                                        node.get_requests().send_reply(address, {});
                                      });
}

void AdminComponent::kill_scope(std::optional<uint64_t> scope) {
  const NodeLock lock;
  tracker_.end_own_scope(scope);
}

std::set<NodeId> AdminComponent::list_hosted_clients() {
  std::set<NodeId> clients;
  for (const AccountStats& account : get_scheduler().get_account_stats()) {
    if (account.client != kNoNode && account.process_count > 0) clients.insert(account.client);
  }
  return clients;
}

void AdminComponent::kill_scope(NodeId client, std::optional<uint64_t> scope) {
  get_scheduler().kill_client(client, scope);
}

void AdminComponent::kill_abandoned_processes(NodeId client) {
  get_scheduler().kill_owners([&](const OwnerId& owner) { return owner.client == client; });
}

}  // namespace alate
