#include "process/messaging/signal_delivery.h"

#include "codec/wire/deferred_message.h"
#include "process/file_flush.h"
#include "process/messaging/flow_control.h"
#include "process/messaging/watch_quota.h"
#include "process/process_info.h"
#include "process/symbols.h"
#include "process/workers/worker.h"

namespace alate {
namespace {

using enum SignalKind;

bool is_node_down(SignalFailure failure) { return failure > SignalFailure::kNoProcess; }

MessagePtr get_reason(const Signal& signal, MessagePtr payload) {
  if (signal.failure == SignalFailure::kNone) return payload;
  const ProcessSymbols& symbols = get_process_symbols();
  return make_message(is_node_down(signal.failure) ? symbols.node_down : symbols.no_process);
}

/// The sender has exited, so flow control cannot stop it. It gets the reason that it would have had
/// if it had sent `reason` to a full mailbox. `payer` is that of a link from another share, or
/// null.
void push_exit_notice(Process& process, std::span<const Value> prefix, MessagePtr reason,
                      MemoryShare* payer = nullptr) {
  if (!has_room_for_exit_reason(process, *reason, payer))
    reason = make_message(get_process_symbols().memory_limit);
  process.mailbox.push_list(prefix, std::move(reason), payer);
}

/// A node-down `down` or `exit` message has told the process what a loss would.
void remove_reported_losses(Process& process, const Signal& signal, Value peer) {
  if (!is_node_down(signal.failure) || process.find_extension() == nullptr) return;
  std::erase_if(process.find_extension()->losses, [&](const Loss& loss) {
    if (loss.is_refusal()) return false;
    return loss.target == peer || loss.node_name.get_value() == peer ||
           loss.node_name.get_value() == signal.failed_node;
  });
}

void apply_answer(Runtime& runtime, Process& process, const Signal& signal, MessagePtr payload) {
  Answer answer{.message = std::move(payload),
                .failure = signal.failure,
                .failed_node = is_node_down(signal.failure) ? signal.failed_node : kFalse};
  mark_if_collecting(answer.failed_node);
  if (signal.failure != SignalFailure::kNone) {
    answer.message.reset();
  } else if (signal.kind == kDown) {
    answer.failure = SignalFailure::kNoProcess;
  }
  if (complete_request(runtime, process, signal.ref, std::move(answer)) &&
      signal.sender == process.request->target && !is_node_down(signal.failure)) {
    process.request->is_tracked = false;
  }
}

void apply_down(Runtime& runtime, Process& process, const Signal& signal, MessagePtr payload) {
  const std::optional<Watch> watch = process.remove_watch(signal.ref);
  if (!watch) return apply_answer(runtime, process, signal, std::move(payload));
  remove_reported_losses(process, signal, watch->peer);
  const Value prefix[] = {get_process_symbols().down, signal.ref, watch->peer};
  push_exit_notice(process, prefix, get_reason(signal, std::move(payload)));
}

/// Whether the exit `signal` is from a scope whose kill `process` has recovered from. Its reason
/// may be any error, because the sender can see another process of that scope end first.
bool is_repeated_scope_kill(const Process& process, const Signal& signal) {
  return process.can_recover() &&
         std::ranges::count(process.find_extension()->killed_scopes, signal.tag) != 0;
}

void apply_exit(Runtime& runtime, Process& process, const Signal& signal, MessagePtr payload) {
  const Watch* link = process.watches.find_watch(signal.sender);
  if (link == nullptr) return;
  MemorySharePtr other_payer;
  if (link->payer != nullptr && link->payer != &process.get_account().get_share())
    other_payer = link->payer->shared_from_this();
  process.remove_watch(signal.sender);
  remove_reported_losses(process, signal, signal.sender);
  MessagePtr reason = get_reason(signal, std::move(payload));
  if (process.flags.traps_exits) {
    const Value prefix[] = {get_process_symbols().exit, signal.sender};
    push_exit_notice(process, prefix, std::move(reason), other_payer.get());
  } else if (!reason->is_atom(get_process_symbols().normal) &&
             !is_repeated_scope_kill(process, signal)) {
    runtime.request_exit(process, ExitKind::kExited, std::move(reason));
  }
}

bool is_early_signal(const Process& process, const Signal& signal) {
  if (!process.flags.keeps_early_signals || (signal.kind != kExit && signal.kind != kDown))
    return false;
  return !process.watches.contains(signal.kind == kExit ? signal.sender : signal.ref);
}

[[gnu::noinline]] void apply_control_signal(Runtime& runtime, Process& process,
                                            const Signal& signal, MessagePtr payload) {
  if (is_early_signal(process, signal)) {
    process.get_extension().early_signals.emplace_back(signal, std::move(payload));
    return;
  }
  if (is_watch_refusal(signal) &&
      (apply_watch_refusal(runtime, process, signal) || signal.kind == kUnlink))
    return;
  switch (signal.kind) {
    case kReply:
      return apply_answer(runtime, process, signal, std::move(payload));
    case kUnlink:
      return process.accept_unlink(signal);
    case kDemonitor:
      process.remove_watch(signal.ref);
      return;
    case kExit:
      return apply_exit(runtime, process, signal, std::move(payload));
    case kDown:
      return apply_down(runtime, process, signal, std::move(payload));
    case kKill:
      return runtime.request_kill(process);
    case kThrottle:
    case kStopFlood:
      return apply_flow_signal(runtime, process, signal);
    case kInspect:
      return request_process_info(runtime, process, signal);
    default:
      return;
  }
}

void wake_receiver(Runtime& runtime, Process& process) {
  Worker* worker = Worker::find_current();
  if (worker == nullptr || !worker->try_hand_off(process)) runtime.make_ready(process);
}

[[gnu::always_inline]] inline void announce_incoming_messages(Runtime& runtime, Process& process,
                                                              size_t previous_bytes) {
  process.charge_incoming_bytes(previous_bytes);
  if (process.flags.wakes_on_message && !process.flags.is_ready && process.mailbox.has_incoming())
    wake_receiver(runtime, process);
}

/// Returns the result of check_backlog.
[[gnu::always_inline]] inline std::optional<SignalKind> enqueue_message(Runtime& runtime,
                                                                        Process& process,
                                                                        Value sender,
                                                                        MessagePtr message) {
  const size_t previous_bytes = process.mailbox.get_incoming_bytes();
  process.mailbox.push_message(std::move(message));
  announce_incoming_messages(runtime, process, previous_bytes);
  return check_backlog(process, sender, previous_bytes);
}

bool has_payload(const Signal& signal) {
  return signal.kind <= kCall ||
         ((signal.kind == kReply || signal.kind == kExit || signal.kind == kDown) &&
          signal.failure == SignalFailure::kNone);
}

}  // namespace

DeliveryStatus deliver_signal(Runtime& runtime, const Signal& signal, MessagePtr&& payload,
                              bool is_direct) {
  if (signal.kind >= kMailboxReady && signal.kind <= kMailboxFlooded) {
    apply_mailbox_state(runtime, signal);
    return DeliveryStatus::kDelivered;
  }
  if (!payload && has_payload(signal)) payload = make_message(kFalse);
  LockedProcess process = runtime.processes.find_process(signal.target);
  if (!process) return DeliveryStatus::kNoProcess;
  if (!process->accepts_signal(is_direct)) return DeliveryStatus::kRetry;

  process->drain_send_buffers();
  const bool is_message = signal.kind <= kCall;
  // A killed process may run until its next safepoint, but must not see a later message.
  const bool is_accepted = is_message && !process->is_exit_pending();
  if (signal.kind == kCall) process->accept_watch(signal);
  std::optional<SignalKind> flow_signal;
  if (is_accepted) {
    if (signal.has_blobs) track_shared_backlog(*process);
    Worker* worker = Worker::find_current();
    if (worker == nullptr || !worker->try_hand_off_message(*process, payload))
      flow_signal = enqueue_message(runtime, *process, signal.sender, std::move(payload));
    // The receiver may be answering calls past its backlog.
    if (signal.kind == kCall && flow_signal == kMailboxFlooded) flow_signal = kMailboxFull;
  } else if (signal.kind == kQueryMailbox) {
    flow_signal = query_mailbox(runtime, *process);
  } else if (signal.kind == kLink || signal.kind == kMonitor) {
    if (const std::optional<Signal> refusal = admit_watch(*process, signal)) {
      process.reset();
      route_signal(runtime, *refusal);
    }
  } else if (!is_message) {
    const size_t previous_bytes = process->mailbox.get_incoming_bytes();
    apply_control_signal(runtime, *process, signal, std::move(payload));
    announce_incoming_messages(runtime, *process, previous_bytes);
  }
  process.reset();

  if (flow_signal) {
    route_signal(runtime, {.kind = *flow_signal, .sender = signal.target, .target = signal.sender});
  }
  if (signal.kind == kAcknowledgedMessage) {
    route_signal(runtime,
                 {.kind = kReply,
                  .sender = signal.target,
                  .target = signal.sender,
                  .ref = signal.ref,
                  .failure = is_accepted ? SignalFailure::kNone : SignalFailure::kNoProcess,
                  .is_loss_silent = true});
  }
  return DeliveryStatus::kDelivered;
}

void deliver_failures(Runtime& runtime, std::span<const Signal> answers) {
  for (const Signal& answer : answers)
    runtime.names.unregister_remote_process(answer.sender, /*has_exited=*/false);
  const LockedProcess process = runtime.processes.find_process(answers.front().target);
  if (!process) return;
  process->drain_send_buffers();
  const size_t previous_bytes = process->mailbox.get_incoming_bytes();
  for (const Signal& answer : answers)
    process->watches.prefetch_watch(answer.kind == kExit ? answer.sender : answer.ref);
  for (const Signal& answer : answers) apply_control_signal(runtime, *process, answer, nullptr);
  announce_incoming_messages(runtime, *process, previous_bytes);
}

std::optional<SignalKind> deliver_remote_message(Runtime& runtime, Value sender, Value target,
                                                 MessagePtr message) {
  const LockedProcess process = runtime.processes.find_process(target);
  if (!process || process->is_exit_pending()) return std::nullopt;
  process->drain_send_buffers();
  return enqueue_message(runtime, *process, sender, std::move(message));
}

void deliver_local_message(Worker& worker, LockedProcess receiver, MessagePtr message) {
  Runtime& runtime = worker.get_runtime();
  SendBuffer& buffer = worker.get_send_buffer();
  const Value sender = worker.get_process().get_pid();
  const Value target = receiver->get_pid();
  // Each unbuffered send would drain the buffers of the other workers.
  const bool is_burst =
      message->is_small() && (buffer.record_send(target, worker.get_activation_count()) ||
                              receiver->get_send_buffers() != nullptr);
  receiver->drain_send_buffers();
  const auto flow_signal = enqueue_message(runtime, *receiver, sender, std::move(message));
  const bool has_other_target = buffer.is_in_use();
  if (is_burst && !has_other_target) buffer.open_for_receiver(*receiver, sender);
  receiver.reset();
  if (is_burst && has_other_target) buffer.close_buffer(runtime);
  if (flow_signal)
    route_signal(runtime, {.kind = *flow_signal, .sender = target, .target = sender});
}

SendStatus route_signal(Runtime& runtime, const Signal& signal, Value payload, Heap* heap) {
  if (runtime.processes.may_contain(signal.target)) {
    MessagePtr message;
    if (has_payload(signal)) {
      message = heap != nullptr ? copy_to_message(*heap, payload) : make_message(payload);
    }
    if (deliver_signal(runtime, signal, std::move(message), true) == DeliveryStatus::kDelivered) {
      return SendStatus::kSent;
    }
  }
  if (runtime.transport == nullptr) {
    get_scheduler().answer_no_process(signal);
    return SendStatus::kSent;
  }
  if (heap != nullptr) {
    Worker::get_current().get_process().flags.has_used_transport = true;
    flush_recent_writes();
  }
  const SendStatus status = runtime.transport->send_signal(signal, payload);
  if (status == SendStatus::kNeedsCollection) throw CollectionRequest();
  return status;
}

void route_encoded_signal(Runtime& runtime, const Signal& signal, const Payload& payload) {
  if (runtime.processes.may_contain(signal.target) &&
      deliver_signal(runtime, signal, defer_payload(payload), true) == DeliveryStatus::kDelivered)
    return;
  Worker::get_current().get_process().flags.has_used_transport = true;
  runtime.transport->send_encoded_signal(signal, payload.bytes, payload.dependencies);
}

std::optional<Signal> make_failure_answer(const Signal& signal, SignalFailure failure) {
  Signal answer{
      .sender = signal.target, .target = signal.sender, .ref = signal.ref, .failure = failure};
  if (signal.kind == kLink) {
    answer.kind = kExit;
  } else if (signal.kind == kMonitor || signal.kind == kCall) {
    answer.kind = kDown;
  } else if (signal.kind == kAcknowledgedMessage || signal.kind == kInspect) {
    answer.kind = kReply;
  } else {
    return std::nullopt;
  }
  return answer;
}

EarlySignalBuffer::EarlySignalBuffer(Process& process, bool is_enabled)
    : process_(process), is_enabled_(is_enabled) {
  if (!is_enabled) return;
  const std::lock_guard guard(process.lock);
  process.flags.keeps_early_signals = true;
}

EarlySignalBuffer::~EarlySignalBuffer() {
  if (!is_enabled_) return;
  std::unique_lock guard(process_.lock);
  process_.flags.keeps_early_signals = false;
  if (process_.find_extension() == nullptr) return;
  auto signals = std::exchange(process_.find_extension()->early_signals, {});
  guard.unlock();
  for (auto& [signal, payload] : signals) deliver_signal(get_runtime(), signal, std::move(payload));
}

bool complete_request(Runtime& runtime, Process& process, Value ref, Answer&& answer) {
  Request* request = process.request.get();
  if (request == nullptr || request->ref != ref || request->answer) return false;
  request->answer = std::move(answer);
  wake_receiver(runtime, process);
  return true;
}

}  // namespace alate
