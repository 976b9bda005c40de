#include "loops/intrinsics/numeric_vectors.h"

#include "data/numeric_vectors.h"

namespace alate::loops {
namespace {

using enum simd::Opcode;

// An IEEE binary32 has 29 fewer mantissa bits than a double, and its exponent bias is 896 lower.
constexpr int kExtraMantissaBitCount = 29;
constexpr int64_t kBiasDifference = int64_t{896} << 52;
constexpr int64_t kSingleInfinity = 0x7F80'0000;

/// Checks that the binary32 in `bits` is finite.
NodeId widen_float(Graph& graph, NodeId bits) {
  const NodeId magnitude = graph.add_with_constant(kAnd, bits, INT32_MAX);
  graph.add_check(graph.add_with_constant(kLess, magnitude, kSingleInfinity));
  const NodeId sign =
      graph.add_with_constant(kShiftLeft, graph.add_with_constant(kShiftRight, bits, 31), 63);
  const NodeId scaled =
      graph.add_or(sign, graph.add_with_constant(kShiftLeft, magnitude, kExtraMantissaBitCount));
  return graph.add_node(kFloatMultiply, scaled, graph.add_float(0x1p896));
}

/// Rounds to the nearest binary32, with ties to even. Checks that the result is zero or normal.
NodeId narrow_float(Graph& graph, NodeId number) {
  const NodeId magnitude = compute_magnitude(graph, number);
  const NodeId is_zero = graph.add_with_constant(kEqual, magnitude, 0);
  graph.add_check(test_magnitude(graph, number, 0x1p127));
  graph.add_check(graph.add_or(is_zero, graph.add_not(test_magnitude(graph, number, 0x1p-126))));
  const NodeId parity = graph.add_with_constant(
      kAnd, graph.add_with_constant(kShiftRight, magnitude, kExtraMantissaBitCount), 1);
  const NodeId rounded =
      graph.add_with_constant(kAdd, graph.add_node(kAdd, magnitude, parity),
                              (int64_t{1} << (kExtraMantissaBitCount - 1)) - 1 - kBiasDifference);
  const NodeId sign =
      graph.add_with_constant(kShiftLeft, graph.add_with_constant(kShiftRight, number, 63), 31);
  return graph.add_or(sign, graph.add_select(is_zero, Graph::kFalseNode,
                                             graph.add_with_constant(kShiftRight, rounded,
                                                                     kExtraMantissaBitCount)));
}

template <typename Array>
Term get_length(IntrinsicCall& call) {
  return Term::make_fixnum(call.model.get_length(call.state, call.arguments[0], Array::kType));
}

template <typename Array>
Term load_element(IntrinsicCall& call) {
  using Element = typename Array::Element;
  Graph& graph = call.graph;
  const NodeId bits =
      call.model.load_packed_element(call.state, call.arguments[0], Array::kType,
                                     convert_to_fixnum_node(graph, call.arguments[1]));
  if constexpr (std::floating_point<Element>) {
    return Term::make_float(widen_float(graph, bits));
  } else if constexpr (sizeof(Element) == sizeof(int64_t)) {
    graph.add_check(std::is_signed_v<Element>
                        ? graph.add_node(kFitsFixnum, bits)
                        : graph.add_with_constant(kLessUnsigned, bits, int64_t{1} << 62));
    return Term::make_fixnum(bits);
  } else if constexpr (std::is_signed_v<Element>) {
    constexpr int kUnusedBitCount = 64 - CHAR_BIT * sizeof(Element);
    return Term::make_fixnum(graph.add_with_constant(
        kShiftRightArithmetic, graph.add_with_constant(kShiftLeft, bits, kUnusedBitCount),
        kUnusedBitCount));
  } else {
    return Term::make_fixnum(bits);
  }
}

/// Checks that `number` fits an `Element`, and returns a word whose low bits are that element.
template <typename Element>
NodeId encode_element(Graph& graph, const Term& number) {
  if constexpr (std::floating_point<Element>) {
    return narrow_float(graph, convert_to_float_node(graph, number));
  } else {
    const NodeId integer = convert_to_fixnum_node(graph, number);
    if constexpr (sizeof(Element) < sizeof(int64_t)) {
      graph.add_check(graph.add_with_constant(
          kLessUnsigned,
          graph.add_with_constant(kSubtract, integer, std::numeric_limits<Element>::min()),
          int64_t{1} << CHAR_BIT * sizeof(Element)));
    } else if constexpr (std::is_unsigned_v<Element>) {
      graph.add_check(graph.add_not(graph.add_with_constant(kLess, integer, 0)));
    }
    return integer;
  }
}

template <typename Array>
Term store_element(IntrinsicCall& call) {
  return call.model.store_packed_element(call, Array::kType,
                                         encode_element<typename Array::Element>);
}

// clang-format off
#define ALATE_ELEMENT_INTRINSICS(tag, Array) \
  {tag "vector-length", get_length<Array>},  \
  {tag "vector-ref", load_element<Array>},   \
  {tag "vector-set!", store_element<Array>}
// clang-format on

constexpr Intrinsic kNumericVectorIntrinsics[] = {
    {"bytevector-length", get_length<BytevectorRef>},
    {"bytevector-u8-ref", load_element<BytevectorRef>},
    {"bytevector-u8-set!", store_element<BytevectorRef>},
    ALATE_ELEMENT_INTRINSICS("u8", BytevectorRef),
    ALATE_ELEMENT_INTRINSICS("s8", S8VectorRef),
    ALATE_ELEMENT_INTRINSICS("u16", U16VectorRef),
    ALATE_ELEMENT_INTRINSICS("s16", S16VectorRef),
    ALATE_ELEMENT_INTRINSICS("u32", U32VectorRef),
    ALATE_ELEMENT_INTRINSICS("s32", S32VectorRef),
    ALATE_ELEMENT_INTRINSICS("u64", U64VectorRef),
    ALATE_ELEMENT_INTRINSICS("s64", S64VectorRef),
    ALATE_ELEMENT_INTRINSICS("f32", F32VectorRef),
};

#undef ALATE_ELEMENT_INTRINSICS

}  // namespace

std::span<const Intrinsic> get_numeric_vector_intrinsics() { return kNumericVectorIntrinsics; }

bool accesses_packed_vector(const Builtin& builtin) {
  return std::ranges::count(kNumericVectorIntrinsics, builtin.get_name(), &Intrinsic::name) > 0;
}

}  // namespace alate::loops
