#pragma once

#include <boost/container/flat_map.hpp>
#include <functional>
#include <map>

#include "cluster/tasks/task_flow.h"

namespace alate {

/// The top-level flows that one account has sent to one server within a short time: roughly, a job.
struct FlowTicket {
  uint64_t serial = 0;
  uint64_t account = 0;
  std::shared_ptr<AttainedService> service;
  const void* user = nullptr;  ///< Only for comparison.
  Instant creation_time;
  Instant overdue_time;
  Instant admission_time;
  bool was_overdue = false;  ///< At its admission.
  size_t flow_count = 0;
  std::vector<std::weak_ptr<TaskFlow>> held_flows;
};

/// Limits the jobs that a server distributes at one time: each admitted ticket takes a credit.
/// Executors share their cores among all jobs that they have, so an overloaded cluster would
/// otherwise advance every job and finish none.
///
/// Invariants:
/// 1. While a ticket waits, a credit is freed at least once a second, so tasks that wait for each
///    other cannot deadlock. A ticket counts only briefly if tasks do not wait for workers, and not
///    at all as batch work.
/// 2. A ticket does not wait while another user has at least two more admitted ones.
/// 3. Most admissions take the newest ticket, so latency recovers as soon as an overload ends. The
///    others take the oldest, so none starves.
/// 4. A ticket's first flow never waits if it has one task.
/// 5. A ticket is *overdue* once its job has waited for a second, here or at its client. While
/// tasks wait for workers, those take
///    at most a third of the credits, or two, and new tickets do not wait for them. So the backlog
///    of a burst delays no later job, and leaves the executors' queues short.
class FlowLimiter {
 public:
  struct Callbacks {
    std::function<size_t()> count_credits;
    /// Whether more tasks would only wait in queues.
    std::function<bool()> is_saturated;
    std::function<void(const TaskFlowPtr&)> on_release;
  };

  FlowLimiter(Endpoint& endpoint, Callbacks callbacks);

  /// Sets the flow's `ticket`, and `is_held` until Callbacks::on_release if it must wait.
  void add_flow(const TaskFlowPtr& flow);
  /// Call when a flow with a ticket has ended.
  void remove_flow(TaskFlow& flow);
  bool has_waiting_ticket() const { return !waiting_tickets_.empty(); }

 private:
  using TicketPtr = std::shared_ptr<FlowTicket>;
  using TicketMap = std::map<uint64_t, TicketPtr>;

  TicketPtr create_ticket(const TaskFlow& flow);
  bool is_admissible(const FlowTicket& ticket) const;
  void admit_ticket(const TicketPtr& ticket);
  void admit_waiting_tickets();
  void expire_tickets(std::optional<uint64_t> arriving_account = std::nullopt);
  void count_tickets();
  void schedule_admission(Duration delay);

  Endpoint& endpoint_;
  Callbacks callbacks_;
  TicketMap latest_tickets_;                                       // By account.
  TicketMap admitted_tickets_;                                     // By serial, while they count.
  TicketMap waiting_tickets_;                                      // By serial.
  boost::container::flat_map<const void*, size_t> ticket_counts_;  // Admitted, by user.
  size_t max_user_ticket_count_ = 0;
  size_t overdue_ticket_count_ = 0;  // Admitted.
  // As of the last expire_tickets.
  size_t credit_count_ = 0;
  bool is_saturated_ = false;
  Instant forced_expiry_time_;
  uint64_t admission_count_ = 0;
  TimerId admission_timer_;
};

}  // namespace alate
