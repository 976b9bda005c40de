#include <boost/unordered/unordered_flat_map.hpp>
#include <cmath>
#include <deque>

#include "base/check.h"
#include "bytecode/named_procedure.h"
#include "bytecode/procedure_stub.h"
#include "codec/flat_graph.h"
#include "codec/graph_copy.h"
#include "codec/segments/content_marks.h"
#include "codec/segments/excerpt.h"
#include "codec/stored/stored_format.h"
#include "codec/stored/stored_tags.h"
#include "codec/wire/buffered_writer.h"
#include "codec/wire/node_blob.h"
#include "codec/wire/payload_archive.h"
#include "codec/wire/wire.h"
#include "codec/zigzag.h"
#include "data/hash_table.h"
#include "heap/condition.h"
#include "math/random_generator.h"
#include "objects/bound_object.h"
#include "value/exported_pids.h"
#include "value/generated_symbol.h"
#include "value/identity.h"
#include "value/mutator_scope.h"
#include "value/record_type.h"

namespace alate {
namespace {

template <typename Table, typename Element, typename Projection = std::identity>
uint8_t find_stored_index(const Table& table, Element element, Projection projection = {}) {
  const auto entry = std::ranges::find(table, element, projection);
  ALATE_CHECK(entry != std::end(table));
  return entry - std::begin(table);
}

uint8_t find_type_index(Value object) {
  if (object.is_pair()) return 0;
  const Header header = get_header(object);
  return find_stored_index(kStoredTypes, header.get_type(), &StoredType::type) +
         header.has_flag(Header::kNegativeFlag);
}

/// Calls `visit` on each Value in the stored contents of an object in a segment, or of a Code.
void visit_references(Value object, StoredStamps stamps, const auto& visit) {
  if (Code::matches(object)) {
    const CodeDefinition& code = Code::from_value(object).get_definition();
    for (const auto* values : {&code.constants, &code.global_names, &code.free_names}) {
      std::ranges::for_each(*values, visit);
    }
    for (const Code* child : code.children) visit(child->get_value());
    visit(code.name);
    visit(code.file);
  } else if (HashTableRef::matches(object)) {
    const HashTableRef table(object);
    visit(table.get_equivalence_procedure());
    visit(table.get_hash_procedure());
    table.visit_entries([&](Value key, Value value) {
      visit(key);
      visit(value);
    });
  } else if (object.is_closure() || EnvironmentRef::matches(object)) {
    if (!object.is_closure()) visit(load_slot(object, EnvironmentRef::kCodeSlot));
    for (const Value slot : get_sent_slots(object))
      visit(stamps == StoredStamps::kKeep ? slot : skip_empty_environment(slot));
  } else {
    std::ranges::for_each(get_sent_slots(object), visit);
  }
}

/// The reachable part of a value, grouped into definitions: one per segment or other NodeObject.
class DefinitionSet {
 public:
  struct Definition {
    const NodeObject* owner = nullptr;
    const SegmentInstance* segment = nullptr;
    std::vector<Value> objects;
    /// Per two words of `segment`, zero or one more than the object's position in `objects`.
    std::unique_ptr<uint32_t[], decltype(&std::free)> positions{nullptr, &std::free};
    std::vector<Definition*> dependencies;
    bool is_ordered = false;
    uint64_t first_index = 0;

    uint32_t& get_position(Value object) const {
      return positions[segment->get_offset(object) / (2 * sizeof(Value))];
    }
  };

  explicit DefinitionSet(StoredStamps stamps) : stamps_(stamps) {}

  /// Adds what `root` reaches, in breadth-first order.
  void add_root(Value root) {
    add_value(root, top_);
    for (; !pending_objects_.empty(); pending_objects_.pop_front()) {
      Definition& referrer = obtain_definition(pending_objects_.front(), top_);
      visit_references(pending_objects_.front(), stamps_,
                       [&](Value value) { add_value(value, referrer); });
    }
  }

  /// Lists each definition after those that it refers to. Call it once.
  std::vector<Definition*> take_order() {
    std::vector<Definition*> order;
    for (std::vector<Definition*> path = {&top_}; !path.empty();) {
      std::vector<Definition*>& dependencies = path.back()->dependencies;
      if (dependencies.empty()) {
        order.push_back(path.back());
        path.pop_back();
        continue;
      }
      if (!std::exchange(dependencies.back()->is_ordered, true)) {
        path.push_back(dependencies.back());
      }
      dependencies.pop_back();
    }
    order.pop_back();
    return order;
  }

  /// `hint` is the likeliest result.
  Definition& obtain_definition(Value pointer, Definition& hint) {
    if (hint.segment != nullptr && hint.segment->get_offset(pointer) < hint.segment->get_size()) {
      return hint;
    }
    const NodeObject& owner = find_owner(pointer);
    std::unique_ptr<Definition>& definition = definitions_[&owner];
    if (definition) return *definition;
    definition = std::make_unique<Definition>();
    definition->owner = &owner;
    definition->segment = SegmentInstance::find_containing(pointer);
    if (definition->segment != nullptr) {
      // calloc leaves the pages for large arrays and unreachable objects untouched.
      definition->positions.reset(static_cast<uint32_t*>(
          std::calloc(definition->segment->get_words().size() / 2, sizeof(uint32_t))));
      if (!definition->positions) throw std::bad_alloc();
      total_segment_size_ += definition->segment->get_size();
      has_content_part_ |= definition->segment->get_kind() == SegmentKind::kCellContent ||
                           has_content_mark(*definition->segment);
      if (definition->segment->get_kind() == SegmentKind::kDataset)
        datasets_.push_back(definition.get());
    } else if (Code::matches(pointer)) {
      pending_objects_.push_back(pointer);
    }
    return *definition;
  }

  /// Lists the dataset segments to store whole: those of which the root reaches a large part, if
  /// their unreachable objects take at most kMaxUnreachableSize more than the reachable ones. A
  /// rerun that also loads such a dataset needs no copy of it, as it does for an excerpt.
  std::vector<const SegmentInstance*> select_whole_datasets() const {
    constexpr size_t kMaxUnreachableSize = size_t{16} << 20;
    std::vector<const SegmentInstance*> segments;
    size_t budget = kMaxUnreachableSize;
    for (const Definition* definition : datasets_) {
      if (definition->segment->get_primary().naming == SegmentInstance::Naming::kExcerpt) continue;
      size_t size = 0;
      for (const Value object : definition->objects) {
        size +=
            sizeof(Value) * (HashTableRef::matches(object)
                                 ? HashTableRef::count_placed_words(HashTableRef(object).get_size())
                                 : get_object_word_count(*object.get_address()));
      }
      budget += size;
      if (size + kCostPerObject * definition->objects.size() < definition->segment->get_size() / 2)
        continue;
      if (definition->segment->get_size() > size + budget) continue;
      budget = size + budget - definition->segment->get_size();
      segments.push_back(definition->segment);
    }
    return segments;
  }

  size_t get_total_segment_size() const { return total_segment_size_; }
  /// Whether a cell may hold one of the objects.
  bool has_content_part() const { return has_content_part_; }

 private:
  void add_value(Value value, Definition& referrer) {
    if (!value.is_pointer()) return;
    Definition& definition = obtain_definition(value, referrer);
    if (&definition != &referrer &&
        (referrer.dependencies.empty() || referrer.dependencies.back() != &definition)) {
      referrer.dependencies.push_back(&definition);
    }
    if (definition.segment == nullptr || definition.get_position(value) != 0) return;
    definition.objects.push_back(value);
    definition.get_position(value) = definition.objects.size();
    pending_objects_.push_back(value);
  }

  const StoredStamps stamps_;
  boost::unordered_flat_map<const NodeObject*, std::unique_ptr<Definition>> definitions_;
  Definition top_;
  std::vector<const Definition*> datasets_;
  std::deque<Value> pending_objects_;
  size_t total_segment_size_ = 0;
  bool has_content_part_ = false;
};

class StoredWriter {
 public:
  /// Each of `whole_datasets` is written as in its own file, after a kDatasetAnnotation. The parts
  /// of other datasets get a kExcerptAnnotation if `is_thunk`.
  StoredWriter(Value root, bool is_thunk, StoredStamps stamps,
               std::span<const SegmentInstance* const> whole_datasets, Bytes& output)
      : root_(root),
        is_thunk_(is_thunk),
        stamps_(stamps),
        whole_datasets_(whole_datasets),
        definitions_(stamps),
        output_(output) {
    for (const SegmentInstance* segment : whole_datasets)
      definitions_.add_root(segment->get_first_object());
    definitions_.add_root(root);
  }

  /// `payload` is the encoding of the root in `wire_version`, unless that is zero.
  void write_file(const Payload& payload, uint32_t wire_version) {
    output_.reserve(definitions_.get_total_segment_size() * 9 / 8);
    writer_.write_raw(kStoredMagic);
    writer_.write_varint(kStoredVersion);
    if (is_thunk_ && wire_version != 0 && definitions_.has_content_part())
      write_archive_annotation(payload, wire_version);
    for (Definition* definition : definitions_.take_order()) {
      current_ = definition;
      next_position_ = 1;
      if (definition->segment != nullptr) {
        if (std::ranges::count(whole_datasets_, definition->segment) != 0) {
          write_dataset_annotation(*definition->segment);
        } else if (is_thunk_ && definition->segment->get_kind() == SegmentKind::kDataset &&
                   is_divisible(*definition->segment)) {
          write_excerpt_annotation(*definition);
        } else if (is_thunk_ && definition->segment->get_kind() == SegmentKind::kCellContent) {
          write_annotation(kContentAnnotation);
        }
        if (stamps_ == StoredStamps::kKeep) write_stamped_graph_annotations(*definition);
        definition->first_index = std::exchange(count_, count_ + definition->objects.size());
        write_graph(*definition);
      } else {
        write_node_object(*definition->owner);
        definition->first_index = count_++;
      }
    }
    next_position_ = SIZE_MAX;
    writer_.write_fixed(StoredDefinition::kRoot);
    write_reference(root_);
    writer_.flush_bytes();
  }

 private:
  using Definition = DefinitionSet::Definition;

  void write_signed(int64_t number) { writer_.write_varint(encode_zigzag(number)); }

  void write_global_id(GlobalId id) {
    writer_.write_fixed(id.node);
    writer_.write_varint(id.serial);
  }

  void write_reference(Value value) {
    if (value.is_fixnum()) {
      writer_.write_fixed(StoredReference::kInteger);
      write_signed(value.get_fixnum());
    } else if (value.is_immediate_float()) {
      writer_.write_fixed(StoredReference::kFloat);
      writer_.write_fixed(value.get_immediate_float());
    } else if (value.is_pointer()) {
      write_pointer(value);
    } else if (value.is_character()) {
      writer_.write_fixed(StoredReference::kCharacter);
      writer_.write_varint(value.get_character());
    } else if (value.is_pid() || value.is_ref()) {
      writer_.write_fixed(value.is_pid() ? StoredReference::kPid : StoredReference::kRef);
      record_pid_export(value);
      write_global_id(get_global_id(value));
    } else {
      writer_.write_byte(find_stored_index(kStoredConstants, value));
    }
  }

  void write_pointer(Value pointer) {
    if (next_position_ < current_->objects.size() && current_->objects[next_position_] == pointer) {
      ++next_position_;
      return writer_.write_fixed(StoredReference::kNextObject);
    }
    const Definition& target = definitions_.obtain_definition(pointer, *current_);
    writer_.write_fixed(StoredReference::kDefined);
    writer_.write_varint(target.first_index +
                         (target.segment != nullptr ? target.get_position(pointer) - 1 : 0));
  }

  void write_references(std::span<const Value> values) {
    for (const Value value : values) write_reference(value);
  }

  void write_text_definition(StoredDefinition tag, ByteView text) {
    writer_.write_fixed(tag);
    writer_.write_bytes(text);
  }

  void write_annotation(ByteView key) {
    write_text_definition(StoredDefinition::kSymbol, key);
    ++count_;
  }

  void write_archive_annotation(const Payload& payload, uint32_t wire_version) {
    Bytes key(kArchiveAnnotation);
    ByteWriter(key).write_varint(wire_version);
    write_annotation(key += write_archive(payload));
  }

  void write_dataset_annotation(const SegmentInstance& segment) {
    Bytes key(kDatasetAnnotation);
    ByteWriter(key).write_fixed(obtain_blob(segment.get_primary()).read_origin_id());
    write_annotation(key);
  }

  void write_excerpt_annotation(const Definition& graph) {
    Bytes key(kExcerptAnnotation);
    ByteWriter names(key);
    for (const Value object : graph.objects) {
      const ObjectName name = get_object_name(*graph.segment, object);
      names.write_fixed(name.segment_id);
      names.write_varint(name.unit_index);
    }
    write_annotation(key);
  }

  void write_stamped_graph_annotations(const Definition& graph) {
    Bytes key(kGenerationAnnotation);
    ByteWriter fields(key);
    for (const Value object : graph.objects) {
      if (!EnvironmentRef::matches(object) || !EnvironmentRef(object).get_code().is_stamped())
        continue;
      fields.write_varint(EnvironmentRef(object).get_generation());
      const Value stamp = load_slot(object, EnvironmentRef::kStampSlot);
      fields.write_bytes(stamp.is_false() ? ByteView() : Symbol::from_value(stamp).get_key());
    }
    const bool has_stamped_environment = key.size() > kGenerationAnnotation.size();
    if (has_stamped_environment) write_annotation(key);
    if (graph.segment->get_kind() == SegmentKind::kSnapshot &&
        (has_stamped_environment || std::ranges::any_of(graph.objects, is_stamped_closure)))
      write_annotation(kSnapshotAnnotation);
  }

  void write_node_object(const NodeObject& object) {
    using enum StoredDefinition;
    const Value value = object.get_value();
    switch (object.get_type()) {
      case ObjectType::kSymbol:
        return write_text_definition(kSymbol, export_symbol_key(Symbol::from_value(value)));
      case ObjectType::kRecordType:
        return write_text_definition(kRecordType, RecordType::from_value(value).get_key());
      case ObjectType::kNamedProcedure:
        return write_text_definition(kNamedProcedure, NamedProcedure::from_value(value).get_name());
      case ObjectType::kCode:
        return write_code(Code::from_value(value).get_definition());
      default:
        writer_.write_fixed(kBoundValue);
        writer_.write_byte(find_stored_index(kStoredBoundTypes, object.get_type()));
        const BoundObject& bound = BoundObject::from_value(value);
        writer_.write_byte(bound.get_descriptor()[1]);
        writer_.write_bytes(bound.get_descriptor().substr(2));
        write_global_id(bound.get_id());
    }
  }

  void write_code(const CodeDefinition& code) {
    for (const Instruction instruction : code.instructions) {
      const Opcode opcode = instruction.get_opcode();
      if (!opcode_indexes_.try_emplace(opcode, count_).second) continue;
      write_text_definition(StoredDefinition::kSymbol, get_opcode_info(opcode).name);
      ++count_;
    }
    if (stamps_ == StoredStamps::kKeep && code.is_stamped) write_annotation(kStampAnnotation);
    writer_.write_fixed(StoredDefinition::kCode);
    for (const uint16_t count : {code.required_count, code.register_count, code.free_count}) {
      writer_.write_varint(count);
    }
    writer_.write_byte(code.has_rest);
    writer_.write_byte(code.is_dispatcher);
    writer_.write_varint(code.instructions.size());
    for (const Instruction instruction : code.instructions) {
      writer_.write_varint(opcode_indexes_[instruction.get_opcode()]);
      for (int position = 0; position < 3; ++position) {
        write_signed(instruction.get_operand(position));
      }
    }
    writer_.write_varint(code.lines.size());
    for (const uint32_t line : code.lines) writer_.write_varint(line);
    for (const auto* values : {&code.constants, &code.global_names, &code.free_names}) {
      writer_.write_varint(values->size());
      write_references(*values);
    }
    writer_.write_varint(code.children.size());
    for (const Code* child : code.children) write_reference(child->get_value());
    write_reference(code.name);
    write_reference(code.file);
  }

  void write_graph(const Definition& graph) {
    const SegmentKind kind = graph.segment->get_kind();
    writer_.write_fixed(StoredDefinition::kGraph);
    writer_.write_fixed(stays_read_only_when_sent(kind) ? StoredAccess::kFrozen
                        : kind == SegmentKind::kLiteral ? StoredAccess::kLiteral
                                                        : StoredAccess::kDefault);
    writer_.write_varint(graph.objects.size());
    for (const Value object : graph.objects) {
      writer_.write_byte(find_type_index(object));
      if (!object.is_pair()) writer_.write_varint(get_stored_length(object));
    }
    for (const Value object : graph.objects) write_contents(object);
  }

  static size_t get_stored_length(Value object) {
    switch (kStoredTypes[find_type_index(object)].contents) {
      case StoredContents::kCodePoints:
        return StringRef(object).get_length();
      case StoredContents::kHashEntries: {
        if (!HashTableRef::matches(object)) throw DecodeError("a hash table is malformed");
        size_t entry_count = 0;
        HashTableRef(object).visit_entries([&](Value, Value) { ++entry_count; });
        return entry_count;
      }
      case StoredContents::kEnvironment:
        return get_sent_slots(object).size();
      case StoredContents::kGenerator:
        return 0;
      default:
        return get_header(object).get_length();
    }
  }

  void write_contents(Value object) {
    switch (kStoredTypes[find_type_index(object)].contents) {
      case StoredContents::kRawBytes:
      case StoredContents::kNegativeLimbs:
        writer_.flush_bytes();
        output_.append(-output_.size() % kStoredAlignment, '\0');
        output_.append(get_raw_bytes(object));
        canonicalize_written_floats<ArrayRef<ObjectType::kF32Vector, float>>(object);
        canonicalize_written_floats<F64VectorRef>(object);
        return;
      case StoredContents::kCodePoints:
        for (const char32_t character : get_text(StringRef(object)))
          writer_.write_varint(character);
        return;
      case StoredContents::kHashEntries:
        return write_hash_table(HashTableRef(object));
      case StoredContents::kCondition: {
        const auto kind = ErrorKind(load_slot(object, ConditionRef::kKind).get_fixnum());
        writer_.write_byte(find_stored_index(kStoredErrorKinds, kind));
        return write_references(get_sent_slots(object).subspan(ConditionRef::kMessage));
      }
      case StoredContents::kGenerator: {
        const auto& generator =
            ArrayRef<ObjectType::kRng, math::RandomGenerator>(object).get_elements()[0];
        for (const uint64_t field : generator.get_state()) writer_.write_varint(field);
        return;
      }
      default:
        visit_references(object, stamps_, [this](Value value) { write_reference(value); });
    }
  }

  /// If the output ends with `object`, an `Array`, gives each NaN in it the same bits.
  template <typename Array>
  void canonicalize_written_floats(Value object) {
    if (!Array::matches(object)) return;
    auto* const end = reinterpret_cast<typename Array::Element*>(output_.data() + output_.size());
    for (auto& number : std::span(end - Array(object).get_length(), end)) {
      if (std::isnan(number)) number = canonicalize_nan(number);
    }
  }

  void write_hash_table(HashTableRef table) {
    writer_.write_byte(find_stored_index(kStoredEquivalences, table.get_equivalence()));
    write_reference(table.get_equivalence_procedure());
    write_reference(table.get_hash_procedure());
    for (size_t entry = 0; entry < table.get_entry_limit(); ++entry) {
      if (!table.has_entry(entry)) continue;
      write_reference(table.get_entry_key(entry));
      write_reference(table.get_entry_value(entry));
      if (table.get_equivalence() == KeyEquivalence::kCustom) {
        writer_.write_varint(table.get_entry_hash(entry));
      }
    }
  }

  const Value root_;
  const bool is_thunk_;
  const StoredStamps stamps_;
  const std::span<const SegmentInstance* const> whole_datasets_;
  DefinitionSet definitions_;
  Bytes& output_;
  BufferedWriter writer_{output_};
  uint64_t count_ = 0;
  Definition* current_ = nullptr;
  size_t next_position_ = 0;  ///< What StoredReference::kNextObject names in current_->objects.
  boost::unordered_flat_map<Opcode, uint64_t> opcode_indexes_;
};

std::vector<const SegmentInstance*> select_whole_datasets(Value root) {
  DefinitionSet definitions(StoredStamps::kOmit);
  definitions.add_root(root);
  return definitions.select_whole_datasets();
}

/// A task's procedure and context are the only value that is sent with a read-only capture.
bool is_task_procedure(Value root) {
  const SegmentInstance* segment =
      root.is_pair() ? SegmentInstance::find_containing(get_car(root)) : nullptr;
  return segment != nullptr && segment->get_kind() == SegmentKind::kTaskCapture;
}

}  // namespace

Bytes encode_stored_value(const Payload& payload, StoredStamps stamps, uint32_t wire_version) {
  const MutatorScope scope;
  Value root = decode_for_storage(payload, SegmentKind::kDataset);
  std::vector<const SegmentInstance*> whole_datasets;
  const bool is_thunk = is_task_procedure(root);
  if (is_thunk) {
    // With this kind, the mutable parts of `payload` are not taken for datasets.
    root = decode_for_storage(payload, SegmentKind::kTaskCapture);
    whole_datasets = select_whole_datasets(root);
  }
  Bytes output;
  StoredWriter(root, is_thunk, stamps, whole_datasets, output).write_file(payload, wire_version);
  return output;
}

Bytes encode_stored_frozen(Value frozen) {
  Bytes output;
  StoredWriter(frozen, /*is_thunk=*/false, StoredStamps::kOmit, {}, output).write_file({}, 0);
  return output;
}

}  // namespace alate
