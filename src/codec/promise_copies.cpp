#include "codec/promise_copies.h"

#include "data/hash_table.h"
#include "value/symbol.h"

namespace alate {
namespace {

thread_local std::function<ProcessLocal(Value)> process_local_reader;

ProcessLocal find_promise_copies() { return read_process_local(get_promise_copies_key()); }

Value find_promise_copy(Value state) {
  const auto [heap, copies] = find_promise_copies();
  if (!is_shared_pointer(state) || !HashTableRef::matches(copies)) return kAbsent;
  return HashTableRef(copies).find_value(*heap, state);
}

}  // namespace

Value get_promise_copies_key() {
  static const Value key = intern_permanent_symbol("%promise-copies");
  return key;
}

void set_process_local_reader(std::function<ProcessLocal(Value key)> reader) {
  process_local_reader = std::move(reader);
}

ProcessLocal read_process_local(Value key) {
  return process_local_reader ? process_local_reader(key) : ProcessLocal();
}

Value resolve_promise_state(Value promise) {
  const Value state = load_slot(promise, 0);
  const Value copy = find_promise_copy(state);
  return copy == kAbsent ? state : load_slot(copy, 0);
}

bool has_forced_promise(const SegmentInstance& segment) {
  const Value copies = find_promise_copies().content;
  if (!HashTableRef::matches(copies)) return false;
  bool is_found = false;
  HashTableRef(copies).visit_entries(
      [&](Value state, Value) { is_found |= segment.get_offset(state) < segment.get_size(); });
  return is_found;
}

}  // namespace alate
