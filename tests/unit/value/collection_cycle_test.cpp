#include "value/collection_cycle.h"

#include <gtest/gtest.h>

#include <memory>

#include "value/node_object.h"

namespace alate {
namespace {

/// Refers to at most one other object.
class TestObject final : public NodeObject {
 public:
  explicit TestObject(const TestObject* target = nullptr)
      : NodeObject(ObjectType::kHandle), target_(target) {}

  void trace() const override {
    if (target_ != nullptr) target_->mark();
  }
  /// Expires when this object is deleted.
  std::weak_ptr<int> get_lifetime() const { return lifetime_; }

 private:
  const TestObject* target_;
  std::shared_ptr<int> lifetime_ = std::make_shared<int>();
};

void finish_cycle(CollectionCycle& cycle) {
  while (!cycle.mark_root_objects(64)) continue;
  while (!cycle.trace_objects(64) || !cycle.try_finish_marking()) continue;
  while (!cycle.sweep_pages(64)) continue;
}

void run_cycle() {
  CollectionCycle cycle;
  cycle.mark_new_objects();
  finish_cycle(cycle);
}

TEST(CollectionCycleTest, ObjectBornMarkedRetainsAnEarlierObjectOfTheSameCycle) {
  CollectionCycle cycle;
  const auto* target = new TestObject;
  const std::weak_ptr<int> lifetime = target->get_lifetime();
  cycle.mark_new_objects();
  Pinned holder(*new TestObject(target));
  finish_cycle(cycle);
  ASSERT_FALSE(lifetime.expired());

  holder = {};
  run_cycle();
  EXPECT_TRUE(lifetime.expired());
}

}  // namespace
}  // namespace alate
