#include "cluster/groups/host_sweeper.h"

#include <algorithm>
#include <memory>

#include "base/completion_barrier.h"
#include "cluster/catalog/store_registry.h"
#include "cluster/groups/host_registration.h"
#include "cluster/storage/catalog_follower.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSweepInterval = 5s;
/// While a host is down, and after a failure.
constexpr Duration kShortSweepInterval = 1s;
/// Between the sweeps that exits cause.
constexpr Duration kMinSweepInterval = 250ms;
constexpr size_t kSweepingMachineCount = 3;

}  // namespace

void HostSweeper::start_sweeps() {
  const Member& self = context_.membership.get_self();
  if (!self.is_permanent_server() || std::exchange(has_started_, true)) return;
  if (self.store_id != 0) sweep_own_store();
  schedule_sweep(kShortSweepInterval);
}

void HostSweeper::handle_peer_exit() {
  if (!has_started_) return;
  const Instant now = context_.endpoint.get_now();
  schedule_sweep(std::max(now, sweep_start_time_ + kMinSweepInterval) - now);
}

bool HostSweeper::is_elected() const {
  const Membership& membership = context_.membership;
  const Member& self = membership.get_self();
  std::set<std::string_view> older_machines;
  for (const Member* server : membership.get_servers()) {
    if (server->is_ephemeral ||
        std::tie(server->join_order, server->id) >= std::tie(self.join_order, self.id))
      continue;
    older_machines.insert(server->machine);
    if (server->machine == self.machine || older_machines.size() == kSweepingMachineCount)
      return false;
  }
  return true;
}

void HostSweeper::schedule_sweep(Duration delay) {
  Endpoint& endpoint = context_.endpoint;
  if (timer_ != TimerId() && timer_.first <= endpoint.get_now() + delay) return;
  endpoint.cancel_timer(timer_);
  timer_ = endpoint.start_timer(delay, [this] {
    timer_ = {};
    sweep_start_time_ = context_.endpoint.get_now();
    schedule_sweep(kSweepInterval);
    if (is_elected()) sweep_all_hosts();
  });
}

void HostSweeper::list_hosts(const std::string& prefix,
                             const std::function<void(const std::vector<Host>*)>& on_done) {
  const auto hosts = std::make_shared<std::vector<Host>>();
  const auto add_host = [hosts](const CatalogEntry& entry) {
    const std::string_view key = entry.key;
    hosts->push_back({entry.key, entry.revision, parse_node_id(key),
                      parse_store_key(key.substr(0, key.rfind('/'))),
                      HostRecord::decode(entry.value).value_or(HostRecord())});
  };
  visit_catalog_entries(context_.catalog, {prefix}, add_host,
                        [=](const auto& failure) { on_done(failure ? nullptr : hosts.get()); });
}

bool HostSweeper::is_predecessor(const Host& host) const {
  const Member& self = context_.membership.get_self();
  return host.node != self.id &&
         (host.record.name == self.name || host.record.run_id != context_.run_id);
}

bool HostSweeper::is_server_of_former_cluster(const HostRecord& record) const {
  const ClusterId cluster_id = context_.get_cluster_id();
  return !record.is_client && cluster_id != 0 && record.cluster_id != 0 &&
         record.cluster_id != cluster_id;
}

void HostSweeper::sweep_own_store() {
  const auto retry = [this] {
    context_.endpoint.start_timer(kMinSweepInterval, [this] { sweep_own_store(); });
  };
  const StoreId store = context_.membership.get_self().store_id;
  list_hosts(make_host_prefix(store), [this, retry](const std::vector<Host>* hosts) {
    if (hosts == nullptr) return retry();
    const auto has_failed = std::make_shared<bool>(false);
    const auto arrive = make_completion_barrier(hosts->size(), [has_failed, retry] {
      if (*has_failed) retry();
    });
    const auto finish_host = [has_failed, arrive](bool is_finished) {
      *has_failed |= !is_finished;
      arrive();
    };
    for (const Host& host : *hosts)
      is_predecessor(host) ? delete_host(host, finish_host) : finish_host(true);
  });
}

void HostSweeper::sweep_all_hosts() {
  list_hosts(std::string(kHostRecordPrefix), [this](const std::vector<Host>* hosts) {
    if (hosts == nullptr) {
      last_sweep_time_.reset();
      return schedule_sweep(kShortSweepInterval);
    }
    const Membership& membership = context_.membership;
    std::vector<Host> down_servers;
    for (const Host& host : *hosts) {
      if (context_.endpoint.has_exited(host.node) || is_server_of_former_cluster(host.record)) {
        delete_host(host);
      } else if (!host.record.is_client &&
                 (membership.find_member(host.node) == nullptr || membership.is_down(host.node))) {
        down_servers.push_back(host);
      }
    }
    if (!down_servers.empty()) check_down_servers(down_servers);
    expire_clients(*hosts);
  });
}

void HostSweeper::expire_clients(const std::vector<Host>& hosts) {
  const Instant now = context_.endpoint.get_now();
  // A longer gap is a pause of this node, or a time in which it was not elected.
  const Duration elapsed =
      std::min(now - last_sweep_time_.value_or(now), kSweepInterval + kShortSweepInterval);
  last_sweep_time_ = now;
  const std::map<NodeId, Observation> previous = std::exchange(client_observations_, {});
  for (const Host& host : hosts) {
    if (!host.record.is_client) continue;
    Observation& observation = client_observations_[host.node] = {host.revision};
    const auto entry = previous.find(host.node);
    if (entry != previous.end() && entry->second.revision == host.revision)
      observation.unchanged_duration = entry->second.unchanged_duration + elapsed;
    if (host.record.transaction_number == 0 ||
        observation.unchanged_duration >= kAbandonmentTimeout + kHostRenewalInterval)
      delete_host(host);
  }
}

void HostSweeper::check_down_servers(const std::vector<Host>& hosts) {
  schedule_sweep(kShortSweepInterval);
  const auto delete_hosts_of_store = [this, hosts](const CatalogEntry& entry) {
    for (const Host& host : hosts) {
      if (host.store == parse_store_key(entry.key)) delete_host(host);
    }
  };
  visit_catalog_entries(context_.catalog, {std::string(kDecommissionedPrefix)},
                        delete_hosts_of_store, [](const auto& /*failure*/) {});
  for (const Host& host : hosts) check_successor(host);
}

void HostSweeper::check_successor(const Host& host) {
  // Gossip may list an earlier node of that name. One that answers now has started later.
  const Member* successor = context_.membership.find_member(host.record.name);
  if (successor == nullptr || successor->id == host.node || !successor->is_live() ||
      successor->machine != host.record.machine)
    return;
  context_.endpoint.call_when_acknowledged(successor->id, [this, host](bool has_answered) {
    if (has_answered) delete_host(host);
  });
}

void HostSweeper::delete_host(const Host& host, const std::function<void(bool)>& on_done) {
  if (!hosts_in_deletion_.insert(host.node).second) return on_done ? on_done(false) : void();
  delete_next_keys(host, [this, node = host.node, on_done](bool is_deleted) {
    hosts_in_deletion_.erase(node);
    if (on_done) return on_done(is_deleted);
    if (!is_deleted) schedule_sweep(kShortSweepInterval);
  });
}

void HostSweeper::delete_next_keys(const Host& host, const std::function<void(bool)>& on_done) {
  const auto delete_page = [this, host, on_done](const CatalogResult& page) {
    if (page.failure) return on_done(false);
    Host remainder = host;
    remainder.record.transaction_number = 0;
    CatalogTransaction transaction{{{host.key, host.revision}}, {{host.key}}};
    if (page.has_more) transaction.writes.front().value = remainder.record.encode();
    for (const CatalogEntry& entry : page.entries)
      append_group_writes(transaction, parse_group_id(entry.key), host.node, std::nullopt);
    context_.catalog.commit_transaction(
        std::move(transaction),
        [this, remainder, on_done, has_more = page.has_more](const CatalogResult& result) mutable {
          if (result.failure) return on_done(false);
          if (!result.is_committed) return on_done(!result.entries.at(0).exists());
          remainder.revision = result.revision;
          has_more ? delete_next_keys(remainder, on_done) : on_done(true);
        });
  };
  context_.catalog.list_entries(
      {.prefix = make_index_prefix(host.node), .limit = kMaxGroupsPerTransaction}, delete_page);
}

}  // namespace alate
