#include "codec/wire/segment_bundle.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "codec/graph_copy.h"
#include "codec/path_limits.h"
#include "codec/wire/graph_writer.h"
#include "objects/bound_object.h"

namespace alate {
namespace {

// A reader gets every segment, also if little of it is reachable, and each costs it several hundred
// bytes more than its objects.
constexpr size_t kMaxTotalSegmentCount = 4096;
constexpr size_t kMaxTotalPointerCount = 16384;  ///< From one segment to another.
constexpr size_t kMaxTotalSegmentSize = size_t{8} << 20;
/// Likewise for all cells together; see SegmentBlob::get_checkpoint_entry_count.
constexpr size_t kMaxNodeEntryCount = 32768;
/// Segments of a larger total size are sent only if this share of it is reachable.
constexpr size_t kMaxUncheckedSize = size_t{512} << 10;
constexpr size_t kMinReachablePercent = 25;
/// A longer head would delay other frames.
constexpr size_t kMaxHeadSize = size_t{1} << 20;
/// For the distance between checkpoints, this many bytes count as one more segment.
constexpr size_t kBytesPerWeightUnit = 8192;

using SegmentList = std::vector<const SegmentInstance*>;

/// Null unless `value` points into a segment that may be a member.
const SegmentInstance* find_member_primary(Value value) {
  const SegmentInstance* segment = SegmentInstance::find_containing(value);
  return segment != nullptr && is_in_cell_chain(*segment) ? &segment->get_primary() : nullptr;
}

const SegmentInstance* find_checkpoint(const SegmentInstance& primary) {
  const SegmentBlob* blob = primary.get_attached_blob();
  return blob != nullptr ? blob->get_checkpoint() : nullptr;
}

void visit_dependencies(const SegmentInstance& segment, const auto& visit) {
  const SegmentInstance* previous = nullptr;
  scan_slots(segment.get_words(), [&](Value slot) {
    if (segment.get_offset(slot) < segment.get_size()) return;
    const SegmentInstance* other = find_member_primary(slot);
    if (other != nullptr && std::exchange(previous, other) != other) visit(other);
  });
}

/// Lists the segments that `pending` reach, each after its dependencies. Returns nothing if they
/// exceed the limits.
std::optional<SegmentList> list_segments(SegmentList pending, bool stops_at_checkpoints) {
  enum class Visit : uint8_t { kNew, kExpanded, kListed };
  boost::unordered_flat_map<const SegmentInstance*, Visit> visits;
  SegmentList segments;
  const size_t max_segment_count = select_path_limit(kMaxTotalSegmentCount);
  const size_t max_size = select_path_limit(kMaxTotalSegmentSize);
  const size_t max_pointer_count = select_path_limit(kMaxTotalPointerCount);
  for (size_t total_size = 0, pointer_count = 0; !pending.empty();) {
    const SegmentInstance& segment = *pending.back();
    Visit& visit = visits[&segment];
    if (visit != Visit::kNew || (stops_at_checkpoints && find_checkpoint(segment) != nullptr)) {
      if (std::exchange(visit, Visit::kListed) == Visit::kExpanded) segments.push_back(&segment);
      pending.pop_back();
      continue;
    }
    visit = Visit::kExpanded;
    total_size += segment.get_size();
    if (visits.size() > max_segment_count || total_size > max_size ||
        segment.exceeds_bundle_limits) {
      return std::nullopt;
    }
    visit_dependencies(segment, [&](const SegmentInstance* other) {
      pending.push_back(other);
      ++pointer_count;
    });
    if (pointer_count > max_pointer_count) return std::nullopt;
  }
  return segments;
}

/// Whether too little of `segments`, which `roots` depend on, is reachable from those.
bool is_mostly_unreachable(const SegmentList& segments, const SegmentList& roots) {
  size_t total_size = 0;
  for (const SegmentInstance* segment : segments) total_size += segment->get_size();
  if (total_size <= select_path_limit(kMaxUncheckedSize)) return false;

  const boost::unordered_flat_set<const SegmentInstance*> root_set(roots.begin(), roots.end());
  boost::unordered_flat_set<Value> visited;
  std::vector<std::span<const Value>> pending;
  for (const SegmentInstance* root : root_set) pending.push_back(root->get_words());
  for (size_t reachable_size = 0; !pending.empty();) {
    const std::span<const Value> words = pending.back();
    pending.pop_back();
    reachable_size += words.size_bytes();
    if (100 * reachable_size >= kMinReachablePercent * total_size) return false;
    scan_slots(words, [&](Value slot) {
      const SegmentInstance* segment = find_member_primary(slot);
      if (segment != nullptr && !root_set.contains(segment) && visited.insert(slot).second)
        pending.emplace_back(slot.get_address(), get_object_word_count(*slot.get_address()));
    });
  }
  return true;
}

/// Returns those of `segments`, a result of list_segments, that need a checkpoint, in order.
SegmentList select_checkpoint_segments(const SegmentList& segments) {
  SegmentList selected;
  boost::unordered_flat_map<const SegmentInstance*, size_t> weights;
  for (const SegmentInstance* segment : segments) {
    size_t weight = 1 + segment->get_size() / kBytesPerWeightUnit;
    visit_dependencies(*segment, [&](const SegmentInstance* other) { weight += weights[other]; });
    if (weight < select_path_limit(kMaxCellSegmentCount) || !is_in_cell_chain(*segment)) {
      weights[segment] = weight;
    } else {
      selected.push_back(segment);
    }
  }
  return selected;
}

/// What a bundle depends on for `blob`, which is not among its members.
BlobPtr replace_with_checkpoint(const BlobPtr& blob) {
  const SegmentInstance* segment = NodeBlob::from_pointer(blob).find_segment();
  const SegmentInstance* checkpoint = segment != nullptr ? find_checkpoint(*segment) : nullptr;
  return checkpoint != nullptr ? checkpoint->get_attached_blob() : blob;
}

/// The inverse of replace_with_checkpoint.
BlobPtr resolve_checkpoint(const BlobPtr& blob) {
  if (!has_format(blob->get_manifest(), BlobFormat::kSegmentBundle)) return blob;
  const SegmentInstance& bundle = *NodeBlob::from_pointer(blob).find_segment();
  const SegmentInstance* segment = SegmentInstance::find_containing(bundle.get_words()[1]);
  if (segment == nullptr || segment == &bundle) throw DecodeError("a checkpoint names no segment");
  const auto& resolved = static_cast<const SegmentBlob&>(obtain_blob(*segment));
  resolved.set_checkpoint(bundle);
  return &resolved;
}

class BundleWriter {
 public:
  explicit BundleWriter(NodeBlob::Content& bundle)
      : writer_(bundle.manifest.head), dependencies_(bundle.dependencies) {}

  /// `blob` is what later members refer to, if anything.
  void write_member(const Blob* blob, ByteView head, const Dependencies& dependencies) {
    writer_.write_bytes(head);
    writer_.write_varint(dependencies.blobs.size());
    for (const BlobPtr& dependency : dependencies.blobs) {
      const auto [entry, is_new] =
          indexes_.try_emplace(dependency.get(), 2 * dependencies_.blobs.size() + 1);
      if (is_new) dependencies_.blobs.push_back(replace_with_checkpoint(dependency));
      writer_.write_varint(entry->second);
    }
    writer_.write_varint(dependencies.references.size());
    for (const BoundReference& reference : dependencies.references) {
      const auto [entry, is_new] =
          indexes_.try_emplace(reference.get(), dependencies_.references.size());
      if (is_new) dependencies_.references.push_back(reference);
      writer_.write_varint(entry->second);
    }
    indexes_[blob] = 2 * member_count_++;
  }

 private:
  ByteWriter writer_;
  Dependencies& dependencies_;
  boost::unordered_flat_map<const Retainable*, size_t> indexes_;
  size_t member_count_ = 0;
};

template <typename Element>
const Element& get_dependency(const std::vector<Element>& elements, uint64_t index) {
  if (index >= elements.size()) throw DecodeError("an index in a bundle is out of range");
  return elements[index];
}

NodeBlob::Content read_member(ByteReader& reader, const Dependencies& dependencies,
                              const std::vector<BlobPtr>& members) {
  NodeBlob::Content member;
  member.manifest.head = reader.read_bytes();
  if (!has_format(member.manifest, BlobFormat::kCompactSegment))
    throw DecodeError("a member of a bundle is not a compact segment");
  for (size_t count = reader.read_count(); count > 0; --count) {
    const uint64_t index = reader.read_varint();
    const BlobPtr blob = resolve_checkpoint(
        get_dependency(index % 2 == 0 ? members : dependencies.blobs, index / 2));
    member.manifest.dependency_hashes.push_back(blob->get_hash());
    member.dependencies.blobs.push_back(blob);
  }
  for (size_t count = reader.read_count(); count > 0; --count) {
    member.dependencies.references.push_back(
        get_dependency(dependencies.references, reader.read_varint()));
  }
  return member;
}

BlobPtr obtain_member(NodeBlob::Content member) {
  member.hash = member.manifest.compute_hash();
  if (BlobPtr blob = NodeBlob::find_published(member.hash)) return blob;
  SegmentInstance& segment = decode_compact_segment(member);
  for (const BlobPtr& blob : member.dependencies.blobs) {
    if (const SegmentInstance* other = NodeBlob::from_pointer(blob).find_segment()) {
      segment.reached_cell_segment_count =
          add_cell_segment_count(segment.reached_cell_segment_count, *other);
    }
  }
  return &attach_head_blob(segment, std::move(member));
}

/// `roots` are the segments of `objects`.
const SegmentInstance* try_encode_bundle(std::span<const Value> objects, const SegmentList& roots) {
  const auto segments = list_segments(roots, /*stops_at_checkpoints=*/true);
  if (!segments) return nullptr;
  std::vector<const NodeBlob*> members;
  for (const SegmentInstance* segment : *segments) {
    const NodeBlob& blob = obtain_blob(*segment);
    if (has_format(blob.get_manifest(), BlobFormat::kCompactSegment)) members.push_back(&blob);
  }
  NodeBlob::Content bundle;
  ByteWriter(bundle.manifest.head).write_fixed(BlobFormat::kSegmentBundle);
  ByteWriter(bundle.manifest.head).write_varint(members.size());
  BundleWriter writer(bundle);
  for (const NodeBlob* member : members)
    writer.write_member(member, member->get_manifest().head, member->get_dependencies());

  const Header header(ObjectType::kVector, objects.size());
  std::vector<Value> words(header.get_word_count());
  words[0] = header.get_word();
  std::ranges::for_each(objects, mark_if_collecting);
  std::ranges::copy(objects, words.begin() + 1);
  const auto& segment = SegmentInstance::create(words, SegmentKind::kCellContent);
  const NodeBlob::Content vector = encode_compact_segment(segment);
  writer.write_member(nullptr, vector.manifest.head, vector.dependencies);
  if (bundle.manifest.head.size() > select_path_limit(kMaxHeadSize)) return nullptr;
  bundle.compute_hashes();
  attach_head_blob(segment, std::move(bundle));
  return &segment;
}

bool try_create_checkpoints(const SegmentList& roots) {
  const auto segments = list_segments(roots, /*stops_at_checkpoints=*/true);
  if (!segments) return false;
  const SegmentList selected = select_checkpoint_segments(*segments);
  if (selected.empty()) return true;
  if (SegmentBlob::get_checkpoint_entry_count() + segments->size() >
      select_path_limit(kMaxNodeEntryCount))
    return false;
  const auto all_segments = list_segments(roots, /*stops_at_checkpoints=*/false);
  if (!all_segments || is_mostly_unreachable(*all_segments, roots)) return false;
  return std::ranges::all_of(selected, [](const SegmentInstance* segment) {
    const Value object = segment->get_first_object();
    const SegmentInstance* bundle = try_encode_bundle({&object, 1}, {segment});
    if (bundle != nullptr) segment->get_attached_blob()->set_checkpoint(*bundle);
    return bundle != nullptr;
  });
}

}  // namespace

const SegmentInstance* try_create_bundle(std::span<const Value> objects) {
  SegmentList roots;
  std::ranges::transform(objects, std::back_inserter(roots), find_member_primary);
  const SegmentInstance* bundle =
      try_create_checkpoints(roots) ? try_encode_bundle(objects, roots) : nullptr;
  // Later encodings of this content then give the same excerpt, which is transferred once.
  if (bundle == nullptr && roots.size() == 1) roots.front()->exceeds_bundle_limits = true;
  return bundle;
}

const NodeBlob& decode_segment_bundle(NodeBlob::Content content) {
  ByteReader reader(content.manifest.head);
  reader.read_fixed<BlobFormat>();
  std::vector<BlobPtr> members;
  for (size_t count = reader.read_count(); count > 0; --count)
    members.push_back(obtain_member(read_member(reader, content.dependencies, members)));
  const auto& segment = decode_compact_segment(read_member(reader, content.dependencies, members));
  if (!VectorRef::matches(segment.get_first_object())) throw DecodeError("a bundle has no vector");
  return attach_head_blob(segment, std::move(content));
}

}  // namespace alate
