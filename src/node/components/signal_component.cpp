#include "node/components/signal_component.h"

#include <fmt/format.h>

#include "base/standard_streams.h"
#include "cluster/membership/reconnection.h"
#include "cluster/transfer/transfer.h"
#include "cluster/wire_format.h"
#include "codec/wire/deferred_message.h"
#include "codec/wire/encoded_messages.h"
#include "codec/wire/small_value.h"
#include "codec/wire/wire.h"
#include "data/printer.h"
#include "node/components/drain_component.h"
#include "node/components/ephemeral_nodes.h"
#include "node/components/fence_component.h"
#include "node/components/message_bursts.h"
#include "node/components/name_requests.h"
#include "node/components/scope_component.h"
#include "node/components/signal_conversion.h"
#include "node/components/spawn_history.h"
#include "node/components/task_component.h"
#include "node/components/transfer_component.h"
#include "node/event_loop.h"
#include "process/accounting/memory_quota.h"
#include "process/messaging/signal_delivery.h"
#include "process/migration.h"
#include "process/symbols.h"
#include "process/workers/worker.h"
#include "value/exported_pids.h"
#include "value/identity.h"
#include "value/symbol.h"

namespace alate {
namespace {

/// Shorter than any stall that counts as a sleep.
constexpr std::chrono::milliseconds kRequestBufferingDuration{250};

/// An empty buffer that this thread reuses, so that encoding a message allocates nothing.
Bytes& get_encoding_buffer() {
  constexpr size_t kMaxRetainedCapacity = 256 << 10;
  thread_local Bytes buffer;
  buffer.clear();
  if (buffer.capacity() > kMaxRetainedCapacity) buffer.shrink_to_fit();
  return buffer;
}

/// Valid until this thread's next call. Consecutive spawns usually have one owner.
ByteView encode_owner(const OwnerId& owner) {
  thread_local std::pair<OwnerId, Bytes> last;
  if (last.second.empty() || last.first != owner) {
    last = {owner, {}};
    ByteWriter writer(last.second);
    write_owner_id(writer, owner);
  }
  return last.second;
}

thread_local constinit MessageBursts bursts;
thread_local constinit SpawnHistory spawn_history;

SendStatus convert_to_send_status(SendResult result) {
  if (result == SendResult::kSent) return SendStatus::kSent;
  if (result == SendResult::kRefused) return SendStatus::kRefused;
  return result == SendResult::kBlocked ? SendStatus::kBufferFull : SendStatus::kNodeDown;
}

size_t get_max_backlog_size() {
  return static_cast<size_t>(get_runtime().owners.get_budget()->max_bytes / 8);
}

std::string_view get_signal_name(SignalKind kind) {
  if (kind == SignalKind::kKill) return "kill";
  return kind == SignalKind::kReply ? "reply" : "message";
}

std::string describe_loss(const LossReporter::UnreportedLoss& loss, const std::string& node_name) {
  return fmt::format("a {} from {} to {} may have been lost, because node {} was unreachable",
                     get_signal_name(loss.kind), format_value(make_pid(loss.sender)),
                     format_value(make_pid(loss.target)), node_name);
}

Answer make_whereis_answer(std::optional<GlobalId> pid) {
  if (!pid) return {.failure = SignalFailure::kNodeDownNotApplied};
  return {.message = make_message(pid->node == kNoNode ? kFalse : make_pid(*pid))};
}

}  // namespace

SignalComponent::SignalComponent(Node& node)
    : node_(node),
      event_loop_(node.get_event_loop()),
      scheduler_(node.get_scheduler()),
      transfer_(node.get_component<TransferComponent>().get_transfer()),
      signal_service_(node.get_endpoint(), node.get_membership(), node.get_requests(), *this) {
  scheduler_.set_transport(this);
  if (node.get_membership().get_self().is_client) enable_pid_export_tracking();
  event_loop_.get_outboxes().set_service(signal_service_);
  transfer_.add_ready_listener(
      [this](NodeId peer) { signal_service_.get_hold_table().handle_dependencies_ready(peer); });
  node.get_requests().register_method<WhereisRequest>([this](const auto& request, auto respond) {
    const Value pid = scheduler_.find_name(intern_symbol(request.name));
    record_pid_export(pid);
    respond(pid.is_pid() ? get_global_id(pid) : GlobalId());
  });
}

std::set<GlobalId> SignalComponent::list_pending_targets() {
  std::set<GlobalId> targets = signal_service_.get_retained_signals().list_unsettled_targets();
  targets.merge(signal_service_.get_undelivered_messages().list_targets());
  return targets;
}

void SignalComponent::finish_sends() {
  constexpr std::chrono::milliseconds kKillDelay{100};
  LossReporter& reporter = signal_service_.get_loss_reporter();
  std::map<LossReporter::UnreportedLoss, NodeId> losses;
  const auto is_finished = [&] {
    const bool is_settled = signal_service_.continue_exit();
    losses = reporter.list_unreported_losses();  // Before the next retry of a kill unsettles it.
    return is_settled;
  };
  const auto kill_and_check = [&] {
    // This prevents further sends. The main process recovers in scope 0.
    scheduler_.kill_owners([](const OwnerId& owner) { return owner.scope != 0; });
    return is_finished();
  };
  if (!wait_until(is_finished, kKillDelay) && !wait_until(kill_and_check, kAbandonmentTimeout))
    report_lost_output("messages were still in transit 5 minutes after the end of the program");
  const NodeLock lock;
  for (const auto& [loss, node] : losses)
    report_lost_output(describe_loss(loss, node_.get_node_name(node)));
  for (const Scheduler::ListedProcess& process : scheduler_.list_processes())
    reporter.handle_sender_exit(get_global_id(process.pid));
  signal_service_.withdraw_monitors();
}

SendStatus SignalComponent::send_signal(const Signal& signal, Value payload) {
  if (MessageBurst* burst = bursts.find_burst(signal);
      burst != nullptr && burst->try_append_short_value(payload)) {
    return SendStatus::kSent;
  }
  return encode_and_send(signal, payload);
}

[[gnu::noinline]] SendStatus SignalComponent::encode_and_send(const Signal& signal, Value payload) {
  if (signal.payer != nullptr) {
    Bytes name;
    ByteWriter writer(name);
    signal.payer->get_name().write(writer);
    return send_encoded_signal(signal, name, {});
  }
  // No bytes stand for #f. The signals that a delivery sends have no other payload, so they leave
  // the buffer of the signal being delivered alone, and need no heap.
  if (payload.is_false()) return send_encoded_signal(signal, {}, {});
  char encoding[kSmallEncodingCapacity];
  if (const size_t size = try_encode_small_value(payload, encoding); size != 0) {
    return send_encoded_signal(signal, {encoding, size}, {});
  }
  Bytes& buffer = get_encoding_buffer();
  const Dependencies dependencies = encode_value(Worker::get_current().get_heap(), payload, buffer);
  return send_encoded_signal(signal, buffer, dependencies);
}

SendStatus SignalComponent::send_encoded_signal(const Signal& signal, ByteView bytes,
                                                const Dependencies& dependencies) {
  if (MessageBurst* burst = bursts.find_burst(signal);
      burst != nullptr && dependencies.is_empty() && burst->try_append(bytes)) {
    return SendStatus::kSent;
  }

  const bool is_plain_message = signal.kind == SignalKind::kMessage;
  const bool starts_burst =
      is_plain_message && dependencies.is_empty() &&
      bursts.record_message(signal.target, Worker::get_current().get_activation_count());
  const MessageBursts::Mask earlier_bursts =
      is_plain_message ? MessageBursts::get_mask(signal.target) : MessageBursts::kAll;
  if (!starts_burst && !bursts.has_open_burst(earlier_bursts) && dependencies.is_empty() &&
      try_buffer_signal(signal, bytes))
    return SendStatus::kSent;

  RoutedSignal routed = convert_to_routed_signal(signal);
  if (is_plain_message && !dependencies.blobs.empty())
    routed.sender_client = find_client(routed.sender);
  const std::lock_guard lock(event_loop_);
  send_bursts(earlier_bursts);
  if (const Endpoint& endpoint = node_.get_endpoint();
      is_client_request(signal.kind) && !endpoint.has_resumed_within(kNetworkReturnTimeout))
    request_buffering_deadline_ = endpoint.get_now() + kRequestBufferingDuration;
  routed.may_block = routed.may_block && is_reply_backlog_full(routed);
  char substitute[kSmallEncodingCapacity];
  if (bytes.size() > kMaxSmallReasonBytes && !signal.is_task_result && is_exit_backlog_full(routed))
    bytes = {substitute, try_encode_small_value(get_process_symbols().memory_limit, substitute)};
  const SendStatus status = convert_to_send_status(signal_service_.get_sender().send_signal(
      routed, bytes, dependencies, signal.payer == nullptr ? compute_expansion_factor(bytes) : 1));
  if (status == SendStatus::kSent && starts_burst) {
    bursts.open_burst(signal);
    signal_service_.get_sender().begin_burst(routed.target);
    Worker::get_current().has_buffered_signals = true;
  }
  return status;
}

bool SignalComponent::is_exit_backlog_full(const RoutedSignal& signal) {
  return (signal.kind == SignalKind::kExit || signal.kind == SignalKind::kDown) &&
         node_.get_endpoint().get_retained_size(signal_service_.get_route(signal.target).node) >
             get_max_backlog_size();
}

bool SignalComponent::is_reply_backlog_full(const RoutedSignal& reply) {
  Endpoint& endpoint = node_.get_endpoint();
  const NodeId node = signal_service_.get_route(reply.target).node;
  if (node == node_.get_id() || !endpoint.is_congested(node)) return false;
  size_t retained_size = 0;
  for (const NodeId peer : endpoint.list_peers_with_retained_frames())
    retained_size += endpoint.get_retained_size(peer);
  return retained_size > get_max_backlog_size();
}

bool SignalComponent::try_buffer_signal(const Signal& signal, ByteView bytes) {
  Worker* worker = Worker::find_current();
  if (!is_bufferable(signal.kind) || signal.failure != SignalFailure::kNone || worker == nullptr ||
      EventLoop::is_locked_by_caller())
    return false;
  // An outbox could not make the request of a client that has just woken wait for the network.
  if (is_client_request(signal.kind) &&
      Clock::now() > request_buffering_deadline_.load(std::memory_order_relaxed))
    return false;
  Process& process = worker->get_process();
  return process.get_pid() == signal.sender &&
         event_loop_.get_outboxes().try_append(worker->get_slot_index(), process.outbox_ticket,
                                               signal, bytes);
}

void SignalComponent::send_bursts(uint64_t mask) {
  while (const MessageBurst* burst = bursts.close_burst(mask)) {
    signal_service_.get_sender().end_burst(convert_to_routed_signal(burst->get_signal()),
                                           burst->get_payloads());
  }
}

void SignalComponent::flush_signals() {
  Worker* worker = Worker::find_current();
  if (worker == nullptr || !std::exchange(worker->has_buffered_signals, false)) return;
  const std::lock_guard lock(event_loop_);
  send_bursts(MessageBursts::kAll);
}

RemoteTransport::SpawnResult SignalComponent::spawn_remote(Value node_name, Value parent,
                                                           const OwnerId& owner, Value start,
                                                           const Signal* watch) {
  Bytes& buffer = get_encoding_buffer();
  ByteWriter writer(buffer);
  writer.write_bytes(encode_owner(owner));
  if (owner.is_task()) writer.write_fixed(peek_child_lineage());
  const size_t permit_offset = buffer.size();
  if (owner.is_task()) writer.write_byte(0);
  Heap& heap = Worker::get_current().get_heap();
  const Dependencies dependencies = encode_value(heap, start, buffer, kSpawnOptions);
  spawn_history.record_spawn(heap, parent, start, buffer.size());

  RoutedSignal signal{.kind = SignalKind::kSpawn, .sender = get_global_id(parent)};
  if (watch != nullptr && watch->kind == SignalKind::kLink) {
    signal.kind = SignalKind::kSpawnLink;
  } else if (watch != nullptr) {
    signal.kind = SignalKind::kSpawnMonitor;
    signal.ref = get_global_id(watch->ref);
  }
  const std::lock_guard lock(event_loop_);
  // Under the lock, so that the executor records each process that leaves without the permit.
  if (owner.is_task() && get_current_owner().may_cause_effects()) buffer[permit_offset] = 1;
  const NodeId requested_node = node_.find_node(get_symbol_name(node_name));
  check_spawn_placement(node_.get_membership().find_member(requested_node), owner);
  const NodeId destination =
      node_.get_component<DrainComponent>().redirect_spawn(requested_node, owner.client != kNoNode);
  const SendResult result =
      signal_service_.get_sender().send_spawn(destination, signal, buffer, dependencies);
  const GlobalId job_task = owner.get_job_task();
  if (job_task.node != kNoNode && result == SendResult::kNodeDown && destination != kNoNode)
    job_spawns_.add_failed_spawn(owner.job, job_task, destination);
  if (result != SendResult::kSent) return {convert_to_send_status(result), kFalse};
  get_fence_service().record_process_destination(signal.target.node);
  if (owner.client == node_.get_id())
    signal_service_.get_loss_reporter().record_own_process(signal.target);
  if (job_task.node != kNoNode) job_spawns_.add_spawn(owner.job, job_task, signal.target);
  if (owner.is_task()) {
    take_child_lineage();
    get_task_component().add_remote_process(get_current_owner().shared_from_this(), signal.target,
                                            signal.target.node);
  }
  return {SendStatus::kSent, make_pid(signal.target)};
}

void SignalComponent::monitor_node(Value watcher, Value ref, Value node_name) {
  const NodeLock lock;
  signal_service_.get_sender().monitor_node(get_global_id(watcher), get_global_id(ref),
                                            node_.find_node(get_symbol_name(node_name)));
}

void SignalComponent::demonitor_node(Value ref) {
  const NodeLock lock;
  signal_service_.get_sender().demonitor_node(get_global_id(get_current_pid()), get_global_id(ref));
}

void SignalComponent::find_remote_name(Value requester, Value ref, Value node_name, Value name) {
  const NodeLock lock;
  const RequestToken token{requester, ref};
  const auto complete = [token](std::optional<GlobalId> reply) {
    token.complete(make_whereis_answer(reply));
  };
  const NodeId peer = node_.find_node(get_symbol_name(node_name));
  if (node_.get_membership().is_down(peer)) return complete(std::nullopt);
  node_.get_requests().send_request(peer, WhereisRequest{Symbol::from_value(name).get_key()},
                                    complete);
}

std::string SignalComponent::find_node_name(Value pid) {
  const std::lock_guard lock(event_loop_);
  return node_.get_node_name(signal_service_.get_route(get_global_id(pid)).node);
}

bool SignalComponent::is_node_unreachable(Value pid) {
  const std::lock_guard lock(event_loop_);
  const NodeId node = signal_service_.get_route(get_global_id(pid)).node;
  return node != node_.get_id() && (!node_.get_membership().may_answer(node) ||
                                    signal_service_.get_resolver().is_unconfirmed_client(node));
}

bool SignalComponent::is_on_client(Value pid) {
  const std::lock_guard lock(event_loop_);
  return is_client_node(node_.get_membership(), signal_service_.get_route(get_global_id(pid)).node);
}

void SignalComponent::clear_loss_mark(Value sender, Value target) {
  const NodeLock lock;
  flush_signals();
  signal_service_.get_loss_reporter().clear_loss_mark(get_global_id(sender), get_global_id(target));
}

void SignalComponent::handle_process_exit(Value pid) {
  event_loop_.post_callback([this, pid, client = get_current_owner().get_id().client] {
    const GlobalId id = get_global_id(pid);
    recent_exits_.add_exit(id, client);
    signal_service_.get_loss_reporter().handle_sender_exit(id);
    exit_listener_(id);
  });
}

bool SignalComponent::limit_sender(const RoutedSignal& message, const Dependencies& dependencies) {
  // The signal service refuses a plain message. Any other sender waits, and is stopped before it
  // leaves a gap.
  const bool is_dropped = dependencies.is_refused;
  const std::optional<SignalKind> kind =
      is_dropped ? SignalKind::kStopFlood
                 : node_.get_component<TransferComponent>().get_admission().take_flow_signal(
                       message.sender.node);
  if (kind) {
    send_signal(
        {.kind = *kind, .sender = make_pid(message.target), .target = make_pid(message.sender)},
        kFalse);
  }
  return !is_dropped;
}

bool SignalComponent::deliver_signal(const RoutedSignal& signal, ByteView bytes,
                                     const Dependencies& dependencies) {
  if (!dependencies.is_empty() && signal.kind <= SignalKind::kCall &&
      !limit_sender(signal, dependencies))
    return true;
  MessagePtr message;
  MemorySharePtr payer;
  if (signal.kind <= SignalKind::kCall && dependencies.is_empty()) {
    message = wrap_encoded_value(bytes);
  } else if (signal.kind == SignalKind::kLink || signal.kind == SignalKind::kMonitor) {
    ByteReader reader(bytes);
    const PayerName name = PayerName::read(reader);
    payer = get_runtime().owners.obtain_share(name.client, name.user);
  } else if (signal.kind == SignalKind::kReply && dependencies.is_refused) {
    message = make_refused_message();
  } else if (dependencies.is_refused && is_answer(signal.kind)) {
    message = make_message(get_process_symbols().memory_limit);
  } else if (!bytes.empty()) {
    message = signal.kind == SignalKind::kResult
                  ? make_message(intern_node_name(ByteReader(bytes).read_fixed<NodeId>()))
                  : decode_or_defer(bytes, dependencies);
  }
  Signal local_signal = convert_to_local_signal(signal);
  local_signal.has_blobs = !dependencies.blobs.empty();
  local_signal.payer = payer.get();
  // The signal service freezes a process before the scheduler does, so kRetry does not occur.
  return scheduler_.deliver_signal(local_signal, std::move(message)) == DeliveryStatus::kDelivered;
}

bool SignalComponent::deliver_burst(const RoutedSignal& signal, ByteView payloads) {
  return scheduler_.deliver_signal(convert_to_local_signal(signal),
                                   wrap_encoded_values(payloads)) == DeliveryStatus::kDelivered;
}

void SignalComponent::deliver_failures(std::span<const RoutedSignal> answers) {
  const Value failed_node = intern_node_name(answers.front().failed_node);
  std::vector<Signal> signals;
  signals.reserve(answers.size());
  for (RoutedSignal answer : answers) {
    answer.failed_node = kNoNode;
    signals.emplace_back(convert_to_local_signal(answer)).failed_node = failed_node;
  }
  alate::deliver_failures(get_runtime(), signals);
}

void SignalComponent::spawn_process(const RoutedSignal& signal, ByteView bytes,
                                    const Dependencies& dependencies,
                                    bool accepts_direct_delivery) {
  ByteReader reader(bytes);
  Signal watch = convert_to_local_signal(signal);
  watch.kind = starts_link(signal.kind) ? SignalKind::kLink : SignalKind::kMonitor;
  SpawnOptions options{.owner = intern_owner(reader.read_bytes()),
                       .pid = watch.target,
                       .watch = starts_watch(signal.kind) ? &watch : nullptr,
                       .accepts_direct_delivery = accepts_direct_delivery,
                       .is_refused = dependencies.is_refused};
  if (options.owner->get_id().is_task()) {
    options.lineage = reader.read_fixed<uint64_t>();
    if (reader.read_byte() != 0) get_task_component().add_permitted_process(options.owner);
    get_task_component().add_remote_process(options.owner, signal.sender);
    get_task_component().get_job_presence().report_arrival(options.owner);
  }
  record_pid_export(options.pid.value());
  if (options.watch == nullptr) record_unwatched_process(options.owner->get_id());
  // A link or monitor reports a refusal, so its parent is stopped only if it carries on regardless.
  const bool is_flood = (options.is_refused && options.watch == nullptr) ||
                        options.owner->get_account().get_memory_pressure() >
                            (options.watch != nullptr ? kHardPressure : kMaxRemoteSpawnPressure);
  scheduler_.spawn_process(dependencies.is_refused
                               ? make_message(kFalse)
                               : decode_or_defer(reader.get_remaining(), dependencies),
                           std::move(options));
  if (is_flood) {
    send_signal({.kind = SignalKind::kStopFlood, .sender = watch.target, .target = watch.sender},
                kFalse);
  }
}

void SignalComponent::record_unwatched_process(const OwnerId& owner) {
  // The caller of a task is told of its failure.
  if (!owner.is_task()) signal_service_.get_hosting_tracker().record_process(owner.client);
}

OwnerPtr SignalComponent::intern_owner(ByteView encoded_owner) {
  OwnerPtr owner = encoded_owner == last_encoded_owner_ ? last_owner_.lock() : nullptr;
  if (owner != nullptr) return owner;
  ByteReader reader(encoded_owner);
  last_owner_ = owner = get_scope_component().intern_remote_owner(read_owner_id(reader));
  last_encoded_owner_ = encoded_owner;
  return owner;
}

bool SignalComponent::enqueue_message(const RoutedSignal& signal, ByteView bytes) {
  event_loop_.get_inboxes().append_message(make_pid(signal.sender), make_pid(signal.target), bytes);
  return true;
}

void SignalComponent::finish_deliveries(GlobalId target) {
  event_loop_.get_inboxes().finish_deliveries(make_pid(target));
}

void SignalComponent::finish_all_deliveries() { event_loop_.get_inboxes().finish_all_deliveries(); }

void SignalComponent::drain_outboxes() { event_loop_.get_outboxes().drain_all(); }

bool SignalComponent::has_process(GlobalId pid) { return scheduler_.has_process(make_pid(pid)); }

NodeId SignalComponent::find_client(GlobalId pid) {
  const LockedProcess process = get_runtime().processes.find_process(make_pid(pid));
  return process ? process->owner->get_id().client : kNoNode;
}

std::set<NodeId> SignalComponent::list_hosted_clients() {
  return get_runtime().owners.list_hosted_clients();
}

std::vector<GlobalId> SignalComponent::list_exported_processes() {
  std::vector<GlobalId> pids;
  for (const OwnerPtr& owner : get_runtime().owners.list_owners()) {
    if (owner->get_id().client != node_.get_id()) continue;
    owner->visit_pids([&](Value pid) {
      if (is_pid_exported(pid)) pids.push_back(get_global_id(pid));
    });
  }
  return pids;
}

bool SignalComponent::is_watch_held(const RoutedSignal& watch) {
  return has_watch(make_pid(watch.sender),
                   starts_link(watch.kind) ? make_pid(watch.target) : make_ref(watch.ref));
}

void SignalComponent::wake_sender(GlobalId sender) { scheduler_.wake_process(make_pid(sender)); }

void SignalComponent::report_loss(GlobalId sender, GlobalId target, NodeId node) {
  scheduler_.report_loss(make_pid(sender), make_pid(target),
                         node == kNoNode ? kFalse : intern_node_name(node));
}

void SignalComponent::report_unraised_refusal(GlobalId sender, GlobalId target, NodeId client) {
  const NodeId target_node = signal_service_.get_route(target).node;
  get_runtime().log_error(
      {.client = client}, "message_dropped",
      fmt::format("limit error after the exit of {}: its message to {} was dropped, because it "
                  "exceeds the memory limit of node {}",
                  format_value(make_pid(sender)), format_value(make_pid(target)),
                  node_.get_node_name(target_node)));
}

void SignalComponent::report_unraised_loss(GlobalId sender, GlobalId target, NodeId node) {
  const std::string report = "node-down error after the exit of a sender: " +
                             describe_loss({sender, target}, node_.get_node_name(node));
  get_runtime().log_error({}, "message_lost", report);  // The client may end before it prints this.
  if (const NodeId client = recent_exits_.find_client(sender); client != kNoNode)
    get_runtime().log_error({.client = client}, "message_lost", report);
}

void SignalComponent::set_direct_delivery(GlobalId pid, bool is_enabled) {
  alate::set_direct_delivery(make_pid(pid), is_enabled);
}

uint64_t SignalComponent::lease_serials(uint32_t count) { return scheduler_.lease_serials(count); }

bool SignalComponent::prepare_dependencies(NodeId node, const Dependencies& dependencies) {
  return transfer_.prepare_dependencies(node, dependencies);
}

bool SignalComponent::are_dependencies_refused(NodeId node, const Dependencies& dependencies) {
  return transfer_.are_dependencies_refused(node, dependencies);
}

Bytes SignalComponent::encode_dependencies(NodeId node, const Dependencies& dependencies) {
  Bytes bytes;
  bytes.reserve(kMaxVarintSize + dependencies.blobs.size() * sizeof(ContentHash));
  ByteWriter writer(bytes);
  transfer_.write_dependencies(writer, node, dependencies);
  return bytes;
}

Dependencies SignalComponent::decode_dependencies(NodeId source, ByteView bytes) {
  ByteReader reader(bytes);
  return transfer_.read_dependencies(reader, source);
}

}  // namespace alate
