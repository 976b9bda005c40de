#include "node/proxy/proxy_component.h"

#include "node/transfer_component.h"

namespace alate {

ProxyComponent::ProxyComponent(Node& node)
    : service_(node.get_endpoint(), node.get_component<TransferComponent>().get_transfer(),
               get_bound_store(),
               [this](ProxyRequest&& request) { home_.handle_request(std::move(request)); }),
      home_(node.get_endpoint(), service_),
      console_relay_(node.get_endpoint(), service_) {}

}  // namespace alate
