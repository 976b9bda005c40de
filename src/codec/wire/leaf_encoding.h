#pragma once

#include <algorithm>
#include <array>

#include "base/bytes.h"
#include "codec/wire/object_validation.h"
#include "codec/wire/wire_format.h"
#include "codec/zigzag.h"
#include "value/exported_pids.h"
#include "value/generated_symbol.h"
#include "value/identity.h"
#include "value/object.h"
#include "value/record_type.h"
#include "value/utf8.h"

// The parts of wire_format.h that need no traversal, shared by the general codec and that of
// small_value.h. A Writer has the methods of ByteWriter. The readers throw DecodeError.

namespace alate {

template <typename Writer>
void write_token(Writer& writer, Token token) {
  writer.write_byte(static_cast<uint8_t>(token));
}

/// `value` is no pointer, pid or ref.
template <typename Writer>
void write_immediate(Writer& writer, Value value) {
  if (value.is_fixnum()) {
    const int64_t number = value.get_fixnum();
    if (number >= 0 && number < kSmallFixnumCount) {
      return writer.write_byte(static_cast<uint8_t>(Token::kFirstSmallFixnum) + number);
    }
    write_token(writer, Token::kFixnum);
    writer.write_varint(encode_zigzag(number));
  } else if (value.is_immediate_float()) {
    write_token(writer, Token::kFloat);
    writer.write_fixed(value);
  } else if (value.is_character()) {
    write_token(writer, Token::kCharacter);
    writer.write_varint(value.get_character());
  } else {
    writer.write_byte(value.get_bits() >> 8);
  }
}

constexpr bool is_immediate_token(Token token) {
  return token <= Token::kCharacter || token >= Token::kFirstSmallFixnum;
}

/// `token` satisfies is_immediate_token.
inline Value read_immediate(ByteReader& reader, Token token) {
  const auto token_number = static_cast<int64_t>(token);
  if (token >= Token::kFirstSmallFixnum) {
    return Value::from_fixnum(token_number - static_cast<int64_t>(Token::kFirstSmallFixnum));
  }
  if (token == Token::kFixnum) {
    return Value::from_fixnum(decode_zigzag(reader.read_varint()));
  }
  if (token == Token::kFloat) return Value::from_bits(reader.read_fixed<uint64_t>() | 3);
  if (token == Token::kCharacter) {
    return Value::from_character(check_code_point(reader.read_varint()));
  }
  return Value::from_bits(token_number << 8 | Value::kImmediateTag);
}

template <typename Writer>
void write_pid_or_ref(Writer& writer, Value value) {
  record_pid_export(value);
  const GlobalId id = get_global_id(value);
  write_token(writer, value.is_pid() ? Token::kPid : Token::kRef);
  writer.write_fixed(id.node);
  writer.write_varint(id.serial);
}

inline Value read_pid_or_ref(ByteReader& reader, Token token) {
  const GlobalId id{reader.read_fixed<NodeId>(), reader.read_varint()};
  return token == Token::kPid ? make_pid(id) : make_ref(id);
}

/// As `kIntern(key)`, but without a lock for a key that this thread has read recently.
template <typename Object, Object& (*kIntern)(ByteView)>
Value intern_recent_key(ByteView key) {
  struct Entry {
    const Object* object;
    uint32_t mark;
  };
  static thread_local constinit std::array<Entry, 256> cache{};
  if (key.empty()) return kIntern(key).get_value();
  const uint8_t index = key.front() * 31 + key[key.size() / 2] * 7 + key.back() * 3 + key.size();
  Entry& entry = cache[index];
  const uint32_t mark = NodeObject::get_current_mark();
  if (entry.mark != mark || !are_bytes_equal(entry.object->get_key(), key)) [[unlikely]] {
    entry = {&kIntern(key), mark};
    entry.object->mark();  // The entry is valid for the whole cycle.
  }
  return entry.object->get_value();
}

inline Value read_symbol(ByteReader& reader) {
  return intern_recent_key<Symbol, Symbol::intern>(reader.read_bytes());
}

inline Value read_record_type(ByteReader& reader) {
  return intern_recent_key<RecordType, RecordType::intern_key>(reader.read_bytes());
}

/// Writes kNewObject and its operands.
template <typename Writer>
void write_object_header(Writer& writer, Header header) {
  write_token(writer, Token::kNewObject);
  writer.write_byte(static_cast<uint8_t>(header.get_type()));
  writer.write_varint(2 * header.get_length() + header.has_flag(Header::kNegativeFlag));
}

/// Reads the operands of kNewObject. The result still needs check_header.
inline Header read_object_header(ByteReader& reader) {
  const auto type = static_cast<ObjectType>(reader.read_byte());
  const uint64_t signed_length = reader.read_varint();
  return Header(Header(type, std::min<uint64_t>(signed_length / 2, Header::kMaxLength))
                    .add_flags(signed_length % 2 == 0 ? 0 : Header::kNegativeFlag));
}

/// Writes at most as many bytes as the length of `object`, which has no slots.
template <typename Writer>
void write_raw_contents(Writer& writer, const Value* object) {
  const Value value = Value::from_address(object, Value::kObjectTag);
  if (StringRef::matches(value)) {
    for (const char32_t character : StringRef(value).get_elements()) writer.write_varint(character);
  } else {
    writer.write_raw({reinterpret_cast<const char*>(object + 1), Header(*object).get_length()});
  }
}

/// Fills `object`, whose header has been written.
inline void read_raw_contents(ByteReader& reader, Value* object) {
  const size_t size = Header(*object).get_length();
  if (size % sizeof(Value) != 0) object[1 + size / sizeof(Value)] = Value{};
  if (Header(*object).get_type() != ObjectType::kString) {
    copy_bytes(reader.read_raw(size), reinterpret_cast<char*>(object + 1));
    return;
  }
  const std::span characters(reinterpret_cast<char32_t*>(object + 1), size / sizeof(char32_t));
  if (is_ascii(reader.get_remaining().substr(0, characters.size()))) {
    std::ranges::copy(reader.read_raw(characters.size()), characters.begin());
    return;
  }
  for (char32_t& character : characters) character = check_code_point(reader.read_varint());
}

}  // namespace alate
