#include "cluster/catalog/catalog_service.h"

#include "cluster/catalog/memory_catalog.h"

namespace alate {
namespace {

constexpr std::chrono::milliseconds kReconnectDelay{10};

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
  select_host_ = [this] { return membership_.select_random_server(); };
}

RemoteCatalog& CatalogService::use_link(RemoteCatalog::Link& link, ClusterId cluster_id) {
  status_.cluster_id = cluster_id;
  auto catalog = std::make_unique<RemoteCatalog>(
      endpoint_, link, std::bind_front(&CatalogService::set_status, this));
  remote_catalog_ = catalog.get();
  catalog_ = std::move(catalog);
  return *remote_catalog_;
}

void CatalogService::request_connection() {
  if (host_ != kNoNode || !select_host_) return;
  host_ = select_host_();
  if (host_ == kNoNode) return;
  endpoint_.watch_peer(host_);
  remote_catalog_->handle_connected();
}

void CatalogService::send_message(ByteView message) {
  endpoint_.send_frame(host_, ServiceId::kCatalog, message);
}

void CatalogService::set_status(const CatalogStatus& status) {
  const ClusterId previous_id = std::exchange(status_, status).cluster_id;
  for (auto& [peer, session] : sessions_) session.report_status(status_);
  if (status.cluster_id == previous_id) return;
  for (const auto& listener : cluster_id_listeners_) listener();
}

void CatalogService::handle_frame(NodeId source, ByteView payload) {
  if (source == host_) return remote_catalog_->handle_message(payload);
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
  if (membership_.get_self().is_client) request_connection();
}

void CatalogService::handle_member_change(const Member& /*member*/) {
  const Member& self = membership_.get_self();
  if (self.is_client) request_connection();  // A client must notice another cluster id.
  if (remote_catalog_ != nullptr) remote_catalog_->set_draining(self.is_draining);
}

void CatalogService::continue_drain(std::vector<std::string>& remaining) {
  if (status_.members.size() < 2 || !remote_catalog_->is_connected()) return;
  if (!status_.is_draining || !status_.is_settled) remaining.emplace_back("catalog leadership");
}

}  // namespace alate
