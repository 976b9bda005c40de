#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "cluster/storage/datasets/dataset_memory.h"
#include "cluster/tasks/task_level.h"

namespace alate {

/// Keeps the loads for tasks from running ahead of those tasks. The *window* of a TaskLevel is the
/// datasets that were loaded for its tasks which have not ended.
///
/// 1. A window takes a quarter of the memory's capacity, and all together three quarters.
/// 2. A level may always have one dataset, so nested tasks and other clients do not wait for a
/// scan.
/// 3. A window grows while its tasks leave workers idle, because they may be waiting for each
/// other.
class ScanWindows {
  struct Ticket;

 public:
  /// A task's part of a window, or its position in the queue for one. It ends with its destruction,
  /// which needs the node's lock.
  struct Lease {
    std::shared_ptr<Ticket> ticket;
  };
  /// Gets the value, or null if the load has failed or did not add it to the memory.
  using LoadCallback = std::function<void(LeasedValue)>;
  using LoadFunction = std::function<void(const LoadCallback&)>;

  ScanWindows(const StorageContext& context, const DatasetMemory& memory)
      : context_(context), memory_(memory) {}

  /// Runs `start_load` once the window of `level` has room for `size` bytes or contains `name`,
  /// which may be during the call. If `lease` has ended by then, `on_cancel` runs instead.
  void request_load(const TaskLevel& level, const std::string& name, int64_t size,
                    const std::weak_ptr<Lease>& lease, LoadFunction start_load,
                    std::function<void()> on_cancel);

 private:
  struct Request {
    std::string name;
    int64_t size = 0;
    std::weak_ptr<Lease> lease;
    LoadFunction start_load;
    std::function<void()> on_cancel;
  };
  struct Window {
    std::deque<Request> requests;
    size_t ticket_count = 0;
    size_t loading_count = 0;
    int64_t byte_count = 0;
    int64_t quarter_count = 1;  // Its limit.
    Duration idle_time{};       // For how long it has had requests, no load and an idle worker.
  };

  bool has_room(const Window& window, const Request& request) const;
  void grant_request(const TaskLevel& level, const Request& request);
  void end_ticket(const Ticket& ticket);
  void grant_requests();
  void schedule_idle_check();
  void update_idle_times();

  StorageContext context_;
  const DatasetMemory& memory_;
  std::map<TaskLevel, Window> windows_;  // Each has a request or a ticket, or a timer is due.
  std::map<std::string, std::weak_ptr<Ticket>> tickets_;
  int64_t byte_count_ = 0;
  bool is_grant_scheduled_ = false;
  bool is_idle_check_scheduled_ = false;
  CallbackGuard guard_;
};

}  // namespace alate
