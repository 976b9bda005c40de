#pragma once

#include <map>

#include "loops/nest/flow_graph.h"
#include "loops/nest/store_forwarding.h"

namespace alate::loops {

/// The objects of a nest. A store takes effect at once, and a virtual object is allocated at the
/// point where it escapes. A built-in procedure that would need private memory is called instead.
class HeapModel final : public ObjectModel {
 public:
  /// The virtual object that holds the IterationFields and the memory versions.
  static constexpr int kIterationObject = 0;

  explicit HeapModel(FlowGraph& graph) : ObjectModel(graph), graph_(graph) {}

  State make_initial_state();

  Term call_intrinsic(const Intrinsic& intrinsic, IntrinsicCall& call) override;
  bool supports_choices() const override { return false; }
  Term call_builtin(IntrinsicCall& call) override;
  Term call_procedure(const Profile::Site& site, State& state,
                      std::span<const Term> operands) override;
  NodeId add_reading_call(const simd::Instruction& call) override {
    return has_opaque_stores ? graph_.add_pinned_node(call) : graph_.add_node(call);
  }
  void add_rare_branch(State& state, NodeId condition,
                       const std::function<void()>& add_body) override;
  NodeId test_certain_iteration() override { return Graph::kTrueNode; }
  Term allocate_object(State& state, const void* origin, ObjectType type,
                       State::Fields fields) override {
    return make_object(state, {.type = type, .origin = origin}, std::move(fields));
  }
  Term load_field(const State& state, const Term& object, ObjectType type, NodeId index,
                  TypeSet types) override;
  void store_field(State& state, const Term& object, ObjectType type, NodeId index,
                   Term content) override;
  NodeId load_packed_element(const State& state, const Term& vector, ObjectType type,
                             NodeId index) override;
  Term store_packed_element(IntrinsicCall& call, ObjectType type,
                            NodeId (*encode)(Graph&, const Term&)) override;
  NodeId draw_word(State& state, const Term& generator) override;
  NodeId allocate_private_words(NodeId /*count*/) override {
    throw Unsupported{"needs private memory"};
  }
  /// Unrolls the loop for `expected_length`, if the current site has a short, fixed length.
  void add_element_loop(NodeId length, uint32_t expected_length, std::span<NodeId> accumulators,
                        const std::function<void(NodeId)>& add_pass) override;

  /// If `term` is virtual, allocates it and replaces it throughout `state`. Returns the new term.
  Term materialize_term(State& state, Term term);

  /// The third operand for a load of word `index` of an object of `type`; see FlowGraph.
  static NodeId get_version(const State& state, ObjectType type, std::optional<int64_t> index);
  /// Records that `effect` may have changed such a word.
  void record_effect(State& state, ObjectType type, std::optional<int64_t> index, NodeId effect);

  /// So that they occupy no register after their loop.
  static void clear_forwarding_slots(State& state);

  /// Exits if the nursery is over `size` bytes past its soft limit.
  void check_allocation(int64_t size, ExitKind kind);
  /// Exits if the fuel is below -`fuel`.
  void check_fuel(int64_t fuel, ExitKind kind);
  void count_call() {
    ++allocation_count;
    ++call_count;
  }

  int allocation_count = 0;  ///< Of the operations that may allocate.
  int call_count = 0;        ///< Of those that may also charge fuel.
  bool has_pair_store = false;
  bool has_opaque_stores = false;  ///< See Profile.
  /// The blocks and costs of the calls that the nest makes no faster than the native tier.
  std::vector<std::pair<PredicateId, double>> opaque_calls;
  std::vector<FloatAccess> float_accesses;
  ForwardingSlots forwarding_slots;  ///< From the `float_accesses` of an earlier translation.

 private:
  /// Returns `loaded`, by way of the slot of the current site if it has one.
  Term forward_float(const State& state, const Address& address, const Term& loaded);
  void record_stored_float(State& state, const Address& address, NodeId number);
  /// Bumps the top of the nursery, and stores any header and padding. Returns the address.
  NodeId allocate_words(ObjectType type, size_t field_count);
  void initialize_word(NodeId address, size_t index, NodeId word);
  /// Returns nothing unless `call` makes a short vector or f64vector of a fixed length.
  std::optional<Term> try_allocate_array(std::string_view name, IntrinsicCall& call);
  /// The tagged word of `term`.
  NodeId make_value(State& state, const Term& term);
  NodeId make_float(NodeId number);
  NodeId load_heap_register(size_t offset);
  NodeId add_draw(State& state, const Term& generator, simd::Callback draw, NodeId bound = kNoNode);
  std::vector<Term> materialize_terms(State& state, std::span<const Term> terms);
  Term invoke_directly(IntrinsicCall& call);

  FlowGraph& graph_;
  std::map<NodeId, Access> stores_;  ///< By effect.
};

}  // namespace alate::loops
