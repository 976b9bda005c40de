#include "cluster/storage/datasets/scan_windows.h"

#include <algorithm>
#include <utility>

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr int64_t kMaxQuarterCount = 3;
constexpr Duration kIdleCheckInterval = 250ms;
constexpr Duration kGrowthIdleTime = 1s;
/// After this time one more load exceeds the limits. A value that does not fit is charged to its
/// task, so tasks that wait for each other end with a limit error.
constexpr Duration kOverflowIdleTime = 10s;

}  // namespace

/// One dataset in a window. All tasks on it share the ticket.
struct ScanWindows::Ticket {
  TaskLevel level;
  std::string name;
  int64_t size = 0;
  bool is_loading = true;
  LeasedValue value;
};

void ScanWindows::request_load(const TaskLevel& level, const std::string& name, int64_t size,
                               const std::weak_ptr<Lease>& lease, LoadFunction start_load,
                               std::function<void()> on_cancel) {
  Request request{name, size, lease, std::move(start_load), std::move(on_cancel)};
  if (size == 0 || tickets_.contains(name)) return grant_request(level, request);
  Window& window = windows_[level];
  if (window.requests.empty() && has_room(window, request)) return grant_request(level, request);
  window.requests.push_back(std::move(request));
  schedule_idle_check();
}

bool ScanWindows::has_room(const Window& window, const Request& request) const {
  if (request.lease.expired() || window.ticket_count == 0 ||
      window.idle_time >= kOverflowIdleTime || tickets_.contains(request.name))
    return true;
  const int64_t quarter_bytes = memory_.compute_capacity() / 4;
  return window.byte_count + request.size <= window.quarter_count * quarter_bytes &&
         byte_count_ + request.size <= kMaxQuarterCount * quarter_bytes;
}

void ScanWindows::grant_request(const TaskLevel& level, const Request& request) {
  if (request.lease.expired()) return request.on_cancel();
  std::weak_ptr<Ticket>& shared_ticket = tickets_[request.name];
  std::shared_ptr<Ticket> ticket = shared_ticket.lock();
  if (!ticket) {
    const auto on_end = guard_.wrap([this](const Ticket& ended) { end_ticket(ended); });
    ticket.reset(new Ticket{level, request.name, request.size}, [on_end](const Ticket* ended) {
      on_end(*ended);
      delete ended;
    });
    shared_ticket = ticket;
    Window& window = windows_[level];
    ++window.ticket_count;
    ++window.loading_count;
    window.byte_count += request.size;
    window.idle_time = {};
    byte_count_ += request.size;
  }
  request.lease.lock()->ticket = ticket;
  request.start_load([this, weak_ticket = std::weak_ptr(ticket)](LeasedValue value) {
    const std::shared_ptr<Ticket> loaded = weak_ticket.lock();
    if (!loaded) return;
    if (std::exchange(loaded->is_loading, false)) --windows_.at(loaded->level).loading_count;
    if (value) loaded->value = std::move(value);
  });
}

void ScanWindows::end_ticket(const Ticket& ticket) {
  tickets_.erase(ticket.name);
  Window& window = windows_.at(ticket.level);
  --window.ticket_count;
  if (ticket.is_loading) --window.loading_count;
  window.byte_count -= ticket.size;
  byte_count_ -= ticket.size;
  if (std::exchange(is_grant_scheduled_, true)) return;
  context_.endpoint.start_timer({}, guard_.wrap([this] {
    is_grant_scheduled_ = false;
    grant_requests();
  }));
}

// The smallest window is first, so that concurrent scans get equal shares.
void ScanWindows::grant_requests() {
  while (true) {
    auto selected = windows_.end();
    for (auto entry = windows_.begin(); entry != windows_.end(); ++entry) {
      const Window& window = entry->second;
      if (!window.requests.empty() && has_room(window, window.requests.front()) &&
          (selected == windows_.end() || window.byte_count < selected->second.byte_count))
        selected = entry;
    }
    if (selected == windows_.end()) break;
    const Request request = std::move(selected->second.requests.front());
    selected->second.requests.pop_front();
    grant_request(selected->first, request);
  }
  std::erase_if(windows_, [](const auto& entry) {
    return entry.second.requests.empty() && entry.second.ticket_count == 0;
  });
}

void ScanWindows::schedule_idle_check() {
  if (std::exchange(is_idle_check_scheduled_, true)) return;
  context_.endpoint.start_timer(kIdleCheckInterval, guard_.wrap([this] { update_idle_times(); }));
}

void ScanWindows::update_idle_times() {
  is_idle_check_scheduled_ = false;
  const bool has_idle_worker = context_.host.has_idle_worker();
  for (auto& [level, window] : windows_) {
    const bool is_idle = has_idle_worker && window.loading_count == 0 && !window.requests.empty();
    window.idle_time = is_idle ? window.idle_time + kIdleCheckInterval : Duration::zero();
    if (window.idle_time >= kGrowthIdleTime)
      window.quarter_count = std::min(window.quarter_count + 1, kMaxQuarterCount);
    if (!window.requests.empty()) schedule_idle_check();
  }
  grant_requests();
}

}  // namespace alate
