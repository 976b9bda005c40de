#include "cluster/routing/serial_set.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

namespace alate {
namespace {

TEST(SerialSet, AgreesWithABitVector) {
  constexpr uint64_t kFirstSerial = (uint64_t{1} << 40) - 500;
  std::mt19937 random(1);
  SerialSet serials;
  std::vector<bool> expected(1200);
  for (int step = 0; step < 500; ++step) {
    const uint64_t index = random() % 1000;
    const uint64_t count = random() % (step % 2 == 0 ? 200 : 3);
    const bool is_insertion = random() % 2 == 0;
    is_insertion ? serials.insert_range(kFirstSerial + index, count)
                 : serials.erase_range(kFirstSerial + index, count);
    std::fill_n(expected.begin() + static_cast<ptrdiff_t>(index), count, is_insertion);
    for (size_t other = 0; other < expected.size(); ++other)
      ASSERT_EQ(serials.contains(kFirstSerial + other), expected[other]) << step;
  }
}

}  // namespace
}  // namespace alate
