#include "vm/process_seed.h"

#include <random>

#include "math/random_generator.h"
#include "value/symbol.h"

namespace alate {
namespace {

/// The process-local value is the pair (seed . number of derived seeds).
Value get_seed_key() {
  static const Value key = intern_permanent_symbol("%process-seed");
  return key;
}

uint64_t draw_unpredictable_word() {
  thread_local math::RandomGenerator generator = [] {
    std::random_device device;
    std::uniform_int_distribution<uint64_t> words;
    return math::RandomGenerator(words(device), words(device));
  }();
  return generator.draw_word();
}

}  // namespace

void set_process_seed(CallContext& call, uint64_t seed) {
  const Value number = Value::from_fixnum(static_cast<int64_t>(seed & Value::kMaxFixnum));
  call.set_process_local(get_seed_key(), call.get_heap().make_pair(number, Value::from_fixnum(0)));
}

bool has_process_seed(const CallContext& call) {
  return call.get_process_local(get_seed_key()).is_pair();
}

uint64_t ensure_process_seed(CallContext& call) {
  if (!has_process_seed(call)) set_process_seed(call, draw_unpredictable_word());
  return get_car(call.get_process_local(get_seed_key())).get_fixnum();
}

uint64_t derive_child_seed(CallContext& call) {
  const uint64_t seed = ensure_process_seed(call);
  const Value state = call.get_process_local(get_seed_key());
  const int64_t child_index = get_cdr(state).get_fixnum();
  call.get_heap().store_cdr(state, Value::from_fixnum(child_index + 1));
  return derive_indexed_seed(seed, child_index);
}

uint64_t derive_indexed_seed(uint64_t batch_seed, uint64_t index) {
  // Complementing the index keeps these streams apart from those that programs draw from.
  return math::RandomGenerator(batch_seed, ~index).draw_word() & Value::kMaxFixnum;
}

}  // namespace alate
