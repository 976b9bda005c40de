#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "codec/segments/segment_instance.h"

// An excerpt is a segment with copies of some objects of other segments. Each copy keeps the name
// of its original, so it stands for that object on a node that lacks the original; see
// object_directory.h. The last object of an excerpt is a bytevector with its NameRuns and their
// count.

namespace alate {

/// Offsets in names count units of two words.
inline constexpr size_t kUnitSize = 2 * sizeof(Value);

/// Identifies an object of a divisible segment in the whole cluster.
struct ObjectName {
  uint64_t segment_id;
  uint64_t unit_index;

  auto operator<=>(const ObjectName&) const = default;
};

/// Names consecutive objects of an excerpt, which are also consecutive in their original segment.
/// A run ends where the next one, or the table, starts.
struct NameRun {
  uint64_t segment_id;
  uint32_t original_unit_index;
  uint32_t unit_index;
};

/// Accumulates the names of the objects of an excerpt, in the order of their offsets.
class NameTableWriter {
 public:
  /// Throws a limit error if an index exceeds 32 bits.
  void add_object(ObjectName name, size_t unit_index);
  size_t get_word_count() const { return 2 + 2 * runs_.size(); }
  /// Fills the last get_word_count() words of the new `segment`, and makes it an excerpt.
  void write_table(SegmentInstance& segment) const;

 private:
  std::vector<NameRun> runs_;
};

/// Whether the objects of `segment` have names: it is a cell's content or a dataset.
bool is_divisible(const SegmentInstance& segment);
/// `object` is in the divisible `segment`.
ObjectName get_object_name(const SegmentInstance& segment, Value object);
/// Throws DecodeError unless `object` has the type and size of the object with the same name that
/// starts with `first_word`.
void check_same_type(Value object, Value first_word);
/// The runs of an excerpt.
std::span<const NameRun> get_name_runs(const SegmentInstance& excerpt);
/// The number of units that `run`, an element of get_name_runs(excerpt), covers.
size_t count_run_units(const SegmentInstance& excerpt, const NameRun& run);
/// Throws DecodeError unless the received `words` end with a table for get_name_runs.
void check_name_table(std::span<const Value> words);

/// Returns what an excerpt refers to in place of `object`, or nothing if it copies `object`.
using ExcerptBoundary = std::function<std::optional<Value>(const SegmentInstance&, Value object)>;

/// Copies the objects in divisible segments of `kind` that `roots` reach within `boundary` into a
/// new excerpt, and replaces each root with its counterpart. Objects with one name get one copy.
/// Returns null if nothing was copied. Throws as check_same_type does.
const SegmentInstance* create_excerpt(std::span<Value> roots, SegmentKind kind,
                                      const ExcerptBoundary& boundary);

}  // namespace alate
