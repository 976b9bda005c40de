// The first request asks a host for its count of departures, and the second for its members,
// including those that have departed since that count. The second also commits the migrations that
// were in transit. If the source of a migration ends before the destination has the commit, the
// process is not listed unless it starts.
//
// A group with over 1,000 hosts does not fit one read, so its lookup needs every node that has had
// members of any group.

#include "cluster/groups/group_lookup.h"

#include <algorithm>

#include "cluster/storage/catalog_follower.h"

namespace alate {
namespace {

/// While it waits for a host, a lookup reads the keys this often. The host may have ended, and the
/// timeouts of the host and the catalog must not add up.
constexpr std::chrono::milliseconds kPollInterval{500};
constexpr size_t kMaxPollCount = 40;
/// A server that has just restarted is about to delete the keys of its predecessor.
constexpr size_t kMaxSuccessorWaitCount = 3;

}  // namespace

void GroupLookup::start(const std::vector<NodeId>& expected_hosts, bool is_local_host) {
  is_local_host_ = is_local_host;
  schedule_poll();
  if (is_local_host) begin_at_host(context_.endpoint.get_node_id());
  for (const NodeId host : expected_hosts) begin_at_host(host);
  if (awaited_hosts_.empty()) read_hosts();
}

void GroupLookup::schedule_poll() {
  poll_timer_ = context_.endpoint.start_timer(kPollInterval, [this, self = shared_from_this()] {
    // The wait for a read does not count, because it ends with the queue of listings.
    if (!is_reading_ && ++poll_count_ == kMaxPollCount) {
      return finish(Failure{FailureKind::kNodeDownNotApplied, "its nodes did not answer in time",
                            awaited_hosts_.empty() ? kNoNode : awaited_hosts_.begin()->first});
    }
    schedule_poll();
    read_hosts();
  });
}

void GroupLookup::read_hosts() {
  if (is_reading_) return;
  ++read_count_;
  if (scope_ == LookupScope::kReachable && (has_catalog_failed_ || context_.is_quorum_lost()))
    return handle_read_failure({});
  is_reading_ = true;
  listings_.list_entries(requester_, {make_group_prefix(group_)},
                         [this, self = shared_from_this()](const CatalogResult& page) {
                           if (page.failure) return handle_read_failure(*page.failure);
                           if (page.has_more) return read_all_hosts();
                           HostNames hosts;
                           for (const CatalogEntry& entry : page.entries)
                             hosts[parse_node_id(entry.key)] = entry.value;
                           handle_hosts(std::move(hosts));
                         });
}

/// Each page has its own revision, so a member could move from a later page to an earlier one. A
/// HostRecord lasts as long as its node, so a listing of those misses no host of its first instant.
void GroupLookup::read_all_hosts() {
  const auto hosts = std::make_shared<HostNames>();
  visit_catalog_entries(
      context_.catalog, {std::string(kHostRecordPrefix)},
      [hosts](const CatalogEntry& entry) {
        (*hosts)[parse_node_id(entry.key)] =
            HostRecord::decode(entry.value).value_or(HostRecord()).name;
      },
      [this, hosts, self = shared_from_this()](const std::optional<CatalogFailure>& failure) {
        failure ? handle_read_failure(*failure) : handle_hosts(std::move(*hosts));
      });
}

void GroupLookup::handle_read_failure(const CatalogFailure& failure) {
  if (scope_ == LookupScope::kAll)
    return finish(Failure{FailureKind::kNodeDownNotApplied, failure.message});
  has_catalog_failed_ = true;
  // Every client that has answered an earlier lookup is among those of the membership table.
  HostNames nodes{{context_.endpoint.get_node_id(), {}}};
  for (const Member* server : context_.membership.get_servers()) nodes[server->id];
  for (const auto& [client, member] : context_.membership.get_clients()) nodes[client];
  handle_hosts(std::move(nodes));
}

void GroupLookup::handle_hosts(HostNames hosts) {
  is_reading_ = false;
  if (!on_done_ || is_collecting_) return;
  if (is_local_host_) hosts[context_.endpoint.get_node_id()] = context_.membership.get_self().name;
  if (hosts_.empty() || is_enabled(Safeguard::kGroupFinalRead)) hosts_ = std::move(hosts);
  bool is_last_read = true;
  bool awaits_successor = false;
  for (const auto& [host, name] : hosts_) {
    if (const auto entry = ready_hosts_.find(host); entry != ready_hosts_.end()) {
      is_last_read &= entry->second.read_count < read_count_;
      continue;
    }
    is_last_read = false;
    if (begin_at_host(host)) continue;
    if (!context_.membership.is_replaced(host) || successor_wait_count_ == kMaxSuccessorWaitCount)
      return fail_for_host(host);
    awaits_successor = true;
  }
  successor_wait_count_ += awaits_successor ? 1 : 0;
  if (is_last_read) return collect_members();
  std::erase_if(awaited_hosts_,
                [this](const auto& entry) { return !hosts_.contains(entry.first); });
  if (awaited_hosts_.empty() && !awaits_successor) read_hosts();
}

bool GroupLookup::begin_at_host(NodeId host) {
  if (awaited_hosts_.contains(host)) return true;
  Endpoint& endpoint = context_.endpoint;
  if (endpoint.is_unreachable(host)) {
    // After a long silence the endpoint probes rarely, which would prolong the outage.
    if (!endpoint.has_exited(host)) endpoint.probe_peer(host);
    const bool is_omitted = endpoint.has_exited(host) || scope_ == LookupScope::kReachable;
    if (is_omitted) ready_hosts_[host] = {read_count_};
    return is_omitted;
  }
  send_request(host, BeginLookupRequest{group_}, [this, host](const BeginLookupReply& reply) {
    ready_hosts_[host] = {read_count_, reply.departure_count};
    for (const Location& location : reply.members_in_transit)
      arrivals_by_host_[location.route.node].push_back(location);
  });
  return true;
}

/// A host stays ready only if it lists its members. Otherwise the lookup reads the keys again.
void GroupLookup::collect_members() {
  is_collecting_ = true;
  awaited_hosts_.clear();
  for (const auto& [host, name] : hosts_) {
    const ReadyHost ready_host = ready_hosts_.at(host);
    if (!ready_host.departure_count) continue;
    ready_hosts_.erase(host);
    const ListMembersRequest request{group_, *ready_host.departure_count, arrivals_by_host_[host]};
    send_request(host, request, [this, node = host, ready_host](const ListMembersReply& reply) {
      if (!reply.members) return;
      ready_hosts_[node] = ready_host;
      members_.insert(members_.end(), reply.members->begin(), reply.members->end());
    });
  }
  if (awaited_hosts_.empty()) end_step();
}

template <TypedRequest Request, typename Handler>
void GroupLookup::send_request(NodeId host, const Request& request, Handler handle_reply) {
  const uint64_t number = ++request_count_;
  awaited_hosts_[host] = number;
  context_.requests.send_request(
      host, request,
      [=, this, self = shared_from_this(),
       handle_reply = std::move(handle_reply)](const auto& reply) {
        const auto entry = awaited_hosts_.find(host);
        if (!on_done_ || entry == awaited_hosts_.end() || entry->second != number) return;
        if (reply) handle_reply(*reply);
        awaited_hosts_.erase(entry);
        if (awaited_hosts_.empty()) end_step();
      });
}

void GroupLookup::end_step() {
  const auto is_ready = [this](const auto& entry) { return ready_hosts_.contains(entry.first); };
  if (!std::exchange(is_collecting_, false) || !std::ranges::all_of(hosts_, is_ready))
    return read_hosts();
  std::ranges::sort(members_);
  members_.erase(std::ranges::unique(members_).begin(), members_.end());
  finish(std::move(members_));
}

void GroupLookup::fail_for_host(NodeId host) {
  finish(Failure{FailureKind::kNodeDownNotApplied,
                 "node " + hosts_.at(host) + " has members and is unreachable", host});
}

void GroupLookup::finish(const LookupResult& result) {
  if (!on_done_) return;
  context_.endpoint.cancel_timer(poll_timer_);
  std::vector<NodeId> hosts;
  if (!has_catalog_failed_) {
    for (const auto& [host, name] : hosts_) hosts.push_back(host);
  }
  std::exchange(on_done_, nullptr)(result, hosts);
}

}  // namespace alate
