#include "node/proxy/proxy_component.h"

#include "cluster/membership/reconnection.h"
#include "node/components/statistics_component.h"
#include "node/components/transfer_component.h"
#include "node/proxy/reference_component.h"

namespace alate {

ProxyComponent::ProxyComponent(Node& node)
    : service_(node.get_endpoint(), node.get_component<TransferComponent>().get_transfer(),
               get_bound_store(),
               [this](ProxyRequest&& request) { home_.handle_request(std::move(request)); }),
      home_(node.get_endpoint(), service_, node.get_requests(),
            node.get_component<TransferComponent>().get_transfer()),
      console_relay_(node.get_endpoint(), node.get_membership(), node.get_requests(), service_),
      job_log_relay_(node.get_endpoint(), console_relay_) {
  service_.set_reconnection_test([&node](NodeId home) {
    return may_reconnect(node.get_endpoint(), node.get_membership(), home);
  });
  const ReferenceService& references = node.get_component<ReferenceComponent>().get_service();
  auto& statistics = node.get_component<StatisticsComponent>();
  statistics.add_statistic("proxy-requests-served",
                           [this] { return service_.get_served_request_count(); });
  statistics.add_statistic("exported-objects", [&] { return references.list_exports().size(); });
}

}  // namespace alate
