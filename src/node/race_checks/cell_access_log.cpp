#include "node/race_checks/cell_access_log.h"

#include <boost/container/small_vector.hpp>

#include "codec/path_limits.h"
#include "codec/segments/freeze.h"
#include "codec/segments/segment_instance.h"
#include "codec/variable_names.h"
#include "data/lists.h"
#include "heap/unlimited_allocation.h"
#include "node/race_checks/carried_reads.h"
#include "node/race_checks/entry_archive.h"
#include "objects/shared_cell.h"
#include "process/symbols.h"
#include "vm/invoke_builtin.h"

namespace alate {
namespace {

int64_t convert_time(Value time) { return time.is_fixnum() ? time.get_fixnum() : 0; }

int64_t get_read_clock(const CallContext& call) {
  return convert_time(call.get_dynamic(DynamicRegister::kReadClock));
}

/// Returns the time of a new read.
int64_t advance_read_clock(CallContext& call) {
  const int64_t time = (get_read_clock(call) | 1) + 1;
  call.set_dynamic(DynamicRegister::kReadClock, Value::from_fixnum(time));
  return time;
}

Value get_table_key() { return get_process_symbols().cell_access_log; }

Value get_inherited_reads_key() {
  static const Value key = intern_permanent_symbol("%inherited-reads");
  return key;
}

Value get_pins_key() {
  static const Value key = intern_permanent_symbol("%pins");
  return key;
}

/// `hashes` is a ring buffer with the cell of each recent last read, by its `time`.
uint64_t& get_recent_hash(std::span<uint64_t> hashes, int64_t time) {
  return hashes[time / 2 & (hashes.size() - 1)];
}

bool is_snapshot(Value reads) {
  const SegmentInstance* segment =
      reads.is_pointer() ? SegmentInstance::find_containing(reads) : nullptr;
  return segment != nullptr && segment->get_kind() == SegmentKind::kFrozen;
}

/// Removes each of `reads` whose cell has a read in the encoded `carried_reads` that is no newer.
void omit_covered_reads(TaskReads& reads, Value carried_reads) {
  std::erase_if(reads, [&](const auto& read) {
    const TaskReads cell_reads = decode_reads(carried_reads, read.first);
    return !cell_reads.empty() && cell_reads.begin()->second <= read.second;
  });
}

/// `source` is that of a pin, without its clock value.
TaskReads decode_pinned_reads(Value source, CellFilter filter, TaskReads reads = {}) {
  if (VectorRef::matches(source)) {
    for (const Value part : VectorRef(source).get_slots())
      reads = decode_pinned_reads(part, filter, std::move(reads));
    return reads;
  }
  if (!is_shared_cell(source)) return decode_reads(source, filter, std::move(reads));
  const BoundObject& cell = BoundObject::from_value(source);
  if (was_read_before_sharing(cell) && (!filter || filter == hash_cell(cell)))
    reads[hash_cell(cell)] = 0;
  return reads;
}

using Interval = std::pair<int64_t, int64_t>;

Interval convert_interval(Value interval) {
  const auto pair = convert_argument<PairRef>(interval);
  return {convert_time(pair.get_car()), convert_time(pair.get_cdr())};
}

}  // namespace

bool was_read_before_sharing(const BoundObject& cell) {
  return !cell.is_proxy() && static_cast<const SharedCell&>(cell).was_read_before_sharing();
}

/// A view of a process-local vector of the fields below.
class CellAccessLog::Table {
 public:
  enum Field : uint8_t {
    kEntries,
    kSize,
    kArchive,      ///< The state of an EntryArchive, or #f. No cell is also in kEntries.
    kArchiveTime,  ///< No last read in the archive is later.
    kSharingTime,
    kReplyTime,
    kRecentHashes,
    kWriteCount,
    /// A list of (reads time ...), with the times of the last repetitions. Both are newest first.
    kSnapshots,
    /// A list of (export carried-reads snapshot ...); see ensure_cached_export.
    kCachedExports
  };

  explicit Table(CallContext& call) : call_(call), heap_(call.get_heap()) {
    state_ = call.ensure_process_local(get_table_key(), [&] {
      return heap_.make_object(ObjectType::kVector,
                               {allocate_array<Entry>(2), Value{}, kFalse, Value{}, Value{},
                                Value{}, allocate_array<uint64_t>(2), Value{}, kNull, kNull});
    });
  }

  Entry& ensure_entry(uint64_t cell_hash, int64_t time) {
    Entry* entry = &find_slot(cell_hash);
    if (entry->cell_hash == 0) entry = &add_entry(cell_hash, time);
    if (get_snapshots(state_).is_null()) return *entry;
    if (!load_slot(state_, kCachedExports).is_null() && is_in_snapshot(cell_hash))
      heap_.store_slot(state_, kCachedExports, kNull);
    apply_snapshots(state_, *entry);
    return *entry;
  }

  static Value get_snapshots(Value state) { return load_slot(state, kSnapshots); }

  /// Imports into `entry` the repetitions of snapshots that follow its latest read.
  static void apply_snapshots(Value state, Entry& entry) {
    const auto is_new = [&](Value time) { return time.get_fixnum() > entry.read_times[0]; };
    boost::container::small_vector<std::pair<int64_t, int64_t>, 8> imports;
    for (const Value snapshot : ListElements(get_snapshots(state))) {
      if (!is_new(get_car(get_cdr(snapshot)))) continue;
      for (const auto& [cell_hash, version] : decode_reads(get_car(snapshot), entry.cell_hash)) {
        for (const Value time : ListElements(get_cdr(snapshot))) {
          if (is_new(time)) imports.emplace_back(time.get_fixnum(), version);
        }
      }
    }
    std::ranges::sort(imports);
    for (const auto& [time, version] : imports) entry.import_read(version, time);
  }

  static TaskReads export_reads(Value state) {
    TaskReads reads;
    const auto export_entry = [&](Entry entry) {
      if (entry.cell_hash == 0) return;
      apply_snapshots(state, entry);
      if (entry.own_write_count > 0 || entry.release_time >= 0)
        reads[entry.cell_hash ^ kReadKeyBit] = 0;
      if (entry.exported_read_time == 0) return;
      const int64_t count = entry.exported_foreign_write_count;
      reads[entry.cell_hash] = count < 0 ? count : count + entry.own_write_count;
    };
    std::ranges::for_each(EntriesRef(load_slot(state, kEntries)).get_elements(), export_entry);
    visit_archived_entries(state, export_entry);
    return reads;
  }

  /// Adds the last read of a cell to `reads`, if it follows the previous reply.
  void export_reply_read(uint64_t cell_hash, TaskReads& reads) const {
    const Entry entry = get_entry(call_, cell_hash);
    if (entry.first_read_time != 0 && entry.last_read_time > get_integer(kReplyTime))
      reads[cell_hash] = entry.find_last_read_version().value_or(-1);
  }

  /// Exports the cells of the snapshots that have been repeated since the previous reply. It either
  /// adds their reads to `reads` and returns #f, or returns them as a snapshot.
  ///
  /// A repetition leaves the last read of a cell as the previous one did, unless the process has
  /// used the cell in between, or the read was stale on arrival. So the result is cached once a
  /// whole interval between two replies has had no such use, and until the next one.
  Value export_repeated_snapshots(Value carried_reads, TaskReads& reads) {
    const int64_t reply_time = get_integer(kReplyTime);
    std::vector<Value> snapshots;
    for (const Value snapshot : ListElements(get_snapshots(state_))) {
      if (get_car(get_cdr(snapshot)).get_fixnum() > reply_time)
        snapshots.push_back(get_car(snapshot));
    }
    if (snapshots.empty()) return kFalse;
    const Value cache = ensure_cached_export(carried_reads, snapshots);
    if (cache.is_pair() && !get_car(cache).is_fixnum()) return get_car(cache);
    TaskReads new_reads;
    for (const Value snapshot : snapshots) {
      for (const auto& [cell_hash, version] : decode_reads(snapshot))
        export_reply_read(cell_hash, new_reads);
    }
    if (!cache.is_pair() || get_car(cache).get_fixnum() > reply_time ||
        std::ranges::any_of(new_reads, [](const auto& read) { return read.second < 0; })) {
      reads.merge(new_reads);
      return kFalse;
    }
    omit_covered_reads(new_reads, carried_reads);
    heap_.store_car(cache,
                    freeze_value(heap_, encode_reads(heap_, new_reads), SegmentKind::kFrozen));
    return get_car(cache);
  }

  /// Visits each entry with a last read after `start`, in time linear in the number of reads up to
  /// `time`, or in the capacity if that is less. It scans the archive if that may have one.
  void visit_last_reads(int64_t start, int64_t time, const auto& visit) const {
    const auto visit_entry = [&](const Entry& entry) {
      if (entry.first_read_time != 0 && entry.last_read_time > start) visit(entry);
    };
    const std::span<uint64_t> hashes = get_recent_hashes();
    if (time - start >= 2 * std::ssize(hashes)) {
      std::ranges::for_each(get_entries(), visit_entry);
    } else {
      for (; time > start; time -= 2) visit_entry(find_slot(get_recent_hash(hashes, time)));
    }
    if (get_integer(kArchiveTime) > start) visit_archived_entries(state_, visit_entry);
  }

  /// Returns an unused entry if the running process has none for `cell_hash`.
  static Entry get_entry(const CallContext& call, uint64_t cell_hash) {
    const Value state = call.get_process_local(get_table_key());
    if (state.is_false()) return {};
    Entry entry = find_slot(EntriesRef(load_slot(state, kEntries)).get_elements(), cell_hash);
    if (entry.cell_hash == 0) entry = find_archived_entry(state, cell_hash).value_or(entry);
    entry.cell_hash = cell_hash;
    apply_snapshots(state, entry);
    return entry;
  }

  /// Adds the reads that preceded the sharing of cells in `value`, since the time `start`.
  static void add_unshared_reads(const CallContext& call, Value value, int64_t start,
                                 TaskReads& reads) {
    // A cell by itself holds no value that was read.
    if (!value.is_pointer() || is_shared_cell(value) || find_sharing_time(call) <= start) return;
    visit_with_variable_names(value, [&](Value object, Value) {
      if (!is_shared_cell(object)) return !is_in_shared_space(object);
      const BoundObject& cell = BoundObject::from_value(object);
      const Entry entry = get_entry(call, hash_cell(cell));
      const bool is_last_read =
          !entry.has_own_access || (entry.first_read_time < 0 && entry.creation_time > start);
      if (is_last_read && was_read_before_sharing(cell))
        reads.try_emplace(hash_cell(cell), entry.own_write_count);
      return false;
    });
  }

  std::span<uint64_t> get_recent_hashes() const {
    return Heap::get_writable_elements(HashesRef(load_slot(state_, kRecentHashes)));
  }

  static bool exists(const CallContext& call) {
    return !call.get_process_local(get_table_key()).is_false();
  }

  void ensure_writable() const {
    Heap::ensure_writable(state_);
    get_entries();
    get_recent_hashes();
    if (const auto archive = find_archive(state_)) archive->ensure_writable();
  }

  int64_t get_integer(Field field) const { return load_slot(state_, field).get_fixnum(); }
  void set_integer(Field field, int64_t integer) {
    heap_.store_slot(state_, field, Value::from_fixnum(integer));
  }
  Value get_state() const { return state_; }

  /// Returns the last odd value of the clock, which is now `time`.
  int64_t update_sharing_time(int64_t time) {
    if (time % 2 != 0) set_integer(kSharingTime, time);
    return get_integer(kSharingTime);
  }

  static int64_t find_sharing_time(const CallContext& call) {
    if (const int64_t time = get_read_clock(call); time % 2 != 0) return time;
    const Value state = call.get_process_local(get_table_key());
    return state.is_false() ? 0 : load_slot(state, kSharingTime).get_fixnum();
  }

 private:
  using EntriesRef = ArrayRef<ObjectType::kBytevector, Entry>;
  using HashesRef = ArrayRef<ObjectType::kBytevector, uint64_t>;
  using EntryWords = std::array<int64_t, sizeof(Entry) / sizeof(int64_t)>;
  static_assert(std::has_unique_object_representations_v<Entry>);
  /// So many of the cells that the node does not have stay out of the archive.
  static constexpr size_t kRetainedCount = 4096;
  static constexpr size_t kMaxCachedExportCount = 8;

  static std::optional<EntryArchive> find_archive(Value state) {
    const Value archive = load_slot(state, kArchive);
    return archive.is_false() ? std::nullopt : std::optional(EntryArchive(archive));
  }

  // The first word of an entry is its hash, which is the key in the archive.

  static Entry convert_words(uint64_t cell_hash, EntryWords words) {
    words[0] = static_cast<int64_t>(cell_hash);
    return std::bit_cast<Entry>(words);
  }

  static std::optional<Entry> find_archived_entry(Value state, uint64_t cell_hash) {
    const auto archive = find_archive(state);
    EntryWords words;
    if (!archive || !archive->try_load_entry(cell_hash, std::span(words).subspan(1))) return {};
    return convert_words(cell_hash, words);
  }

  static void visit_archived_entries(Value state, const auto& visit) {
    const auto archive = find_archive(state);
    if (!archive) return;
    EntryWords words;
    archive->visit_entries(std::span(words).subspan(1),
                           [&](uint64_t cell_hash) { visit(convert_words(cell_hash, words)); });
  }

  /// Only after ensure_writable. It throws no request to retry.
  void archive_entries(std::span<const Entry> entries) {
    const UnlimitedAllocation allocation(heap_);
    for (const Entry& entry : entries) {
      if (is_cell_collected(entry.cell_hash)) continue;
      if (!find_archive(state_)) heap_.store_slot(state_, kArchive, EntryArchive::create(heap_));
      const auto words = std::bit_cast<EntryWords>(entry);
      find_archive(state_)->add_entry(heap_, entry.cell_hash, std::span(words).subspan(1));
      set_integer(kArchiveTime, std::max(get_integer(kArchiveTime), entry.last_read_time));
    }
    if (const auto archive = find_archive(state_)) archive->remove_dead_cells(heap_);
  }

  bool is_in_snapshot(uint64_t cell_hash) const {
    for (const Value snapshot : ListElements(get_snapshots(state_))) {
      if (!decode_reads(get_car(snapshot), cell_hash).empty()) return true;
    }
    return false;
  }

  /// Returns the element of kCachedExports for the arguments, or #f if it can have none. Its car is
  /// the time of its creation, until the export replaces that.
  Value ensure_cached_export(Value carried_reads, std::vector<Value> key) {
    // Unless they are a snapshot, the carried reads have another identity in each reply.
    if (!is_snapshot(carried_reads)) {
      for (const auto& [cell_hash, version] : decode_reads(std::exchange(carried_reads, kFalse))) {
        if (is_in_snapshot(cell_hash)) return kFalse;
      }
    }
    key.insert(key.begin(), carried_reads);
    std::vector<Value> caches = get_list_elements(load_slot(state_, kCachedExports));
    for (const Value cache : caches) {
      if (get_list_elements(get_cdr(cache)) == key) return cache;
    }
    key.insert(key.begin(), Value::from_fixnum(get_read_clock(call_)));
    caches.insert(caches.begin(), heap_.make_list(key));
    caches.resize(std::min(caches.size(), kMaxCachedExportCount));
    heap_.store_slot(state_, kCachedExports, heap_.make_list(caches));
    return caches.front();
  }

  template <typename Element>
  Value allocate_array(size_t capacity) {
    const auto array = heap_.allocate_array<ArrayRef<ObjectType::kBytevector, Element>>(capacity);
    std::ranges::fill(Heap::get_writable_elements(array), Element{});
    return array;
  }

  std::span<Entry> get_entries() const {
    return Heap::get_writable_elements(EntriesRef(load_slot(state_, kEntries)));
  }

  template <typename Element>
  static Element& find_slot(std::span<Element> entries, uint64_t cell_hash) {
    for (size_t index = cell_hash * kGoldenRatio >> 32;; ++index) {
      Element& entry = entries[index & (entries.size() - 1)];
      if (entry.cell_hash == cell_hash || entry.cell_hash == 0) return entry;
    }
  }
  Entry& find_slot(uint64_t cell_hash) const { return find_slot(get_entries(), cell_hash); }

  Entry& insert_entry(const Entry& entry, int64_t time) {
    const std::span<uint64_t> hashes = get_recent_hashes();
    set_integer(kSize, get_integer(kSize) + 1);
    if (entry.last_read_time > 0 && time - entry.last_read_time < 2 * std::ssize(hashes))
      get_recent_hash(hashes, entry.last_read_time) = entry.cell_hash;
    return find_slot(entry.cell_hash) = entry;
  }

  /// Inserts the entry that the archive has, or else a new one.
  Entry& add_entry(uint64_t cell_hash, int64_t time) {
    ensure_writable();
    if (4 * (get_integer(kSize) + 1) > 3 * std::ssize(get_entries())) rebuild_table(time);
    const std::optional<Entry> entry = find_archived_entry(state_, cell_hash);
    if (entry) find_archive(state_)->remove_entry(heap_, cell_hash);
    return insert_entry(entry.value_or(Entry{.cell_hash = cell_hash, .creation_time = time}), time);
  }

  /// Archives the least recently used cells that the node does not have, and makes room for half as
  /// many entries as remain.
  void rebuild_table(int64_t time) {
    std::vector<Entry> entries;
    std::ranges::copy_if(get_entries(), std::back_inserter(entries), &Entry::cell_hash);
    const auto absent = std::ranges::partition(entries, [&](const Entry& entry) {
      return entries.size() <= kRetainedCount || is_cell_registered(entry.cell_hash);
    });
    const auto evicted = std::ranges::next(absent.begin(), kRetainedCount, absent.end());
    std::ranges::nth_element(absent, evicted, std::greater(), &Entry::get_last_use_time);
    const size_t capacity =
        std::bit_ceil<size_t>(std::max<ptrdiff_t>(2 * (evicted - entries.begin()), 4));
    const Value new_entries = allocate_array<Entry>(capacity);
    const Value new_hashes = allocate_array<uint64_t>(capacity);
    archive_entries(std::span(evicted, entries.end()));
    entries.erase(evicted, entries.end());
    heap_.store_slot(state_, kEntries, new_entries);
    heap_.store_slot(state_, kRecentHashes, new_hashes);
    set_integer(kSize, 0);
    for (const Entry& entry : entries) insert_entry(entry, time);
  }

  CallContext& call_;
  Heap& heap_;
  Value state_;
};

int64_t CellAccessLog::Entry::find_read_after(int64_t time) const {
  // The repetitions of a snapshot may precede the creation of an entry.
  if (time < read_times.back())
    return (creation_time < read_times.back() ? std::max(time, creation_time) : time) + 1;
  const auto read = std::upper_bound(read_times.rbegin(), read_times.rend(), time);
  return read == read_times.rend() ? INT64_MAX : *read;
}

std::optional<int64_t> CellAccessLog::Entry::find_last_read_version() const {
  if (first_read_time == 0) return std::nullopt;
  return last_read_foreign_write_count < 0 ? -1 : last_read_foreign_write_count + own_write_count;
}

void CellAccessLog::Entry::observe_version(int64_t version) {
  if (version - own_write_count <= min_foreign_write_count) return;
  min_foreign_write_count = version - own_write_count;
  foreign_write_version = version;
}

CellAccessLog::CellAccessLog(CallContext& call, const BoundObject& cell)
    : CellAccessLog(call, hash_cell(cell)) {
  if (!std::exchange(entry_->has_own_access, true)) find_initial_read(cell);
}

void CellAccessLog::find_initial_read(const BoundObject& cell) {
  if (was_read_before_sharing(cell)) {
    entry_->first_read_time = -1;
    entry_->last_read_foreign_write_count = 0;
    entry_->is_last_read_imported = false;
    return;
  }
  if (entry_->first_read_time != 0) return;
  for (const auto& [cell_hash, version] : list_inherited_reads(call_, entry_->cell_hash))
    set_inherited_read(version);
}

void CellAccessLog::set_inherited_read(int64_t version) {
  entry_->first_read_time = -1;
  entry_->last_read_foreign_write_count = version;
  entry_->is_last_read_imported = true;
}

CellAccessLog::CellAccessLog(CallContext& call, uint64_t cell_hash) : call_(call) {
  Table table(call);
  entry_ = &table.ensure_entry(cell_hash, get_read_clock(call));
  table_ = table.get_state();
  recent_hashes_ = table.get_recent_hashes();
  sharing_time_ = table.update_sharing_time(get_read_clock(call));
}

void CellAccessLog::record_read(int64_t version) {
  record_result(version);
  entry_->export_latest_read();
  set_last_read();
}

[[gnu::flatten]] bool CellAccessLog::try_repeat_read() {
  const void* hashes = load_slot(table_, Table::kRecentHashes).get_address() + 1;
  Entry& entry = *entry_;
  if (hashes != recent_hashes_.data() || entry.first_read_time == 0 ||
      entry.exported_read_time == 0)
    return false;
  const int64_t time = advance_read_clock(call_);
  get_recent_hash(recent_hashes_, time) = entry.cell_hash;
  entry.last_read_time = time;
  entry.append_read(entry.foreign_write_count, time);
  return true;
}

void CellAccessLog::record_result(int64_t version) {
  entry_->observe_version(version);
  entry_->append_read(version - entry_->own_write_count, advance_read_clock(call_));
}

void CellAccessLog::record_write(int64_t version) {
  entry_->observe_version(version - 1);
  ++entry_->own_write_count;
  call_.get_heap().store_slot(
      table_, Table::kWriteCount,
      Value::from_fixnum(load_slot(table_, Table::kWriteCount).get_fixnum() + 1));
}

void CellAccessLog::record_literal_store() {
  clear_last_read();
  entry_->has_stored_literal = true;
  entry_->release_time = get_read_clock(call_);
}

void CellAccessLog::set_last_read() {
  entry_->set_last_read();
  get_recent_hash(recent_hashes_, entry_->last_read_time) = entry_->cell_hash;
}

void CellAccessLog::Entry::set_last_read() {
  is_last_read_imported = false;
  last_read_time = read_times[0];
  last_read_foreign_write_count = foreign_write_count;
  if (first_read_time == 0) first_read_time = last_read_time;
}

void CellAccessLog::Entry::export_latest_read() {
  if (exported_read_time != 0) return;
  exported_read_time = read_times[0];
  exported_foreign_write_count = foreign_write_count;
}

void CellAccessLog::Entry::append_read(int64_t count, int64_t time) {
  if (std::exchange(foreign_write_count, count) != count) stale_read_time = read_times[0];
  for (int64_t& read_time : read_times) std::swap(read_time, time);
}

void CellAccessLog::consume_reads(Value reads) {
  int64_t start = 0;
  for (const Value element : ListElements(reads)) {
    if (element.is_pair()) start = std::max(start, convert_interval(element).first);
  }
  if (entry_->exported_read_time > start) entry_->exported_read_time = 0;
  if (entry_->first_read_time > start) clear_last_read();
}

Value CellAccessLog::omit_superseded_reads(Value reads) const {
  const int64_t first_read_time = entry_->first_read_time;
  if (first_read_time == 0) return kNull;
  if (!entry_->has_stored_literal) return reads;
  Heap& heap = call_.get_heap();
  Value result = kNull;
  for (const Value element : ListElements(reads)) {
    if (!element.is_pair()) continue;
    const auto [start, end] = convert_interval(element);
    if (end < first_read_time) continue;
    const Value new_start = Value::from_fixnum(std::max(start, first_read_time - 1));
    result = heap.make_pair(heap.make_pair(new_start, Value::from_fixnum(end)), result);
  }
  return result;
}

void CellAccessLog::export_last_read(const CallContext& call, const BoundObject& cell,
                                     TaskReads& reads) {
  const Entry entry = Table::get_entry(call, hash_cell(cell));
  if (!entry.has_own_access && was_read_before_sharing(cell)) reads.try_emplace(hash_cell(cell), 0);
  if (entry.first_read_time != 0 && !entry.is_last_read_imported)
    reads.try_emplace(hash_cell(cell), entry.last_read_foreign_write_count);
}

TaskReads CellAccessLog::list_last_reads(CallContext& call, Value start, Value end) {
  if (!Table::exists(call)) return {};
  const auto [start_time, end_time] = Interval(convert_time(start), convert_time(end));
  TaskReads reads;
  Table(call).visit_last_reads(start_time, get_read_clock(call), [&](const Entry& entry) {
    if (entry.is_last_read_imported || entry.find_read_after(start_time) > end_time) return;
    const bool is_stale = entry.last_read_time > end_time && entry.stale_read_time > start_time;
    reads[entry.cell_hash] = is_stale ? -1 : entry.last_read_foreign_write_count;
  });
  return reads;
}

TaskReads CellAccessLog::list_first_reads(CallContext& call, Value start) {
  TaskReads reads = list_last_reads(call, start, call.get_dynamic(DynamicRegister::kReadClock));
  for (auto& [cell_hash, count] : reads) {
    const Entry entry = Table::get_entry(call, cell_hash);
    if (entry.first_read_time < 0 && entry.creation_time > convert_time(start)) count = 0;
    if (entry.stale_read_time > convert_time(start)) count = -1;
  }
  return reads;
}

bool CellAccessLog::has_only_unshared_reads(const CallContext& call, const BoundObject& cell,
                                            Value end) {
  const Entry entry = Table::get_entry(call, hash_cell(cell));
  const bool was_unused = !entry.has_own_access ||
                          (entry.first_read_time < 0 && entry.creation_time >= convert_time(end));
  return was_unused && Table::find_sharing_time(call) > convert_time(end) &&
         was_read_before_sharing(cell);
}

void CellAccessLog::record_unshared_read(CallContext& call, const BoundObject& cell, Value start) {
  // Like the read of a task, it is logged after later ones, which may have seen other writes.
  if (Table::get_entry(call, hash_cell(cell)).foreign_write_count == 0) return;
  int64_t& stale_time = CellAccessLog(call, cell).entry_->stale_import_time;
  stale_time = std::max(stale_time, convert_time(start) + 1);
}

void CellAccessLog::add_own_writes(const CallContext& call, TaskReads& reads) {
  for (auto& [cell_hash, version] : reads) {
    if (version >= 0) version += Table::get_entry(call, cell_hash).own_write_count;
  }
}

int64_t CellAccessLog::count_own_writes(CallContext& call) {
  return Table(call).get_integer(Table::kWriteCount);
}

void CellAccessLog::inherit_reads(CallContext& call, Value trailer) {
  call.set_process_local(get_inherited_reads_key(), trailer);
}

TaskReads CellAccessLog::list_inherited_reads(const CallContext& call, CellFilter filter) {
  return decode_reads(call.get_process_local(get_inherited_reads_key()), filter);
}

void CellAccessLog::adopt_reads(CallContext& call, const TaskReads& reads) {
  if (call.get_process_local(get_inherited_reads_key()) == kTrue) return;
  for (const auto& [cell_hash, version] : reads) {
    if (!list_inherited_reads(call, cell_hash).empty()) continue;
    if (CellAccessLog log(call, cell_hash); log.entry_->is_unused())
      log.set_inherited_read(version);
  }
}

Value CellAccessLog::get_pins(const CallContext& call) {
  const Value pins = call.get_process_local(get_pins_key());
  return pins.is_false() ? kNull : pins;
}

void CellAccessLog::set_pins(CallContext& call, Value pins) {
  if (pins != get_pins(call)) call.set_process_local(get_pins_key(), pins);
}

TaskReads CellAccessLog::list_pinned_reads(const CallContext& call, Value pins, CellFilter filter) {
  TaskReads reads;
  for (const Value pin : ListElements(pins)) {
    TaskReads pin_reads;
    for (const Value source : ListElements(convert_argument<PairRef>(pin).get_cdr())) {
      const int64_t start = source.is_pair() ? convert_time(get_car(source)) : -1;
      for (const auto& [hash, count] :
           decode_pinned_reads(source.is_pair() ? get_cdr(source) : source, filter)) {
        if (Table::get_entry(call, hash).release_time > start) continue;
        int64_t& oldest_count = pin_reads.try_emplace(hash, count).first->second;
        oldest_count = std::min(oldest_count, count);
      }
    }
    reads.merge(pin_reads);
  }
  add_own_writes(call, reads);
  return reads;
}

std::optional<int64_t> CellAccessLog::find_pinned_version() const {
  const TaskReads reads = list_pinned_reads(call_, get_pins(call_), entry_->cell_hash);
  return reads.empty() ? std::nullopt : std::optional(reads.begin()->second);
}

TaskReads CellAccessLog::export_reads(const CallContext& call, Value result) {
  const Value state = call.get_process_local(get_table_key());
  TaskReads reads = state.is_false() ? TaskReads() : Table::export_reads(state);
  Table::add_unshared_reads(call, result, 0, reads);
  return reads;
}

std::pair<TaskReads, Value> CellAccessLog::export_reply_reads(CallContext& call, Value reply,
                                                              Value carried_reads) {
  const int64_t time = get_read_clock(call);
  if (time == 0) return {{}, kFalse};
  Table table(call);
  table.ensure_writable();  // For record_reply.
  TaskReads reads;
  const int64_t reply_time = table.get_integer(Table::kReplyTime);
  table.visit_last_reads(reply_time, time, [&](const Entry& entry) {
    table.export_reply_read(entry.cell_hash, reads);
  });
  const Value snapshot = table.export_repeated_snapshots(carried_reads, reads);
  Table::add_unshared_reads(call, reply, reply_time, reads);
  std::erase_if(reads,
                [&](const auto& read) { return !decode_reads(snapshot, read.first).empty(); });
  omit_covered_reads(reads, carried_reads);
  return {std::move(reads), snapshot};
}

void CellAccessLog::record_reply(CallContext& call) {
  if (Table::exists(call)) Table(call).set_integer(Table::kReplyTime, get_read_clock(call));
}

void CellAccessLog::prepare_import(CallContext& call) {
  if (Table::exists(call)) Table(call).ensure_writable();
}

void CellAccessLog::import_reads(CallContext& call, const TaskReads& reads) {
  for (const auto& [cell_hash, version] : reads) {
    if ((cell_hash & kReadKeyBit) != 0) {
      CellAccessLog(call, cell_hash).import_read(version);
    } else {
      CellAccessLog(call, cell_hash | kReadKeyBit).entry_->release_time = get_read_clock(call);
    }
  }
}

void CellAccessLog::import_encoded_reads(CallContext& call, Value reads) {
  constexpr size_t kMaxSnapshotCount = 8;
  if (!is_snapshot(reads)) return import_reads(call, decode_reads(reads));
  prepare_import(call);
  Heap& heap = call.get_heap();
  const UnlimitedAllocation allocation(heap);
  const Value state = Table(call).get_state();
  std::vector<Value> snapshots = get_list_elements(Table::get_snapshots(state));
  std::vector<Value> fields = {reads, Value::from_fixnum(0)};
  if (const auto known = std::ranges::find(snapshots, reads, get_car); known != snapshots.end()) {
    fields = get_list_elements(*known);
    fields.insert(fields.begin() + 1, Value::from_fixnum(advance_read_clock(call)));
    fields.resize(std::min(fields.size(), 1 + Entry().read_times.size()));
    snapshots.erase(known);
  } else {
    import_reads(call, decode_reads(reads));
  }
  snapshots.insert(snapshots.begin(), heap.make_list(fields));
  for (; snapshots.size() > select_path_limit(kMaxSnapshotCount); snapshots.pop_back()) {
    for (const auto& [cell_hash, version] : decode_reads(get_car(snapshots.back())))
      Table(call).ensure_entry(cell_hash, get_read_clock(call));
  }
  heap.store_slot(state, Table::kSnapshots, heap.make_list(snapshots));
}

void CellAccessLog::import_read(int64_t version) {
  const int64_t time = advance_read_clock(call_);
  entry_->import_read(version, time);
  get_recent_hash(recent_hashes_, time) = entry_->cell_hash;
}

void CellAccessLog::Entry::import_read(int64_t version, int64_t time) {
  // The process may have written the cell since the task read it. Those writes have observed
  // whether another process wrote in between.
  observe_version(version);
  const bool is_current = version >= foreign_write_version;
  append_read(is_current ? min_foreign_write_count : foreign_write_count, time);
  export_latest_read();
  // The process's own read stays the last, and a stale import replaces no other.
  if (first_read_time == 0 || (is_current && is_last_read_imported)) {
    set_last_read();
    is_last_read_imported = true;
    if (!is_current) last_read_foreign_write_count = -1;
  }
  if (is_current) return;
  exported_foreign_write_count = -1;
  stale_read_time = std::max(stale_read_time, std::exchange(stale_import_time, time));
}

std::optional<int64_t> CellAccessLog::find_expected_version(Value reads,
                                                            bool may_have_unshared_read) const {
  bool has_unshared_read = false;
  bool is_read_logged = false;
  for (const Value element : ListElements(reads)) {
    if (!element.is_pair()) {
      if (has_unshared_read) break;
      has_unshared_read = may_have_unshared_read &&
                          convert_time(element) < std::min(sharing_time_, entry_->creation_time);
      continue;
    }
    const auto [start, end] = convert_interval(element);
    const int64_t read_time = entry_->find_read_after(start);
    if (read_time > end) continue;
    if (read_time <= entry_->stale_read_time) return -1;
    if (start < entry_->stale_import_time && entry_->stale_import_time <= end) return -1;
    is_read_logged = true;
    has_unshared_read = false;
  }
  if (has_unshared_read) return entry_->own_write_count;
  if (is_read_logged) return entry_->own_write_count + entry_->foreign_write_count;
  return std::nullopt;
}

Value join_read_sets(Heap& heap, Value first, Value second) {
  constexpr size_t kMaxIntervalCount = 8;
  if (first.is_null() || second.is_null()) return first.is_null() ? second : first;
  boost::container::small_vector<Interval, 2 * kMaxIntervalCount> intervals;
  int64_t naming_time = INT64_MAX;
  for (const Value reads : {first, second}) {
    for (const Value element : ListElements(reads)) {
      if (element.is_pair()) intervals.push_back(convert_interval(element));
      if (!element.is_pair()) naming_time = std::min(naming_time, convert_time(element));
    }
  }
  std::ranges::sort(intervals);
  Value result =
      naming_time == INT64_MAX ? kNull : heap.make_list({Value::from_fixnum(naming_time)});
  for (size_t index = 0; index < intervals.size();) {
    auto [start, end] = intervals[index++];
    // The oldest intervals merge across their gaps.
    while (index < intervals.size() &&
           (intervals[index].first <= end || intervals.size() - index >= kMaxIntervalCount)) {
      end = std::max(end, intervals[index++].second);
    }
    result =
        heap.make_pair(heap.make_pair(Value::from_fixnum(start), Value::from_fixnum(end)), result);
  }
  return result;
}

}  // namespace alate
