#include "etcd/catalog_gateway.h"

#include "base/log.h"
#include "base/mix_bits.h"
#include "etcd/etcd_process.h"

namespace alate {
namespace {

/// A node that does not read its results is disconnected at this backlog.
constexpr size_t kMaxUnsentBytes = 2 * CatalogSession::kMaxWatchBacklogBytes;

}  // namespace

CatalogGateway::CatalogGateway(Reactor& reactor, StoreDirectory directory,
                               const LocalMember& member, PeerNetwork& peers)
    : reactor_(reactor),
      directory_(std::move(directory)),
      member_(member),
      peers_(peers),
      store_id_(member.get_state().identity.store_id),
      catalog_(reactor, std::bind_front(&CatalogGateway::connect_to_voter, this), store_id_,
               generate_random_id()),
      second_disk_catalog_(reactor, catalog_,
                           std::bind_front(&CatalogGateway::connect_to_store, this)) {
  reactor.add_listener(listen_unix(directory_.get_gateway_socket_path()),
                       std::bind_front(&CatalogGateway::accept_node, this));
}

void CatalogGateway::accept_node(FileDescriptor socket) {
  const auto connection = std::make_shared<StreamConnection>(reactor_);
  connection->attach_socket(std::move(socket));
  const auto send_message = [connection](ByteView message) {
    if (connection->get_unsent_size() > kMaxUnsentBytes) return connection->close();
    connection->send_message(message);
  };
  const auto session = sessions_.emplace(sessions_.end(), second_disk_catalog_, send_message,
                                         [connection] { return connection->get_unsent_size(); });
  connection->receive_messages([session](ByteView message) { session->handle_message(message); });
  CatalogStatus first_status = status_;
  for (const CatalogSession& other : sessions_) {
    if (other.get_store_usage()) first_status.usage = other.get_store_usage();
  }
  session->report_status(first_status);
  connection->on_close = [this, session] {
    if (session->is_peer_active()) has_active_node_ = is_drained_ = may_inherit_drain_ = false;
    sessions_.erase(session);
  };
}

NodePhase CatalogGateway::update_node_phase() {
  if (std::ranges::any_of(sessions_, &CatalogSession::is_peer_active)) {
    node_phase_ = NodePhase::kActive;
    drain_revision_.reset();
    has_active_node_ = true;
    is_drained_ = may_inherit_drain_ = false;
  } else if (std::ranges::any_of(sessions_, &CatalogSession::is_peer_draining)) {
    node_phase_ = NodePhase::kDraining;
    is_drained_ |= std::exchange(has_active_node_, false);
    if (may_inherit_drain_)
      is_drained_ |= std::ranges::any_of(sessions_, &CatalogSession::has_reported_store_drain);
  }
  return node_phase_;
}

bool CatalogGateway::covers_drain_start(Revision revision) {
  if (drain_revision_ == nullptr) {
    drain_revision_ = std::make_shared<Revision>(UINT64_MAX);
    catalog_.get_entry("probe", [this, target = drain_revision_](const CatalogResult& result) {
      if (result.failure) return drain_revision_.reset();
      *target = result.revision;
    });
  }
  return revision >= *drain_revision_;
}

void CatalogGateway::select_voter(const SupervisorStatus& own_status) {
  const auto compute_rank = [&](const SupervisorStatus* status) {
    return std::tuple(status->health.is_serving, status->key != corrupt_voter_key_,
                      status->health.is_serving && status == &own_status, status->key == voter_.key,
                      mix_bits(status->key ^ store_id_));
  };
  const SupervisorStatus* best = nullptr;
  std::set<std::string> full_disk_machines;
  const auto consider_store = [&](const SupervisorStatus& status) {
    if (status.is_disk_full) full_disk_machines.insert(status.machine);
    // An overloaded voter may fail its health check and still answer requests.
    const bool is_current = status.key == voter_.key && status.phase == MemberPhase::kRunning;
    if (!status.health.is_serving && !is_current) return;
    if (best == nullptr || compute_rank(best) < compute_rank(&status)) best = &status;
  };
  consider_store(own_status);
  for (const auto& [store_id, status] : member_.get_live_peers()) consider_store(status);

  SupervisorStatus selected = best != nullptr ? *best : SupervisorStatus{};
  if (selected.key == voter_.key)
    selected.health.term = std::max(selected.health.term, voter_.health.term);
  if (selected.key != voter_.key || selected.health.term != voter_.health.term)
    catalog_.restart_attempts();
  voter_ = std::move(selected);
  catalog_.set_quorum(has_quorum());
  catalog_.set_full_disk_machines(std::move(full_disk_machines));
  catalog_.set_space_left(voter_.health.is_full ? SpaceLeft::kNone
                          : voter_.health.database_bytes >= kMaxCatalogBytes
                              ? SpaceLeft::kForDeletions
                              : SpaceLeft::kForAll);
}

void CatalogGateway::connect_to_voter(const StreamConnectionPtr& connection) {
  if (voter_.identity.store_id == 0) return connection->close();
  if (voter_.identity.store_id != store_id_)
    return peers_.connect_to_client_socket(connection, voter_);
  connection->connect_to_path(directory_.get_sockets_path() / kClientSocketName);
}

void CatalogGateway::connect_to_store(StoreId store_id, const StreamConnectionPtr& connection) {
  if (store_id == store_id_)
    return connection->connect_to_path(directory_.get_sockets_path() / kClientSocketName);
  const auto peer = member_.get_live_peers().find(store_id);
  if (peer == member_.get_live_peers().end()) return connection->close();
  peers_.connect_to_client_socket(connection, peer->second);
}

bool CatalogGateway::handle_tick() {
  catalog_.handle_tick();
  if (!catalog_.take_corruption_flag() ||
      std::exchange(corrupt_voter_key_, voter_.key) == voter_.key)
    return false;
  log_error("catalog_record_corrupt", {{"machine", voter_.machine}});
  return voter_.identity.store_id == store_id_;
}

void CatalogGateway::report_status(const SupervisorStatus& own_status, bool is_settled,
                                   bool is_superseded) {
  using Role = CatalogStatus::Role;
  CatalogStatus status{.cluster_id = own_status.identity.cluster_id,
                       .has_quorum = has_quorum(),
                       .is_settled = is_settled,
                       .is_superseded = is_superseded,
                       .is_store_drained = is_drained_,
                       .database_bytes = voter_.health.database_bytes};
  const std::map<StoreId, SupervisorStatus>& peers = member_.get_live_peers();
  if (has_quorum()) {
    is_recorded_as_inactive_ = std::ranges::any_of(peers, [this](const auto& peer) {
      const auto record = peer.second.records.find(store_id_);
      return record != peer.second.records.end() && record->second.is_inactive;
    });
  }
  const std::set<StoreId> awaited_stores = member_.list_awaited_stores();
  const bool is_member = own_status.member_list.find_member(own_status.key) != nullptr;
  // A store gets its list from a leader, so a new one has none while the members wait.
  const MemberList* member_list = &own_status.member_list;
  for (const auto& [store_id, peer] : peers) {
    if (!is_member && !awaited_stores.empty() &&
        std::tie(peer.member_list.term, peer.member_list.log_index) >
            std::tie(member_list->term, member_list->log_index))
      member_list = &peer.member_list;
  }
  std::vector<CatalogMember> members = member_list->list_required_members();
  for (const StoreId store_id : awaited_stores) {  // A peer may have a newer list.
    if (std::ranges::count(members, store_id, &CatalogMember::store_id) == 0)
      members.push_back({.store_id = store_id, .is_learner = true});
  }
  for (const CatalogMember& member : members) {
    CatalogStatus::Member& entry = status.members.emplace_back();
    entry.store_id = member.store_id;
    entry.role = member.is_learner ? Role::kLearner : Role::kVoter;
    entry.is_awaited = awaited_stores.contains(member.store_id);
    if (entry.is_awaited) entry.machine = member_.find_awaited_address(member.store_id);
    if (own_status.records.contains(member.store_id)) {
      const PeerRecord& record = own_status.records.at(member.store_id);
      entry.machine = record.machine;
      entry.is_inactive = record.is_inactive;
      if (is_member && peers_.has_exited(record.address))
        entry.contact = CatalogStatus::Contact::kExited;
    }
    if (member.store_id != store_id_ && !peers.contains(member.store_id)) continue;
    const SupervisorStatus& store =
        member.store_id == store_id_ ? own_status : peers.at(member.store_id);
    entry.machine = store.machine;
    entry.contact = CatalogStatus::Contact::kLive;
    entry.is_inactive =
        store.is_inactive || (member.store_id == store_id_ && is_recorded_as_inactive_);
    // Without a quorum no member serves, so a hung one cannot be told from the others.
    entry.is_up =
        store.key == member.key &&
        (has_quorum()
             ? store.health.is_serving || (member.is_learner && store.health.is_ready)
             : store.phase == MemberPhase::kRunning || store.phase == MemberPhase::kWaiting);
    if (entry.is_up && store.health.is_leader) entry.role = Role::kLeader;
  }
  status_ = std::move(status);
  second_disk_catalog_.handle_status(status_);
  catalog_.set_restart_notice(describe_awaited_members(status_));
  for (CatalogSession& session : sessions_) session.report_status(status_);
}

}  // namespace alate
