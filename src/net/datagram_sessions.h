#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <list>
#include <memory>
#include <vector>

#include "net/datagram_socket.h"

namespace alate {

/// Carries a router's frames of the datagram lane over UDP, to the routers that it is connected to.
///
/// A session has the keys and the lifetime of a TLS connection. Its dialer sends to the address and
/// port of that connection. Its acceptor sends to the source of the newest authentic datagram, so a
/// dialer may be behind NAT, and sends keep-alives. Nothing depends on a datagram's arrival.
class DatagramSessions {
 public:
  using FrameHandler = std::function<void(const RoutedFrame&)>;
  /// Called when frames start to arrive from `peer`, and 1 to 2 s after the last one.
  using ActivityHandler = std::function<void(RouterId peer, bool is_active)>;

  DatagramSessions(Reactor& reactor, RouterId own_id, FrameHandler on_frame,
                   ActivityHandler on_activity);
  DatagramSessions(const DatagramSessions&) = delete;
  ~DatagramSessions();

  /// Logs a failure, after which the connections to that address have no datagrams.
  void listen(const std::string& address);

  /// `connection` must stay valid until close_session().
  void open_session(RouterId peer, Connection& connection, bool is_dialer);
  void close_session(RouterId peer);

  /// Queues `frame` until the reactor's next flush, or drops it.
  void send_frame(RouterId peer, const RoutedFrame& frame);

 private:
  struct Session;

  /// Returns a socket that can send from the host of `local_address`. Throws NetworkError.
  DatagramSocket& select_socket(SocketAddress local_address);
  DatagramSocket& add_socket(const SocketAddress& address);
  void handle_datagram(DatagramSocket& socket, const SocketAddress& source, ByteView datagram);
  /// The next flush sends the queued frames of `session`, or without any a keep-alive.
  void schedule_datagram(Session& session);
  void seal_datagram(Session& session) const;
  void flush_datagrams();
  void check_activity();
  void repeat_first_keep_alive(RouterId peer, Duration delay);
  void send_periodic_keep_alives();

  Reactor& reactor_;
  const RouterId own_id_;
  const FrameHandler on_frame_;
  const ActivityHandler on_activity_;
  std::list<DatagramSocket> sockets_;
  boost::unordered_flat_map<RouterId, std::unique_ptr<Session>> sessions_;
  std::vector<Session*> unflushed_sessions_;
  bool is_activity_check_scheduled_ = false;
};

}  // namespace alate
