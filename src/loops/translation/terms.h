#pragma once

#include "loops/profile.h"
#include "loops/translation/graph.h"

namespace alate::loops {

enum class Representation : uint8_t {
  kTagged,   ///< The bits of a Value.
  kFixnum,   ///< An untagged integer.
  kFloat,    ///< A double.
  kBoolean,  ///< A mask.
  /// A number whose exactness may differ by lane: a double, the mask of exactness, and a double
  /// denominator. An exact number is an unreduced fraction of integers below kExactBound, with a
  /// positive denominator and no negative zero. An inexact one has the denominator 1.
  kNumber,
  kVirtual,  ///< An object that the iteration creates, and that is allocated only if it escapes.
  /// A Value that exists only when the batch is committed: a loop variable, or with a negative
  /// index an element that the batch adds to (accumulations.h).
  kOpaque,
};

inline constexpr uint64_t kFloatTag = 3;
inline constexpr int64_t kExactBound = int64_t{1} << 51;

/// A Scheme value during translation.
struct Term {
  static Term make_tagged(NodeId node, TypeSet types) {
    return {Representation::kTagged, types, {node, kNoNode, kNoNode}};
  }
  static Term make_fixnum(NodeId node) {
    return {Representation::kFixnum, kFixnumType, {node, kNoNode, kNoNode}};
  }
  static Term make_float(NodeId node) {
    return {Representation::kFloat, kImmediateFloatType, {node, kNoNode, kNoNode}};
  }
  static Term make_boolean(NodeId node) {
    return {Representation::kBoolean, kOtherType, {node, kNoNode, kNoNode}};
  }

  NodeId get_node() const { return nodes[0]; }
  NodeId get_exactness() const { return nodes[1]; }
  NodeId get_denominator() const { return nodes[2]; }
  bool is_tagged() const { return representation == Representation::kTagged; }
  bool is_fixnum() const { return representation == Representation::kFixnum; }
  bool is_float() const { return representation == Representation::kFloat; }
  bool is_virtual() const { return representation == Representation::kVirtual; }
  bool is_untagged_number() const {
    return is_fixnum() || is_float() || representation == Representation::kNumber;
  }
  bool has_nodes() const { return representation < Representation::kVirtual; }

  bool operator==(const Term& other) const {
    return representation == other.representation && nodes == other.nodes && index == other.index;
  }

  Representation representation = Representation::kFixnum;
  TypeSet types = kFixnumType;  ///< For kTagged, only what the profile saw.
  std::array<NodeId, 3> nodes = {Graph::kFalseNode, kNoNode, kNoNode};
  int index = 0;  ///< Of the virtual object or of the loop-carried variable.
};

/// `value` must be a shared pointer or no pointer.
Term make_constant_term(Graph& graph, Value value);
Term make_number_term(Graph& graph, NodeId numerator, NodeId exactness, NodeId denominator);

// Each conversion adds the checks that it needs, and throws Unsupported if they cannot pass.

/// Blames those of `terms` that are virtual objects.
[[noreturn]] void throw_for_objects(std::string reason, std::initializer_list<Term> terms);
/// Throws for Representation::kOpaque.
void require_inspectable(const Term& term);
/// The representation that untag_number gives for `types`.
Representation select_representation(TypeSet types);
/// Returns a kFixnum, kFloat or kNumber. `default_types` applies if the profile saw no number.
Term untag_number(Graph& graph, const Term& term, TypeSet default_types = kImmediateFloatType);
Term convert_to_number_term(Graph& graph, const Term& term);
NodeId convert_to_fixnum_node(Graph& graph, const Term& term);
/// As `inexact`.
NodeId convert_to_float_node(Graph& graph, const Term& term);
NodeId convert_to_tagged_node(Graph& graph, const Term& term);

/// A result, and the mask of the lanes in which it is right.
struct PartialResult {
  NodeId node;
  NodeId is_valid;
};
/// The Value of a kFloat or kNumber, where that needs no allocation. Adds no check.
PartialResult tag_number(Graph& graph, const Term& number);

/// Fails the lanes in which the tagged `node` is `value`.
void check_different(Graph& graph, NodeId node, Value value);

// Masks.

NodeId test_truth(Graph& graph, const Term& term);
NodeId test_tag(Graph& graph, NodeId value, uint64_t tag, uint64_t tag_mask = Value::kTagMask);
NodeId test_object_type(Graph& graph, NodeId value, ObjectType type);
/// Whether the magnitude of the double `number` is below `bound`.
NodeId test_magnitude(Graph& graph, NodeId number, double bound);

/// As Value::encode_float, but keeps the payload of a NaN.
NodeId encode_float(Graph& graph, NodeId number);
NodeId compute_magnitude(Graph& graph, NodeId number);
/// The length in the header of `value`, or 0 if it is no object.
NodeId load_length(Graph& graph, NodeId value);
/// The distance in bytes from a pointer with `tag` to the first word after any header.
constexpr int64_t get_first_word_offset(uint64_t tag) {
  return static_cast<int64_t>((tag == Value::kPairTag ? 0 : sizeof(Value)) - tag);
}
/// Word `index` from there where `is_valid`, and otherwise 0. For `version`, see FlowGraph.
simd::Instruction make_load(const Graph& graph, NodeId value, uint64_t tag, NodeId index,
                            NodeId is_valid, NodeId version = kNoNode);
NodeId load_word(Graph& graph, NodeId value, uint64_t tag, NodeId index, NodeId is_valid,
                 NodeId version = kNoNode);

}  // namespace alate::loops
