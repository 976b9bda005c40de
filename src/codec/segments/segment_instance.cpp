#include "codec/segments/segment_instance.h"
#include "bytecode/procedure_stub.h"

#include <xxhash.h>

#include <array>
#include <boost/unordered/unordered_flat_set.hpp>
#include <mutex>
#include <set>

#include "base/mix_bits.h"
#include "codec/flat_graph.h"
#include "codec/segments/closed_segment.h"
#include "codec/segments/external_pointers.h"
#include "codec/segments/object_directory.h"
#include "codec/segments/read_only_error.h"
#include "codec/wire/segment_blob.h"
#include "objects/shared_cell.h"
#include "value/identity.h"
#include "value/symbol.h"

namespace alate {
namespace {

constexpr size_t kMinSearchedInstanceCount = 16;
constexpr std::chrono::seconds kSpareLifetime{60};

/// Holds every instance other than a primary, weakly, after its primary.
struct SecondaryTable {
  /// Selected by the primary, so that copying one segment rarely delays the receivers of another.
  std::array<std::mutex, 256> copy_mutexes;
  std::mutex mutex;
  std::set<std::pair<const SegmentInstance*, const SegmentInstance*>> entries;
};

SecondaryTable& get_secondary_table() {
  static auto* table = new SecondaryTable;
  return *table;
}

/// Returns the slots of `primary` that satisfy `is_target`, or point into another segment whose
/// Reach has `reach_flag`. `cache` owns the result.
const std::vector<Value>& obtain_exits(const SegmentInstance& primary,
                                       std::atomic<const std::vector<Value>*>& cache,
                                       bool (*is_target)(Value),
                                       bool SegmentInstance::Reach::*reach_flag) {
  const std::vector<Value>* existing = cache;
  if (existing != nullptr) return *existing;
  boost::unordered_flat_set<Value> objects;
  scan_slots(primary.get_words(), [&](Value slot) {
    const SegmentInstance* other = SegmentInstance::find_containing(slot);
    if (is_target(slot) ||
        (other != nullptr && other != &primary && other->get_reach().*reach_flag))
      objects.insert(slot);
  });
  auto exits = std::make_unique<const std::vector<Value>>(objects.begin(), objects.end());
  return cache.compare_exchange_strong(existing, exits.get()) ? *exits.release() : *existing;
}

}  // namespace

uint64_t SegmentInstance::generate_id() {
  const GlobalId global_id = generate_global_id();
  return mix_bits(global_id.node) + global_id.serial;
}

SegmentInstance& SegmentInstance::allocate(size_t word_count, SegmentKind kind) {
  return *new (TrailingBytes{word_count * sizeof(Value)}) SegmentInstance(word_count, kind);
}

SegmentInstance& SegmentInstance::create(std::span<const Value> flat_words, SegmentKind kind,
                                         std::string_view subject) {
  SegmentInstance& segment = allocate(flat_words.size(), kind);
  place_words(flat_words, segment.get_incomplete_words().data());
  if (kind == SegmentKind::kCellContent) {
    segment.has_identity = true;
    segment.naming = Naming::kId;
  }
  if (!subject.empty()) segment.set_subject(subject);
  return segment;
}

void SegmentInstance::assign_dataset_identity(std::string_view name) {
  has_identity = true;
  id = XXH3_64bits(name.data(), name.size());
}

void SegmentInstance::truncate(size_t word_count) {
  word_count_ = word_count;
  shrink_shared_block(this, sizeof(*this) + get_size());
}

void SegmentInstance::resolve_offsets() {
  Value* const base = get_incomplete_words().data();
  scan_slots(base, base + word_count_, [base](Value& slot) { slot = resolve_offset(slot, base); });
  is_filled_later_ = false;
}

const SegmentInstance& SegmentInstance::create_bytevector(std::string_view bytes) {
  const Header header(ObjectType::kBytevector, bytes.size());
  SegmentInstance& segment = allocate(header.get_word_count(), SegmentKind::kFrozen);
  const std::span<Value> words = segment.get_incomplete_words();
  std::ranges::fill(words.last(2), Value{});
  words[0] = header.get_word();
  bytes.copy(reinterpret_cast<char*>(&words[1]), bytes.size());
  return segment;
}

SegmentInstance& SegmentInstance::create_incomplete(size_t word_count, SegmentKind kind) {
  SegmentInstance& segment = allocate(word_count, kind);
  segment.is_filled_later_ = true;
  return segment;
}

SegmentInstance& SegmentInstance::create_copy(SegmentKind kind) const {
  primary_->mark();
  SegmentInstance& copy = allocate(word_count_, kind);
  relocate_objects(primary_->get_words(), copy.get_incomplete_words().data());
  const SegmentInstance* original = primary_->get_original();
  copy.obtain_extension().original = original != nullptr ? original : primary_;
  if (kind == SegmentKind::kCellContent) copy.get_original()->has_cell_instance_ = true;
  return copy;
}

SegmentInstance::Extension& SegmentInstance::obtain_extension() const {
  Extension* existing = extension_;
  if (existing != nullptr) return *existing;
  auto extension = std::make_unique<Extension>();
  return extension_.compare_exchange_strong(existing, extension.get()) ? *extension.release()
                                                                       : *existing;
}

const SegmentInstance* SegmentInstance::get_original() const {
  const Extension* extension = extension_;
  return extension != nullptr ? extension->original : nullptr;
}

SegmentInstance::~SegmentInstance() {
  if (registration != Registration::kNone) unregister_segment(*this);
  if (const Extension* extension = extension_) delete extension->closure_exits.load();
  delete extension_.load();
  delete blob_.load();
  delete closed_.load();
  delete cell_exits_.load();
  if (primary_ == this) return;
  SecondaryTable& table = get_secondary_table();
  const std::lock_guard lock(table.mutex);
  table.entries.erase({primary_, this});
}

void SegmentInstance::trace() const {
  mark_if_collecting(subject_);
  if (primary_ != this) return primary_->mark();
  if (const SegmentInstance* original = get_original()) original->mark();
  if (const Extension* extension = extension_; extension != nullptr &&
                                               extension->spare != nullptr &&
                                               Clock::now() < extension->spare_deadline.load()) {
    extension->spare.load()->mark();
  }
  if (const ClosedSegment* closed = closed_) closed->instance->mark();
  const SegmentBlob* blob = get_attached_blob();
  if (blob != nullptr) blob->trace();
  if (is_filled_later_ || (blob != nullptr && blob->has_import_table())) return;
  visit_external_pointers(get_words(), mark_if_collecting);
}

size_t SegmentInstance::get_memory_size() const {
  const SegmentBlob* blob = get_attached_blob();
  return sizeof(*this) + get_size() + get_directory_size(*this) +
         (blob != nullptr ? sizeof(*blob) + 4 * kOverheadSize + blob->get_manifest().head.size()
                          : 0);
}

void SegmentInstance::check_write(Value object) const {
  if (get_kind() != SegmentKind::kCopyOnWrite) throw_read_only_error(*this, object);
}

Value SegmentInstance::get_first_object() const { return get_object(get_pointer_tag(*get_base())); }

bool SegmentInstance::has_closure() const {
  if (const std::optional<bool> known = primary_->has_closure_) return *known;
  const bool is_found = contains_closure({get_first_object(), primary_->get_words()});
  primary_->has_closure_ = is_found;
  return is_found;
}

SegmentInstance::Reach SegmentInstance::get_reach() const {
  if (is_writable_) return {true, true, true, true, true};
  // A dataset has no cell or stub, and scanning one would delay its first task by 0.5 ms per MB.
  const auto load_reach = [](const SegmentInstance& segment) {
    const Reach reach = segment.primary_->reach_;
    return !reach.is_known && segment.get_kind() == SegmentKind::kDataset
               ? Reach{.is_known = true, .has_closure = true, .has_port_or_ref = true}
               : reach;
  };
  if (const Reach reach = load_reach(*this); reach.is_known) return reach;
  // Segments form an acyclic graph. One stays pending until those that it points to are known.
  for (std::vector<const SegmentInstance*> pending = {primary_}; !pending.empty();) {
    const SegmentInstance& segment = *pending.back();
    const size_t pending_count = pending.size();
    Reach reach = segment.reach_;
    if (!reach.is_known) {
      // No slot need point to the root.
      reach.has_stub |= segment.get_size() != 0 && StubRef::matches(segment.get_first_object());
      scan_slots(segment.get_words(), [&](Value slot) {
        reach.has_port_or_ref |= slot.is_ref();
        if (!slot.is_closure()) return;
        reach.has_closure = true;
        reach.has_stub |= StubRef::matches(slot);
      });
      visit_external_pointers(segment.get_words(), [&](Value slot) {
        reach.has_shared_cell |= is_shared_container(slot);
        reach.has_port_or_ref |= has_type(slot, ObjectType::kPort);
        const SegmentInstance* other = find_containing(slot);
        if (other == nullptr) return;
        const Reach other_reach = load_reach(*other);
        reach.has_stub |= other_reach.has_stub;
        reach.has_shared_cell |= other_reach.has_shared_cell;
        reach.has_closure |= other_reach.has_closure;
        reach.has_port_or_ref |= other_reach.has_port_or_ref;
        if (!other_reach.is_known && other->primary_ != pending.back())
          pending.push_back(other->primary_);
      });
    }
    if (pending.size() > pending_count) continue;
    reach.is_known = true;
    segment.reach_ = reach;
    pending.pop_back();
  }
  return primary_->reach_;
}

const std::vector<Value>& SegmentInstance::get_cell_exits() const {
  return obtain_exits(*primary_, primary_->cell_exits_, is_shared_container,
                      &Reach::has_shared_cell);
}

const std::vector<Value>& SegmentInstance::get_closure_exits() const {
  return obtain_exits(
      *primary_, primary_->obtain_extension().closure_exits, [](Value) { return false; },
      &Reach::has_closure);
}

std::string_view SegmentInstance::get_subject() const {
  const Value subject = subject_;
  return subject.is_false() ? std::string_view() : get_symbol_name(subject);
}

void SegmentInstance::set_subject(std::string_view subject) const {
  subject_ = intern_symbol(subject);
}

const SegmentInstance& SegmentInstance::obtain_instance(
    SegmentKind kind, const std::function<bool(const SegmentInstance&)>& is_excluded) const {
  primary_->mark();
  if (kind == SegmentKind::kCellContent) {
    primary_->has_cell_instance_ = true;
    if (const SegmentInstance* original = primary_->get_original())
      original->has_cell_instance_ = true;
  }
  SegmentKind unassigned = SegmentKind::kUnassigned;
  if (primary_->get_kind() == unassigned &&
      primary_->kind_.compare_exchange_strong(unassigned, kind) &&
      kind == SegmentKind::kTaskCapture) {
    name_captured_segments(*primary_);
  }
  if (primary_->get_kind() == kind && !is_excluded(*primary_)) return *primary_;
  const SegmentInstance& secondary = obtain_secondary(
      kind, false, [&](const SegmentInstance& instance) { return !is_excluded(instance); });
  if (kind == SegmentKind::kCopyOnWrite && primary_->get_kind() == kind) {
    Extension& extension = primary_->obtain_extension();
    extension.spare = &secondary;
    extension.spare_deadline = Clock::now() + kSpareLifetime;
  }
  return secondary;
}

const Segment& SegmentInstance::acquire_writable_instance() const {
  mark();
  if (try_acquire()) return *this;
  primary_->mark();
  return obtain_secondary(SegmentKind::kCopyOnWrite, true, &SegmentInstance::try_acquire);
}

const SegmentInstance& SegmentInstance::obtain_secondary(
    SegmentKind kind, bool is_writable,
    const std::function<bool(const SegmentInstance&)>& accept) const {
  // The copy is made under a lock, so that processes that receive at the same time share it.
  SecondaryTable& table = get_secondary_table();
  const std::lock_guard copy_lock(
      table.copy_mutexes[mix_bits(reinterpret_cast<uintptr_t>(primary_)) %
                         table.copy_mutexes.size()]);
  std::unique_lock lock(table.mutex);
  // A longer search would cost more than a copy.
  size_t search_budget = kMinSearchedInstanceCount + word_count_;
  for (auto entry = table.entries.lower_bound({primary_, nullptr});
       entry != table.entries.end() && entry->first == primary_ && search_budget-- > 0; ++entry) {
    const SegmentInstance& instance = *entry->second;
    if (instance.get_kind() == kind && instance.is_writable_ == is_writable && accept(instance) &&
        instance.try_retain()) {
      return instance;
    }
  }
  lock.unlock();
  SegmentInstance& instance = allocate(word_count_, kind);
  instance.primary_ = primary_;
  instance.is_writable_ = is_writable;
  relocate_objects(primary_->get_words(), instance.get_incomplete_words().data());
  lock.lock();
  table.entries.emplace(primary_, &instance);
  return instance;
}

void SegmentInstance::examine() const {
  if (!is_examined()) primary_->set_closed_segment(ClosedSegment::create(*primary_));
}

void SegmentInstance::set_closed_segment(std::unique_ptr<ClosedSegment> closed) const {
  ClosedSegment* existing = nullptr;
  if (closed_.compare_exchange_strong(existing, closed.get())) std::ignore = closed.release();
  is_examined_.store(true, std::memory_order_release);
}

const SegmentBlob& SegmentInstance::attach_blob(std::unique_ptr<SegmentBlob> blob) const {
  SegmentBlob* existing = nullptr;
  if (!blob_.compare_exchange_strong(existing, blob.get())) return *existing;
  blob->publish();
  return *blob.release();
}

}  // namespace alate
