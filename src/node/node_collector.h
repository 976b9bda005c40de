#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <span>
#include <thread>
#include <unordered_map>
#include <vector>

#include "base/time.h"
#include "node/weak_key_analysis.h"

namespace alate {

class CollectionCycle;
class Fiber;
class Node;
class NodeObject;
class Scheduler;

/// Frees the symbols, code, segments, cells and proxies that nothing on this node refers to.
///
/// It runs CollectionCycle on a thread of its own, and stops only one process at a time. A cycle
/// starts when the shared space has grown enough, and every few seconds, since a dropped proxy must
/// be released whether or not anything is allocated. Thread-safe.
///
/// With ALATE_COLLECTOR=stress, cycles run continuously, each verifies the rooting invariant of
/// NodeObject before it sweeps, and freed blocks are poisoned. That turns a rare corruption into an
/// abort. It is off because it costs a core per node: turn it on to test a change to any holder of
/// shared pointers. See journal/node-collector.md.
class NodeCollector {
 public:
  explicit NodeCollector(Node& node);
  ~NodeCollector();

  // The thread must run only while the workers do. Neither may be called under the NodeLock.
  void start_thread();
  void stop_thread();

  /// Calls `on_complete`, under the NodeLock, after a whole cycle that starts after this call.
  void request_cycle(std::function<void()> on_complete);

 private:
  struct LargeHeap {
    size_t size = 0;
    uint64_t last_growth_cycle = 0;
    uint64_t last_visit_cycle = 0;
    uint64_t last_collection_cycle = 0;
  };

  void run_thread();
  void run_cycle();
  void await_safepoints();
  void report_idle_graph(CollectionCycle& cycle, std::span<const NodeObject* const> exports);
  void verify_marks();
  bool visit_fiber(const Fiber& fiber, Value mailbox_root, bool is_share_crowded);

  Scheduler& scheduler_;
  const bool is_stress_mode_;
  std::thread thread_;
  // Of the cycles so far; only the thread uses them.
  uint64_t cycle_count_ = 0;
  std::unordered_map<const Fiber*, LargeHeap> large_heaps_;
  WeakKeyAnalysis weak_keys_;
  size_t heap_bytes_ = 0;
  Instant next_report_time_;

  std::mutex mutex_;  ///< Guards the members below.
  std::condition_variable wakeup_;
  std::vector<std::function<void()>> callbacks_;
  bool is_stopping_ = false;
};

}  // namespace alate
