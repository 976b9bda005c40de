#include "value/collection_cycle.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdio>
#include <cstdlib>
#include <mutex>
#include <vector>

#include "value/census.h"

namespace alate {
namespace {

struct MarkQueue {
  std::mutex mutex;  ///< Also orders every change of phase.
  std::vector<const NodeObject*> objects;
  bool is_open = false;  ///< Whether an unmarked object can still be marked.
  /// See NodeObject::mark_dependent. Only the collector's thread uses it, without the mutex.
  boost::unordered_flat_map<const NodeObject*, std::vector<Value>> dependents;
};

std::atomic<uint32_t> birth_mark = 1;
/// While it is set, NodeObject::mark appends to it instead of marking.
thread_local constinit std::vector<const NodeObject*>* listed_references = nullptr;

/// The birth mark between the start of a cycle and mark_new_objects.
uint32_t get_root_mark() { return NodeObject::get_current_mark() - 2; }

MarkQueue& get_mark_queue() {
  static auto* queue = new MarkQueue;
  return *queue;
}

void trace_with_dependents(const NodeObject& object) {
  object.trace();
  const auto& dependents = get_mark_queue().dependents;
  if (const auto entry = dependents.find(&object); entry != dependents.end()) {
    std::ranges::for_each(entry->second, mark_if_collecting);
  }
}

}  // namespace

NodeObject::NodeObject(ObjectType type) : header_(type, 0) { mark_.store(birth_mark.load()); }

// The collector also calls this on pinned objects whose constructor is still running.
[[gnu::no_sanitize("vptr")]] bool NodeObject::mark_for_tracing() const {
  MarkQueue& queue = get_mark_queue();
  const std::lock_guard lock(queue.mutex);
  if (mark_ == current_mark_) return true;
  if (!queue.is_open) return false;
  mark_ = current_mark_.load();
  queue.objects.push_back(this);
  return true;
}

void NodeObject::mark() const {
  if (listed_references != nullptr) return listed_references->push_back(this);
  if (current_census_ != nullptr) current_census_->record_reference(*this);
  if (is_marked() || (mark_ != 0 && mark_for_tracing())) return;
  std::fprintf(stderr, "internal error: the node collector missed a reference to %p, of type %d\n",
               static_cast<const void*>(this), static_cast<int>(get_type()));
  std::abort();
}

void NodeObject::mark_dependent(Value value) const {
  if (listed_references != nullptr || is_marked()) return mark_if_collecting(value);
  MarkQueue& queue = get_mark_queue();
  if (queue.is_open && is_shared_pointer(value)) queue.dependents[this].push_back(value);
}

std::vector<const NodeObject*> NodeObject::list_references() const {
  std::vector<const NodeObject*> references;
  listed_references = &references;
  trace_with_dependents(*this);
  listed_references = nullptr;
  return references;
}

CollectionCycle::CollectionCycle() {
  const std::lock_guard lock(get_mark_queue().mutex);
  NodeObject::is_marking_ = get_mark_queue().is_open = true;
  NodeObject::current_mark_ += 4;  // Every mark is odd: zero means a free block.
  birth_mark = get_root_mark();
}

void CollectionCycle::mark_new_objects() { birth_mark = NodeObject::current_mark_.load(); }

void CollectionCycle::defer_pins(std::span<const NodeObject* const> objects) {
  deferred_pins_.assign(objects.begin(), objects.end());
  std::ranges::sort(deferred_pins_);
}

size_t CollectionCycle::count_deferred_pins(const NodeObject* object) const {
  const auto [begin, end] = std::equal_range(deferred_pins_.begin(), deferred_pins_.end(), object);
  return end - begin;
}

bool CollectionCycle::mark_root_objects(size_t page_count) {
  const auto mark_if_root = [this](void* block) __attribute__((no_sanitize("vptr"))) {
    const auto* object = static_cast<const NodeObject*>(block);
    const uint32_t pin_count = object->pin_count_;
    const bool is_pinned = pin_count != 0 && pin_count > count_deferred_pins(object);
    if (is_pinned || object->mark_ == get_root_mark()) object->mark_for_tracing();
  };
  do {
    page_index_ = visit_shared_page(page_index_, mark_if_root);
  } while (page_index_ != 0 && --page_count != 0);
  return page_index_ == 0;
}

bool CollectionCycle::trace_objects(size_t object_count) {
  MarkQueue& queue = get_mark_queue();
  for (; object_count != 0; --object_count) {
    std::unique_lock lock(queue.mutex);
    if (queue.objects.empty()) return true;
    const NodeObject* object = queue.objects.back();
    queue.objects.pop_back();
    lock.unlock();
    if (Census* census = NodeObject::current_census_) census->record_object(*object);
    trace_with_dependents(*object);
  }
  return false;
}

void CollectionCycle::mark_deferred_pins() {
  for (const NodeObject* object : std::exchange(deferred_pins_, {})) object->mark_for_tracing();
}

bool CollectionCycle::try_finish_marking() {
  mark_deferred_pins();
  MarkQueue& queue = get_mark_queue();
  const std::lock_guard lock(queue.mutex);
  if (!queue.objects.empty()) return false;
  queue.objects.shrink_to_fit();
  queue.dependents = decltype(queue.dependents)();
  NodeObject::is_marking_ = queue.is_open = false;
  return true;
}

void CollectionCycle::verify_marks(const std::function<void()>& mark_roots_and_await_safepoints) {
  std::vector<const NodeObject*> survivors;
  const auto add_if_marked = [&](void* block) __attribute__((no_sanitize("vptr"))) {
    const auto* object = static_cast<const NodeObject*>(block);
    if (object->mark_ == NodeObject::current_mark_) survivors.push_back(object);
  };
  for (size_t index = 0; (index = visit_shared_page(index, add_if_marked)) != 0;) continue;

  NodeObject::is_marking_ = true;
  mark_roots_and_await_safepoints();
  // Each constructor has now returned, or has thrown and freed its block.
  for (const NodeObject* object : std::exchange(survivors, {})) {
    add_if_marked(const_cast<NodeObject*>(object));
  }
  std::ranges::for_each(survivors, &NodeObject::trace);
  NodeObject::is_marking_ = false;
}

bool CollectionCycle::sweep_pages(size_t page_count) {
  std::vector<NodeObject*> garbage;
  const auto add_if_unmarked = [&](void* block) __attribute__((no_sanitize("vptr"))) {
    auto* object = static_cast<NodeObject*>(block);
    const uint32_t mark = object->mark_;
    if (mark != 0 && mark != NodeObject::current_mark_ && object->pin_count_ == 0) {
      garbage.push_back(object);
    }
  };
  do {
    page_index_ = visit_shared_page(page_index_, add_if_unmarked);
  } while (page_index_ != 0 && --page_count != 0);
  for (NodeObject* object : garbage) delete object;
  return page_index_ == 0;
}

}  // namespace alate
