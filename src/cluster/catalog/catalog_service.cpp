#include "cluster/catalog/catalog_service.h"

#include <set>

#include "cluster/catalog/catalog_frames.h"
#include "cluster/catalog/memory_catalog.h"

namespace alate {
namespace {

constexpr std::chrono::milliseconds kReconnectDelay{10};
constexpr std::chrono::milliseconds kHostChangeDelay{500};
/// Above a healthy peer's Endpoint::get_unconfirmed_duration().
constexpr std::chrono::milliseconds kMaxHostSilence{1500};

}  // namespace

CatalogService::CatalogService(Endpoint& endpoint, Membership& membership)
    : endpoint_(endpoint), membership_(membership) {
  endpoint.register_service(ServiceId::kCatalog, *this);
}

void CatalogService::use_memory() {
  catalog_ = std::make_unique<MemoryCatalog>(endpoint_, state_);
  status_ = {.cluster_id = endpoint_.get_node_id(), .has_quorum = true, .is_settled = true};
}

void CatalogService::use_host(NodeId host) {
  use_link(*this, host);
  status_.has_quorum = status_.is_settled = true;
  select_host_ = [this, host] { return endpoint_.has_exited(host) ? kNoNode : host; };
}

void CatalogService::use_any_server() {
  use_link(*this, 0);
  select_host_ = [this] {
    if (const NodeId server = select_active_server(); server != kNoNode) return server;
    const Member* server = membership_.find_member(membership_.select_random_server());
    return server != nullptr && server->is_permanent_server() ? server->id : kNoNode;
  };
}

RemoteCatalog& CatalogService::use_link(RemoteCatalog::Link& link, ClusterId cluster_id) {
  status_.cluster_id = cluster_id;
  auto catalog = std::make_unique<RemoteCatalog>(
      endpoint_, link, std::bind_front(&CatalogService::set_status, this));
  remote_catalog_ = catalog.get();
  catalog_ = std::move(catalog);
  report_node_phase();
  return *remote_catalog_;
}

void CatalogService::report_node_phase() {
  NodePhase phase = membership_.get_self().is_draining ? NodePhase::kDraining : NodePhase::kActive;
  if (phase == NodePhase::kActive) is_store_drained_ = false;
  if (is_store_drained_) phase = NodePhase::kStoreDrained;
  if (membership_.get_join_state() != JoinState::kJoined) phase = NodePhase::kJoining;
  if (remote_catalog_ != nullptr) remote_catalog_->set_node_phase(phase);
}

void CatalogService::request_connection() {
  if (host_ != kNoNode || !select_host_) return;
  host_ = select_host_();
  if (host_ == kNoNode) return;
  if (const Member* host = membership_.find_member(host_))
    host_selection_indexes_[host->machine] = ++host_selection_count_;
  endpoint_.watch_peer(host_);
  remote_catalog_->handle_connected();
}

NodeId CatalogService::select_active_server() {
  std::vector<NodeId> servers;
  uint64_t min_index = UINT64_MAX;
  for (const Member* server : membership_.list_state_hosts()) {
    const uint64_t index = host_selection_indexes_[server->machine];
    if (index < min_index) servers.clear();
    min_index = std::min(min_index, index);
    if (index == min_index) servers.push_back(server->id);
  }
  return servers.empty() ? kNoNode : servers[endpoint_.generate_random() % servers.size()];
}

/// A draining host is about to stop, which would leave the outcomes of transactions unknown. A host
/// without a quorum may be on the smaller side of a partition. A request to a silent host would
/// time out before that host is reported as down.
void CatalogService::leave_unsuitable_host() {
  if (host_ == kNoNode ||
      (status_.has_quorum && !membership_.is_draining(host_) &&
       endpoint_.get_unconfirmed_duration(host_) <= kMaxHostSilence) ||
      select_active_server() == kNoNode) {
    return;
  }
  remote_catalog_->close_connection();
  endpoint_.unwatch_peer(std::exchange(host_, kNoNode));
  request_connection();
}

void CatalogService::schedule_host_check() {
  if (host_ == kNoNode || membership_.get_self().is_permanent_server() ||
      std::exchange(is_host_change_scheduled_, true))
    return;
  endpoint_.start_timer(kHostChangeDelay, [this] {
    is_host_change_scheduled_ = false;
    if (!status_.has_quorum) membership_.request_refutations();
    leave_unsuitable_host();
    if (remote_catalog_->has_pending_request()) schedule_host_check();
  });
}

void CatalogService::send_message(ByteView message) {
  schedule_host_check();
  endpoint_.send_frame(host_, ServiceId::kCatalog, message);
}

void CatalogService::set_status(const CatalogStatus& status) {
  const ClusterId previous_id = std::exchange(status_, status).cluster_id;
  for (auto& [peer, session] : sessions_) session.report_status(status_);
  const auto own_member = std::ranges::find(status_.members, membership_.get_self().store_id,
                                            &CatalogStatus::Member::store_id);
  if (own_member != status_.members.end()) {
    is_store_drained_ = status_.is_store_drained;
    report_node_phase();
  }
  if (!status.has_quorum) schedule_host_check();
  if (status.cluster_id == previous_id) return;
  for (const auto& listener : cluster_id_listeners_) listener();
}

void CatalogService::handle_frame(NodeId source, ByteView payload) {
  if (source == host_) return remote_catalog_->handle_message(payload);
  if (is_from_session(payload)) {  // The sender is a former host.
    if (remote_catalog_ != nullptr) remote_catalog_->handle_late_message(payload);
    return;
  }
  const auto send_reply = [this, source](ByteView message) {
    endpoint_.send_frame(source, ServiceId::kCatalog, message);
  };
  CatalogSession& session = sessions_.try_emplace(source, *catalog_, send_reply).first->second;
  session.handle_message(payload);
  session.report_status(status_);
}

void CatalogService::handle_epoch_end(NodeId peer) {
  sessions_.erase(peer);
  if (peer != host_) return;
  endpoint_.unwatch_peer(std::exchange(host_, kNoNode));
  remote_catalog_->handle_disconnected();
  endpoint_.start_timer(kReconnectDelay, [this] { request_connection(); });
}

void CatalogService::handle_peer_reachable(NodeId /*peer*/) {
  if (!membership_.get_self().is_permanent_server()) request_connection();
}

void CatalogService::handle_member_change(const Member& /*member*/) {
  const Member& self = membership_.get_self();
  if (!self.is_permanent_server()) request_connection();  // It must notice another cluster id.
  if (membership_.is_draining(host_)) leave_unsuitable_host();
  report_node_phase();
}

void CatalogService::continue_drain(std::vector<std::string>& remaining) {
  if (membership_.get_self().is_ephemeral) return;
  // Of two machines, the former leader is briefly no member before it becomes the learner.
  const bool has_other_member = std::ranges::any_of(status_.members, [this](const auto& member) {
    return member.store_id != membership_.get_self().store_id;
  });
  if (!has_other_member || remote_catalog_ == nullptr || !remote_catalog_->is_connected()) return;
  if (!is_drain_settled()) {
    remaining.emplace_back("catalog leadership, or a replica of the catalog that is not current");
  } else if (is_vote_needed()) {
    remaining.emplace_back(
        "a vote that the catalog needs, because other voters are down or draining");
  }
}

bool CatalogService::is_undrain_pending() const {
  std::set<std::string_view> machines;
  bool is_inactive = false;
  for (const CatalogStatus::Member& member : status_.members) {
    machines.insert(member.machine);
    if (member.store_id == membership_.get_self().store_id) is_inactive = member.is_inactive;
  }
  return is_inactive && machines.size() == 2;
}

bool CatalogService::has_active_server(StoreId store_id) const {
  return std::ranges::any_of(membership_.get_servers(), [store_id](const Member* server) {
    return server->store_id == store_id && !server->is_draining;
  });
}

bool CatalogService::is_vote_needed() const {
  const StoreId own_store = membership_.get_self().store_id;
  const auto self = std::ranges::find(status_.members, own_store, &CatalogStatus::Member::store_id);
  if (self == status_.members.end() || self->role == CatalogStatus::Role::kLearner ||
      has_active_server(own_store)) {
    return false;
  }
  const size_t vote_count = std::ranges::count_if(status_.members, [this](const auto& member) {
    return member.role != CatalogStatus::Role::kLearner && member.is_up &&
           has_active_server(member.store_id);
  });
  return 2 * vote_count <= status_.count_voters();
}

/// A job that is waited for on another draining server can record its result only with a quorum.
bool CatalogService::is_needed_by_remote_job() const {
  const auto awaits_job = [this](const Member* server) {
    return server->drain_backlog == DrainBacklog::kUnrepeatableWork &&
           server->store_id != membership_.get_self().store_id;
  };
  return std::ranges::any_of(membership_.get_servers(), awaits_job) && is_vote_needed();
}

}  // namespace alate
