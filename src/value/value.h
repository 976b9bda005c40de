#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <limits>

namespace alate {

/// The sign and payload of a computed NaN depend on the order of the operands, and so on the tier.
/// A Value has only this one. A register or a numeric vector may hold any.
template <typename Float>
constexpr Float canonicalize_nan(Float number) {
  if (__builtin_isnan(number)) [[unlikely]]
    return std::numeric_limits<Float>::quiet_NaN();
  return number;
}

/// A Scheme value in one tagged 64-bit word. Comparing two Values is `eq?`.
///
///   low bits   meaning
///   ...0       fixnum: a 63-bit integer, shifted left by one
///   ..11       float whose exponent is zero, ordinary (2^-127 to 2^129) or infinite
///   0001       address of a pair: two words with no header
///   0101       address of an object that starts with a Header
///   1001       address of a closure, which also starts with a Header
///   1101       immediate; the rest of the low byte selects the kind
///
/// Objects are 16-byte aligned. Headers and forwarding markers are immediates that no program can
/// obtain, so a block of objects can be scanned from its start.
class Value {
 public:
  static constexpr uint64_t kTagMask = 0xF;
  static constexpr uint64_t kPairTag = 0x1;
  static constexpr uint64_t kObjectTag = 0x5;
  static constexpr uint64_t kClosureTag = 0x9;
  static constexpr uint64_t kImmediateTag = 0xD;

  static constexpr uint8_t kCharacterTag = 0x1D;
  static constexpr uint8_t kPidTag = 0x2D;
  static constexpr uint8_t kRefTag = 0x3D;
  static constexpr uint8_t kHeaderTag = 0xFD;

  static constexpr int64_t kMaxFixnum = (int64_t{1} << 62) - 1;
  static constexpr int64_t kMinFixnum = -(int64_t{1} << 62);

  /// Adding kFloatBias and rotating left by kFloatRotation leaves `11` in the low bits exactly when
  /// the top four exponent bits are 0000, 0111, 1000 or 1111.
  static constexpr uint64_t kFloatBias = uint64_t{7} << 59;
  static constexpr int kFloatRotation = 4;

  /// Uninitialized, like an integer. `Value{}` is the fixnum 0.
  Value() = default;

  static constexpr Value from_bits(uint64_t bits) { return Value(bits); }
  static constexpr Value from_fixnum(int64_t number) {
    return Value(static_cast<uint64_t>(number) << 1);
  }
  static constexpr Value from_boolean(bool truth) { return Value(truth ? 0x10D : 0x00D); }
  static constexpr Value from_character(char32_t code_point) {
    return Value(uint64_t{code_point} << 8 | kCharacterTag);
  }
  static Value from_address(const void* address, uint64_t tag) {
    return Value(reinterpret_cast<uint64_t>(address) + tag);
  }
  /// The result is meaningful only if is_immediate_float(). Heap::make_float handles every double.
  static constexpr Value encode_float(double number) {
    return Value(
        std::rotl(std::bit_cast<uint64_t>(canonicalize_nan(number)) + kFloatBias, kFloatRotation));
  }
  static constexpr bool fits_fixnum(int64_t number) {
    return number >= kMinFixnum && number <= kMaxFixnum;
  }

  constexpr uint64_t get_bits() const { return bits_; }
  constexpr uint64_t get_tag() const { return bits_ & kTagMask; }

  constexpr bool is_fixnum() const { return (bits_ & 1) == 0; }
  constexpr bool is_immediate_float() const { return (bits_ & 3) == 3; }
  constexpr bool is_pair() const { return get_tag() == kPairTag; }
  constexpr bool is_object() const { return get_tag() == kObjectTag; }
  constexpr bool is_closure() const { return get_tag() == kClosureTag; }
  /// True for pairs, objects and closures.
  constexpr bool is_pointer() const { return (0x0222 >> get_tag() & 1) != 0; }
  constexpr bool is_character() const { return static_cast<uint8_t>(bits_) == kCharacterTag; }
  constexpr bool is_pid() const { return static_cast<uint8_t>(bits_) == kPidTag; }
  constexpr bool is_ref() const { return static_cast<uint8_t>(bits_) == kRefTag; }
  constexpr bool is_header() const { return static_cast<uint8_t>(bits_) == kHeaderTag; }
  constexpr bool is_boolean() const { return (bits_ & ~uint64_t{0x100}) == 0x00D; }
  constexpr bool is_false() const { return bits_ == 0x00D; }
  constexpr bool is_null() const { return bits_ == 0x20D; }

  constexpr int64_t get_fixnum() const { return static_cast<int64_t>(bits_) >> 1; }
  constexpr char32_t get_character() const { return static_cast<char32_t>(bits_ >> 8); }
  constexpr double get_immediate_float() const {
    return std::bit_cast<double>(std::rotr(bits_, kFloatRotation) - kFloatBias);
  }
  /// The first word of a pair, object or closure.
  Value* get_address() const { return reinterpret_cast<Value*>(bits_ & ~kTagMask); }

  friend constexpr bool operator==(Value, Value) = default;
  friend constexpr size_t hash_value(Value value) { return value.bits_; }

 private:
  constexpr explicit Value(uint64_t bits) : bits_(bits) {}

  uint64_t bits_;
};

inline constexpr Value kFalse = Value::from_boolean(false);
inline constexpr Value kTrue = Value::from_boolean(true);
inline constexpr Value kNull = Value::from_bits(0x20D);
inline constexpr Value kUnspecified = Value::from_bits(0x30D);
inline constexpr Value kEof = Value::from_bits(0x40D);

// Programs never see the following values.

/// The content of a variable that has no definition yet.
inline constexpr Value kUnbound = Value::from_bits(0x50D);
/// Marks an unused or deleted slot in an internal structure.
inline constexpr Value kAbsent = Value::from_bits(0x60D);
/// Returned by a built-in procedure that has recorded a request in its CallContext.
inline constexpr Value kSignal = Value::from_bits(0x70D);
/// Replaces the first word of a moved pair or object. The second word is then its new Value.
inline constexpr Value kForwarded = Value::from_bits(0xED);

inline bool are_fixnums(Value left, Value right) {
  return ((left.get_bits() | right.get_bits()) & 1) == 0;
}

}  // namespace alate
