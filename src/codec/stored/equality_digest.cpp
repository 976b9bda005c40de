#include "codec/stored/equality_digest.h"

#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>
#include <numeric>
#include <optional>

#include "bytecode/named_procedure.h"
#include "codec/flat_graph.h"
#include "codec/stored/partition_refinement.h"
#include "codec/stored/stored_tags.h"
#include "data/equality.h"
#include "data/hash_table.h"
#include "value/call_limits.h"
#include "value/generated_symbol.h"
#include "value/identity.h"
#include "value/record_type.h"

namespace alate {
namespace {

/// Tombstones store digests, so these values never change.
enum class Tag : uint8_t {
  kInteger,
  kFloat,
  kCharacter,
  kPid,
  kRef,
  kConstant,
  kSymbol,
  kRecordType,
  kNamedProcedure,
  kCode,
  kPair,
  kObject,
  kDigest
};

/// A longer description is replaced by its hash, which is remembered if the object is met again.
constexpr size_t kMaxDescriptionSize = 1024;

void write_text(ByteWriter& writer, Tag tag, ByteView text) {
  writer.write_fixed(tag);
  writer.write_bytes(text);
}

template <typename Field>
void write_field(ByteWriter& writer, Tag tag, const Field& field) {
  writer.write_byte(static_cast<uint8_t>(tag));
  writer.write_fixed(field);
}

void describe_immediate(ByteWriter& writer, Value value) {
  if (value.is_fixnum()) return write_field<int64_t>(writer, Tag::kInteger, value.get_fixnum());
  if (value.is_immediate_float())
    return write_field(writer, Tag::kFloat, value.get_immediate_float());
  if (value.is_character())
    return write_field<uint32_t>(writer, Tag::kCharacter, value.get_character());
  if (value.is_pid() || value.is_ref())
    return write_field(writer, value.is_pid() ? Tag::kPid : Tag::kRef, get_global_id(value));
  write_field<uint8_t>(writer, Tag::kConstant,
                       std::ranges::find(kStoredConstants, value) - std::begin(kStoredConstants));
}

void describe_code(ByteWriter& writer, const CodeDefinition& code, std::vector<Value>& children) {
  writer.write_fixed(Tag::kCode);
  for (const size_t number : std::initializer_list<size_t>{
           code.required_count, code.has_rest, code.is_dispatcher, code.instructions.size(),
           code.global_names.size(), code.constants.size(), code.children.size()}) {
    writer.write_varint(number);
  }
  for (const Instruction instruction : code.instructions) {
    writer.write_bytes(get_opcode_info(instruction.get_opcode()).name);
    for (int position = 0; position < 3; ++position)
      writer.write_varint(instruction.get_operand(position));
  }
  children.assign(code.global_names.begin(), code.global_names.end());
  children.insert(children.end(), code.constants.begin(), code.constants.end());
  for (const Code* child : code.children) children.push_back(child->get_value());
}

/// Gives the NaNs of float vectors the same bits, unless `is_enabled` is false.
struct NanCanonicalizer {
  /// Returns the bytes of `object`, which are valid until the next call.
  ByteView get_canonical_bytes(Value object) {
    const ByteView bytes = get_raw_bytes(object);
    return visit_float_vector(object, bytes, [&](auto floats) {
      const auto elements = floats.get_elements();
      if (!is_enabled ||
          std::ranges::none_of(elements, [](auto number) { return std::isnan(number); }))
        return bytes;
      buffer.clear();
      for (const auto number : elements) ByteWriter(buffer).write_fixed(canonicalize_nan(number));
      has_found_nan = true;
      has_changed_bits |= buffer != bytes;
      return ByteView(buffer);
    });
  }

  bool is_enabled = true;
  bool has_found_nan = false;
  bool has_changed_bits = false;
  bool has_found_qualified_type = false;
  Bytes buffer;
};

/// Appends what `equal?` compares in `value` itself, and returns the values that it goes on to
/// compare. They are in `storage` unless they are consecutive slots.
std::span<const Value> describe_value(Bytes& output, Value value, std::vector<Value>& storage,
                                      NanCanonicalizer& nans) {
  ByteWriter writer(output);
  if (value.is_pair()) {
    writer.write_byte(static_cast<uint8_t>(Tag::kPair));
    return {value.get_address(), 2};
  }
  if (!value.is_pointer()) {
    describe_immediate(writer, value);
  } else if (is_symbol(value)) {
    write_text(writer, Tag::kSymbol, export_symbol_key(Symbol::from_value(value)));
  } else if (RecordType::matches(value)) {
    const RecordType& type = RecordType::from_value(value);
    nans.has_found_qualified_type |= !type.get_unqualified_type().is_false();
    write_text(writer, Tag::kRecordType, type.get_key());
  } else if (is_named_procedure(value)) {
    write_text(writer, Tag::kNamedProcedure,
               static_cast<const NamedProcedure&>(find_owner(value)).get_name());
  } else if (Code::matches(value)) {
    describe_code(writer, Code::from_value(value).get_definition(), storage);
  } else {
    const Header header = get_header(value);
    const auto* type = std::ranges::find(kStoredTypes, header.get_type(), &StoredType::type);
    write_field<uint8_t>(writer, Tag::kObject,
                         type - std::begin(kStoredTypes) + header.has_flag(Header::kNegativeFlag));
    if (!header.has_slots()) {
      const ByteView bytes = nans.get_canonical_bytes(value);
      writer.write_varint(bytes.size());
      bytes.size() > kMaxDescriptionSize ? writer.write_fixed(compute_content_hash(bytes))
                                         : writer.write_raw(bytes);
      return {};
    }
    std::span<const Value> children = get_sent_slots(value);
    if (header.get_type() == ObjectType::kParameter) children = children.first(1);
    if (HashTableRef::matches(value)) {
      HashTableRef(value).visit_entries([&](Value key, Value entry) {
        storage.insert(storage.end(), {key, entry});
      });
      children = storage;
    }
    writer.write_varint(children.size());
    return children;
  }
  return storage;
}

/// Hashes the unfolding of an acyclic value, in time linear in the size of its graph.
class TreeHasher {
 public:
  explicit TreeHasher(NanCanonicalizer& nans) : nans_(nans) {}

  /// Returns nothing if `root` reaches a cycle.
  std::optional<ContentHash> compute_digest(Value root) {
    for (enter_value(root); !path_.empty();) {
      Frame& frame = path_.back();
      if (frame.details && frame.children.size() % 2 == 0)
        frame.details->entry_offsets.push_back(output_.size());
      if (frame.children.empty()) {
        leave_object();
        continue;
      }
      const Value child = frame.children.front();
      frame.children = frame.children.subspan(1);
      // An endless path is periodic, so Brent's method finds the cycle.
      if (child.is_pointer() && child == path_[std::bit_floor(path_.size()) - 1].object)
        return std::nullopt;
      enter_value(child);
    }
    return compute_content_hash(output_);
  }

 private:
  struct Details {
    std::vector<Value> children;
    std::vector<size_t> entry_offsets;
  };
  struct Frame {
    Value object;
    std::span<const Value> children;
    size_t start_offset;
    std::unique_ptr<Details> details;
  };

  void enter_value(Value value) {
    if (value.is_pointer()) {
      check_cancellation();
      if (const auto known = digests_.find(value); known != digests_.end())
        return write_digest(known->second);
    }
    const size_t start_offset = output_.size();
    std::vector<Value> storage;
    const std::span<const Value> children = describe_value(output_, value, storage, nans_);
    if (!value.is_pointer()) return;
    path_.push_back(
        {value, children, start_offset,
         storage.empty() ? nullptr : std::make_unique<Details>(Details{std::move(storage)})});
  }

  void leave_object() {
    const Frame& frame = path_.back();
    if (frame.details && HashTableRef::matches(frame.object))
      sort_entries(frame.details->entry_offsets);
    const bool is_large_array = frame.object.is_object() &&
                                !is_compared_by_identity(get_header(frame.object)) &&
                                !get_header(frame.object).has_slots() &&
                                get_raw_bytes(frame.object).size() > kMaxDescriptionSize;
    if (is_large_array || output_.size() - frame.start_offset > kMaxDescriptionSize) {
      const ContentHash digest = compute_content_hash(ByteView(output_).substr(frame.start_offset));
      digests_.emplace(frame.object, digest);
      output_.resize(frame.start_offset);
      write_digest(digest);
    }
    path_.pop_back();
  }

  void sort_entries(const std::vector<size_t>& offsets) {
    std::vector<ByteView> entries;
    for (size_t index = 1; index < offsets.size(); ++index) {
      entries.push_back(
          ByteView(output_).substr(offsets[index - 1], offsets[index] - offsets[index - 1]));
    }
    std::ranges::sort(entries);
    Bytes sorted;
    for (const ByteView entry : entries) sorted += entry;
    output_.replace(offsets.front(), sorted.size(), sorted);
  }

  void write_digest(const ContentHash& digest) {
    ByteWriter writer(output_);
    write_field(writer, Tag::kDigest, digest);
  }

  NanCanonicalizer& nans_;
  Bytes output_;
  std::deque<Frame> path_;
  boost::unordered_flat_map<Value, ContentHash> digests_;
};

/// Hashes a cyclic value as the smallest graph that has the same unfolding.
class GraphHasher {
 public:
  /// Unless `sorts_cyclic_keys`, a hash table with such keys is hashed in the order of insertion.
  GraphHasher(NanCanonicalizer& nans, bool sorts_cyclic_keys)
      : nans_(nans), sorts_cyclic_keys_(sorts_cyclic_keys) {}

  bool has_sorted_cyclic_keys() const {
    return std::ranges::any_of(vertices_, &Vertex::has_unordered_entries);
  }

  /// If hashing does not distinguish the vertices within a step limit, each counts as distinct.
  ContentHash compute_digest(Value root) {
    for (size_t index = add_vertex(root); index < vertices_.size(); ++index)
      describe_vertex(vertices_[index]);
    std::vector<uint64_t> classes = hash_unfoldings();
    if (!has_converged_) std::iota(classes.begin(), classes.end(), 0);
    for (Vertex& vertex : vertices_) sort_entries_by_class(vertex, classes);
    return hash_classes(classes);
  }

  bool has_converged() const { return has_converged_; }

  /// After compute_digest. Returns the same for all graphs with one unfolding, and the result of
  /// compute_digest if that converges for any of them.
  ContentHash compute_minimal_digest() {
    merge_equivalent_vertices();
    std::vector<uint64_t> classes(vertices_.size());
    if (has_sorted_cyclic_keys()) classes = hash_unfoldings();
    for (Vertex& vertex : vertices_) sort_entries_by_class(vertex, classes);
    std::iota(classes.begin(), classes.end(), 0);
    return hash_classes(classes);
  }

 private:
  ContentHash hash_classes(const std::vector<uint64_t>& classes) const {
    Bytes output;
    ByteWriter writer(output);
    boost::unordered_flat_map<uint64_t, size_t> class_numbers{{classes[0], 0}};
    for (std::deque<size_t> queue{0}; !queue.empty(); queue.pop_front()) {
      writer.write_bytes(vertices_[queue.front()].label);
      for (const size_t child : vertices_[queue.front()].children) {
        const auto [entry, is_new] =
            class_numbers.try_emplace(classes[child], class_numbers.size());
        if (is_new) queue.push_back(child);
        writer.write_varint(entry->second);
      }
    }
    return compute_content_hash("cyclic" + output);
  }

  static constexpr size_t kMaxRefinementStepCount = 20'000'000;

  struct Vertex {
    Value value;
    Bytes label;
    std::vector<size_t> children;
    bool has_unordered_entries = false;  ///< Then `children` has every key and value, alternately.
  };

  static void sort_entries_by_class(Vertex& vertex, const std::vector<uint64_t>& classes) {
    if (!vertex.has_unordered_entries) return;
    std::vector<size_t>& children = vertex.children;
    std::vector<std::pair<size_t, size_t>> entries;
    for (size_t index = 0; index < children.size(); index += 2)
      entries.emplace_back(children[index], children[index + 1]);
    std::ranges::sort(entries, {}, [&](const auto& entry) {
      return std::tuple(classes[entry.first], classes[entry.second], entry);
    });
    for (size_t index = 0; index < entries.size(); ++index)
      std::tie(children[2 * index], children[2 * index + 1]) = entries[index];
  }

  size_t add_vertex(Value value) {
    const auto [entry, is_new] = indexes_.try_emplace(value, vertices_.size());
    if (is_new) vertices_.push_back({value});
    return entry->second;
  }

  /// Returns false if a key is cyclic.
  bool sort_entries_by_key(std::vector<Value>& keys_and_values) {
    std::vector<std::tuple<std::optional<ContentHash>, Value, Value>> entries;
    for (size_t index = 0; index < keys_and_values.size(); index += 2) {
      const std::optional<ContentHash> digest =
          TreeHasher(nans_).compute_digest(keys_and_values[index]);
      if (!digest) return false;
      entries.emplace_back(digest, keys_and_values[index], keys_and_values[index + 1]);
    }
    std::ranges::stable_sort(entries, {}, [](const auto& entry) { return std::get<0>(entry); });
    for (size_t index = 0; index < entries.size(); ++index) {
      std::tie(std::ignore, keys_and_values[2 * index], keys_and_values[2 * index + 1]) =
          entries[index];
    }
    return true;
  }

  void describe_vertex(Vertex& vertex) {
    check_cancellation();
    check_temporary_size(vertices_.size() * 2 * sizeof(Vertex), "the graph of a cyclic dataset");
    std::vector<Value> storage;
    const std::span<const Value> children =
        describe_value(vertex.label, vertex.value, storage, nans_);
    vertex.has_unordered_entries =
        HashTableRef::matches(vertex.value) && !sort_entries_by_key(storage) && sorts_cyclic_keys_;
    ByteWriter writer(vertex.label);
    for (const Value child : children) {
      if (child.is_pointer() || vertex.has_unordered_entries) {
        writer.write_fixed(Tag::kObject);
        vertex.children.push_back(add_vertex(child));
      } else {
        describe_immediate(writer, child);
      }
    }
  }

  std::vector<uint64_t> hash_labels() const {
    std::vector<uint64_t> hashes;
    hashes.reserve(vertices_.size());
    for (const Vertex& vertex : vertices_)
      hashes.push_back(XXH3_64bits(vertex.label.data(), vertex.label.size()));
    return hashes;
  }

  std::vector<RefinementEdge> list_edges() const {
    std::vector<RefinementEdge> edges;
    for (size_t source = 0; source < vertices_.size(); ++source) {
      const std::vector<size_t>& children = vertices_[source].children;
      const bool is_unordered = vertices_[source].has_unordered_entries;
      for (size_t index = 0; index < children.size(); index += 1 + is_unordered) {
        edges.push_back(
            {source, is_unordered ? 0 : index, children[index], children[index + is_unordered]});
      }
    }
    return edges;
  }

  /// Keeps the first of each set of vertices that have the same unfolding.
  void merge_equivalent_vertices() {
    const std::vector<size_t> classes = refine_partition(hash_labels(), list_edges());
    std::vector<size_t> new_indexes(vertices_.size(), SIZE_MAX);
    std::deque<Vertex> merged;
    for (size_t index = 0; !vertices_.empty(); ++index, vertices_.pop_front()) {
      if (new_indexes[classes[index]] != SIZE_MAX) continue;
      new_indexes[classes[index]] = merged.size();
      merged.push_back(std::move(vertices_.front()));
    }
    for (Vertex& vertex : merged) {
      for (size_t& child : vertex.children) child = new_indexes[classes[child]];
    }
    vertices_ = std::move(merged);
  }

  /// Gives vertices the same hash if they have the same unfolding, and only then if it converges.
  std::vector<uint64_t> hash_unfoldings() {
    std::vector<uint64_t> classes = hash_labels();
    size_t class_count = 0;
    for (size_t step_count = 0; step_count < kMaxRefinementStepCount;
         step_count += vertices_.size()) {
      check_cancellation();
      const size_t new_count =
          boost::unordered_flat_set<uint64_t>(classes.begin(), classes.end()).size();
      if (std::exchange(class_count, new_count) == new_count) return classes;
      const std::vector<uint64_t> previous = classes;
      for (size_t index = 0; index < vertices_.size(); ++index) {
        sort_entries_by_class(vertices_[index], previous);
        for (const size_t child : vertices_[index].children)
          classes[index] = mix_bits(classes[index] * kGoldenRatio + previous[child]);
      }
    }
    has_converged_ = false;
    return classes;
  }

  NanCanonicalizer& nans_;
  const bool sorts_cyclic_keys_;
  bool has_converged_ = true;
  std::deque<Vertex> vertices_;
  boost::unordered_flat_map<Value, size_t> indexes_;
};

}  // namespace

EqualityDigest compute_equality_digest(Value value) {
  NanCanonicalizer nans;
  EqualityDigest digest;
  bool has_cyclic_keys = false;
  const std::optional<ContentHash> tree_hash = TreeHasher(nans).compute_digest(value);
  if (tree_hash) {
    digest.hash = *tree_hash;
  } else {
    GraphHasher hasher(nans, /*sorts_cyclic_keys=*/true);
    digest.hash = hasher.compute_digest(value);
    has_cyclic_keys = hasher.has_sorted_cyclic_keys();
    if (!hasher.has_converged())
      digest.former_hashes.push_back(std::exchange(digest.hash, hasher.compute_minimal_digest()));
  }
  digest.is_ambiguous = !tree_hash || nans.has_found_nan || nans.has_found_qualified_type;
  digest.has_qualified_type = nans.has_found_qualified_type;
  if (nans.has_changed_bits || has_cyclic_keys) {
    nans.is_enabled = false;
    const std::optional<ContentHash> hash = TreeHasher(nans).compute_digest(value);
    digest.former_hashes.push_back(
        hash ? *hash : GraphHasher(nans, /*sorts_cyclic_keys=*/false).compute_digest(value));
  }
  return digest;
}

}  // namespace alate
