#include <fmt/format.h>

#include "bytecode/named_procedure.h"
#include "codec/flat_graph.h"
#include "codec/segments/object_directory.h"
#include "codec/segments/source_identities.h"
#include "codec/stored/stored_format.h"
#include "codec/stored/stored_tags.h"
#include "codec/wire/object_validation.h"
#include "codec/wire/payload_archive.h"
#include "codec/wire/segment_blob.h"
#include "codec/wire/wire.h"
#include "codec/zigzag.h"
#include "heap/condition.h"
#include "math/random_generator.h"
#include "objects/bound_object.h"
#include "value/identity.h"
#include "value/mutator_scope.h"
#include "value/record_type.h"
#include "value/symbol.h"

namespace alate {
namespace {

/// The type and length of one object, and what they become in memory.
struct ObjectShape {
  static ObjectShape read(ByteReader& reader) {
    const uint8_t type_index = reader.read_byte();
    if (type_index >= std::size(kStoredTypes)) throw DecodeError("a stored type is unknown");
    const StoredType type = kStoredTypes[type_index];
    return {type, type.contents == StoredContents::kPair ? 0 : reader.read_count()};
  }

  Header get_header() const {
    switch (stored.contents) {
      case StoredContents::kCodePoints:
        return {stored.type, length * sizeof(char32_t)};
      case StoredContents::kEnvironment:
        return {stored.type, length + EnvironmentRef::kFirstGlobalSlot};
      case StoredContents::kGenerator:
        return {stored.type, sizeof(math::RandomGenerator)};
      case StoredContents::kNegativeLimbs:
        return Header(Header(stored.type, length).add_flags(Header::kNegativeFlag));
      default:
        return {stored.type, length};
    }
  }

  size_t get_word_count() const {
    if (stored.contents == StoredContents::kPair) return 2;
    return stored.contents == StoredContents::kHashEntries
               ? HashTableRef::count_placed_words(length)
               : get_header().get_word_count();
  }

  uint8_t get_tag() const {
    return stored.contents == StoredContents::kPair ? Value::kPairTag
                                                    : get_pointer_tag(get_header().get_word());
  }

  StoredType stored;
  size_t length;
};

class StoredReader {
 public:
  StoredReader(ByteView bytes, SegmentKind default_kind, std::string_view dataset_name = {},
               bool omits_type_qualifiers = false)
      : size_(bytes.size()),
        reader_(bytes),
        default_kind_(default_kind),
        dataset_name_(dataset_name),
        omits_type_qualifiers_(omits_type_qualifiers) {}

  Value read_file() {
    if (reader_.read_raw(kStoredMagic.size()) != kStoredMagic) {
      throw DecodeError("the file is not a stored Alate value");
    }
    if (const uint64_t version = reader_.read_varint(); version == 0 || version > kStoredVersion) {
      throw DecodeError(fmt::format(
          "the file has stored format version {}, but this release reads versions 1 to {}", version,
          kStoredVersion));
    }
    for (StoredDefinition tag;
         (tag = reader_.read_fixed<StoredDefinition>()) != StoredDefinition::kRoot;) {
      if (tag == StoredDefinition::kGraph) {
        read_graph();
      } else {
        definitions_.push_back(read_node_object(tag));
        mark_if_collecting(definitions_.back());
      }
    }
    const Value root = read_reference();
    if (!reader_.is_at_end()) throw DecodeError("a stored value is followed by other bytes");
    return root;
  }

 private:
  template <typename Table>
  static auto get_element(const Table& table, uint64_t index) {
    if (index >= std::size(table)) throw DecodeError("an index in a stored value is out of range");
    return table[index];
  }

  int64_t read_signed() { return decode_zigzag(reader_.read_varint()); }

  GlobalId read_global_id() { return {reader_.read_fixed<NodeId>(), reader_.read_varint()}; }

  Value read_reference() {
    switch (const uint8_t tag = reader_.read_byte(); static_cast<StoredReference>(tag)) {
      case StoredReference::kInteger:
        return Value::from_fixnum(read_signed());
      case StoredReference::kFloat: {
        const Value value = Value::encode_float(reader_.read_fixed<double>());
        if (!value.is_immediate_float()) throw DecodeError("an inline float is out of range");
        return value;
      }
      case StoredReference::kCharacter:
        return Value::from_character(check_code_point(reader_.read_varint()));
      case StoredReference::kPid:
        return make_pid(read_global_id());
      case StoredReference::kRef:
        return make_ref(read_global_id());
      case StoredReference::kDefined:
        return get_element(definitions_, reader_.read_varint());
      case StoredReference::kNextObject:
        return get_element(definitions_, next_index_++);
      default:
        return get_element(kStoredConstants, tag);
    }
  }

  void read_references(std::span<Value> slots) {
    for (Value& slot : slots) slot = read_reference();
  }

  std::vector<Value> read_reference_list() {
    std::vector<Value> values(reader_.read_count());
    read_references(values);
    return values;
  }

  /// Returns #f for an annotation. Those that name segments apply only to a job's thunk.
  Value read_symbol() {
    const ByteView key = reader_.read_bytes();
    const bool is_thunk = default_kind_ == SegmentKind::kTaskCapture;
    if (key.starts_with(kExcerptAnnotation)) {
      if (is_thunk) annotated_names_ = key.substr(kExcerptAnnotation.size());
    } else if (key.starts_with(kDatasetAnnotation)) {
      if (is_thunk)
        annotated_id_ = ByteReader(key.substr(kDatasetAnnotation.size())).read_fixed<uint64_t>();
    } else if (key == kStampAnnotation) {
      has_stamp_annotation_ = true;
    } else if (key.starts_with(kGenerationAnnotation)) {
      annotated_stamps_ = ByteReader(key.substr(kGenerationAnnotation.size()));
    } else if (key == kSnapshotAnnotation) {
      has_snapshot_annotation_ = is_thunk;
    } else if (key == kContentAnnotation) {
      has_content_annotation_ = is_thunk;
    } else if (!key.starts_with(kArchiveAnnotation)) {
      return intern_symbol(key);
    }
    return kFalse;
  }

  /// Gives `environment` its generation and its stamp, if it has stamped code.
  void read_stamp(EnvironmentRef environment) {
    if (!Code::matches(environment.load_slot(EnvironmentRef::kCodeSlot)) ||
        !environment.get_code().is_stamped())
      return;
    const uint64_t generation = annotated_stamps_.read_varint();
    if (generation > static_cast<uint64_t>(Value::kMaxFixnum))
      throw DecodeError("the generation of a stored environment is out of range");
    initialize_slot(environment, EnvironmentRef::kGenerationSlot,
                    Value::from_fixnum(static_cast<int64_t>(generation)));
    const ByteView key = annotated_stamps_.read_bytes();
    if (key.empty()) return;
    const Value stamp = intern_symbol(key);
    mark_if_collecting(stamp);
    initialize_slot(environment, EnvironmentRef::kStampSlot, stamp);
  }

  Value read_node_object(StoredDefinition tag) {
    switch (tag) {
      case StoredDefinition::kSymbol:
        return read_symbol();
      case StoredDefinition::kRecordType: {
        const RecordType& type = RecordType::intern_key(reader_.read_bytes());
        const Value unqualified_type = type.get_unqualified_type();
        return omits_type_qualifiers_ && !unqualified_type.is_false() ? unqualified_type
                                                                      : type.get_value();
      }
      case StoredDefinition::kNamedProcedure:
        return get_named_procedure(reader_.read_bytes());
      case StoredDefinition::kCode:
        return read_code().get_value();
      case StoredDefinition::kBoundValue: {
        const ObjectType type = get_element(kStoredBoundTypes, reader_.read_byte());
        const uint8_t flags = reader_.read_byte();
        const Bytes descriptor = make_descriptor(type, flags, reader_.read_bytes());
        return BoundObject::from_reference(
                   get_bound_store().intern_reference(read_global_id(), descriptor))
            .get_value();
      }
      default:
        throw DecodeError("a stored definition has an unknown tag");
    }
  }

  Instruction read_instruction() {
    const Value name = get_element(definitions_, reader_.read_varint());
    const std::string_view text = is_symbol(name) ? get_symbol_name(name) : "";
    const auto* info = std::ranges::find(kOpcodeInfos, text, &OpcodeInfo::name);
    if (info == std::end(kOpcodeInfos)) {
      throw DecodeError(fmt::format("stored code has the unknown opcode {}", text));
    }
    return Instruction{static_cast<Opcode>(info - kOpcodeInfos),
                       static_cast<uint16_t>(read_signed()), static_cast<uint16_t>(read_signed()),
                       static_cast<int32_t>(read_signed())};
  }

  const Code& read_code() {
    CodeDefinition code;
    code.is_stamped = std::exchange(has_stamp_annotation_, false);
    for (uint16_t* count : {&code.required_count, &code.register_count, &code.free_count}) {
      *count = reader_.read_varint();
    }
    code.has_rest = reader_.read_byte() != 0;
    code.is_dispatcher = reader_.read_byte() != 0;
    code.instructions.resize(reader_.read_count());
    for (Instruction& instruction : code.instructions) instruction = read_instruction();
    code.lines.resize(reader_.read_count());
    for (uint32_t& line : code.lines) line = reader_.read_varint();
    for (auto* values : {&code.constants, &code.global_names, &code.free_names}) {
      *values = read_reference_list();
    }
    const std::vector<Value> children = read_reference_list();
    code.name = read_reference();
    code.file = read_reference();
    // Code with neither a file nor these ranges is taken for that of a library procedure.
    if (code.file.is_false()) code.library_calls.push_back({0, ""});
    return create_decoded_code(std::move(code), children);
  }

  void read_graph() {
    const bool is_snapshot = std::exchange(has_snapshot_annotation_, false);
    const SegmentKind kinds[] = {default_kind_,
                                 is_snapshot ? SegmentKind::kSnapshot : SegmentKind::kFrozen,
                                 SegmentKind::kLiteral};
    SegmentKind kind = get_element(kinds, reader_.read_byte());
    const std::optional<uint64_t> dataset_id = std::exchange(annotated_id_, std::nullopt);
    const ByteView encoded_names = std::exchange(annotated_names_, {});
    if (dataset_id || !encoded_names.empty()) kind = SegmentKind::kDataset;
    if (std::exchange(has_content_annotation_, false)) kind = SegmentKind::kCellContent;
    const size_t object_count = reader_.read_count();
    const ByteReader shapes = reader_;
    const auto visit_shapes = [&](Value* words, const auto& visit) {
      ByteReader reader = shapes;
      for (size_t index = 0; index < object_count; ++index) {
        const ObjectShape shape = ObjectShape::read(reader);
        visit(shape, words);
        words += shape.get_word_count();
      }
    };

    size_t word_count = read_word_count(object_count);
    const std::optional<NameTableWriter> names = read_names(encoded_names, shapes, object_count);
    if (names) word_count += names->get_word_count();
    SegmentInstance& segment = SegmentInstance::allocate(word_count, kind);
    segment.is_in_traversal_order = false;
    segment.has_identity = stays_read_only_when_sent(kind) || kind == SegmentKind::kTaskCapture ||
                           kind == SegmentKind::kCellContent;
    // The id is the same at each read.
    if (stays_read_only_when_sent(kind)) segment.id = definitions_.size();
    if (kind == SegmentKind::kDataset && !dataset_name_.empty()) {
      const std::string subject = format_dataset_subject(dataset_name_);
      segment.set_subject(subject);
      segment.assign_dataset_identity(subject);
    }
    if (dataset_id) assign_source_identity(segment, *dataset_id);
    if (names) names->write_table(segment);
    Value* const base = segment.get_incomplete_words().data();
    const size_t first_index = definitions_.size();
    next_index_ = first_index + 1;
    try {
      visit_shapes(base, [this](const ObjectShape& shape, Value* words) {
        definitions_.push_back(Value::from_address(words, shape.get_tag()));
      });
      visit_shapes(base, std::bind_front(&StoredReader::read_contents, this));
    } catch (...) {
      segment.truncate(0);  // The node collector must not read its uninitialized words.
      throw;
    }
    const std::span<const Value> objects = std::span(definitions_).subspan(first_index);
    for (const Value object : objects) check_contents(object.get_address(), base);
    bool has_hash_table = false;
    for (const Value object : objects) {
      if (!has_type(object, ObjectType::kHashTable)) continue;
      HashTableRef(object).index_placed_entries();
      has_hash_table = true;
    }
    if (kind != SegmentKind::kDataset || !segment.has_identity) return;
    // The writer's order is that of a FlatGraph, except that a table's storage follows it directly.
    segment.is_in_traversal_order = !names && !has_hash_table && next_index_ == definitions_.size();
    const SegmentInstance& interned = intern_segment(segment);
    const std::span<Value> results = std::span(definitions_).subspan(first_index);
    for (Value& object : results) object = interned.get_object(segment.get_offset(object));
    // The thunk points to these objects directly. A dataset is resolved when its payload is
    // decoded.
    if (default_kind_ == SegmentKind::kTaskCapture && !try_register_segment(interned))
      resolve_objects(results, {SegmentKind::kDataset});
  }

  /// Returns nothing if `encoded_names` is empty.
  static std::optional<NameTableWriter> read_names(ByteView encoded_names, ByteReader shapes,
                                                   size_t object_count) {
    if (encoded_names.empty()) return std::nullopt;
    NameTableWriter names;
    ByteReader reader(encoded_names);
    for (size_t index = 0, word_index = 0; index < object_count; ++index) {
      const ObjectName name{reader.read_fixed<uint64_t>(), reader.read_varint()};
      if (name.unit_index > UINT32_MAX) throw DecodeError("a stored object name is out of range");
      names.add_object(name, word_index / 2);
      word_index += ObjectShape::read(shapes).get_word_count();
    }
    return names;
  }

  size_t read_word_count(size_t object_count) {
    size_t word_count = 0;
    size_t total_length = 0;
    for (size_t index = 0; index < object_count && total_length <= size_; ++index) {
      const ObjectShape shape = ObjectShape::read(reader_);
      word_count += shape.get_word_count();
      total_length += shape.length;
    }
    if (object_count == 0 || total_length > reader_.get_remaining().size()) {
      throw DecodeError("the size of a stored graph does not fit its file");
    }
    return word_count;
  }

  void read_contents(const ObjectShape& shape, Value* words) {
    if (shape.stored.contents == StoredContents::kPair) return read_references({words, 2});
    if (shape.stored.contents == StoredContents::kHashEntries) {
      return read_hash_table(shape.length, words);
    }
    const Header header = shape.get_header();
    check_header(header, SIZE_MAX);
    const Value object = Heap::initialize_object(words, header);
    Value* const contents = words + 1;
    switch (shape.stored.contents) {
      case StoredContents::kReferences:
        return read_references({contents, shape.length});
      case StoredContents::kCodePoints:
        for (char32_t& character : std::span(reinterpret_cast<char32_t*>(contents), shape.length)) {
          character = static_cast<char32_t>(reader_.read_varint());
        }
        return;
      case StoredContents::kEnvironment:
        std::fill_n(contents, EnvironmentRef::kFirstGlobalSlot, kFalse);
        initialize_slot(object, EnvironmentRef::kCodeSlot, read_reference());
        read_stamp(EnvironmentRef(object));
        return read_references({contents + EnvironmentRef::kFirstGlobalSlot, shape.length});
      case StoredContents::kCondition: {
        const ErrorKind kind = get_element(kStoredErrorKinds, reader_.read_byte());
        initialize_slot(object, ConditionRef::kKind, Value::from_fixnum(int64_t(kind)));
        return read_references(std::span(contents, shape.length).subspan(ConditionRef::kMessage));
      }
      case StoredContents::kGenerator:
        new (contents) math::RandomGenerator(math::RandomGenerator::State{
            reader_.read_varint(), reader_.read_varint(), reader_.read_varint()});
        return;
      default:
        reader_.read_raw((reader_.get_remaining().size() - size_) % kStoredAlignment);
        copy_bytes(reader_.read_raw(shape.length), reinterpret_cast<char*>(contents));
    }
  }

  void read_hash_table(size_t entry_count, Value* words) {
    const KeyEquivalence equivalence = get_element(kStoredEquivalences, reader_.read_byte());
    Value operands[2];
    read_references(operands);
    const auto table =
        HashTableRef::place_table(words, entry_count, equivalence, operands[0], operands[1]);
    for (size_t entry = 0; entry < entry_count; ++entry) {
      read_references(operands);
      table.place_entry(entry, operands[0], operands[1],
                        equivalence == KeyEquivalence::kCustom ? reader_.read_varint() : 0);
    }
  }

  const size_t size_;
  ByteReader reader_;
  const SegmentKind default_kind_;
  const std::string_view dataset_name_;
  bool omits_type_qualifiers_;
  std::vector<Value> definitions_;
  std::optional<uint64_t> annotated_id_;     ///< From a kDatasetAnnotation, for the next graph.
  ByteView annotated_names_;                 ///< Likewise from a kExcerptAnnotation.
  ByteReader annotated_stamps_{ByteView()};  ///< Likewise from a kGenerationAnnotation.
  bool has_snapshot_annotation_ = false;     ///< Likewise.
  bool has_content_annotation_ = false;      ///< Likewise.
  bool has_stamp_annotation_ = false;        ///< From a kStampAnnotation, for the next code.
  size_t next_index_ = 0;                    ///< What StoredReference::kNextObject names.
};

/// Returns the archive in the file `bytes`, if it has one for `wire_version`.
std::optional<ByteView> find_archive(ByteView bytes, uint32_t wire_version) {
  ByteReader reader(bytes);
  if (reader.read_raw(kStoredMagic.size()) != kStoredMagic ||
      reader.read_varint() != kStoredVersion ||
      reader.read_fixed<StoredDefinition>() != StoredDefinition::kSymbol)
    return std::nullopt;
  const ByteView key = reader.read_bytes();
  if (!key.starts_with(kArchiveAnnotation)) return std::nullopt;
  ByteReader fields(key.substr(kArchiveAnnotation.size()));
  if (fields.read_varint() != wire_version) return std::nullopt;
  return fields.get_remaining();
}

}  // namespace

Payload decode_stored_value(ByteView bytes, SegmentKind kind, std::string_view dataset_name,
                            uint32_t wire_version) {
  const MutatorScope scope;
  if (kind == SegmentKind::kTaskCapture) {
    if (const std::optional<ByteView> archive = find_archive(bytes, wire_version))
      return read_archive(*archive, ArchivedBlobs::kReuse);
  }
  if (kind != SegmentKind::kCopyOnWrite)
    return encode_frozen(StoredReader(bytes, kind, dataset_name).read_file());
  static thread_local Heap scratch_heap;
  Payload payload =
      encode_value(scratch_heap, StoredReader(bytes, SegmentKind::kDataset).read_file(),
                   {.moves_large_graphs = false});
  scratch_heap.discard();
  return payload;
}

Value decode_stored_frozen(ByteView bytes) {
  return StoredReader(bytes, SegmentKind::kDataset).read_file();
}

Payload decode_unqualified_dataset(ByteView bytes, std::string_view dataset_name) {
  const MutatorScope scope;
  return encode_frozen(
      StoredReader(bytes, SegmentKind::kDataset, dataset_name, /*omits_type_qualifiers=*/true)
          .read_file());
}

}  // namespace alate
