#include "process/messaging/flow_control.h"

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

/// The charge of a process includes its taken messages, so it falls while the process receives.
bool is_receiving(const Process& receiver, FlowState& flow) {
  const Instant now = Clock::now();
  const size_t byte_count = receiver.get_charged_bytes();
  if (byte_count < std::exchange(flow.last_charged_bytes, byte_count)) flow.last_progress = now;
  return now - flow.last_progress < kProgressTimeout;
}

}  // namespace

std::optional<SignalKind> sample_backlog(Process& receiver, Value sender, size_t message_bytes) {
  FlowState& flow = receiver.get_extension().flow;
  if (std::exchange(flow.last_sender, sender) != sender) flow.has_several_senders = true;
  if ((flow.sample_bytes += message_bytes) < kSampleBytes) return std::nullopt;
  flow.sample_bytes = 0;
  // An occasional sender is spared unless the account is close to its limit.
  const double flood_pressure =
      std::exchange(flow.has_several_senders, false) ? kMaxSpawnPressure : kFloodPressure;

  const Account& account = receiver.get_account();
  const size_t limit = account.get_memory_limit();
  const size_t incoming_bytes = receiver.mailbox.get_incoming_bytes() - message_bytes;
  const size_t examined_bytes = receiver.mailbox.get_examined_bytes();
  if (incoming_bytes + examined_bytes >= limit / 4 &&
      account.get_memory_pressure() >= flood_pressure) {
    return SignalKind::kStopFlood;
  }
  // A message from another node waits in its encoding, and may grow 16 times when it is examined.
  if (incoming_bytes >= limit / 128 && examined_bytes >= kMinBacklogBytes &&
      (receiver.flags.is_claimed || receiver.flags.is_ready) &&
      get_global_id(sender).node != get_local_node_id()) {
    return SignalKind::kThrottle;
  }
  if (incoming_bytes >= std::min(limit / 16, kMaxUnthrottledBytes) &&
      examined_bytes < kMinBacklogBytes && sender != receiver.get_pid() &&
      is_receiving(receiver, flow)) {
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
