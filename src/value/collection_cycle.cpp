#include "value/collection_cycle.h"

#include <mutex>
#include <vector>

#include "value/census.h"

namespace alate {
namespace {

struct MarkQueue {
  std::mutex mutex;  ///< Also orders every change of phase.
  std::vector<const NodeObject*> objects;
};

std::atomic<uint32_t> birth_mark = 1;

/// The birth mark between the start of a cycle and mark_new_objects.
uint32_t get_root_mark() { return NodeObject::get_current_mark() - 2; }

MarkQueue& get_mark_queue() {
  static auto* queue = new MarkQueue;
  return *queue;
}

}  // namespace

NodeObject::NodeObject(ObjectType type) : header_(type, 0) { mark_.store(birth_mark.load()); }

// The collector also calls this on pinned objects whose constructor is still running.
[[gnu::no_sanitize("vptr")]] bool NodeObject::mark_for_tracing() const {
  MarkQueue& queue = get_mark_queue();
  const std::lock_guard lock(queue.mutex);
  if (mark_ == current_mark_) return true;
  if (!is_marking_) return false;
  mark_ = current_mark_.load();
  queue.objects.push_back(this);
  return true;
}

void NodeObject::report_reference() const { current_census_->record_reference(*this); }

CollectionCycle::CollectionCycle() {
  const std::lock_guard lock(get_mark_queue().mutex);
  NodeObject::is_marking_ = true;
  NodeObject::current_mark_ += 4;  // Every mark is odd: zero means a free block.
  birth_mark = get_root_mark();
}

void CollectionCycle::mark_new_objects() { birth_mark = NodeObject::current_mark_.load(); }

bool CollectionCycle::mark_root_objects(size_t page_count) {
  const auto mark_if_root = [](void* block) __attribute__((no_sanitize("vptr"))) {
    const auto* object = static_cast<const NodeObject*>(block);
    if (object->pin_count_ != 0 || object->mark_ == get_root_mark()) object->mark_for_tracing();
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
    object->trace();
  }
  return false;
}

bool CollectionCycle::try_finish_marking() {
  MarkQueue& queue = get_mark_queue();
  const std::lock_guard lock(queue.mutex);
  if (!queue.objects.empty()) return false;
  queue.objects.shrink_to_fit();
  NodeObject::is_marking_ = false;
  return true;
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
