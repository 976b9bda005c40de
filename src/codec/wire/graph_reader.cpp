#include "codec/wire/graph_reader.h"

#include <algorithm>

#include "bytecode/named_procedure.h"
#include "codec/segments/content_marks.h"
#include "codec/segments/object_directory.h"
#include "codec/wire/code_blob.h"
#include "codec/wire/leaf_encoding.h"
#include "codec/wire/segment_blob.h"
#include "data/hash_table.h"
#include "objects/bound_object.h"

namespace alate {
namespace {

template <typename Table>
const auto& read_element(ByteReader& reader, const Table& table) {
  const uint64_t index = reader.read_varint();
  if (index >= table.size()) throw DecodeError("an index in a value is out of range");
  return table[index];
}

}  // namespace

inline Value GraphReader::introduce_object(size_t word_count, uint8_t tag) {
  const size_t index = introduced_word_count_;
  if (word_count > words_.size() - index) throw DecodeError("an object exceeds its graph");
  introduced_word_count_ += word_count;
  tags_[index / 2] = tag;
  return Value::from_address(base_, index * sizeof(Value) + tag);
}

inline Value GraphReader::read_value() { return read_reference(read_token()); }

inline Value GraphReader::read_value(ByteReader& input) {
  const auto token = static_cast<Token>(input.read_byte());
  if (is_immediate_token(token)) return read_immediate(input, token);
  if (token == Token::kRepeat) return read_element(input, identities_);
  reader_ = input;
  const Value value = read_reference(token);
  input = reader_;
  return value;
}

inline Value GraphReader::read_reference(Token token) {
  if (token == Token::kNewPair) return introduce_object(2, Value::kPairTag);
  if (token == Token::kNewObject) return read_new_object();
  if (token != Token::kBackReference) return read_external_value(token);
  const uint8_t& tag = read_element(reader_, tags_);
  if (tag == 0) throw DecodeError("a back-reference does not name an object");
  return Value::from_address(base_, (&tag - tags_.data()) * 2 * sizeof(Value) + tag);
}

FlatGraph GraphReader::read_graph() {
  const std::span<const Value> words = read_objects();
  return {read_value(), words};
}

void GraphReader::allocate_words(size_t word_count) {
  Value* own_words = inline_words_;
  tags_ = {inline_tags_, std::min(word_count, kInlineWordCount) / 2};
  if (word_count > kInlineWordCount) {
    static_assert(__STDCPP_DEFAULT_NEW_ALIGNMENT__ >= 16);
    const size_t tag_word_count = word_count / 32 * 2 + 2;
    allocated_words_ = std::make_unique_for_overwrite<Value[]>(tag_word_count +
                                                               (base_ == nullptr ? word_count : 0));
    own_words = allocated_words_.get() + tag_word_count;
    tags_ = {reinterpret_cast<uint8_t*>(allocated_words_.get()), word_count / 2};
    std::ranges::fill(tags_, 0);
  }
  if (base_ == nullptr) words_ = {own_words, word_count};
}

[[gnu::flatten]] std::span<const Value> GraphReader::read_objects() {
  const size_t word_count = reader_.read_count();  // Each word takes at least one byte.
  if (word_count % 2 != 0) throw DecodeError("the word count of a graph is odd");
  allocate_words(word_count);
  for (size_t index = 0; index < word_count;) {
    if (index == introduced_word_count_) read_value();
    if (index == introduced_word_count_) throw DecodeError("a graph ends before its word count");
    if (tags_[index / 2] == Value::kPairTag) {
      if (index + 2 == introduced_word_count_) index = read_list_cells(index);
      words_[index++] = read_value();
      words_[index++] = read_value();
      continue;
    }
    Value* object = &words_[index];
    const Header header(*object);
    if (!header.has_slots()) {
      read_raw_contents(reader_, object);
    } else if (header.get_length() != 0 &&
               reader_.get_remaining().starts_with(static_cast<char>(Token::kTableStorage))) {
      index = read_table_storage(index);
      continue;
    } else {
      ByteReader input = reader_;
      for (Value& slot : std::span(object + 1, header.get_length())) slot = read_value(input);
      reader_ = input;
    }
    index += header.get_word_count();
  }
  for (size_t index = 0; needs_content_check_ && index < word_count;
       index += get_object_word_count(words_[index])) {
    check_contents(&words_[index], base_ == nullptr ? words_.data() : nullptr);
  }
  return {words_.data(), word_count};
}

/// Reads the last introduced pair, at `index`, and its successors, for as long as each has an
/// immediate car and a new pair as its cdr. Returns the index of the first that is left unread.
inline size_t GraphReader::read_list_cells(size_t index) {
  const size_t first_index = index;
  const std::span<Value> words = words_;
  const Value* const base = base_;
  ByteReader unread = reader_;
  for (ByteReader input = unread; index + 2 < words.size(); index += 2, unread = input) {
    const auto token = static_cast<Token>(input.read_byte());
    if (!is_immediate_token(token)) break;
    words[index] = read_immediate(input, token);
    if (static_cast<Token>(input.read_byte()) != Token::kNewPair) break;
    words[index + 1] = Value::from_address(base, (index + 2) * sizeof(Value) + Value::kPairTag);
  }
  if (index == first_index) return index;
  reader_ = unread;
  introduced_word_count_ = index + 2;
  std::fill_n(&tags_[first_index / 2 + 1], (index - first_index) / 2, uint8_t{Value::kPairTag});
  return index;
}

/// Reads Token::kTableStorage for the object at `index`, and returns the index after the buckets.
[[gnu::flatten, gnu::noinline]] size_t GraphReader::read_table_storage(size_t index) {
  const size_t buckets_index = index + get_object_word_count(words_[index]);
  const Value entries = Value::from_address(&words_[index], Value::kObjectTag);
  const Value buckets = Value::from_address(words_.data() + buckets_index, Value::kObjectTag);
  if (!VectorRef::matches(entries) || buckets_index == introduced_word_count_ ||
      tags_[buckets_index / 2] != Value::kObjectTag || !HashTableRef::BucketsRef::matches(buckets))
    throw DecodeError("the storage of a hash table has objects of the wrong types");
  const size_t end_index = buckets_index + get_object_word_count(words_[buckets_index]);
  const size_t initial_size = reader_.get_remaining().size();
  read_token();
  const size_t entry_count = reader_.read_varint();
  if (entry_count > VectorRef(entries).get_length() / HashTableRef::kWordsPerEntry)
    throw DecodeError("the entry count of a hash table exceeds its capacity");
  Value* words = &words_[index + 1];
  ByteReader input = reader_;
  for (size_t entry = 0; entry < entry_count; ++entry, words += HashTableRef::kWordsPerEntry) {
    words[HashTableRef::kKeyWord] = read_value(input);
    words[HashTableRef::kValueWord] = read_value(input);
  }
  reader_ = input;
  std::fill(words, &words_[buckets_index], Value{});
  if (!HashTableRef::try_derive_index(VectorRef(entries), HashTableRef::BucketsRef(buckets),
                                      entry_count))
    throw DecodeError("the index of a hash table cannot be derived from its keys");
  const size_t read_size = initial_size - reader_.get_remaining().size();
  reader_.read_raw(std::max(end_index - index, read_size) - read_size);
  return end_index;
}

Value GraphReader::read_new_object() {
  const Header header = read_object_header(reader_);
  const ObjectType type = header.get_type();
  const size_t index = introduced_word_count_;
  check_header(header, words_.size() - index);
  needs_content_check_ |= type != ObjectType::kString && has_constrained_contents(type);
  words_[index + header.get_word_count() - 1] = Value{};
  words_[index] = header.get_word();
  return introduce_object(header.get_word_count(), get_pointer_tag(header.get_word()));
}

Value GraphReader::read_external_value(Token token) {
  if (is_immediate_token(token)) return read_immediate(reader_, token);
  if (token == Token::kRepeat) return read_element(reader_, identities_);
  return identities_.emplace_back(token == Token::kSymbol ? read_symbol(reader_)
                                                          : read_identity(token));
}

std::vector<Value> GraphReader::read_external_values(SegmentKindSet kinds) {
  std::vector<Value> values(reader_.read_count());
  for (Value& value : values) value = read_external_value(read_token());
  return resolve_external_values(std::move(values), kinds);
}

std::vector<Value> GraphReader::resolve_external_values(std::vector<Value> values,
                                                        SegmentKindSet kinds) {
  if (unresolved_kinds_.intersects(kinds)) resolve_objects(values, kinds);
  return values;
}

void GraphReader::register_segment(const SegmentInstance& segment) {
  if (is_divisible(segment) && !try_register_segment(segment))
    unresolved_kinds_.insert(segment.get_kind());
}

[[gnu::noinline]] Value GraphReader::read_identity(Token token) {
  switch (token) {
    case Token::kPid:
    case Token::kRef:
      return read_pid_or_ref(reader_, token);
    case Token::kRecordType:
      return read_record_type(reader_);
    case Token::kNamedProcedure:
      return get_named_procedure(reader_.read_bytes());
    case Token::kCode:
      return read_code().get_value();
    case Token::kSharedClosure: {
      const Code& code = read_code();
      if (code.needs_environment() || code.get_definition().free_count != 0) {
        throw DecodeError("the code of a shared closure has variables");
      }
      return get_shared_closure(code);
    }
    case Token::kBoundObject:
      return BoundObject::from_reference(read_element(reader_, dependencies_.references))
          .get_value();
    case Token::kSegmentObject:
      return read_segment_object();
    case Token::kBundledObject: {
      const Value vector =
          static_cast<const SegmentInstance&>(read_blob_owner(ObjectType::kSegment))
              .get_first_object();
      if (!VectorRef::matches(vector)) throw DecodeError("a bundle has no vector");
      const Value object = read_element(reader_, VectorRef(vector).get_slots());
      if (const SegmentInstance* member = SegmentInstance::find_containing(object))
        register_segment(*member);
      return object;
    }
    default:
      throw DecodeError("a value starts with an unknown token");
  }
}

// Whatever `dependencies_` pins is marked in any collection cycle, at the latest by its release.
const NodeObject& GraphReader::read_blob_owner(ObjectType type) {
  const NodeObject& owner =
      NodeBlob::from_pointer(read_element(reader_, dependencies_.blobs)).get_owner();
  if (owner.get_type() != type) throw DecodeError("a dependency has the wrong type");
  return owner;
}

const Code& GraphReader::read_code() {
  return static_cast<const Code&>(read_blob_owner(ObjectType::kCode));
}

Value GraphReader::read_segment_object() {
  const uint64_t number = reader_.read_varint();
  if (number > segments_.size()) throw DecodeError("a segment number is out of range");
  if (number == segments_.size()) {
    const auto& primary =
        static_cast<const SegmentInstance&>(read_blob_owner(ObjectType::kSegment));
    const uint8_t kind_byte = reader_.read_byte();
    auto kind = static_cast<SegmentKind>(kind_byte & ~kContentMarkBit);
    if (kind > SegmentKind::kCopyOnWrite) throw DecodeError("a segment has an invalid kind");
    const bool is_mutable = kind == SegmentKind::kCopyOnWrite;
    if (is_mutable) kind = mutable_kind_;
    // Objects that are distinct at the sender stay distinct, even if their segments are equal.
    segments_.push_back(&primary.obtain_instance(kind, [this](const SegmentInstance& candidate) {
      return used_instances_.contains(&candidate);
    }));
    used_instances_.insert(segments_.back());
    if (!is_mutable) register_segment(*segments_.back());
    if (!is_mutable && (kind == SegmentKind::kCellContent || (kind_byte & kContentMarkBit) != 0))
      add_content_marks(*segments_.back());
    if (kind == SegmentKind::kCopyOnWrite) mutable_segments_.push_back(segments_.back());
  }
  const SegmentInstance& segment = *segments_[number];
  const uint64_t unit_index = reader_.read_varint();
  if (!segment.get_primary().get_attached_blob()->is_object_start(unit_index)) {
    throw DecodeError("an offset into a segment does not name an object");
  }
  const Value* object = segment.get_base() + 2 * unit_index;
  return Value::from_address(object, get_pointer_tag(*object));
}

}  // namespace alate
