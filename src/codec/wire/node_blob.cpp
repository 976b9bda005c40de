#include "codec/wire/node_blob.h"

#include <boost/intrusive/list.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>

#include "codec/segments/external_pointers.h"
#include "codec/wire/code_blob.h"
#include "codec/wire/segment_blob.h"
#include "objects/bound_object.h"

namespace alate {
namespace {

/// Holds blobs weakly. Equal content may be made twice on a node, so each hash has a list, oldest
/// first.
struct BlobTable {
  std::mutex mutex;
  boost::unordered_flat_map<ContentHash, boost::intrusive::list<NodeBlob>, ContentHashHasher> blobs;
};

BlobTable& get_blob_table() {
  static auto* table = new BlobTable;
  return *table;
}

const NodeBlob* find_attached_blob(const NodeObject& owner) {
  if (owner.get_type() == ObjectType::kCode) return find_code_blob(static_cast<const Code&>(owner));
  return static_cast<const SegmentInstance&>(owner).get_primary().get_attached_blob();
}

/// Appends each Code and segment that `owner` refers to and that has no blob yet.
void add_unencoded_dependencies(const NodeObject& owner, std::vector<const NodeObject*>& owners) {
  const auto add_owner_of = [&](Value value) {
    if (!is_shared_pointer(value)) return;
    const NodeObject& other = find_owner(value);
    const ObjectType type = other.get_type();
    if (&other != &owner && &other != owners.back() &&
        (type == ObjectType::kCode || type == ObjectType::kSegment) && !find_attached_blob(other)) {
      owners.push_back(&other);
    }
  };
  if (owner.get_type() == ObjectType::kCode) {
    const CodeDefinition& definition = static_cast<const Code&>(owner).get_definition();
    std::ranges::for_each(definition.constants, add_owner_of);
    for (const Code* child : definition.children) add_owner_of(child->get_value());
  } else {
    visit_external_pointers(static_cast<const Segment&>(owner).get_words(), add_owner_of);
  }
}

}  // namespace

void NodeBlob::Content::compute_hashes(const SegmentInstance* segment) {
  for (const BlobPtr& blob : dependencies.blobs) {
    manifest.dependency_hashes.push_back(blob->get_hash());
  }
  // Decoders ignore these bytes, which make the hash cover the identity of objects.
  if (segment != nullptr && segment->has_identity)
    ByteWriter(manifest.head).write_fixed(segment->id);
  for (const BoundReference& reference : dependencies.references) {
    ByteWriter(manifest.head).write_fixed(BoundObject::from_reference(reference).get_id());
  }
  hash = manifest.compute_hash();
}

NodeBlob::NodeBlob(const NodeObject& owner, Content content)
    : owner_(owner), manifest_(std::move(content.manifest)), hash_(content.hash) {
  manifest_.head.shrink_to_fit();
  for (const BlobPtr& blob : content.dependencies.blobs) blobs_.push_back(&from_pointer(blob));
  for (const BoundReference& reference : content.dependencies.references) {
    bound_objects_.push_back(BoundObject::from_reference(reference).get_value());
    reaches_bound_object_ |= get_handle(reference).get_id().serial < kFirstPermanentSerial;
  }
  reaches_bound_object_ |= std::ranges::any_of(blobs_, &NodeBlob::reaches_bound_object_);
}

NodeBlob::~NodeBlob() {
  BlobTable& table = get_blob_table();
  const std::lock_guard lock(table.mutex);
  if (!is_linked()) return;
  const auto entry = table.blobs.find(hash_);
  entry->second.erase(entry->second.iterator_to(*this));
  if (entry->second.empty()) table.blobs.erase(entry);
  if (table.blobs.bucket_count() > 256 + 8 * table.blobs.size()) table.blobs.rehash(0);
}

void NodeBlob::publish() {
  BlobTable& table = get_blob_table();
  const std::lock_guard lock(table.mutex);
  table.blobs[hash_].push_back(*this);
}

BlobPtr NodeBlob::find_published(const ContentHash& hash) {
  BlobTable& table = get_blob_table();
  const std::lock_guard lock(table.mutex);
  const auto entry = table.blobs.find(hash);
  if (entry == table.blobs.end()) return nullptr;
  for (const NodeBlob& blob : entry->second) {
    if (blob.owner_.try_retain()) return &blob;
  }
  return nullptr;
}

bool NodeBlob::is_published(const ContentHash& hash) {
  BlobTable& table = get_blob_table();
  const std::lock_guard lock(table.mutex);
  return table.blobs.contains(hash);
}

bool NodeBlob::is_cycle_candidate(const ContentHash& hash) {
  const auto is_candidate = [](const NodeBlob& blob) {
    return blob.reaches_bound_object_ &&
           (blob.manifest_.body_size == 0 || blob.find_segment()->has_been_cell_content());
  };
  BlobTable& table = get_blob_table();
  const std::lock_guard lock(table.mutex);
  const auto entry = table.blobs.find(hash);
  return entry != table.blobs.end() && std::ranges::any_of(entry->second, is_candidate);
}

void NodeBlob::set_stored(bool is_stored) const {
  storage_count_ += is_stored ? 1 : -1;
  owner_.set_payer(storage_count_ > 0 ? kStoragePayer : kNoPayer);
}

const SegmentInstance* NodeBlob::find_segment() const {
  if (owner_.get_type() != ObjectType::kSegment) return nullptr;
  return static_cast<const SegmentInstance*>(&owner_);
}

uint64_t NodeBlob::read_origin_id() const {
  const ByteView head = manifest_.head;
  const size_t suffix_size = sizeof(uint64_t) + bound_objects_.size() * sizeof(GlobalId);
  if (head.size() < suffix_size) return 0;
  return ByteReader(head.substr(head.size() - suffix_size)).read_fixed<uint64_t>();
}

void NodeBlob::trace() const {
  for (const NodeBlob* blob : blobs_) blob->owner_.mark();
  std::ranges::for_each(bound_objects_, mark_if_collecting);
}

Dependencies NodeBlob::get_dependencies() const {
  Dependencies dependencies{.blobs = {blobs_.begin(), blobs_.end()}};
  for (const Value object : bound_objects_) {
    dependencies.references.push_back(BoundObject::from_value(object).get_reference());
  }
  return dependencies;
}

const NodeBlob& obtain_blob(const NodeObject& owner) {
  if (const NodeBlob* blob = find_attached_blob(owner)) return *blob;
  // Immutable objects refer only to older ones, so this depth-first search meets no cycle.
  std::vector<const NodeObject*> owners = {&owner};
  std::vector<bool> are_dependencies_added;
  while (!owners.empty()) {
    are_dependencies_added.resize(owners.size());
    const NodeObject& next = *owners.back();
    if (find_attached_blob(next) != nullptr) {
      owners.pop_back();
    } else if (!are_dependencies_added.back()) {
      are_dependencies_added.back() = true;
      add_unencoded_dependencies(next, owners);
    } else if (next.get_type() == ObjectType::kCode) {
      encode_code_blob(static_cast<const Code&>(next));
    } else {
      encode_segment_blob(static_cast<const SegmentInstance&>(next).get_primary());
    }
  }
  return *find_attached_blob(owner);
}

}  // namespace alate
