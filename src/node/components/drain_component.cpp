#include "node/components/drain_component.h"

#include <thread>

#include "base/format_count.h"
#include "base/log.h"
#include "node/components/catalog_component.h"
#include "node/components/job_component.h"
#include "node/components/migration_component.h"
#include "node/components/name_component.h"
#include "node/components/signal_component.h"
#include "node/components/startup_component.h"
#include "node/components/task_component.h"
#include "node/node_collector.h"
#include "node/proxy/cell_migration_component.h"
#include "node/proxy/proxy_component.h"
#include "node/proxy/reference_component.h"
#include "node/sockets/tcp_connection.h"
#include "process/runtime.h"
#include "value/identity.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr Duration kActiveInterval = 10ms;
constexpr Duration kFinalInterval = 250ms;
/// A step visits every export, so with many of them it must leave time for other work.
constexpr int kIntervalPerStepTime = 4;
/// Bounds the memory of snapshots, and how long each process stays paused.
constexpr size_t kMaxDepartureCount = 4096;
/// More daemons than this are spread over all servers, because they might not fit on one.
constexpr size_t kMaxColocatedDaemonCount = 1024;
/// After this time the daemons get another destination if a move to theirs has failed.
constexpr Duration kDaemonDestinationTimeout = 5s;
/// Exports that only the departed processes used are released within this time.
constexpr Duration kExportReleaseTimeout = 3s;
constexpr Duration kCollectionInterval = 100ms;
constexpr Duration kLeavingDuration = 300ms;
constexpr Duration kLateArrivalTimeout = 2s;

bool has_unrepeatable_work(Node& node) {
  bool has_work = false;
  node.get_endpoint().for_each_service(
      [&](const Service& service) { has_work |= service.has_unrepeatable_work(); });
  // A job on any node fails with a task that has begun an effect. If the drain is blocked, such an
  // owner may have only processes that outlived their task.
  const auto is_claimed_job_task = [](const OwnerPtr& owner) {
    return owner->get_id().is_task() && !owner->get_id().job.empty() &&
           owner->may_cause_effects() && owner->get_process_count() > 0;
  };
  return has_work || (!node.get_component<DrainComponent>().get_status().is_blocked &&
                      std::ranges::any_of(get_runtime().owners.list_owners(), is_claimed_job_task));
}

DrainBacklog classify_backlog(Node& node, const DrainStatus& status) {
  if (status.remaining.empty()) return DrainBacklog::kNone;
  return has_unrepeatable_work(node) ? DrainBacklog::kUnrepeatableWork : DrainBacklog::kState;
}

bool is_needed_by_job(Node& node) {
  return has_unrepeatable_work(node) ||
         node.get_component<CatalogComponent>().is_needed_by_remote_job();
}

}  // namespace

DrainComponent::DrainComponent(Node& node) : node_(node) {
  node.get_requests().register_method<DrainRequest>([this](DrainRequest request, auto respond) {
    set_draining(request.is_draining);
    DrainStatus status = status_;
    if (!request.is_draining && node_.get_component<CatalogComponent>().is_undrain_pending())
      status.remaining.emplace_back("the other machine has not confirmed the end of the drain");
    respond(status);
  });
  node.get_requests().register_method<CollectProxiesRequest>(
      [this](auto /*request*/, auto respond) {
        node_.get_component<NodeCollector>().request_cycle(respond);
      });
}

void DrainComponent::request_drain(NodeId server, bool is_draining,
                                   std::function<void(std::optional<DrainStatus>)> callback) {
  node_.get_requests().send_request(server, DrainRequest{is_draining}, std::move(callback));
}

void DrainComponent::set_draining(bool is_draining) {
  if (node_.get_membership().get_self().is_draining != is_draining) {
    node_.get_membership().set_draining(is_draining);
    unvisited_processes_.clear();
    daemon_count_ = 0;
    node_.get_component<MigrationComponent>().get_migration().clear_refusals();
    node_.get_component<NameComponent>().end_drain();
    last_progress_time_ = node_.get_endpoint().get_now();
  } else if (!status_.is_final()) {
    return;  // Only a final status may be stale.
  }
  node_.get_endpoint().cancel_timer(timer_);
  status_ = {};
  if (is_draining) continue_drain();
}

void DrainComponent::continue_drain() {
  Endpoint& endpoint = node_.get_endpoint();
  const Instant start_time = Clock::now();
  const std::vector<NodeId> destinations = list_destinations();
  update_daemon_destination(destinations);
  if (!destinations.empty()) {
    evict_processes(destinations);
    node_.get_component<CellMigrationComponent>().get_migration().evict_cells(daemon_destination_);
  }

  status_ = {};
  if (const size_t count = node_.get_scheduler().get_stats().process_count; count > 0) {
    status_.remaining.push_back(format_count(count, "process"));
  }
  auto& names = node_.get_component<NameComponent>();
  names.continue_drain(daemon_destination_, listed_daemon_count_ > 0, status_.remaining);
  status_.notices = names.describe_conflicts();
  node_.get_component<StartupComponent>().continue_drain(status_.remaining);
  node_.get_component<ProxyComponent>().get_console_relay().continue_drain(status_.remaining);
  for (const NodeId server :
       node_.get_component<SignalComponent>().get_signal_service().list_awaited_servers()) {
    status_.remaining.push_back("messages for the unreachable server " +
                                node_.get_node_name(server));
  }
  for (const std::string& peer_name : TcpConnection::list_closing_connections())
    status_.remaining.push_back("output of a socket to " + peer_name);
  std::vector<std::string> immovable;
  endpoint.for_each_service([&](Service& service) {
    service.continue_drain(service.can_move_state() ? status_.remaining : immovable);
  });
  if (!status_.remaining.empty() ||
      node_.get_component<ReferenceComponent>().get_service().has_expiring_holder())
    last_progress_time_ = endpoint.get_now();
  status_.remaining.insert(status_.remaining.end(), immovable.begin(), immovable.end());
  status_.is_blocked =
      destinations.empty() || endpoint.get_now() - last_progress_time_ > kExportReleaseTimeout;
  node_.get_membership().set_drain_backlog(classify_backlog(node_, status_));
  if (!immovable.empty() && immovable.size() == status_.remaining.size() && !status_.is_blocked)
    collect_remote_proxies();
  const Duration interval = std::max(status_.is_final() ? kFinalInterval : kActiveInterval,
                                     kIntervalPerStepTime * (Clock::now() - start_time));
  timer_ = endpoint.start_timer(interval, [this] { continue_drain(); });
}

/// The holders' periodic collections can take longer than kExportReleaseTimeout.
void DrainComponent::collect_remote_proxies() {
  for (const NodeId holder :
       node_.get_component<ReferenceComponent>().get_service().list_holders()) {
    if (!collecting_holders_.insert(holder).second) continue;
    node_.get_requests().send_request(
        holder, CollectProxiesRequest(), [this, holder](std::optional<EmptyReply>) {
          node_.get_endpoint().start_timer(kCollectionInterval,
                                           [this, holder] { collecting_holders_.erase(holder); });
        });
  }
}

std::vector<NodeId> DrainComponent::list_destinations() {
  std::vector<NodeId> destinations;
  for (const Member* server : node_.get_membership().list_state_hosts())
    destinations.push_back(server->id);
  return destinations;
}

NodeId DrainComponent::redirect_spawn(NodeId requested_node, bool has_client) {
  const Membership& membership = node_.get_membership();
  if (!membership.is_draining(requested_node) || membership.is_down(requested_node))
    return requested_node;
  const std::vector<NodeId> destinations = list_destinations();
  if (destinations.empty()) return requested_node;
  // Daemons that are spawned on one node stay together.
  return has_client ? select_destination(destinations)
                    : find_daemon_host(requested_node, destinations);
}

NodeId DrainComponent::find_daemon_host(NodeId server, const std::vector<NodeId>& destinations) {
  const Membership& membership = node_.get_membership();
  // The destination may have been drained in turn, and two drains may name each other.
  for (std::set<NodeId> visited; visited.insert(server).second;) {
    if (std::ranges::count(destinations, server) > 0) return server;
    const Member* member = membership.find_member(server);
    if (member != nullptr && member->daemon_destination != kNoNode)
      server = member->daemon_destination;
  }
  return destinations.empty() ? kNoNode : destinations[server % destinations.size()];
}

void DrainComponent::update_daemon_destination(const std::vector<NodeId>& destinations) {
  const Instant now = node_.get_endpoint().get_now();
  if (status_.remaining.empty() || std::ranges::count(destinations, daemon_destination_) == 0) {
    daemon_destination_ = find_daemon_host(node_.get_id(), destinations);
    if (node_.get_membership().get_self().daemon_destination == kNoNode)
      node_.get_membership().set_daemon_destination(daemon_destination_);
  } else if (now > daemon_destination_expiry_ && take_destination_failure()) {
    daemon_destination_ = select_destination(destinations);
  } else {
    return;
  }
  daemon_destination_expiry_ = now + kDaemonDestinationTimeout;
}

bool DrainComponent::take_destination_failure() {
  const bool has_refused_cells =
      node_.get_component<CellMigrationComponent>().get_migration().take_failure();
  return node_.get_component<MigrationComponent>().get_migration().take_failure(
             daemon_destination_) ||
         has_refused_cells;
}

NodeId DrainComponent::select_destination(const std::vector<NodeId>& destinations) {
  if (destinations.empty()) return kNoNode;
  return destinations[node_.get_endpoint().generate_random() % destinations.size()];
}

void DrainComponent::evict_processes(const std::vector<NodeId>& destinations) {
  using ListedProcess = Scheduler::ListedProcess;
  Migration& migration = node_.get_component<MigrationComponent>().get_migration();
  if (unvisited_processes_.empty()) {
    unvisited_processes_ = node_.get_scheduler().list_processes();
    listed_daemon_count_ = std::ranges::count_if(unvisited_processes_, &ListedProcess::is_daemon);
    daemon_count_ = std::max(daemon_count_, listed_daemon_count_);
  }
  if (daemon_count_ <= kMaxColocatedDaemonCount)
    node_.get_component<NameComponent>().announce_daemon_names(daemon_destination_);
  while (!unvisited_processes_.empty() && migration.get_departure_count() < kMaxDepartureCount) {
    const ListedProcess process = unvisited_processes_.back();
    unvisited_processes_.pop_back();
    if (!process.is_migratable) continue;
    // After a move, its messages to the rest of its task would be outside effects.
    if (node_.get_component<TaskComponent>().may_abandon_process(process.pid)) continue;
    const bool is_colocated = process.is_daemon && daemon_count_ <= kMaxColocatedDaemonCount;
    if (is_colocated) node_.get_membership().set_daemon_destination(daemon_destination_);
    migration.evict_process(get_global_id(process.pid),
                            is_colocated ? daemon_destination_ : select_destination(destinations));
  }
}

DrainStatus drain_node(Node& node, Duration timeout) {
  auto& drain = node.get_component<DrainComponent>();
  DrainStatus status;
  const auto is_final = [&] {
    drain.set_draining(true);
    status = drain.get_status();
    return status.is_final();
  };
  wait_until(is_final, timeout);
  return status;
}

DrainStatus drain_node_and_await_jobs(Node& node, Duration timeout, Instant deadline) {
  {
    const NodeLock lock;
    node.get_component<JobComponent>().get_protocol().get_runner().withhold_claims();
  }
  for (;;) {
    DrainStatus status = drain_node(node, std::min(timeout, deadline - Clock::now()));
    if (const NodeLock lock; !is_needed_by_job(node) || Clock::now() >= deadline) return status;
    for (const std::string& item : status.remaining) log_warning("drain_waiting", {{"item", item}});
    wait_until([&] { return !is_needed_by_job(node); }, deadline - Clock::now());
  }
}

void redirect_senders(Node& node) {
  bool is_drained = false;
  {
    const NodeLock lock;
    const Member& self = node.get_membership().get_self();
    const Migration& migration = node.get_component<MigrationComponent>().get_migration();
    const DrainStatus& status = node.get_component<DrainComponent>().get_status();
    is_drained = self.is_draining && status.remaining.empty() && !status.is_blocked;
    if (self.is_client || (!is_drained && !migration.has_committed_departure())) return;
  }
  // Peers treat a leaving node as down, so processes that arrived after the drain must go first.
  if (is_drained) drain_node(node, kLateArrivalTimeout);
  {
    const NodeLock lock;
    node.get_membership().leave_cluster();
  }
  std::this_thread::sleep_for(kLeavingDuration);
  if (is_drained) drain_node(node, kLateArrivalTimeout);
}

}  // namespace alate
