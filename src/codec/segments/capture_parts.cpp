#include "codec/segments/capture_parts.h"

#include <xxhash.h>

#include <algorithm>
#include <deque>

#include "base/mix_bits.h"
#include "codec/graph_copy.h"
#include "codec/path_limits.h"
#include "codec/segments/segment_instance.h"
#include "codec/variable_names.h"

namespace alate {
namespace {

/// Bounds the temporary memory for splitting the content of a cell.
constexpr size_t kMaxContentSize = size_t{64} << 20;
/// GraphCopy::get_cell_segment_count counts paths. It grows exponentially if the elements of a
/// rebuilt list or tree each keep an earlier version alive, which splitting them off prevents.
constexpr uint32_t kMinSplitPathCount = uint32_t{1} << 24;
/// A store that extends an earlier content is split from this size on. Most of it may be replaced
/// by the next store, and a reader gets each segment whole.
constexpr size_t kMinSplitChainSize = 1024;
constexpr size_t kMaxPartSize = 4096;
/// The elements of a large list or vector are spread over up to this many segments of at least this
/// size, so that a later content that reuses one element keeps only a fraction alive.
constexpr size_t kMaxElementGroupCount = 16;
constexpr size_t kMinElementGroupSize = size_t{128} << 10;
/// A send of a content in groups copies each object through a hash table, which for smaller objects
/// would take several times as long as the send of one segment.
constexpr size_t kMinGroupedObjectSize = 128;
/// Bounds the work on a closure with many variables that reach the same objects.
constexpr size_t kMaxAttemptCount = 16;

/// Returns a segment with `words`, and with the identity `id` unless that is 0. Reusing a recent
/// one saves its encoding and its hash.
const SegmentInstance& obtain_segment(const std::vector<Value>& words, uint64_t id) {
  constexpr size_t kMaxRecentCount = 4;
  constexpr size_t kMaxRecentWordCount = 32 << 10;
  struct RecentPart {
    std::vector<Value> words;
    uint64_t id;
    const SegmentInstance* segment;
    uint32_t collection_mark;  ///< The segment lives at least until the next cycle starts.
  };
  thread_local std::deque<RecentPart> recent_parts;
  const uint32_t collection_mark = NodeObject::get_current_mark();
  for (const RecentPart& part : recent_parts) {
    if (part.collection_mark == collection_mark && part.id == id && part.words == words)
      return *part.segment;
  }
  SegmentInstance& segment = SegmentInstance::create(words, SegmentKind::kTaskCapture);
  // A fingerprint of a copy-on-write instance takes the id for the content.
  if (id != 0)
    assign_source_identity(segment,
                           XXH3_64bits_withSeed(words.data(), words.size() * sizeof(Value), id));
  if (words.size() <= kMaxRecentWordCount)
    recent_parts.push_front({words, id, &segment, collection_mark});
  if (recent_parts.size() > kMaxRecentCount) recent_parts.pop_back();
  return segment;
}

bool points_to_large_segment(Value value) {
  const SegmentInstance* segment = SegmentInstance::find_containing(value);
  return segment != nullptr && segment->get_size() >= kMinReferencedSize;
}

bool points_into_cell_chain(Value value) {
  const SegmentInstance* segment = SegmentInstance::find_containing(value);
  return segment != nullptr && is_in_cell_chain(*segment);
}

/// Whether `graph` keeps all of an earlier content, as a `cons` onto it does.
bool reuses_whole_content(const FlatGraph& graph) {
  bool is_found = false;
  scan_slots(graph.words, [&](Value slot) {
    if (is_found || !points_into_cell_chain(slot)) return;
    const SegmentInstance& segment = *SegmentInstance::find_containing(slot);
    is_found = !segment.get_primary().is_content_part && slot == segment.get_first_object();
  });
  return is_found;
}

class CaptureSplitter {
 public:
  CaptureSplitter(const FlatGraph& graph, std::vector<Value>& storage)
      : graph_(graph), words_(storage), replacements_(graph.words.size() / 2, kAbsent) {}

  FlatGraph split_graph(std::vector<SourceIdentity>& identities) {
    source_hashes_.resize(replacements_.size());
    for (const auto& [offset, hash] : identities)
      source_hashes_[get_unit_index(Value::from_bits(offset))] = hash;
    for (const CapturedValue& part : list_captured_data()) {
      if (attempt_count_ < kMaxAttemptCount) try_freeze_part(part);
    }
    std::erase_if(identities, [&](const SourceIdentity& identity) {
      return replacements_[get_unit_index(Value::from_bits(identity.offset))] != kAbsent;
    });
    return segments_.empty() ? graph_ : copy_remainder();
  }

  FlatGraph split_content(std::string_view subject, uint32_t cell_segment_count,
                          bool splits_links) {
    // The parts that extend an earlier content, such as a history, usually outlive the others.
    splits_all_children_ = cell_segment_count >= kMinSplitPathCount && has_direct_link(graph_.root);
    const bool has_links =
        splits_links && try_freeze_parts(subject, cell_segment_count, PartSelection::kLinks);
    const bool has_parts =
        try_freeze_parts(subject, cell_segment_count + has_links,
                         splits_links ? PartSelection::kAll : PartSelection::kData);
    const bool has_large_links =
        splits_links && !has_links &&
        try_freeze_parts(subject, cell_segment_count + has_parts, PartSelection::kDirectLinks);
    const bool has_groups = try_freeze_element_groups(subject, cell_segment_count);
    return has_links || has_parts || has_large_links || has_groups ? copy_remainder() : graph_;
  }

 private:
  struct CapturedValue {
    Value offset;
    Value variable_name;
  };

  enum class PartSelection : uint8_t {
    kLinks,        ///< Those of less than kMinSplitChainSize that point to an earlier content.
    kDirectLinks,  ///< Those of any size whose root points to one.
    kData,         ///< Those without procedures.
    kAll,
  };

  static bool is_offset(Value value) { return value.is_pointer() && !is_in_shared_space(value); }
  static size_t get_unit_index(Value offset) { return offset.get_bits() / (2 * sizeof(Value)); }

  std::span<const Value> get_object_words(Value offset) const {
    const size_t index = 2 * get_unit_index(offset);
    return graph_.words.subspan(index, get_object_word_count(graph_.words[index]));
  }

  size_t get_max_part_size(PartSelection selection) const {
    if (selection == PartSelection::kDirectLinks) return 2 * graph_.words.size_bytes();
    return selection == PartSelection::kLinks ? kMinSplitChainSize : kMaxPartSize;
  }

  bool has_direct_link(Value offset) const {
    bool is_found = false;
    scan_slots(get_object_words(offset),
               [&](Value slot) { is_found = is_found || points_into_cell_chain(slot); });
    return is_found;
  }

  /// contains_frames examines only the segment of the root.
  bool is_frames(Value slot) const {
    return has_type(resolve_offset(slot, graph_.words.data()), ObjectType::kFrames);
  }

  std::vector<CapturedValue> list_captured_data() const {
    std::vector<CapturedValue> data;
    std::vector<bool> is_visited(replacements_.size());
    for (std::deque<CapturedValue> queue{{graph_.root, kFalse}}; !queue.empty();
         queue.pop_front()) {
      const Value offset = queue.front().offset;
      if (!is_offset(offset) || is_visited[get_unit_index(offset)]) continue;
      is_visited[get_unit_index(offset)] = true;
      const std::span<const Value> words = get_object_words(offset);
      if (offset.is_closure() ||
          (offset.is_object() && Header(words[0]).get_type() == ObjectType::kEnvironment)) {
        const Value object = resolve_offset(offset, graph_.words.data());
        for (size_t index = 1; index < words.size(); ++index)
          queue.push_back({words[index], get_slot_name(object, index - 1)});
      } else {
        data.push_back(queue.front());
      }
    }
    return data;
  }

  FlatGraph copy_remainder() {
    words_.clear();
    const Value root = copy_objects(graph_.root);
    return {root, words_};
  }

  /// Puts the selected parts near the root in one segment. Returns false if there are none.
  bool try_freeze_parts(std::string_view subject, uint32_t cell_segment_count,
                        PartSelection selection) {
    constexpr size_t kMaxCandidateCount = 64;
    constexpr size_t kMaxLinkSearchWordCount = 512;
    words_.clear();
    copied_indexes_.clear();
    rejected_word_count_ = 0;
    std::vector<Value> candidates{graph_.root};
    for (size_t index = 0; index < std::min(candidates.size(), kMaxCandidateCount); ++index) {
      if (selection <= PartSelection::kDirectLinks &&
          rejected_word_count_ > kMaxLinkSearchWordCount)
        break;
      if (index > 0 && try_append_part(candidates[index], selection)) continue;
      const std::span<const Value> words = get_object_words(candidates[index]);
      if (words.size() > kMaxCandidateCount || candidates[index].is_closure()) continue;
      scan_slots(words, [&](Value slot) {
        if (is_offset(slot) && replacements_[get_unit_index(slot)] == kAbsent)
          candidates.push_back(slot);
      });
    }
    return try_create_part(subject, cell_segment_count);
  }

  /// Returns false if the elements of the root fill no group.
  bool try_freeze_element_groups(std::string_view subject, uint32_t cell_segment_count) {
    const size_t group_size = std::max(select_path_limit(kMinElementGroupSize),
                                       graph_.words.size_bytes() / kMaxElementGroupCount);
    if (graph_.words.size_bytes() < 2 * group_size || !is_worth_grouping()) return false;
    words_.clear();
    words_.reserve(graph_.words.size());
    copied_indexes_.clear();
    bool has_group = false;
    const auto add_element = [&](Value element) {
      append_objects(element);
      if (words_.size() * sizeof(Value) < group_size) return;
      has_group |= try_create_part(subject, cell_segment_count);
    };
    // A cycle has at most as many pairs as the graph, and an element may reach the root.
    Value rest = graph_.root;
    const auto is_unplaced = [&] {
      return is_offset(rest) && replacements_[get_unit_index(rest)] == kAbsent;
    };
    for (size_t count = replacements_.size(); count > 0 && is_unplaced() && rest.is_pair();
         --count, rest = get_object_words(rest)[1])
      add_element(get_object_words(rest)[0]);
    if (is_unplaced() && VectorRef::matches(resolve_offset(rest, graph_.words.data())))
      scan_slots(get_object_words(rest), add_element);
    return try_create_part(subject, cell_segment_count) || has_group;
  }

  /// Whether the mean size of the objects is kMinGroupedObjectSize, and none is a continuation's.
  bool is_worth_grouping() const {
    size_t budget = graph_.words.size_bytes() / (1 + select_path_limit(kMinGroupedObjectSize - 1));
    for (size_t index = 0; index < graph_.words.size();
         index += get_object_word_count(graph_.words[index])) {
      const uint8_t tag = get_pointer_tag(graph_.words[index]);
      if (budget-- == 0 || is_frames(Value::from_bits(index * sizeof(Value) + tag))) return false;
    }
    return true;
  }

  /// Moves the objects in `words_` to a new segment. Returns false if there are none.
  bool try_create_part(std::string_view subject, uint32_t cell_segment_count) {
    if (words_.empty()) return false;
    SegmentInstance& segment = SegmentInstance::create(words_, SegmentKind::kCellContent, subject);
    segment.is_content_part = true;
    segment.reached_cell_segment_count = cell_segment_count;
    for (const size_t index : copied_indexes_)
      replacements_[index] = resolve_offset(replacements_[index], segment.get_base());
    words_.clear();
    copied_indexes_.clear();
    return true;
  }

  /// Appends to `words_` what `root` reaches, if that is in `selection`. Only a direct link may be
  /// large, or point to a large segment, which must be in a chain.
  bool try_append_part(Value root, PartSelection selection) {
    const bool is_direct_link = selection == PartSelection::kDirectLinks;
    if (is_direct_link && !splits_all_children_ && !has_direct_link(root)) return false;
    const size_t max_word_count = get_max_part_size(selection) / sizeof(Value);
    const size_t start = words_.size();
    const size_t copied_count = copied_indexes_.size();
    bool is_allowed = true;
    bool is_selected = selection != PartSelection::kLinks;
    const auto translate_slot = [&](Value& slot) {
      is_allowed =
          is_allowed &&
          (is_offset(slot) ? words_.size() + get_object_words(slot).size() <= start + max_word_count
                           : !points_to_large_segment(slot) ||
                                 (is_direct_link && points_into_cell_chain(slot)));
      is_allowed = is_allowed && !is_frames(slot) &&
                   (selection != PartSelection::kData || !slot.is_closure());
      is_selected = is_selected || points_into_cell_chain(slot);
      if (is_allowed) slot = translate_value(slot);
    };
    words_.reserve(start + max_word_count);
    translate_slot(root);
    for (size_t index = start; is_allowed && index < words_.size();)
      scan_slots(std::span(words_).subspan(std::exchange(index, words_.size())), translate_slot);
    if (is_allowed && is_selected) return true;
    for (; copied_indexes_.size() > copied_count; copied_indexes_.pop_back())
      replacements_[copied_indexes_.back()] = kAbsent;
    rejected_word_count_ += words_.size() - start;
    words_.resize(start);
    return false;
  }

  /// Appends to `words_` what `root` reaches outside the frozen parts.
  Value copy_objects(Value root) {
    words_.reserve(words_.size() + graph_.words.size());
    copied_indexes_.clear();
    is_self_contained_ = true;
    return append_objects(root);
  }

  /// `words_` must have capacity for all of the graph.
  Value append_objects(Value root) {
    size_t index = words_.size();
    root = translate_value(root);
    while (index < words_.size()) {
      const size_t start = std::exchange(index, words_.size());
      scan_slots(std::span(words_).subspan(start),
                 [&](Value& slot) { slot = translate_value(slot); });
    }
    return root;
  }

  Value translate_value(Value value) {
    if (is_offset(value)) {
      Value& replacement = replacements_[get_unit_index(value)];
      if (replacement == kAbsent) {
        replacement = Value::from_bits(words_.size() * sizeof(Value) + value.get_tag());
        copied_indexes_.push_back(get_unit_index(value));
        const std::span<const Value> words = get_object_words(value);
        words_.insert(words_.end(), words.begin(), words.end());
      }
      value = replacement;
    }
    // A send may make a part copy-on-write, which would leave the segments below it read-only.
    if (const SegmentInstance* segment = is_shared_pointer(value) && !is_node_object(value)
                                             ? SegmentInstance::find_containing(value)
                                             : nullptr)
      is_self_contained_ &= segment->get_kind() <= SegmentKind::kLiteral;
    return value;
  }

  void try_freeze_part(const CapturedValue& part) {
    // The part starts with the pair (name . data), because its read-only error names one variable.
    words_ = {part.variable_name, kFalse};
    const Value root = copy_objects(part.offset);
    words_[1] = root;
    const bool is_large = words_.size() * sizeof(Value) >= kMinCapturePartSize;
    attempt_count_ += is_large;
    // Two parts with one hash would have one identity.
    const bool is_frozen =
        is_large && is_self_contained_ && std::ranges::count(segments_, words_) == 0;
    uint64_t id = 0;
    for (const size_t index : copied_indexes_) {
      if (source_hashes_[index] != 0) id = mix_bits(id + source_hashes_[index]);
    }
    const Value* base =
        is_frozen ? obtain_segment(segments_.emplace_back(words_), id).get_base() : nullptr;
    for (const size_t index : copied_indexes_)
      replacements_[index] = is_frozen ? resolve_offset(replacements_[index], base) : kAbsent;
  }

  const FlatGraph& graph_;
  std::vector<Value>& words_;
  std::vector<Value> replacements_;      ///< For the object at each unit of two words.
  std::vector<uint64_t> source_hashes_;  ///< Likewise.
  std::vector<size_t> copied_indexes_;
  std::vector<std::vector<Value>> segments_;  ///< The flat words of each frozen part.
  bool is_self_contained_ = true;
  size_t attempt_count_ = 0;
  size_t rejected_word_count_ = 0;
  /// Makes kDirectLinks select any part; see kMinSplitPathCount.
  bool splits_all_children_ = false;
};

}  // namespace

FlatGraph split_capture(const FlatGraph& graph, std::vector<SourceIdentity>& identities,
                        std::vector<Value>& storage) {
  const size_t size = graph.words.size_bytes();
  if (size < kMinCapturePartSize || size > kMaxSplitCaptureSize) return graph;
  return CaptureSplitter(graph, storage).split_graph(identities);
}

FlatGraph split_content(const FlatGraph& graph, std::string_view subject,
                        uint32_t cell_segment_count, std::vector<Value>& storage) {
  if (graph.words.empty()) return graph;
  // If no part is replaced, more segments per store would only reach the limits of a bundle sooner.
  const bool splits_links = cell_segment_count >= kMinSplitPathCount ||
                            (cell_segment_count != 0 && !reuses_whole_content(graph));
  const size_t min_size = splits_links ? kMinSplitChainSize : kMinReferencedSize;
  bool needs_split = graph.words.size_bytes() >= select_path_limit(min_size) ||
                     cell_segment_count >= kMinSplitPathCount;
  if (!needs_split)
    scan_slots(graph.words, [&](Value slot) { needs_split |= points_to_large_segment(slot); });
  if (!needs_split || graph.words.size_bytes() > kMaxContentSize) return graph;
  return CaptureSplitter(graph, storage).split_content(subject, cell_segment_count, splits_links);
}

}  // namespace alate
