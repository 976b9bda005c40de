#include "node/components/migration_component.h"

#include "base/log.h"
#include "cluster/transfer/transfer.h"
#include "node/components/ephemeral_nodes.h"
#include "node/components/fence_component.h"
#include "node/components/group_component.h"
#include "node/components/name_component.h"
#include "node/components/scope_component.h"
#include "node/components/signal_component.h"
#include "node/components/signal_conversion.h"
#include "node/components/snapshot_payload.h"
#include "node/components/startup_component.h"
#include "node/components/statistics_component.h"
#include "node/components/task_component.h"
#include "node/components/transfer_component.h"
#include "node/proxy/proxy_component.h"
#include "process/accounting/memory_charge.h"
#include "process/file_flush.h"
#include "process/migration.h"
#include "process/workers/worker.h"
#include "value/identity.h"

namespace alate {
namespace {

/// A smaller snapshot never waits for others.
constexpr size_t kMinLimitedSnapshotSize = size_t{16} << 10;
/// The larger snapshots in transit take at most this fraction of --max-memory, or else are one.
constexpr int64_t kSnapshotMemoryDivisor = 8;

std::optional<Payload> try_encode_snapshot(const ProcessSnapshot& snapshot, const OwnerId& owner,
                                           ByteView registrations) {
  // The encoding is a network buffer. Charging it would stop the processes that a drain is moving.
  const PayerScope payer(kNoPayer);
  try {
    return encode_snapshot(snapshot, owner, registrations);
  } catch (const SchemeError& error) {
    log_warning("snapshot_failed", {{"reason", error.message}});
    return std::nullopt;
  }
}

/// Reads the first part of the `registrations` of the snapshot of `reader`.
std::vector<std::string> read_group_names(const SnapshotReader& reader, ByteReader& registrations) {
  std::vector<std::string> names = GroupComponent::read_groups(registrations);
  StartupComponent::add_moved_process_group(reader.get_owner(), names);
  return names;
}

/// `share` pays for the symbols at once, because other processes may arrive before the next census.
RestoredState decode_charged_state(const SnapshotReader& reader, MemoryShare& share) {
  const PayerScope payer(share.get_payer());
  uncharged_shared_bytes = 0;
  RestoredState state = reader.decode_state();
  share.add_retained_bytes(static_cast<int64_t>(uncharged_shared_bytes));
  return state;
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
  get_task_component().record_departure(make_pid(pid));
  Bytes registrations;
  ByteWriter writer(registrations);
  groups_.write_groups(writer, pid);
  writer.write_bytes(names_.encode_names(pid));
  get_node().get_component<ProxyComponent>().get_console_relay().write_backlog_positions(writer,
                                                                                         pid);
  const bool is_draining = get_node().get_membership().get_self().is_draining;
  alate::snapshot_process(make_pid(pid),
                          [this, pid, registrations, is_draining](const ProcessSnapshot& snapshot) {
                            // After an abort the process has a route to withdraw when it exits.
                            Worker::get_current().get_process().flags.has_used_transport = true;
                            const size_t byte_count = snapshot.memory_size + snapshot.overlay_size;
                            if (!admit_snapshot(pid, byte_count)) return;
                            std::optional<Payload> payload;
                            if (admit_encoding(pid, byte_count)) {
                              flush_recent_writes();
                              OwnerId owner = snapshot.owner;
                              if (is_draining) startup_.mark_eviction(owner);
                              payload = try_encode_snapshot(snapshot, owner, registrations);
                            }
                            const NodeLock lock;
                            std::vector<RoutedSignal> watches;
                            for (const Signal& watch : list_watches(make_pid(pid))) {
                              watches.push_back(convert_to_routed_signal(watch));
                            }
                            migration_.handle_snapshot(pid, std::move(payload), std::move(watches));
                          });
}

bool MigrationComponent::admit_snapshot(GlobalId pid, size_t byte_count) {
  if (byte_count < kMinLimitedSnapshotSize) return true;
  const NodeLock lock;
  if (snapshot_sizes_.contains(pid) || try_reserve_snapshot(pid, byte_count)) return true;
  waiting_snapshots_.emplace_back(pid, byte_count);
  return false;
}

bool MigrationComponent::admit_encoding(GlobalId pid, size_t byte_count) {
  const PayerId payer = get_current_owner().get_account().get_share().get_payer();
  const NodeLock lock;
  return migration_.admit_encoding(pid, payer, byte_count);
}

bool MigrationComponent::try_reserve_snapshot(GlobalId pid, size_t byte_count) {
  const size_t limit = get_runtime().owners.get_budget()->max_bytes / kSnapshotMemoryDivisor;
  if (snapshot_byte_count_ != 0 && snapshot_byte_count_ + byte_count > limit) return false;
  snapshot_sizes_[pid] = byte_count;
  snapshot_byte_count_ += byte_count;
  return true;
}

void MigrationComponent::release_snapshot(GlobalId pid) {
  const auto entry = snapshot_sizes_.extract(pid);
  if (entry.empty()) return;
  snapshot_byte_count_ -= entry.mapped();
  for (; !waiting_snapshots_.empty(); waiting_snapshots_.pop_front()) {
    const auto [waiting_pid, byte_count] = waiting_snapshots_.front();
    if (!try_reserve_snapshot(waiting_pid, byte_count)) return;
    snapshot_process(waiting_pid);
  }
}

void MigrationComponent::resume_process(GlobalId pid) {
  release_snapshot(pid);
  alate::resume_process(make_pid(pid));
}

void MigrationComponent::remove_process(GlobalId pid, Route route) {
  release_snapshot(pid);
  get_task_component().record_departure(make_pid(pid), route.node);
  groups_.record_departure({pid, route});
  names_.record_departure(pid);
  get_fence_service().record_process_destination(route.node);
  remove_migrated_process(make_pid(pid));
}

std::shared_ptr<void> MigrationComponent::reserve_memory(const Payload& snapshot) {
  const SnapshotReader reader(snapshot);
  const OwnerPtr owner = get_scheduler().intern_owner(reader.get_owner());
  MemoryShare& share = owner->get_account().get_share();
  const UnpaidObjects objects = reader.find_unpaid_objects();
  const size_t private_bytes = reader.estimate_private_bytes();
  if (!has_room_for_arrival(share, private_bytes + objects.get_byte_count())) return nullptr;
  objects.charge_share(share);
  return std::make_shared<MemoryCharge>(owner->get_account(), private_bytes);
}

void MigrationComponent::reserve_groups(const Payload& snapshot,
                                        std::function<void(std::shared_ptr<void>)> on_done) {
  const SnapshotReader reader(snapshot);
  if (get_node().get_options().is_ephemeral && !may_run_on_ephemeral_node(reader.get_owner()))
    return on_done(nullptr);
  ByteReader registrations(reader.get_registrations());
  groups_.reserve_groups(read_group_names(reader, registrations), std::move(on_done));
}

void MigrationComponent::restore_process(GlobalId pid, const Payload& snapshot) {
  const SnapshotReader reader(snapshot);
  ByteReader registrations(reader.get_registrations());
  const std::vector<std::string> group_names = read_group_names(reader, registrations);
  const ByteView names = registrations.read_bytes();
  OwnerId owner_id = reader.get_owner();
  if (NameComponent::has_conflict(names, pid)) StartupComponent::mark_name_conflict(owner_id);
  const OwnerPtr owner = get_scope_component().intern_remote_owner(owner_id);
  if (!reader.may_cause_effects()) {
    get_task_component().add_remote_process(owner, pid);
  } else {
    get_task_component().add_permitted_process(owner);
  }
  get_task_component().get_job_presence().report_arrival(owner);
  get_node().get_component<SignalComponent>().record_unwatched_process(owner->get_id());
  alate::restore_process(make_pid(pid), owner->get_id(),
                         decode_charged_state(reader, owner->get_account().get_share()));
  get_node().get_component<ProxyComponent>().get_console_relay().restore_backlog_positions(
      registrations, pid);
  groups_.restore_groups(group_names, pid);
  names_.restore_names(names, pid);
}

void MigrationComponent::handle_departed_exit(GlobalId pid) { unregister_names(make_pid(pid)); }

}  // namespace alate
