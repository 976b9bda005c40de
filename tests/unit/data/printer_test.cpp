#include "data/printer.h"

#include <gtest/gtest.h>

#include "data/lists.h"

namespace alate {
namespace {

TEST(PrinterTest, TruncatesLongAndDeepLists) {
  Heap heap;
  const Value list =
      tabulate_list(heap, 100, [](size_t index) { return Value::from_fixnum(index); });
  EXPECT_EQ(format_value(list, {.max_length = 3}), "(0 1 2 ...)");
  const Value nested = heap.make_list({kTrue, heap.make_list({list})});
  EXPECT_EQ(format_value(nested, {.max_depth = 2}), "(#t (...))");
}

TEST(PrinterTest, TruncatesStringBetweenCharacters) {
  Heap heap;
  EXPECT_EQ(format_value(heap.make_string("αβγδ"), {.max_size = 3}), "\"αβγ...\"");
}

TEST(PrinterTest, SizeLimitBoundsExponentialUnfolding) {
  Heap heap;
  Value graph = kNull;
  for (int depth = 0; depth < 64; ++depth) graph = heap.make_list({graph, graph});
  const std::string text = format_value(graph, {.max_size = 1000});
  EXPECT_LT(text.size(), 2000);
  EXPECT_EQ(std::ranges::count(text, '('), std::ranges::count(text, ')'));
}

TEST(PrinterTest, LabelsShortCycleWhileTruncating) {
  Heap heap;
  const Value cycle = heap.make_list({kTrue, kFalse});
  heap.store_cdr(get_cdr(cycle), cycle);
  EXPECT_EQ(format_value(cycle, kBriefPrintOptions), "#0=(#t #f . #0#)");
}

}  // namespace
}  // namespace alate
