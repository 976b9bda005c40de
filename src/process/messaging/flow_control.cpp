#include "process/messaging/flow_control.h"

#include "codec/wire/encoded_messages.h"
#include "process/accounting/memory_quota.h"
#include "process/messaging/signal_delivery.h"
#include "value/identity.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr size_t kSampleBytes = 4 << 10;
constexpr size_t kMaxUnthrottledBytes = 16 << 20;
/// Per sample, so a throttled sender adds about 200 kB a second.
constexpr Duration kThrottleDelay = 20ms;
constexpr Duration kProgressTimeout = 100ms;
constexpr Duration kSharedProgressTimeout = 5s;
constexpr Duration kQueryInterval = 50ms;
constexpr double kFloodPressure = 0.5;
/// About what a sender on another node has in transit when it is stopped, once decoded.
constexpr size_t kMaxInTransitBytes = 1 << 20;

/// The charge of a process includes its taken messages, so it falls while the process receives.
/// The pause for a migration does not count as a stall.
bool is_receiving(const Process& receiver, FlowState& flow) {
  const Instant now = Clock::now();
  const size_t byte_count = receiver.get_charged_bytes();
  if (byte_count < std::exchange(flow.last_charged_bytes, byte_count) ||
      receiver.flags.migration_phase != MigrationPhase::kNone)
    flow.last_progress = now;
  return now - flow.last_progress < kProgressTimeout;
}

/// What decoding adds per byte of the newest message.
double estimate_growth_per_byte(const Mailbox& mailbox) {
  const Message* newest = mailbox.get_newest_incoming();
  if (newest == nullptr || newest->kind != kEncodedMessagesKind) return 0;
  return std::max(0.0, estimate_expansion_factor(*newest) - 1);
}

/// Adds a sample to FlowState::expansion_bytes, which shrinks in proportion to the messages that
/// have been examined since the previous sample.
void update_expansion(FlowState& flow, size_t unexamined_bytes, size_t sample_bytes,
                      double growth_per_byte) {
  const size_t new_bytes = std::min(sample_bytes, unexamined_bytes);
  const double previous_bytes = std::exchange(flow.last_unexamined_bytes, unexamined_bytes);
  const double remaining_fraction =
      std::min(1.0, (unexamined_bytes - new_bytes) / std::max(1.0, previous_bytes));
  flow.expansion_bytes = flow.expansion_bytes * remaining_fraction + new_bytes * growth_per_byte;
}

size_t get_shared_excess(const FlowState& flow) {
  return flow.shared_backlog ? flow.shared_backlog->get_excess_bytes() : 0;
}

/// The messages that wait behind those that the receiver has taken, or that it has passed over.
size_t get_backlog_bytes(const Mailbox& mailbox) {
  return mailbox.get_incoming_bytes() + mailbox.get_examined_bytes();
}

/// `backlog_bytes` will become larger by `expected_growth` when the receiver examines them.
SignalKind get_mailbox_state(Process& receiver, size_t backlog_bytes, double expected_growth,
                             double min_pressure) {
  const FlowState& flow = receiver.get_extension().flow;
  const MemoryShare& share = receiver.get_account().get_share();
  const double limit = share.get_base_limit();
  if (backlog_bytes + expected_growth >= limit / 4 &&
      share.get_used_bytes() + expected_growth >= min_pressure * limit) {
    return SignalKind::kMailboxFlooded;
  }
  if (get_shared_excess(flow) < limit / 2) return SignalKind::kMailboxReady;
  return flow.shared_backlog->get_stall_duration() < kSharedProgressTimeout
             ? SignalKind::kMailboxFull
             : SignalKind::kMailboxFlooded;
}

/// The allowance of a mailbox that has been full follows its size until it is small.
void update_allowance(Process& receiver, bool is_full) {
  FlowState& flow = receiver.get_extension().flow;
  if (!is_full && !flow.allowance) return;
  // A heap grows in steps, to as much as twice its content.
  const size_t byte_count = 2 * (get_backlog_bytes(receiver.mailbox) +
                                 receiver.mailbox.get_taken_bytes() + flow.expansion_bytes) +
                            (flow.shared_backlog ? flow.shared_backlog->get_total_bytes() : 0);
  MemoryShare& share = receiver.get_account().get_share();
  flow.allowance = byte_count > kMinBacklogBytes
                       ? std::make_unique<BacklogAllowance>(share, byte_count)
                       : nullptr;
}

/// Returns the state of the mailbox when no message has just arrived.
SignalKind update_mailbox_state(Process& receiver) {
  FlowState& flow = receiver.get_extension().flow;
  const Mailbox& mailbox = receiver.mailbox;
  update_expansion(flow, mailbox.get_incoming_bytes() + mailbox.get_taken_bytes(), 0, 0);
  const SignalKind state =
      get_mailbox_state(receiver, get_backlog_bytes(mailbox), flow.expansion_bytes, kFloodPressure);
  update_allowance(receiver, state != SignalKind::kMailboxReady);
  return state;
}

}  // namespace

std::optional<SignalKind> sample_backlog(Process& receiver, Value sender, size_t message_bytes) {
  FlowState& flow = receiver.get_extension().flow;
  if (std::exchange(flow.last_sender, sender) != sender) flow.has_several_senders = true;
  const MemoryShare& share = receiver.get_account().get_share();
  const size_t shared_bytes = flow.shared_backlog && message_bytes != 0
                                  ? flow.shared_backlog->add_message(
                                        *receiver.mailbox.get_newest_incoming(), share.get_payer())
                                  : 0;
  if ((flow.sample_bytes += message_bytes) + shared_bytes < kSampleBytes) return std::nullopt;
  const size_t sample_bytes = std::exchange(flow.sample_bytes, 0);
  // An occasional sender is spared unless the account is close to its limit.
  const double flood_pressure =
      std::exchange(flow.has_several_senders, false) ? kMaxSpawnPressure : kFloodPressure;

  const size_t limit = share.get_base_limit();
  const Mailbox& mailbox = receiver.mailbox;
  const size_t incoming_bytes = mailbox.get_incoming_bytes() - message_bytes;
  const size_t examined_bytes = mailbox.get_examined_bytes();
  const bool is_draining = is_receiving(receiver, flow) && examined_bytes < kMinBacklogBytes;

  // A message from another node waits in its encoding, and grows when it is examined.
  const double growth_per_byte = estimate_growth_per_byte(mailbox);
  update_expansion(flow, mailbox.get_incoming_bytes() + mailbox.get_taken_bytes(), sample_bytes,
                   growth_per_byte);
  double expected_growth = is_draining ? 0 : flow.expansion_bytes;
  // If the receiver leaves messages in its mailbox, those in transit will stay there too.
  expected_growth += std::min<double>(examined_bytes, kMaxInTransitBytes);
  const SignalKind state =
      get_mailbox_state(receiver, incoming_bytes + examined_bytes, expected_growth, flood_pressure);
  update_allowance(receiver, state != SignalKind::kMailboxReady);
  if (state == SignalKind::kMailboxReady) {
    flow.last_full_bytes = 0;
  } else if (const size_t full_bytes = incoming_bytes + mailbox.get_taken_bytes() + examined_bytes +
                                       get_shared_excess(flow);
             full_bytes > std::exchange(flow.last_full_bytes, full_bytes) + kSampleBytes / 2) {
    return state;  // Not for a sender whose messages are being received, past the backlog.
  }
  if (incoming_bytes >= limit / 128 && examined_bytes >= kMinBacklogBytes &&
      (receiver.flags.is_claimed || receiver.flags.is_ready) &&
      get_global_id(sender).node != get_local_node_id()) {
    return SignalKind::kThrottle;
  }
  if (is_draining && sender != receiver.get_pid() &&
      (incoming_bytes >= std::min(limit / 16, kMaxUnthrottledBytes) ||
       flow.expansion_bytes >= limit / 8)) {
    return SignalKind::kThrottle;
  }
  return std::nullopt;
}

SignalKind query_mailbox(Runtime& runtime, Process& receiver) {
  if (receiver.flags.has_shared_backlog) runtime.request_census([] {});
  return update_mailbox_state(receiver);
}

void track_shared_backlog(Process& receiver) {
  if (receiver.flags.has_shared_backlog || get_backlog_bytes(receiver.mailbox) == 0) return;
  receiver.get_extension().flow.shared_backlog = std::make_unique<SharedBacklog>();
  receiver.flags.has_shared_backlog = true;
}

void update_shared_backlog(Process& receiver, std::unique_ptr<SharedBacklog> backlog) {
  if (!backlog && receiver.find_extension() == nullptr) return;
  FlowState& flow = receiver.get_extension().flow;
  if (backlog && flow.shared_backlog) backlog->compare_with_previous(*flow.shared_backlog);
  receiver.flags.has_shared_backlog = backlog != nullptr;
  flow.shared_backlog = std::move(backlog);
  if (flow.shared_backlog || flow.allowance) update_mailbox_state(receiver);
}

void apply_mailbox_state(Runtime& runtime, const Signal& signal) {
  FullMailboxTable& table = runtime.full_mailboxes;
  if (signal.kind == SignalKind::kMailboxReady) return table.remove_target(signal.sender);
  const LockedProcess process = runtime.processes.find_process(signal.target);
  const PayerId payer = process ? process->get_account().get_share().get_payer() : kNoPayer;
  table.add_target(signal.sender, signal.target, payer, process && process->request, Clock::now());
  if (process && signal.kind == SignalKind::kMailboxFlooded && process->accepts_signal(false)) {
    apply_flow_signal(runtime, *process, signal);
  }
}

bool has_room_for_exit_reason(const Process& receiver, const Message& reason,
                              const MemoryShare* payer) {
  if (payer != nullptr) {
    return reason.get_size() == sizeof(Message) ||
           payer->get_notice_bytes() + reason.get_size() < kMaxSpawnPressure * payer->get_limit();
  }
  if (reason.get_size() <= kMaxSmallReasonBytes) return true;
  const MemoryShare& share = receiver.get_account().get_share();
  const size_t limit = share.get_limit();
  return get_backlog_bytes(receiver.mailbox) + receiver.mailbox.get_taken_bytes() < limit / 4 ||
         share.get_used_bytes() + reason.get_size() < kMaxSpawnPressure * limit;
}

void apply_flow_signal(Runtime& runtime, Process& sender, const Signal& signal) {
  if (signal.kind != SignalKind::kThrottle) {
    // This may be the only answer to a refused request, so it must not be taken for a repetition.
    if (sender.request && sender.request->target == signal.sender) {
      sender.get_extension().last_limit_error = {};
    }
    return stop_process(runtime, sender,
                        "the messages or spawns of this process exceed a share of --max-memory at "
                        "their receiver");
  }
  sender.get_extension().flow.throttle_end = Clock::now() + kThrottleDelay;
  sender.is_throttled = true;
}

bool wait_for_throttle(Worker& worker) {
  Process& process = worker.get_process();
  std::unique_lock guard(process.lock);
  const Instant end = process.get_extension().flow.throttle_end;
  if (Clock::now() >= end) return process.is_throttled = false;
  guard.unlock();
  worker.wake_at(end);
  return true;
}

bool wait_for_mailbox(Worker& worker, const Signal& message) {
  Runtime& runtime = worker.get_runtime();
  const Instant now = Clock::now();
  const bool is_call = message.kind == SignalKind::kCall;
  if (runtime.full_mailboxes.may_send(message.target, current_payer, is_call, now)) return false;
  route_signal(
      runtime,
      {.kind = SignalKind::kQueryMailbox, .sender = message.sender, .target = message.target});
  worker.wake_at(now + kQueryInterval);
  return true;
}

}  // namespace alate
