// A cycle waits for the long calls in progress, up to four times. Until then the node keeps its
// unreferenced symbols, code and segments.

#include "node/node_collector.h"

#include <pthread.h>

#include <algorithm>

#include "base/block_allocator.h"
#include "base/resource_usage.h"
#include "base/system_allocator.h"

#include "base/backoff.h"
#include "codec/segments/segment_instance.h"
#include "codec/wire/segment_blob.h"
#include "node/idle_graph_builder.h"
#include "node/node.h"
#include "node/proxy/reference_component.h"
#include "node/share_census.h"
#include "objects/private_weak_table.h"
#include "objects/proxy.h"
#include "process/runtime.h"
#include "value/collection_cycle.h"
#include "value/mutator_scope.h"
#include "vm/fiber.h"

namespace alate {
namespace {

using std::chrono::milliseconds;

constexpr size_t kMinGrowthSize = size_t{8} << 20;
/// Checkpoints of garbage count toward the node's limit in codec/wire/segment_bundle.cpp.
constexpr size_t kMaxCheckpointEntryGrowth = 4096;
constexpr Duration kStressPollInterval = milliseconds(1);
constexpr Duration kBusyPollInterval = milliseconds(25);
constexpr Duration kIdlePollInterval = milliseconds(1000);
/// The period of cycles without growth is this multiple of a cycle's CPU time, within the bounds.
constexpr int kPeriodPerCycleTime = 1000;
constexpr Duration kMinPeriod = milliseconds(1500);
constexpr Duration kMaxPeriod = milliseconds(15000);
constexpr Duration kMaxUrgentPeriod = milliseconds(3500);  // A proxy in garbage takes two cycles.
constexpr size_t kCostlyGarbageSize = size_t{1} << 20;
constexpr size_t kCrowdedGarbageSize = 1024;
constexpr size_t kLargeHeapSize = size_t{64} << 10;
/// The period of idle graph reports is this multiple of the CPU time of one, or the minimum.
constexpr int kPeriodPerReportTime = 50;
constexpr Duration kMinReportPeriod = milliseconds(250);
constexpr size_t kStepSize = 64;

bool read_stress_mode() {
  const char* value = std::getenv("ALATE_COLLECTOR");
  const std::string mode = value == nullptr || *value == '\0' ? "normal" : value;
  if (mode != "normal" && mode != "stress") {
    throw std::invalid_argument("ALATE_COLLECTOR must be normal or stress, not " + mode);
  }
  return mode == "stress";
}

/// Decides when the next cycle starts.
class CycleSchedule {
 public:
  CycleSchedule() { poll_interval_.set_delay(kIdlePollInterval); }

  Duration get_poll_interval() const { return poll_interval_.get_delay(); }

  /// Growth starts a cycle once it is half of what the cycle has to scan, `heap_bytes` included.
  bool poll_is_due(size_t heap_bytes) {
    const size_t previous_bytes = allocated_bytes_;
    allocated_bytes_ = get_shared_space_usage().allocated_bytes;
    const bool is_busy = allocated_bytes_ - previous_bytes > kMinGrowthSize / 16;
    is_busy ? poll_interval_.reset_delay() : poll_interval_.increase_delay();
    const size_t growth_limit = std::max(
        kMinGrowthSize, std::min<size_t>((last_usage_.live_bytes + heap_bytes) / 2,
                                         get_runtime().owners.get_budget()->max_bytes / 20));
    const size_t growth = allocated_bytes_ - last_usage_.allocated_bytes;
    const bool is_urgent =
        Proxy::get_live_count() != 0 || growth >= kCostlyGarbageSize || has_grown();
    const Duration period =
        std::clamp(last_cpu_time_ * kPeriodPerCycleTime, is_urgent ? kMinPeriod : kMaxUrgentPeriod,
                   is_urgent ? kMaxUrgentPeriod : kMaxPeriod);
    return growth >= growth_limit ||
           SegmentBlob::get_checkpoint_entry_count() >=
               last_checkpoint_entry_count_ + kMaxCheckpointEntryGrowth ||
           Clock::now() >= last_cycle_end_ + period;
  }

  void record_cycle(Duration cpu_time) {
    last_cycle_end_ = Clock::now();
    last_cpu_time_ = cpu_time;
    last_checkpoint_entry_count_ = SegmentBlob::get_checkpoint_entry_count();
    last_cycle_growth_ = allocated_bytes_ - last_usage_.allocated_bytes;
    last_usage_ = {get_shared_space_usage().live_bytes, allocated_bytes_};
  }

  /// Whether the shared space has grown substantially before the latest cycle.
  bool has_grown() const { return last_cycle_growth_ >= kCostlyGarbageSize; }

  /// True once for the first quiet periodic cycle after substantial growth.
  bool take_burst_end(bool is_periodic) {
    if (!is_periodic || has_grown()) {
      burst_growth_ += last_cycle_growth_;
      return false;
    }
    return std::exchange(burst_growth_, 0) >= kCostlyGarbageSize;
  }

 private:
  SharedSpaceUsage last_usage_ = get_shared_space_usage();
  size_t allocated_bytes_ = last_usage_.allocated_bytes;
  Backoff poll_interval_{{kBusyPollInterval, kIdlePollInterval}};
  Instant last_cycle_end_ = Clock::now();
  Duration last_cpu_time_{};
  size_t last_cycle_growth_ = 0;
  size_t last_checkpoint_entry_count_ = 0;
  size_t burst_growth_ = 0;
};

/// Whether it matters if garbage in a heap keeps `owner` alive.
bool is_costly_to_retain(const NodeObject& owner, size_t costly_size) {
  if (owner.get_type() == ObjectType::kSegment) {
    const auto& segment = static_cast<const SegmentInstance&>(owner);
    return segment.get_size() >= costly_size && segment.get_kind() != SegmentKind::kDataset;
  }
  return BoundObject::is_bound_type(owner.get_type()) &&
         !static_cast<const BoundObject&>(owner).has_flag(BoundObject::kConsole);
}

/// Returns whether `fiber` refers to anything that is costly to retain.
bool mark_fiber(const Fiber& fiber, Value mailbox_root, size_t costly_size,
                WeakKeyAnalysis& weak_keys) {
  bool has_weak_values = false;
  if (PrivateWeakTable::is_any_used) {
    fiber.visit_shared_pointers([&, marker = PrivateWeakTable::get_marker()](Value pointer) {
      has_weak_values |= pointer == marker;
    });
  }
  if (has_weak_values) weak_keys.mark_fiber(fiber, mailbox_root);
  bool has_costly_reference = has_weak_values;
  fiber.visit_shared_pointers([&](Value pointer) {
    const NodeObject& owner = find_owner(pointer);
    if (!has_weak_values) owner.mark();
    has_costly_reference |= is_costly_to_retain(owner, costly_size);
  });
  return has_costly_reference;
}

/// The object of each grant to another node, or none if no cycle can pass through this node.
std::vector<const NodeObject*> list_export_pins() {
  std::vector<const NodeObject*> objects;
  if (Proxy::get_live_count() == 0) return objects;
  const NodeLock lock;
  const ReferenceService& references = get_node().get_component<ReferenceComponent>().get_service();
  for (const BoundHandle* handle : references.list_granted_objects()) {
    objects.push_back(static_cast<const BoundObject*>(handle));
  }
  return objects;
}

}  // namespace

NodeCollector::NodeCollector(Node& node)
    : scheduler_(node.get_scheduler()), is_stress_mode_(read_stress_mode()) {
  if (is_stress_mode_) enable_shared_block_poisoning();
  const auto wake_thread = [] { get_node().get_component<NodeCollector>().wakeup_.notify_one(); };
  set_large_allocation_listener(wake_thread);
  SegmentBlob::checkpoint_growth_listener = +wake_thread;
  get_runtime().request_census = std::bind_front(&NodeCollector::request_cycle, this);
}

NodeCollector::~NodeCollector() {
  stop_thread();
  set_large_allocation_listener(nullptr);
  SegmentBlob::checkpoint_growth_listener = nullptr;
}

void NodeCollector::start_thread() {
  thread_ = std::thread([this] { run_thread(); });
}

void NodeCollector::stop_thread() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  wakeup_.notify_one();
  if (thread_.joinable()) thread_.join();
}

void NodeCollector::request_cycle(std::function<void()> on_complete) {
  const std::lock_guard lock(mutex_);
  callbacks_.push_back(std::move(on_complete));
  wakeup_.notify_one();
}

void NodeCollector::run_thread() {
  pthread_setname_np(pthread_self(), "alate-collector");
  CycleSchedule schedule;
  for (std::unique_lock lock(mutex_);;) {
    if (!is_stopping_ && callbacks_.empty()) {
      wakeup_.wait_for(lock, is_stress_mode_ ? kStressPollInterval : schedule.get_poll_interval());
    }
    if (is_stopping_) return;
    if (!schedule.poll_is_due(heap_bytes_) && callbacks_.empty() && !is_stress_mode_) continue;

    const auto callbacks = std::exchange(callbacks_, {});
    lock.unlock();
    const Duration start_cpu_time = get_thread_cpu_time();
    run_cycle();
    if (!callbacks.empty()) release_retained_shared_pages();
    schedule.record_cycle(get_thread_cpu_time() - start_cpu_time);
    // A client pauses between its jobs, and each would wait for fresh pages.
    const bool expects_work = schedule.has_grown() || get_node().get_options().is_client;
    release_free_pages(callbacks.empty() && expects_work ? kMaxRetainedFreeSize : 0);
    if (schedule.take_burst_end(/*is_periodic=*/callbacks.empty()))
      get_runtime().pool.request_arena_trim();
    for (const auto& callback : callbacks) {
      const NodeLock node_lock;
      callback();
    }
    lock.lock();
  }
}

void NodeCollector::await_safepoints() {
  scheduler_.await_safepoints();
  MutatorScope::await_open_scopes();
  const NodeLock lock;  // Other threads use Values only while they hold it.
}

/// Marks what `fiber` refers to, garbage included, and returns whether to collect its heap.
bool NodeCollector::visit_fiber(const Fiber& fiber, Value mailbox_root, bool is_share_crowded) {
  const size_t size = fiber.get_memory_size();
  heap_bytes_ += size;
  const bool has_costly_reference = mark_fiber(
      fiber, mailbox_root, is_share_crowded ? kCrowdedGarbageSize : kCostlyGarbageSize, weak_keys_);
  if (size < kLargeHeapSize) return has_costly_reference;

  // A large heap is collected when it has stopped growing, and otherwise at a rate that is
  // inversely proportional to the cost.
  LargeHeap& heap = large_heaps_[&fiber];
  const size_t previous_size = std::exchange(heap.size, size);
  if (size > previous_size + previous_size / 8) heap.last_growth_cycle = cycle_count_;
  heap.last_visit_cycle = cycle_count_;
  const bool has_settled =
      size == previous_size && heap.last_growth_cycle > heap.last_collection_cycle;
  const size_t period =
      has_costly_reference ? 1 + size / kMinGrowthSize : 4 + 4 * size / kCostlyGarbageSize;
  const bool is_due = cycle_count_ % period == 0;
  if (has_settled || is_due) heap.last_collection_cycle = cycle_count_;
  return has_settled || is_due;
}

void NodeCollector::report_idle_graph(CollectionCycle& cycle,
                                      std::span<const NodeObject* const> exports) {
  const Duration start_cpu_time = get_thread_cpu_time();
  IdleGraph graph = build_idle_graph(cycle, exports, weak_keys_.get_shared_pointers());
  const NodeLock lock;
  get_node().get_component<ReferenceComponent>().get_cycle_collector().report_graph(
      std::move(graph));
  const Duration cpu_time = get_thread_cpu_time() - start_cpu_time;
  next_report_time_ = Clock::now() + std::max(kMinReportPeriod, cpu_time * kPeriodPerReportTime);
}

void NodeCollector::verify_marks() {
  CollectionCycle::verify_marks([this] {
    scheduler_.visit_roots({.visit_fiber =
                                [](const Fiber& fiber, Value) {
                                  fiber.visit_shared_pointers(mark_if_collecting);
                                  return false;
                                },
                            .visit_message = &Message::trace,
                            .visit_value = mark_if_collecting,
                            .begin_process = [](PayerId) {},
                            .end_process = [](PayerId, Value) {}});
    await_safepoints();
  });
}

void NodeCollector::run_cycle() {
  ShareCensus census;
  CollectionCycle cycle;
  await_safepoints();
  cycle.mark_new_objects();
  await_safepoints();
  const bool is_report_due = Clock::now() >= next_report_time_;
  const auto exports = is_report_due ? list_export_pins() : std::vector<const NodeObject*>();
  cycle.defer_pins(exports);
  while (!cycle.mark_root_objects(kStepSize)) continue;
  ++cycle_count_;
  heap_bytes_ = 0;
  scheduler_.visit_roots({.visit_fiber =
                              [&](const Fiber& fiber, Value mailbox_root) {
                                return visit_fiber(fiber, mailbox_root, census.is_share_crowded());
                              },
                          .visit_message = &Message::trace,
                          .visit_value = mark_if_collecting,
                          .begin_process = std::bind_front(&ShareCensus::begin_process, &census),
                          .end_process = std::bind_front(&ShareCensus::end_process, &census)});
  std::erase_if(large_heaps_, [this](const auto& entry) {
    return entry.second.last_visit_cycle != cycle_count_;
  });
  while (!cycle.trace_objects(kStepSize)) continue;
  await_safepoints();
  if (is_report_due) report_idle_graph(cycle, exports);
  std::exchange(weak_keys_, {}).finish_analysis(cycle);
  while (!cycle.trace_objects(kStepSize) || !cycle.try_finish_marking()) continue;
  if (is_stress_mode_) verify_marks();
  release_retained_shared_pages();  // No allocation has needed them since the previous cycle.
  while (!cycle.sweep_pages(kStepSize)) continue;
  census.apply_results();
  BlockAllocator::release_shared_pool();
  flush_thread_cache();
}

}  // namespace alate
