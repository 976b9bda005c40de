// TCP connections and listeners.

#include <fmt/format.h>
#include <poll.h>

#include <future>

#include "base/background_thread.h"
#include "builtins/ports/port_arguments.h"
#include "builtins/ports/tcp_ports.h"
#include "net/socket.h"
#include "node/components/output_component.h"
#include "process/scheduler.h"
#include "process/workers/worker.h"
#include "value/identity.h"
#include "value/symbol.h"
#include "vm/invoke_builtin.h"

namespace alate {
namespace {

/// One `tcp-connect` or `tcp-listen`, whose answer is a SocketPtr or an error.
struct SocketRequest {
  RequestToken token;
  HostPort address;
  bool is_listener;
  SocketPtr socket;

  std::string get_name() const { return format_host_port(address.host, address.port); }

  void fail(const std::string& message) const {
    token.complete({.error = std::make_exception_ptr(SchemeError(ErrorKind::kFile, message))});
  }
  void fail(int error) const {
    fail(describe_file_error(is_listener ? "listen on" : "connect to", get_name(), error));
  }

  void start() const {
    if (const auto numeric_address = parse_numeric_address(address))
      return open_socket(*numeric_address);
    const auto lookup = std::make_shared<std::packaged_task<SocketAddress()>>(
        [address = address] { return look_up_address(address); });
    const auto finish = bind_to_node([request = *this, target = lookup->get_future().share()] {
      try {
        request.open_socket(target.get());
      } catch (const std::runtime_error& error) {
        request.fail(error.what());
      }
    });
    start_background_thread("alate-lookup", [lookup, finish] {
      (*lookup)();
      finish();
    });
  }

  void open_socket(const SocketAddress& target, int collection_count = 3) const {
    if (!token.is_pending()) return;
    const auto* pointer = reinterpret_cast<const sockaddr*>(&target.storage);
    const int descriptor =
        ::socket(target.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
    if (descriptor < 0) return fail(errno);
    socket->descriptor = FileDescriptor(descriptor);
    if (!is_listener) {
      const bool has_started =
          ::connect(descriptor, pointer, target.size) == 0 || errno == EINPROGRESS;
      return has_started ? finish_connection() : fail(errno);
    }
    const int is_enabled = 1;
    ::setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
    if (::bind(descriptor, pointer, target.size) == 0 && ::listen(descriptor, SOMAXCONN) == 0) {
      token.complete({.data = socket});
    } else if (errno == EADDRINUSE && collection_count > 0 && get_runtime().request_census) {
      // The listener of a process that has crashed stays open until it is collected.
      get_runtime().request_census([request = *this, target, collection_count] {
        request.open_socket(target, collection_count - 1);
      });
    } else {
      fail(errno);
    }
  }

  void finish_connection() const {
    const int descriptor = socket->descriptor.get();
    if (pollfd entry{.fd = descriptor, .events = POLLOUT}; ::poll(&entry, 1, 0) <= 0) {
      if (!token.is_pending()) return;
      return call_when_descriptor_ready(descriptor, Readiness::kWritable, std::chrono::seconds(1),
                                        [request = *this] { request.finish_connection(); });
    }
    int error = 0;
    socklen_t size = sizeof(error);
    ::getsockopt(descriptor, SOL_SOCKET, SO_ERROR, &error, &size);
    if (error != 0) return fail(error);
    token.complete({.data = socket});
  }
};

bool is_binary_mode(std::optional<Value> mode) {
  if (mode && *mode != intern_symbol("binary")) throw_type_error("the symbol binary", *mode);
  return mode.has_value();
}

HostPort check_address(Value host, Value port, int64_t min_port) {
  const auto name = convert_argument<std::string>(host);
  if (name.empty() || name.find('\0') != std::string::npos) throw_type_error("a host", host);
  if (!port.is_fixnum() || port.get_fixnum() < min_port || port.get_fixnum() > UINT16_MAX)
    throw_type_error(fmt::format("a port number in [{}, {}]", min_port, UINT16_MAX), port);
  return {name, static_cast<uint16_t>(port.get_fixnum())};
}

MemoryShare& get_current_share() { return get_current_owner().get_account().get_share(); }

/// Returns null if the caller must suspend.
SocketPtr await_socket(const HostPort& address, bool is_listener) {
  if (!acquire_effect_permission()) return nullptr;
  const auto answer = await_request([&](RequestToken token) {
    if (is_listener) Worker::get_current().get_process().flags.needs_collection = true;
    SocketRequest{token, address, is_listener, reserve_socket(get_current_share())}.start();
  });
  if (!answer) return nullptr;
  if (const NodeId client = get_current_owner().get_id().client;
      client != kNoNode && client != get_local_node_id())
    get_node().get_component<OutputComponent>().announce_file(client);
  return std::any_cast<SocketPtr>(answer->data);
}

Value connect_socket(CallContext& call, Value host, Value port, std::optional<Value> mode) {
  const HostPort address = check_address(host, port, 1);
  const bool is_binary = is_binary_mode(mode);
  const SocketPtr socket = await_socket(address, /*is_listener=*/false);
  if (!socket) return call.suspend();
  return make_connection_ports(call.get_heap(), socket,
                               format_host_port(address.host, address.port), is_binary);
}

Value open_listener(CallContext& call, Value port, std::optional<Value> host,
                    std::optional<Value> mode) {
  if (host && is_symbol(*host) && !mode) std::swap(host, mode);
  const HostPort address =
      check_address(host.value_or(call.get_heap().make_string("127.0.0.1")), port, 0);
  const bool is_binary = is_binary_mode(mode);
  const SocketPtr socket = await_socket(address, /*is_listener=*/true);
  if (!socket) return call.suspend();
  return (new TcpListener(socket, is_binary, get_current_share().shared_from_this()))->get_value();
}

BoundObject& get_listener(Value value) {
  if (has_type(value, ObjectType::kPort)) {
    BoundObject& port = BoundObject::from_value(value);
    if (!port.has_flag(BoundObject::kInput) && !port.has_flag(BoundObject::kOutput)) return port;
  }
  throw_type_error("a listener", value);
}

Value accept_connection(CallContext& call, Value listener, std::optional<Value> mode) {
  return perform_operation(call, get_listener(listener),
                           {OperationKind::kAccept, Value::from_boolean(is_binary_mode(mode))});
}

size_t get_listener_port(Value listener) {
  return parse_host_port(std::string(get_listener(listener).get_name())).port;
}

constexpr Builtin kSocketBuiltins[] = {
    {"(tcp-connect host port [mode])",
     "Connects from this node, and returns an input and an output port. They are textual, unless "
     "`mode` is `binary`.",
     invoke_builtin<connect_socket>},
    {"(tcp-listen port [host mode])",
     "Returns a listener on this node, by default on the loopback address. Port 0 selects a free "
     "one. `close-port` closes it.",
     invoke_builtin<open_listener>},
    {"(tcp-accept listener [mode])",
     "Waits for a connection, and returns an input and an output port. They are binary if this or "
     "the listener's `mode` is `binary`.",
     invoke_builtin<accept_connection>},
    {"(tcp-listener-port listener)", "Returns the number of the port that `listener` has bound.",
     invoke_builtin<get_listener_port>},
};

const BuiltinTopic kTopic("Sockets", kSocketBuiltins);

}  // namespace
}  // namespace alate
