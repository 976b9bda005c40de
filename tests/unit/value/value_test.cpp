#include "value/value.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "value/identity.h"
#include "value/shared_space.h"
#include "value/symbol.h"

namespace alate {
namespace {

TEST(ValueTest, OrdinaryFloatsAreImmediate) {
  for (const double number : {0.0, -0.0, 1.0, -2.5, 1e-38, 1e38, HUGE_VAL, std::nan("")}) {
    const Value value = Value::encode_float(number);
    EXPECT_TRUE(value.is_immediate_float()) << number;
    EXPECT_EQ(std::bit_cast<uint64_t>(value.get_immediate_float()),
              std::bit_cast<uint64_t>(number));
  }
  EXPECT_FALSE(Value::encode_float(1e100).is_immediate_float());
  EXPECT_FALSE(Value::encode_float(1e-100).is_immediate_float());
}

TEST(ValueTest, PidsRoundTripAndAreInterned) {
  std::mt19937_64 random(1);
  for (int index = 0; index < 50'000; ++index) {
    const GlobalId id = {random(), random()};
    const Value pid = make_pid(id);
    ASSERT_EQ(get_global_id(pid), id);
    ASSERT_EQ(make_pid(id), pid);
    ASSERT_NE(make_ref(id), pid);
  }
}

TEST(ValueTest, GensymDiffersFromTheSymbolWithItsName) {
  const Symbol& generated = Symbol::generate("g");
  EXPECT_NE(intern_symbol(generated.get_name()), generated.get_value());
  EXPECT_EQ(intern_symbol(generated.get_key()), generated.get_value());
}

TEST(SharedSpaceTest, InteriorAddressesMapToTheirBlock) {
  std::mt19937_64 random(1);
  const size_t initial_size = get_shared_space_usage().live_bytes;
  std::vector<void*> blocks(200);
  for (int step = 0; step < 20'000; ++step) {
    void*& block = blocks[random() % blocks.size()];
    if (block != nullptr) free_shared_block(block);
    const size_t size = 16 + random() % (size_t{16} << random() % 16);
    block = allocate_shared_block(size);
    ASSERT_EQ(find_shared_block(static_cast<char*>(block) + size - 1), block);
    ASSERT_EQ(std::count(blocks.begin(), blocks.end(), block), 1);
  }
  for (void* block : blocks) free_shared_block(block);
  EXPECT_EQ(get_shared_space_usage().live_bytes, initial_size);
}

}  // namespace
}  // namespace alate
