#include "node/profiling/profile_component.h"

#include <set>

#include "base/completion_barrier.h"
#include "cluster/membership/membership.h"
#include "cluster/timing.h"
#include "node/components/transfer_component.h"
#include "process/runtime.h"
#include "value/identity.h"

namespace alate {
namespace {

constexpr Duration kLeaseDuration = std::chrono::seconds(30);

}  // namespace

ProfileComponent::ProfileComponent(Node& node) : node_(node) {
  RequestService& requests = node.get_requests();
  requests.register_method<StartProfileRequest>([this](const auto& request, auto respond) {
    handle_start(respond.get_requester(), request);
    respond();
  });
  requests.register_method<StopProfileRequest>([this](auto request, auto respond) {
    const auto entry = measurements_.extract(request.measurement);
    entry ? respond(compute_profile(entry.mapped())) : respond();
  });
  requests.register_method<RenewProfileRequest>([](auto request, auto respond) {
    const auto is_alive =
        static_cast<bool>(get_runtime().processes.find_process(make_pid(request.pid)));
    respond(is_alive);
  });
}

void ProfileComponent::start_measurement(GlobalId id, GlobalId pid, const OwnerId& owner,
                                         MeasurementKind kind, ReportCallback on_done) {
  broadcast_request(StartProfileRequest{id, pid, kind, owner}, owner, std::move(on_done));
}

void ProfileComponent::stop_measurement(GlobalId id, const OwnerId& owner, ReportCallback on_done) {
  broadcast_request(StopProfileRequest{id}, owner, std::move(on_done));
}

template <TypedRequest Request>
void ProfileComponent::broadcast_request(const Request& request, const OwnerId& owner,
                                         ReportCallback on_done) {
  std::set<NodeId> nodes = {get_local_node_id()};
  if (is_cluster_wide(owner)) {
    for (const Member* server : node_.get_membership().get_servers()) nodes.insert(server->id);
  }
  const auto report = std::make_shared<Report>(Report{.node_count = nodes.size()});
  const auto arrive = make_completion_barrier(
      nodes.size(), [report, on_done = std::move(on_done)] { on_done(*report); });
  const auto handle_reply = [=](const std::optional<typename Request::Reply>& reply) {
    if (const std::optional<Profile> profile = reply.value_or(std::nullopt)) {
      report->profile.add_profile(*profile);
      report->active_node_count += profile->cpu_time != Duration::zero();
      ++report->reported_node_count;
    }
    arrive();
  };
  const Duration timeout = node_.get_endpoint().get_timing().profile_reply_timeout;
  for (const NodeId node : nodes)
    node_.get_requests().send_request(node, request, handle_reply, timeout);
}

void ProfileComponent::handle_start(NodeId caller, const StartProfileRequest& request) {
  const auto& [id, pid, kind, owner] = request;
  const bool is_detailed = kind == MeasurementKind::kProfile;
  const auto [entry, is_new] =
      measurements_.try_emplace(id, get_runtime().owners.obtain_account(owner), is_detailed);
  entry->second.owner = owner;
  if (kind == MeasurementKind::kTrace) entry->second.trace.emplace();
  if (is_detailed && caller == get_local_node_id())
    entry->second.initial_transfer_waits = get_transfer_waits();
  renew_lease(id, caller, pid);
}

void ProfileComponent::record_map(const OwnerId& caller, const MapTrace& map) {
  for (auto& [id, measurement] : measurements_) {
    const OwnerId& owner = measurement.owner;
    const bool has_same_account =
        caller.client == owner.client && caller.user == owner.user && caller.job == owner.job;
    if (measurement.trace && (is_cluster_wide(owner) ? has_same_account : caller == owner))
      measurement.trace->add_map(map);
  }
}

TransferSender::Waits ProfileComponent::get_transfer_waits() const {
  return node_.get_component<TransferComponent>().get_transfer().get_waits();
}

Profile ProfileComponent::compute_profile(const Measurement& measurement) const {
  Profile profile = measurement.sampler.compute_profile();
  profile.trace = measurement.trace;
  const TransferSender::Waits waits = get_transfer_waits();
  const TransferSender::Waits initial = measurement.initial_transfer_waits.value_or(waits);
  if (waits.count != initial.count) {
    profile.add_row(Profile::Section::kWait, "transfers of code and data from this node",
                    {waits.time - initial.time, waits.count - initial.count});
  }
  return profile;
}

void ProfileComponent::renew_lease(GlobalId id, NodeId caller, GlobalId pid) {
  node_.get_endpoint().start_timer(kLeaseDuration, [=, this] {
    if (!measurements_.contains(id)) return;
    node_.get_requests().send_request(caller, RenewProfileRequest{pid},
                                      [=, this](std::optional<bool> is_alive) {
                                        if (is_alive.value_or(false))
                                          return renew_lease(id, caller, pid);
                                        measurements_.erase(id);
                                      });
  });
}

}  // namespace alate
