#include "cluster/storage/storage_service.h"

namespace alate {
namespace {

constexpr std::chrono::milliseconds kTickInterval{500};

}  // namespace

StorageService::StorageService(Endpoint& endpoint, Membership& membership, RequestService& requests,
                               PayloadRequests& payload_requests, Catalog& catalog, Disk& disk,
                               StorageQuota& quota, StorageHost& host)
    : placement_(endpoint, membership), context_{endpoint, membership, requests, payload_requests,
                                                 catalog,  disk,       host,     placement_,
                                                 quota} {
  endpoint.register_service(ServiceId::kDatasets, *this);
  requests.register_method("file.find_marker", [this](ReplyAddress address, ByteView key) {
    context_.requests.send_reply(
        address, leader_ ? leader_->get_index().encode_marker(std::string(key)) : "");
  });
  requests.register_method("file.damaged", [this](ReplyAddress address, ByteView key) {
    update_leadership();
    if (leader_) leader_->get_reconciler().record_damaged_replica(std::string(key));
    context_.requests.send_reply(address, {});
  });
  requests.register_method(kReassignDatasetsMethod, [this](ReplyAddress address, ByteView) {
    // The node must read each record that is assigned at a revision before the start of its watch.
    context_.catalog.commit_transaction(FileIndex::make_barrier(), [=, this](const CatalogResult&) {
      if (leader_) leader_->reassign_datasets(address.node);
    });
    context_.requests.send_reply(address, {});
  });
}

void StorageService::start_serving() {
  holder_.start_holding(std::bind_front(&DatasetWriter::is_staged, &writer_));
  cluster_quota_.start_following();
  context_.endpoint.start_timer(kTickInterval, [this] { handle_tick(); });
}

void StorageService::discard_caches() {
  locator_.clear_records();
  files_.get_store_table().clear_stores();
}

void StorageService::handle_tick() {
  context_.endpoint.start_timer(kTickInterval, [this] { handle_tick(); });
  if (context_.membership.get_join_state() != JoinState::kJoined) return;
  holder_.handle_tick();
  extra_holders_.handle_tick(kTickInterval);
  update_leadership();
  if (leader_) leader_->handle_tick();
  context_.host.report_store_usage(get_store_usage());
}

void StorageService::update_leadership() {
  if (context_.host.get_cluster_id() == 0) return;
  if (placement_.find_leader(context_.get_store()) == context_.endpoint.get_node_id()) {
    if (!leader_) leader_ = std::make_unique<StoreLeader>(context_, files_, cluster_quota_);
  } else if (leader_) {
    leader_->get_index().release_entries();
    leader_.reset();
  }
}

void StorageService::handle_frame(NodeId /*source*/, ByteView payload) {
  update_leadership();
  for (ByteReader reader(payload); leader_ && !reader.is_at_end();) {
    const std::string key(reader.read_bytes());
    leader_->get_index().add_announced_record(key, FileRecord::read(reader));
  }
}

void StorageService::handle_member_change(const Member& member) {
  placement_.record_member_change(member);
  const bool has_joined = member.id == context_.endpoint.get_node_id() && member.version == 1;
  if (has_joined && context_.host.is_durable()) files_.get_store_table().register_store();
  if (leader_) leader_->reassign_datasets(member.id);
}

std::optional<StoreUsage> StorageService::get_store_usage() const {
  return leader_ ? leader_->get_usage() : std::nullopt;
}

}  // namespace alate
