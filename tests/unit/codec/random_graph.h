#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <random>
#include <vector>

#include "bytecode/closure.h"
#include "codec/flat_graph.h"
#include "codec/wire/node_blob.h"
#include "data/equality.h"
#include "heap/heap.h"
#include "value/identity.h"
#include "value/record_type.h"
#include "value/symbol.h"

namespace alate {

/// Code that returns its one top-level variable.
inline const Code& create_global_reader(uint16_t free_count) {
  return Code::create(
      {.register_count = 2,
       .free_count = free_count,
       .instructions = {Instruction(Opcode::kLoadGlobal, 1, 0, 0), Instruction(Opcode::kReturn, 1)},
       .global_names = {intern_symbol("global")},
       .library_calls = {{0, ""}}});
}

inline Value make_environment(Heap& heap, const Code& code, Value global) {
  return heap.make_object(ObjectType::kEnvironment,
                          {code.get_value(), kFalse, kFalse, kFalse, kFalse, global});
}

/// Returns a vector of `value_count` values of many types, with sharing and cycles among them.
inline Value generate_graph(Heap& heap, uint64_t seed, size_t value_count) {
  std::mt19937_64 generator(seed);
  const std::string field_names[] = {"left", "right"};
  const Value record_type = RecordType::intern("test", "branch", field_names).get_value();
  const Code& code = create_global_reader(1);
  std::vector<Value> values = {kNull, kTrue, kEof};
  const auto select_value = [&] { return values[generator() % values.size()]; };
  const auto generate_value = [&]() -> Value {
    const uint64_t bits = generator();
    switch (generator() % 12) {
      // clang-format off
      case 0: return Value::from_fixnum(static_cast<int64_t>(bits) >> (1 + bits % 63));
      case 1: return heap.make_float(std::bit_cast<double>(bits));
      case 2: return Value::from_character(bits % 0xD800);
      case 3: return intern_symbol(std::to_string(bits % 50));
      case 4: return (bits % 2 == 0 ? make_pid : make_ref)({1 + bits % 3, bits >> 30});
      case 5: return heap.make_string(std::u32string(bits % 7, U'a' + bits % 5000));
      case 6: return heap.make_bytevector(std::string(bits % 997 == 0 ? 150000 : bits % 40, bits >> 8));
      case 7: return heap.make_vector(bits % 6, select_value());
      case 8: return heap.make_object(ObjectType::kRecord, {record_type, select_value(), select_value()});
      case 9: return heap.make_object(ObjectType::kClosure,
          {code.get_value(), make_environment(heap, code, select_value()), select_value()});
      default: return heap.make_pair(select_value(), select_value());
        // clang-format on
    }
  };
  while (values.size() < value_count) values.push_back(generate_value());
  for (const Value value : values) {
    if (value.is_pair() && generator() % 2 == 0) heap.store_cdr(value, select_value());
  }
  return heap.make_object(ObjectType::kVector, values);
}

/// Whether a one-to-one mapping of objects takes `left` to `right`.
inline bool are_isomorphic(Value left_root, Value right_root) {
  boost::unordered_flat_map<Value, Value> images;
  boost::unordered_flat_map<Value, Value> preimages;
  for (std::vector<std::pair<Value, Value>> pending = {{left_root, right_root}};
       !pending.empty();) {
    const auto [left, right] = pending.back();
    pending.pop_back();
    if (Code::matches(left) && Code::matches(right)) {
      const auto get_hash = [](Value code) { return obtain_blob(find_owner(code)).get_hash(); };
      if (get_hash(left) != get_hash(right)) return false;
      continue;
    }
    if (is_float(left) && is_float(right)) {  // A boxed number has no identity.
      if (!is_eqv(left, right)) return false;
      continue;
    }
    if (!left.is_pointer() || is_node_object(left) || left.get_tag() != right.get_tag()) {
      if (left != right) return false;
      continue;
    }
    const auto [image, is_new] = images.emplace(left, right);
    if (image->second != right || preimages.emplace(right, left).first->second != left)
      return false;
    if (!is_new) continue;
    if (!left.is_pair()) {
      const Header header(get_header(left).remove_flags(Header::kStorageFlags));
      if (header.get_word() != get_header(right).remove_flags(Header::kStorageFlags)) return false;
      if (!header.has_slots() &&
          std::memcmp(left.get_address() + 1, right.get_address() + 1, header.get_length()) != 0) {
        return false;
      }
    }
    for (size_t index = 0; index < get_sent_slots(left).size(); ++index) {
      pending.emplace_back(get_sent_slots(left)[index], get_sent_slots(right)[index]);
    }
  }
  return true;
}

}  // namespace alate
