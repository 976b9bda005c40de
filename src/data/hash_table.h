#pragma once

#include <array>
#include <functional>
#include <vector>

#include "heap/heap.h"

namespace alate {

/// How a table compares keys. For kCustom the caller hashes and compares them, and uses only
/// find_candidates and the functions that take an entry.
enum class KeyEquivalence : uint8_t { kEqv, kEqual, kCustom };

/// A hash table that iterates in insertion order. It consists of ordinary heap objects, so the
/// collector and a copy need no special case.
///
/// Entries are appended to a vector as (key, value, link), where the link is a fixnum with the
/// key's hash and the previous entry in the same bucket. A deleted entry is unlinked and has the
/// key kAbsent until the vector is rebuilt.
///
/// Most hashes are the same on every node. A key that has only an identity is hashed by address;
/// before such a key is used, the table rehashes those that may have moved: after a minor
/// collection only the ones that were young, and all of them after a major collection or a copy. A
/// table in a segment cannot be written, so its segment keeps a side index of these keys.
class HashTableRef : public ValueRef {
 public:
  using ValueRef::ValueRef;
  static constexpr std::string_view kTypeName = "a hash table";
  static constexpr size_t kNoEntry = SIZE_MAX;

  /// Also checks the layout, which a peer is not trusted to preserve.
  static bool matches(Value value) {
    return has_type(value, ObjectType::kHashTable) &&
           get_header(value).get_length() == kSlotCount && HashTableRef(value).has_valid_layout();
  }

  /// The procedures are only stored, for get_equivalence_procedure and get_hash_procedure.
  static HashTableRef create(Heap& heap, KeyEquivalence equivalence,
                             Value equivalence_procedure = kFalse, Value hash_procedure = kFalse);
  /// Returns a mutable table with the same keys and values.
  HashTableRef copy_table(Heap& heap) const;

  KeyEquivalence get_equivalence() const {
    return static_cast<KeyEquivalence>(get_field(kEquivalence));
  }
  Value get_equivalence_procedure() const { return load_slot(value_, kEquivalenceProcedure); }
  Value get_hash_procedure() const { return load_slot(value_, kHashProcedure); }
  size_t get_size() const { return get_field(kSize); }

  /// Returns kAbsent for an unknown key.
  Value find_value(Heap& heap, Value key) const;
  /// Returns the previous value, or kAbsent.
  Value store_value(Heap& heap, Value key, Value value) const;
  void delete_key(Heap& heap, Value key) const;
  void delete_all(Heap& heap) const;
  /// Call it when keys, or parts of them, have been replaced in place. The table and its storage
  /// must be writable. Custom hashes stay as they are.
  void rehash_keys(Heap& heap) const;

  /// Calls `visit(key, value)` in insertion order. `visit` must not change the table.
  void visit_entries(auto&& visit) const {
    const Value* const end = get_entry_words(get_field(kEntryCount));
    for (const Value* words = get_entry_words(0); words != end; words += kWordsPerEntry) {
      if (words[kKeyWord] != kAbsent) visit(words[kKeyWord], words[kValueWord]);
    }
  }

  // An entry number is valid until the next insertion or deletion.

  std::vector<size_t> find_candidates(uint64_t hash) const;
  bool has_entry(size_t entry) const {
    return entry < get_field(kEntryCount) && get_entry_key(entry) != kAbsent;
  }
  Value get_entry_key(size_t entry) const { return get_entry_words(entry)[kKeyWord]; }
  Value get_entry_value(size_t entry) const { return get_entry_words(entry)[kValueWord]; }
  void store_entry_value(Heap& heap, size_t entry, Value value) const;
  void append_entry(Heap& heap, uint64_t hash, Value key, Value value) const;
  void delete_entry(Heap& heap, size_t entry) const;
  size_t get_entry_limit() const { return get_field(kEntryCount); }
  uint64_t get_entry_hash(size_t entry) const;

  // Construction outside a heap: place_table, place_entry for each entry, and once every key is
  // complete, index_placed_entries. `custom_hash` matters only for KeyEquivalence::kCustom.

  static size_t count_placed_words(size_t entry_count);
  static HashTableRef place_table(Value* words, size_t entry_count, KeyEquivalence equivalence,
                                  Value equivalence_procedure, Value hash_procedure);
  void place_entry(size_t entry, Value key, Value value, uint64_t custom_hash) const;
  void index_placed_entries() const;

  // The storage is the vector of entries and then that of buckets. A sender may omit the links and
  // the buckets if they follow from the keys.

  enum EntryWord : uint8_t { kKeyWord, kValueWord, kLinkWord, kWordsPerEntry };
  using BucketsRef = ArrayRef<ObjectType::kU32Vector, uint32_t>;

  VectorRef get_entries() const { return VectorRef(load_slot(value_, kEntries)); }
  BucketsRef get_buckets() const { return BucketsRef(load_slot(value_, kBuckets)); }
  /// Whether each entry has a fixnum or symbol as its key, and a built-in hash. Reads no key that
  /// is outside the shared space.
  bool has_derivable_index() const;
  /// Computes that index for the first `entry_count` entries. Returns false if the lengths of the
  /// vectors do not match or a key has another type.
  static bool try_derive_index(VectorRef entries, BucketsRef buckets, size_t entry_count);

  /// Zeroes what a lookup may change in `table`, a copy that is only hashed. `resolve_slot` maps a
  /// slot to its object in that copy, or to #f.
  static void clear_flat_index(Value table, const std::function<Value(Value)>& resolve_slot);

 private:
  enum Slot : uint8_t {
    kEquivalence,
    kEntries,
    kBuckets,     // The number of each bucket's newest entry plus one, or zero.
    kEntryCount,  // Including deleted entries.
    kSize,
    kEquivalenceProcedure,
    kHashProcedure,
    // The rest describe when addresses were last hashed, and are zero until the first one is.
    kOwnAddress,
    kOldEpoch,
    kYoungEpoch,
    kFirstYoungEntry,  // No earlier entry has a young key that is hashed by address.
    kSlotCount,
  };

  size_t get_field(Slot slot) const { return load_slot(value_, slot).get_fixnum(); }
  void set_field(Heap& heap, Slot slot, size_t number) const {
    heap.store_immediate(value_, slot, Value::from_fixnum(static_cast<int64_t>(number)));
  }
  size_t get_capacity() const { return get_buckets().get_length(); }
  Value* get_entry_words(size_t entry) const {
    return get_entries().get_value().get_address() + 1 + kWordsPerEntry * entry;
  }
  bool has_valid_layout() const {
    return VectorRef::matches(get_entries()) && BucketsRef::matches(get_buckets()) &&
           get_capacity() > 0 && get_entries().get_length() == kWordsPerEntry * get_capacity() &&
           get_field(kEntryCount) <= get_capacity();
  }

  /// Of a placed table, its entries and its buckets.
  static std::array<Header, 3> make_headers(size_t entry_count);
  bool is_hashed_by_address(Value key) const;
  size_t search_bucket(uint64_t hash, auto&& is_match) const;
  /// Tries `likely_entry` first, if there is one.
  size_t find_entry(Heap& heap, Value key, uint64_t& hash, size_t likely_entry = kNoEntry) const;
  size_t find_in_side_index(Value key) const;
  void ensure_storable(Heap& heap) const;
  size_t get_bucket_index(uint64_t hash) const;
  void store_link(Heap& heap, size_t entry, Value link) const {
    heap.store_immediate(get_entries(), kWordsPerEntry * entry + kLinkWord, link);
  }
  void link_entry(Heap& heap, size_t entry, uint64_t hash) const;
  void unlink_entry(Heap& heap, size_t entry) const;
  void refresh_address_hashes(Heap& heap) const;
  void record_epochs(Heap& heap) const;
  void allocate_storage(Heap& heap, size_t min_capacity) const;
  void rebuild_storage(Heap& heap) const;
};

}  // namespace alate
