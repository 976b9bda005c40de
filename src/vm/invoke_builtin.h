#pragma once

#include <concepts>
#include <optional>
#include <span>
#include <string>
#include <type_traits>
#include <utility>

#include "value/utf8.h"
#include "vm/call_context.h"

// `invoke_builtin<function>` is the BuiltinEntry for a plain C++ function. The arity and the type
// checks follow from its parameters, which are, in this order:
//
//   optionally  CallContext& or Heap&
//   required    Value, bool (anything but #f is true), int64_t (a fixnum), size_t (a non-negative
//               fixnum), double (a fixnum or a float), char32_t, std::string (a string, as UTF-8),
//               a view such as VectorRef, or a reference to a NodeObject class such as Symbol&
//   optional    std::optional<T> of any of those but a reference
//   rest        RestArguments
//
// Any class with `matches`, `kTypeName` and a constructor from Value is a view. The result is void,
// Value, a view, bool, an integer that fits a fixnum, double, char32_t or std::string.

namespace alate {

using RestArguments = std::span<const Value>;

/// Checks and converts one argument. Throws a type error.
template <typename T>
T convert_argument(Value value) {
  using Plain = std::remove_cvref_t<T>;
  if constexpr (std::same_as<T, Value>) {
    return value;
  } else if constexpr (std::same_as<T, bool>) {
    return !value.is_false();
  } else if constexpr (std::same_as<T, int64_t>) {
    if (!value.is_fixnum()) throw_type_error("an exact integer of at most 62 bits", value);
    return value.get_fixnum();
  } else if constexpr (std::same_as<T, size_t>) {
    if (!value.is_fixnum() || value.get_fixnum() < 0) {
      throw_type_error("a non-negative exact integer", value);
    }
    return value.get_fixnum();
  } else if constexpr (std::same_as<T, double>) {
    if (is_float(value)) return get_float(value);
    if (!value.is_fixnum()) throw_type_error("a real number", value);
    return static_cast<double>(value.get_fixnum());
  } else if constexpr (std::same_as<T, char32_t>) {
    if (!value.is_character()) throw_type_error("a character", value);
    return value.get_character();
  } else if constexpr (std::same_as<T, std::string>) {
    return encode_utf8(convert_argument<StringRef>(value));
  } else {
    if (!Plain::matches(value)) throw_type_error(Plain::kTypeName, value);
    if constexpr (std::is_reference_v<T>) {
      return static_cast<T>(NodeObject::from_value(value));
    } else {
      return T(value);
    }
  }
}

template <typename T>
Value convert_result(Heap& heap, const T& result) {
  if constexpr (std::same_as<T, bool>) {
    return Value::from_boolean(result);
  } else if constexpr (std::same_as<T, char32_t>) {
    return Value::from_character(result);
  } else if constexpr (std::integral<T>) {
    return Value::from_fixnum(static_cast<int64_t>(result));
  } else if constexpr (std::same_as<T, double>) {
    return heap.make_float(result);
  } else if constexpr (std::same_as<T, std::string>) {
    return heap.make_string(result);
  } else {
    return result;
  }
}

namespace builtin_detail {

template <typename T>
struct Parameter {
  static constexpr uint64_t kMinCount = 1;
  static constexpr uint64_t kMaxCount = 1;
  static T get(const Value* arguments, size_t /*count*/, size_t index) {
    return convert_argument<T>(arguments[index]);
  }
};

template <typename T>
struct Parameter<std::optional<T>> {
  static constexpr uint64_t kMinCount = 0;
  static constexpr uint64_t kMaxCount = 1;
  static std::optional<T> get(const Value* arguments, size_t count, size_t index) {
    if (index >= count) return std::nullopt;
    return convert_argument<T>(arguments[index]);
  }
};

template <>
struct Parameter<RestArguments> {
  static constexpr uint64_t kMinCount = 0;
  static constexpr uint64_t kMaxCount = BuiltinEntry::kUnlimited;
  static RestArguments get(const Value* arguments, size_t count, size_t index) {
    return {arguments + std::min(index, count), arguments + count};
  }
};

template <>
struct Parameter<const std::string&> : Parameter<std::string> {};
template <typename T>
struct Parameter<const std::optional<T>&> : Parameter<std::optional<T>> {};

/// `Context` is the type of the leading parameter, or void.
template <auto kFunction, typename Context, typename Result, typename... Parameters>
struct Adapter {
  template <size_t... kIndexes>
  static Result apply(CallContext& call, [[maybe_unused]] const Value* arguments,
                      [[maybe_unused]] size_t count, std::index_sequence<kIndexes...>) {
    if constexpr (std::same_as<Context, CallContext>) {
      return kFunction(call, Parameter<Parameters>::get(arguments, count, kIndexes)...);
    } else if constexpr (std::same_as<Context, Heap>) {
      return kFunction(call.get_heap(), Parameter<Parameters>::get(arguments, count, kIndexes)...);
    } else {
      return kFunction(Parameter<Parameters>::get(arguments, count, kIndexes)...);
    }
  }

  static Value invoke(CallContext& call, const Value* arguments, size_t count) noexcept {
    constexpr std::index_sequence_for<Parameters...> kIndexes;
    if ((call.is_speculating || call.requires_purity) && !traits.is_computation &&
        call.check_restrictions(traits) == kSignal) [[unlikely]]
      return kSignal;
    if (call.get_heap().registers.tape != nullptr && traits.derivative_rule != nullptr) [[unlikely]]
      return traits.derivative_rule(call, arguments, count, invoke);
    try {
      if constexpr (std::is_void_v<Result>) {
        apply(call, arguments, count, kIndexes);
        return kUnspecified;
      } else {
        return convert_result(call.get_heap(), apply(call, arguments, count, kIndexes));
      }
    } catch (...) {
      return call.handle_current_exception();
    }
  }

  static inline constinit BuiltinTraits traits;
  static constexpr BuiltinEntry kEntry = {
      invoke, (Parameter<Parameters>::kMinCount + ... + 0),
      std::min<uint64_t>((Parameter<Parameters>::kMaxCount + ... + 0), BuiltinEntry::kUnlimited),
      std::same_as<Context, CallContext>, &traits};
};

template <auto kFunction, typename Result, typename... Parameters>
constexpr BuiltinEntry make_entry(Result (*)(Parameters...)) {
  return Adapter<kFunction, void, Result, Parameters...>::kEntry;
}
template <auto kFunction, typename Result, typename... Parameters>
constexpr BuiltinEntry make_entry(Result (*)(CallContext&, Parameters...)) {
  return Adapter<kFunction, CallContext, Result, Parameters...>::kEntry;
}
template <auto kFunction, typename Result, typename... Parameters>
constexpr BuiltinEntry make_entry(Result (*)(Heap&, Parameters...)) {
  return Adapter<kFunction, Heap, Result, Parameters...>::kEntry;
}

}  // namespace builtin_detail

template <auto kFunction>
inline constexpr BuiltinEntry invoke_builtin = builtin_detail::make_entry<kFunction>(kFunction);

}  // namespace alate
