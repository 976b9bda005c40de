#include "codec/wire/small_value.h"

#include "codec/segments/segment_instance.h"
#include "codec/wire/leaf_encoding.h"
#include "codec/wire/symbol_meter.h"

// Each class is inlined into one function and its arrays are separate variables, so that the
// compiler keeps the cursors in registers.

namespace alate {
namespace {

constexpr size_t kMaxIdentityCount = 16;

/// A small part of a literal is copied like a private object.
[[gnu::noinline]] bool is_literal(Value pointer) {
  const SegmentInstance* segment = SegmentInstance::find_containing(pointer);
  return segment != nullptr && segment->get_kind() == SegmentKind::kLiteral;
}

bool is_plain_type(Header header) {
  return header.get_type() <= ObjectType::kRecord ||
         (!header.has_slots() && !is_differentiated_type(header.get_type()));
}

enum class Purpose : uint8_t { kMessage, kDatum, kKey };

template <Purpose kPurpose>
class SmallEncoder {
 public:
  SmallEncoder(std::span<char> output, Value* objects, Value* identities)
      : writer_(output.data()), output_(output), objects_(objects), identities_(identities) {}

  size_t encode_root(Value root) {
    if (!has_space(1)) return 0;
    writer_.write_byte(0);
    // Before the first object, the only slot is the root.
    std::span<const Value> slots(&root, 1);
    for (size_t index = 0;; ++index) {
      for (const Value slot : slots) {
        if (!try_write_value(slot)) return 0;
      }
      if (index == object_count_) break;
      const Value* object = objects_[index].get_address();
      if (objects_[index].is_pair()) {
        slots = {object, 2};
      } else if (const Header header(*object); header.has_slots()) {
        slots = {object + 1, header.get_length()};
      } else {
        if (!has_space(header.get_length())) return 0;
        write_raw_contents(writer_, object);
        slots = {};
      }
    }
    if (object_count_ != 0) {
      write_token(writer_, Token::kBackReference);
      writer_.write_byte(0);
    }
    output_[0] = static_cast<char>(word_count_);
    return writer_.get_cursor() - output_.data();
  }

 private:
  /// A pid with its token, and then the final reference to the root.
  static constexpr size_t kMaxFixedSize = 24;

  bool has_space(size_t size) const {
    return kMaxFixedSize + size <=
           static_cast<size_t>(output_.data() + output_.size() - writer_.get_cursor());
  }

  bool try_write_value(Value value) {
    if (!has_space(0)) return false;
    if (value.is_pointer()) {
      const bool is_shared = is_in_shared_space(value);
      if (!is_shared || !is_node_object(value)) {
        return (!is_shared || kPurpose != Purpose::kMessage || is_literal(value)) &&
               try_introduce_object(value);
      }
    } else if (!value.is_pid() && !value.is_ref()) {
      write_immediate(writer_, value);
      return true;
    }
    return try_write_identity(value);
  }

  bool try_write_identity(Value value) {
    for (size_t index = 0; index < identity_count_; ++index) {
      if (identities_[index] != value) continue;
      write_token(writer_, Token::kRepeat);
      writer_.write_byte(index);
      return true;
    }
    if (identity_count_ == kMaxIdentityCount) return false;
    identities_[identity_count_++] = value;
    if (!value.is_pointer()) {
      write_pid_or_ref(writer_, value);
      return true;
    }
    ByteView key;
    if (is_symbol(value)) {
      const Symbol& symbol = Symbol::from_value(value);
      SymbolMeter::count_symbol(symbol);
      key = symbol.is_generated() ? export_symbol_key(symbol) : symbol.get_key();
      write_token(writer_, Token::kSymbol);
    } else if (RecordType::matches(value)) {
      key = RecordType::from_value(value).get_key();
      write_token(writer_, Token::kRecordType);
    } else {
      return false;
    }
    if (!has_space(key.size())) return false;
    writer_.write_bytes(key);
    return true;
  }

  bool try_introduce_object(Value object) {
    // Objects that were allocated within 1 KiB of each other have different bits.
    const uint64_t address_bit = uint64_t{1} << (object.get_bits() >> 4 & 63);
    for (size_t index = 0; (address_bits_ & address_bit) != 0 && index < object_count_; ++index) {
      if (objects_[index] == object) return false;
    }
    if (kPurpose != Purpose::kKey) address_bits_ |= address_bit;
    if (object.is_pair()) {
      word_count_ += 2;
      write_token(writer_, Token::kNewPair);
    } else {
      const Header header = get_header(object);
      if (!is_plain_type(header) ||
          (kPurpose == Purpose::kDatum && header.get_type() > ObjectType::kF64Vector) ||
          (kPurpose == Purpose::kKey && header.get_type() > ObjectType::kBytevector))
        return false;
      word_count_ += header.get_word_count();
      write_object_header(writer_, header);
    }
    if (word_count_ > kMaxSmallWordCount) return false;
    objects_[object_count_++] = object;
    return true;
  }

  UncheckedWriter writer_;
  const std::span<char> output_;
  Value* const objects_;
  Value* const identities_;
  size_t object_count_ = 0;
  size_t identity_count_ = 0;
  size_t word_count_ = 0;
  uint64_t address_bits_ = 0;
};

class SmallDecoder {
 public:
  SmallDecoder(ByteView bytes, std::span<Value> words, const Value* base, Value* identities)
      : reader_(bytes), words_(words), base_(base), identities_(identities) {}

  Value decode_root() {
    reader_.read_byte();
    Value root = kSignal;
    // Before the first object, the only slot is the root.
    std::span<Value> slots(&root, 1);
    const Value* unchecked_object = nullptr;
    for (size_t index = 0;;) {
      for (Value& slot : slots) {
        if ((slot = read_value()) == kSignal) return kSignal;
      }
      if (unchecked_object != nullptr) {
        check_contents(std::exchange(unchecked_object, nullptr),
                       base_ == nullptr ? words_.data() : nullptr);
      }
      if (index == introduced_word_count_) break;
      Value* object = &words_[index];
      if (!object->is_header()) {
        slots = {object, 2};
        index += 2;
        continue;
      }
      const Header header(*object);
      slots = {object + 1, header.has_slots() ? header.get_length() : 0};
      if (!header.has_slots()) read_raw_contents(reader_, object);
      if (header.get_type() == ObjectType::kRecord || header.get_type() == ObjectType::kBignum) {
        unchecked_object = object;
      }
      index += header.get_word_count();
    }
    if (introduced_word_count_ != words_.size()) return kSignal;
    const bool is_first_value_root =
        words_.empty() || (read_token() == Token::kBackReference && reader_.read_byte() == 0);
    return is_first_value_root ? root : kSignal;
  }

 private:
  Token read_token() { return static_cast<Token>(reader_.read_byte()); }

  Value read_value() {
    const Token token = read_token();
    if (is_immediate_token(token)) return read_immediate(reader_, token);
    if (token == Token::kNewPair) return introduce_object(kFalse, 2, Value::kPairTag);
    if (token == Token::kNewObject) {
      const Header header = read_object_header(reader_);
      if (header.get_word() != Header(ObjectType::kVector, header.get_length()).get_word()) {
        check_header(header, SIZE_MAX);
        if (!is_plain_type(header)) return kSignal;
      }
      return introduce_object(header.get_word(), header.get_word_count(), Value::kObjectTag);
    }
    return read_identity(token);
  }

  Value read_identity(Token token) {
    if (token == Token::kRepeat) {
      const uint64_t index = reader_.read_varint();
      return index < identity_count_ ? identities_[index] : kSignal;
    }
    if (identity_count_ == kMaxIdentityCount) return kSignal;
    Value& identity = identities_[identity_count_++];
    if (token == Token::kSymbol) return identity = read_symbol(reader_);
    if (token == Token::kRecordType) return identity = read_record_type(reader_);
    if (token != Token::kPid && token != Token::kRef) return kSignal;
    return identity = read_pid_or_ref(reader_, token);
  }

  Value introduce_object(Value first_word, size_t word_count, uint8_t tag) {
    const size_t index = introduced_word_count_;
    if (word_count > words_.size() - index) return kSignal;
    introduced_word_count_ += word_count;
    words_[index + word_count - 1] = Value{};
    words_[index] = first_word;
    return Value::from_address(base_, index * sizeof(Value) + tag);
  }

  ByteReader reader_;
  const std::span<Value> words_;
  const Value* const base_;
  Value* const identities_;
  size_t identity_count_ = 0;
  size_t introduced_word_count_ = 0;
};

template <Purpose kPurpose>
size_t try_encode(Value value, std::span<char> output) {
  Value objects[kMaxSmallWordCount / 2];
  Value identities[kMaxIdentityCount];
  return SmallEncoder<kPurpose>(output, objects, identities).encode_root(value);
}

}  // namespace

[[gnu::flatten]] size_t try_encode_small_value(Value value, std::span<char> output) {
  return try_encode<Purpose::kMessage>(value, output);
}

[[gnu::flatten]] size_t try_encode_small_datum(Value value, std::span<char> output) {
  return try_encode<Purpose::kDatum>(value, output);
}

[[gnu::flatten]] size_t try_encode_small_key(Value value, std::span<char> output) {
  return try_encode<Purpose::kKey>(value, output);
}

[[gnu::flatten]] Value try_decode_small_value(ByteView bytes, std::span<Value> words,
                                              const Value* base) {
  Value identities[kMaxIdentityCount];
  return SmallDecoder(bytes, words, base, identities).decode_root();
}

}  // namespace alate
