#pragma once

#include <map>
#include <set>

#include "loops/fallback/lane_callbacks.h"
#include "loops/fallback/write_set.h"
#include "loops/translation/terms.h"

namespace alate::loops {

class ObjectModel;
struct Address;
struct State;

/// The general fallback of a batch: operations on real objects, one lane at a time.
///
/// A *lane call* runs a procedure in the Evaluator. An object that cannot be virtual is allocated
/// in the nursery, where the program creates it. Nothing collects during a batch, so the objects
/// above the nursery's top at its start are *owned* by their lanes. A lane stores into those at
/// once, since they are garbage if the batch fails. The loads of such words are *ordered*: they are
/// neither reused nor hoisted.
///
/// Invariants:
/// 1. No real object refers to a virtual one.
/// 2. A call that returns a new object runs once for each execution in each lane.
/// 3. Each of get_ordered_nodes() is in Stage::kBody, where no lane can reach another's objects.
class LaneHeap {
 public:
  struct CallCost {
    double lane;    ///< In nanoseconds, as is the next.
    double scalar;  ///< Beyond the instructions of the profile.
  };

  LaneHeap(Graph& graph, ObjectModel& model) : graph_(graph), model_(model) {}

  /// The cost of a call of `site`, if it is a built-in procedure, and otherwise of its callee.
  static CallCost estimate_call_cost(const Profile::Site& site, bool is_builtin);

  /// Starts an attempt at translating the outer loop.
  void begin_attempt();
  /// Returns whether the attempt has made stores that it did not assume, and so must be repeated.
  bool revise_assumptions();

  Term call_builtin(const Profile::Site& site, State& state, const Builtin& builtin,
                    std::span<const Term> arguments);
  /// `operands` are the procedure and its arguments.
  Term call_procedure(const Profile::Site& site, const State& state,
                      std::span<const Term> operands);
  /// For a nest, which has no postponed stores. `operands` are tagged.
  NodeId add_call_in_nest(std::span<const NodeId> operands);

  Term allocate_object(ObjectType type, std::span<const Term> fields);
  /// Stores at once if the profile says that `address` is owned. Returns whether it has.
  bool try_store(const Profile::Site& site, const Address& address, const Term& content);
  /// Stores at once if the iteration can claim `address`; see claims.h. Returns whether it has.
  bool try_claimed_store(const Address& address, const Term& content);
  /// Must precede each access. Returns whether the lane may have claimed `address` for writing.
  bool claim_address(const Address& address, bool is_write);
  /// Claims the existing generator at `position`, increments that, and returns its old value.
  NodeId advance_generator(const Address& position, NodeId is_valid);
  /// Adds a kCall that reads the hash table in its first operand.
  NodeId add_table_lookup(const simd::Instruction& call);
  NodeId add_ordered_load(const simd::Instruction& load) {
    return ordered_nodes_.emplace_back(graph_.add_pinned_node(load));
  }
  /// Adds the checks for a store that is postponed.
  void check_postponed_store(const Address& address);
  /// Adds a kLoad or kCall that reads objects of `types` through its operands.
  NodeId add_read(const simd::Instruction& instruction, ObjectTypeSet types);

  /// From 0 in each batch. As an operand, it keeps the lanes from sharing one call.
  NodeId get_iteration_number();
  /// Whether `id` may be an object that its lane has allocated.
  bool may_be_owned(NodeId id);
  bool is_used() const { return is_used_; }
  bool has_claims() const { return assumptions_.claimed_types != 0; }
  /// False if each inner loop with a claimed store is better vectorized itself.
  bool are_claims_profitable() const;
  bool is_claimed_store(NodeId id) const { return claimed_stores_.contains(id); }
  /// The types of the objects that change at once, after their initialization.
  ObjectTypeSet get_stored_types() const {
    return assumptions_.stored_types | assumptions_.claimed_types;
  }
  std::span<const NodeId> get_ordered_nodes() const { return ordered_nodes_; }
  /// The nodes that belong in the tail; see table_updates.h.
  std::span<const NodeId> get_table_accesses() const { return table_accesses_; }
  /// Whether the result of `call` depends only on its operands during a batch.
  bool is_cacheable(NodeId call) const { return cacheable_calls_.contains(call); }
  const CallCost* find_call_cost(NodeId call) const;

  bool allows_claims = false;  ///< And stores into existing hash tables.

 private:
  struct Row {
    NodeId number;
    NodeId length;
    NodeId first_index;
  };

  /// What the translation assumes about the loop's stores. Each member only grows, and an attempt
  /// is valid only if none has changed.
  struct Assumptions {
    friend bool operator==(const Assumptions&, const Assumptions&) = default;

    ObjectTypeSet stored_types = 0;
    ObjectTypeSet claimed_types = 0;
    std::vector<NodeId> partitioned_objects;  ///< The invariant vectors that are claimed by rows.
    std::vector<NodeId> updated_tables;       ///< Each is invariant.
    ObjectTypeSet written_types = 0;          ///< See WriteSet, as for the next two.
    ObjectTypeSet varying_types = 0;
    std::vector<NodeId> written_objects;
  };

  NodeId add_table_access(const simd::Instruction& call);
  std::optional<Term> try_table_store(const Profile::Site& site, std::span<const Term> arguments);
  bool is_per_iteration(NodeId id) const;
  std::optional<Row> find_row(NodeId index) const;
  /// Whether the word that `store` writes depends on an earlier pass of its loop.
  bool has_recurrence(NodeId store) const;
  NodeId add_call(simd::Callback callback, NodeId a, NodeId b = Graph::kFalseNode,
                  NodeId c = Graph::kFalseNode);
  NodeId add_allocation(simd::Callback callback, NodeId a, NodeId b);
  NodeId link_words(std::span<const NodeId> words, NodeId next = Graph::kFalseNode);
  NodeId describe_batch();
  NodeId test_owned(NodeId object);
  void store_word(NodeId object, ObjectType type, NodeId index, NodeId word);
  NodeId make_value(const Term& term);
  NodeId copy_numbers(State& state, const Term& sequence);
  NodeId make_call(const Profile::Site& site, const Builtin* builtin, LaneCallOptions options,
                   std::vector<NodeId> operands);

  Graph& graph_;
  ObjectModel& model_;
  bool is_used_ = false;
  bool has_allocations_ = false;
  bool reads_write_set_ = false;
  NodeId iteration_number_ = kNoNode;
  std::vector<NodeId> ordered_nodes_;
  std::vector<NodeId> table_accesses_;
  std::vector<NodeId> allocations_;  ///< In ascending order.
  std::vector<bool> may_be_owned_;   ///< By node, for those before its size.
  std::map<NodeId, CallCost> call_costs_;
  std::set<NodeId> cacheable_calls_;
  std::set<NodeId> claimed_stores_;

  Assumptions assumptions_;
  Assumptions initial_assumptions_;  ///< At the start of the attempt.
};

}  // namespace alate::loops
