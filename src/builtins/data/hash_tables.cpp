#include "bytecode/closure.h"
#include "data/arithmetic.h"
#include "data/hash_table.h"
#include "data/hashing.h"
#include "data/lists.h"
#include "data/unicode.h"
#include "value/symbol.h"
#include "vm/invoke_builtin.h"

namespace alate {
namespace {

using OptionalBound = std::optional<Value>;

int64_t hash_with_bound(Value value, OptionalBound bound) {
  const auto hash = static_cast<int64_t>(compute_equal_hash(value) >> 32);
  if (!bound) return hash;
  if (!is_exact_integer(*bound) || !is_positive(*bound)) {
    throw_type_error("a positive exact integer as the bound", *bound);
  }
  return bound->is_fixnum() ? hash % bound->get_fixnum() : hash;
}

int64_t hash_string(StringRef string, OptionalBound bound) {
  return hash_with_bound(string, bound);
}

int64_t hash_folded_string(Heap& heap, StringRef string, OptionalBound bound) {
  return hash_with_bound(heap.make_string(foldcase_text(get_text(string))), bound);
}

int64_t hash_identity(Value value, OptionalBound bound) {
  const bool is_immutable = !value.is_pointer() || is_symbol(value) || is_number(value) ||
                            has_type(value, ObjectType::kDifferentiatedFloat);
  return hash_with_bound(is_immutable ? value : Value::from_fixnum(value.get_tag()), bound);
}

HashTableRef make_table(Heap& heap, Value kind, Value equivalence_procedure, Value hash_procedure) {
  KeyEquivalence equivalence = KeyEquivalence::kCustom;
  if (is_symbol(kind)) {
    equivalence = get_symbol_name(kind) == "eqv?" ? KeyEquivalence::kEqv : KeyEquivalence::kEqual;
  }
  return HashTableRef::create(heap, equivalence, equivalence_procedure, hash_procedure);
}

bool is_custom(HashTableRef table) { return table.get_equivalence() == KeyEquivalence::kCustom; }
size_t get_table_size(HashTableRef table) { return table.get_size(); }
Value get_equivalence_procedure(HashTableRef table) { return table.get_equivalence_procedure(); }
Value get_hash_procedure(HashTableRef table) { return table.get_hash_procedure(); }
void clear_table(Heap& heap, HashTableRef table) { table.delete_all(heap); }

HashTableRef copy_table(Heap& heap, HashTableRef table, std::optional<bool> /*is_mutable*/) {
  return table.copy_table(heap);
}

[[gnu::flatten]] Value find_value(Heap& heap, Value table_value, Value key, Value fallback,
                                  Value custom_marker) {
  const auto table = convert_argument<HashTableRef>(table_value);
  if (is_custom(table)) return custom_marker;
  const Value value = table.find_value(heap, key);
  return value == kAbsent ? fallback : value;
}

[[gnu::flatten]] bool try_store_value(Heap& heap, Value table_value, Value key, Value value) {
  const auto table = convert_argument<HashTableRef>(table_value);
  if (is_custom(table)) return false;
  table.store_value(heap, key, value);
  return true;
}

bool try_delete_key(Heap& heap, HashTableRef table, Value key) {
  if (is_custom(table)) return false;
  table.delete_key(heap, key);
  return true;
}

Value list_entries(Heap& heap, HashTableRef table, auto make_element) {
  ListBuilder builder(heap);
  table.visit_entries(
      [&](Value key, Value value) { builder.append_element(make_element(key, value)); });
  return builder.finish_list();
}

Value list_keys(Heap& heap, HashTableRef table) {
  return list_entries(heap, table, [](Value key, Value) { return key; });
}

Value list_values(Heap& heap, HashTableRef table) {
  return list_entries(heap, table, [](Value, Value value) { return value; });
}

Value list_pairs(Heap& heap, HashTableRef table) {
  return list_entries(heap, table,
                      [&](Value key, Value value) { return heap.make_pair(key, value); });
}

Value copy_entries(Heap& heap, HashTableRef table) {
  const Value entries = heap.allocate_object(ObjectType::kVector, 2 * table.get_entry_limit());
  Value* slot = entries.get_address() + 1;
  Value* const end = slot + 2 * table.get_entry_limit();
  table.visit_entries([&](Value key, Value value) {
    *slot++ = key;
    *slot++ = value;
  });
  std::fill(slot, end, kFalse);
  return entries;
}

uint64_t convert_custom_hash(Value hash) {
  if (!is_integer(hash)) throw_type_error("an integer from the table's hash function", hash);
  return compute_equal_hash(hash);
}

Value list_candidates(Heap& heap, HashTableRef table, Value hash) {
  const std::vector<size_t> entries = table.find_candidates(convert_custom_hash(hash));
  return tabulate_list(heap, entries.size(),
                       [&](size_t index) { return convert_result(heap, entries[index]); });
}

size_t check_entry(HashTableRef table, size_t entry) {
  if (table.has_entry(entry)) return entry;
  throw SchemeError("a hash table was changed by its own equivalence procedure");
}

Value get_entry_key(HashTableRef table, size_t entry) {
  return table.get_entry_key(check_entry(table, entry));
}

Value get_entry_value(HashTableRef table, size_t entry) {
  return table.get_entry_value(check_entry(table, entry));
}

void store_entry_value(Heap& heap, HashTableRef table, size_t entry, Value value) {
  table.store_entry_value(heap, check_entry(table, entry), value);
}

void delete_entry(Heap& heap, HashTableRef table, size_t entry) {
  table.delete_entry(heap, check_entry(table, entry));
}

void append_entry(Heap& heap, HashTableRef table, Value hash, Value key, Value value) {
  table.append_entry(heap, convert_custom_hash(hash), key, value);
}

bool requires_two_arguments(Value procedure) {
  return procedure.is_closure() &&
         ClosureRef(procedure).get_code().get_definition().required_count == 2;
}

constexpr Builtin kHashTableBuiltins[] = {
    {.signature = "(hash-table? value)",
     .summary = "Returns #t if `value` is a hash table.",
     .entry = invoke_builtin<HashTableRef::matches>},
    {.signature = "(hash-table-size table)",
     .summary = "Returns the number of entries in `table`.",
     .entry = invoke_builtin<get_table_size>},
    {.signature = "(hash-table-keys table)",
     .summary = "Returns the list of keys, in insertion order.",
     .entry = invoke_builtin<list_keys>},
    {.signature = "(hash-table-values table)",
     .summary = "Returns the list of values, in insertion order.",
     .entry = invoke_builtin<list_values>},
    {.signature = "(hash-table->alist table)",
     .summary = "Returns the list of (key . value) pairs, in insertion order.",
     .entry = invoke_builtin<list_pairs>},
    {.signature = "(hash-table-copy table [mutable?])",
     .summary = "Returns a table with the same entries, which is always mutable.",
     .entry = invoke_builtin<copy_table>},
    {.signature = "(hash-table-clear! table)",
     .summary = "Removes every entry from `table`.",
     .entry = invoke_builtin<clear_table>},
    {.signature = "(hash-table-equivalence-function table)",
     .summary = "Returns the equivalence procedure of `table`.",
     .entry = invoke_builtin<get_equivalence_procedure>},
    {.signature = "(hash-table-hash-function table)",
     .summary = "Returns the hash procedure of `table`.",
     .entry = invoke_builtin<get_hash_procedure>},
    {.signature = "(hash value [bound])",
     .summary =
         "Returns a hash below `bound` (2^32) that is the same for `equal?` values, on every node.",
     .entry = invoke_builtin<hash_with_bound>},
    {.signature = "(string-hash string [bound])",
     .summary = "As `hash`, for a string.",
     .entry = invoke_builtin<hash_string>},
    {.signature = "(string-ci-hash string [bound])",
     .summary = "As `string-hash`, after case folding.",
     .entry = invoke_builtin<hash_folded_string>},
    {.signature = "(hash-by-identity value [bound])",
     .summary = "Returns a hash that is the same for `eqv?` values and never changes. Objects "
                "move, so mutable ones collide; an `eq?` table does not have that cost.",
     .entry = invoke_builtin<hash_identity>},
    {.signature = "(%make-hash-table kind same? hash-function)",
     .summary =
         "Returns an empty table. `kind` is `eqv?`, `equal?`, or #f for a custom equivalence.",
     .entry = invoke_builtin<make_table>},
    {.signature = "(%hash-table-ref table key default custom-marker)",
     .summary = "Returns the value of `key` or `default`, or `custom-marker` for a custom table.",
     .entry = invoke_builtin<find_value>},
    {.signature = "(%hash-table-set! table key value)",
     .summary = "Stores `value` and returns #t, or returns #f for a custom table.",
     .entry = invoke_builtin<try_store_value>},
    {.signature = "(%hash-table-delete! table key)",
     .summary = "Removes `key` and returns #t, or returns #f for a custom table.",
     .entry = invoke_builtin<try_delete_key>},
    {.signature = "(%hash-table-copy-entries table)",
     .summary = "Returns a vector that starts with each key and its value, in insertion order.",
     .entry = invoke_builtin<copy_entries>},
    {.signature = "(%hash-table-candidates table hash)",
     .summary = "Returns the numbers of the entries that were appended with `hash`.",
     .entry = invoke_builtin<list_candidates>},
    {.signature = "(%hash-table-entry-key table entry)",
     .summary = "Returns the key of `entry`.",
     .entry = invoke_builtin<get_entry_key>},
    {.signature = "(%hash-table-entry-value table entry)",
     .summary = "Returns the value of `entry`.",
     .entry = invoke_builtin<get_entry_value>},
    {.signature = "(%hash-table-entry-set! table entry value)",
     .summary = "Replaces the value of `entry`.",
     .entry = invoke_builtin<store_entry_value>},
    {.signature = "(%hash-table-entry-delete! table entry)",
     .summary = "Removes `entry`.",
     .entry = invoke_builtin<delete_entry>},
    {.signature = "(%hash-table-append! table hash key value)",
     .summary = "Adds an entry for a new `key`.",
     .entry = invoke_builtin<append_entry>},
    {.signature = "(%requires-two-arguments? procedure)",
     .summary = "Returns #t if `procedure` has two required parameters.",
     .entry = invoke_builtin<requires_two_arguments>},
};

const BuiltinTopic kTopic("Hash tables", kHashTableBuiltins, BuiltinEffect::kComputes);

}  // namespace
}  // namespace alate
