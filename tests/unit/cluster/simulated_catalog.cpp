#include "unit/cluster/simulated_catalog.h"

#include <algorithm>

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRetryInterval = 250ms;

}  // namespace

void SimulatedQuorum::start_outage(Duration duration) {
  outage_end_time_ = std::max(outage_end_time_, network_.get_now() + duration);
}

bool SimulatedQuorum::has_access(const SimulatedNode& node) const {
  if (network_.get_now() < outage_end_time_) return false;
  const bool needs_gateway = !node.membership.get_self().is_permanent_server();
  size_t server_count = 0;
  size_t connected_count = 0;
  for (const auto& server : network_.get_nodes()) {
    if (server->is_crashed || !server->membership.get_self().is_permanent_server()) continue;
    ++server_count;
    if (!network_.are_connected(node.get_id(), server->get_id())) continue;
    if (needs_gateway && !server->is_paused && has_access(*server)) return true;
    ++connected_count;
  }
  return server_count == 0 || (!needs_gateway && 2 * connected_count > server_count);
}

SimulatedCatalog::~SimulatedCatalog() {
  for (const auto& [id, watch] : watches_) state_.get_feed().unsubscribe(watch.subscription);
}

void SimulatedCatalog::get_entry(std::string key, Callback callback) {
  send_request({[this, key] { return state_.get_entry(key); }, std::move(callback)});
}

void SimulatedCatalog::list_entries(CatalogRange range, Callback callback) {
  send_request({[this, range] { return state_.list_entries(range); }, std::move(callback)});
}

void SimulatedCatalog::commit_transaction(CatalogTransaction transaction, Callback callback) {
  send_request({.apply = [this, transaction] { return state_.commit_transaction(transaction); },
                .callback = std::move(callback),
                .is_write = true,
                .needs_second_disk = transaction.needs_second_disk});
}

void SimulatedCatalog::send_request(Request request) {
  ++request_count_;
  request.deadline = network_.get_now() + quorum_.request_timeout;
  network_.schedule_event(draw_delay(), [=, this] { deliver_request(request); });
}

void SimulatedCatalog::deliver_request(const Request& request) {
  const bool has_access = quorum_.has_access(node_);
  if (!has_access && network_.get_now() < request.deadline) {
    return network_.schedule_event(kRetryInterval, [=, this] { deliver_request(request); });
  }
  if (has_access && !network_.draw_boolean(quorum_.failure_probability)) {
    const CatalogResult result = request.apply();
    if (network_.draw_boolean(quorum_.failure_probability) ||
        (request.needs_second_disk && quorum_.is_second_disk_stalled))
      return fail_request(request, true);
    return complete_request(request, result, draw_delay());
  }
  const bool was_sent = network_.draw_boolean(0.6);
  if (was_sent && request.is_write && network_.draw_boolean(0.6)) {
    network_.schedule_event(network_.draw_duration({}, kMaxCommitDelay), request.apply);
  }
  fail_request(request, was_sent);
}

void SimulatedCatalog::fail_request(const Request& request, bool was_sent) {
  using enum CatalogFailure::Kind;
  const CatalogFailure failure{was_sent && request.is_write ? kUnknown : kNotApplied,
                               "the catalog has no quorum"};
  const Duration remaining = std::max<Duration>(request.deadline - network_.get_now(), {});
  const Duration delay = network_.draw_duration({}, remaining);
  if (quorum_.has_access(node_))
    quorum_.last_failure_time = std::max(quorum_.last_failure_time, network_.get_now() + delay);
  complete_request(request, {.failure = failure}, delay);
}

void SimulatedCatalog::complete_request(const Request& request, const CatalogResult& result,
                                        Duration delay) {
  network_.schedule_event(delay, [this, result, callback = request.callback] {
    network_.run_on_node(node_, [=] { callback(result); });
  });
}

WatchId SimulatedCatalog::start_watch(std::string prefix, Revision after_revision,
                                      WatchCallback callback) {
  const WatchId id = ++watch_count_;
  Watch& watch = watches_[id] = {std::move(callback)};
  watch.subscription = state_.get_feed().subscribe(std::move(prefix), after_revision,
                                                   [this, id, &watch](const WatchUpdate& update) {
                                                     watch.queued_updates.push_back(update);
                                                     if (watch.queued_updates.size() == 1)
                                                       schedule_watch_delivery(id, draw_delay());
                                                   });
  return id;
}

void SimulatedCatalog::schedule_watch_delivery(WatchId id, Duration delay) {
  const auto deliver_update = [this, id] {
    if (!watches_.contains(id)) return;
    if (!quorum_.has_access(node_)) return schedule_watch_delivery(id, kRetryInterval);
    Watch& watch = watches_.at(id);
    const WatchUpdate update = std::move(watch.queued_updates.front());
    const WatchCallback callback = watch.callback;
    watch.queued_updates.pop_front();
    if (!watch.queued_updates.empty()) schedule_watch_delivery(id, draw_delay() / 8);
    if (update.is_compacted) cancel_watch(id);
    callback(update);
  };
  network_.schedule_event(delay, [=, this] { network_.run_on_node(node_, deliver_update); });
}

void SimulatedCatalog::cancel_watch(WatchId watch) {
  if (const auto entry = watches_.extract(watch))
    state_.get_feed().unsubscribe(entry.mapped().subscription);
}

}  // namespace alate
