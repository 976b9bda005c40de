#include "node/components/name_component.h"

#include "base/format_count.h"
#include "bytecode/named_procedure.h"
#include "node/components/signal_component.h"
#include "node/proxy/messages.h"
#include "process/runtime.h"
#include "value/identity.h"
#include "value/symbol.h"

namespace alate {
namespace {

/// An announcement ends after this time, because its source may have failed.
constexpr std::chrono::seconds kAnnouncementLifetime{4};
constexpr std::chrono::seconds kAnnouncementInterval{1};
constexpr std::chrono::milliseconds kDepartureCheckInterval{500};
/// For this long both nodes have the name, so a search that visits the new node first finds it.
constexpr std::chrono::milliseconds kOverlapDuration{250};

bool is_local_daemon(Value pid) {
  const LockedProcess process = get_runtime().processes.find_process(pid);
  return process && process->owner->get_id().client == kNoNode;
}

}  // namespace

NameComponent::NameComponent(Node& node) : node_(node) {
  RequestService& requests = node.get_requests();
  requests.register_method<AdoptNameRequest>(std::bind_front(&NameComponent::adopt_name, this));
  requests.register_method<AnnounceNamesRequest>([this](const auto& request, auto respond) {
    handle_announcement(respond.get_requester(), request);
    respond();
  });
  requests.register_method<LocateProcessesRequest>(
      [this](const auto& request, auto respond) { respond(list_departed_routes(request.pids)); });
  requests.register_method<WithdrawNamesRequest>([](const auto& request, auto respond) {
    for (const std::string& name : request.names)
      get_runtime().names.withdraw_announced_name(respond.get_requester(), intern_symbol(name));
    respond();
  });
  get_runtime().names.set_removal_handler(std::bind_front(&NameComponent::withdraw_names, this));
}

Bytes NameComponent::encode_names(GlobalId pid) {
  Bytes names;
  if (!node_.get_membership().get_self().is_draining) return names;
  for (const std::string& name : get_runtime().names.list_names(make_pid(pid))) {
    ByteWriter(names).write_bytes(name);
    carried_names_.emplace(name, pid);
  }
  return names;
}

bool NameComponent::has_conflict(ByteView names, GlobalId pid) {
  for (ByteReader reader(names); !reader.is_at_end();) {
    const Value holder =
        get_runtime().names.find_registered_name(intern_symbol(reader.read_bytes()));
    if (holder.is_pid() && holder != make_pid(pid)) return true;
  }
  return false;
}

void NameComponent::register_remote_name(const std::string& name, GlobalId pid,
                                         std::function<void()> on_done) {
  node_.get_requests().send_request(
      node_.get_id(), AdoptNameRequest{.pid = pid, .name = name},
      [on_done = std::move(on_done)](std::optional<bool>) { on_done(); });
}

void NameComponent::restore_names(ByteView names, GlobalId pid) {
  Runtime& runtime = get_runtime();
  if (departed_pids_.erase(pid) != 0) runtime.names.remove_departed_process(make_pid(pid));
  for (ByteReader reader(names); !reader.is_at_end();) {
    const Value name = intern_symbol(reader.read_bytes());
    std::shared_ptr<Account> account;
    if (const LockedProcess process = runtime.processes.find_process(make_pid(pid)))
      account = process->get_account().shared_from_this();
    // The source learns of a conflict from adopt_name().
    if (account) runtime.names.register_name(name, make_pid(pid), runtime.processes, *account);
  }
}

void NameComponent::record_departure(GlobalId pid) {
  if (!get_runtime().names.add_departed_process(make_pid(pid))) return;
  departed_pids_.try_emplace(pid);
  schedule_departure_check();
}

void NameComponent::schedule_departure_check() {
  if (departed_pids_.empty() || std::exchange(is_departure_check_scheduled_, true)) return;
  node_.get_endpoint().start_timer(kDepartureCheckInterval, [this] {
    is_departure_check_scheduled_ = false;
    // A lookup can start an arrival, which changes `departed_pids_`.
    for (auto [pid, down_time] : std::exchange(departed_pids_, {})) {
      if (check_departed_process(pid, down_time)) departed_pids_.emplace(pid, down_time);
    }
    refresh_departed_routes();
    schedule_departure_check();
  });
}

void NameComponent::refresh_departed_routes() {
  SignalService& signals = node_.get_component<SignalComponent>().get_signal_service();
  std::map<NodeId, LocateProcessesRequest> requests;
  for (const auto& [pid, down_time] : departed_pids_)
    requests[signals.get_route(pid).node].pids.push_back(pid);
  for (const auto& entry : requests) {
    const NodeId peer = entry.first;
    if (node_.get_membership().is_down(peer) || !locating_nodes_.insert(peer).second) continue;
    node_.get_requests().send_request(peer, entry.second,
                                      [this, &signals, peer](const auto& locations) {
                                        locating_nodes_.erase(peer);
                                        if (!locations) return;
                                        for (const auto& [pid, route] : *locations)
                                          signals.get_resolver().update_route(pid, route);
                                      });
  }
}

TrailingList<Location> NameComponent::list_departed_routes(const std::vector<GlobalId>& pids) {
  SignalService& signals = node_.get_component<SignalComponent>().get_signal_service();
  TrailingList<Location> locations;
  for (const GlobalId pid : pids) {
    if (const Route route = signals.get_route(pid); route.node != node_.get_id())
      locations.push_back({pid, route});
  }
  return locations;
}

bool NameComponent::check_departed_process(GlobalId pid, std::optional<Instant>& down_time) {
  NameRegistry& names = get_runtime().names;
  if (!names.contains_process(make_pid(pid))) return false;
  Route route;
  const RouteStatus status =
      node_.get_component<SignalComponent>().get_signal_service().get_resolver().resolve_route(
          pid, route);
  if (status == RouteStatus::kLookingUp) return true;
  const bool is_down = status == RouteStatus::kDown || node_.get_membership().is_down(route.node);
  const Instant now = node_.get_endpoint().get_now();
  names.set_process_down(make_pid(pid), is_down);
  down_time = is_down ? std::optional(down_time.value_or(now)) : std::nullopt;
  if (!down_time || now - *down_time < kAbandonmentTimeout) return route.node != node_.get_id();
  names.unregister_process(make_pid(pid));
  return false;
}

void NameComponent::announce_daemon_names(NodeId destination) {
  Runtime& runtime = get_runtime();
  runtime.names.set_reports_removals(true);
  std::vector<RegisteredName> names;
  for (const auto& [name, pid] : runtime.names.list_entries()) {
    if (is_local_daemon(pid)) names.push_back({name, get_global_id(pid)});
  }
  runtime.names.set_reports_removals(!names.empty() || !announced_names_.empty());
  if (destination != announcement_destination_ && !announced_names_.empty())
    send_announcement(announcement_destination_, {});
  if (names != announced_names_ ||
      (!names.empty() && node_.get_endpoint().get_now() >= announcement_renewal_time_))
    send_announcement(destination, std::move(names));
}

void NameComponent::withdraw_names(const std::vector<std::string>& names) {
  const NodeLock lock;
  if (announced_names_.empty()) return;
  // The same process may register a name again, which leaves `announced_names_` unchanged.
  announcement_renewal_time_ = {};
  node_.get_requests().send_request(announcement_destination_, WithdrawNamesRequest{names});
}

void NameComponent::send_announcement(NodeId destination, std::vector<RegisteredName> names) {
  announcement_destination_ = destination;
  announced_names_ = std::move(names);
  announcement_renewal_time_ = node_.get_endpoint().get_now() + kAnnouncementInterval;
  node_.get_requests().send_request(destination, AnnounceNamesRequest{announced_names_});
}

void NameComponent::handle_announcement(NodeId source, const AnnounceNamesRequest& request) {
  std::vector<std::pair<std::string, Value>> names;
  names.reserve(request.names.size());
  for (const auto& [name, pid] : request.names) names.emplace_back(name, make_pid(pid));
  get_runtime().names.set_announced_names(source, names);
  TimerId& timer = announcement_expiry_timers_[source];
  node_.get_endpoint().cancel_timer(timer);
  timer = node_.get_endpoint().start_timer(kAnnouncementLifetime, [this, source] {
    announcement_expiry_timers_.erase(source);
    get_runtime().names.set_announced_names(source, {});
  });
}

void NameComponent::continue_drain(NodeId fallback, bool has_daemons,
                                   std::vector<std::string>& remaining) {
  has_daemons_ = has_daemons;
  for (auto& [name, pid] : get_runtime().names.list_entries()) {
    Registration registration(std::move(name), get_global_id(pid));
    if (!node_.get_scheduler().has_process(pid) && !conflicts_.contains(registration))
      moving_names_.try_emplace(std::move(registration), false);
  }
  for (auto& [registration, is_in_flight] : moving_names_) {
    if (fallback != kNoNode && !std::exchange(is_in_flight, true))
      send_name(registration, fallback);
  }
  if (!moving_names_.empty())
    remaining.push_back(format_count(moving_names_.size(), "registered name"));
}

void NameComponent::send_name(const Registration& registration, NodeId fallback) {
  const Membership& membership = node_.get_membership();
  const auto& [name, pid] = registration;
  const Member* host = membership.find_member(
      node_.get_component<SignalComponent>().get_signal_service().get_route(pid).node);
  const bool is_carried = carried_names_.contains(registration);
  const bool can_host = host != nullptr && host->is_permanent_server() &&
                        host->id != node_.get_id() && !membership.is_down(host->id) &&
                        (is_carried || !host->is_draining);
  const NodeId destination = can_host ? host->id : fallback;
  const auto remove_name = [this, registration] {
    if (has_daemons_ && moving_names_.contains(registration)) {
      moving_names_[registration] = false;  // They may still look it up.
      return;
    }
    moving_names_.erase(registration);
    carried_names_.erase(registration);
    const Value symbol = intern_symbol(registration.first);
    const Value process = make_pid(registration.second);
    if (get_runtime().names.find_registered_name(symbol) == process &&
        !get_scheduler().has_process(process))
      get_runtime().names.unregister_name(symbol);
  };
  node_.get_requests().send_request(
      destination, AdoptNameRequest{pid, is_carried && can_host, name},
      [this, registration, destination, remove_name](std::optional<bool> is_taken) {
        if (!is_taken) {
          moving_names_[registration] = false;
        } else if (*is_taken) {
          moving_names_.erase(registration);
          conflicts_[registration] = destination;
        } else {
          node_.get_endpoint().start_timer(kOverlapDuration, remove_name);
        }
      });
}

void NameComponent::adopt_name(const AdoptNameRequest& request,
                               Responder<AdoptNameRequest> respond) {
  static const Value kEntryPoint = find_named_procedure("register!").value();
  const Value pid = make_pid(request.pid);
  const bool is_carried = request.is_carried;
  const Pinned name(intern_symbol(request.name));
  const auto send_reply = [respond, pid, name, is_carried] {
    const NodeLock lock;
    const NameRegistry& names = get_runtime().names;
    Value owner = names.find_registered_name(name.get_value());
    if (!owner.is_pid() && !is_carried) owner = names.find_reservation(name.get_value());
    respond(owner.is_pid() && owner != pid);
  };
  // The process may have unregistered a carried name since it arrived.
  if (is_carried) return send_reply();
  const ScratchHeap scratch;
  Heap& heap = scratch.get_heap();
  get_scheduler().spawn_process(
      copy_to_message(heap, heap.make_list({kEntryPoint, kNull, name.get_value(), pid})),
      {.owner = get_scheduler().intern_owner({.user = node_.get_options().user}),
       .on_exit = [send_reply](ExitKind, Value) { send_reply(); }});
}

std::vector<std::string> NameComponent::describe_conflicts() const {
  std::vector<std::string> lines;
  lines.reserve(conflicts_.size());
  for (const auto& [registration, destination] : conflicts_) {
    const std::string name(get_symbol_name(intern_symbol(registration.first)));
    lines.push_back("the name " + name + " stays on " + node_.get_name() +
                    ", because another process has it on " + node_.get_node_name(destination));
  }
  return lines;
}

void NameComponent::end_drain() {
  if (!announced_names_.empty()) send_announcement(announcement_destination_, {});
  get_runtime().names.set_reports_removals(false);
  carried_names_.clear();
  moving_names_.clear();
  conflicts_.clear();
}

}  // namespace alate
