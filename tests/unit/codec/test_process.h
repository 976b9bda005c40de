#pragma once

#include <deque>
#include <initializer_list>

#include "codec/message.h"
#include "value/collection_cycle.h"

namespace alate {

/// A heap with explicit roots, which handles the codec's requests as the VM does.
class TestProcess final : private RootScanner {
 public:
  TestProcess() { heap.attach(old_generation_); }

  ~TestProcess() { heap.discard(); }

  void deschedule() { heap.detach(*this); }
  void reschedule() {
    heap.attach(old_generation_);
    heap.resume_segment_use(*this);
  }

  /// The result stays valid, and collections update it.
  Value& add_root(Value value) { return roots_.emplace_back(value); }
  void collect_heap() { heap.collect(CollectionKind::kMajor, *this); }
  void drop_roots() {
    roots_.clear();
    collect_heap();
  }

  /// Executes `operation` until it completes.
  template <typename Operation>
  auto run_operation(const Operation& operation) {
    for (;;) {
      try {
        return operation();
      } catch (const CollectionRequest&) {
        heap.collect(CollectionKind::kMinor, *this);
      } catch (const CopyOnWriteRequest& request) {
        heap.make_segment_writable(*request.segment, *this);
      }
    }
  }
  MessagePtr send_value(const Value& root, SendOptions options = {}) {
    return run_operation([&] { return copy_to_message(heap, root, options); });
  }
  Value& receive_message(const Message& message) {
    if (should_collect_before_unpacking(heap, message)) collect_heap();
    return add_root(unpack_message(heap, message));
  }

  /// Runs a whole cycle of the node collector, with `processes` as the only ones.
  static void collect_node(std::initializer_list<TestProcess*> processes) {
    CollectionCycle cycle;
    cycle.mark_new_objects();
    while (!cycle.mark_root_objects(64)) continue;
    for (TestProcess* process : processes) {
      process->collect_heap();
      process->old_generation_.visit_shared_pointers(mark_if_collecting);
      for (const Value root : process->roots_) mark_if_collecting(root);
    }
    while (!cycle.trace_objects(64) || !cycle.try_finish_marking()) continue;
    while (!cycle.sweep_pages(64)) continue;
  }

  Heap heap;

 private:
  void scan_roots(Collector& collector) override {
    for (Value& root : roots_) collector.visit(root);
  }

  PrivateHeap old_generation_;
  std::deque<Value> roots_;
};

}  // namespace alate
