#include "codec/segments/excerpt.h"

#include <xxhash.h>

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

#include "codec/graph_copy.h"
#include "codec/wire/segment_blob.h"
#include "value/error.h"

namespace alate {
namespace {

static_assert(sizeof(NameRun) == kUnitSize);

Header make_table_header(size_t run_count) {
  return {ObjectType::kBytevector, run_count * sizeof(NameRun) + sizeof(uint64_t)};
}

std::span<const NameRun> get_runs(std::span<const Value> words) {
  const size_t run_count = words.back().get_bits();
  return {reinterpret_cast<const NameRun*>(&words.back()) - run_count, run_count};
}

size_t get_table_unit_index(std::span<const Value> words) {
  return words.size() / 2 - 1 - get_runs(words).size();
}

struct ObjectNameHasher {
  size_t operator()(ObjectName name) const { return name.segment_id + name.unit_index; }
};

/// Cheney's algorithm over objects in segments.
class ExcerptBuilder {
 public:
  ExcerptBuilder(SegmentKind kind, const ExcerptBoundary& boundary)
      : kind_(kind), boundary_(boundary) {}

  /// Returns the value of `root` in the flat graph.
  Value add_root(Value root) {
    size_t index = words_.size();
    root = translate_value(root);
    while (index < words_.size()) {
      const Value word = words_[index];
      if (word.is_header()) {
        index += Header(word).has_slots() ? 1 : Header(word).get_word_count();
      } else {
        const Value translated = translate_value(word);
        words_[index++] = translated;
      }
    }
    return root;
  }

  const SegmentInstance* create_segment() const {
    if (words_.empty()) return nullptr;
    auto& segment = SegmentInstance::allocate(words_.size() + names_.get_word_count(), kind_);
    place_words(words_, segment.get_incomplete_words().data());
    names_.write_table(segment);
    segment.reached_cell_segment_count = cell_segment_count_;
    if (!subject_.empty()) segment.set_subject(subject_);
    return &segment;
  }

 private:
  Value translate_value(Value value) {
    const SegmentInstance* segment = SegmentInstance::find_containing(value);
    if (segment == nullptr || segment->get_kind() != kind_ || !is_divisible(*segment))
      return add_reference(value);
    const ObjectName name = get_object_name(*segment, value);
    if (const auto copy = copies_.find(name); copy != copies_.end()) {
      check_same_type(value, words_[copy->second.get_bits() / kUnitSize * 2]);
      return copy->second;
    }
    if (const std::optional<Value> reference = boundary_(*segment, value))
      return add_reference(*reference);
    if (subject_.empty()) subject_ = segment->get_subject();
    names_.add_object(name, words_.size() / 2);
    const Value offset = Value::from_bits(words_.size() * sizeof(Value) + value.get_tag());
    const Value* source = value.get_address();
    words_.insert(words_.end(), source, source + get_object_word_count(*source));
    return copies_[name] = offset;
  }

  Value add_reference(Value value) {
    mark_if_collecting(value);
    const SegmentInstance* segment = SegmentInstance::find_containing(value);
    if (segment != nullptr && !words_.empty() && is_in_cell_chain(*segment) &&
        std::exchange(last_cell_segment_, segment) != segment) {
      cell_segment_count_ = add_cell_segment_count(cell_segment_count_, *segment);
    }
    return value;
  }

  const SegmentKind kind_;
  const ExcerptBoundary& boundary_;
  std::vector<Value> words_;
  /// By name, not by address: the roots may reach an object in several unregistered segments.
  boost::unordered_flat_map<ObjectName, Value, ObjectNameHasher> copies_;
  NameTableWriter names_;
  std::string_view subject_;
  uint32_t cell_segment_count_ = 0;
  const SegmentInstance* last_cell_segment_ = nullptr;
};

}  // namespace

void NameTableWriter::add_object(ObjectName name, size_t unit_index) {
  if (std::max<uint64_t>(name.unit_index, unit_index) > UINT32_MAX)
    throw SchemeError(ErrorKind::kLimit, "a read-only value exceeds 64 GiB");
  if (!runs_.empty() && runs_.back().segment_id == name.segment_id &&
      name.unit_index - runs_.back().original_unit_index == unit_index - runs_.back().unit_index)
    return;
  runs_.push_back(
      {name.segment_id, static_cast<uint32_t>(name.unit_index), static_cast<uint32_t>(unit_index)});
}

void NameTableWriter::write_table(SegmentInstance& segment) const {
  const std::span<Value> table = segment.get_incomplete_words().last(get_word_count());
  const size_t size = runs_.size() * sizeof(NameRun);
  table.front() = make_table_header(runs_.size()).get_word();
  std::memcpy(static_cast<void*>(&table[1]), runs_.data(), size);
  table.back() = Value::from_bits(runs_.size());
  segment.naming = SegmentInstance::Naming::kExcerpt;
  // Each excerpt of the same objects then has the same hash, and is transferred once.
  segment.has_identity = true;
  segment.id = XXH3_64bits(runs_.data(), size);
}

bool is_divisible(const SegmentInstance& segment) {
  const SegmentInstance& primary = segment.get_primary();
  return kDivisibleKinds.contains(segment.get_kind()) &&
         (primary.naming != SegmentInstance::Naming::kHash ||
          primary.get_attached_blob() != nullptr);
}

ObjectName get_object_name(const SegmentInstance& segment, Value object) {
  const SegmentInstance& primary = segment.get_primary();
  const uint64_t unit_index = segment.get_offset(object) / kUnitSize;
  if (primary.naming == SegmentInstance::Naming::kId)
    return {obtain_origin_id(primary), unit_index};
  // The id would not do: a refused put of another value has that of the dataset.
  if (primary.naming == SegmentInstance::Naming::kHash)
    return {ContentHashHasher()(primary.get_attached_blob()->get_hash()), unit_index};
  const NameRun& run =
      *(std::ranges::upper_bound(get_name_runs(segment), unit_index, {}, &NameRun::unit_index) - 1);
  return {run.segment_id, run.original_unit_index + (unit_index - run.unit_index)};
}

void check_same_type(Value object, Value first_word) {
  if (object.is_pair() ? first_word.is_header() : first_word != *object.get_address())
    throw DecodeError("two objects of different types have one name");
}

std::span<const NameRun> get_name_runs(const SegmentInstance& excerpt) {
  return get_runs(excerpt.get_words());
}

size_t count_run_units(const SegmentInstance& excerpt, const NameRun& run) {
  const bool is_last = &run == &get_name_runs(excerpt).back();
  return (is_last ? get_table_unit_index(excerpt.get_words()) : (&run + 1)->unit_index) -
         run.unit_index;
}

void check_name_table(std::span<const Value> words) {
  const uint64_t run_count = words.back().get_bits();
  if (run_count == 0 || run_count >= words.size() / 2 ||
      words[2 * get_table_unit_index(words)] != make_table_header(run_count).get_word())
    throw DecodeError("an excerpt does not end with a name table");
  const std::span<const NameRun> runs = get_runs(words);
  if (runs.front().unit_index != 0 || runs.back().unit_index >= get_table_unit_index(words) ||
      std::ranges::adjacent_find(runs, std::greater_equal(), &NameRun::unit_index) != runs.end())
    throw DecodeError("the runs in the name table of an excerpt are not in order");
}

const SegmentInstance* create_excerpt(std::span<Value> roots, SegmentKind kind,
                                      const ExcerptBoundary& boundary) {
  ExcerptBuilder builder(kind, boundary);
  std::vector<Value> results;
  results.reserve(roots.size());
  for (const Value root : roots) results.push_back(builder.add_root(root));
  const SegmentInstance* excerpt = builder.create_segment();
  const Value* base = excerpt != nullptr ? excerpt->get_base() : nullptr;
  std::ranges::transform(results, roots.begin(),
                         [base](Value result) { return resolve_offset(result, base); });
  return excerpt;
}

}  // namespace alate
