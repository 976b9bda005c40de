#include "data/hash_table.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>
#include <shared_mutex>

#include "data/arithmetic.h"
#include "data/equality.h"
#include "data/hashing.h"
#include "value/error.h"
#include "value/symbol.h"

namespace alate {
namespace {

constexpr size_t kMinCapacity = 4;
constexpr size_t kMaxCapacity = size_t{1} << 30;
constexpr uint64_t kHashMask = kMaxCapacity - 1;

/// The third word of an entry.
struct Link {
  uint32_t hash;
  uint32_t previous;  // As in a bucket: the entry number plus one, or zero.

  static Link decode_word(Value word) {
    const auto bits = static_cast<uint64_t>(word.get_fixnum());
    return {static_cast<uint32_t>(bits >> 32), static_cast<uint32_t>(bits)};
  }
  Value encode_word() const { return Value::from_fixnum(int64_t{hash} << 32 | previous); }
};

/// Rotates each aligned window of `mask` + 1 numbers by a pseudo-random amount. Numbers in one
/// window never collide and stay adjacent, so dense keys get a bucket each and share cache lines.
uint64_t reduce_to_mask(uint64_t number, uint64_t mask) {
  return (number + fold_multiply(number & ~mask)) & mask;
}

uint64_t hash_fixnum(Value number) { return reduce_to_mask(number.get_fixnum(), kHashMask); }
uint64_t hash_address(Value pointer) { return reduce_to_mask(pointer.get_bits() >> 4, kHashMask); }

bool has_derivable_hash(Value key) {
  return key.is_fixnum() || (is_shared_pointer(key) && is_symbol(key));
}

/// As is_equal, with the usual keys inline: strings, and short lists of immediate values.
[[gnu::always_inline]] inline bool is_equal_key(Value left, Value right) {
  constexpr int kMaxInlineLength = 8;
  for (int length = 0; length < kMaxInlineLength && left.is_pair() && right.is_pair() &&
                       get_car(left) == get_car(right);
       ++length) {
    left = get_cdr(left);
    right = get_cdr(right);
  }
  if (left == right) return true;
  if (StringRef::matches(left) && StringRef::matches(right))
    return get_raw_bytes(left) == get_raw_bytes(right);
  return is_equal(left, right);
}

/// An update stores to the entry that it has just found, so this saves its second probe.
thread_local constinit size_t last_found_entry = HashTableRef::kNoEntry;

/// For each table in one segment, the entries of the keys that are hashed by address.
struct SideIndexes {
  using Index = boost::unordered_flat_map<Value, size_t>;

  std::shared_mutex mutex;
  boost::unordered_flat_map<Value, Index> indexes;
};

}  // namespace

HashTableRef HashTableRef::create(Heap& heap, KeyEquivalence equivalence,
                                  Value equivalence_procedure, Value hash_procedure) {
  Value slots[kSlotCount] = {};
  slots[kEquivalence] = Value::from_fixnum(static_cast<int64_t>(equivalence));
  slots[kEquivalenceProcedure] = equivalence_procedure;
  slots[kHashProcedure] = hash_procedure;
  const HashTableRef table(heap.make_object(ObjectType::kHashTable, slots));
  table.allocate_storage(heap, kMinCapacity);
  return table;
}

HashTableRef HashTableRef::copy_table(Heap& heap) const {
  const HashTableRef copy(
      heap.make_object(ObjectType::kHashTable, std::span(value_.get_address() + 1, kSlotCount)));
  copy.rebuild_storage(heap);
  return copy;
}

[[gnu::always_inline]] inline bool HashTableRef::is_hashed_by_address(Value key) const {
  if (!key.is_pointer() || is_symbol(key)) return false;
  if (get_equivalence() == KeyEquivalence::kEqv) {
    return !is_number(key) && !ParameterRef::matches(key) &&
           !has_type(key, ObjectType::kDifferentiatedFloat);
  }
  return key.is_object() && is_compared_by_identity(get_header(key));
}

inline size_t HashTableRef::get_bucket_index(uint64_t hash) const {
  return reduce_to_mask(hash & kHashMask, get_capacity() - 1);
}

/// Entry numbers decrease along a chain, so the bound also ends the search of a corrupt table.
[[gnu::always_inline]] inline size_t HashTableRef::search_bucket(uint64_t hash,
                                                                 auto&& is_match) const {
  size_t bound = get_field(kEntryCount);
  size_t entry = size_t{get_buckets().get_elements()[get_bucket_index(hash)]} - 1;
  while (entry < bound) {
    const Link link = Link::decode_word(get_entry_words(entry)[kLinkWord]);
    if (link.hash == (hash & kHashMask) && is_match(entry)) return entry;
    bound = std::exchange(entry, size_t{link.previous} - 1);
  }
  return kNoEntry;
}

[[gnu::always_inline]] inline size_t HashTableRef::find_entry(Heap& heap, Value key, uint64_t& hash,
                                                              size_t likely_entry) const {
  const auto search_table = [&](auto&& is_match) __attribute__((always_inline)) {
    return likely_entry < get_field(kEntryCount) &&
                   get_entry_hash(likely_entry) == (hash & kHashMask) && is_match(likely_entry)
               ? likely_entry
               : search_bucket(hash, is_match);
  };
  if (key.is_fixnum()) {
    hash = hash_fixnum(key);
  } else if (is_symbol(key)) {
    hash = Symbol::from_value(key).get_hash();
  } else if (is_hashed_by_address(key)) {
    hash = hash_address(key);
    if (get_field(kOwnAddress) == 0) return kNoEntry;
    if (is_in_shared_space(value_)) return find_in_side_index(key);
    refresh_address_hashes(heap);
  } else {
    hash = compute_equal_hash(key);
    heap.charge_fuel(8);
    // In an `eqv?` table these keys are numbers and parameters, on which the two predicates agree.
    return search_table([&](size_t entry) __attribute__((always_inline)) {
      return is_equal_key(key, get_entry_key(entry));
    });
  }
  return search_table([&](size_t entry) { return get_entry_key(entry) == key; });
}

size_t HashTableRef::find_in_side_index(Value key) const {
  auto& side = static_cast<const Segment&>(find_owner(value_)).get_derived_data<SideIndexes>();
  const auto search_index = [key](const SideIndexes::Index& index) {
    const auto found = index.find(key);
    return found == index.end() ? kNoEntry : found->second;
  };
  {
    const std::shared_lock lock(side.mutex);
    const auto found = side.indexes.find(value_);
    if (found != side.indexes.end()) return search_index(found->second);
  }
  SideIndexes::Index index;
  for (size_t entry = 0; entry < get_field(kEntryCount); ++entry) {
    if (is_hashed_by_address(get_entry_key(entry))) index.emplace(get_entry_key(entry), entry);
  }
  const std::unique_lock lock(side.mutex);
  return search_index(side.indexes.try_emplace(value_, std::move(index)).first->second);
}

Value HashTableRef::find_value(Heap& heap, Value key) const {
  uint64_t hash = 0;
  const size_t entry = last_found_entry = find_entry(heap, key, hash);
  return entry == kNoEntry ? kAbsent : get_entry_value(entry);
}

Value HashTableRef::store_value(Heap& heap, Value key, Value value) const {
  uint64_t hash = 0;
  const size_t entry = find_entry(heap, key, hash, last_found_entry);
  if (entry != kNoEntry) {
    const Value previous = get_entry_value(entry);
    store_entry_value(heap, entry, value);
    return previous;
  }
  const bool has_address_hash = is_hashed_by_address(key);
  if (has_address_hash) Heap::ensure_writable(value_);
  append_entry(heap, hash, key, value);
  if (has_address_hash && get_field(kOwnAddress) == 0) record_epochs(heap);
  if (has_address_hash && heap.is_young(key)) {
    set_field(heap, kFirstYoungEntry,
              std::min(get_field(kFirstYoungEntry), get_field(kEntryCount) - 1));
  }
  return kAbsent;
}

void HashTableRef::delete_key(Heap& heap, Value key) const {
  uint64_t hash = 0;
  const size_t entry = find_entry(heap, key, hash);
  if (entry != kNoEntry) delete_entry(heap, entry);
}

void HashTableRef::delete_all(Heap& heap) const {
  Heap::ensure_writable(value_);
  allocate_storage(heap, kMinCapacity);
}

std::vector<size_t> HashTableRef::find_candidates(uint64_t hash) const {
  std::vector<size_t> candidates;
  search_bucket(hash, [&](size_t entry) {
    if (has_entry(entry)) candidates.push_back(entry);
    return false;
  });
  return candidates;
}

[[gnu::flatten]] void HashTableRef::store_entry_value(Heap& heap, size_t entry, Value value) const {
  heap.ensure_storable(value_);
  heap.store_slot(get_entries(), kWordsPerEntry * entry + kValueWord, value);
}

void HashTableRef::append_entry(Heap& heap, uint64_t hash, Value key, Value value) const {
  ensure_storable(heap);
  if (get_field(kEntryCount) == get_capacity()) rebuild_storage(heap);
  const size_t entry = get_field(kEntryCount);
  heap.store_slot(get_entries(), kWordsPerEntry * entry + kKeyWord, key);
  heap.store_slot(get_entries(), kWordsPerEntry * entry + kValueWord, value);
  link_entry(heap, entry, hash);
  set_field(heap, kEntryCount, entry + 1);
  set_field(heap, kSize, get_size() + 1);
}

void HashTableRef::delete_entry(Heap& heap, size_t entry) const {
  ensure_storable(heap);
  heap.store_slot(get_entries(), kWordsPerEntry * entry + kKeyWord, kAbsent);
  heap.store_slot(get_entries(), kWordsPerEntry * entry + kValueWord, kFalse);
  unlink_entry(heap, entry);
  set_field(heap, kSize, get_size() - 1);
  // Shrinking keeps iteration proportional to the size.
  if (get_size() < get_capacity() / 16) rebuild_storage(heap);
}

uint64_t HashTableRef::get_entry_hash(size_t entry) const {
  return Link::decode_word(get_entry_words(entry)[kLinkWord]).hash;
}

inline void HashTableRef::ensure_storable(Heap& heap) const {
  // A segment's side index does not follow an overlay.
  if (get_field(kOwnAddress) != 0) Heap::ensure_writable(value_);
  heap.ensure_storable(value_);
  heap.ensure_storable(get_entries());
  heap.ensure_storable(get_buckets());
}

/// `entry` must be newer than every entry that is linked.
inline void HashTableRef::link_entry(Heap& heap, size_t entry, uint64_t hash) const {
  const size_t bucket = get_bucket_index(hash);
  const uint32_t previous = get_buckets().get_elements()[bucket];
  heap.store_element(get_buckets(), bucket, entry + 1);
  store_link(heap, entry, Link{static_cast<uint32_t>(hash & kHashMask), previous}.encode_word());
}

void HashTableRef::unlink_entry(Heap& heap, size_t entry) const {
  const Link removed = Link::decode_word(get_entry_words(entry)[kLinkWord]);
  const size_t bucket = get_bucket_index(removed.hash);
  size_t bound = get_field(kEntryCount);
  size_t newer = size_t{get_buckets().get_elements()[bucket]} - 1;
  if (newer == entry) heap.store_element(get_buckets(), bucket, removed.previous);
  while (newer > entry && newer < bound) {
    const Link link = Link::decode_word(get_entry_words(newer)[kLinkWord]);
    if (link.previous == entry + 1)
      store_link(heap, newer, Link{link.hash, removed.previous}.encode_word());
    bound = std::exchange(newer, size_t{link.previous} - 1);
  }
}

void HashTableRef::refresh_address_hashes(Heap& heap) const {
  const bool have_young_moved = get_field(kYoungEpoch) != size_t(heap.get_young_epoch());
  // After a collection, a young table at the recorded address is a copy that reuses the address.
  const bool have_all_moved = get_field(kOldEpoch) != size_t(heap.get_old_epoch()) ||
                              get_field(kOwnAddress) != value_.get_bits() ||
                              (have_young_moved && heap.is_young(value_));
  if (!have_young_moved && !have_all_moved) return;

  ensure_storable(heap);
  const size_t end = get_field(kEntryCount);
  const size_t start = have_all_moved ? 0 : std::min(get_field(kFirstYoungEntry), end);
  record_epochs(heap);
  // Going from newest to oldest, each entry is the first of its chain.
  for (size_t entry = end; entry-- > start;) {
    if (has_entry(entry)) unlink_entry(heap, entry);
  }
  for (size_t entry = start; entry < end; ++entry) {
    const Value key = get_entry_key(entry);
    if (is_hashed_by_address(key)) {
      link_entry(heap, entry, hash_address(key));
      if (heap.is_young(key) && entry < get_field(kFirstYoungEntry)) {
        set_field(heap, kFirstYoungEntry, entry);
      }
    } else if (key != kAbsent) {
      link_entry(heap, entry, Link::decode_word(get_entry_words(entry)[kLinkWord]).hash);
    }
  }
  heap.charge_fuel(4 * (end - start));
}

void HashTableRef::rehash_keys(Heap& heap) const {
  if (get_equivalence() == KeyEquivalence::kCustom) return;
  std::vector<std::pair<size_t, uint64_t>> hashes;
  for (size_t entry = 0; entry < get_entry_limit(); ++entry) {
    if (!has_entry(entry)) continue;
    const Value key = get_entry_key(entry);
    const bool is_structural = key.is_pointer() && !is_symbol(key) && !is_hashed_by_address(key);
    hashes.emplace_back(entry, is_structural ? compute_equal_hash(key) : get_entry_hash(entry));
  }
  std::ranges::fill(Heap::get_writable_elements(get_buckets()), 0);
  for (const auto& [entry, hash] : hashes) link_entry(heap, entry, hash);
  if (get_field(kOwnAddress) != 0) set_field(heap, kOwnAddress, 1);  // The next lookup rehashes.
}

void HashTableRef::clear_flat_index(Value table, const std::function<Value(Value)>& resolve_slot) {
  for (size_t slot = kOwnAddress; slot < kSlotCount; ++slot) initialize_slot(table, slot, Value{});
  if (const Value buckets = resolve_slot(load_slot(table, kBuckets)); !buckets.is_false())
    std::fill_n(buckets.get_address() + 1, get_header(buckets).get_word_count() - 1, Value{});
  const Value entries = resolve_slot(load_slot(table, kEntries));
  const size_t length = entries.is_false() ? 0 : get_header(entries).get_length();
  for (size_t slot = kLinkWord; slot < length; slot += kWordsPerEntry)
    initialize_slot(entries, slot, Value{});
}

void HashTableRef::record_epochs(Heap& heap) const {
  set_field(heap, kOwnAddress, value_.get_bits());
  set_field(heap, kOldEpoch, heap.get_old_epoch());
  set_field(heap, kYoungEpoch, heap.get_young_epoch());
  set_field(heap, kFirstYoungEntry, kMaxCapacity);
}

void HashTableRef::allocate_storage(Heap& heap, size_t min_capacity) const {
  if (min_capacity > kMaxCapacity) {
    throw SchemeError(ErrorKind::kLimit, "a hash table cannot grow past 2^30 entries");
  }
  const size_t capacity = std::bit_ceil(std::max(min_capacity, kMinCapacity));
  const Value entries = heap.make_vector(kWordsPerEntry * capacity, Value{});
  const auto buckets = heap.allocate_array<BucketsRef>(capacity);
  std::ranges::fill(Heap::get_writable_elements(buckets), 0);
  heap.store_slot(value_, kEntries, entries);
  heap.store_slot(value_, kBuckets, buckets);
  set_field(heap, kEntryCount, 0);
  set_field(heap, kSize, 0);
  set_field(heap, kFirstYoungEntry, 0);
}

size_t HashTableRef::count_placed_words(size_t entry_count) {
  size_t word_count = 0;
  for (const Header header : make_headers(entry_count)) word_count += header.get_word_count();
  return word_count;
}

std::array<Header, 3> HashTableRef::make_headers(size_t entry_count) {
  const size_t capacity = std::bit_ceil(std::max(entry_count, kMinCapacity));
  return {Header(ObjectType::kHashTable, kSlotCount),
          Header(ObjectType::kVector, kWordsPerEntry * capacity),
          Header(BucketsRef::kType, sizeof(BucketsRef::Element) * capacity)};
}

HashTableRef HashTableRef::place_table(Value* words, size_t entry_count, KeyEquivalence equivalence,
                                       Value equivalence_procedure, Value hash_procedure) {
  std::fill_n(words, count_placed_words(entry_count), Value{});
  std::array<Value, 3> objects;
  std::ranges::transform(make_headers(entry_count), objects.begin(), [&](Header header) {
    return Heap::initialize_object(std::exchange(words, words + header.get_word_count()), header);
  });
  const auto [table, entries, buckets] = objects;
  initialize_slot(table, kEquivalence, Value::from_fixnum(static_cast<int64_t>(equivalence)));
  initialize_slot(table, kEquivalenceProcedure, equivalence_procedure);
  initialize_slot(table, kHashProcedure, hash_procedure);
  initialize_slot(table, kEntries, entries);
  initialize_slot(table, kBuckets, buckets);
  for (const Slot slot : {kEntryCount, kSize}) {
    initialize_slot(table, slot, Value::from_fixnum(static_cast<int64_t>(entry_count)));
  }
  return HashTableRef(table);
}

void HashTableRef::place_entry(size_t entry, Value key, Value value, uint64_t custom_hash) const {
  Value* const words = get_entry_words(entry);
  words[kKeyWord] = key;
  words[kValueWord] = value;
  words[kLinkWord] = Link{static_cast<uint32_t>(custom_hash & kHashMask), 0}.encode_word();
}

void HashTableRef::index_placed_entries() const {
  for (size_t entry = 0; entry < get_entry_limit(); ++entry) {
    const Value key = get_entry_key(entry);
    Value& link = get_entry_words(entry)[kLinkWord];
    uint64_t hash = 0;
    if (get_equivalence() == KeyEquivalence::kCustom) {
      hash = Link::decode_word(link).hash;
    } else if (is_hashed_by_address(key)) {
      hash = entry;                                                 // Lookups use the side index.
      initialize_slot(value_, kOwnAddress, Value::from_fixnum(1));  // So that a copy rehashes.
    } else {
      hash = key.is_fixnum() ? hash_fixnum(key) : compute_equal_hash(key);
    }
    auto& bucket = const_cast<uint32_t&>(get_buckets().get_elements()[get_bucket_index(hash)]);
    link = Link{static_cast<uint32_t>(hash & kHashMask), bucket}.encode_word();
    bucket = entry + 1;
  }
}

bool HashTableRef::has_derivable_index() const {
  const Value* words = get_entry_words(0);
  for (size_t count = get_entry_limit(); count > 0; --count, words += kWordsPerEntry) {
    if (!has_derivable_hash(words[kKeyWord])) return false;
  }
  return get_equivalence() != KeyEquivalence::kCustom;
}

bool HashTableRef::try_derive_index(VectorRef entries, BucketsRef buckets, size_t entry_count) {
  const size_t capacity = buckets.get_length();
  if (entry_count > capacity || entries.get_length() != kWordsPerEntry * capacity) return false;
  auto* const newest_entries = const_cast<uint32_t*>(buckets.get_elements().data());
  std::fill_n(newest_entries, capacity, 0);
  Value* words = entries.get_value().get_address() + 1;
  for (size_t entry = 0; entry < entry_count; ++entry, words += kWordsPerEntry) {
    const Value key = words[kKeyWord];
    if (!has_derivable_hash(key)) return false;
    const auto hash = static_cast<uint32_t>(
        key.is_fixnum() ? hash_fixnum(key) : Symbol::from_value(key).get_hash() & kHashMask);
    uint32_t& bucket = newest_entries[reduce_to_mask(hash, capacity - 1)];
    words[kLinkWord] = Link{hash, std::exchange(bucket, entry + 1)}.encode_word();
  }
  return true;
}

void HashTableRef::rebuild_storage(Heap& heap) const {
  const Value* source = get_entry_words(0);
  const size_t source_count = get_field(kEntryCount);
  allocate_storage(heap, get_size() + get_size() / 2 + 1);
  size_t count = 0;
  for (size_t entry = 0; entry < source_count && count + 1 < get_capacity(); ++entry) {
    const Value* words = source + kWordsPerEntry * entry;
    if (words[kKeyWord] == kAbsent) continue;
    std::copy_n(words, size_t{kLinkWord}, get_entry_words(count));
    link_entry(heap, count++, Link::decode_word(words[kLinkWord]).hash);
  }
  set_field(heap, kEntryCount, count);
  set_field(heap, kSize, count);
  heap.charge_fuel(2 * source_count);
}

}  // namespace alate
