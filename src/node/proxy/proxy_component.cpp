#include "node/proxy/proxy_component.h"

#include "cluster/membership/reconnection.h"
#include "node/components/statistics_component.h"
#include "node/components/transfer_component.h"
#include "node/profiling/sampler.h"
#include "node/proxy/reference_component.h"
#include "objects/proxy.h"
#include "process/speculation/speculation.h"

namespace alate {

ProxyComponent::ProxyComponent(Node& node)
    : service_(node.get_endpoint(), node.get_component<TransferComponent>().get_transfer(),
               get_bound_store(),
               [this](ProxyRequest&& request) { home_.handle_request(std::move(request)); }),
      version_reader_(service_, Bytes{static_cast<char>(ProxyHome::RequestKind::kVersion)}),
      home_(node.get_endpoint(), service_, node.get_requests(),
            node.get_component<TransferComponent>().get_transfer()),
      console_relay_(node.get_endpoint(), node.get_membership(), node.get_requests(), service_),
      job_log_relay_(node.get_endpoint(), console_relay_) {
  service_.set_reconnection_test([&node](NodeId home) {
    return may_reconnect(node.get_endpoint(), node.get_membership(), home);
  });
  Speculation::install_version_query(std::bind_front(&ProxyComponent::query_version, this));
  const ReferenceService& references = node.get_component<ReferenceComponent>().get_service();
  auto& statistics = node.get_component<StatisticsComponent>();
  statistics.add_statistic("proxy-requests-served",
                           [this] { return service_.get_served_request_count(); });
  statistics.add_statistic("read-rollbacks", Speculation::get_rollback_count);
  statistics.add_statistic("exported-objects", [&] { return references.list_exports().size(); });
}

void ProxyComponent::query_version(BoundObject& cell, VersionReader::Callback on_done) {
  if (Sampler::is_any_active()) {
    on_done = [on_done, wait = Sampler::measure_wait(cell.get_subject())](
                  std::optional<int64_t> version) mutable {
      wait.reset();
      on_done(version);
    };
  }
  post_to_node([this, reference = cell.get_reference(), on_done = std::move(on_done)]() mutable {
    const Endpoint& endpoint = service_.get_endpoint();
    // The reader holds the proxy, and so its cache, during the callback.
    CellCache& cache = static_cast<Proxy&>(BoundObject::from_reference(reference)).get_cell_cache();
    version_reader_.read_version(reference,
                                 [&cache, &endpoint, start_time = endpoint.get_now(),
                                  on_done = std::move(on_done)](std::optional<int64_t> version) {
                                   if (version) {
                                     cache.record_reply({kAbsent, *version});
                                     cache.record_round_trip(endpoint.get_now() - start_time);
                                   } else {
                                     cache.discard_content();
                                   }
                                   on_done(version);
                                 });
  });
}

}  // namespace alate
