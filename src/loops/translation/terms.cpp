#include "loops/translation/terms.h"

#include "loops/derivatives/imports.h"
#include "value/object.h"

namespace alate::loops {
namespace {

using enum simd::Opcode;

NodeId load_header(Graph& graph, NodeId value) {
  return load_word(graph, value, Value::kObjectTag, graph.add_constant(-1),
                   test_tag(graph, value, Value::kObjectTag));
}

NodeId test_fixnum(Graph& graph, NodeId value) { return test_tag(graph, value, 0, 1); }

NodeId untag_fixnum(Graph& graph, NodeId value) {
  return graph.add_with_constant(kShiftRightArithmetic, value, 1);
}

PartialResult untag_float(Graph& graph, NodeId value, TypeSet types) {
  if (graph.tape_nodes && (types & kBoxedFloatType) != 0)
    return import_boxed_float(graph, value, untag_float(graph, value, kImmediateFloatType));
  if ((types & kBoxedFloatType) != 0) {
    const NodeId number = graph.add_node(kDecodeFloat, value);
    return {number, graph.add_not(graph.add_with_constant(kEqual, number, simd::kNoFloat))};
  }
  const NodeId is_immediate = test_tag(graph, value, kFloatTag, kFloatTag);
  return {graph.add_with_constant(
              kSubtract, graph.add_with_constant(kRotateLeft, value, 64 - Value::kFloatRotation),
              Value::kFloatBias),
          is_immediate};
}

PartialResult tag_float(Graph& graph, NodeId number) {
  const NodeId canonical =
      graph.add_select(graph.add_node(kFloatEqual, number, number), number,
                       graph.add_float(std::numeric_limits<double>::quiet_NaN()));
  const NodeId encoded = encode_float(graph, canonical);
  // The tag is forced, so that no lane holds something that looks like a pointer.
  return {graph.add_with_constant(kOr, encoded, kFloatTag),
          test_tag(graph, encoded, kFloatTag, kFloatTag)};
}

PartialResult convert_fraction_to_integer(Graph& graph, const Term& number) {
  if ((number.types & kRatioType) == 0) {
    return {graph.add_node(kFloatToInteger, number.get_node()), number.get_exactness()};
  }
  const NodeId quotient = graph.add_node(kFloor, convert_to_float_node(graph, number));
  const NodeId product = graph.add_node(kFloatMultiply, quotient, number.get_denominator());
  return {graph.add_node(kFloatToInteger, quotient),
          graph.add_and(number.get_exactness(),
                        graph.add_node(kFloatEqual, product, number.get_node()))};
}

Term untag_mixed_number(Graph& graph, NodeId value, TypeSet types) {
  NodeId parts[] = {value, graph.add_constant(Value::from_fixnum(1).get_bits())};
  NodeId is_exact = Graph::kTrueNode;
  for (int index = 0; index < 2; ++index) {
    NodeId& part = parts[index];
    if ((types & kRatioType) != 0) {
      const NodeId is_ratio = test_object_type(graph, value, ObjectType::kRatio);
      part = graph.add_select(
          is_ratio, load_word(graph, value, Value::kObjectTag, graph.add_constant(index), is_ratio),
          part);
    }
    is_exact = graph.add_and(is_exact, test_fixnum(graph, part));
    part = graph.add_node(kIntegerToFloat, untag_fixnum(graph, part));
    is_exact = graph.add_and(is_exact, test_magnitude(graph, part, kExactBound));
  }
  if ((types & kFloatTypes) == 0) {
    graph.add_check(is_exact);
    return make_number_term(graph, parts[0], Graph::kTrueNode, parts[1]);
  }
  const auto [number, is_float] = untag_float(graph, value, types);
  graph.add_check(graph.add_or(is_exact, is_float));
  return make_number_term(graph, graph.add_select(is_exact, parts[0], number), is_exact, parts[1]);
}

NodeId check_result(Graph& graph, PartialResult result) {
  graph.add_check(result.is_valid);
  return result.node;
}

}  // namespace

Term make_constant_term(Graph& graph, Value value) {
  if (value.is_fixnum()) return Term::make_fixnum(graph.add_constant(value.get_fixnum()));
  if (is_float(value)) return Term::make_float(graph.add_float(get_float(value)));
  if (value.is_boolean()) {
    return Term::make_boolean(value.is_false() ? Graph::kFalseNode : Graph::kTrueNode);
  }
  return Term::make_tagged(graph.add_constant(value.get_bits()), classify_type(value));
}

Term make_number_term(Graph& graph, NodeId numerator, NodeId exactness, NodeId denominator) {
  TypeSet types = kFixnumType | kImmediateFloatType;
  if (denominator != graph.add_float(1)) types |= kRatioType;
  return {Representation::kNumber, types, {numerator, exactness, denominator}};
}

void throw_for_objects(std::string reason, std::initializer_list<Term> terms) {
  Unsupported failure{std::move(reason)};
  for (const Term& term : terms) {
    if (term.is_virtual()) failure.objects.push_back(term.index);
  }
  throw failure;
}

void require_inspectable(const Term& term) {
  if (term.representation == Representation::kOpaque) {
    throw Unsupported{term.index < 0 ? "has an inner loop that stores into existing objects"
                                     : "reads an object that the previous iteration allocated"};
  }
}

Representation select_representation(TypeSet types) {
  if (types == kFixnumType) return Representation::kFixnum;
  return (types & ~kFloatTypes) == 0 ? Representation::kFloat : Representation::kNumber;
}

Term untag_number(Graph& graph, const Term& term, TypeSet default_types) {
  if (term.is_untagged_number()) return term;
  require_inspectable(term);
  if (!term.is_tagged()) throw Unsupported{.reason = "raises an error", .is_error = true};
  const TypeSet types = (term.types & ~kOtherType) != 0 ? term.types & ~kOtherType : default_types;
  switch (select_representation(types)) {
    case Representation::kFixnum:
      graph.add_check(test_fixnum(graph, term.get_node()));
      return Term::make_fixnum(untag_fixnum(graph, term.get_node()));
    case Representation::kFloat:
      // After an early check, scalar code can decode the word in its own register.
      if (types == kImmediateFloatType)
        graph.add_check(test_tag(graph, term.get_node(), kFloatTag, kFloatTag));
      return Term::make_float(check_result(graph, untag_float(graph, term.get_node(), types)));
    default:
      return untag_mixed_number(graph, term.get_node(), types);
  }
}

Term convert_to_number_term(Graph& graph, const Term& term) {
  const Term number = untag_number(graph, term);
  if (number.representation == Representation::kNumber) return number;
  if (number.is_fixnum()) {
    graph.add_check(graph.add_with_constant(
        kLessUnsigned, graph.add_with_constant(kAdd, number.get_node(), kExactBound - 1),
        2 * kExactBound - 1));
  }
  return make_number_term(graph, convert_to_float_node(graph, number),
                          number.is_fixnum() ? Graph::kTrueNode : Graph::kFalseNode,
                          graph.add_float(1));
}

NodeId convert_to_fixnum_node(Graph& graph, const Term& term) {
  const Term number = untag_number(graph, term, kFixnumType);
  if (number.is_fixnum()) return number.get_node();
  if (number.is_float()) throw Unsupported{"applies an integer operation to a float"};
  return check_result(graph, convert_fraction_to_integer(graph, number));
}

NodeId convert_to_float_node(Graph& graph, const Term& term) {
  const Term number = untag_number(graph, term);
  if (number.is_float()) return number.get_node();
  if (number.is_fixnum()) return graph.add_node(kIntegerToFloat, number.get_node());
  return graph.add_node(kFloatDivide, number.get_node(), number.get_denominator());
}

PartialResult tag_number(Graph& graph, const Term& number) {
  const PartialResult inexact = tag_float(graph, number.get_node());
  if (number.is_float()) return inexact;
  const PartialResult exact = convert_fraction_to_integer(graph, number);
  return {graph.add_select(number.get_exactness(),
                           graph.add_with_constant(kShiftLeft, exact.node, 1), inexact.node),
          graph.add_select(number.get_exactness(), exact.is_valid, inexact.is_valid)};
}

NodeId convert_to_tagged_node(Graph& graph, const Term& term) {
  require_inspectable(term);
  switch (term.representation) {
    case Representation::kTagged:
      return term.get_node();
    case Representation::kFixnum:
      return graph.add_with_constant(kShiftLeft, term.get_node(), 1);
    case Representation::kFloat:
    case Representation::kNumber:
      return check_result(graph, tag_number(graph, term));
    case Representation::kBoolean:
      return graph.add_select(term.get_node(), graph.add_constant(kTrue.get_bits()),
                              graph.add_constant(kFalse.get_bits()));
    default:
      throw_for_objects("passes a new object to a procedure that needs it in memory", {term});
  }
}

void check_different(Graph& graph, NodeId node, Value value) {
  graph.add_check(graph.add_not(graph.add_with_constant(kEqual, node, value.get_bits())));
}

NodeId test_truth(Graph& graph, const Term& term) {
  require_inspectable(term);
  if (term.representation == Representation::kBoolean) return term.get_node();
  if (!term.is_tagged()) return Graph::kTrueNode;
  return graph.add_not(graph.add_with_constant(kEqual, term.get_node(), kFalse.get_bits()));
}

NodeId test_tag(Graph& graph, NodeId value, uint64_t tag, uint64_t tag_mask) {
  return graph.add_with_constant(kEqual, graph.add_with_constant(kAnd, value, tag_mask), tag);
}

NodeId test_object_type(Graph& graph, NodeId value, ObjectType type) {
  if (type == ObjectType::kClosure) return test_tag(graph, value, Value::kClosureTag);
  return test_tag(graph, load_header(graph, value), Header(type, 0).get_word().get_bits(), 0xFFFF);
}

NodeId encode_float(Graph& graph, NodeId number) {
  return graph.add_with_constant(
      kRotateLeft, graph.add_with_constant(kAdd, number, Value::kFloatBias), Value::kFloatRotation);
}

NodeId compute_magnitude(Graph& graph, NodeId number) {
  return graph.add_with_constant(kAnd, number, INT64_MAX);
}

NodeId test_magnitude(Graph& graph, NodeId number, double bound) {
  return graph.add_node(kFloatLess, compute_magnitude(graph, number), graph.add_float(bound));
}

NodeId load_length(Graph& graph, NodeId value) {
  return graph.add_with_constant(kShiftRight, load_header(graph, value), Header::kLengthShift);
}

simd::Instruction make_load(const Graph& graph, NodeId value, uint64_t tag, NodeId index,
                            NodeId is_valid, NodeId version) {
  uint64_t offset = get_first_word_offset(tag);
  if (const auto constant = graph.get_constant(index); constant && std::abs(*constant) < 1 << 20) {
    offset += *constant * sizeof(Value);
    index = kNoNode;
  }
  return {kLoad, {value, index, version}, is_valid, static_cast<int64_t>(offset)};
}

NodeId load_word(Graph& graph, NodeId value, uint64_t tag, NodeId index, NodeId is_valid,
                 NodeId version) {
  return graph.add_node(make_load(graph, value, tag, index, is_valid, version));
}

}  // namespace alate::loops
