#include "data/equality.h"

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "bytecode/closure.h"
#include "bytecode/named_procedure.h"
#include "bytecode/procedure_stub.h"
#include "data/differentiated_arithmetic.h"
#include "data/hash_table.h"
#include "data/hashing.h"
#include "value/call_limits.h"
#include "value/error.h"
#include "value/record_type.h"

namespace alate {
namespace {

// Union-find, which makes the comparison terminate, costs far more than a step without it. So the
// two alternate, as in Adams and Dybvig's algorithm: unchecked steps resume only after
// kMergesPerRound merges, of which a finite graph has finitely many.
constexpr int kUncheckedStepsPerRound = 1000;
constexpr int kMergesPerRound = 20;
constexpr size_t kMaxUncheckedLength = 256;

/// Entries of hash tables whose keys collide are matched by nested comparisons down to some depth,
/// and in insertion order below it. A difference that may be due to that order is checked again at
/// twice the depth.
struct EntrySearch {
  static constexpr int kInitialDepth = 2;
  static constexpr int kMaxDepth = 64;
  static constexpr size_t kMaxRepeatedWork = size_t{1} << 28;

  int depth = kInitialDepth;
  bool is_inconclusive = false;
  size_t work = 0;
};

constexpr int kMaxShortListLength = 8;

bool have_same_shape(Value left, Value right) {
  return get_header(left).remove_flags(Header::kStorageFlags) ==
         get_header(right).remove_flags(Header::kStorageFlags);
}

/// The result for two values of different types. Throws if they might be equal outside `gradient`.
bool reject_mismatch(Value left, Value right) {
  const auto has_floats = [](Value value) {
    return is_float(value) || F64VectorRef::matches(value) || is_differentiated(value);
  };
  if ((is_differentiated(left) && has_floats(right)) ||
      (is_differentiated(right) && has_floats(left))) [[unlikely]]
    throw_differentiated_comparison_error();
  return false;
}

/// Whether the predicate of one record type accepts the records of the other.
bool are_record_types_compatible(Value left, Value right) {
  if (left == right) return true;
  if (!RecordType::matches(left) || !RecordType::matches(right)) return false;
  const RecordType& left_type = RecordType::from_value(left);
  const RecordType& right_type = RecordType::from_value(right);
  return left_type.is_qualified_form_of(right_type) || right_type.is_qualified_form_of(left_type);
}

struct HashedEntry {
  uint64_t hash;
  Value key;
  Value value;
};

class GraphComparison {
 public:
  GraphComparison(EntrySearch& search, int nesting_depth)
      : search_(search), nesting_depth_(nesting_depth) {}
  ~GraphComparison() { search_.work += work_; }

  bool compare_graphs(Value left, Value right) {
    while (compare_values(left, right)) {
      if (pending_.empty()) return true;
      check_cancellation();
      std::tie(left, right) = pending_.back();
      pending_.pop_back();
    }
    search_.is_inconclusive |= has_used_insertion_order_;
    return false;
  }

 private:
  /// Returns false if the values certainly differ.
  bool defer_comparison(Value left, Value right) {
    if (left == right) return true;
    if (left.get_tag() != right.get_tag() || !left.is_pointer())
      return skip_empty_environment(left) == skip_empty_environment(right) ||
             reject_mismatch(left, right);
    pending_.emplace_back(left, right);
    return true;
  }

  bool defer_comparisons(std::span<const Value> left, std::span<const Value> right) {
    work_ += left.size();
    check_temporary_size(pending_.size() * sizeof(pending_[0]), "the state of the comparison");
    return std::ranges::equal(left, right,
                              [this](Value x, Value y) { return defer_comparison(x, y); });
  }

  bool compare_values(Value left, Value right) {
    for (; left != right && left.is_pair() && right.is_pair(); ++work_) {
      if (!assume_equal(left, right)) return true;
      if (get_car(left) == get_car(right)) {
        left = get_cdr(left);
        right = get_cdr(right);
      } else {
        if (!defer_comparison(get_cdr(left), get_cdr(right))) return false;
        left = get_car(left);
        right = get_car(right);
      }
    }
    if (left == right) return true;
    if (left.get_tag() != right.get_tag() || !left.is_pointer())
      return reject_mismatch(left, right);
    return compare_objects(left, right);
  }

  bool compare_objects(Value left, Value right) {
    if (left.is_closure()) {
      left = skip_stub(left);
      right = skip_stub(right);
      if (left == right) return true;
    }
    if (!have_same_shape(left, right) || is_differentiated(left))
      return reject_mismatch(left, right);
    const Header header = get_header(left);
    const ObjectType type = header.get_type();
    if (type == ObjectType::kCode) {
      return !assume_equal(left, right) ||
             compare_code(Code::from_value(left), Code::from_value(right));
    }
    if (is_compared_by_identity(header)) return false;
    if (!header.has_slots()) {
      work_ += header.get_length() / 32;
      if (get_raw_bytes(left) == get_raw_bytes(right)) return true;
      return visit_float_vector(left, false, [&](auto floats) {
        return std::ranges::equal(floats.get_elements(), decltype(floats)(right).get_elements(), {},
                                  kGetCanonicalBits, kGetCanonicalBits);
      });
    }
    if (type == ObjectType::kParameter) return are_objects_eqv(left, right);
    if (left.is_closure() && (is_named_procedure(left) || is_named_procedure(right))) return false;
    // Each unchecked visit of a long object would defer all of its slots again.
    const bool is_long =
        header.get_length() > kMaxUncheckedLength || type == ObjectType::kHashTable;
    if (!(is_long ? merge_classes(left, right) : assume_equal(left, right))) return true;
    if (HashTableRef::matches(left) && HashTableRef::matches(right)) {
      return compare_tables(HashTableRef(left), HashTableRef(right));
    }
    const bool is_record = type == ObjectType::kRecord;
    if (is_record && !are_record_types_compatible(load_slot(left, 0), load_slot(right, 0)))
      return false;
    // The closure has compared the code, and an environment's other fixed slots are caches.
    const size_t length = header.get_length();
    const size_t count = type == ObjectType::kEnvironment
                             ? length - std::min(length, EnvironmentRef::kFirstGlobalSlot)
                             : length - (is_record ? 1 : 0);
    return defer_comparisons(std::span(left.get_address() + 1, length).last(count),
                             std::span(right.get_address() + 1, length).last(count));
  }

  /// The same lambda has separate Code after it is compiled twice, or returns from another node.
  bool compare_code(const Code& left_code, const Code& right_code) {
    const CodeDefinition& left = left_code.get_definition();
    const CodeDefinition& right = right_code.get_definition();
    const auto get_signature = [](const CodeDefinition& code) {
      return std::tie(code.required_count, code.has_rest, code.is_dispatcher, code.instructions,
                      code.global_names);
    };
    return get_signature(left) == get_signature(right) &&
           defer_comparisons(left.constants, right.constants) &&
           std::ranges::equal(left.children, right.children, [this](const Code* x, const Code* y) {
             return defer_comparison(x->get_value(), y->get_value());
           });
  }

  static std::vector<HashedEntry> sort_entries_by_hash(HashTableRef table) {
    std::vector<HashedEntry> entries;
    table.visit_entries([&](Value key, Value value) {
      entries.push_back({compute_equal_hash(key), key, value});
    });
    std::ranges::stable_sort(entries, {}, &HashedEntry::hash);
    return entries;
  }

  /// Pairs the entries by structural hash, because the keys of a copied `eq?` table are not `eq?`
  /// to the originals.
  bool compare_tables(HashTableRef left_table, HashTableRef right_table) {
    if (left_table.get_size() != right_table.get_size()) return false;
    const std::vector<HashedEntry> left = sort_entries_by_hash(left_table);
    std::vector<HashedEntry> right = sort_entries_by_hash(right_table);
    work_ += 64 * left.size();
    if (!std::ranges::equal(left, right, {}, &HashedEntry::hash, &HashedEntry::hash)) return false;
    for (size_t index = 0; index < left.size(); ++index) {
      move_match_to_front(left[index], std::span(right).subspan(index));
      if (!defer_comparison(left[index].key, right[index].key) ||
          !defer_comparison(left[index].value, right[index].value)) {
        return false;
      }
    }
    return true;
  }

  /// Selects among the leading `candidates` that have the hash of `entry`; the last if none equals
  /// it.
  void move_match_to_front(const HashedEntry& entry, std::span<HashedEntry> candidates) {
    if (candidates.size() == 1 || candidates[1].hash != entry.hash) return;
    if (search_.depth > EntrySearch::kMaxDepth || (search_.depth > EntrySearch::kInitialDepth &&
                                                   search_.work > EntrySearch::kMaxRepeatedWork)) {
      throw SchemeError(ErrorKind::kLimit,
                        "too many nested hash tables have keys with equal hashes");
    }
    has_used_insertion_order_ = nesting_depth_ == search_.depth;
    if (has_used_insertion_order_) return;
    const auto compare = [this](Value left, Value right) {
      return GraphComparison(search_, nesting_depth_ + 1).compare_graphs(left, right);
    };
    size_t index = 0;
    while (index + 1 < candidates.size() && candidates[index + 1].hash == entry.hash &&
           !(compare(entry.key, candidates[index].key) &&
             compare(entry.value, candidates[index].value))) {
      ++index;
    }
    std::swap(candidates[0], candidates[index]);
  }

  /// Returns false if the two objects are already assumed to be equal.
  bool assume_equal(Value left, Value right) {
    return --unchecked_steps_ >= 0 || merge_classes(left, right);
  }

  [[gnu::noinline]] bool merge_classes(Value left, Value right) {
    check_cancellation();
    unchecked_steps_ = 0;
    work_ += 32;
    left = find_representative(left);
    right = find_representative(right);
    if (left == right) {
      merge_count_ = 0;
      return false;
    }
    parents_[left] = right;
    if (++merge_count_ % kMergesPerRound == 0) unchecked_steps_ = kUncheckedStepsPerRound;
    return true;
  }

  Value find_representative(Value object) {
    Value root = object;
    for (auto link = parents_.find(root); link != parents_.end(); link = parents_.find(root)) {
      root = link->second;
    }
    while (object != root) object = std::exchange(parents_[object], root);
    return root;
  }

  EntrySearch& search_;
  int nesting_depth_;
  bool has_used_insertion_order_ = false;
  int unchecked_steps_ = kUncheckedStepsPerRound;
  size_t merge_count_ = 0;
  size_t work_ = 0;
  boost::container::small_vector<std::pair<Value, Value>, 32> pending_;
  boost::unordered_flat_map<Value, Value> parents_;
};

[[gnu::noinline]] bool compare_containers(Value left, Value right, size_t& work) {
  for (EntrySearch search;; search.depth *= 2) {
    const bool result = GraphComparison(search, 0).compare_graphs(left, right);
    work = search.work;
    if (result || !std::exchange(search.is_inconclusive, false)) return result;
  }
}

/// Decides strings, and short lists of atoms, without setting up a GraphComparison.
[[gnu::always_inline]] inline bool compare_structure(Value left, Value right, size_t& work) {
  for (int index = 0; index < kMaxShortListLength && left.is_pair() && right.is_pair(); ++index) {
    if (get_car(left) != get_car(right)) {
      if (get_car(left).is_pointer() || is_differentiated(get_car(right))) break;
      return false;
    }
    left = get_cdr(left);
    right = get_cdr(right);
  }
  if (left == right) return true;
  if (left.get_tag() != right.get_tag() || !left.is_pointer()) return reject_mismatch(left, right);
  if (StringRef::matches(left)) {
    work = get_raw_bytes(left).size() / 32;
    return StringRef::matches(right) && get_raw_bytes(left) == get_raw_bytes(right);
  }
  return compare_containers(left, right, work);
}

}  // namespace

bool are_objects_eqv(Value left, Value right) {
  if (!have_same_shape(left, right)) return false;
  switch (get_header(left).get_type()) {
    case ObjectType::kFloat:
    case ObjectType::kBignum:
      return get_raw_bytes(left) == get_raw_bytes(right);
    case ObjectType::kRatio:
      return is_eqv(load_slot(left, 0), load_slot(right, 0)) &&
             is_eqv(load_slot(left, 1), load_slot(right, 1));
    case ObjectType::kParameter:
      return load_slot(left, 0) == load_slot(right, 0);
    default:
      return left == right;
  }
}

bool is_equal(Value left, Value right) {
  size_t work = 0;
  return compare_structure(left, right, work);
}

bool is_equal(Heap& heap, Value left, Value right) {
  size_t work = 0;
  const bool result = compare_structure(left, right, work);
  heap.charge_fuel(work);
  return result;
}

}  // namespace alate
