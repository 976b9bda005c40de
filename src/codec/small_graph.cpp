#include "codec/small_graph.h"

#include "codec/segments/segment_instance.h"
#include "codec/segments/snapshot.h"

namespace alate {
namespace {

/// Whether every send leaves the shared `pointer` as it is.
[[gnu::noinline]] bool is_always_referenced(Value pointer) {
  const SegmentInstance* segment = SegmentInstance::find_containing(pointer);
  return segment == nullptr || segment->get_kind() == SegmentKind::kSnapshot ||
         segment->get_kind() == SegmentKind::kFrozen;
}

/// The objects that have been copied, behind a filter on the low bits of their addresses.
class CopiedObjects {
 public:
  /// Returns the earlier copy of `source`, or else records `copy` and returns it.
  Value intern_copy(Value source, Value copy) {
    const uint64_t bit = uint64_t{1} << (source.get_bits() >> 4 & 63);
    if ((filter_ & bit) != 0) [[unlikely]] {
      for (const Entry* entry = entries_; entry != end_; ++entry) {
        if (entry->source == source) return entry->copy;
      }
    }
    filter_ |= bit;
    *end_++ = {source, copy};
    return copy;
  }

  struct Entry {
    Value source;
    Value copy;
  };
  /// The array is separate, so that the other members can stay in registers.
  explicit CopiedObjects(Entry* entries) : entries_(entries), end_(entries) {}

 private:
  Entry* entries_;
  Entry* end_;
  uint64_t filter_ = 0;
};

}  // namespace

bool SmallGraph::try_copy_value(Value value) {
  CopiedObjects::Entry entries[kMaxWordCount / 2 + 1];
  CopiedObjects copied(entries);
  Value* const words = slots + 1;
  slots[0] = value;
  uint64_t mask = 0;
  ptrdiff_t count = 0;
  for (ptrdiff_t index = -1; index < count; ++index) {
    const Value word = words[index];
    if (!word.is_pointer()) {
      if (word.is_header() && !Header(word).has_slots()) index += Header(word).get_word_count() - 1;
      continue;
    }
    if (is_in_shared_space(word)) {
      if (!is_node_object(word) && !is_always_referenced(word)) return false;
      continue;
    }
    const Value* source = word.get_address();
    Value first_word = *source;
    size_t size = 2;
    if (!word.is_pair()) {
      const Header header(first_word);
      const ObjectType type = header.get_type();
      if (is_private_bound_type(type) || is_differentiated_type(type)) return false;
      if (type == ObjectType::kClosure || type == ObjectType::kEnvironment) {
        words[index] = find_snapshot(word, get_snapshot_epoch());
        if (!words[index].is_false()) continue;
        if (type == ObjectType::kEnvironment) return false;
      }
      first_word = header.remove_flags(Header::kStorageFlags);
      size = header.get_word_count();
    }
    if (index >= 0) mask |= uint64_t{1} << index;
    const Value copy = Value::from_bits(count * sizeof(Value) + word.get_tag());
    words[index] = copied.intern_copy(word, copy);
    if (words[index] != copy) continue;
    if (count + size > kMaxWordCount) return false;
    words[count] = first_word;
    words[count + 1] = source[1];
    copy_fresh_words(source + 2, size - 2, words + count + 2);
    count += size;
  }
  offset_mask = mask;
  word_count = count;
  return true;
}

}  // namespace alate
