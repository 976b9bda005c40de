#pragma once

#include <mutex>
#include <string>
#include <vector>

#include "process/accounting/memory_charge.h"
#include "process/messaging/mailbox.h"
#include "process/messaging/send_buffer.h"
#include "process/messaging/shared_backlog.h"
#include "process/messaging/watch_map.h"
#include "process/migration.h"
#include "process/workers/run_queue.h"
#include "process/workers/timer_wheel.h"
#include "vm/fiber.h"

namespace alate {

class Speculation;
class UnconfirmedSends;

/// What a suspended builtin waits for.
struct Request : BlockAllocated {
  enum class Mobility : uint8_t { kFixed, kRestartable, kPortable };

  Value ref;
  /// The pid whose kReply or kDown ends the request, or #f.
  Value target = kFalse;
  /// Whether `target` or the transport may still track `ref`, so that kDemonitor is due at the end.
  bool is_tracked = false;
  bool awaits_tasks = false;
  Mobility mobility = Mobility::kFixed;
  std::optional<Instant> deadline;
  std::optional<Answer> answer;
  std::shared_ptr<void> state;
};

/// A possible message loss that the process has not been told of.
struct Loss {
  bool is_refusal() const { return node_name.get_value().is_false(); }

  Value target;
  Pinned node_name;  ///< The node that was down, or #f if the message was refused for its size.
  /// Until then, a `recv` expects a link or monitor to report the failure.
  std::optional<Instant> watch_deadline;
};

/// See process/messaging/flow_control.h.
struct FlowState {
  // As a receiver.
  Value last_sender = kFalse;
  bool has_several_senders = false;
  size_t sample_bytes = 0;
  size_t last_charged_bytes = 0;
  size_t last_unexamined_bytes = 0;
  size_t expansion_bytes = 0;  ///< What decoding would add to `last_unexamined_bytes`.
  Instant last_progress;
  size_t last_full_bytes = 0;  ///< The backlog at the previous sample, if the mailbox was full.
  std::unique_ptr<SharedBacklog> shared_backlog;
  std::unique_ptr<BacklogAllowance> allowance;
  // As a sender.
  Instant throttle_end;
};

enum class MigrationPhase : uint8_t { kNone, kPauseRequested, kPaused, kSnapshotted, kCommitted };

/// The state that few processes have. Guarded by the process lock.
struct ProcessExtension {
  std::vector<ProcessAction> actions;
  ExitKind exit_kind = ExitKind::kKilled;
  MessagePtr exit_reason;  ///< With ProcessFlags::must_exit. Null means `killed`.
  std::function<void(PauseStatus)> on_paused;
  std::vector<Loss> losses;
  std::atomic<bool> has_had_loss = false;  ///< Lets `recv` skip the lock.
  std::vector<std::pair<Signal, MessagePtr>> early_signals;
  FlowState flow;
  Instant last_limit_error;
  /// How many limit errors refused links and monitors have raised, modulo 256.
  uint8_t watch_error_count = 0;
  bool is_watch_error_pending = false;
  bool was_far_over_limit = false;  ///< When a memory review last stopped it.
  /// The kExit tags of the latest scopes that were killed, and from which it has recovered.
  std::vector<WatchTag> killed_scopes;

  // These need the claim instead.
  ExitCallback on_exit;
  /// The monitor of the process that has taken over `on_exit`. Its reason is (ExitKind . value).
  Value result_ref = kFalse;
  Pinned recovery_procedure;
  size_t max_handler_bytes = 0;  ///< The size allowed while a limit error is being handled.
  std::vector<std::function<void()>> exit_handlers;
  std::shared_ptr<void> attachment;
  size_t attachment_bytes = 0;
  size_t namespace_bytes = 0;  ///< What the compiler keeps for its top level.
  std::shared_ptr<void> critical_section;
  std::shared_ptr<Speculation> speculation;
  std::shared_ptr<UnconfirmedSends> unconfirmed_sends;
  size_t checkpoint_bytes = 0;
  /// The process's clock minus the node's. Deadlines in its frames stay valid after migration.
  Duration clock_offset{};
};

struct ProcessFlags {
  // Guarded by the process lock. A ready process is queued as soon as it is not claimed.
  bool is_claimed = false;
  bool is_queued = false;
  bool is_ready = false;
  bool wakes_on_message = false;
  bool wakes_on_timer : 1 = false;  ///< Unlike is_timer_armed, only for the current suspension.
  bool is_exiting : 1 = false;      ///< Lookups no longer find it.
  bool must_exit = false;
  bool accepts_direct_delivery : 1 = true;
  bool has_name : 1 = false;
  bool keeps_early_signals : 1 = false;  ///< See EarlySignalBuffer.
  bool traps_exits : 1 = false;
  bool is_claim_requested : 1 =
      false;  ///< The next release passes the claim to the node collector.
  bool is_claim_granted : 1 = false;
  bool has_shared_backlog : 1 = false;
  bool was_found_idle : 1 = false;  ///< By a JobStallDetector, since its last activation.
  MigrationPhase migration_phase = MigrationPhase::kNone;

  // These need the claim instead.
  bool is_started : 1 = false;   ///< Until then, its oldest message is the procedure to call.
  bool is_restored : 1 = false;  ///< That message is a ProcessSnapshot::state instead.
  bool has_memory_warning : 1 = false;  ///< It got a limit error, and has not shrunk since.
  bool has_used_transport : 1 = false;
  bool has_used_timer : 1 = false;
  bool defers_migration : 1 = false;
  /// A relative path names a file of its client, because the runtime has chosen its node.
  bool uses_client_files : 1 = false;
  bool has_collected_for_spawn : 1 = false;
  bool needs_collection : 1 = false;  ///< Its next activation ends with a major collection.
  bool is_collected : 1 = false;      ///< Its last activation did.
  bool was_preempted : 1 = false;     ///< In its last activation.
  /// Its current `recv` has taken every message that arrived before the deadline.
  bool has_taken_final_messages : 1 = false;
  bool is_speculating : 1 = false;   ///< Its Speculation is active, or is about to be.
  bool requires_purity : 1 = false;  ///< See CallContext.
};

/// The scheduler's record of one process, internal to src/process and its builtins.
///
/// One thread at a time has the *claim* (ProcessFlags::is_claimed): the worker that runs it, or the
/// node collector. A thread holds at most one process lock, and never while it calls the transport.
/// The memory is reused only for another Process, so a lookup may lock a stale pointer and then
/// compare `pid`.
class alignas(64) Process : public RunQueueNode, public TimerNode {
 public:
  Value get_pid() const { return pid.load(std::memory_order_acquire); }
  Account& get_account() const { return owner->get_account(); }

  /// The get_memory_size that the account was last charged for.
  size_t get_charged_bytes() const {
    return charged_granules_.load(std::memory_order_relaxed) * kGranuleBytes;
  }
  /// Null until get_extension. Needs the lock or the claim.
  ProcessExtension* find_extension() const { return extension_.load(std::memory_order_acquire); }

  SendBuffer* get_send_buffers() const { return send_buffers.load(std::memory_order_acquire); }
  /// Whether take_incoming_messages may find any. The buffers are tested first, because another
  /// thread may be moving their messages to the mailbox.
  bool has_incoming_messages() const {
    return get_send_buffers() != nullptr || mailbox.has_incoming();
  }

  /// A hint, for use without the lock.
  bool may_have_watches() const { return watch_count_.load(std::memory_order_relaxed) != 0; }

  bool has_exit_callback() const {
    return find_extension() != nullptr && find_extension()->on_exit;
  }

  /// A client's main process, or the process that reports the result of a task.
  bool is_root() const { return has_exit_callback() || can_recover(); }

  /// Whether an exit only ends its current evaluation.
  bool can_recover() const {
    return find_extension() != nullptr &&
           !find_extension()->recovery_procedure.get_value().is_false();
  }

  /// A task's root can, because another process then takes over its exit callback.
  bool can_migrate() const { return !is_root() || owner->get_id().is_task(); }

  // These need the lock.
  ProcessExtension& get_extension();
  void add_watch(Value key, Watch watch);
  /// Adds the sender's end of a kLink with `tag`.
  void add_link(Value peer, WatchTag tag);
  /// Applies a kUnlink, unless it has crossed a later kLink of this process.
  void accept_unlink(const Signal& signal);
  /// Adds the target's end of a kLink, kMonitor or kCall.
  void accept_watch(const Signal& signal);
  std::optional<Watch> remove_watch(Value key);
  /// Whether it will exit before it receives another message.
  bool is_exit_pending() const { return flags.must_exit && !can_recover(); }
  bool accepts_signal(bool is_direct) const {
    return flags.migration_phase != MigrationPhase::kSnapshotted &&
           (flags.accepts_direct_delivery || !is_direct);
  }
  void charge_incoming_bytes(size_t previous_bytes) {
    const int64_t unit_count = static_cast<int64_t>(mailbox.get_incoming_bytes() / kChargeUnit) -
                               static_cast<int64_t>(previous_bytes / kChargeUnit);
    if (unit_count != 0) get_account().charge_memory(unit_count * kChargeUnit);
  }
  /// Must precede the delivery of any signal.
  void drain_send_buffers() {
    if (get_send_buffers() != nullptr) [[unlikely]]
      SendBuffer::drain_buffers(*this, false);
  }
  /// Must accompany any change after which a message could be refused or rerouted.
  void detach_send_buffers() {
    if (get_send_buffers() != nullptr) [[unlikely]]
      SendBuffer::drain_buffers(*this, true);
  }
  Message* detach_incoming_messages() {
    drain_send_buffers();
    const size_t previous_bytes = mailbox.get_incoming_bytes();
    Message* newest = mailbox.detach_incoming();
    charge_incoming_bytes(previous_bytes);
    return newest;
  }

  // These need the claim, and not the lock.
  void take_incoming_messages() { take_incoming_messages(std::unique_lock(lock)); }
  void take_incoming_messages(std::unique_lock<SpinLock> guard) {
    Message* newest = detach_incoming_messages();
    guard.unlock();
    mailbox.append_taken(newest);
  }
  /// Records that the account is charged for get_memory_size, and returns the increase.
  int64_t update_charged_bytes() {
    const size_t previous = get_charged_bytes();
    const size_t granule_count = get_memory_size() / kGranuleBytes + 1;
    charged_granules_.store(granule_count, std::memory_order_relaxed);
    return static_cast<int64_t>(granule_count * kGranuleBytes - previous);
  }
  /// The bytes that the claim's holder controls: all but the incoming messages and the nursery.
  size_t get_memory_size() const {
    const ProcessExtension* extension = find_extension();
    return sizeof(Process) + fiber.get_memory_size() + mailbox.get_taken_bytes() +
           watch_count_.load(std::memory_order_relaxed) * MemoryShare::kWatchBytes +
           (extension == nullptr ? 0
                                 : extension->namespace_bytes + extension->attachment_bytes +
                                       extension->checkpoint_bytes);
  }
  Duration get_clock_offset() const {
    return find_extension() != nullptr ? find_extension()->clock_offset : Duration::zero();
  }
  bool is_in_critical_section() const {
    return find_extension() != nullptr && find_extension()->critical_section;
  }
  void change_owner(Owner& new_owner);
  /// For a process with ProcessFlags::must_exit and an extension.
  Value unpack_exit_reason(Heap& heap) const;
  /// Frees all state but the fiber, once no lookup can find the process.
  void reset_state();

  std::atomic<Value> pid = kAbsent;  ///< kAbsent while the record is free.
  std::atomic<uint32_t> next_in_bucket = 0;
  SpinLock lock;
  /// Asks the worker to look for actions, an exit or a pause. Written under the lock.
  std::atomic<bool> has_interrupt = false;
  std::atomic<bool> is_timer_armed = false;
  std::atomic<bool> is_throttled = false;  ///< Written under the lock.
  ProcessFlags flags;
  uint16_t outbox_ticket = 0;  ///< Names the outbox of its last remote signal. Needs the claim.
  uint32_t child_count = 0;    ///< Needs the claim.

  Mailbox mailbox;
  std::atomic<SendBuffer*> send_buffers = nullptr;  ///< The open ones. Written under the lock.
  Owner* owner = nullptr;                           ///< Written with the claim and the lock.
  std::unique_ptr<Request> request;  ///< Likewise. Its `answer` and `is_tracked` need the lock.

  // These need the claim.
  Fiber fiber;
  uint64_t lineage = 0;

  WatchMap watches;  ///< Guarded by the lock.

  // Guarded by the owner's lock.
  Process* next_of_owner = nullptr;
  Process** previous_link_of_owner = nullptr;

 private:
  /// Incoming messages are charged in whole units, so that most sends write no shared counter.
  static constexpr int64_t kChargeUnit = 1024;
  static constexpr size_t kGranuleBytes = 128;

  std::atomic<ProcessExtension*> extension_ = nullptr;
  std::atomic<uint32_t> charged_granules_ = 0;
  std::atomic<uint32_t> watch_count_ = 0;  // Of those without a Watch::payer.
};

static_assert(sizeof(Process) <= 256, "an idle process must fit in 512 bytes with its heap");

/// Throws SchemeError if the claimed `process` is in a critical section.
void check_blocking_allowed(const Process& process);

/// As begin_request, for a signal to `target` that the caller is about to send. The request
/// migrates with the process, so its token is completed on whichever node then has the process.
RequestToken begin_signal_request(Value target, std::optional<Duration> timeout);
/// Ends that request if the signal was not sent after all.
void cancel_unsent_request();

}  // namespace alate
