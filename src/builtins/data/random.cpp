#include "builtins/data/random.h"

#include "data/arithmetic.h"
#include "data/hashing.h"
#include "data/number_text.h"
#include "math/functions.h"
#include "math/random_generator.h"
#include "process/scheduler.h"
#include "value/symbol.h"
#include "vm/invoke_builtin.h"

namespace alate {
namespace {

using math::RandomGenerator;

class GeneratorRef : public ArrayRef<ObjectType::kRng, RandomGenerator> {
 public:
  using ArrayRef::ArrayRef;
  static bool matches(Value value) {
    return ArrayRef::matches(value) && ArrayRef(value).get_length() == 1;
  }
  RandomGenerator& get_writable_state() const { return Heap::get_writable_elements(*this)[0]; }
};

uint64_t convert_key_atom(Value atom) {
  if (atom.is_fixnum()) return atom.get_fixnum();
  if (is_exact_integer(atom)) return compute_bytes_hash("#x" + format_number(atom, 16));
  if (is_symbol(atom)) return compute_bytes_hash(get_symbol_name(atom));
  if (StringRef::matches(atom)) return compute_bytes_hash(encode_utf8(StringRef(atom)));
  throw_type_error("an exact integer, a symbol, a string or a list of them", atom);
}

/// Converts a seed or a stream to half of a Philox key. The mapping is fixed for all releases.
uint64_t convert_key(Value key) {
  constexpr int kMaxKeyLength = 256;
  if (!key.is_pair()) return convert_key_atom(key);
  uint64_t word = 0;
  Value rest = key;
  for (int index = 0; rest.is_pair() && index < kMaxKeyLength; ++index, rest = get_cdr(rest)) {
    word = RandomGenerator(word, convert_key_atom(get_car(rest))).draw_word();
  }
  if (!rest.is_null()) throw_type_error("a list of at most 256 elements", key);
  return word;
}

GeneratorRef make_generator(Heap& heap, Value seed, std::optional<Value> stream) {
  const RandomGenerator state(convert_key(seed), stream ? convert_key(*stream) : 0);
  const auto generator = heap.allocate_array<GeneratorRef>(1);
  generator.get_writable_state() = state;
  return generator;
}

double draw_uniform(GeneratorRef generator) {
  return generator.get_writable_state().draw_uniform();
}

double draw_normal(GeneratorRef generator) { return generator.get_writable_state().draw_normal(); }

Value draw_fixnum(GeneratorRef generator, Value bound) {
  if (!bound.is_fixnum() || bound.get_fixnum() <= 0) return kFalse;
  return Value::from_fixnum(generator.get_writable_state().draw_integer(bound.get_fixnum()));
}

Value get_generator_key() {
  static const Value key = intern_permanent_symbol("%default-rng");
  return key;
}

/// Names a seeded process's (base seed . number of children since it was seeded).
Value get_child_seed_key() {
  static const Value key = intern_permanent_symbol("%child-seed");
  return key;
}

Value make_seed(uint64_t word) { return Value::from_fixnum(word & Value::kMaxFixnum); }

Value get_default_generator(CallContext& call) {
  return call.ensure_process_local(get_generator_key(), [&] {
    return make_generator(call.get_heap(), make_seed(get_current_lineage()), std::nullopt);
  });
}

Value get_generator_state(Heap& heap, GeneratorRef generator) {
  return heap.make_bytevector(get_raw_bytes(generator));
}

void restart_child_seeds(CallContext& call, RandomGenerator state) {
  const uint64_t seed = state.draw_word();
  const Value base_seed = make_seed(RandomGenerator(seed, state.draw_word()).draw_word());
  call.set_process_local(get_child_seed_key(), call.get_heap().make_pair(base_seed, Value{}));
}

Value get_base_seed(CallContext& call) {
  const Value seeds = call.get_process_local(get_child_seed_key());
  return seeds.is_pair() ? get_car(seeds) : kFalse;
}

void copy_generator_state(GeneratorRef generator, Value state) {
  if (!BytevectorRef::matches(state) ||
      BytevectorRef(state).get_length() != sizeof(RandomGenerator)) {
    throw_type_error("a state from random-source-state-ref", state);
  }
  generator.get_writable_state() = GeneratorRef(state).get_elements()[0];
}

void set_generator_state(CallContext& call, GeneratorRef generator, Value state) {
  copy_generator_state(generator, state);
  if (generator.get_value() == call.get_process_local(get_generator_key()))
    restart_child_seeds(call, generator.get_elements()[0]);
}

double compute_normal_cdf(Value number) { return math::normal_cdf(convert_to_double(number)); }

double compute_normal_quantile(Value number) {
  return math::normal_quantile(convert_to_probability(number));
}

constexpr Builtin kRandomBuiltins[] = {
    {"(make-rng seed [stream])",
     "Returns a generator whose numbers depend only on `seed` and `stream` (default 0). Each is an "
     "integer, a symbol, a string or a list of them.",
     invoke_builtin<make_generator>},
    {"(rng? value)", "Returns whether `value` is a generator from `make-rng`.",
     invoke_builtin<GeneratorRef::matches>},
    {"(rng-uniform! rng)", "Draws a float that is uniform in the open interval (0, 1).",
     invoke_builtin<draw_uniform>, BuiltinEffect::kWritesObject},
    {"(rng-normal! rng)", "Draws a normal variate with mean 0 and variance 1.",
     invoke_builtin<draw_normal>, BuiltinEffect::kWritesObject},
    {"(normal-cdf x)", "Returns the probability that a standard normal variate is at most `x`.",
     invoke_builtin<compute_normal_cdf>},
    {"(normal-quantile probability)", "Returns the inverse of `normal-cdf` at `probability`.",
     invoke_builtin<compute_normal_quantile>},
    {"(%rng-fixnum! rng bound)",
     "Draws an integer in [0, `bound`), or returns #f unless `bound` is a positive fixnum.",
     invoke_builtin<draw_fixnum>, BuiltinEffect::kWritesObject},
    {"(%default-rng)", "Returns the running process's default generator.",
     invoke_builtin<get_default_generator>, BuiltinEffect::kInteracts},
    {"(%seed-default-rng! seed)", "Seeds the running process as a child of a seeded one.",
     invoke_builtin<seed_default_generator>},
    {"(%get-base-seed)", "Returns a number that identifies the running process's seed, or #f.",
     invoke_builtin<get_base_seed>},
    {"(%rng-state rng)", "Returns the state of `rng` as a bytevector.",
     invoke_builtin<get_generator_state>},
    {"(%set-rng-state! rng state)", "Restores a state from `%rng-state`.",
     invoke_builtin<set_generator_state>},
};

const BuiltinTopic kTopic("Random numbers", kRandomBuiltins, BuiltinEffect::kComputes);

}  // namespace

Value peek_child_seed(const CallContext& call) {
  const Value seeds = call.get_process_local(get_child_seed_key());
  if (!seeds.is_pair()) return kFalse;
  return make_seed(
      RandomGenerator(get_car(seeds).get_fixnum(), get_cdr(seeds).get_fixnum()).draw_word());
}

void advance_child_seed(CallContext& call) {
  const Value seeds = call.get_process_local(get_child_seed_key());
  if (seeds.is_pair())
    call.get_heap().store_cdr(seeds, Value::from_fixnum(get_cdr(seeds).get_fixnum() + 1));
}

Value copy_child_seeds(CallContext& call) {
  const Value seeds = call.get_process_local(get_child_seed_key());
  return seeds.is_pair() ? call.get_heap().make_pair(get_car(seeds), get_cdr(seeds)) : kFalse;
}

void restore_child_seeds(CallContext& call, Value seeds) {
  call.set_process_local(get_child_seed_key(), seeds);
}

Value save_default_generator(CallContext& call) {
  const GeneratorRef generator(get_default_generator(call));
  Heap::ensure_writable(generator);
  return get_generator_state(call.get_heap(), generator);
}

void restore_default_generator(CallContext& call, Value state) {
  copy_generator_state(GeneratorRef(get_default_generator(call)), state);
}

void seed_default_generator(CallContext& call, Value seed) {
  const GeneratorRef generator = make_generator(call.get_heap(), seed, std::nullopt);
  call.set_process_local(get_generator_key(), generator);
  restart_child_seeds(call, generator.get_elements()[0]);
}

}  // namespace alate
