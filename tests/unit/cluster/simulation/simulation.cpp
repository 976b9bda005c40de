#include "unit/cluster/simulation/simulation.h"

namespace alate {

using namespace std::chrono_literals;

Simulation::Simulation(uint64_t seed, size_t node_count) : world_(seed) {
  for (SimulatedNode* node : get_network().add_servers(node_count)) add_node(*node);
  world_.history.check(get_network().run_until_converged(), "membership: the nodes did not join");
  get_network().run_for(100ms);
}

void Simulation::add_node(SimulatedNode& node) {
  world_.nodes[node.get_id()] =
      nodes_.emplace_back(std::make_unique<ModelNode>(world_, node)).get();
}

NodeId Simulation::add_client() {
  add_node(get_network().add_client());
  return nodes_.back()->get_node().get_id();
}

void Simulation::restart_node(const SimulatedNode& node) {
  const Member& member = node.membership.get_self();
  add_node(get_network().add_node({.name = member.name, .machine = member.machine}));
}

bool Simulation::run_process(GlobalId pid,
                             const std::function<void(ModelNode&, ModelProcess&)>& action) {
  if (!world_.is_running(pid)) return false;
  ModelNode& node = *world_.nodes.at(world_.last_nodes.at(pid));
  ModelProcess& process = *node.find_process(pid);
  if (!node.get_node().is_running() || !process.is_runnable()) return false;
  get_network().run_on_node(node.get_node(), [&] { action(node, process); });
  return true;
}

void Simulation::for_each_process(const std::function<void(ModelNode&, ModelProcess&)>& visit) {
  for (const auto& node : nodes_) {
    if (!node->get_node().is_running()) continue;
    for (auto& [pid, process] : node->get_processes()) visit(*node, process);
  }
}

void Simulation::run_receivers(Duration duration) {
  for (const Instant end = get_network().get_now() + duration; get_network().get_now() < end;) {
    get_network().run_for(std::min<Duration>(100ms, end - get_network().get_now()));
    // A model process answers calls even while it waits, so that a cycle of calls is no deadlock.
    for_each_process([](ModelNode& node, ModelProcess& process) {
      if (!process.is_paused) node.receive_messages(process);
    });
  }
}

void Simulation::check_failure_reports(NodeId node) {
  const Instant failure_time = get_network().get_now() - 5s;
  ModelNode& failed = *world_.nodes.at(node);
  for_each_process([&](ModelNode& host, ModelProcess& process) {
    // A paused watcher could not see a report, and gets it just after it resumes.
    if (&host == &failed || process.is_paused || process.resume_time > failure_time + 4s) return;
    for (const auto& [key, watch] : process.watches) {
      world_.history.check(
          watch.start_time > failure_time || failed.find_process(watch.signal.target) == nullptr,
          "P5: a failure was not reported within 5 s");
    }
  });
}

void Simulation::check_process(const ModelProcess& process) {
  History& history = world_.history;
  history.check(!process.is_paused, "progress: a process is still paused");
  history.check(!process.is_blocked, "progress: a sender is still blocked");
  history.check(!process.awaited_ref, "progress: a request got no answer");
  for (const auto& [key, watch] : process.watches) {
    history.check(world_.is_running(watch.signal.target),
                  "P5: a link or monitor did not report the end of its target");
  }
}

void Simulation::check_quiescent_state() {
  History& history = world_.history;
  for (const auto& [pid, node_id] : world_.last_nodes) {
    ModelNode& node = *world_.nodes.at(node_id);
    ModelNode& next_node = *world_.nodes.at(node.get_router().get_route(pid).node);
    history.check(
        world_.is_running(pid) || node.get_node().is_crashed || next_node.get_node().is_crashed,
        "P4: a process was lost although both of its nodes live");
  }
  for_each_process([this](ModelNode&, ModelProcess& process) { check_process(process); });
  for (const auto& [pair, stream] : history.get_streams()) {
    if (!world_.is_running(pair.first) || !world_.is_running(pair.second)) continue;
    for (const auto& message : stream.messages) {
      history.check(message.is_delivered || message.told_at_count != SIZE_MAX,
                    "P1: a message was lost in silence");
    }
  }
}

void Simulation::check_progress() {
  world_.history.check(get_network().run_until_converged(),
                       "membership: the lists did not converge");
  std::vector<GlobalId> pids;
  for_each_process([&](ModelNode&, ModelProcess& process) { pids.push_back(process.pid); });
  const uint64_t expected_count = world_.delivery_count + pids.size();
  std::map<GlobalId, GlobalId> unsent;
  for (const GlobalId pid : pids) unsent[pid] = pids[get_network().draw_integer(pids.size())];
  for (int round = 0; round < 3; ++round) {
    std::erase_if(unsent, [&](const auto& pair) {
      SendResult result{SendResult::kBlocked};
      run_process(pair.first, [&](ModelNode& node, ModelProcess& process) {
        result = node.send_message(process, SignalKind::kAcknowledgedMessage, pair.second);
      });
      return result.status != SendResult::kBlocked;
    });
    get_network().run_for(2s);
  }
  world_.history.check(world_.delivery_count == expected_count,
                       "progress: a live process is unreachable after the faults ended");
}

void Simulation::check_cleanup() {
  for (const GlobalId pid : world_.pids) {
    run_process(pid, [](ModelNode& node, ModelProcess& process) { node.exit_process(process); });
  }
  get_network().run_for(6s);
  for (const auto& node : nodes_) {
    if (node->get_node().is_crashed) continue;
    SignalRouter& router = node->get_router();
    // Signals for a node that is down are retried for minutes, and held during each lookup.
    world_.history.check(get_network().run_until([&] { return router.get_hold_count() == 0; }, 1s),
                         "leak: signals are still held");
    world_.history.check(router.get_watches().get_watch_count() == 0, "leak: a watch remains");
    world_.history.check(node->get_migration().get_departure_count() == 0,
                         "leak: a migration remains");
  }
}

}  // namespace alate
