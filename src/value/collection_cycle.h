#pragma once

#include <cstddef>
#include <functional>
#include <span>
#include <vector>

namespace alate {

class NodeObject;

/// The steps of one mark-and-sweep cycle over the shared space. At most one cycle exists at a time,
/// it must run to the end, and one thread at a time may call it. The node collector:
///
/// 1. constructs it, which turns mark_if_collecting on;
/// 2. waits until every thread that uses Values has passed a safepoint, calls mark_new_objects,
///    and waits again;
/// 3. calls mark_root_objects, and marks what each process and message refers to;
/// 4. waits for another safepoint on every thread, so that no C++ local is the only reference;
/// 5. calls trace_objects until try_finish_marking succeeds, then sweep_pages until it is done.
class CollectionCycle {
 public:
  CollectionCycle();

  /// Makes new objects be born marked, and so untraced. Before the first safepoint that would lose
  /// the contents that a thread had gathered while mark_if_collecting was still off. It takes
  /// effect between two allocations of a thread, so an untraced object may refer to one that was
  /// created earlier in the cycle. Those are therefore roots, like pinned objects.
  void mark_new_objects();

  /// Makes one pin per element of `objects` count only from try_finish_marking on, so that the
  /// marks until then show what the other roots reach. Call it before mark_root_objects.
  void defer_pins(std::span<const NodeObject* const> objects);
  void mark_deferred_pins();

  /// Each of these does a bounded amount of work, and returns true when none is left.
  bool mark_root_objects(size_t page_count);
  bool trace_objects(size_t object_count);
  bool sweep_pages(size_t page_count);

  /// Ends marking unless an object is waiting to be traced.
  bool try_finish_marking();

  /// Between marking and sweeping: aborts if a marked object refers to an unmarked one, or if
  /// `mark_roots_and_await_safepoints` marks one. Needs enable_shared_block_poisoning.
  static void verify_marks(const std::function<void()>& mark_roots_and_await_safepoints);

 private:
  size_t count_deferred_pins(const NodeObject* object) const;

  std::vector<const NodeObject*> deferred_pins_;  ///< Sorted.
  size_t page_index_ = 0;
};

}  // namespace alate
