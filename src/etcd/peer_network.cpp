#include "etcd/peer_network.h"

#include "base/log.h"
#include "cluster/wire_format.h"
#include "etcd/etcd_process.h"
#include "etcd/store_json.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRedialInterval = 200ms;
/// A tunnel may arrive before the status of its member's run is durable here.
constexpr Duration kAuthorizationTimeout = 1s;
constexpr Duration kAuthorizationInterval = 5ms;

}  // namespace

PeerNetwork::PeerNetwork(Reactor& reactor, Connector& connector, StoreDirectory directory,
                         LocalMember& member, std::function<void()> on_change)
    : reactor_(reactor),
      connector_(connector),
      directory_(std::move(directory)),
      member_(member),
      on_change_(std::move(on_change)) {}

void PeerNetwork::dial_stream(const StreamConnectionPtr& connection, const std::string& address,
                              StreamKind kind, MemberKey target_key) {
  const StoreIdentity& identity = member_.get_state().identity;
  connection->send_message(encode_fields(kind, identity.cluster_id, identity.store_id, target_key));
  connector_.dial(
      address,
      [this, connection, address](Connection& handshake, const RouterHello&) {
        incompatible_addresses_.erase(address);
        connector_.send_hello(handshake, {.is_catalog_stream = true});
        connection->attach_stream(handshake.release_stream());
      },
      [this, connection, address](const CloseReason& reason) {
        if (reason.is_permanent && incompatible_addresses_.insert(address).second)
          log_warning("connection_rejected", {{"address", address}, {"reason", reason.message}});
        if (reason.is_permanent) member_.forget_former_address(address);
        if (reason.message.ends_with(std::generic_category().message(ECONNREFUSED))) {
          refusing_addresses_.insert(address);
        } else {
          refusing_addresses_.erase(address);
        }
        connection->close();
      });
}

void PeerNetwork::accept_stream(ReleasedStream stream) {
  const auto connection = std::make_shared<StreamConnection>(reactor_);
  connection->attach_stream(std::move(stream));
  connection->receive_messages([this, accepted = connection.get()](ByteView header) {
    accepted->pause_input();
    // The next handler must not be installed while this one is still parsing.
    reactor_.start_timer(Duration::zero(),
                         [this, owner = accepted->shared_from_this(), copy = Bytes(header)] {
                           try {
                             handle_stream_header(owner, copy);
                           } catch (const DecodeError&) {
                             owner->close();
                           }
                         });
  });
}

void PeerNetwork::handle_stream_header(const StreamConnectionPtr& connection, ByteView header) {
  if (connection->is_closed()) return;
  ByteReader reader(header);
  const StreamKind kind = read_enum(reader, StreamKind::kSentinel);
  if (kind == StreamKind::kLink) return add_link(connection, "");
  if (kind == StreamKind::kSentinel) {
    connection->send_message({});
    return connection->receive_messages([](ByteView) {});
  }
  const auto cluster_id = reader.read_fixed<ClusterId>();
  const auto source = reader.read_fixed<StoreId>();
  const auto target_key = reader.read_fixed<MemberKey>();
  const auto connect = [=, this](const StreamConnectionPtr& local) {
    const SupervisorState& state = member_.get_state();
    if (cluster_id != state.identity.cluster_id || target_key != state.member.key)
      return local->close();
    local->connect_to_path(directory_.get_sockets_path() /
                           (kind == StreamKind::kRaftTunnel ? kPeerSocketName : kClientSocketName));
  };
  if (kind == StreamKind::kClientTunnel) return splice_connection(connection, connect);
  splice_when_allowed(connection, source, Clock::now() + kAuthorizationTimeout, connect);
}

void PeerNetwork::splice_connection(const StreamConnectionPtr& connection,
                                    const ConnectFunction& connect) {
  const auto other = std::make_shared<StreamConnection>(reactor_);
  connect(other);
  connection->splice_with(other);
}

void PeerNetwork::splice_when_allowed(const StreamConnectionPtr& connection, StoreId peer,
                                      Instant deadline, const ConnectFunction& connect) {
  if (member_.may_replicate_with(peer)) return splice_connection(connection, connect);
  if (Clock::now() >= deadline || !member_.get_live_peers().contains(peer))
    return connection->close();
  reactor_.start_timer(kAuthorizationInterval,
                       [=, this] { splice_when_allowed(connection, peer, deadline, connect); });
}

void PeerNetwork::connect_to_client_socket(const StreamConnectionPtr& connection,
                                           const SupervisorStatus& member) {
  dial_stream(connection, member.address, StreamKind::kClientTunnel, member.key);
}

void PeerNetwork::listen_for_members(const MemberList& member_list) {
  std::set<std::string> names;
  for (const CatalogMember& target : member_list.members) {
    const std::string name = format_member_socket_name(target);
    names.insert(name);
    if (listeners_.contains(name)) continue;
    FileDescriptor listener = listen_unix(directory_.get_sockets_path() / name);
    listeners_[name] = listener.get();
    const auto connect = [this, target](const StreamConnectionPtr& remote) {
      dial_stream(remote, member_.get_live_peers().at(target.store_id).address,
                  StreamKind::kRaftTunnel, target.key);
    };
    reactor_.add_listener(std::move(listener), [=, this](FileDescriptor socket) {
      const auto local = std::make_shared<StreamConnection>(reactor_);
      local->attach_socket(std::move(socket));
      splice_when_allowed(local, target.store_id, Clock::now() + kAuthorizationTimeout, connect);
    });
  }
  std::erase_if(listeners_, [&](const auto& entry) {
    if (names.contains(entry.first)) return false;
    reactor_.remove_listener(entry.second);
    ::unlink((directory_.get_sockets_path() / entry.first).c_str());
    return true;
  });
}

void PeerNetwork::maintain_links(const std::set<std::string>& addresses) {
  const Instant now = Clock::now();
  std::set<std::string> unlinked_addresses = addresses;
  for (const Link& link : links_) {
    if (now - link.input_time > 2 * kPeerStatusTimeout) link.connection->close();
    unlinked_addresses.erase(link.dialed_address);
  }
  for (const std::string& address : unlinked_addresses) {
    Instant& dial_time = next_dial_times_[address];
    if (now < dial_time) continue;
    dial_time = now + kRedialInterval * (incompatible_addresses_.contains(address) ? 10 : 1);
    const auto connection = std::make_shared<StreamConnection>(reactor_);
    dial_stream(connection, address, StreamKind::kLink, 0);
    add_link(connection, address);
  }
}

void PeerNetwork::add_link(const StreamConnectionPtr& connection,
                           const std::string& dialed_address) {
  const auto link = links_.insert(links_.end(), {connection, dialed_address, Clock::now()});
  connection->send_message(status_message_);
  connection->receive_messages([this, link](ByteView message) {
    const auto status = decode_checked_json<SupervisorStatus>(message);
    link->input_time = Clock::now();
    if (!link->dialed_address.empty()) maintain_sentinel(link->dialed_address, link->store_id == 0);
    link->store_id = status.identity.store_id;
    link->is_spare = status.phase == MemberPhase::kSpare;
    refusing_addresses_.erase(link->dialed_address);
    member_.handle_peer_status(status, link->dialed_address, link->input_time);
    // A voter hears from every store, and `on_change` takes time in proportion to their number.
    if (!link->is_spare) on_change_();
  });
  connection->on_close = [this, link] {
    const StoreId store_id = link->store_id;
    links_.erase(link);
    if (store_id == 0 || std::ranges::count(links_, store_id, &Link::store_id) != 0) return;
    member_.handle_peer_disconnected(store_id);
    on_change_();
  };
}

void PeerNetwork::maintain_sentinel(const std::string& address, bool is_new_link) {
  Sentinel& sentinel = sentinels_[address];
  if (sentinel.connection != nullptr) {
    // After a power loss of the peer, the sentinel of its former supervisor is still open.
    if (!is_new_link && !sentinel.connection->is_closed()) return;
    sentinel.connection->close();
  }
  sentinel = {std::make_shared<StreamConnection>(reactor_)};
  sentinel.connection->receive_messages([&sentinel](ByteView) { sentinel.is_answered = true; });
  dial_stream(sentinel.connection, address, StreamKind::kSentinel, 0);
}

bool PeerNetwork::has_exited(const std::string& address) const {
  const auto sentinel = sentinels_.find(address);
  return refusing_addresses_.contains(address) && sentinel != sentinels_.end() &&
         sentinel->second.is_answered && sentinel->second.connection->was_closed_by_peer();
}

void PeerNetwork::broadcast_status(const SupervisorStatus& status, bool includes_spares) {
  status_message_ = encode_checked_json(status);
  const bool is_spare = status.phase == MemberPhase::kSpare;
  for (const Link& link : links_) {
    if (includes_spares || (!is_spare && !link.is_spare))
      link.connection->send_message(status_message_);
  }
}

}  // namespace alate
