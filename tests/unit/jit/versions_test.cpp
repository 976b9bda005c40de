#include "jit/versions.h"

#include <gtest/gtest.h>

#include "math/random_generator.h"

namespace alate::jit {
namespace {

class VersionsTest : public testing::Test {
 protected:
  static constexpr size_t kPreciseCount = 2;

  Version& select_for_slots(std::vector<Slot> slots) {
    FrameState state(*cache_, std::move(slots));
    return select_version(block_, state, kPreciseCount).version;
  }
  Version& select_for_type(Type type) { return select_for_slots({Slot::make_stored(type)}); }
  Version& select_for_constant(int64_t number) {
    return select_for_slots({{.constant = Value::from_fixnum(number), .type = Type::kFixnum}});
  }

  std::unique_ptr<CodeCache> cache_ = CodeCache::create(Trampoline{});
  Block block_;
};

TEST_F(VersionsTest, TypesShareAGeneralVersionAfterThePreciseOnesButFloatsDoNot) {
  const Version& fixnum_version = select_for_type(Type::kFixnum);
  EXPECT_EQ(select_for_type(Type::kPair).slots[0].type, Type::kPair);
  const Version& general_version = select_for_type(Type::kString);
  EXPECT_EQ(general_version.slots[0].type, Type::kUnknown);
  EXPECT_EQ(&select_for_type(Type::kVector), &general_version);
  EXPECT_EQ(&select_for_type(Type::kFixnum), &fixnum_version);
  EXPECT_EQ(select_for_type(Type::kFloat).slots[0].type, Type::kFloat);
}

TEST_F(VersionsTest, ASecondConstantMovesToARegister) {
  EXPECT_TRUE(select_for_constant(1).slots[0].is_constant());
  const Version& version = select_for_constant(2);
  EXPECT_TRUE(version.slots[0].has_gpr());
  EXPECT_EQ(&select_for_constant(3), &version);
}

TEST_F(VersionsTest, DistinctValuesDoNotEnterAVersionThatSharesARegister) {
  const Slot first = {.type = Type::kFixnum, .gpr = kSlotGprs[0]};
  const Slot second = {.type = Type::kFixnum, .gpr = kSlotGprs[1]};
  const Version& shared_version = select_for_slots({first, first});
  EXPECT_EQ(&select_for_slots({second, second}), &shared_version);
  EXPECT_NE(&select_for_slots({first, second}), &shared_version);
}

TEST_F(VersionsTest, TheVersionCountIsBounded) {
  constexpr Type kTypes[] = {Type::kFixnum, Type::kFloat, Type::kPair, Type::kUnknown};
  math::RandomGenerator generator(1, 0);
  for (int index = 0; index < 2000; ++index) {
    std::vector<Slot> slots(10);
    for (Slot& slot : slots) slot = Slot::make_stored(kTypes[generator.draw_integer(4)]);
    select_for_slots(slots);
  }
  EXPECT_LE(block_.versions.size(), 20U);
}

}  // namespace
}  // namespace alate::jit
