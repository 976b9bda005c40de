#include "process/messaging/flow_control.h"

#include "codec/wire/encoded_messages.h"
#include "process/accounting/memory_quota.h"
#include "value/identity.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr size_t kSampleBytes = 4 << 10;
constexpr size_t kMaxUnthrottledBytes = 16 << 20;
/// Per sample, so a throttled sender adds about 200 kB a second.
constexpr Duration kThrottleDelay = 20ms;
constexpr Duration kProgressTimeout = 100ms;
constexpr double kFloodPressure = 0.5;
/// About what a sender on another node has in transit when it is stopped: one channel window.
constexpr size_t kMaxInTransitBytes = 1 << 20;

/// The charge of a process includes its taken messages, so it falls while the process receives.
bool is_receiving(const Process& receiver, FlowState& flow) {
  const Instant now = Clock::now();
  const size_t byte_count = receiver.get_charged_bytes();
  if (byte_count < std::exchange(flow.last_charged_bytes, byte_count)) flow.last_progress = now;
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

}  // namespace

std::optional<SignalKind> sample_backlog(Process& receiver, Value sender, size_t message_bytes) {
  FlowState& flow = receiver.get_extension().flow;
  if (std::exchange(flow.last_sender, sender) != sender) flow.has_several_senders = true;
  if ((flow.sample_bytes += message_bytes) < kSampleBytes) return std::nullopt;
  const size_t sample_bytes = std::exchange(flow.sample_bytes, 0);
  // An occasional sender is spared unless the account is close to its limit.
  const double flood_pressure =
      std::exchange(flow.has_several_senders, false) ? kMaxSpawnPressure : kFloodPressure;

  const Account& account = receiver.get_account();
  const size_t limit = account.get_memory_limit();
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
  expected_growth += std::min<double>(examined_bytes, kMaxInTransitBytes * growth_per_byte);
  if (incoming_bytes + examined_bytes + expected_growth >= limit / 4.0 &&
      account.get_memory_pressure() + expected_growth / limit >= flood_pressure) {
    return SignalKind::kStopFlood;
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

bool check_watch_flood(Runtime& runtime, Process& target) {
  constexpr size_t kSampleCount = 1024;
  const size_t count = target.watches.get_size();
  if (count < kSampleCount) return false;
  if (count % kSampleCount == 0) runtime.make_ready(target);  // An activation updates its charge.
  const Account& account = target.get_account();
  return count * Process::kWatchBytes > account.get_memory_limit() / 2;
}

void apply_flow_signal(Runtime& runtime, Process& sender, const Signal& signal) {
  if (signal.kind == SignalKind::kStopFlood) {
    // This may be the only answer to a refused request, so it must not be taken for a repetition.
    if (sender.request && sender.request->target == signal.sender) {
      sender.get_extension().last_limit_error = {};
    }
    return stop_process(runtime, sender,
                        "the messages, spawns, links or monitors of this process exceed a share of "
                        "--max-memory at their receiver");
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

}  // namespace alate
