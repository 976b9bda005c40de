#include "cluster/groups/local_members.h"

namespace alate {
namespace {

constexpr std::chrono::milliseconds kRetryDelay{250};

}  // namespace

LocalMembers::LocalMembers(const GroupContext& context, HostRegistration& registration,
                           RouteResolver& resolver)
    : context_(context), registration_(registration), resolver_(resolver) {
  context.requests.register_method<BeginLookupRequest>(
      [this](const auto& request, auto respond) { respond(begin_lookup(request.group)); });
  context.requests.register_method<ListMembersRequest>(
      [this](const auto& request, auto respond) { respond(list_members(request)); });
  context.requests.register_method<StartArrivalsRequest>([this](const auto& request, auto respond) {
    start_arrivals(request.arrivals);
    respond();
  });
}

void LocalMembers::add_member(GroupId group, GlobalId pid) {
  Group& entry = groups_[group];
  if (entry.members.empty()) entry.reservation = registration_.share_reservation(group);
  entry.members.insert(pid);
}

void LocalMembers::remove_member(GroupId group, GlobalId pid) {
  const auto entry = groups_.find(group);
  if (entry == groups_.end()) return;
  entry->second.members.erase(pid);
  if (entry->second.members.empty()) groups_.erase(entry);
}

void LocalMembers::record_departure(GroupId group, const Location& location) {
  const auto entry = groups_.find(group);
  if (entry == groups_.end()) return;
  const std::pair key(group, ++departure_count_);
  if (is_enabled(Safeguard::kGroupDepartureLog)) departures_.emplace(key, location.pid);
  context_.endpoint.start_timer(kDepartureRetention, [this, key] {
    departures_.erase(key);
    discarded_departure_count_ = key.second;
  });
  const NodeId destination = location.route.node;
  std::vector<Transit>& transits = transits_by_destination_[destination];
  transits.push_back({group, location, entry->second.reservation});
  remove_member(group, location.pid);
  if (transits.size() == 1) confirm_arrivals(destination);
}

void LocalMembers::confirm_arrivals(NodeId destination) {
  StartArrivalsRequest request;
  for (const Transit& transit : transits_by_destination_.at(destination))
    request.arrivals.push_back(transit.location);
  const size_t count = request.arrivals.size();
  // The destination has had keys since before the commit, unless it has ended or has no members.
  const auto handle_keys = [=, this](const CatalogResult& page) {
    if (!page.failure && page.entries.empty()) return end_transits(destination, count);
    context_.endpoint.start_timer(kRetryDelay, [=, this] { confirm_arrivals(destination); });
  };
  context_.requests.send_request(destination, request, [=, this](std::optional<EmptyReply> reply) {
    if (reply || context_.endpoint.has_exited(destination)) return end_transits(destination, count);
    context_.catalog.list_entries({.prefix = make_index_prefix(destination), .limit = 1},
                                  handle_keys);
  });
}

void LocalMembers::end_transits(NodeId destination, size_t count) {
  std::vector<Transit>& transits = transits_by_destination_.at(destination);
  transits.erase(transits.begin(), transits.begin() + static_cast<ptrdiff_t>(count));
  if (!transits.empty()) return confirm_arrivals(destination);
  transits_by_destination_.erase(destination);
}

void LocalMembers::start_arrivals(const std::vector<Location>& arrivals) {
  for (const auto& [pid, route] : arrivals) resolver_.update_route(pid, route);
}

BeginLookupReply LocalMembers::begin_lookup(GroupId group) const {
  BeginLookupReply reply{departure_count_};
  if (!is_enabled(Safeguard::kGroupForwarding)) return reply;
  for (const auto& [destination, transits] : transits_by_destination_) {
    for (const Transit& transit : transits) {
      if (transit.group == group) reply.members_in_transit.push_back(transit.location);
    }
  }
  return reply;
}

ListMembersReply LocalMembers::list_members(const ListMembersRequest& request) {
  if (request.departure_count < discarded_departure_count_) return {};
  start_arrivals(request.arrivals);
  std::vector<GlobalId> members;
  if (const auto entry = groups_.find(request.group); entry != groups_.end())
    members.assign(entry->second.members.begin(), entry->second.members.end());
  for (auto entry = departures_.upper_bound({request.group, request.departure_count});
       entry != departures_.end() && entry->first.first == request.group; ++entry) {
    members.push_back(entry->second);
  }
  return {std::move(members)};
}

}  // namespace alate
