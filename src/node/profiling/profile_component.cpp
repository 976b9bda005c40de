#include "node/profiling/profile_component.h"

#include <set>

#include "cluster/membership/membership.h"
#include "cluster/request_service.h"
#include "cluster/wire_format.h"
#include "node/components/transfer_component.h"
#include "process/runtime.h"
#include "value/identity.h"

namespace alate {
namespace {

constexpr const char* kStartMethod = "start_profile";
constexpr const char* kStopMethod = "stop_profile";
constexpr const char* kRenewMethod = "renew_profile";
constexpr Duration kReplyTimeout = std::chrono::seconds(1);
constexpr Duration kLeaseDuration = std::chrono::seconds(30);

}  // namespace

ProfileComponent::ProfileComponent(Node& node) : node_(node) {
  RequestService& requests = node.get_requests();
  requests.register_method(kStartMethod, [&](ReplyAddress address, ByteView request) {
    handle_start(address.node, request);
    requests.send_reply(address, {});
  });
  requests.register_method(kStopMethod, [&](ReplyAddress address, ByteView request) {
    const auto entry = measurements_.extract(ByteReader(request).read_fixed<GlobalId>());
    requests.send_reply(address, entry ? compute_profile(entry.mapped()).encode() : "");
  });
  requests.register_method(kRenewMethod, [&](ReplyAddress address, ByteView request) {
    const Value pid = make_pid(ByteReader(request).read_fixed<GlobalId>());
    const auto is_alive = static_cast<bool>(get_runtime().processes.find_process(pid));
    requests.send_reply(address, is_alive ? request : "");
  });
}

void ProfileComponent::start_measurement(GlobalId id, GlobalId pid, const OwnerId& owner,
                                         bool is_detailed, ReportCallback on_done) {
  Bytes request = encode_fields(id, pid, is_detailed);
  ByteWriter writer(request);
  write_owner_id(writer, owner);
  broadcast_request(kStartMethod, request, owner, std::move(on_done));
}

void ProfileComponent::stop_measurement(GlobalId id, const OwnerId& owner, ReportCallback on_done) {
  broadcast_request(kStopMethod, encode_fields(id), owner, std::move(on_done));
}

void ProfileComponent::broadcast_request(std::string_view method, ByteView request,
                                         const OwnerId& owner, ReportCallback on_done) {
  std::set<NodeId> nodes = {get_local_node_id()};
  if (is_cluster_wide(owner)) {
    for (const Member* server : node_.get_membership().get_servers()) nodes.insert(server->id);
  }
  struct Broadcast {
    Report report;
    ReportCallback on_done;
    size_t pending_count;
  };
  const auto state = std::make_shared<Broadcast>(
      Broadcast{{.node_count = nodes.size()}, std::move(on_done), nodes.size()});
  const auto finish_broadcast = [state] {
    if (state->on_done) std::exchange(state->on_done, nullptr)(state->report);
  };
  node_.get_endpoint().start_timer(kReplyTimeout, finish_broadcast);
  for (const NodeId node : nodes) {
    node_.get_requests().send_request(node, method, request, [=](std::optional<ByteView> reply) {
      if (Report& report = state->report; reply && !reply->empty()) {
        const Duration old_cpu_time = report.profile.cpu_time;
        report.profile.add_encoded_profile(*reply);
        report.active_node_count += report.profile.cpu_time != old_cpu_time;
        ++report.reported_node_count;
      }
      if (--state->pending_count == 0) finish_broadcast();
    });
  }
}

void ProfileComponent::handle_start(NodeId caller, ByteView request) {
  ByteReader reader(request);
  const auto id = reader.read_fixed<GlobalId>();
  const auto pid = reader.read_fixed<GlobalId>();
  const bool is_detailed = reader.read_byte() != 0;
  const auto [entry, is_new] = measurements_.try_emplace(
      id, get_runtime().owners.obtain_account(read_owner_id(reader)), is_detailed);
  if (is_detailed && caller == get_local_node_id())
    entry->second.initial_transfer_waits = get_transfer_waits();
  renew_lease(id, caller, pid);
}

TransferSender::Waits ProfileComponent::get_transfer_waits() const {
  return node_.get_component<TransferComponent>().get_transfer().get_waits();
}

Profile ProfileComponent::compute_profile(const Measurement& measurement) const {
  Profile profile = measurement.sampler.compute_profile();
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
    node_.get_requests().send_request(caller, kRenewMethod, encode_fields(pid),
                                      [=, this](std::optional<ByteView> reply) {
                                        if (reply && !reply->empty())
                                          return renew_lease(id, caller, pid);
                                        measurements_.erase(id);
                                      });
  });
}

}  // namespace alate
