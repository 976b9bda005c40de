#include "unit/cluster/simulation/simulation.h"

#include "unit/cluster/storage/storage_checks.h"

namespace alate {

using namespace std::chrono_literals;

Simulation::Simulation(uint64_t seed, size_t server_count, size_t machine_count,
                       const Timing& timing)
    : world_(seed, timing), server_count_(server_count) {
  for (SimulatedNode* node : get_network().add_servers(server_count, machine_count))
    add_node(*node);
  world_.history.check(get_network().run_until_converged(), "membership: the nodes did not join");
  get_network().run_for(100ms);
}

void Simulation::add_node(SimulatedNode& node) {
  world_.nodes[node.get_id()] =
      nodes_.emplace_back(std::make_unique<ModelNode>(world_, node)).get();
}

ModelNode& Simulation::add_ephemeral_server() {
  add_node(get_network().add_ephemeral_server());
  return *nodes_.back();
}

NodeId Simulation::add_client() {
  add_node(get_network().add_client());
  return nodes_.back()->get_node().get_id();
}

void Simulation::reconnect_clients() {
  std::set<std::string> seed_names;
  for (size_t index = 0; index < server_count_; ++index)
    seed_names.insert(nodes_[index]->get_member().name);
  for (const auto& client : get_network().get_nodes()) {
    if (!client->is_running() || !client->membership.get_self().is_client) continue;
    for (const auto& seed : nodes_) {
      if (seed_names.contains(seed->get_member().name))
        client->membership.join_cluster(seed->get_node().get_id());
    }
  }
}

ModelNode& Simulation::get_late_client() {
  if (late_client_ == nullptr) {
    late_client_ = world_.nodes.at(add_client());
    run_receivers(500ms);
  }
  return *late_client_;
}

std::vector<ModelNode*> Simulation::draw_running_nodes() {
  constexpr size_t kMaxCount = 8;
  const size_t first_index = get_network().draw_integer(nodes_.size());
  std::vector<ModelNode*> selected;
  for (size_t offset = 0; offset < nodes_.size() && selected.size() < kMaxCount; ++offset) {
    ModelNode& node = *nodes_[(first_index + offset) % nodes_.size()];
    if (node.get_node().is_running()) selected.push_back(&node);
  }
  return selected;
}

TaskScript Simulation::draw_script(Duration max_delay) {
  SimulatedNetwork& network = get_network();
  const uint32_t nesting_depth = network.draw_boolean(0.5) ? 0 : 1 + network.draw_integer(2);
  max_delay /= (1 + nesting_depth) * (network.draw_boolean(0.3) ? 50 : 1);
  return {network.draw_duration({}, max_delay), nesting_depth, network.draw_boolean(0.6),
          network.draw_duration({}, max_delay),
          network.draw_boolean(0.3) ? draw_node().get_node().get_id() : kNoNode};
}

void Simulation::drain_node(ModelNode& node, const std::function<void()>& on_drained,
                            bool was_empty) {
  SimulatedNode& host = node.get_node();
  std::vector<std::string> remaining;
  get_network().run_on_node(host, [&] {
    host.membership.set_draining(true);

    for (const auto& [pid, process] : node.get_processes()) {
      node.get_migration().evict_process(pid, host.membership.select_random_server());
      remaining.emplace_back("a process");
    }
    node.get_cells().get_migration().evict_cells(host.membership.select_random_server());
    host.endpoint.for_each_service([&](Service& service) {
      if (service.can_move_state()) service.continue_drain(remaining);
    });
    if (remaining.empty() && !was_empty) host.membership.publish_self();
  });
  if (remaining.empty()) return on_drained();
  get_network().schedule_event(10ms, [=, this, &node] { drain_node(node, on_drained, false); });
}

void Simulation::drain_and_stop_node(ModelNode& node, const std::function<void()>& on_stopped) {
  SimulatedNode& host = node.get_node();
  const auto finish = world_.begin_operation(node, "progress: a drain never ended");
  const auto stop = [=, this, &host] {
    finish();
    get_network().stop_node(host);
    on_stopped();
  };
  drain_node(node, [=, this, &node, &host] {
    get_network().run_on_node(host, [&] { host.membership.leave_cluster(); });
    get_network().schedule_event(300ms, [=, this, &node] { drain_node(node, stop); });
  });
}

void Simulation::restart_node(const SimulatedNode& node) {
  const Member& member = node.membership.get_self();
  add_node(get_network().add_node(
      {.name = member.name, .machine = member.machine, .is_ephemeral = member.is_ephemeral}));
}

void Simulation::restart_stopped_machines() {
  std::map<std::string, const SimulatedNode*> servers;
  for (const auto& node : get_network().get_nodes()) {
    const Member& member = node->membership.get_self();
    if (member.is_permanent_server() && (!node->is_crashed || !servers.contains(member.machine)))
      servers[member.machine] = node.get();
  }
  for (const auto& [machine, server] : servers) {
    if (server->is_crashed) restart_node(*server);
  }
}

bool Simulation::run_process(GlobalId pid,
                             const std::function<void(ModelNode&, ModelProcess&)>& action) {
  if (!world_.is_running(pid)) return false;
  ModelNode& node = *world_.nodes.at(world_.last_nodes.at(pid));
  ModelProcess& process = *node.find_process(pid);
  if (!node.get_node().is_running() || !process.is_runnable()) return false;
  get_network().run_on_node(node.get_node(), [&] {
    node.end_burst();
    action(node, process);
  });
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
    for (const auto& node : nodes_) {
      if (node->get_node().is_running() && get_network().draw_boolean(0.2)) {
        node->get_memory().collect_garbage();
      }
    }
  }
}

bool Simulation::wait_until(const std::function<bool()>& condition, Duration timeout) {
  const Instant deadline = get_network().get_now() + timeout;
  while (!condition()) {
    if (get_network().get_now() >= deadline || !world_.history.get_violation().empty())
      return false;
    run_receivers(500ms);
  }
  return true;
}

NodeId Simulation::find_awaited_home(NodeId caller, GlobalId cell) {
  ModelNode& host = *world_.nodes.at(caller);
  const GlobalId first_target = cell;
  for (BoundReference reference = host.get_memory().find_reference(cell); reference;
       reference = get_handle(reference).get_successor()) {
    cell = get_handle(reference).get_id();
    // A notice of the move does not end a request to the former home.
    if (std::ranges::count(host.get_cells().get_service().list_requested_objects(cell.node), cell) >
        0)
      return cell.node;
  }
  // A cell can return to its first home while the request waits at an intermediate one.
  return cell == first_target ? cell.node : kNoNode;
}

void Simulation::check_failure_reports(NodeId node) {
  const Instant failure_time = get_network().get_now() - 5s;
  ModelNode& failed = *world_.nodes.at(node);
  world_.cell_history.check_failure_reports(
      node, failure_time,
      [this](NodeId caller, GlobalId cell) { return find_awaited_home(caller, cell); });
  for_each_process([&](ModelNode& host, ModelProcess& process) {
    // A paused watcher could not see a report, and gets it just after it resumes.
    if (&host == &failed || !host.get_node().has_run_since(failure_time) || process.is_paused ||
        process.resume_time > failure_time + 4s)
      return;
    for (const auto& [key, watch] : process.watches) {
      world_.history.check(
          watch.start_time > failure_time || failed.find_process(watch.signal.target) == nullptr,
          "P5: a failure was not reported within 5 s");
    }
  });
}

void Simulation::check_pauses(Duration duration) {
  const Instant time = get_network().get_now() - duration;
  for (const auto& [pid, pause_time] : world_.pause_times) {
    world_.history.check(pause_time > time, "progress: a process stayed paused after a partition");
  }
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
  for (const auto& node : get_network().get_nodes()) {
    history.check(node->endpoint.get_counters().malformed_frame_count == 0,
                  "P2: a frame could not be decoded");
  }
  for (const auto& [pid, node_id] : world_.last_nodes) {
    ModelNode& node = *world_.nodes.at(node_id);
    ModelNode& next_node = *world_.nodes.at(node.get_signal_service().get_route(pid).node);
    history.check(
        world_.is_running(pid) || node.get_node().is_crashed || next_node.get_node().is_crashed,
        "P4: a process was lost although both of its nodes live");
  }
  for_each_process([this](ModelNode&, ModelProcess& process) { check_process(process); });
  check_losses(/*allows_backlogs=*/true);
}

void Simulation::check_losses(bool allows_backlogs) {
  History& history = world_.history;
  for (const auto& [pair, stream] : history.get_streams()) {
    if (!world_.is_running(pair.first) || !world_.is_running(pair.second)) continue;
    const NodeId client = world_.owning_client;
    const Endpoint& sender = world_.nodes.at(world_.last_nodes.at(pair.first))->get_node().endpoint;
    if (allows_backlogs && world_.last_nodes.at(pair.second) == client &&
        sender.is_unreachable(client))
      continue;
    for (const auto& message : stream.messages) {
      history.check(message.is_delivered || message.told_at_count != SIZE_MAX,
                    "P1: a message was lost in silence");
    }
  }
}

void Simulation::check_progress() {
  std::vector<GlobalId> pids;
  for_each_process([&](ModelNode&, ModelProcess& process) { pids.push_back(process.pid); });
  const uint64_t expected_count = world_.delivery_count + pids.size();
  std::map<GlobalId, GlobalId> unsent;
  for (const GlobalId pid : pids) unsent[pid] = pids[get_network().draw_integer(pids.size())];
  for (int round = 0; round < 3; ++round) {
    std::erase_if(unsent, [&](const auto& pair) {
      SendResult result = SendResult::kBlocked;
      run_process(pair.first, [&](ModelNode& node, ModelProcess& process) {
        result = node.send_message(process, SignalKind::kAcknowledgedMessage, pair.second);
      });
      return result != SendResult::kBlocked;
    });
    get_network().run_for(2s);
  }
  world_.history.check(world_.delivery_count == expected_count,
                       "progress: a live process is unreachable after the faults ended");
}

bool Simulation::wait_for_storage(bool (*condition)(SimulatedStorage&)) {
  for (int second = 0; second < 180 && !condition(world_.storage); ++second) run_receivers(1s);
  return condition(world_.storage);
}

void Simulation::check_repair() {
  world_.history.check(wait_for_storage(is_storage_repaired), "storage: a file was not repaired");
}

void Simulation::check_cleanup() {
  check_repair();
  world_.history.check(wait_for_storage(is_storage_collected),
                       "leak: an upload or a replica remains");
  for (const GlobalId pid : world_.pids) {
    run_process(pid, [](ModelNode& node, ModelProcess& process) { node.exit_process(process); });
  }
  get_network().run_for(6s);
  for (const auto& [node, violation, start_time] : world_.pending_operations) {
    world_.history.check(node->get_node().is_crashed, violation);
  }
  // A task's remote process waits for its caller, since a crash looks like a partition. The tasks
  // that it started wait with it.
  const auto is_crashed = [this](NodeId id) { return world_.nodes.at(id)->get_node().is_crashed; };
  const auto has_crashed_caller = [&](const auto& node) {
    return !node->get_node().is_crashed &&
           std::ranges::any_of(node->get_tasks().executor.list_callers(), is_crashed);
  };
  if (std::ranges::any_of(nodes_, has_crashed_caller)) {
    get_network().run_for(kAbandonmentTimeout);
  }
  for (const auto& node : nodes_) {
    if (node->get_node().is_crashed) continue;
    SignalService& signal_service = node->get_signal_service();
    // Signals for a node that is down are retried for minutes, and held during each lookup.
    world_.history.check(
        get_network().run_until([&] { return signal_service.get_hold_table().get_holds().empty(); },
                                1s),
        "leak: signals are still held");
    world_.history.check(signal_service.get_watches().get_watch_count() == 0,
                         "leak: a watch remains");
    world_.history.check(node->get_migration().get_departure_count() == 0,
                         "leak: a migration remains");
    world_.history.check(node->get_tasks().executor.get_attempt_count() == 0,
                         "leak: a task attempt remains");
    world_.history.check(node->get_tasks().relay.get_entry_count() == 0,
                         "leak: a relayed attempt remains");
  }
  check_release();
}

void Simulation::check_release() {
  const auto has_snapshot = [](const auto& node) {
    return !node->get_node().is_crashed && node->get_migration().get_prepared_count() > 0;
  };
  // Waiting for the holder timeout takes longer than the rest of a run, so most runs instead report
  // each crash, as a router does. Only that releases a server's snapshot: it may have committed.
  const bool reports_exits =
      get_network().draw_boolean(0.9) || std::ranges::any_of(nodes_, has_snapshot);
  SimulatedNode& reporter = *std::ranges::find_if(get_network().get_nodes(), [](const auto& node) {
                               return node->is_running() && !node->membership.get_self().is_client;
                             })->get();
  for (const auto& node : get_network().get_nodes()) {
    if (!node->is_crashed || !reports_exits) continue;
    reporter.endpoint.report_peer_exit(node->get_id());
  }
  world_.history.check(
      wait_until([&] { return std::ranges::none_of(nodes_, has_snapshot); }, 11min),
      "leak: a snapshot remains");
  const auto has_state = [](const auto& node) {
    if (node->get_node().is_crashed) return false;
    ModelMemory& memory = node->get_memory();
    memory.clear_roots();
    memory.clear_cells();
    return memory.collect_garbage() + node->get_tasks().transfer.get_entry_count() > 0;
  };
  const auto is_released = [&] { return std::ranges::count_if(nodes_, has_state) == 0; };
  world_.history.check(wait_until(is_released, ReferenceService::kHolderTimeout + 3min),
                       "leak: an unused blob or cell remains");
}

}  // namespace alate
