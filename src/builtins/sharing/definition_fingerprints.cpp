#include "builtins/sharing/definition_fingerprints.h"

#include "builtins/sharing/outdated_support.h"
#include "codec/flat_graph.h"
#include "data/hashing.h"
#include "objects/shared_cell.h"

namespace alate {
namespace {

constexpr size_t kMaxHashedObjectCount = 1024;

uint64_t hash_code(const Code& code) {
  const CodeDefinition& definition = code.get_definition();
  const auto bytes = std::as_bytes(std::span(definition.instructions));
  uint64_t hash = compute_bytes_hash({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
  for (const Value name : definition.global_names) hash = mix_bits(hash) + compute_equal_hash(name);
  for (const Value constant : definition.constants) {
    hash = mix_bits(hash) +
           compute_equal_hash(constant.is_closure()
                                  ? ClosureRef(constant).get_code().get_definition().name
                                  : constant);
  }
  for (const Code* child : definition.children) hash = mix_bits(hash) + hash_code(*child);
  return hash;
}

/// Covers what compute_equal_hash omits: the code of closures and the entries of hash tables. It
/// visits about `budget` objects. The result does not depend on which of them are shared.
uint64_t hash_nested_objects(Value value, size_t budget) {
  if (!value.is_pointer() || budget == 0) return 0;
  // compute_equal_hash is the same for a private cell as for the integer 0.
  uint64_t hash = value.is_closure() ? hash_code(ClosureRef(value).get_code()) : 1;
  if (HashTableRef::matches(value)) {
    const size_t entry_count = HashTableRef(value).get_size();
    size_t visited_count = 0;
    HashTableRef(value).visit_entries([&](Value key, Value element) {
      if (++visited_count > budget) return;
      hash += mix_bits(mix_bits(compute_equal_hash(key)) + compute_equal_hash(element) +
                       hash_nested_objects(element, budget / (entry_count + 1)));
    });
    return hash;
  }
  std::vector<Value> list_elements;
  for (Value rest = value; rest.is_pair() && list_elements.size() < budget; rest = get_cdr(rest))
    list_elements.push_back(get_car(rest));
  if (value.is_pair() && !get_cdr(value).is_pair()) list_elements.push_back(get_cdr(value));
  std::span<const Value> elements = list_elements;
  if (value.is_closure()) {
    elements = get_sent_slots(value).last(ClosureRef(value).get_free_count());
  } else if (VectorRef::matches(value) || has_type(value, ObjectType::kRecord)) {
    elements = get_sent_slots(value);
  }
  if (elements.size() >= budget) return hash;
  for (const Value element : elements)
    hash = mix_bits(hash) + hash_nested_objects(element, budget / (elements.size() + 1));
  return hash;
}

}  // namespace

Value compute_fingerprint(Value name, Value value) {
  uint64_t hash = compute_equal_hash(value) + hash_nested_objects(value, kMaxHashedObjectCount);
  if (is_shared_cell(value)) hash = make_cell_key(BoundObject::from_value(value)).get_bits();
  return make_hash_key(compute_equal_hash(name), hash);
}

Value make_exemption(Value fingerprint, EnvironmentRef environment) {
  return make_hash_key(fingerprint.get_bits(), hash_code(environment.get_code()));
}

}  // namespace alate
