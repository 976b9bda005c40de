#include "cluster/tasks/flow_limiter.h"

#include <algorithm>
#include <utility>

namespace alate {
namespace {

using namespace std::chrono_literals;

/// A flow joins a ticket of its account that is at most this old, as those of an `async` loop do.
constexpr Duration kTicketJoinDuration = 50ms;
constexpr Duration kUnsaturatedTicketLifetime = 100ms;
constexpr Duration kForcedExpiryInterval = 1s;
constexpr Duration kOverdueAge = 1s;
constexpr size_t kMinOverdueCreditCount = 2;
constexpr size_t kCreditsPerOverdueCredit = 3;
constexpr Duration kRetryInterval = 10ms;
/// One in this many admissions takes the oldest ticket.
constexpr uint64_t kOldestTicketPeriod = 4;

}  // namespace

FlowLimiter::FlowLimiter(Endpoint& endpoint, Callbacks callbacks)
    : endpoint_(endpoint), callbacks_(std::move(callbacks)) {}

void FlowLimiter::add_flow(const TaskFlowPtr& flow) {
  TicketPtr& ticket = latest_tickets_[flow->level.account];
  if (!ticket || endpoint_.get_now() - ticket->creation_time > kTicketJoinDuration)
    ticket = create_ticket(*flow);
  flow->ticket = ticket;
  const bool is_exempt = ++ticket->flow_count == 1 && flow->route_count == 1;
  flow->is_held = !is_exempt && waiting_tickets_.contains(ticket->serial);
  if (flow->is_held) ticket->held_flows.push_back(flow);
}

FlowLimiter::TicketPtr FlowLimiter::create_ticket(const TaskFlow& flow) {
  auto ticket = std::make_shared<FlowTicket>(FlowTicket{
      flow.serial, flow.level.account, flow.service, flow.service->get_rank().user,
      endpoint_.get_now(), endpoint_.get_now() + kOverdueAge - flow.upstream_queue_time});
  if (waiting_tickets_.empty() && admitted_tickets_.size() >= credit_count_)
    expire_tickets(ticket->account);
  if (is_admissible(*ticket)) {
    admit_ticket(ticket);
  } else {
    waiting_tickets_.emplace(ticket->serial, ticket);
    schedule_admission(kRetryInterval);
  }
  return ticket;
}

void FlowLimiter::remove_flow(TaskFlow& flow) {
  flow.is_held = false;
  const TicketPtr ticket = std::move(flow.ticket);
  if (--ticket->flow_count > 0) return;
  if (const auto entry = latest_tickets_.find(ticket->account);
      entry != latest_tickets_.end() && entry->second == ticket)
    latest_tickets_.erase(entry);
  admitted_tickets_.erase(ticket->serial);
  waiting_tickets_.erase(ticket->serial);
  count_tickets();
  schedule_admission(Duration::zero());
}

bool FlowLimiter::is_admissible(const FlowTicket& ticket) const {
  const auto entry = ticket_counts_.find(ticket.user);
  const bool has_ticket = entry != ticket_counts_.end();
  if (has_ticket && entry->second + 2 <= max_user_ticket_count_) return true;
  if (endpoint_.get_now() < ticket.overdue_time) {
    return admitted_tickets_.size() - overdue_ticket_count_ < credit_count_ ||
           (!has_ticket && ticket_counts_.size() < credit_count_);
  }
  const size_t max_count =
      std::max(credit_count_ / kCreditsPerOverdueCredit, kMinOverdueCreditCount);
  return admitted_tickets_.size() < credit_count_ &&
         (overdue_ticket_count_ < max_count || !is_saturated_);
}

void FlowLimiter::admit_ticket(const TicketPtr& ticket) {
  ticket->admission_time = endpoint_.get_now();
  ticket->was_overdue = ticket->admission_time >= ticket->overdue_time;
  admitted_tickets_.emplace(ticket->serial, ticket);
  count_tickets();
  for (const auto& weak_flow : std::exchange(ticket->held_flows, {})) {
    const TaskFlowPtr flow = weak_flow.lock();
    if (flow && std::exchange(flow->is_held, false)) callbacks_.on_release(flow);
  }
}

void FlowLimiter::admit_waiting_tickets() {
  expire_tickets();
  const auto find_admissible = [this](auto begin, auto end) {
    const auto entry =
        std::find_if(begin, end, [this](const auto& item) { return is_admissible(*item.second); });
    return entry != end ? entry->second : nullptr;
  };
  while (const TicketPtr ticket =
             admission_count_ % kOldestTicketPeriod == 0
                 ? find_admissible(waiting_tickets_.begin(), waiting_tickets_.end())
                 : find_admissible(waiting_tickets_.rbegin(), waiting_tickets_.rend())) {
    ++admission_count_;
    waiting_tickets_.erase(ticket->serial);
    admit_ticket(ticket);
  }
  schedule_admission(kRetryInterval);
}

// Under overload every job takes long, so age alone ends only one ticket at a time.
void FlowLimiter::expire_tickets(std::optional<uint64_t> arriving_account) {
  const Instant now = endpoint_.get_now();
  const auto get_age = [now](const TicketMap::value_type& entry) {
    return now - entry.second->admission_time;
  };
  credit_count_ = callbacks_.count_credits();
  is_saturated_ = callbacks_.is_saturated();
  std::erase_if(admitted_tickets_, [&](const auto& entry) {
    const FlowTicket& ticket = *entry.second;
    return !ticket.service->is_interactive() ||
           (!is_saturated_ &&
            (get_age(entry) >= kUnsaturatedTicketLifetime || ticket.account == arriving_account));
  });
  const auto oldest = std::ranges::max_element(admitted_tickets_, {}, get_age);
  if (oldest != admitted_tickets_.end() &&
      std::min(get_age(*oldest), now - forced_expiry_time_) >= kForcedExpiryInterval) {
    admitted_tickets_.erase(oldest);
    forced_expiry_time_ = now;
  }
  count_tickets();
}

void FlowLimiter::count_tickets() {
  ticket_counts_.clear();
  max_user_ticket_count_ = overdue_ticket_count_ = 0;
  for (const auto& [serial, ticket] : admitted_tickets_) {
    max_user_ticket_count_ = std::max(max_user_ticket_count_, ++ticket_counts_[ticket->user]);
    overdue_ticket_count_ += size_t{ticket->was_overdue};
  }
}

void FlowLimiter::schedule_admission(Duration delay) {
  if (waiting_tickets_.empty() ||
      (admission_timer_ != TimerId() && admission_timer_.first <= endpoint_.get_now() + delay))
    return;
  endpoint_.cancel_timer(admission_timer_);
  admission_timer_ = endpoint_.start_timer(delay, [this] {
    admission_timer_ = {};
    admit_waiting_tickets();
  });
}

}  // namespace alate
