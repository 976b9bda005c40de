#include "data/hashing.h"

#include <xxhash.h>

#include <cmath>

#include "bytecode/procedure_stub.h"
#include "data/differentiated_arithmetic.h"
#include "data/equality.h"
#include "data/hash_table.h"
#include "value/call_limits.h"
#include "value/identity.h"
#include "value/symbol.h"

namespace alate {
namespace {

/// An element costs 1 and a nested container kContainerCost, which also bounds the recursion depth.
constexpr int kHashBudget = 1024;
constexpr int kContainerCost = 8;
/// A large element leaves this much for those after it, as in the key (curve maturity).
constexpr int kSiblingReserve = 16;

uint64_t combine_hashes(uint64_t state, uint64_t hash) { return fold_multiply(state + hash + 1); }

[[gnu::always_inline]] inline uint64_t hash_immediate(Value value) {
  if (!value.is_pid() && !value.is_ref()) [[likely]]
    return fold_multiply(value.get_bits());
  return fold_multiply(hash_value(get_global_id(value)));
}

uint64_t hash_pointer(Value value, int& budget);

uint64_t hash_element(Value value, int& budget) {
  --budget;
  if (!value.is_pointer()) return hash_immediate(value);
  const int reserve = std::min(budget, kSiblingReserve);
  budget -= reserve;
  const uint64_t hash = hash_pointer(value, budget);
  budget = std::max(budget, 0) + reserve;
  return hash;
}

uint64_t hash_list(Value list, int& budget) {
  budget -= kContainerCost;
  uint64_t state = Value::kPairTag;
  for (; list.is_pair() && budget > 0; list = get_cdr(list)) {
    state = combine_hashes(state, hash_element(get_car(list), budget));
  }
  return budget > 0 ? combine_hashes(state, hash_element(list, budget)) : state;
}

uint64_t hash_slots(Value object, size_t first_slot, int& budget) {
  budget -= kContainerCost;
  const size_t length = get_header(object).get_length();
  uint64_t state = length;
  for (size_t index = first_slot; index < length && budget > 0; ++index) {
    state = combine_hashes(state, hash_element(load_slot(object, index), budget));
  }
  return state;
}

uint64_t hash_raw_object(Value object) {
  if (is_differentiated(object)) throw_differentiated_hash_error();
  const bool has_nan = visit_float_vector(object, false, [](auto floats) {
    return std::ranges::any_of(floats.get_elements(),
                               [](auto number) { return std::isnan(number); });
  });
  if (!has_nan) return compute_bytes_hash(get_raw_bytes(object));
  return visit_float_vector(object, uint64_t{0}, [](auto floats) {
    uint64_t state = 0;
    for (const double number : floats.get_elements())
      state = combine_hashes(state, kGetCanonicalBits(number));
    return state;
  });
}

uint64_t hash_pointer(Value value, int& budget) {
  if (value.is_pair()) return hash_list(value, budget);
  if (value.is_closure()) {
    value = skip_stub(value);
    return combine_hashes(ClosureRef(value).get_code().get_definition().instructions.size(),
                          hash_slots(value, ClosureRef::kFirstFreeSlot, budget));
  }
  if (is_symbol(value)) return Symbol::from_value(value).get_hash();
  const Header header = get_header(value);
  // Not even the type of a cell is stable: it changes when the cell is first sent.
  if (is_compared_by_identity(header)) return 0;
  if (!header.has_slots()) return hash_raw_object(value);
  if (header.get_type() == ObjectType::kParameter) return hash_immediate(load_slot(value, 0));
  if (HashTableRef::matches(value)) return fold_multiply(HashTableRef(value).get_size());
  return hash_slots(value, 0, budget);
}

}  // namespace

uint64_t compute_bytes_hash(std::string_view bytes) {
  check_cancellation();
  return XXH3_64bits(bytes.data(), bytes.size());
}

uint64_t compute_equal_hash(Value value) {
  if (StringRef::matches(value)) return compute_bytes_hash(get_raw_bytes(value));
  // As hash_list, for a list of atoms that is too short to exhaust the budget.
  constexpr int kMaxShortLength = 8;
  uint64_t state = Value::kPairTag;
  Value rest = value;
  for (int index = 0; index < kMaxShortLength && rest.is_pair(); ++index) {
    const Value element = get_car(rest);
    if (element.is_pointer() && !is_symbol(element)) break;
    state = combine_hashes(state, element.is_pointer() ? Symbol::from_value(element).get_hash()
                                                       : hash_immediate(element));
    rest = get_cdr(rest);
    if (!rest.is_pointer()) return combine_hashes(state, hash_immediate(rest));
  }
  int budget = kHashBudget;
  return hash_element(value, budget);
}

}  // namespace alate
