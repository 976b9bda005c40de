#include <algorithm>
#include <iostream>
#include <memory>
#include <stdexcept>

#include "cli/client_session.h"
#include "cli/commands.h"
#include "cluster/membership/membership.h"
#include "node/components/drain_component.h"

namespace alate {
namespace {

struct DrainOptions {
  ClientOptions client;
  std::vector<std::string> names;
  double timeout_seconds = 60;
};

/// One server's progress. Guarded by the NodeLock.
struct DrainTarget {
  std::string name;
  NodeId node;
  DrainStatus status{.remaining = {"no answer from the node"}};
  bool is_request_pending = false;
  bool is_down = false;
};
using DrainTargets = std::vector<std::shared_ptr<DrainTarget>>;

DrainTargets find_targets(Node& node, const std::vector<std::string>& names) {
  const NodeLock lock;
  DrainTargets targets;
  for (const std::string& name : names) {
    const Member* server = node.get_membership().find_member(name);
    if (server == nullptr || server->is_client || !server->is_live()) {
      throw std::runtime_error("no live server is named " + name);
    }
    targets.push_back(std::make_shared<DrainTarget>(DrainTarget{name, server->id}));
  }
  return targets;
}

/// Returns whether one round of requests has found every status final, and otherwise starts the
/// next round once this one has ended. An earlier final status may be stale, because work can
/// arrive.
bool poll_targets(Node& node, const DrainTargets& targets, bool is_draining) {
  if (std::ranges::any_of(targets, &DrainTarget::is_request_pending)) return false;
  if (std::ranges::all_of(targets, &DrainStatus::is_final, &DrainTarget::status)) return true;
  for (const auto& target : targets) {
    if (target->is_down) continue;
    target->is_request_pending = true;
    node.get_component<DrainComponent>().request_drain(
        target->node, is_draining, [&node, target](const std::optional<DrainStatus>& status) {
          target->is_request_pending = false;
          target->is_down = !status;
          // The operator may stop a drained node while the command waits for others.
          if (status || !target->status.remaining.empty() ||
              !node.get_membership().is_down(target->node))
            target->status = status.value_or(DrainStatus{{"the node is down"}, true});
        });
  }
  return false;
}

int run_drain(const DrainOptions& options, bool is_draining) {
  if (options.client.connect_addresses.empty()) throw UsageError("--connect is required");
  ClientSession session(options.client);
  const DrainTargets targets = find_targets(session.get_node(), options.names);
  const Seconds timeout(std::clamp(options.timeout_seconds, 0.0, 1e6));
  wait_until([&] { return poll_targets(session.get_node(), targets, is_draining); },
             std::chrono::ceil<Duration>(timeout));

  const NodeLock lock;
  const char* state = is_draining ? "drained" : "undrained";
  int exit_status = 0;
  for (const auto& target : targets) {
    for (const std::string& line : target->status.notices) std::cerr << "alate: " << line << '\n';
    if (target->status.remaining.empty()) {
      std::cout << target->name << " is " << state << '\n';
      continue;
    }
    exit_status = 1;
    std::cerr << "alate: " << target->name << " is not " << state << ":\n";
    for (const std::string& line : target->status.remaining) std::cerr << "  " << line << '\n';
  }
  return exit_status;
}

void add_drain_command(Command command, bool is_draining) {
  const auto options = std::make_shared<DrainOptions>();
  command.add_option("NAME", options->names, "Server nodes").set_required();
  add_client_options(command, options->client);
  command.add_option("--timeout", options->timeout_seconds, "Seconds to wait (60)");
  command.set_action([options, is_draining] { return run_drain(*options, is_draining); });
}

}  // namespace

void add_drain_commands(Command root) {
  add_drain_command(
      root.add_subcommand("drain", "Stop placement on servers and move their work and data away"),
      true);
  add_drain_command(root.add_subcommand("undrain", "Resume placement on drained servers"), false);
}

}  // namespace alate
