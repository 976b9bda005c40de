#pragma once

#include <bit>

#include "math/lanes.h"

namespace alate::math {

/// Two registers that act as one of twice the width. A kernel is a long dependency chain, and the
/// CPU's scheduler holds too few instructions to overlap two of them unless they are interleaved.
template <typename Part>
struct Bundle {
  // GCC 12 keeps a const variable of a struct in memory, unless the struct has a mutable member.
  mutable Part first;
  mutable Part second;
};

template <typename Type>
constexpr bool kIsBundle = false;
template <typename Part>
inline constexpr bool kIsBundle<Bundle<Part>> = true;
template <typename... Types>
concept HasBundle = (kIsBundle<Types> || ...);

template <typename Part>
ALATE_KERNEL Bundle<Part> make_bundle(Part first, Part second) {
  return {first, second};
}

/// An operand that is no Bundle applies to both parts.
template <size_t kIndex, typename Type>
ALATE_KERNEL auto get_part(const Type& operand) {
  if constexpr (HasBundle<Type>) {
    return kIndex == 0 ? operand.first : operand.second;
  } else {
    return operand;
  }
}

// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are names and operators.
#define ALATE_BUNDLE_FUNCTION(name)                                                     \
  template <typename... Types>                                                          \
  ALATE_KERNEL auto name(const Types&... operands) requires HasBundle<Types...> {       \
    return make_bundle(name(get_part<0>(operands)...), name(get_part<1>(operands)...)); \
  }
#define ALATE_BUNDLE_OPERATOR(symbol)                                                 \
  template <typename Left, typename Right>                                            \
  ALATE_KERNEL auto operator symbol(const Left& a,                                    \
                                    const Right& b) requires HasBundle<Left, Right> { \
    return make_bundle(get_part<0>(a) symbol get_part<0>(b),                          \
                       get_part<1>(a) symbol get_part<1>(b));                         \
  }
// NOLINTEND(bugprone-macro-parentheses)

ALATE_BUNDLE_OPERATOR(+)
ALATE_BUNDLE_OPERATOR(-)
ALATE_BUNDLE_OPERATOR(*)
ALATE_BUNDLE_OPERATOR(/)
ALATE_BUNDLE_OPERATOR(%)
ALATE_BUNDLE_OPERATOR(&)
ALATE_BUNDLE_OPERATOR(|)
ALATE_BUNDLE_OPERATOR(^)
ALATE_BUNDLE_OPERATOR(&&)
ALATE_BUNDLE_OPERATOR(<<)
ALATE_BUNDLE_OPERATOR(>>)
ALATE_BUNDLE_OPERATOR(<)
ALATE_BUNDLE_OPERATOR(<=)
ALATE_BUNDLE_OPERATOR(>)
ALATE_BUNDLE_OPERATOR(>=)
ALATE_BUNDLE_OPERATOR(==)
ALATE_BUNDLE_OPERATOR(!=)
ALATE_BUNDLE_FUNCTION(to_bits)
ALATE_BUNDLE_FUNCTION(from_bits)
ALATE_BUNDLE_FUNCTION(get_magnitude)
ALATE_BUNDLE_FUNCTION(copy_sign)
ALATE_BUNDLE_FUNCTION(compute_square_root)
ALATE_BUNDLE_FUNCTION(add_exact_product)
ALATE_BUNDLE_FUNCTION(extract_exponent)
ALATE_BUNDLE_FUNCTION(select_lanes)
ALATE_BUNDLE_FUNCTION(multiply_low_halves)
ALATE_BUNDLE_FUNCTION(limit_halves)

#undef ALATE_BUNDLE_OPERATOR
#undef ALATE_BUNDLE_FUNCTION

template <typename Part>
ALATE_KERNEL Bundle<Part> operator-(const Bundle<Part>& x) {
  return {-x.first, -x.second};
}

template <typename Part>
ALATE_KERNEL unsigned get_lane_mask(const Bundle<Part>& condition) {
  return get_lane_mask(condition.first) | get_lane_mask(condition.second) << kLaneCount;
}

template <typename Part>
ALATE_KERNEL bool are_all_true(const Bundle<Part>& condition) {
  return (get_lane_mask(condition.first) & get_lane_mask(condition.second)) ==
         (1U << kLaneCount) - 1;
}

/// For this and store_lanes, `count` must cover all lanes.
template <HasBundle Lanes, typename Element>
ALATE_KERNEL Lanes load_lanes(const Element* source, size_t /*count*/ = kLaneCountOf<Lanes>) {
  using Part = decltype(Lanes::first);
  return {load_lanes<Part>(source), load_lanes<Part>(source + kLaneCountOf<Part>)};
}

template <HasBundle Lanes, typename Element>
ALATE_KERNEL void store_lanes(Element* destination, Lanes lanes,
                              size_t /*count*/ = kLaneCountOf<Lanes>) {
  store_lanes(destination, lanes.first);
  store_lanes(destination + kLaneCountOf<Lanes> / 2, lanes.second);
}

}  // namespace alate::math
