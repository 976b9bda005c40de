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
  Instant admission_time;
  size_t flow_count = 0;
  std::vector<std::weak_ptr<TaskFlow>> held_flows;
};

/// Limits the accounts whose tasks a server distributes at one time. Distributing a job costs every
/// executor time before any task runs, so an overloaded cluster would otherwise do nothing else.
///
/// Invariants:
/// 1. An admitted ticket counts for a bounded time, so tasks that wait for each other cannot
///    deadlock. It counts only briefly if tasks start promptly, and not at all as batch work.
/// 2. A ticket does not wait while another user has at least two more admitted accounts.
/// 3. Most admissions take the newest ticket, so latency recovers as soon as an overload ends. The
///    others take the oldest, so none starves.
/// 4. A ticket's first flow never waits if it has one task.
class FlowLimiter {
 public:
  struct Callbacks {
    /// Whether more tasks would only wait in queues.
    std::function<bool()> is_saturated;
    std::function<void(const TaskFlowPtr&)> on_release;
  };

  FlowLimiter(Endpoint& endpoint, size_t thread_count, Callbacks callbacks);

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
  void expire_tickets();
  void count_accounts();
  void schedule_admission(Duration delay);

  Endpoint& endpoint_;
  const size_t max_account_count_;
  Callbacks callbacks_;
  TicketMap latest_tickets_;    // By account.
  TicketMap admitted_tickets_;  // By account: the last one admitted, while it counts.
  TicketMap waiting_tickets_;   // By serial.
  boost::container::flat_map<const void*, size_t> account_counts_;  // Admitted, by user.
  size_t max_user_account_count_ = 0;
  uint64_t admission_count_ = 0;
  TimerId admission_timer_;
};

}  // namespace alate
