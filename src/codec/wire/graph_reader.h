#pragma once

#include <boost/container/flat_set.hpp>
#include <boost/container/small_vector.hpp>
#include <memory>
#include <span>
#include <vector>

#include "base/payload.h"
#include "codec/flat_graph.h"
#include "codec/segments/object_directory.h"
#include "codec/wire/wire_format.h"

namespace alate {

class Code;

/// Reads and validates what GraphWriter wrote. Each method throws DecodeError, and uses memory
/// proportional to the size of the input. Re-entrant, since reading a name may compile lib/.
class GraphReader {
 public:
  /// The arguments must outlive the reader. A reference to a mutable segment gets an instance of
  /// `mutable_kind`, which may be kCopyOnWrite only if the result is not to be put in a segment.
  GraphReader(ByteReader& reader, const Dependencies& dependencies,
              SegmentKind mutable_kind = SegmentKind::kFrozen)
      : reader_(reader), dependencies_(dependencies), mutable_kind_(mutable_kind) {}

  // At most one call of either; the words belong to the reader.
  FlatGraph read_graph();
  std::span<const Value> read_objects();
  /// Makes those two put the objects in `words`, with pointers in place of offsets. Its size must
  /// be the graph's word count.
  void set_destination(std::span<Value> words) {
    words_ = words;
    base_ = words.data();
  }

  /// Makes `root` and the objects that have been read refer to representatives for the segments of
  /// `kinds`, and returns the root; see object_directory.h.
  Value resolve_graph(Value root, SegmentKindSet kinds = kDivisibleKinds) {
    return unresolved_kinds_.intersects(kinds) ? resolve_graph_objects(root, words_, kinds) : root;
  }
  /// Whether a value that has been read referred to an unregistered kCellContent segment.
  bool has_unregistered_content() const {
    return unresolved_kinds_.contains(SegmentKind::kCellContent);
  }

  /// The result is resolved.
  Value read_external_value() {
    return resolve_external_values({read_external_value(read_token())}, kDivisibleKinds).front();
  }
  /// The results are resolved for the segments of `kinds`.
  std::vector<Value> read_external_values(SegmentKindSet kinds = kDivisibleKinds);

  /// The copy-on-write segments that the values read so far refer to.
  std::span<const SegmentInstance* const> get_mutable_segments() const { return mutable_segments_; }

 private:
  static constexpr size_t kInlineWordCount = 128;

  void allocate_words(size_t word_count);
  Token read_token() { return static_cast<Token>(reader_.read_byte()); }
  Value read_value();
  /// As read_value, with a copy of `reader_` that the caller keeps in registers.
  Value read_value(ByteReader& input);
  Value read_reference(Token token);
  size_t read_list_cells(size_t index);
  size_t read_table_storage(size_t index);
  Value introduce_object(size_t word_count, uint8_t tag);
  Value read_new_object();
  Value read_external_value(Token token);
  Value read_identity(Token token);
  const NodeObject& read_blob_owner(ObjectType type);
  const Code& read_code();
  Value read_segment_object();
  void register_segment(const SegmentInstance& segment);
  std::vector<Value> resolve_external_values(std::vector<Value> values, SegmentKindSet kinds);

  ByteReader& reader_;
  const Dependencies& dependencies_;
  const SegmentKind mutable_kind_;
  SegmentKindSet unresolved_kinds_;
  bool needs_content_check_ = false;
  size_t introduced_word_count_ = 0;
  std::span<Value> words_;
  const Value* base_ = nullptr;  ///< Added to each offset.
  alignas(16) Value inline_words_[kInlineWordCount];
  std::unique_ptr<Value[]> allocated_words_;  ///< For a larger graph: its tags, then any words.
  /// Per unit of two words, the tag of the object that starts there, or zero.
  std::span<uint8_t> tags_;
  uint8_t inline_tags_[kInlineWordCount / 2] = {};
  boost::container::small_vector<Value, 16> identities_;
  std::vector<const SegmentInstance*> segments_;
  boost::container::flat_set<const SegmentInstance*> used_instances_;
  std::vector<const SegmentInstance*> mutable_segments_;
};

}  // namespace alate
