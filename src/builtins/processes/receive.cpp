// The primitives of `recv` and `sleep` in lib/processes.scm. A deadline is a fixnum of nanoseconds
// on the process's own clock, or #f for none.

#include "builtins/processes/process_support.h"
#include "builtins/sharing/view_transfer.h"
#include "codec/wire/wire.h"
#include "data/hash_table.h"
#include "heap/unlimited_allocation.h"
#include "node/race_checks/carried_reads.h"
#include "process/symbols.h"
#include "value/symbol.h"

namespace alate {
namespace {

Value make_deadline(CallContext& call, Value seconds) {
  if (seconds == Value::from_fixnum(0)) return Value::from_fixnum(Value::kMinFixnum);
  const Instant deadline =
      Clock::now() + get_process(call).get_clock_offset() + convert_seconds(seconds);
  return Value::from_fixnum(deadline.time_since_epoch().count());
}

Instant convert_deadline(const Process& process, int64_t deadline) {
  return Instant(Duration(deadline)) - process.get_clock_offset();
}

/// Returns `result` if `deadline` has passed, and otherwise suspends.
[[gnu::noinline]] Value suspend_until(CallContext& call, int64_t deadline, Value result) {
  if (deadline == Value::kMinFixnum) return result;
  const Instant instant = convert_deadline(get_process(call), deadline);
  // A timer that is armed by then has not been seen to expire, so the clock need not be read.
  if (TimerService::is_armed_by(get_process(call), instant) &&
      !get_process(call).is_in_critical_section()) {
    get_worker(call).wake_on_timer();
    return call.suspend();
  }
  if (Clock::now() >= instant) return result;
  check_blocking_allowed(get_process(call));
  get_worker(call).wake_at(instant);
  return call.suspend();
}

Value sleep_until(CallContext& call, int64_t deadline) {
  return suspend_until(call, deadline, kUnspecified);
}

bool is_loss_watched(const Process& process, const Loss& loss) {
  bool is_watched = false;
  process.watches.visit_watches([&](Value, const Watch& watch) {
    is_watched |= watch.kind != Watch::Kind::kWatcher &&
                  (watch.peer == loss.target || watch.peer == loss.node_name.get_value());
  });
  return is_watched;
}

/// Raises for a lost message that no link or monitor is about to report. A watch on a target that
/// is reachable again reports nothing, so the wait for it is bounded.
[[gnu::noinline]] void raise_unreported_loss(Worker& worker) {
  constexpr std::chrono::seconds kFailureReportTimeout{5};
  Process& process = worker.get_process();
  std::unique_lock guard(process.lock);
  if (process.has_incoming_messages()) return;
  const Instant now = Clock::now();
  Instant wake_time = Instant::max();
  std::vector<Loss>& losses = process.get_extension().losses;
  const auto position = std::find_if(losses.rbegin(), losses.rend(), [&](Loss& loss) {
    if (loss.is_refusal() || !is_loss_watched(process, loss)) return true;
    if (!loss.watch_deadline) loss.watch_deadline = now + kFailureReportTimeout;
    wake_time = std::min(wake_time, *loss.watch_deadline);
    return *loss.watch_deadline <= now;
  });
  if (position == losses.rend()) {
    guard.unlock();
    if (wake_time != Instant::max()) worker.wake_at(wake_time);
    return;
  }
  Loss loss = std::move(*position);
  losses.erase(std::next(position).base());
  guard.unlock();
  get_runtime().transport->clear_loss_mark(process.get_pid(), loss.target);
  if (loss.is_refusal()) throw_refusal_error();
  throw_node_down_error(std::string(get_symbol_name(loss.node_name.get_value())),
                        ErrorOutcome::kUnknown);
}

[[gnu::noinline]] void take_incoming_messages(Worker& worker) {
  worker.get_send_buffer().close_buffer(worker.get_runtime());
  Process& process = worker.get_process();
  std::unique_lock guard(process.lock);
  // Messages that follow an exit signal are for the evaluation after the recovery.
  if (!process.flags.must_exit) process.take_incoming_messages(std::move(guard));
}

/// For a scan that has rejected every taken message. Returns whether it has also seen all those
/// that arrived before `deadline`. Later ones must not extend the wait.
[[gnu::noinline]] bool has_scan_expired(Process& process, int64_t deadline) {
  if (deadline != Value::kMinFixnum && Clock::now() < convert_deadline(process, deadline))
    return false;
  if (process.flags.has_taken_final_messages) return true;
  process.flags.has_taken_final_messages = true;
  return false;
}

/// Returns #t if a taken message is ready to be unpacked, #f once `deadline` has passed, or
/// kSignal.
[[gnu::always_inline]] inline Value await_message(CallContext& call, Value deadline) {
  Process& process = get_process(call);
  Mailbox& mailbox = process.mailbox;
  if (!mailbox.has_taken() && process.has_incoming_messages())
    take_incoming_messages(get_worker(call));
  if (mailbox.has_taken()) {
    return should_collect_before_unpacking(call.get_heap(), mailbox.get_oldest_taken())
               ? call.collect_and_retry(CollectionKind::kMajor)
               : kTrue;
  }
  if (deadline.is_fixnum()) {
    if (suspend_until(call, deadline.get_fixnum(), kFalse).is_false()) return kFalse;
  } else if (process.find_extension() != nullptr) {
    check_blocking_allowed(process);
    if (process.find_extension()->has_had_loss) raise_unreported_loss(get_worker(call));
  }
  get_worker(call).wake_on_message();
  return call.suspend();
}

/// Returns the pair whose car is the reason of a `down` or `exit` message, if that is a carrier.
/// Otherwise returns #f.
Value find_carrier_pair(Value message) {
  if (!message.is_pair()) return kFalse;
  const ProcessSymbols& symbols = get_process_symbols();
  const bool is_down = get_car(message) == symbols.down;
  if (!is_down && get_car(message) != symbols.exit) return kFalse;
  for (int index = is_down ? 3 : 2; index > 0 && message.is_pair(); --index)
    message = get_cdr(message);
  return message.is_pair() && is_carrier(get_car(message)) ? message : kFalse;
}

bool has_reads(Value message) {
  return VectorRef::matches(message) ? is_carrier(message) : find_carrier_pair(message).is_pair();
}

/// A process-local hash table maps each mailbox entry whose message has reads to its carrier.
Value get_carriers_key() {
  static const Value key = intern_permanent_symbol("%entry-carriers");
  return key;
}

/// Makes the message of `entry` visible to patterns, and returns `entry`.
Value unwrap_entry(CallContext& call, Value entry) {
  if (has_reads(get_car(entry))) [[unlikely]] {
    Heap& heap = call.get_heap();
    const UnlimitedAllocation allocation(heap);
    const HashTableRef carriers(call.ensure_process_local(
        get_carriers_key(), [&] { return HashTableRef::create(heap, KeyEquivalence::kEqv); }));
    const Value pair = is_carrier(get_car(entry)) ? entry : find_carrier_pair(get_car(entry));
    carriers.store_value(heap, entry, get_car(pair));
    heap.store_car(pair, get_carried_value(get_car(pair)));
  }
  return entry;
}

/// May throw a request to retry, and is idempotent.
[[gnu::noinline]] void import_entry_reads(CallContext& call, HashTableRef carriers, Value entry) {
  const UnlimitedAllocation allocation(call.get_heap());
  const Value carrier = carriers.find_value(call.get_heap(), entry);
  if (carrier == kAbsent) return;
  install_message_views(call, carrier);
  detach_reads(call, carrier);
  carriers.delete_key(call.get_heap(), entry);
}

/// The reads of a message count once it is accepted.
inline void remove_entry(CallContext& call, Value previous, Value entry) {
  if (has_process_locals(call)) {
    if (const Value carriers = call.get_process_local(get_carriers_key()); !carriers.is_false())
      import_entry_reads(call, HashTableRef(carriers), entry);
  }
  get_process(call).mailbox.remove_entry(call.get_heap(), previous, entry);
}

Value accept_entry(CallContext& call, Value entry) {
  remove_entry(call, kFalse, unwrap_entry(call, entry));
  return get_car(entry);
}

/// `carrier` becomes the only entry of the mailbox, so that a request to retry does not lose it.
[[gnu::noinline]] Value accept_carrier(CallContext& call, Value carrier) {
  const UnlimitedAllocation allocation(call.get_heap());
  const Value entry = call.get_heap().make_pair(carrier, kNull);
  get_process(call).mailbox.set_entries(entry, 0);
  return accept_entry(call, entry);
}

[[gnu::flatten]] Value receive_message(CallContext& call) {
  Mailbox& mailbox = get_process(call).mailbox;
  if (const Value entry = mailbox.get_next_entry(kFalse); !entry.is_null())
    return accept_entry(call, entry);
  if (await_message(call, kFalse) != kTrue) return kSignal;
  const Value message = mailbox.unpack_taken(call.get_heap());
  return has_reads(message) ? accept_carrier(call, message) : message;
}

[[gnu::flatten]] Value get_next_entry(CallContext& call, Value previous, Value deadline) {
  Process& process = get_process(call);
  Mailbox& mailbox = process.mailbox;
  if (previous.is_false()) process.flags.has_taken_final_messages = false;
  if (const Value entry = mailbox.get_next_entry(previous); !entry.is_null())
    return unwrap_entry(call, entry);
  if (!previous.is_false() && deadline.is_fixnum() && !mailbox.has_taken() &&
      process.has_incoming_messages() && has_scan_expired(process, deadline.get_fixnum()))
    return kFalse;
  const Value status = await_message(call, deadline);
  return status == kTrue ? unwrap_entry(call, mailbox.examine_taken(call.get_heap())) : status;
}

constexpr Builtin kReceiveBuiltins[] = {
    {"(%make-deadline seconds)", "Returns the deadline that is `seconds` from now.",
     invoke_builtin<make_deadline>},
    {"(%sleep-until deadline)", "Waits until `deadline`.", invoke_builtin<sleep_until>},
    {"(%receive-message)", "Waits for the oldest message, and removes and returns it.",
     invoke_builtin<receive_message>},
    {"(%next-mailbox-entry previous deadline)",
     "Waits for the entry after `previous`, a pair whose car is a message. Returns #f at "
     "`deadline`.",
     invoke_builtin<get_next_entry>},
    {"(%remove-mailbox-entry! previous entry)", "Removes `entry` from the mailbox.",
     invoke_builtin<remove_entry>},
};
const BuiltinTopic kTopic("Receiving", kReceiveBuiltins);

}  // namespace
}  // namespace alate
