#include "cluster/routing/location_registry.h"

#include <algorithm>

#include "base/mix_bits.h"
#include "cluster/routing/routing_frames.h"

namespace alate {
namespace {

using namespace std::chrono_literals;
using RoutesBySerial = boost::unordered_flat_map<uint64_t, Route>;

constexpr size_t kRegistrarCount = 3;
/// After the first reply a lookup waits this long for registrars that may have failed too.
constexpr auto kLateReplyTimeout = 500ms;
constexpr auto kLookupLifetime = 3s;
constexpr auto kIncompleteLookupLifetime = 60s;
constexpr size_t kMaxListedRouteCount = 1024;
constexpr auto kSweepInterval = 10min;

std::vector<SerialRoute> list_routes(const RoutesBySerial& routes) {
  std::vector<SerialRoute> list;
  list.reserve(routes.size());
  for (const auto& [serial, route] : routes) list.push_back({serial, route});
  return list;
}

void merge_routes(const std::vector<SerialRoute>& updates, RoutesBySerial& routes) {
  for (const auto& [serial, route] : updates) {
    Route& known = routes[serial];
    if (route.version > known.version) known = route;
  }
}

}  // namespace

LocationRegistry::LocationRegistry(Endpoint& endpoint, Membership& membership,
                                   RequestService& requests,
                                   std::function<void()> handle_lookup_end)
    : endpoint_(endpoint),
      membership_(membership),
      requests_(requests),
      handle_lookup_end_(std::move(handle_lookup_end)) {
  endpoint.register_service(ServiceId::kLocations, *this);
  requests.register_method<ListLocationsRequest>([this](const auto& request, auto respond) {
    if (request.is_subscription) add_subscriber(request.pid.node, respond.get_requester());
    respond(answer_lookup(request.pid));
  });
  remove_orphaned_registrations();
}

/// Rendezvous hashing, preferring servers on different machines. The home is the last choice,
/// apart from ephemeral servers.
std::vector<NodeId> LocationRegistry::select_registrars(NodeId home) const {
  std::vector<const Member*> candidates = membership_.get_servers();
  std::vector<NodeId> registrars;
  std::vector<std::string_view> machines;
  while (registrars.size() < kRegistrarCount && !candidates.empty()) {
    const auto best = std::ranges::min_element(candidates, {}, [&](const Member* member) {
      return std::tuple(member->is_ephemeral, member->id == home,
                        std::ranges::count(machines, member->machine),
                        mix_bits(mix_bits(home) ^ member->id));
    });
    registrars.push_back((*best)->id);
    machines.emplace_back((*best)->machine);
    candidates.erase(best);
  }
  return registrars;
}

std::vector<NodeId> LocationRegistry::select_reachable_registrars(NodeId home) const {
  std::vector<NodeId> registrars = select_registrars(home);
  std::erase_if(registrars, [this](NodeId node) { return endpoint_.is_unreachable(node); });
  // Asking this node instead means that every lookup ends through a reply.
  if (registrars.empty()) registrars.push_back(endpoint_.get_node_id());
  return registrars;
}

void LocationRegistry::announce_routes(NodeId registrar, NodeId home,
                                       std::vector<SerialRoute> routes) {
  LocationFrames::send(endpoint_, registrar, LocationAnnouncementFrame{home, std::move(routes)});
}

void LocationRegistry::add_resident(GlobalId pid, uint64_t version) {
  Residents& residents = residents_[pid.node];
  if (residents.routes.empty()) residents.registrars = select_registrars(pid.node);
  const Route route{endpoint_.get_node_id(), version};
  residents.routes[pid.serial] = route;
  for (const NodeId registrar : residents.registrars) {
    announce_routes(registrar, pid.node, {{pid.serial, route}});
  }
}

void LocationRegistry::remove_resident(GlobalId pid, bool has_exited) {
  const auto residents = residents_.find(pid.node);
  if (residents == residents_.end() || residents->second.routes.erase(pid.serial) == 0) return;
  if (has_exited) {
    for (const NodeId registrar : residents->second.registrars) {
      LocationFrames::send(endpoint_, registrar, LocationWithdrawalFrame{pid});
    }
  }
  if (residents->second.routes.empty()) residents_.erase(residents);
}

std::optional<Route> LocationRegistry::find_route(GlobalId pid, NodeId last_node) {
  const Member* member = membership_.find_member(last_node);
  const auto find_lookup = [&](GlobalId subject) {
    return &find_or_start_lookup({subject, last_node, member == nullptr ? 0 : member->version,
                                  !membership_.may_answer(last_node)});
  };
  const Lookup* lookup = find_lookup({pid.node, 0});
  if (!lookup->is_complete) lookup = find_lookup(pid);
  if (lookup->pending_count > 0) return std::nullopt;
  const auto route = lookup->routes.find(pid.serial);
  return route == lookup->routes.end() ? Route() : route->second;
}

void LocationRegistry::call_if_registrars_are_silent(GlobalId pid, Duration timeout,
                                                     std::function<void()> callback) {
  const std::vector<NodeId> registrars = select_reachable_registrars(pid.node);
  // This node has replied to itself, so kLateReplyTimeout applies.
  if (std::ranges::count(registrars, endpoint_.get_node_id()) > 0) return;
  for (const NodeId registrar : registrars) endpoint_.probe_peer(registrar);
  const auto has_answered = [this, probe_time = endpoint_.get_now()](NodeId registrar) {
    return endpoint_.has_answered_since(registrar, probe_time);
  };
  endpoint_.start_timer(timeout, [registrars, has_answered, callback = std::move(callback)] {
    if (std::ranges::none_of(registrars, has_answered)) callback();
  });
}

const LocationRegistry::Lookup& LocationRegistry::find_or_start_lookup(const LookupKey& key) {
  std::shared_ptr<Lookup>& lookup = lookups_[key];
  if (lookup != nullptr) return *lookup;
  const auto pid = std::get<GlobalId>(key);
  const std::vector<NodeId> registrars = select_reachable_registrars(pid.node);
  lookup = std::make_shared<Lookup>(Lookup{.pending_count = registrars.size()});

  const auto end_lookup = [this, lookup, key] {
    if (std::exchange(lookup->pending_count, 0) == 0) return;
    endpoint_.start_timer(lookup->is_complete ? kLookupLifetime : kIncompleteLookupLifetime,
                          [this, key] { lookups_.erase(key); });
    handle_lookup_end_();
  };
  const auto handle_reply = [this, lookup,
                             end_lookup](const std::optional<ListLocationsReply>& reply) {
    if (reply) {
      lookup->is_complete &= reply->is_complete;
      merge_routes(reply->routes, lookup->routes);
    }
    if (lookup->pending_count <= 1) return end_lookup();
    --lookup->pending_count;
    if (reply) endpoint_.start_timer(kLateReplyTimeout, end_lookup);
  };
  for (const NodeId registrar : registrars) {
    requests_.send_request(registrar, ListLocationsRequest{pid, std::get<bool>(key)}, handle_reply);
  }
  return *lookup;
}

ListLocationsReply LocationRegistry::answer_lookup(GlobalId pid) const {
  const auto entry = registrations_.find(pid.node);
  if (entry == registrations_.end()) return {};
  const RoutesBySerial& routes = entry->second;
  if (pid.serial == 0) {
    if (routes.size() > kMaxListedRouteCount) return {.is_complete = false};
    return {.routes = list_routes(routes)};
  }
  const auto route = routes.find(pid.serial);
  if (route == routes.end()) return {};
  return {.routes = {SerialRoute{pid.serial, route->second}}};
}

void LocationRegistry::handle_frame(NodeId /*source*/, ByteView payload) {
  LocationFrames::dispatch(
      payload,
      [this](const LocationAnnouncementFrame& frame) {
        merge_routes(frame.routes, registrations_[frame.home]);
        for (auto entry = subscribers_.lower_bound({frame.home, kNoNode});
             entry != subscribers_.end() && entry->first == frame.home;
             entry = subscribers_.upper_bound(*entry)) {
          LocationFrames::send(endpoint_, entry->second,
                               LocationUpdateFrame{frame.home, frame.routes});
        }
      },
      [this](LocationWithdrawalFrame frame) {
        registrations_[frame.pid.node].erase(frame.pid.serial);
      },
      [this](const LocationUpdateFrame& frame) { update_lookups(frame.home, frame.routes); });
}

void LocationRegistry::add_subscriber(NodeId home, NodeId node) {
  const auto entry = subscribers_.emplace(home, node);
  endpoint_.start_timer(kFailureTimeout + kLookupLifetime,
                        [this, entry] { subscribers_.erase(entry); });
}

void LocationRegistry::update_lookups(NodeId home, const std::vector<SerialRoute>& updates) {
  RoutesBySerial routes;
  merge_routes(updates, routes);
  for (const auto& [serial, route] : routes) {
    for (const GlobalId subject : {GlobalId{home, 0}, GlobalId{home, serial}}) {
      for (auto entry = lookups_.lower_bound({subject, kNoNode, 0, false});
           entry != lookups_.end() && std::get<GlobalId>(entry->first) == subject; ++entry)
        merge_routes({{serial, route}}, entry->second->routes);
    }
  }
}

void LocationRegistry::handle_epoch_end(NodeId peer) {
  if (!endpoint_.is_unreachable(peer)) handle_peer_reachable(peer);
}

void LocationRegistry::handle_peer_reachable(NodeId peer) {
  for (const auto& [home, residents] : residents_) {
    if (std::ranges::count(residents.registrars, peer) > 0) {
      announce_routes(peer, home, list_routes(residents.routes));
    }
  }
}

void LocationRegistry::handle_member_change(const Member& /*member*/) {
  if (!residents_.empty()) endpoint_.request_flush(ServiceId::kLocations);
}

void LocationRegistry::handle_flush() {
  for (auto& [home, residents] : residents_) {
    const auto previous = std::exchange(residents.registrars, select_registrars(home));
    for (const NodeId registrar : residents.registrars) {
      if (std::ranges::count(previous, registrar) == 0) {
        announce_routes(registrar, home, list_routes(residents.routes));
      }
    }
  }
}

/// Forgets the processes that died with their node, which cannot withdraw them.
void LocationRegistry::remove_orphaned_registrations() {
  for (auto& [home, routes] : registrations_) {
    erase_if(routes, [this](const auto& entry) {
      return endpoint_.has_exited(entry.second.node) ||
             membership_.find_member(entry.second.node) == nullptr;
    });
  }
  std::erase_if(registrations_, [](const auto& entry) { return entry.second.empty(); });
  endpoint_.start_timer(kSweepInterval, [this] { remove_orphaned_registrations(); });
}

}  // namespace alate
