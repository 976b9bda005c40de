// Microbenchmarks of the codec. Each checks that its last result equals its input.

#include <benchmark/benchmark.h>

#include "base/check.h"
#include "codec/wire/wire.h"
#include "data/equality.h"
#include "value/identity.h"
#include "value/symbol.h"

namespace alate {
namespace {

Value make_quote(Heap& heap) {
  return heap.make_list({intern_symbol("quote"), Value::from_fixnum(17), intern_symbol("eurusd"),
                         heap.make_float(101.25)});
}

Value make_order(Heap& heap) {
  return heap.make_list({intern_symbol("order"), make_pid({7, 12345}),
                         heap.make_string("XS0123456789 buy"),
                         heap.make_vector(10, heap.make_float(0.25))});
}

Value make_portfolio(Heap& heap) {
  Value portfolio = kNull;
  for (int index = 0; index < 500; ++index) portfolio = heap.make_pair(make_quote(heap), portfolio);
  return portfolio;
}

template <typename Transfer>
void measure_transfer(benchmark::State& state, Value (*make_value)(Heap&), Transfer transfer) {
  Heap heap;
  const Value value = make_value(heap);
  Value* const top = heap.registers.top;
  Value copy = kFalse;
  for ([[maybe_unused]] auto iteration : state) {
    heap.registers.top = top;
    copy = transfer(heap, value);
  }
  ALATE_CHECK(copy != value && is_equal(copy, value));
}

void copy_and_unpack(benchmark::State& state, Value (*make_value)(Heap&)) {
  measure_transfer(state, make_value, [](Heap& heap, Value value) {
    return unpack_message(heap, *copy_to_message(heap, value));
  });
}

void encode_and_decode(benchmark::State& state, Value (*make_value)(Heap&)) {
  Bytes bytes;
  measure_transfer(state, make_value, [&](Heap& heap, Value value) {
    bytes.clear();
    const Dependencies dependencies = encode_value(heap, value, bytes);
    return unpack_message(heap, *decode_to_message(bytes, dependencies));
  });
  state.counters["bytes"] = bytes.size();
}

BENCHMARK_CAPTURE(copy_and_unpack, quote, make_quote);
BENCHMARK_CAPTURE(copy_and_unpack, order, make_order);
BENCHMARK_CAPTURE(copy_and_unpack, portfolio, make_portfolio);
BENCHMARK_CAPTURE(encode_and_decode, quote, make_quote);
BENCHMARK_CAPTURE(encode_and_decode, order, make_order);
BENCHMARK_CAPTURE(encode_and_decode, portfolio, make_portfolio);

}  // namespace
}  // namespace alate
