#pragma once

#include <sys/socket.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "net/file_descriptor.h"

namespace alate {

// Every socket is non-blocking and close-on-exec. Failures throw NetworkError.

/// Throws NetworkError with `context` and the text of errno.
[[noreturn]] void throw_network_error(const std::string& context);

struct HostPort {
  std::string host;
  uint16_t port = 0;
};

/// Parses HOST:PORT, where an IPv6 host is in brackets.
HostPort parse_host_port(const std::string& address);
std::string format_host_port(const std::string& host, int port);

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = 0;

  /// Whether a socket that is bound to this address also has the IP address of `other`.
  bool covers_host(const SocketAddress& other) const;
  void clear_port();
};

/// Returns nothing if the host is a name. Never blocks.
std::optional<SocketAddress> parse_numeric_address(const HostPort& address);
/// May block on DNS. Prefers IPv4, so that a listener and its peers agree on `localhost`.
SocketAddress look_up_address(const HostPort& address);

FileDescriptor listen_tcp(const std::string& address);
/// Only starts the connection: a failure is reported by the first read or write.
FileDescriptor connect_tcp(const SocketAddress& address);
/// Disables Nagle's algorithm and bounds both the unsent bytes and the retransmission time.
void configure_tcp(int socket);
/// While `is_extended`, a connection survives the delays of a saturated link.
void set_retransmission_timeout(int socket, bool is_extended);

/// Whether the peer has acknowledged neither a segment nor its retransmissions for over 0.5 s.
bool is_connection_stalled(int socket);

/// Both throw unless `socket` is connected.
SocketAddress read_local_address(int socket);
SocketAddress read_peer_address(int socket);
/// Returns whether connect_tcp() has completed. Throws if it has failed.
bool is_connected(int socket);

/// A port of zero selects a free one.
FileDescriptor bind_udp(const SocketAddress& address);

/// Replaces any file at `path`, which may be longer than sockaddr_un allows.
FileDescriptor listen_unix(const std::string& path);
FileDescriptor connect_unix(const std::string& path);

/// Sends all of a short `message`, with copies of `descriptors`, over a new Unix socket.
void send_descriptors(int socket, ByteView message, std::span<const int> descriptors);
/// Fills `message` and returns the attached descriptors, or nothing if no data has arrived.
std::optional<std::vector<FileDescriptor>> receive_descriptors(int socket, std::span<char> message);

/// Raises the soft limit on open files to the hard limit, and returns it.
size_t raise_descriptor_limit();

}  // namespace alate
