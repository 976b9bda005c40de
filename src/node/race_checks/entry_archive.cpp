#include "node/race_checks/entry_archive.h"

#include <map>
#include <mutex>

#include "codec/zigzag.h"
#include "heap/unlimited_allocation.h"
#include "node/proxy/reference_component.h"
#include "process/runtime.h"
#include "process/workers/worker.h"

namespace alate {
namespace {

using HashList = CellLiveness::HashList;

/// The low bit of a hash is set, so the others fit in a fixnum.
Value convert_hash_to_key(uint64_t cell_hash) {
  return Value::from_fixnum(static_cast<int64_t>(cell_hash) >> 1);
}
uint64_t convert_key_to_hash(Value key) { return static_cast<uint64_t>(key.get_fixnum()) << 1 | 1; }

void decode_words(Value encoded_words, EntryArchive::Words words) {
  ByteReader reader(get_raw_bytes(encoded_words));
  for (int64_t& word : words) word = decode_zigzag(reader.read_varint());
}

/// The query of each process, by the bits of its pid, with the result once that has arrived.
struct QueryTable {
  std::mutex mutex;
  std::map<uint64_t, std::optional<HashList>> results;
};

QueryTable& get_queries() {
  static auto* queries = new QueryTable;
  return *queries;
}

void start_query(uint64_t pid_bits, HashList cell_hashes) {
  post_to_node([pid_bits, cell_hashes = std::move(cell_hashes)] {
    get_node().get_component<ReferenceComponent>().get_cell_liveness().find_dead_cells(
        cell_hashes, [pid_bits](HashList dead_hashes) {
          const std::lock_guard lock(get_queries().mutex);
          get_queries().results[pid_bits] = std::move(dead_hashes);
        });
  });
}

}  // namespace

Value EntryArchive::create(Heap& heap) {
  return heap.make_object(ObjectType::kVector, {HashTableRef::create(heap, KeyEquivalence::kCustom),
                                                Value::from_fixnum(0)});
}

size_t EntryArchive::find_entry(uint64_t cell_hash) const {
  for (const size_t entry : get_table().find_candidates(mix_bits(cell_hash))) {
    if (get_table().get_entry_key(entry) == convert_hash_to_key(cell_hash)) return entry;
  }
  return HashTableRef::kNoEntry;
}

bool EntryArchive::try_load_entry(uint64_t cell_hash, Words words) const {
  const size_t entry = find_entry(cell_hash);
  if (entry == HashTableRef::kNoEntry) return false;
  decode_words(get_table().get_entry_value(entry), words);
  return true;
}

void EntryArchive::visit_entries(Words words, const std::function<void(uint64_t)>& visit) const {
  get_table().visit_entries([&](Value key, Value encoded_words) {
    decode_words(encoded_words, words);
    visit(convert_key_to_hash(key));
  });
}

void EntryArchive::ensure_writable() const {
  const HashTableRef table = get_table();
  for (const Value part : {state_, table.get_value(), table.get_entries().get_value(),
                           table.get_buckets().get_value()})
    Heap::ensure_writable(part);
}

void EntryArchive::add_entry(Heap& heap, uint64_t cell_hash, std::span<const int64_t> words) const {
  const UnlimitedAllocation allocation(heap);
  Bytes bytes;
  ByteWriter writer(bytes);
  for (const int64_t word : words) writer.write_varint(encode_zigzag(word));
  get_table().append_entry(heap, mix_bits(cell_hash), convert_hash_to_key(cell_hash),
                           heap.make_bytevector(bytes));
}

void EntryArchive::remove_entry(Heap& heap, uint64_t cell_hash) const {
  const UnlimitedAllocation allocation(heap);
  const size_t entry = find_entry(cell_hash);
  if (entry != HashTableRef::kNoEntry) get_table().delete_entry(heap, entry);
}

void EntryArchive::remove_dead_cells(Heap& heap) const {
  Worker& worker = Worker::get_current();
  const uint64_t pid_bits = worker.get_process().get_pid().get_bits();
  auto& [mutex, results] = get_queries();
  std::unique_lock lock(mutex);
  std::erase_if(results, [&](const auto& result) {
    return !worker.get_runtime().processes.may_contain(Value::from_bits(result.first));
  });
  if (const auto result = results.find(pid_bits); result != results.end()) {
    if (!result->second) return;
    const HashList dead_hashes = *std::move(result->second);
    results.erase(result);
    lock.unlock();
    for (const uint64_t cell_hash : dead_hashes) remove_entry(heap, cell_hash);
    heap.store_slot(state_, kRemainingCount,
                    Value::from_fixnum(static_cast<int64_t>(get_table().get_size())));
  } else if (std::cmp_greater(get_table().get_size(),
                              2 * load_slot(state_, kRemainingCount).get_fixnum())) {
    results.try_emplace(pid_bits);
    lock.unlock();
    HashList cell_hashes;
    get_table().visit_entries(
        [&](Value key, Value) { cell_hashes.push_back(convert_key_to_hash(key)); });
    start_query(pid_bits, std::move(cell_hashes));
  }
}

}  // namespace alate
