#include "cluster/storage/storage_service.h"

#include "base/format_count.h"
#include "cluster/storage/datasets/dataset_requests.h"
#include "cluster/storage/files/file_requests.h"

namespace alate {
namespace {

constexpr std::chrono::milliseconds kTickInterval{500};

}  // namespace

StorageService::StorageService(Endpoint& endpoint, Membership& membership, RequestService& requests,
                               PayloadRequests& payload_requests, Catalog& catalog, Disk& disk,
                               StorageQuota& quota, StorageHost& host)
    : placement_(endpoint, membership),
      restore_fence_(catalog),
      context_{endpoint, membership, requests, payload_requests, restore_fence_, disk,
               host,     placement_, quota,    catalog} {
  endpoint.register_service(ServiceId::kDatasets, *this);
  placement_.set_catalog_member_source([&host] { return host.get_catalog_members(); });
  requests.register_method<FindMarkerRequest>([this](const auto& request, auto respond) {
    update_leadership();
    leader_ ? leader_->get_index().find_marker(std::string(request.key), respond) : respond();
  });
  requests.register_method<ReportDamagedReplicaRequest>([this](const auto& request, auto respond) {
    update_leadership();
    if (leader_) leader_->get_reconciler().record_damaged_replica(std::string(request.key));
    respond();
  });
  requests.register_method<MoveReplicaRequest>([this](const auto& request, auto respond) {
    if (leader_) leader_->get_reconciler().request_move(std::string(request.key), request.source);
    respond();
  });
  requests.register_method<CountDependentFilesRequest>([this](auto /*request*/, auto respond) {
    update_leadership();
    const bool is_draining = leader_ && ReplicaDrain::is_needed(context_);
    respond(is_draining ? leader_->get_drain().count_dependent_files() : std::nullopt);
  });
  requests.register_method<AssignSubstitutesRequest>([this](auto /*request*/, auto respond) {
    if (leader_) leader_->request_assignment();
    respond();
  });
  requests.register_method<ReassignDatasetsRequest>([this](auto /*request*/, auto respond) {
    // The node must read each record that is assigned at a revision before the start of its watch.
    context_.catalog.commit_transaction(FileIndex::make_barrier(), [=, this](const CatalogResult&) {
      if (leader_) leader_->reassign_datasets(respond.get_requester());
    });
    respond();
  });
}

void StorageService::start_serving() {
  holder_.start_holding(std::bind_front(&DatasetWriter::is_staged, &writer_));
  cluster_quota_.start_following();
  context_.endpoint.start_timer(kTickInterval, [this] { handle_tick(); });
}

void StorageService::discard_caches() {
  locator_.clear_records();
  files_.clear_caches();
}

void StorageService::handle_tick() {
  context_.endpoint.start_timer(kTickInterval, [this] { handle_tick(); });
  if (context_.membership.get_join_state() != JoinState::kJoined) return;
  holder_.handle_tick();
  extra_holders_.handle_tick(kTickInterval);
  history_.load_count([](const std::optional<Failure>&) {});
  files_.get_store_table().update_states();
  server_registry_.update_record();
  update_leadership();
  if (leader_) leader_->handle_tick();
  if (leader_ && leader_->get_index().is_synchronized())
    adoption_registry_.record_adoption(leader_->get_index().has_former_markers());
  context_.host.report_store_usage(get_store_usage());
}

void StorageService::update_leadership() {
  if (context_.host.get_cluster_id() == 0) return;
  if (placement_.find_leader(context_.get_store()) == context_.endpoint.get_node_id()) {
    if (!leader_)
      leader_ = std::make_unique<StoreLeader>(context_.remove_fence(), files_, cluster_quota_,
                                              history_, locator_, holder_);
  } else if (leader_) {
    leader_->get_index().release_entries();
    leader_.reset();
  }
}

void StorageService::handle_frame(NodeId /*source*/, ByteView payload) {
  update_leadership();
  StorageFrames::dispatch(payload, [this](const FileAnnouncementsFrame& frame) {
    for (const auto& [key, record] : frame.announcements) {
      if (leader_) leader_->get_index().add_announced_record(key, record);
    }
  });
}

void StorageService::handle_member_change(const Member& member) {
  placement_.record_member_change(member);
  const bool has_joined = member.id == context_.endpoint.get_node_id() && member.version == 1;
  if (has_joined && context_.host.has_started()) register_store([] {});
  server_registry_.update_record();
  if (!leader_) return;
  leader_->reassign_datasets(member.id);
  // Whoever has started a machine may read the status before the next tick.
  leader_->get_reconciler().handle_tick();
  context_.host.report_store_usage(get_store_usage());
}

void StorageService::register_store(const std::function<void()>& on_done) {
  const bool has_store = context_.host.is_durable() && !context_.membership.get_self().is_ephemeral;
  has_store ? files_.get_store_table().register_store(on_done) : on_done();
}

void StorageService::continue_drain(std::vector<std::string>& remaining) {
  if (context_.membership.get_self().is_ephemeral) return;
  holder_.continue_drain(remaining);
  writer_.continue_drain(remaining);
  // A store has no leader once its last server has been drained and is leaving.
  const NodeId leader = placement_.find_leader(context_.get_store());
  if (leader == kNoNode || !ReplicaDrain::is_needed(context_)) return;
  const uint64_t version = placement_.get_version();
  if (!dependent_file_count_ || dependent_count_version_ != version) {
    remaining.emplace_back("the check of the stored files");
  } else if (*dependent_file_count_ > 0) {
    remaining.push_back(format_count(*dependent_file_count_, "stored file") +
                        " without a verified replica elsewhere");
  }
  if (std::exchange(is_counting_dependent_files_, true)) return;
  context_.requests.send_request(leader, CountDependentFilesRequest(),
                                 [=, this](const auto& reply) {
                                   is_counting_dependent_files_ = false;
                                   dependent_count_version_ = version;
                                   dependent_file_count_ = reply.value_or(std::nullopt);
                                 });
}

std::optional<StoreUsage> StorageService::get_store_usage() const {
  return leader_ ? leader_->get_usage() : std::nullopt;
}

}  // namespace alate
