#include "node/components/migration_component.h"

#include "base/log.h"
#include "cluster/transfer/transfer.h"
#include "codec/wire/deferred_message.h"
#include "codec/wire/wire.h"
#include "node/components/group_component.h"
#include "node/components/name_component.h"
#include "node/components/signal_component.h"
#include "node/components/signal_conversion.h"
#include "node/components/startup_component.h"
#include "node/components/statistics_component.h"
#include "node/components/task_component.h"
#include "node/components/transfer_component.h"
#include "process/accounting/memory_charge.h"
#include "process/migration.h"
#include "process/workers/worker.h"
#include "value/identity.h"

namespace alate {
namespace {

std::optional<Payload> encode_snapshot(const ProcessSnapshot& snapshot, const OwnerId& owner,
                                       ByteView registrations) {
  Payload payload;
  ByteWriter writer(payload.bytes);
  writer.write_bytes(registrations);
  write_owner_id(writer, owner);
  writer.write_varint(Worker::get_current().get_process().get_memory_size());
  writer.write_byte(get_current_owner().may_cause_effects());
  // The encoding is a network buffer. Charging it would stop the processes that a drain is moving.
  const PayerScope payer(kNoPayer);
  try {
    Heap& heap = Worker::get_current().get_heap();
    // A summary that is too large to be inline is omitted, because the state contains it.
    const Payload summary = encode_value(heap, snapshot.summary, kMigrationOptions);
    writer.write_bytes(summary.dependencies.is_empty() ? ByteView(summary.bytes) : ByteView());
    payload.dependencies = encode_value(heap, snapshot.state, payload.bytes, kMigrationOptions);
  } catch (const SchemeError& error) {
    log_warning("snapshot_failed", {{"reason", error.message}});
    return std::nullopt;
  }
  return payload;
}

PauseOutcome convert_to_pause_outcome(PauseStatus status) {
  if (status == PauseStatus::kPaused) return PauseOutcome::kPaused;
  return status == PauseStatus::kNoProcess ? PauseOutcome::kNoProcess
                                           : PauseOutcome::kNotMigratable;
}

}  // namespace

MigrationComponent::MigrationComponent(Node& node)
    : groups_(node.get_component<GroupComponent>()),
      names_(node.get_component<NameComponent>()),
      startup_(node.get_component<StartupComponent>()),
      migration_(node.get_endpoint(), node.get_membership(),
                 node.get_component<SignalComponent>().get_signal_service(),
                 node.get_component<SignalComponent>(), *this) {
  node.get_component<SignalComponent>().set_exit_listener(
      [this](GlobalId pid) { migration_.handle_process_exit(pid); });
  node.get_component<TransferComponent>().get_transfer().add_ready_listener(
      [this](NodeId peer) { migration_.handle_dependencies_ready(peer); });
  node.get_component<StatisticsComponent>().add_statistic(
      "migrations-received", [this] { return migration_.get_arrival_count(); });
}

void MigrationComponent::pause_process(GlobalId pid) {
  alate::pause_process(make_pid(pid), [this, pid](PauseStatus status) {
    const NodeLock lock;
    migration_.handle_pause(pid, convert_to_pause_outcome(status));
  });
}

void MigrationComponent::snapshot_process(GlobalId pid) {
  Bytes registrations;
  ByteWriter writer(registrations);
  writer.write_bytes(names_.encode_names(pid));
  groups_.write_groups(writer, pid);
  const bool is_draining = get_node().get_membership().get_self().is_draining;
  alate::snapshot_process(
      make_pid(pid), [this, pid, registrations, is_draining](const ProcessSnapshot& snapshot) {
        // After an abort the process has a route to withdraw when it exits.
        Worker::get_current().get_process().flags.has_used_transport = true;
        OwnerId owner = snapshot.owner;
        if (is_draining) startup_.mark_eviction(owner);
        std::optional<Payload> payload = encode_snapshot(snapshot, owner, registrations);
        const NodeLock lock;
        std::vector<RoutedSignal> watches;
        for (const Signal& watch : list_watches(make_pid(pid))) {
          watches.push_back(convert_to_routed_signal(watch));
        }
        migration_.handle_snapshot(pid, std::move(payload), std::move(watches));
      });
}

void MigrationComponent::resume_process(GlobalId pid) { alate::resume_process(make_pid(pid)); }

void MigrationComponent::remove_process(GlobalId pid, Route route) {
  groups_.record_departure({pid, route});
  remove_migrated_process(make_pid(pid));
}

std::shared_ptr<void> MigrationComponent::reserve_memory(const Payload& snapshot) {
  constexpr size_t kMaxDecodedBytesPerByte = 16;  // The size at the source includes garbage.
  ByteReader reader(snapshot.bytes);
  reader.read_bytes();
  const OwnerPtr owner = get_scheduler().intern_owner(read_owner_id(reader));
  size_t encoded_size = snapshot.bytes.size();  // A large encoding is in a blob.
  for (const BlobPtr& blob : snapshot.dependencies.blobs)
    encoded_size += blob->get_manifest().get_size();
  const size_t byte_count =
      std::min<size_t>(reader.read_varint(), kMaxDecodedBytesPerByte * encoded_size);
  if (!has_room_for_arrival(owner->get_account().get_share(), byte_count)) return nullptr;
  return std::make_shared<MemoryCharge>(owner->get_account(), byte_count);
}

void MigrationComponent::restore_process(GlobalId pid, const Payload& snapshot) {
  ByteReader reader(snapshot.bytes);
  ByteReader registrations(reader.read_bytes());
  const ByteView names = registrations.read_bytes();
  OwnerId owner_id = read_owner_id(reader);
  if (NameComponent::has_conflict(names, pid)) StartupComponent::mark_name_conflict(owner_id);
  const OwnerPtr owner = get_scheduler().intern_owner(owner_id);
  reader.read_varint();  // For reserve_memory().
  if (reader.read_byte() == 0) {
    get_task_component().add_remote_process(owner, pid);
  } else {
    get_task_component().add_permitted_process(owner);
  }
  const ByteView summary_bytes = reader.read_bytes();
  const MessagePtr summary = summary_bytes.empty() ? nullptr : decode_to_message(summary_bytes, {});
  MessagePtr state = summary ? decode_or_defer(reader.get_remaining(), snapshot.dependencies)
                             : decode_to_message(reader.get_remaining(), snapshot.dependencies);
  const Message& decoded = summary ? *summary : *state;
  alate::restore_process(make_pid(pid), owner->get_id(), decoded, std::move(state));
  groups_.restore_groups(registrations, pid);
  names_.restore_names(names, pid);
}

void MigrationComponent::handle_departed_exit(GlobalId pid) { unregister_names(make_pid(pid)); }

}  // namespace alate
