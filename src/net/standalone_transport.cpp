#include "net/standalone_transport.h"

#include "net/node_id.h"
#include "net/reactor_transport.h"
#include "net/router.h"

namespace alate {
namespace {

RouterOptions make_router_options(NodeId node, const StandaloneTransportOptions& options) {
  RouterOptions router_options{.id = get_router_id(node),
                               .secret = options.secret,
                               .wire_version = options.wire_version,
                               .catalog_port = options.catalog_port};
  if (!options.listen_address.empty()) {
    router_options.listen_addresses = {options.listen_address};
    router_options.advertised_addresses = {options.advertised_address};
  }
  return router_options;
}

class StandaloneTransport final : public ReactorTransport, private LocalNodes {
 public:
  explicit StandaloneTransport(const StandaloneTransportOptions& options)
      : ReactorTransport(generate_node_id(options.listen_address.empty()),
                         options.advertised_address),
        router_(get_reactor(), *this, make_router_options(get_node_id(), options)) {}
  ~StandaloneTransport() override { drain_output(); }

  Duration get_tick_phase() const override { return Duration(get_router_id(get_node_id())); }
  bool prefers_datagrams() const override { return !get_address().empty(); }

 private:
  void send_to_router(const RoutedFrame& frame) override { router_.handle_local_frame(frame); }
  void deliver_frame(const RoutedFrame& frame) override { receive_from_router(frame); }
  NodeId select_server(size_t) const override { return get_node_id(); }

  Router router_;
};

}  // namespace

std::unique_ptr<Transport> create_standalone_transport(const StandaloneTransportOptions& options) {
  return std::make_unique<StandaloneTransport>(options);
}

}  // namespace alate
