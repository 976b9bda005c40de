#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <span>

#include "base/payload.h"
#include "codec/flat_graph.h"
#include "codec/segments/segment_instance.h"
#include "codec/value_numbering.h"
#include "codec/wire/buffered_writer.h"
#include "codec/wire/wire_format.h"

namespace alate {

/// Maps objects to their copies in an excerpt, which are written in their place.
using Substitutions = boost::unordered_flat_map<Value, Value>;

/// Writes the format of wire_format.h. The bytes depend only on the structure of the values, never
/// on addresses. Each method throws SchemeError for a value that cannot leave this node.
class GraphWriter {
 public:
  /// Appends to `output` and to the initially empty `dependencies`. References to
  /// `mutable_segments` are written as copy-on-write, whatever their kind.
  GraphWriter(Bytes& output, Dependencies& dependencies,
              std::span<const SegmentInstance* const> mutable_segments = {})
      : writer_(output), dependencies_(dependencies), mutable_segments_(mutable_segments) {}

  /// The objects in the vector of `bundle` are written as references to it; see segment_bundle.h.
  void set_bundle(const SegmentInstance& bundle);
  /// `substitutions` may be null, and must outlive the writer.
  void set_substitutions(const Substitutions* substitutions) { substitutions_ = substitutions; }
  /// Only for a payload: the hash of a blob must not depend on marks. See content_marks.h.
  void include_content_marks() { includes_content_marks_ = true; }

  void write_graph(const FlatGraph& graph);
  /// Writes the objects of a segment, with no root.
  void write_segment(std::span<const Value> words);

  /// An external value is a shared pointer or no pointer.
  void write_external_value(Value value);
  void write_external_values(std::span<const Value> values);

 private:
  void write_objects();
  size_t write_list_cells(size_t index);
  void note_hash_table(const Value* object);
  size_t write_table_storage(const Value* entries, size_t entry_count);
  void write_value(Value value);
  void write_leaf(Value value);
  void introduce_next_object();
  void write_identity(Value value);
  void write_shared_pointer(Value pointer);
  void write_segment_object(const SegmentInstance& segment, Value pointer);
  void write_blob_index(const NodeObject& owner);

  BufferedWriter writer_;
  Dependencies& dependencies_;
  std::span<const SegmentInstance* const> mutable_segments_;
  std::span<const Value> words_;
  uint64_t base_ = 0;  ///< What a pointer to the first of words_ is, without its tag.
  size_t introduced_word_count_ = 0;
  /// The word index and entry count of each storage to write as Token::kTableStorage, in order.
  std::vector<std::pair<size_t, size_t>> table_storages_;
  ValueNumbering identities_;
  ValueNumbering segments_;
  ValueNumbering blobs_;
  const Substitutions* substitutions_ = nullptr;
  bool includes_content_marks_ = false;
  const SegmentInstance* bundle_ = nullptr;
  boost::unordered_flat_map<Value, size_t> bundle_indexes_;
};

}  // namespace alate
