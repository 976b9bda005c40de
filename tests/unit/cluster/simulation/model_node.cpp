#include "unit/cluster/simulation/model_node.h"

#include <algorithm>
#include <ranges>

#include "cluster/wire_format.h"

namespace alate {
namespace {

using namespace std::chrono_literals;
using enum SignalKind;

/// Refs have a node of their own, so that they never equal a pid.
constexpr NodeId kRefNode = 1;

}  // namespace

bool ModelWorld::is_running(GlobalId pid) const {
  const auto entry = last_nodes.find(pid);
  if (entry == last_nodes.end()) return false;
  ModelNode& node = *nodes.at(entry->second);
  return !node.get_node().is_crashed && node.find_process(pid) != nullptr;
}

Payload ModelWorld::draw_payload(ModelMemory& memory, Bytes bytes) {
  const bool has_dependencies = network.draw_boolean(dependency_probability);
  return seal_payload(std::move(bytes),
                      has_dependencies ? memory.draw_dependencies() : Dependencies());
}

void ModelWorld::record_node_down(const History::ProcessPair& pair, Instant start,
                                  NodeId destination) {
  ++node_down_count;
  if (!checks_false_reports) return;
  if (visited_nodes[pair.second].empty()) start = {};  // A spawn that was lost stays node-down.
  std::set<NodeId> involved_nodes{pair.second.node, destination};
  for (const GlobalId pid : {pair.first, pair.second}) {
    involved_nodes.insert(visited_nodes[pid].begin(), visited_nodes[pid].end());
    involved_nodes.insert(transit_nodes[pid].begin(), transit_nodes[pid].end());
  }
  const bool is_refused =
      destination != kNoNode && (nodes.at(destination)->get_member().is_draining ||
                                 group_history.was_refused_since(pair.second, destination, start));
  history.check(is_refused || outages.has_outage(involved_nodes, start),
                "P5: a reachable process was reported as node-down");
}

void ModelWorld::record_reported_loss(const History::ProcessPair& pair) {
  history.record_reported_loss(pair);
  loss_report_times[pair] = network.get_now();
}

std::function<void()> ModelWorld::begin_operation(ModelNode& node, const char* violation) {
  const auto entry =
      pending_operations.emplace(pending_operations.end(), &node, violation, network.get_now());
  return [this, entry] { pending_operations.erase(entry); };
}

ModelNode::ModelNode(ModelWorld& world, SimulatedNode& node)
    : world_(world),
      node_(node),
      memory_(world.network, node, world.cell_history),
      tasks_(node, world.storage, memory_, world.effect_counts),
      cells_(world, node, memory_, tasks_.transfer),
      signal_service_(node.endpoint, node.membership, node.requests, *this),
      migration_(node.endpoint, node.membership, signal_service_, *this, *this) {
  tasks_.transfer.add_ready_listener([this](NodeId peer) {
    signal_service_.get_hold_table().handle_dependencies_ready(peer);
    migration_.handle_dependencies_ready(peer);
  });
  node.requests.register_method("share", [this](ReplyAddress address, ByteView request) {
    ByteReader reader(request);
    const Payload payload = tasks_.payload_requests.read_payload(reader, address.node);
    accept_payload(payload.bytes, payload.dependencies);
    node_.requests.send_reply(address, {});
  });
}

void ModelNode::share_payload(ModelNode& destination, const Payload& payload) {
  const auto finish = world_.begin_operation(*this, "progress: a transfer never ended");
  tasks_.payload_requests.send_request(destination.node_.get_id(), "share", payload, {},
                                       [finish](auto) { finish(); });
}

void ModelNode::accept_payload(ByteView bytes, const Dependencies& dependencies) {
  check_payload(world_.history, bytes, dependencies);
  memory_.add_roots(dependencies);
}

ModelProcess* ModelNode::find_process(GlobalId pid) {
  const auto process = processes_.find(pid);
  return process == processes_.end() ? nullptr : &process->second;
}

ModelProcess& ModelNode::add_process(GlobalId pid) {
  world_.history.check(!world_.reported_exits.contains(pid),
                       "P5: a process started after it was reported as exited");
  world_.last_nodes[pid] = node_.get_id();
  world_.visited_nodes[pid].insert(node_.get_id());
  return processes_[pid] = {pid};
}

ModelProcess& ModelNode::create_process() {
  return add_process(world_.pids.emplace_back(GlobalId{node_.get_id(), lease_serials(1)}));
}

RoutedSignal ModelNode::make_signal(const ModelProcess& process, SignalKind kind, GlobalId target) {
  return {kind, process.pid, target,
          has_ref(kind) ? GlobalId{kRefNode, ++world_.ref_count} : GlobalId()};
}

ModelWatch& ModelNode::add_watch(ModelProcess& process, const RoutedSignal& signal) {
  ModelWatch watch{.signal = signal, .start_time = world_.network.get_now()};
  if (starts_link(signal.kind)) {
    watch.signal.kind = kLink;
    return process.watches.try_emplace(signal.target, watch).first->second;
  }
  if (signal.kind == kSpawnMonitor) watch.signal.kind = kMonitor;
  if (watch.signal.kind != kMonitor) process.awaited_ref = signal.ref;
  return process.watches[signal.ref] = watch;
}

SendResult ModelNode::send_signal(const RoutedSignal& signal, const Payload& payload) {
  const ModelProcess* target = find_process(signal.target);
  if (target != nullptr && target->accepts_direct_delivery && signal.kind < kSpawn) {
    deliver_signal(signal, payload.bytes, payload.dependencies);
    return {};
  }
  const bool is_client_request = starts_watch(signal.kind) && get_member().is_client;
  if (is_bufferable(signal.kind) && !is_client_request && payload.dependencies.is_empty() &&
      signal_service_.get_gate().admits(signal.target)) {
    if (outbox_.empty()) defer_handoff([this] { drain_outboxes(); });
    outbox_.push_back({signal, payload});
    return SendResult::kSent;
  }
  drain_outboxes();
  return signal_service_.get_sender().send_signal(signal, payload.bytes, payload.dependencies);
}

void ModelNode::drain_outboxes() {
  for (const auto& [signal, payload] : std::exchange(outbox_, {}))
    signal_service_.get_sender().send_buffered_signal(signal, payload.bytes);
}

bool ModelNode::enqueue_message(const RoutedSignal& signal, ByteView bytes) {
  if (inboxes_.empty()) defer_handoff([this] { finish_all_deliveries(); });
  inboxes_[signal.target].push_back({signal, {Bytes(bytes)}});
  return true;
}

void ModelNode::finish_deliveries(GlobalId target) {
  const auto inbox = inboxes_.extract(target);
  if (inbox.empty()) return;
  for (const auto& [signal, payload] : inbox.mapped()) deliver_signal(signal, payload.bytes, {});
}

void ModelNode::finish_all_deliveries() {
  while (!inboxes_.empty()) finish_deliveries(inboxes_.begin()->first);
}

void ModelNode::defer_handoff(std::function<void()> action) {
  const Duration delay = world_.max_handoff_delay;
  node_.endpoint.start_timer(world_.network.draw_duration(delay / 2, delay), std::move(action));
}

SendResult ModelNode::send_message(ModelProcess& process, SignalKind kind, GlobalId target,
                                   const std::optional<Payload>& content) {
  const RoutedSignal signal = make_signal(process, kind, target);
  world_.history.record_step(process.pid, process.step_count);
  const size_t index = world_.history.record_send({process.pid, target});
  if (kind != kMessage) add_watch(process, signal).message_index = index;
  const SendResult result = send_signal(
      signal, content ? seal_payload(encode_fields(index) + content->bytes, content->dependencies)
                      : world_.draw_payload(memory_, encode_fields(index)));
  if (result == SendResult::kSent) return result;

  world_.history.cancel_send({process.pid, target});
  process.watches.erase(signal.ref);
  process.awaited_ref.reset();
  process.is_blocked = result == SendResult::kBlocked;
  if (result >= SendResult::kNodeDown) {
    world_.record_node_down({process.pid, target}, world_.loss_report_times[{process.pid, target}]);
    process.unraised_losses.erase(target);
    world_.record_reported_loss({process.pid, target});
  }
  return result;
}

void ModelNode::begin_burst(ModelProcess& process, GlobalId target, size_t count) {
  if (send_message(process, kMessage, target) != SendResult::kSent || has_process(target)) {
    return;
  }
  drain_outboxes();
  signal_service_.get_sender().begin_burst(target);
  ByteWriter writer(burst_.emplace(HeldSignal{{kMessage, process.pid, target}}).payload.bytes);
  for (; count > 0; --count) {
    writer.write_bytes(
        seal_payload(encode_fields(world_.history.record_send({process.pid, target}))).bytes);
  }
  defer_action([this] { end_burst(); });
}

void ModelNode::end_burst() {
  if (const auto burst = std::exchange(burst_, std::nullopt)) {
    signal_service_.get_sender().end_burst(burst->signal, burst->payload.bytes);
  }
}

void ModelNode::start_watch(ModelProcess& process, SignalKind kind, GlobalId target,
                            NodeId destination) {
  const RoutedSignal signal = make_signal(process, kind, target);
  add_watch(process, signal).destination = destination;
  send_signal(signal, {encode_fields(destination)});
}

void ModelNode::withdraw_monitor(ModelProcess& process) {
  const auto watch = std::ranges::find_if(
      process.watches, [](const auto& entry) { return entry.second.signal.kind == kMonitor; });
  if (watch == process.watches.end()) return;
  RoutedSignal signal = watch->second.signal;
  signal.kind = kDemonitor;
  process.watches.erase(watch);
  send_signal(signal);
}

void ModelNode::spawn_child(ModelProcess& process, SignalKind kind, NodeId node) {
  RoutedSignal signal = make_signal(process, kind, {});
  const auto [bytes, dependencies] = world_.draw_payload(memory_, {});
  drain_outboxes();
  const SendResult result =
      signal_service_.get_sender().send_spawn(node, signal, bytes, dependencies);
  process.is_blocked = result == SendResult::kBlocked;
  if (result != SendResult::kSent) return;
  world_.pids.push_back(signal.target);
  world_.transit_nodes[signal.target].insert(node_.get_id());
  if (starts_watch(kind)) add_watch(process, signal);
}

void ModelNode::receive_messages(ModelProcess& process) {
  end_burst();
  for (const GlobalId target : std::exchange(process.unraised_losses, {})) {
    drain_outboxes();
    world_.record_reported_loss({process.pid, target});
    signal_service_.get_loss_reporter().clear_loss_mark(process.pid, target);
  }
  for (const auto& [ref, watcher] : std::map(process.watchers)) {
    if (watcher.kind != kCall) continue;
    process.watchers.erase(ref);
    send_signal({kReply, process.pid, watcher.sender, ref}, world_.draw_payload(memory_, {}));
  }
}

void ModelNode::reserve_group(GlobalId pid, std::function<void(GroupReservation)> on_done) {
  ++pending_reservation_count_;
  world_.group_history.record_host(node_.get_id());
  auto finish = [this, pid, on_done = std::move(on_done),
                 start = world_.network.get_now()](const ReservationResult& result) {
    --pending_reservation_count_;
    world_.group_history.record_host(node_.get_id());
    const auto* reservation = std::get_if<GroupReservation>(&result);
    if (reservation == nullptr) world_.group_history.record_refusal(pid, node_.get_id(), start);
    on_done(reservation != nullptr ? *reservation : nullptr);
  };
  groups_.get_registration().reserve_groups({kModelGroup}, std::move(finish));
}

void ModelNode::join_group(ModelProcess& process, std::function<void(bool)> on_done) {
  reserve_group(process.pid, [this, pid = process.pid,
                              on_done = std::move(on_done)](const GroupReservation& reservation) {
    ModelProcess* member = find_process(pid);
    if (!reservation || member == nullptr || member->is_paused) return on_done(false);
    member->is_member = true;
    groups_.get_local_members().add_member(kModelGroup, pid);
    world_.group_history.record_join(pid);
    on_done(true);
  });
}

void ModelNode::leave_group(ModelProcess& process) {
  if (!std::exchange(process.is_member, false)) return;
  groups_.get_local_members().remove_member(kModelGroup, process.pid);
  world_.group_history.record_leave(process.pid);
  world_.group_history.record_host(node_.get_id());
}

void ModelNode::list_members(LookupScope scope, std::function<void(const LookupResult&)> on_done) {
  groups_.list_members(kModelGroup, scope,
                       [check_result = world_.group_history.begin_lookup(node_.get_id(), scope),
                        on_done = std::move(on_done)](const LookupResult& result, const auto&) {
                         check_result(result);
                         on_done(result);
                       });
}

bool ModelNode::needs_group_record() {
  return pending_reservation_count_ > 0 || migration_.get_prepared_count() > 0 ||
         groups_.get_local_members().has_members_in_transit() ||
         std::ranges::any_of(processes_, [](const auto& entry) { return entry.second.is_member; });
}

void ModelNode::exit_process(ModelProcess& process) {
  leave_group(process);
  const ModelProcess exited = std::move(process);
  processes_.erase(exited.pid);
  world_.last_nodes.erase(exited.pid);
  for (const auto& [key, watch] : exited.watches) {
    send_signal({watch.signal.kind == kLink ? kExit : kDemonitor, exited.pid, watch.signal.target,
                 watch.signal.ref});
  }
  for (const auto& [ref, watcher] : exited.watchers) {
    send_signal({kDown, exited.pid, watcher.sender, ref}, world_.draw_payload(memory_, {}));
  }
  defer_handoff([this, pid = exited.pid] {
    drain_outboxes();
    signal_service_.get_loss_reporter().handle_sender_exit(pid);
  });
  migration_.handle_process_exit(exited.pid);
}

bool ModelNode::deliver_signal(const RoutedSignal& signal, ByteView bytes,
                               const Dependencies& dependencies) {
  ModelProcess* process = find_process(signal.target);
  if (process == nullptr) return false;
  world_.history.record_step(process->pid, process->step_count);
  if (!bytes.empty() &&
      (is_message(signal.kind) || signal.kind == kReply || signal.kind == kDown)) {
    accept_payload(bytes, dependencies);
  }
  if (is_message(signal.kind)) {
    ++world_.delivery_count;
    world_.history.record_delivery({signal.sender, signal.target},
                                   ByteReader(bytes).read_fixed<size_t>());
  }
  if (signal.kind == kAcknowledgedMessage) {
    send_signal({kReply, signal.target, signal.sender, signal.ref});
  } else if (starts_watch(signal.kind)) {
    accept_watch(*process, signal);
  } else if (signal.kind == kDemonitor) {
    process->watchers.erase(signal.ref);
  } else if (is_answer(signal.kind)) {
    apply_answer(*process, signal, bytes);
  }
  return true;
}

void ModelNode::accept_watch(ModelProcess& process, const RoutedSignal& signal) {
  if (starts_link(signal.kind)) {
    add_watch(process, {kLink, process.pid, signal.sender});
  } else {
    process.watchers[signal.ref] = signal;
  }
}

void ModelNode::apply_answer(ModelProcess& process, const RoutedSignal& answer, ByteView bytes) {
  const auto entry = process.watches.extract(answer.kind == kExit ? answer.sender : answer.ref);
  if (entry.empty()) return;
  const ModelWatch& watch = entry.mapped();
  const History::ProcessPair pair{process.pid, watch.signal.target};
  if (process.awaited_ref == entry.key()) process.awaited_ref.reset();

  History& history = world_.history;
  if (answer.failure > SignalFailure::kNoProcess) {
    world_.record_node_down(pair, watch.start_time,
                            watch.signal.kind == kMigrate ? watch.destination : kNoNode);
    if (is_message(watch.signal.kind)) history.record_failed_request(pair, watch.message_index);
  } else if (answer.kind == kReply) {
    history.record_acknowledgement(pair, watch.message_index);
  } else if (answer.kind != kResult || answer.failure == SignalFailure::kNoProcess) {
    world_.reported_exits.insert(watch.signal.target);
    history.check(!world_.is_running(watch.signal.target),
                  "P5: a live process was reported as exited");
  } else if (watch.signal.kind == kMigrate) {
    history.check(ByteReader(bytes).read_fixed<NodeId>() == watch.destination,
                  "P4: migrate! returned without reaching the destination");
  }
}

void ModelNode::spawn_process(const RoutedSignal& signal, ByteView bytes,
                              const Dependencies& dependencies, bool accepts_direct_delivery) {
  accept_payload(bytes, dependencies);
  ModelProcess& process = add_process(signal.target);
  process.accepts_direct_delivery = accepts_direct_delivery;
  if (starts_watch(signal.kind)) return accept_watch(process, signal);
  signal_service_.get_hosting_tracker().record_process(world_.owning_client);
}

NodeId ModelNode::find_client(GlobalId pid) {
  return has_process(pid) ? world_.owning_client : kNoNode;
}

std::set<NodeId> ModelNode::list_hosted_clients() {
  return processes_.empty() ? std::set<NodeId>() : std::set{world_.owning_client};
}

std::vector<GlobalId> ModelNode::list_exported_processes() {
  const auto pids = std::views::keys(processes_);
  return {pids.begin(), pids.end()};
}

void ModelNode::report_unraised_loss(GlobalId sender, GlobalId target, NodeId /*node*/) {
  world_.logged_losses.insert({sender, target});
}

void ModelNode::wake_sender(GlobalId sender) {
  if (ModelProcess* process = find_process(sender)) process->is_blocked = false;
}

void ModelNode::report_loss(GlobalId sender, GlobalId target, NodeId node) {
  // The notice of a missed message names the node of its sender, but not always the process.
  // Several nodes can each send one for a single outage of a client.
  const bool may_be_notice = world_.visited_nodes[sender].contains(world_.owning_client);
  const Instant start = may_be_notice ? Instant() : world_.loss_report_times[{sender, target}];
  world_.record_node_down({sender, target.serial == 0 ? GlobalId{node, 0} : target}, start);
  ModelProcess& process = processes_.at(sender);
  world_.history.record_step(sender, process.step_count);
  process.unraised_losses.insert(target);
}

void ModelNode::set_direct_delivery(GlobalId pid, bool is_enabled) {
  if (ModelProcess* process = find_process(pid)) process->accepts_direct_delivery = is_enabled;
}

uint64_t ModelNode::lease_serials(uint32_t count) {
  return std::exchange(next_serial_, next_serial_ + count);
}

bool ModelNode::prepare_dependencies(NodeId node, const Dependencies& dependencies) {
  return tasks_.transfer.prepare_dependencies(node, dependencies);
}

Bytes ModelNode::encode_dependencies(NodeId node, const Dependencies& dependencies) {
  Bytes bytes;
  ByteWriter writer(bytes);
  tasks_.transfer.write_dependencies(writer, node, dependencies);
  return bytes;
}

Dependencies ModelNode::decode_dependencies(NodeId source, ByteView bytes) {
  ByteReader reader(bytes);
  return tasks_.transfer.read_dependencies(reader, source);
}

void ModelNode::defer_action(std::function<void()> action) {
  node_.endpoint.start_timer(world_.network.draw_duration(1us, 100us), std::move(action));
}

void ModelNode::pause_process(GlobalId pid) {
  defer_action([this, pid] {
    ModelProcess* process = find_process(pid);
    end_burst();
    drain_outboxes();
    if (process != nullptr) {
      process->is_paused = true;
      world_.pause_times[pid] = world_.network.get_now();
    }
    migration_.handle_pause(pid,
                            process != nullptr ? PauseOutcome::kPaused : PauseOutcome::kNoProcess);
  });
}

void ModelNode::snapshot_process(GlobalId pid) {
  defer_action([this, pid] {
    const ModelProcess& process = world_.snapshots.emplace_back(processes_[pid]);
    std::vector<RoutedSignal> watches;
    watches.reserve(process.watches.size() + process.watchers.size());
    for (const auto& [key, watch] : process.watches) watches.push_back(watch.signal);
    for (const auto& [ref, watcher] : process.watchers)
      watches.push_back({kMonitor, watcher.sender, pid, ref});
    if (!migration_.admit_encoding(pid, /*share_id=*/0, /*byte_count=*/1))
      return migration_.handle_snapshot(pid, std::nullopt, std::move(watches));
    migration_.handle_snapshot(
        pid, world_.draw_payload(memory_, encode_fields(world_.snapshots.size() - 1)),
        std::move(watches));
  });
}

void ModelNode::resume_process(GlobalId pid) {
  ModelProcess& process = processes_[pid];
  world_.history.record_step(pid, process.step_count);
  process.is_paused = process.is_blocked = false;
  process.resume_time = world_.network.get_now();
  world_.pause_times.erase(pid);
}

void ModelNode::remove_process(GlobalId pid, Route route) {
  world_.transit_nodes[pid].insert(route.node);
  if (processes_[pid].is_member) {
    groups_.get_local_members().record_departure(kModelGroup, {pid, route});
    world_.group_history.record_host(node_.get_id());
  }
  if (processes_[pid].is_paused) processes_.erase(pid);
}

bool ModelNode::is_watch_held(const RoutedSignal& watch) {
  const ModelProcess* process = find_process(watch.sender);
  return process != nullptr &&
         process->watches.contains(watch.kind == kLink ? watch.target : watch.ref);
}

void ModelNode::reserve_groups(const Payload& snapshot,
                               std::function<void(std::shared_ptr<void>)> on_done) {
  const ModelProcess& process =
      world_.snapshots.at(ByteReader(snapshot.bytes).read_fixed<size_t>());
  if (!process.is_member) return on_done(std::make_shared<char>());
  reserve_group(process.pid, std::move(on_done));
}

void ModelNode::restore_process(GlobalId pid, const Payload& snapshot) {
  accept_payload(snapshot.bytes, snapshot.dependencies);
  const ModelProcess& process =
      world_.snapshots.at(ByteReader(snapshot.bytes).read_fixed<size_t>());
  if (process.is_member) {
    if (world_.nodes.at(world_.last_nodes.at(pid))->get_node().is_crashed)
      world_.group_history.record_leave(pid);
    world_.group_history.record_join(pid);
    groups_.get_local_members().add_member(kModelGroup, pid);
  }
  add_process(pid) = process;
  signal_service_.get_hosting_tracker().record_process(world_.owning_client);
}

}  // namespace alate
