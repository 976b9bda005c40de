// The functions of process/migration.h and process/checkpoint.h that convert a process to and from
// a graph of Values.

#include "bytecode/named_procedure.h"
#include "codec/flat_graph.h"
#include "codec/segments/receipts.h"
#include "heap/condition.h"
#include "heap/unlimited_allocation.h"
#include "process/checkpoint.h"
#include "process/messaging/watch_quota.h"
#include "process/migration.h"
#include "process/workers/worker.h"
#include "value/identity.h"
#include "value/symbol.h"

namespace alate {
namespace {

/// The slots of the vector in ProcessSnapshot::state.
enum StateSlot : uint8_t {
  kScalars,  ///< A bytevector that holds a Scalars.
  kMachineState,
  kEntries,  ///< The examined messages.
  kWatches,  ///< A vector with the key, the kind, the peer and the two tags of each without a
             ///< payer.
  kLosses,   ///< A vector with the target and the node name of each.
  kRequestRef,
  kRequestTarget,
  kFailedNode,
  kResultRef,
  kReceiptIds,  ///< See export_receipt_ids.
  kStateSlotCount,
};

using StateSlots = std::array<Value, kStateSlotCount>;

struct Scalars {
  int64_t clock_ns;
  int64_t request_timeout_ns;  ///< Negative if there is none.
  uint64_t lineage;
  uint64_t child_count;
  uint64_t examined_bytes;
  uint64_t expansion_bytes;  ///< See FlowState.
  uint8_t traps_exits;
  uint8_t is_request_tracked;
  uint8_t is_answered;
  SignalFailure answer_failure;
  uint8_t must_exit;
  ExitKind exit_kind;
  uint8_t uses_client_files;
  uint8_t unused;
};

void export_request(const Request& request, Instant now, StateSlots& slots, Scalars& scalars) {
  slots[kRequestRef] = request.ref;
  slots[kRequestTarget] = request.target;
  scalars.is_request_tracked = request.is_tracked;
  if (request.deadline)
    scalars.request_timeout_ns = std::max<int64_t>((*request.deadline - now).count(), 0);
  if (!request.answer) return;
  scalars.is_answered = true;
  scalars.answer_failure = request.answer->failure;
  slots[kFailedNode] = request.answer->failed_node;
}

Value export_own_watches(Heap& heap, const WatchMap& watches) {
  std::vector<Value> fields;
  watches.visit_watches([&](Value key, const Watch& watch) {
    if (watch.payer != nullptr) return;
    fields.insert(fields.end(),
                  {key, Value::from_fixnum(static_cast<int>(watch.kind)), watch.peer,
                   Value::from_fixnum(watch.own_tag), Value::from_fixnum(watch.peer_tag)});
  });
  return heap.make_object(ObjectType::kVector, fields);
}

/// The snapshot leaves the process intact, because the migration may abort.
ProcessSnapshot export_process(Machine& machine, Process& process) {
  Heap& heap = machine.get_heap();
  const Instant now = Clock::now();
  StateSlots slots;
  slots.fill(kFalse);
  slots[kMachineState] = machine.export_state();
  slots[kEntries] = process.mailbox.get_next_entry(kFalse);
  slots[kReceiptIds] = export_receipt_ids(heap, slots);

  std::unique_lock guard(process.lock);
  const ProcessExtension& extension = process.get_extension();
  Scalars scalars{.clock_ns = (now + process.get_clock_offset()).time_since_epoch().count(),
                  .request_timeout_ns = -1,
                  .lineage = process.lineage,
                  .child_count = process.child_count,
                  .examined_bytes = process.mailbox.get_examined_bytes(),
                  .expansion_bytes = extension.flow.expansion_bytes,
                  .traps_exits = process.flags.traps_exits,
                  .must_exit = process.flags.must_exit,
                  .exit_kind = extension.exit_kind,
                  .uses_client_files = process.flags.uses_client_files};
  slots[kResultRef] = extension.result_ref;
  ProcessSnapshot snapshot{
      .owner = process.owner->get_id(),
      .exit_reason = extension.exit_reason.get(),
      .memory_size = process.get_memory_size() + process.mailbox.get_incoming_bytes(),
      .overlay_size = heap.get_overlay_size()};

  slots[kWatches] = export_own_watches(heap, process.watches);
  snapshot.paid_watches = encode_paid_watches(process);
  std::vector<Value> fields;
  for (const Loss& loss : extension.losses)
    fields.insert(fields.end(), {loss.target, loss.node_name.get_value()});
  slots[kLosses] = heap.make_object(ObjectType::kVector, fields);

  const Request* request = process.request.get();
  // A request that has failed with a C++ exception had no effect, so it can start again.
  if (request != nullptr && request->mobility == Request::Mobility::kPortable &&
      !(request->answer && request->answer->error)) {
    export_request(*request, now, slots, scalars);
    if (request->answer) snapshot.answer = request->answer->message.get();
  }
  const Message* newest = process.mailbox.get_newest_incoming();
  guard.unlock();

  process.mailbox.visit_taken(
      [&](const Message& message) { snapshot.taken_messages.push_back(&message); });
  Mailbox::visit_messages(
      newest, [&](const Message& message) { snapshot.incoming_messages.push_back(&message); });
  std::ranges::reverse(snapshot.incoming_messages);
  slots[kScalars] = heap.make_bytevector(view_as_bytes(&scalars));
  snapshot.state = heap.make_object(ObjectType::kVector, slots);
  slots[kMachineState] = slots[kEntries] = slots[kReceiptIds] = kFalse;
  snapshot.summary = heap.make_object(ObjectType::kVector, slots);
  return snapshot;
}

/// Gives the exit callback of the paused `process` to a new process, which stays on this node and
/// ends as `process` does.
void delegate_exit_callback(Process& process) {
  static const Value kEntryPoint = find_named_procedure("%await-migrated-task").value();
  ProcessExtension& extension = *process.find_extension();
  const Value ref = extension.result_ref = make_ref(generate_global_id());
  ExitCallback on_exit;
  {
    const std::lock_guard guard(
        process.lock);  // Process::is_root may be called with the lock alone.
    on_exit = std::exchange(extension.on_exit, nullptr);
  }
  Process& delegate = get_runtime().create_process(make_message(kEntryPoint), *process.owner);
  {
    const std::lock_guard guard(delegate.lock);
    delegate.get_extension().on_exit = std::move(on_exit);
    delegate.add_watch(ref, {Watch::Kind::kMonitor, process.get_pid()});
  }
  const Value pid = get_runtime().publish_process(delegate, std::nullopt, RunClass::kWoken);
  const std::lock_guard guard(process.lock);
  process.add_watch(ref, {Watch::Kind::kWatcher, pid});
}

void check_state(bool is_valid) {
  if (!is_valid) throw DecodeError("the state of a migrated process is malformed");
}

void check_slot_count(Value state) {
  check_state(VectorRef::matches(state) && VectorRef(state).get_length() == kStateSlotCount);
}

StateSlots read_slots(const FlatGraph& graph) {
  const Value state = resolve_offset(graph.root, graph.words.data());
  check_slot_count(state);
  StateSlots slots;
  std::ranges::transform(VectorRef(state).get_slots(), slots.begin(),
                         [&](Value slot) { return resolve_offset(slot, graph.words.data()); });
  return slots;
}

Scalars read_scalars(Value bytevector) {
  check_state(BytevectorRef::matches(bytevector));
  return ByteReader(get_bytes(BytevectorRef(bytevector))).read_fixed<Scalars>();
}

std::span<const Value> get_fields(const StateSlots& state, StateSlot slot,
                                  size_t fields_per_entry) {
  const Value vector = state[slot];
  check_state(VectorRef::matches(vector) && VectorRef(vector).get_length() % fields_per_entry == 0);
  return VectorRef(vector).get_slots();
}

std::vector<std::pair<Value, Watch>> read_watches(const StateSlots& state) {
  constexpr size_t kFieldCount = 5;
  auto fields = get_fields(state, kWatches, kFieldCount);
  std::vector<std::pair<Value, Watch>> watches;
  for (; !fields.empty(); fields = fields.subspan(kFieldCount)) {
    const Watch watch{static_cast<Watch::Kind>(fields[1].get_fixnum()), fields[2],
                      static_cast<WatchTag>(fields[3].get_fixnum()),
                      static_cast<WatchTag>(fields[4].get_fixnum())};
    check_state(watch.kind == Watch::Kind::kLink ? fields[0].is_pid() : fields[0].is_ref());
    check_state(watch.kind == Watch::Kind::kNodeMonitor ? is_symbol(watch.peer)
                                                        : watch.peer.is_pid());
    watches.emplace_back(fields[0], watch);
  }
  return watches;
}

std::vector<Loss> read_losses(const StateSlots& state) {
  std::vector<Loss> losses;
  for (auto fields = get_fields(state, kLosses, 2); !fields.empty(); fields = fields.subspan(2)) {
    check_state(fields[0].is_pid() && (is_symbol(fields[1]) || fields[1].is_false()));
    losses.push_back({fields[0], Pinned(fields[1])});
  }
  return losses;
}

std::unique_ptr<Request> read_request(const StateSlots& state, const Scalars& scalars) {
  if (!state[kRequestRef].is_ref()) return nullptr;
  auto request = std::make_unique<Request>();
  request->ref = state[kRequestRef];
  request->mobility = Request::Mobility::kPortable;
  if (state[kRequestTarget].is_pid()) {
    request->target = state[kRequestTarget];
    request->is_tracked = scalars.is_request_tracked;
  }
  if (scalars.request_timeout_ns >= 0)
    request->deadline = Clock::now() + Duration(scalars.request_timeout_ns);
  if (scalars.is_answered) {
    const Value node_name = state[kFailedNode];
    request->answer = Answer{.failure = scalars.answer_failure,
                             .failed_node = is_symbol(node_name) ? node_name : kFalse};
  }
  return request;
}

/// Flow control measures the incoming messages, so each message returns to its part of the mailbox.
void restore_mailbox(Process& process, RestoredState& restored, const Scalars& scalars) {
  Mailbox& mailbox = process.mailbox;
  for (MessagePtr& message : restored.taken_messages) mailbox.push_message(std::move(message));
  mailbox.append_taken(mailbox.detach_incoming());
  process.get_account().charge_memory(process.update_charged_bytes());
  for (MessagePtr& message : restored.incoming_messages) mailbox.push_message(std::move(message));
  process.charge_incoming_bytes(0);
  FlowState& flow = process.get_extension().flow;
  flow.expansion_bytes = scalars.expansion_bytes;
  flow.last_unexamined_bytes = mailbox.get_incoming_bytes() + mailbox.get_taken_bytes();
  flow.last_progress = Clock::now();
}

/// Restores what does not depend on the pid of `process`, which must be locked or unpublished.
void restore_own_state(Process& process, const Scalars& scalars) {
  process.lineage = scalars.lineage;
  process.child_count = scalars.child_count;
  process.get_extension().clock_offset = Instant(Duration(scalars.clock_ns)) - Clock::now();
  process.flags.traps_exits = scalars.traps_exits;
  process.flags.uses_client_files = scalars.uses_client_files;
}

}  // namespace

void snapshot_process(Value pid, std::function<void(const ProcessSnapshot&)> on_snapshot) {
  get_scheduler().run_on_process(pid, [on_snapshot = std::move(on_snapshot)](Machine* machine) {
    if (machine == nullptr) return;
    Worker& worker = Worker::get_current();
    Process& process = worker.get_process();
    if (process.has_exit_callback()) delegate_exit_callback(process);
    std::unique_lock guard(process.lock);
    if (process.flags.migration_phase < MigrationPhase::kPaused) return;
    process.flags.migration_phase = MigrationPhase::kSnapshotted;
    process.drain_send_buffers();
    guard.unlock();

    machine->get_heap().set_allocation_limit(SIZE_MAX);  // The exported state is temporary.
    worker.retry_after_collection([&] { on_snapshot(export_process(*machine, process)); });
    worker.switch_account();
  });
}

void restore_process(Value pid, const OwnerId& owner, RestoredState restored) {
  // Signals need these at once. A worker unpacks the rest in import_snapshot.
  const StateSlots root =
      read_slots((restored.summary ? restored.summary : restored.state)->get_graph());
  const Scalars scalars = read_scalars(root[kScalars]);
  auto watches = read_watches(root);
  const std::vector<MemorySharePtr> payers = decode_paid_watches(restored.paid_watches, watches);
  auto losses = read_losses(root);
  auto request = read_request(root, scalars);
  if (request && request->answer) request->answer->message = std::move(restored.answer);
  const Value result_ref = root[kResultRef];

  Runtime& runtime = get_runtime();
  const OwnerPtr interned_owner = runtime.owners.intern_owner(owner);
  Process& process = runtime.create_process(std::move(restored.state), *interned_owner);
  restore_mailbox(process, restored, scalars);
  for (const auto& [key, watch] : watches) process.add_watch(key, watch);
  process.request = std::move(request);
  restore_own_state(process, scalars);
  process.get_extension().has_had_loss = !losses.empty();
  process.get_extension().losses = std::move(losses);
  if (result_ref.is_ref()) process.get_extension().result_ref = result_ref;
  process.has_interrupt = true;
  process.flags.has_name = true;  // From an earlier stay on this node, possibly.
  process.flags.accepts_direct_delivery = false;
  process.flags.migration_phase = MigrationPhase::kPaused;
  process.flags.is_restored = true;
  process.flags.has_used_transport = true;
  if (scalars.must_exit)
    runtime.request_exit(process, scalars.exit_kind, std::move(restored.exit_reason));
  runtime.publish_process(process, pid, RunClass::kWoken);
}

void import_snapshot(Value state) {
  Worker& worker = Worker::get_current();
  Process& process = worker.get_process();
  Heap& heap = worker.get_heap();
  try {
    worker.get_machine().start(kFalse);  // Leaves a valid stack if the import fails.
    check_slot_count(state);
    const Scalars scalars = read_scalars(load_slot(state, kScalars));
    worker.get_machine().import_state(load_slot(state, kMachineState));
    process.mailbox.set_entries(load_slot(state, kEntries), scalars.examined_bytes);
    import_receipt_ids(heap, load_slot(state, kReceiptIds));
    refuse_excess_watches(worker.get_runtime(), process);
  } catch (const std::exception& error) {
    const UnlimitedAllocation unlimited(heap);
    MessagePtr reason = copy_to_message(heap, make_condition(heap, SchemeError(error.what())));
    const std::lock_guard guard(process.lock);
    worker.get_runtime().request_exit(process, ExitKind::kRaised, std::move(reason));
  }
}

std::string_view find_checkpoint_obstacle() {
  Process& process = Worker::get_current().get_process();
  if (process.fiber.has_tape()) return "is inside `gradient`";
  if (!get_runtime().names.list_names(process.get_pid()).empty()) return "has a registered name";
  const std::lock_guard guard(process.lock);
  if (!process.watches.is_empty()) return "has a link or monitor";
  const Mailbox& mailbox = process.mailbox;
  if (process.has_incoming_messages() || mailbox.has_taken() || !mailbox.get_heap_root().is_null())
    return "has a message that it has not received";
  return {};
}

Value export_checkpoint_state() {
  Worker& worker = Worker::get_current();
  return export_process(worker.get_machine(), worker.get_process()).state;
}

void import_checkpoint_state(Value state) {
  check_slot_count(state);
  const Scalars scalars = read_scalars(load_slot(state, kScalars));
  import_snapshot(state);
  Process& process = Worker::get_current().get_process();
  const std::lock_guard guard(process.lock);
  restore_own_state(process, scalars);
}

}  // namespace alate
