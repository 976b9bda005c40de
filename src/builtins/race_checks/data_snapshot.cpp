#include "builtins/race_checks/data_snapshot.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/bytes.h"
#include "bytecode/closure.h"
#include "codec/segments/freeze.h"
#include "codec/segments/stub_insertion.h"
#include "data/hash_table.h"
#include "data/hashing.h"
#include "vm/invoke_builtin.h"

namespace alate {
namespace {

constexpr size_t kMaxWordCount = 1 << 14;

/// Serializes a graph without the addresses of its mutable objects, which a collection changes.
class GraphDigest {
 public:
  /// Returns a fixnum, or #f for a graph of more than kMaxWordCount words.
  Value compute_digest(Heap& heap, Value root) {
    add_reference(root);
    bool is_small = true;
    while (is_small && !pending_.empty()) {
      const Value object = pending_.back();
      pending_.pop_back();
      is_small = try_add_object(object);
    }
    heap.charge_fuel(words_.size());
    if (!is_small) return kFalse;
    const uint64_t hash = compute_bytes_hash(view_as_bytes(words_.data(), words_.size()));
    return Value::from_fixnum(hash & Value::kMaxFixnum);
  }

 private:
  void add_reference(Value value) {
    value = resolve_stub(value);
    if (!value.is_pointer() || is_node_object(value) ||
        (is_shared_pointer(value) && is_frozen(value))) {
      return words_.push_back(value.get_bits());
    }
    const auto [entry, is_new] = indexes_.try_emplace(value, indexes_.size());
    if (is_new) pending_.push_back(value);
    words_.insert(words_.end(), {kAbsent.get_bits(), entry->second});
  }

  bool has_room(size_t word_count) const { return words_.size() + word_count <= kMaxWordCount; }

  bool try_add_object(Value object) {
    if (object.is_pair()) {
      add_reference(get_car(object));
      add_reference(get_cdr(object));
      return has_room(0);
    }
    if (HashTableRef::matches(object)) return try_add_entries(HashTableRef(object));
    const Header header = get_header(object);
    if (!has_room(header.get_word_count())) return false;
    words_.push_back(header.remove_flags(Header::kStorageFlags).get_bits());
    if (!header.has_slots()) {
      words_.push_back(compute_bytes_hash(get_raw_bytes(object)));
      raw_word_count_ += header.get_word_count();
      return raw_word_count_ <= kMaxWordCount;
    }
    const bool is_environment = header.get_type() == ObjectType::kEnvironment;
    for (size_t index = is_environment ? EnvironmentRef::kFirstGlobalSlot : 0;
         index < header.get_length(); ++index)
      add_reference(load_slot(object, index));
    return true;
  }

  /// A lookup may rehash `table`, which is no mutation.
  bool try_add_entries(HashTableRef table) {
    if (!has_room(2 * table.get_size())) return false;
    words_.push_back(table.get_size());
    table.visit_entries([&](Value key, Value value) {
      add_reference(key);
      add_reference(value);
    });
    return true;
  }

  boost::unordered_flat_map<Value, uint64_t> indexes_;
  std::vector<Value> pending_;
  std::vector<uint64_t> words_;
  size_t raw_word_count_ = 0;
};

}  // namespace

Value take_data_snapshot(Heap& heap, Value root) {
  const Value digest = GraphDigest().compute_digest(heap, root);
  return digest.is_false() ? kFalse : heap.make_pair(digest, root);
}

bool is_snapshot_current(Heap& heap, Value snapshot) {
  const auto pair = convert_argument<PairRef>(snapshot);
  return GraphDigest().compute_digest(heap, pair.get_cdr()) == pair.get_car();
}

}  // namespace alate
