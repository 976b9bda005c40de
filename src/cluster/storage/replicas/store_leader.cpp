#include "cluster/storage/replicas/store_leader.h"

#include <algorithm>
#include <utility>

#include "cluster/storage/datasets/dataset_holder.h"
#include "cluster/storage/datasets/dataset_requests.h"

namespace alate {
namespace {

constexpr size_t kAssignmentBatchBytes = 32 << 10;
constexpr std::chrono::seconds kMeasurementInterval{5};
constexpr std::chrono::milliseconds kAccountingDelay{50};

}  // namespace

StoreLeader::StoreLeader(const StorageContext& context, FileStore& files,
                         const ClusterQuota& cluster_quota, const CatalogHistory& history,
                         DatasetLocator& locator, DatasetHolder& holder)
    : context_(context),
      stores_(files.get_store_table()),
      cluster_quota_(cluster_quota),
      locator_(locator),
      holder_(holder),
      index_(context, history, files.get_verifier()),
      reconciler_(context, files, index_),
      remover_(context, index_, files.get_verifier(),
               std::bind_front(&ReplicaReconciler::restore_from_unlisted_replica, &reconciler_)),
      collector_(context, index_, remover_,
                 std::bind_front(&ReplicaReconciler::record_damaged_replica, &reconciler_)),
      drain_(context, index_, files),
      scrubber_(context, index_,
                std::bind_front(&ReplicaReconciler::record_damaged_replica, &reconciler_)),
      rebalancer_(context, index_, stores_, reconciler_),
      assignment_scan_(context.endpoint, index_.get_entries(),
                       std::bind_front(&StoreLeader::assign_dataset, this),
                       [this] { finish_assignment(); }) {
  // A user can fill a small disk between two ticks.
  index_.add_listener([this](const std::string&, const FileRecord*, const FileRecord*) {
    if (!accounting_ || std::exchange(is_accounting_scheduled_, true)) return;
    context_.endpoint.start_timer(kAccountingDelay, guard_.wrap([this] {
      is_accounting_scheduled_ = false;
      stores_.update_states();
      if (accounting_) accounting_->handle_tick();
    }));
  });
}

void StoreLeader::handle_tick() {
  stores_.refresh_stores([](const std::optional<CatalogFailure>&) {});
  stores_.publish_losses();
  index_.handle_tick();
  reconciler_.handle_tick();
  collector_.handle_tick();
  rebalancer_.handle_tick();
  measure_free_space();

  const Placement::StoreMap& stores = context_.placement.get_stores();
  if (stores.begin()->first != context_.get_store()) {
    accounting_.reset();
    retirement_resumer_.reset();
  } else {
    if (!accounting_) accounting_.emplace(context_, index_, stores_, cluster_quota_);
    accounting_->handle_tick();
    if (!retirement_resumer_) retirement_resumer_.emplace(context_, locator_, holder_);
    retirement_resumer_->handle_tick();
  }

  const uint64_t version = context_.placement.get_version();
  if (!index_.is_synchronized()) {
    // The watches of the other nodes may have a gap as well.
    assigned_version_.reset();
    informed_nodes_.clear();
  } else if (std::exchange(assigned_version_, version) != version) {
    assignment_scan_.request_scan();
  }
}

void StoreLeader::reassign_datasets(NodeId node) {
  informed_nodes_.erase(node);
  assigned_version_.reset();
}

std::optional<StoreUsage> StoreLeader::get_usage() const {
  if (!reconciler_.has_scanned()) return std::nullopt;
  // The catalog counts as a file, because a backup needs its names and inline values.
  const bool is_catalog_under_replicated = std::ranges::any_of(
      context_.host.get_catalog_members(), &CatalogStatus::Member::has_stalled_replica);
  return StoreUsage{collector_.get_used_bytes(), free_bytes_, index_.get_entries().size(),
                    reconciler_.get_under_replicated_count() + is_catalog_under_replicated,
                    stores_.get_state(context_.get_store()) == StoreState::kDecommissioned};
}

void StoreLeader::measure_free_space() {
  if (!context_.host.is_durable() || context_.endpoint.get_now() < next_measurement_time_) return;
  next_measurement_time_ = Instant::max();
  // No file is ever in this directory.
  context_.disk.list_files("none", guard_.wrap([this](const DiskResult& result) {
    // The record also counts this machine in every write's majority, so it does not wait for the
    // used bytes to be known.
    const bool is_usage_known = index_.is_synchronized();
    next_measurement_time_ = is_usage_known && context_.host.has_started()
                                 ? context_.endpoint.get_now() + kMeasurementInterval
                                 : Instant();
    free_bytes_ = result.failure ? 0 : result.free_bytes;
    if (!context_.host.has_started()) return;
    stores_.publish_capacity(reconciler_.is_disk_failing() ? 0 : free_bytes_,
                             is_usage_known ? free_bytes_ + collector_.get_used_bytes()
                                            : StoreTable::Store().total_bytes);
  }));
}

void StoreLeader::assign_dataset(const std::string& key) {
  const DatasetRecordPtr record = DatasetRecord::decode_file(key, index_.find_record(key).value());
  if (!record) return;
  for (const NodeId node : context_.placement.compute_holders(*record)) {
    const Member& member = *context_.membership.find_member(node);
    if (get_member_store(member) != context_.get_store() ||
        (informed_nodes_.contains(node) &&
         std::ranges::count(record->metadata.holder_names, member.name) > 0)) {
      continue;
    }
    Bytes& batch = unsent_assignments_[node];
    if (batch.empty()) batch = encode_frame(AssignDatasetsRequest{index_.get_revision()});
    batch += encode_frame(record);
    if (batch.size() >= kAssignmentBatchBytes) send_assignments(node);
  }
}

void StoreLeader::send_assignments(NodeId node) {
  context_.requests.send_request(node, AssignDatasetsRequest::kMethod,
                                 unsent_assignments_.extract(node).mapped(),
                                 guard_.wrap([this, node](std::optional<ByteView> reply) {
                                   if (!reply) reassign_datasets(node);
                                 }));
}

void StoreLeader::finish_assignment() {
  while (!unsent_assignments_.empty()) send_assignments(unsent_assignments_.begin()->first);
  if (assigned_version_ != context_.placement.get_version()) return;
  for (const Placement::Server& server :
       context_.placement.get_stores().at(context_.get_store()).available_servers) {
    informed_nodes_.insert(server.id);
  }
}

}  // namespace alate
