// A datagram is the sender's RouterId, followed by whole frames that a DatagramCipher has sealed.

#include "net/datagram_sessions.h"

#include "base/log.h"
#include "net/datagram_cipher.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr size_t kOverhead = sizeof(RouterId) + DatagramCipher::kOverhead;
constexpr size_t kMaxPlaintextSize = DatagramSocket::kMaxDatagramSize - kOverhead;
static_assert(sizeof(RoutedHeader) + kMaxDatagramPayloadSize <= kMaxPlaintextSize);
/// A NAT or a firewall can forget an idle UDP flow after 30 s.
constexpr Duration kKeepAliveInterval = 20s;
/// The first keep-alive can arrive before the hello that opens the acceptor's session.
constexpr Duration kFirstRetryDelay = 20ms;
constexpr Duration kMaxRetryDelay = 2s;
constexpr Duration kActivityCheckInterval = 1s;

}  // namespace

struct DatagramSessions::Session {
  Connection& connection;
  DatagramCipher cipher;
  bool is_dialer;
  bool has_received = false;
  bool is_unflushed = false;
  bool is_active = false;
  bool has_frames_since_check = false;
  DatagramSocket* socket = nullptr;  // Null until an acceptor has received a datagram.
  ByteQueue output;
  SocketAddress destination;
};

DatagramSessions::DatagramSessions(Reactor& reactor, RouterId own_id, FrameHandler on_frame,
                                   ActivityHandler on_activity)
    : reactor_(reactor),
      own_id_(own_id),
      on_frame_(std::move(on_frame)),
      on_activity_(std::move(on_activity)) {
  reactor_.on_flush = [this] { flush_datagrams(); };
  send_periodic_keep_alives();
}

DatagramSessions::~DatagramSessions() { reactor_.on_flush = nullptr; }

DatagramSocket& DatagramSessions::add_socket(const SocketAddress& address) {
  return sockets_.emplace_back(reactor_, address,
                               std::bind_front(&DatagramSessions::handle_datagram, this));
}

void DatagramSessions::listen(const std::string& address) {
  try {
    add_socket(look_up_address(parse_host_port(address)));
  } catch (const NetworkError& error) {
    log_warning("datagrams_unavailable", {{"address", address}, {"reason", error.what()}});
  }
}

DatagramSocket& DatagramSessions::select_socket(SocketAddress local_address) {
  for (DatagramSocket& socket : sockets_) {
    if (socket.get_address().covers_host(local_address)) return socket;
  }
  local_address.clear_port();
  return add_socket(local_address);
}

void DatagramSessions::open_session(RouterId peer, Connection& connection, bool is_dialer) {
  try {
    Stream& stream = connection.get_stream();
    auto session = std::make_unique<Session>(
        Session{connection, DatagramCipher(stream.export_secret(), is_dialer), is_dialer});
    if (is_dialer) {
      session->destination = read_peer_address(stream.get_socket());
      session->socket = &select_socket(read_local_address(stream.get_socket()));
    }
    close_session(peer);
    sessions_[peer] = std::move(session);
    if (is_dialer) repeat_first_keep_alive(peer, kFirstRetryDelay);
  } catch (const NetworkError& error) {
    log_info("datagrams_unavailable", {{"reason", error.what()}});
  }
}

void DatagramSessions::close_session(RouterId peer) {
  const auto entry = sessions_.find(peer);
  if (entry == sessions_.end()) return;
  std::erase(unflushed_sessions_, entry->second.get());
  sessions_.erase(entry);
}

void DatagramSessions::send_frame(RouterId peer, const RoutedFrame& frame) {
  const auto entry = sessions_.find(peer);
  const size_t size = frame.payload.size() + frame.payload_suffix.size();
  if (entry == sessions_.end() || entry->second->socket == nullptr ||
      size > kMaxDatagramPayloadSize)
    return;
  Session& session = *entry->second;
  if (session.output.get_size() + sizeof(RoutedHeader) + size > kMaxPlaintextSize)
    seal_datagram(session);
  append_frame(session.output, frame);
  schedule_datagram(session);
}

void DatagramSessions::schedule_datagram(Session& session) {
  if (!std::exchange(session.is_unflushed, true)) unflushed_sessions_.push_back(&session);
}

void DatagramSessions::seal_datagram(Session& session) const {
  const ByteView plaintext = session.output.get_content();
  UncheckedWriter writer(
      session.socket->add_datagram(session.destination, plaintext.size() + kOverhead));
  writer.write_fixed(own_id_);
  session.cipher.seal_datagram(plaintext, writer.get_cursor());
  session.output.clear();
}

void DatagramSessions::flush_datagrams() {
  if (unflushed_sessions_.empty()) return;
  for (Session* session : unflushed_sessions_) {
    session->is_unflushed = false;
    seal_datagram(*session);
  }
  unflushed_sessions_.clear();
  for (DatagramSocket& socket : sockets_) socket.flush_datagrams();
}

void DatagramSessions::handle_datagram(DatagramSocket& socket, const SocketAddress& source,
                                       ByteView datagram) {
  if (datagram.size() < kOverhead) return;
  ByteReader reader(datagram);
  const auto entry = sessions_.find(reader.read_fixed<RouterId>());
  if (entry == sessions_.end()) return;
  Session& session = *entry->second;
  std::array<char, DatagramSocket::kMaxDatagramSize> plaintext;
  const auto opened = session.cipher.open_datagram(reader.get_remaining(), plaintext.data());
  if (!opened) return;
  if (!std::exchange(session.has_received, true))
    session.connection.get_window().assume_fast_path();
  if (!session.is_dialer && opened->is_newest) {
    session.socket = &socket;
    session.destination = source;
    if (opened->size == 0) schedule_datagram(session);
  }
  if (opened->size == 0) return;
  session.has_frames_since_check = true;
  if (!std::exchange(session.is_active, true)) on_activity_(entry->first, true);
  if (!std::exchange(is_activity_check_scheduled_, true))
    reactor_.start_timer(kActivityCheckInterval, [this] { check_activity(); });
  try {
    ByteView frames(plaintext.data(), opened->size);
    while (const std::optional<RoutedFrame> frame = parse_frame(frames)) on_frame_(*frame);
  } catch (const DecodeError& error) {
    session.connection.close({error.what()});
  }
}

void DatagramSessions::check_activity() {
  is_activity_check_scheduled_ = false;
  for (const auto& [peer, session] : sessions_) {
    if (std::exchange(session->has_frames_since_check, false)) {
      is_activity_check_scheduled_ = true;
    } else if (std::exchange(session->is_active, false)) {
      on_activity_(peer, false);
    }
  }
  if (is_activity_check_scheduled_)
    reactor_.start_timer(kActivityCheckInterval, [this] { check_activity(); });
}

void DatagramSessions::repeat_first_keep_alive(RouterId peer, Duration delay) {
  const auto entry = sessions_.find(peer);
  if (entry == sessions_.end() || !entry->second->is_dialer || entry->second->has_received) return;
  schedule_datagram(*entry->second);
  if (delay > kMaxRetryDelay) return;
  reactor_.start_timer(delay, [=, this] { repeat_first_keep_alive(peer, 2 * delay); });
}

void DatagramSessions::send_periodic_keep_alives() {
  for (const auto& [peer, session] : sessions_) {
    if (session->is_dialer) schedule_datagram(*session);
  }
  reactor_.start_timer(kKeepAliveInterval, [this] { send_periodic_keep_alives(); });
}

}  // namespace alate
