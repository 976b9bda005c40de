#include "codec/segments/freeze.h"

#include <boost/container/flat_set.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "base/mix_bits.h"
#include "bytecode/procedure_stub.h"
#include "codec/flatten.h"
#include "codec/segments/capture_parts.h"
#include "codec/segments/closed_segment.h"
#include "codec/segments/content_marks.h"
#include "codec/segments/excerpt.h"
#include "codec/segments/read_only_error.h"
#include "codec/segments/receipts.h"
#include "codec/segments/segment_rebinding.h"
#include "codec/segments/stub_insertion.h"
#include "codec/variable_names.h"
#include "codec/wire/reply_segments.h"
#include "codec/wire/request_excerpts.h"
#include "codec/wire/segment_blob.h"
#include "codec/wire/wire.h"
#include "data/arithmetic.h"
#include "data/hash_table.h"
#include "objects/bound_object.h"
#include "objects/shared_cell.h"
#include "value/error.h"

namespace alate {
namespace {

constexpr CopyPolicy kSelfContainedPolicy = {
    .referenced_kinds = {}, .references_large_parts = false, .resolves_promises = true};

CopyPolicy make_freeze_policy(SegmentKind kind) {
  using enum SegmentKind;
  CopyPolicy policy =
      make_send_policy({.keeps_read_only = kind == kLiteral || kind == kCellContent});
  // A snapshot has stamps.
  if (kind == kFrozen) policy.uses_snapshots = false;
  return policy;
}

/// Repeats the copy of `value` with `literals` left in place. Returns the root.
Value copy_keeping_literals(GraphCopy& copy, Value value, LiteralSet literals) {
  const SegmentPlan plan({}, std::move(literals));
  copy.clear();
  copy.set_segment_plan(&plan);
  const Value root = copy.add_root(value);
  copy.restore_source();
  copy.set_segment_plan(nullptr);
  return root;
}

/// Returns those of `literals` that are keys of an `eq?` or `eqv?` table that `value` reaches,
/// with their parts.
LiteralSet select_identity_keys(Value value, const LiteralSet& literals) {
  LiteralSet keys;
  visit_with_variable_names(value, [&](Value object, Value) {
    if (HashTableRef::matches(object) &&
        HashTableRef(object).get_equivalence() == KeyEquivalence::kEqv) {
      HashTableRef(object).visit_entries([&](Value key, Value) {
        if (literals.contains(key)) add_literal_parts(key, keys);
      });
    }
    return !is_node_object(object);
  });
  return keys;
}

Value freeze_dataset(Value value, std::string_view subject) {
  GraphCopy copy(kSelfContainedPolicy);
  copy.remove_stamps();
  Value root = copy.add_root(value);
  copy.restore_source();
  if (LiteralSet literals = find_kept_literals(copy, root); !literals.empty())
    root = copy_keeping_literals(copy, value, std::move(literals));
  const auto throw_error = [](Value bound_value) {
    throw SchemeError(
        ErrorKind::kDataset,
        "a dataset cannot contain a node-bound value (a box, an assigned variable, "
        "a port or a weak table); store its content instead",
        {has_type(bound_value, ObjectType::kVariable) ? load_slot(bound_value, 1) : bound_value});
  };
  if (copy.has_findings()) throw_error(copy.get_findings().unshared_cells.front());
  const std::span<const Value> words = copy.get_words();
  const auto check_slot = [&](Value slot) {
    if (is_shared_pointer(slot) && BoundObject::matches(slot)) throw_error(slot);
  };
  check_slot(root);
  scan_slots(words, check_slot);
  return freeze_flat_graph({root, words}, {}, SegmentKind::kDataset, subject);
}

/// A task capture of at least `min_distinct_size` bytes stays distinct from an equal one that is
/// made from other objects.
Value freeze_with_copy(Heap& heap, GraphCopy& copy, Value value, SegmentKind kind,
                       std::string_view subject, size_t min_distinct_size = SIZE_MAX) {
  GraphCopy::SourceLog source_log;
  if (min_distinct_size != SIZE_MAX) copy.set_source_log(&source_log);
  const Value root = kind == SegmentKind::kCellContent
                         ? flatten_content(heap, copy, value)
                         : flatten_value(heap, copy, value, kind == SegmentKind::kTaskCapture);
  copy.set_source_log(nullptr);
  std::vector<SourceIdentity> identities;
  if (copy.get_size() >= min_distinct_size)
    identities = list_source_identities(heap, copy, source_log);
  heap.charge_fuel(copy.get_words().size());
  FlatGraph graph{root, copy.get_words()};
  const bool may_be_stored = kind == SegmentKind::kCellContent || kind == SegmentKind::kTaskCapture;
  if (may_be_stored) switch_receipts_for_store(heap, graph, kind);
  uint32_t cell_segment_count = copy.get_cell_segment_count();
  std::vector<Value> storage;
  if (kind == SegmentKind::kTaskCapture) graph = split_capture(graph, identities, storage);
  const bool inherits_capture = copy.get_policy().references_captured_data &&
                                copy.get_referenced_kinds().intersects(
                                    {SegmentKind::kTaskCapture, SegmentKind::kCapturedReceipt});
  const std::vector<const SegmentInstance*> segments =
      may_be_stored ? separate_receipts(heap, copy, kind, inherits_capture, graph, storage)
                    : copy.get_findings().large_segments;
  if (kind == SegmentKind::kCellContent) {
    graph = split_content(graph, subject, cell_segment_count, storage);
    cell_segment_count += !storage.empty();
  }
  const Value frozen = freeze_flat_graph(graph, segments, kind, subject, cell_segment_count);
  if (!identities.empty()) {
    uint64_t id = 0;
    for (const SourceIdentity& identity : identities)
      id += mix_bits(identity.hash + identity.offset);
    assign_source_identity(*const_cast<SegmentInstance*>(SegmentInstance::find_containing(frozen)),
                           id);
  }
  if (kind == SegmentKind::kCellContent) add_content_marks(frozen);
  return frozen;
}

/// The result stays distinct from an equal capture that is made from other objects.
Value freeze_distinct_capture(Heap& heap, GraphCopy& copy, Value value) {
  // A larger capture is named by its content and its originals, so that it is not transferred each
  // time.
  constexpr size_t kMaxDistinctSize = 4096;
  const Value frozen =
      freeze_with_copy(heap, copy, value, SegmentKind::kTaskCapture, {}, kMinCapturePartSize);
  const SegmentInstance* segment = SegmentInstance::find_containing(frozen);
  // Such a segment is new: the capture of the running task is copied, never referenced.
  if (segment != nullptr && segment->get_kind() == SegmentKind::kTaskCapture &&
      segment->get_size() <= kMaxDistinctSize && &segment->get_primary() == segment) {
    const_cast<SegmentInstance*>(segment)->has_identity = true;
  }
  return frozen;
}

/// The request of a remote `box-update!` keeps the identity of all read-only data, which the cell
/// may hold, and of the procedures in the segments that satisfy `is_in_reply`.
Value freeze_request(Heap& heap, Value request, const SegmentFilter& is_in_reply) {
  using enum SegmentKind;
  CopyPolicy policy = make_freeze_policy(kTaskCapture);
  policy.referenced_kinds =
      SegmentKindSet::all_except({kTaskCapture, kCapturedReceipt, kCopyOnWrite});
  policy.references_captured_data = true;
  GraphCopy copy(policy);
  copy.set_reference_filter(&is_in_reply);
  return freeze_distinct_capture(heap, copy, request);
}

/// Whether the procedures or the parameter bindings of the frozen `request` reach data in its
/// segment. A program cannot reach its other objects.
bool has_captured_data(const SegmentInstance& segment, Value request) {
  const auto is_procedure_part = [](Value object) {
    return object.is_closure() || EnvironmentRef::matches(object);
  };
  const auto is_own_data = [&](Value slot) {
    return slot.is_pointer() && segment.get_offset(slot) < segment.get_size() &&
           !is_procedure_part(slot) && !is_number(slot);
  };
  bool is_found = is_own_data(get_car(get_cdr(request)));
  scan_slots(segment.get_words(), [&](Value slot) {
    is_found = is_found ||
               (is_procedure_part(slot) && std::ranges::any_of(get_sent_slots(slot), is_own_data));
  });
  return is_found;
}

/// Whether `id` may be that of `box` or of one of its successors.
bool may_identify_cell(GlobalId id, BoundObject& box) {
  const BoundObject& target = box.resolve_moves();
  if (&target == &box) return id == box.get_id();
  // A successor that has moved again may have been collected.
  const BoundReference cell = get_bound_store().find_reference(id);
  return !cell || &BoundObject::from_reference(cell).resolve_moves() == &target;
}

/// Allocates the objects of `copy` in `heap`, and returns the one for `root`.
Value place_copy(Heap& heap, const GraphCopy& copy, Value root) {
  const std::span<Value> words(heap.allocate_words(copy.get_words().size()),
                               copy.get_words().size());
  place_words(copy.get_words(), words.data());
  const auto restore_kept_object = [&](Value& slot) {
    if (Marker::matches(slot)) slot = copy.get_findings().kept_objects[Marker::get_number(slot)];
  };
  Value result = resolve_offset(root, words.data());
  restore_kept_object(result);
  if (copy.has_findings()) scan_slots(words, restore_kept_object);
  return result;
}

bool has_stamped_code(const Dependencies& dependencies) {
  boost::unordered_flat_set<const Blob*> visited;
  for (std::vector<BlobPtr> pending = dependencies.blobs; !pending.empty();) {
    const BlobPtr blob = std::move(pending.back());
    pending.pop_back();
    if (!visited.insert(blob.get()).second) continue;
    const Value owner = NodeBlob::from_pointer(blob).get_owner().get_value();
    if (Code::matches(owner) && Code::from_value(owner).is_stamped()) return true;
    std::ranges::copy(blob->get_dependencies().blobs, std::back_inserter(pending));
  }
  return false;
}

}  // namespace

Value freeze_flat_graph(const FlatGraph& graph, std::span<const SegmentInstance* const> segments,
                        SegmentKind kind, std::string_view subject, uint32_t cell_segment_count) {
  SegmentRebinding rebinding;
  boost::container::flat_set<const SegmentInstance*> used_instances(segments.begin(),
                                                                    segments.end());
  for (const SegmentInstance* segment : segments) {
    // A ClosedSegment has the kind of its first use, which may have been `freeze`.
    if (segment->get_kind() < SegmentKind::kCopyOnWrite && kind != SegmentKind::kFrozen &&
        !stays_read_only_when_sent(segment->get_kind())) {
      continue;
    }
    const SegmentInstance& instance = segment->obtain_instance(
        kind,
        [&](const SegmentInstance& candidate) { return used_instances.contains(&candidate); });
    used_instances.insert(&instance);
    rebinding.add_replacement(*segment, instance);
  }
  if (graph.words.empty()) return rebinding.rebind_graph(graph.root, {});

  SegmentInstance& segment = SegmentInstance::create(graph.words, kind, subject);
  segment.has_identity |= kind == SegmentKind::kFrozen;
  if (kind == SegmentKind::kDataset && !subject.empty()) segment.assign_dataset_identity(subject);
  segment.reached_cell_segment_count = cell_segment_count;
  const Value root = rebinding.rebind_graph(resolve_offset(graph.root, segment.get_base()),
                                            segment.get_incomplete_words());
  if (kind == SegmentKind::kTaskCapture) name_captured_segments(segment);
  return root;
}

Value freeze_value(Heap& heap, Value value, SegmentKind kind, std::string_view subject) {
  if (!value.is_pointer()) return value;
  if (kind == SegmentKind::kDataset) return freeze_dataset(value, subject);
  GraphCopy copy(make_freeze_policy(kind));
  if (kind == SegmentKind::kFrozen) copy.remove_stamps();
  return freeze_with_copy(heap, copy, value, kind, subject);
}

Value freeze_task_procedure(Heap& heap, Value procedure) {
  // Another thread may add a mark at any time, but no object may be both copied and referenced.
  boost::unordered_flat_map<const SegmentInstance*, bool> marks;
  const SegmentFilter keeps_identity = [&](const SegmentInstance& segment) {
    return is_divisible(segment) ||
           marks.try_emplace(&segment, has_content_mark(segment)).first->second;
  };
  GraphCopy copy(make_freeze_policy(SegmentKind::kTaskCapture));
  copy.set_reference_filter(&keeps_identity);
  const Value frozen = freeze_distinct_capture(heap, copy, procedure);
  if (frozen != procedure && copy.get_referenced_kinds().intersects(kDivisibleKinds)) {
    auto& capture = *const_cast<SegmentInstance*>(SegmentInstance::find_containing(frozen));
    if (capture.get_kind() == SegmentKind::kTaskCapture && &capture.get_primary() == &capture &&
        capture.get_attached_blob() == nullptr)
      encode_capture_with_excerpts(capture);
  }
  // The executor derives the marks of the parts from that of the capture.
  if (std::ranges::any_of(marks, [](const auto& entry) { return entry.second; }))
    add_content_marks(frozen);
  return frozen;
}

bool contains_frames(Value frozen) {
  const SegmentInstance* segment = SegmentInstance::find_containing(frozen);
  if (segment == nullptr || !segment->has_closure()) return false;
  bool is_found = false;
  scan_slots(segment->get_words(),
             [&](Value slot) { is_found |= has_type(slot, ObjectType::kFrames); });
  return is_found;
}

Value freeze_update_request(Heap& heap, Value request, BoundObject& box) {
  const SegmentFilter is_in_reply =
      make_reply_segment_filter([&](GlobalId id) { return may_identify_cell(id, box); });
  const Value frozen = freeze_request(heap, request, is_in_reply);
  // record_stored_continuations replaces the id, so such a request has no blob yet.
  if (contains_frames(frozen)) return frozen;
  auto& segment = *const_cast<SegmentInstance*>(SegmentInstance::find_containing(frozen));
  // Equal requests then have one hash, and are transferred once.
  if (!has_captured_data(segment, frozen)) segment.has_identity = false;
  encode_request_with_excerpts(segment, is_in_reply);
  return frozen;
}

Value freeze_update_result(Heap& heap, Value value, Value procedure, std::string_view subject) {
  const SegmentInstance* capture = SegmentInstance::find_containing(procedure);
  if (!value.is_pointer() || capture == nullptr || capture->get_kind() != SegmentKind::kTaskCapture)
    return value;
  // The caller recognizes a stored continuation by its address in the capture.
  if (contains_frames(procedure)) return value;
  boost::container::flat_set<const SegmentInstance*> segments{capture};
  // The caller holds the objects of an inherited capture, so they must keep their identity.
  if (!has_inherited_capture(*capture)) {
    scan_slots(capture->get_words(), [&](Value slot) {
      const SegmentInstance* part = SegmentInstance::find_containing(slot);
      if (part != nullptr && is_captured(part->get_kind())) segments.insert(part);
    });
  }
  const SegmentFilter is_in_reply = make_reply_segment_filter([](GlobalId) { return true; });
  const SegmentFilter filter = [&](const SegmentInstance& segment) {
    return segments.contains(&segment) && !is_in_reply(segment);
  };
  GraphCopy copy(make_freeze_policy(SegmentKind::kCellContent));
  copy.set_copy_filter(&filter);
  return freeze_with_copy(heap, copy, value, SegmentKind::kCellContent, subject);
}

bool is_frozen(Value value) {
  if (!value.is_pointer() || is_number(value)) return true;
  if (const SegmentInstance* segment = SegmentInstance::find_containing(value)) {
    return segment->get_kind() != SegmentKind::kCopyOnWrite;
  }
  return is_in_shared_space(value) && !BoundObject::matches(value);
}

Value thaw_value(Heap& heap, Value value) {
  GraphCopy copy({.referenced_kinds = {},
                  .references_large_parts = false,
                  .keeps_private_state = true,
                  .resolves_promises = true});
  Value root = copy.add_root(value);
  copy.restore_source();
  if (const LiteralSet literals = find_kept_literals(copy, root); !literals.empty()) {
    if (LiteralSet keys = select_identity_keys(value, literals); !keys.empty())
      root = copy_keeping_literals(copy, value, std::move(keys));
  }
  return place_copy(heap, copy, root);
}

Value decode_without_stamps(Heap& heap, const Payload& payload) {
  const Value value = decode_value(heap, payload);
  if (!has_stamped_code(payload.dependencies)) return value;
  GraphCopy copy({});
  copy.remove_stamps();
  const Value root = copy.add_root(value);
  copy.restore_source();
  return place_copy(heap, copy, root);
}

}  // namespace alate
