#include "net/socket.h"

#include <fcntl.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <charconv>
#include <filesystem>
#include <system_error>

#include "base/check.h"
#include "net/transport.h"

namespace alate {
namespace {

constexpr size_t kMaxPassedDescriptors = 4;
/// Exponential backoff would otherwise keep a connection silent long after a partition heals.
constexpr int kRetransmissionTimeoutMs = 2500;
constexpr int kExtendedRetransmissionTimeoutMs = 15'000;
/// Data beyond this stays in user space, where the normal lane can overtake the bulk lane.
constexpr int kMaxUnsentBytes = 128 << 10;
/// With the default of 64 KiB, a job's first burst waits for delayed acknowledgements.
constexpr int kInitialReceiveWindowBytes = 1 << 20;
/// The kernel caps it at net.core.rmem_max.
constexpr int kDatagramBufferBytes = 2 << 20;
/// The default of 200 ms is the delay of each lost packet that no other follows. A virtual machine
/// can stop for 10 ms, which should cause no retransmission.
constexpr int kMinRetransmissionDelayUs = 20'000;
/// TCP_RTO_MIN_US, which Linux has since 6.15. It also limits the delay of acknowledgements.
constexpr int kMinRetransmissionDelayOption = 45;
/// On a saturated link, one of many connections would otherwise back off for 20 s.
constexpr int kMaxRetransmissionDelayMs = 2500;
/// TCP_RTO_MAX_MS, likewise.
constexpr int kMaxRetransmissionDelayOption = 44;
constexpr int kKeepAliveIdleSeconds = 60;
/// Every user may select this algorithm. It does not pace, whereas BBR sends a burst at the rate of
/// the connection's earlier, sparse traffic. See journal/job-latency.md.
constexpr std::string_view kCongestionControl = "reno";

/// Returns whether the kernel accepts it.
bool set_option(int socket, int level, int name, int value) {
  return ::setsockopt(socket, level, name, &value, sizeof(value)) == 0;
}

FileDescriptor create_socket(int family, int type = SOCK_STREAM) {
  FileDescriptor socket(::socket(family, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket.is_open()) throw_network_error("cannot create a socket");
  return socket;
}

const sockaddr* get_pointer(const SocketAddress& address) {
  return reinterpret_cast<const sockaddr*>(&address.storage);
}

void bind_and_listen(int socket, const SocketAddress& address, const std::string& name) {
  if (::bind(socket, get_pointer(address), address.size) != 0 || ::listen(socket, SOMAXCONN) != 0) {
    throw_network_error("cannot listen on " + name);
  }
}

/// The IP address in `address`.
ByteView get_host_bytes(const SocketAddress& address) {
  return address.storage.ss_family == AF_INET
             ? view_as_bytes(&reinterpret_cast<const sockaddr_in&>(address.storage).sin_addr)
             : view_as_bytes(&reinterpret_cast<const sockaddr_in6&>(address.storage).sin6_addr);
}

/// `function` is getsockname() or getpeername().
std::optional<SocketAddress> read_address(int socket, decltype(&::getsockname) function) {
  SocketAddress address{.size = sizeof(sockaddr_storage)};
  if (function(socket, reinterpret_cast<sockaddr*>(&address.storage), &address.size) != 0)
    return std::nullopt;
  return address;
}

/// Returns the status of getaddrinfo().
int query_address(const HostPort& address, int flags, SocketAddress& result) {
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  const int status =
      ::getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &entries);
  if (status != 0) return status;
  const addrinfo* selected = entries;
  while (selected != nullptr && selected->ai_family != AF_INET) selected = selected->ai_next;
  if (selected == nullptr) selected = entries;
  std::memcpy(&result.storage, selected->ai_addr, selected->ai_addrlen);
  result.size = selected->ai_addrlen;
  ::freeaddrinfo(entries);
  return 0;
}

/// Names a socket file through a descriptor of its directory, which keeps the name short.
struct UnixAddress {
  explicit UnixAddress(const std::filesystem::path& path)
      : directory(::open(path.parent_path().c_str(), O_PATH | O_CLOEXEC)) {
    if (!directory.is_open()) throw_network_error("cannot open " + path.parent_path().string());
    const std::string name =
        "/proc/self/fd/" + std::to_string(directory.get()) + "/" + path.filename().string();
    auto& unix_address = reinterpret_cast<sockaddr_un&>(address.storage);
    unix_address.sun_family = AF_UNIX;
    name.copy(unix_address.sun_path, sizeof(unix_address.sun_path) - 1);
    address.size = sizeof(unix_address);
  }

  FileDescriptor directory;
  SocketAddress address;
};

}  // namespace

void throw_network_error(const std::string& context) {
  throw NetworkError(context + ": " + std::generic_category().message(errno));
}

bool SocketAddress::covers_host(const SocketAddress& other) const {
  const ByteView host = get_host_bytes(*this);
  return storage.ss_family == other.storage.ss_family &&
         (host == get_host_bytes(other) || host.find_first_not_of('\0') == ByteView::npos);
}

void SocketAddress::clear_port() {
  static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));
  reinterpret_cast<sockaddr_in&>(storage).sin_port = 0;
}

HostPort parse_host_port(const std::string& address) {
  const size_t colon = address.rfind(':');
  HostPort result{.host = address.substr(0, colon)};
  const char* const end = address.data() + address.size();
  if (colon == std::string::npos || colon == 0 ||
      std::from_chars(address.data() + colon + 1, end, result.port).ptr != end ||
      result.port == 0) {
    throw NetworkError("address \"" + address + "\" is not HOST:PORT with a port from 1 to 65535");
  }
  if (result.host.starts_with('[') && result.host.ends_with(']')) {
    result.host = result.host.substr(1, result.host.size() - 2);
  }
  return result;
}

std::string format_host_port(const std::string& host, int port) {
  const bool is_ipv6 = host.find(':') != std::string::npos;
  return (is_ipv6 ? "[" + host + "]" : host) + ":" + std::to_string(port);
}

std::optional<SocketAddress> parse_numeric_address(const HostPort& address) {
  SocketAddress result;
  if (query_address(address, AI_NUMERICHOST, result) != 0) return std::nullopt;
  return result;
}

SocketAddress look_up_address(const HostPort& address) {
  SocketAddress result;
  if (const int status = query_address(address, 0, result); status != 0) {
    throw NetworkError("cannot resolve host " + address.host + ": " + ::gai_strerror(status));
  }
  return result;
}

FileDescriptor listen_tcp(const std::string& address) {
  const SocketAddress socket_address = look_up_address(parse_host_port(address));
  FileDescriptor socket = create_socket(socket_address.storage.ss_family);
  set_option(socket.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  configure_tcp(socket.get());
  bind_and_listen(socket.get(), socket_address, address);
  return socket;
}

FileDescriptor connect_tcp(const SocketAddress& address) {
  FileDescriptor socket = create_socket(address.storage.ss_family);
  // Without this, the ephemeral port could not be bound by a listener that starts later.
  set_option(socket.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  configure_tcp(socket.get());
  if (::connect(socket.get(), get_pointer(address), address.size) != 0 && errno != EINPROGRESS) {
    throw_network_error("connection failed");
  }
  return socket;
}

void configure_tcp(int socket) {
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  ::setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, kCongestionControl.data(),
               kCongestionControl.size());
  // This grows the receive buffer. SO_RCVBUF would be capped at rmem_max, and end autotuning.
  set_option(socket, SOL_SOCKET, SO_RCVLOWAT, kInitialReceiveWindowBytes);
  set_option(socket, SOL_SOCKET, SO_RCVLOWAT, 1);
  set_option(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, kMaxUnsentBytes);
  set_retransmission_timeout(socket, /*is_extended=*/false);
  set_option(socket, IPPROTO_TCP, kMaxRetransmissionDelayOption, kMaxRetransmissionDelayMs);
  // An older kernel gets as many early retransmissions by not backing off on a sparse connection.
  if (!set_option(socket, IPPROTO_TCP, kMinRetransmissionDelayOption, kMinRetransmissionDelayUs))
    set_option(socket, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, kKeepAliveIdleSeconds);
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
}

void set_retransmission_timeout(int socket, bool is_extended) {
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT,
             is_extended ? kExtendedRetransmissionTimeoutMs : kRetransmissionTimeoutMs);
}

bool is_connection_stalled(int socket) {
  constexpr uint32_t kMinSilenceMs = 500;
  tcp_info info{};
  socklen_t size = sizeof(info);
  return ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) == 0 &&
         info.tcpi_retransmits >= 2 && info.tcpi_last_ack_recv > kMinSilenceMs;
}

SocketAddress read_local_address(int socket) {
  if (const auto address = read_address(socket, ::getsockname)) return *address;
  throw_network_error("cannot read the address of a socket");
}

SocketAddress read_peer_address(int socket) {
  if (const auto address = read_address(socket, ::getpeername)) return *address;
  throw_network_error("cannot read the address of a peer");
}

bool is_connected(int socket) {
  if (read_address(socket, ::getpeername)) return true;
  int error = 0;
  socklen_t size = sizeof(error);
  ::getsockopt(socket, SOL_SOCKET, SO_ERROR, &error, &size);
  errno = error;
  if (error != 0) throw_network_error("connection failed");
  return false;
}

FileDescriptor bind_udp(const SocketAddress& address) {
  FileDescriptor socket = create_socket(address.storage.ss_family, SOCK_DGRAM);
  set_option(socket.get(), SOL_SOCKET, SO_RCVBUF, kDatagramBufferBytes);
  if (::bind(socket.get(), get_pointer(address), address.size) != 0)
    throw_network_error("cannot bind a UDP socket");
  return socket;
}

FileDescriptor listen_unix(const std::string& path) {
  FileDescriptor socket = create_socket(AF_UNIX);
  ::fchmod(socket.get(), S_IRUSR | S_IWUSR);  // bind() gives the file this mode.
  ::unlink(path.c_str());
  bind_and_listen(socket.get(), UnixAddress(path).address, path);
  return socket;
}

FileDescriptor connect_unix(const std::string& path) {
  FileDescriptor socket = create_socket(AF_UNIX);
  const UnixAddress target(path);
  if (::connect(socket.get(), get_pointer(target.address), target.address.size) != 0) {
    throw_network_error("cannot connect to " + path);
  }
  return socket;
}

void send_descriptors(int socket, ByteView message, std::span<const int> descriptors) {
  ALATE_CHECK(descriptors.size() <= kMaxPassedDescriptors);
  alignas(cmsghdr) char control[CMSG_SPACE(kMaxPassedDescriptors * sizeof(int))] = {};
  iovec data{const_cast<char*>(message.data()), message.size()};
  msghdr header{.msg_iov = &data, .msg_iovlen = 1};
  if (!descriptors.empty()) {
    header.msg_control = control;
    header.msg_controllen = CMSG_SPACE(descriptors.size_bytes());
    cmsghdr* const rights = CMSG_FIRSTHDR(&header);
    rights->cmsg_len = CMSG_LEN(descriptors.size_bytes());
    rights->cmsg_level = SOL_SOCKET;
    rights->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(rights), descriptors.data(), descriptors.size_bytes());
  }
  if (::sendmsg(socket, &header, MSG_NOSIGNAL) != std::ssize(message)) {
    throw_network_error("cannot send descriptors");
  }
}

std::optional<std::vector<FileDescriptor>> receive_descriptors(int socket,
                                                               std::span<char> message) {
  alignas(cmsghdr) char control[CMSG_SPACE(kMaxPassedDescriptors * sizeof(int))] = {};
  iovec data{message.data(), message.size()};
  msghdr header{
      .msg_iov = &data, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof(control)};
  const ssize_t size = ::recvmsg(socket, &header, MSG_CMSG_CLOEXEC);
  if (size < 0 && errno == EAGAIN) return std::nullopt;
  if (size < 0) throw_network_error("cannot receive descriptors");
  std::vector<FileDescriptor> descriptors;
  if (cmsghdr* const rights = CMSG_FIRSTHDR(&header)) {
    const size_t count = (rights->cmsg_len - CMSG_LEN(0)) / sizeof(int);
    for (const int descriptor : std::span(reinterpret_cast<int*>(CMSG_DATA(rights)), count)) {
      descriptors.emplace_back(descriptor);
    }
  }
  if (size != std::ssize(message)) throw NetworkError("the message with descriptors is truncated");
  return descriptors;
}

size_t raise_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

}  // namespace alate
