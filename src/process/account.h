#pragma once

#include <atomic>
#include <string>

#include "base/ids.h"
#include "base/time.h"

namespace alate {

/// The CPU and memory that one client, one job, or one user's daemons use on this node.
/// Thread-safe. Workers add to the counters in batches, so they lag slightly.
class Account {
 public:
  Account(NodeId client_id, std::string user_name, std::string job_name)
      : client(client_id), user(std::move(user_name)), job(std::move(job_name)) {}

  /// Exponentially decayed CPU time. The account with the least runs first.
  Duration get_recent_usage() const {
    return Duration(recent_usage_.load(std::memory_order_relaxed));
  }
  Duration get_cpu_time() const { return Duration(cpu_time_.load(std::memory_order_relaxed)); }

  void charge_cpu(Duration elapsed) {
    recent_usage_.fetch_add(elapsed.count(), std::memory_order_relaxed);
    cpu_time_.fetch_add(elapsed.count(), std::memory_order_relaxed);
  }
  void decay_usage(double retained_fraction) {
    const auto removed = static_cast<int64_t>(get_recent_usage().count() * (1 - retained_fraction));
    recent_usage_.fetch_sub(removed, std::memory_order_relaxed);
  }

  const NodeId client;
  const std::string user;
  const std::string job;
  std::atomic<int64_t> memory_bytes = 0;
  std::atomic<uint64_t> messages_sent = 0;

 private:
  std::atomic<int64_t> recent_usage_ = 0;
  std::atomic<int64_t> cpu_time_ = 0;
};

}  // namespace alate
