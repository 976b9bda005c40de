#include "net/attached_transport.h"

#include "base/log.h"
#include "net/reactor_transport.h"
#include "net/socket.h"

namespace alate {
namespace {

constexpr Duration kMinReattachDelay = std::chrono::milliseconds(5);
constexpr Duration kMaxReattachDelay = std::chrono::seconds(1);
constexpr Duration kProgressCheckInterval = std::chrono::milliseconds(250);
constexpr Duration kIdleProbeInterval = std::chrono::seconds(1);

/// About `interval`, ending at a multiple of it. Heartbeats are sent at such times too, so the
/// timer adds no wake-up.
Duration compute_aligned_delay(Duration interval) {
  return interval * 3 / 2 - (Clock::now().time_since_epoch() + interval / 2) % interval;
}

class AttachedTransport final : public ReactorTransport {
 public:
  explicit AttachedTransport(const AttachedTransportOptions& options)
      : ReactorTransport(options.node_id, options.advertised_address), options_(options) {
    attach_to_router();
    if (!options.uses_socket_for_frames) {
      probe_router_if_idle(0);
    } else if (options.on_router_stalled) {
      check_socket_progress(Duration::zero());
    }
  }
  ~AttachedTransport() override {
    options_.on_router_missing = nullptr;
    drain_output();
  }

 private:
  void send_to_router(const RoutedFrame& frame) override {
    if (frame.kind == RoutedKind::kSetAddress &&
        !addresses_.try_emplace(get_router_id(frame.destination), frame.payload).second) {
      return;
    }
    if (connection_ == nullptr) return;
    connection_->send_frame(frame);
    if (!is_progress_check_scheduled_) schedule_progress_check(Duration::zero());
  }

  std::unique_ptr<Stream> open_stream() const {
    FileDescriptor socket = connect_unix(options_.router_socket_path);
    Bytes request;
    ByteWriter(request).write_fixed(AttachRequest{kWireVersion, get_node_id()});
    if (options_.uses_socket_for_frames) {
      send_descriptors(socket.get(), request, {});
      return std::make_unique<Stream>(std::move(socket));
    }
    RingStream::Resources resources = RingStream::create_resources();
    const int descriptors[] = {resources[0].get(), resources[1].get(), resources[2].get()};
    send_descriptors(socket.get(), request, descriptors);
    return std::make_unique<RingStream>(std::move(socket), std::move(resources),
                                        RingStream::kCreator);
  }

  void attach_to_router() {
    connection_ = &get_reactor().add_connection(open_stream());
    connection_->on_frame = [this](const RoutedFrame& frame) {
      has_input_since_check_ = true;
      if (frame.kind != RoutedKind::kProbe) receive_from_router(frame);
    };
    has_input_since_check_ = true;
    connection_->on_close = [this](const CloseReason& reason) {
      log_warning("router_lost", {{"reason", reason.message}});
      connection_ = nullptr;
      schedule_reattach(kMinReattachDelay);
    };
  }

  void schedule_reattach(Duration delay) {
    get_reactor().start_timer(delay, [this, delay] { reattach_to_router(delay); });
  }

  void reattach_to_router(Duration previous_delay) {
    try {
      attach_to_router();
    } catch (const NetworkError&) {
      if (options_.on_router_missing) options_.on_router_missing();
      return schedule_reattach(std::min(previous_delay * 3 / 2, kMaxReattachDelay));
    }
    for (const auto& [router, address] : addresses_) {
      connection_->send_frame({.kind = RoutedKind::kSetAddress,
                               .destination = router << kRouterIdShift,
                               .payload = address});
    }
    receive_from_router({.kind = RoutedKind::kRouteReset, .source = kAllRouters});
  }

  const RingStream* get_ring() const {
    return connection_ != nullptr ? connection_->get_ring() : nullptr;
  }

  // A stall shows only as unread output, so a node with no traffic writes a frame with no effect.
  void probe_router_if_idle(uint64_t previous_written_size) {
    const uint64_t written_size = get_ring() != nullptr ? get_ring()->get_written_size() : 0;
    if (written_size == previous_written_size) send_to_router({.kind = RoutedKind::kProbe});
    get_reactor().start_timer(compute_aligned_delay(kIdleProbeInterval),
                              [=, this] { probe_router_if_idle(written_size); });
  }

  // The stall time is a count of checks, so a pause of the whole machine does not add to it.
  void schedule_progress_check(Duration stall_time) {
    if (get_ring() == nullptr || !options_.on_router_stalled) return;
    is_progress_check_scheduled_ = true;
    const uint64_t delivered_size = get_ring()->get_delivered_size();
    get_reactor().start_timer(compute_aligned_delay(kProgressCheckInterval), [=, this] {
      check_progress(delivered_size, stall_time + kProgressCheckInterval);
    });
  }

  void check_progress(uint64_t previous_delivered_size, Duration stall_time) {
    is_progress_check_scheduled_ = false;
    const RingStream* const ring = get_ring();
    if (ring == nullptr || ring->get_delivered_size() == ring->get_written_size()) return;
    const bool is_stalled = ring->get_delivered_size() == previous_delivered_size;
    if (is_stalled) options_.on_router_stalled(stall_time);
    schedule_progress_check(is_stalled ? stall_time : Duration::zero());
  }

  // A socket does not show how much the router has read, so the router returns a probe instead.
  void check_socket_progress(Duration stall_time) {
    const bool is_stalled = !std::exchange(has_input_since_check_, false) && connection_ != nullptr;
    if (is_stalled) options_.on_router_stalled(stall_time);
    send_to_router(
        {.kind = RoutedKind::kProbe, .source = get_node_id(), .destination = get_node_id()});
    get_reactor().start_timer(compute_aligned_delay(kProgressCheckInterval), [=, this] {
      check_socket_progress((is_stalled ? stall_time : Duration::zero()) + kProgressCheckInterval);
    });
  }

  AttachedTransportOptions options_;
  bool has_input_since_check_ = false;
  Connection* connection_ = nullptr;
  std::unordered_map<RouterId, std::string> addresses_;  // Replayed to a new router.
  bool is_progress_check_scheduled_ = false;
};

}  // namespace

std::unique_ptr<Transport> create_attached_transport(const AttachedTransportOptions& options) {
  return std::make_unique<AttachedTransport>(options);
}

}  // namespace alate
