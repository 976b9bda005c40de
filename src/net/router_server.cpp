#include "net/router_server.h"

#include "base/log.h"
#include "net/attached_transport.h"
#include "net/node_id.h"

namespace alate {
namespace {

constexpr size_t kMaxEarlyBytes = size_t{1} << 20;
/// A spin must outlast a round trip through blocked processes, or none of them starts to spin. It
/// can occupy a core, so a small machine spins less.
constexpr Duration kMaxSpinTime = std::chrono::microseconds(400);
constexpr Duration kSpinTimePerCore = std::chrono::microseconds(25);
/// After failed spins, up to this many idle periods start without one.
constexpr int kMaxSpinBackoff = 63;

std::unique_ptr<Stream> create_node_stream(FileDescriptor socket,
                                           std::vector<FileDescriptor> descriptors) {
  if (descriptors.empty()) return std::make_unique<Stream>(std::move(socket));
  RingStream::Resources resources;
  if (descriptors.size() != resources.size()) throw NetworkError("wrong number of descriptors");
  std::ranges::move(descriptors, resources.begin());
  return std::make_unique<RingStream>(std::move(socket), std::move(resources),
                                      RingStream::kAcceptor);
}

}  // namespace

RouterServer::RouterServer(const RouterServerOptions& options)
    : router_(reactor_, *this, options.router),
      id_(options.router.id),
      spin_time_(std::min<Duration>(kMaxSpinTime, options.core_count * kSpinTimePerCore)),
      batch_policy_(options.max_batch_interval, options.core_count),
      slots_(options.slot_count) {
  reactor_.add_listener(listen_unix(options.socket_path),
                        std::bind_front(&RouterServer::accept_socket, this));
}

void RouterServer::run() {
  while (!is_stopped_) {
    const Duration interval = batch_policy_.select_interval(Clock::now());
    if (interval > Duration::zero()) {
      forward_batch(interval);
    } else if (!spin_for_frames()) {
      forward_frames(Duration::max());
    }
  }
}

void RouterServer::forward_last_frames() {
  // It gives peers time to read those frames before their connections close.
  constexpr Duration kLingerTime = std::chrono::milliseconds(20);
  forward_frames(Duration::zero());
  // Later frames get no answer, so one server is told of each exit, and gossips it.
  for (const Slot& slot : slots_) {
    if (slot.connection != nullptr || slot.last_remote_server == kNoNode) continue;
    router_.handle_local_frame({.kind = RoutedKind::kNodeExit,
                                .source = slot.node,
                                .destination = slot.last_remote_server});
  }
  for (const Instant deadline = Clock::now() + kLingerTime; Clock::now() < deadline;)
    forward_frames(deadline - Clock::now());
}

bool RouterServer::forward_frames(Duration timeout, Urgency urgency) {
  reactor_.wait_for_events(reactor_.prepare_wait(timeout, urgency));
  const bool had_events = reactor_.dispatch_events();
  const auto is_urgent = [](const Connection& connection) {
    return connection.has_urgent_output();
  };
  reactor_.flush_connections(urgency == Urgency::kUrgent ? +is_urgent : nullptr);
  return had_events;
}

bool RouterServer::spin_for_frames() {
  reactor_.flush_connections();  // A batch leaves some frames queued.
  if (skipped_spin_count_++ < spin_backoff_) return false;
  skipped_spin_count_ = 0;
  for (const Instant deadline = Clock::now() + spin_time_; Clock::now() < deadline;) {
    if (!forward_frames(Duration::zero())) continue;
    spin_backoff_ = 0;
    return true;
  }
  spin_backoff_ = std::min(2 * spin_backoff_ + 1, kMaxSpinBackoff);
  return false;
}

// Delivering first and transmitting a little later lets most replies leave in the same interval.
// Only urgent frames notify the router, so the nodes' other writes cost no system call.
void RouterServer::forward_batch(Duration interval) {
  const Instant start_time = Clock::now();
  const Instant next_batch_deadline = start_time + interval * 3 / 2;
  for (const Slot& slot : slots_) {
    if (slot.connection == nullptr || !slot.connection->has_unsent_output()) continue;
    slot.connection->send_frame(
        {.kind = RoutedKind::kNextBatch,
         .source = static_cast<uint64_t>(next_batch_deadline.time_since_epoch().count())});
  }
  reactor_.flush_connections([](const Connection& connection) {
    return connection.is_attached_node || connection.has_urgent_output();
  });
  forward_urgent_frames(start_time + interval * 3 / 10);
  reactor_.flush_connections(
      [](const Connection& connection) { return !connection.is_attached_node; });
  forward_urgent_frames(start_time + interval);
}

void RouterServer::forward_urgent_frames(Instant deadline) {
  do {
    forward_frames(deadline - Clock::now(), Urgency::kUrgent);
  } while (Clock::now() < deadline);
}

void RouterServer::stop() {
  is_stopped_ = true;
  reactor_.interrupt_wait();
}

bool RouterServer::has_attached_nodes() const {
  return std::ranges::any_of(slots_, [](const Slot& slot) { return slot.connection != nullptr; });
}

void RouterServer::deliver_frame(const RoutedFrame& frame) {
  if (frame.destination == kNoNode) {
    for (const Slot& slot : slots_) {
      if (slot.connection != nullptr) slot.connection->send_frame(frame);
    }
    return;
  }
  const size_t slot_index = get_router_slot(frame.destination);
  if (slot_index >= slots_.size()) return;
  Slot& slot = slots_[slot_index];
  if (frame.destination == slot.node && slot.connection != nullptr) {
    batch_policy_.record_frame(frame.source, frame.destination);
    if (frame.kind == RoutedKind::kData && !is_client_id(frame.source) &&
        get_router_id(frame.source) != id_)
      slot.last_remote_server = frame.source;
    slot.connection->send_frame(frame);
  } else if (slot.node == kNoNode) {
    if (slot.early_frames.get_size() < kMaxEarlyBytes) append_frame(slot.early_frames, frame);
  } else if (frame.destination <= slot.node && frame.kind == RoutedKind::kData) {
    router_.handle_local_frame(
        {.kind = RoutedKind::kNodeExit, .source = frame.destination, .destination = frame.source});
  }
}

NodeId RouterServer::select_server(size_t address_index) const {
  for (size_t offset = 0; offset < slots_.size(); ++offset) {
    const Slot& slot = slots_[(address_index + offset) % slots_.size()];
    if (slot.connection != nullptr && !is_client_id(slot.node)) return slot.node;
  }
  return kNoNode;
}

void RouterServer::accept_socket(FileDescriptor socket) {
  const int descriptor = socket.get();
  attaching_sockets_.emplace(descriptor, std::move(socket));
  reactor_.watch_descriptor(descriptor, EPOLLIN, [=, this] { read_attach_request(descriptor); });
}

void RouterServer::read_attach_request(int descriptor) {
  FileDescriptor socket = std::move(attaching_sockets_.extract(descriptor).mapped());
  reactor_.unwatch_descriptor(descriptor);
  try {
    AttachRequest request;
    auto descriptors =
        receive_descriptors(descriptor, {reinterpret_cast<char*>(&request), sizeof(request)});
    if (!descriptors) return accept_socket(std::move(socket));
    if (request.wire_version != kWireVersion) throw NetworkError("the wire version differs");
    if (get_router_id(request.node) != id_ || get_router_slot(request.node) >= slots_.size()) {
      throw NetworkError("the node belongs to another router");
    }
    attach_node(request.node, create_node_stream(std::move(socket), std::move(*descriptors)));
  } catch (const NetworkError& error) {
    log_warning("attach_rejected", {{"reason", error.what()}});
  }
}

void RouterServer::attach_node(NodeId node, std::unique_ptr<Stream> stream) {
  Slot& slot = slots_[get_router_slot(node)];
  if (slot.connection != nullptr) slot.connection->close({"the node was restarted"});
  Connection& connection = reactor_.add_connection(std::move(stream));
  connection.is_attached_node = true;
  connection.on_frame = [this](const RoutedFrame& frame) {
    if (frame.kind == RoutedKind::kData)
      batch_policy_.record_frame(frame.source, frame.destination);
    router_.handle_local_frame(frame);
  };
  connection.on_close = [&slot, &connection](const CloseReason&) {
    if (slot.connection == &connection) slot.connection = nullptr;
  };
  ByteQueue early_frames = std::exchange(slot, {node, &connection}).early_frames;
  consume_frames(early_frames, [this](const RoutedFrame& frame) { deliver_frame(frame); });
}

}  // namespace alate
