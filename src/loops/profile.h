#pragma once

#include <array>
#include <deque>
#include <string>
#include <vector>

#include "bytecode/code.h"

namespace alate {
class CallContext;
}

namespace alate::loops {

/// The types that the profile distinguishes, as bits. The empty set means "not observed".
using TypeSet = uint8_t;
inline constexpr TypeSet kFixnumType = 1;
inline constexpr TypeSet kImmediateFloatType = 2;
inline constexpr TypeSet kBoxedFloatType = 4;
inline constexpr TypeSet kRatioType = 8;
inline constexpr TypeSet kOtherType = 16;
/// Marks the content of a store that the commit must record on a tape. The profile itself counts a
/// differentiated float as a boxed one.
inline constexpr TypeSet kDifferentiatedType = 32;
inline constexpr TypeSet kFloatTypes = kImmediateFloatType | kBoxedFloatType;

TypeSet classify_type(Value value);

/// A nest has straight-line code for some built-in procedures on vectors of up to this length.
inline constexpr size_t kMaxUnrolledLength = 16;

/// What some iterations of a loop did, separately for each chain of calls. It only guides
/// speculation: compiled code checks everything that it takes from here.
struct Profile {
  struct Callee {
    const Code* code;  ///< Null for a parameter.
    /// For a `case-lambda`: its clauses, up to the one that was called.
    std::vector<const Code*> clauses;
    int scope_index;  ///< -1 for a built-in procedure or a parameter.
  };

  /// What an iteration does with the array that a site stores into; see scratch_detector.h.
  enum class ArrayUse : uint8_t { kUnknown, kScratch, kCarried };

  struct Site {
    uint64_t count = 0;
    /// Of the result, or of the content for kVectorSet.
    TypeSet types = 0;
    bool reads_cell = false;         ///< Such as a kLoadGlobal of an assigned variable.
    bool reads_shared_cell = false;  ///< Then it never reads an unshared one.
    bool is_self_call = false;       ///< A kTailCall of the running closure, which is a back edge.
    bool is_recursive_call = false;  ///< See Scope::folds_recursion.
    /// A call that only the Evaluator has completed, or for which an intrinsic does not suffice.
    bool is_opaque = false;
    bool has_effects = false;  ///< It changes an object that existed before the iteration.
    /// It changes an object that the iteration has made before it.
    bool changes_new_objects = false;
    bool returns_new_object = false;
    bool spreads_values = false;      ///< The first argument is a kMultipleValues object.
    bool has_list_key = false;        ///< Of a hash table.
    bool has_varying_length = false;  ///< Of the sequences that it allocates or reads.
    bool reads_non_floats = false;    ///< From a vector, for kReadsSequences.
    /// A search of an association list has not always found its key at `last_length`.
    bool has_varying_position = false;
    uint64_t searched_entry_count = 0;  ///< Of all of those searches.
    uint64_t first_argument_count = 0;  ///< How often a built-in procedure has returned that.
    uint64_t false_count = 0;           ///< How often it has returned #f.
    uint64_t work = 0;                  ///< The instructions and the fuel of all of its calls.
    uint64_t first_iteration = 0;       ///< Profile::iteration_count when it was first executed.
    ArrayUse array_use = ArrayUse::kUnknown;
    /// A bit for each of the first arguments that has been a differentiated vector.
    uint8_t differentiated_vectors = 0;
    bool pins_checks = false;  ///< A check of it has failed after it was hoisted out of a loop.
    /// At a loop head: bit n is set if the loop has ended after n passes. Bit 0 stands for more.
    uint32_t pass_counts = 0;
    uint32_t current_pass_count = 0;
    /// A bound on the lengths of the sequences that it has allocated, or on the passes of a loop.
    uint32_t max_length = 0;
    /// The latest such length, count of applied arguments, or position in an association list.
    uint32_t last_length = 0;
    /// Of the arguments of kTailApply, or of all list elements for kReadsSequences.
    std::vector<TypeSet> argument_types;
    std::array<ObjectType, 2> sequence_types{};  ///< For kReadsSequences.
    std::vector<Callee> callees;
  };

  struct Scope {
    const Code* code;
    std::vector<Site> sites;  ///< One per instruction.
    /// It also stands for any Code for which has_same_structure holds.
    bool has_variable_literals = false;
    /// It stands for all depths of a recursion, in which one kCall calls the running closure at
    /// most once per frame. The passes of instruction 0 count the depth.
    bool folds_recursion = false;
    bool is_redefined_formula = false;  ///< See compiled_formula.h.
  };

  struct Position {
    int scope_index;
    int instruction_index;
  };

  Site& get_site(Position position) {
    return scopes[position.scope_index].sites[position.instruction_index];
  }
  const Site& get_site(Position position) const {
    return scopes[position.scope_index].sites[position.instruction_index];
  }
  bool is_formula_call(const Site& site) const {
    return calls_formulas && !site.is_opaque && site.callees.size() == 1 &&
           site.callees[0].scope_index >= 0 &&
           scopes[site.callees[0].scope_index].is_redefined_formula;
  }
  /// A copy in which each float that is loaded may be a boxed one.
  Profile admit_boxed_floats() const;
  /// For the node collector.
  void mark_code() const;
  size_t get_memory_size() const;

  std::deque<Scope> scopes;  ///< The first is that of the loop's own frame.
  std::vector<TypeSet> register_types;
  uint64_t iteration_count = 0;
  bool is_differentiated = false;  ///< Recorded inside `gradient`.
  bool reads_shared_cell = false;
  bool has_opaque_stores = false;     ///< By a built-in procedure that has no intrinsic.
  bool is_inherited = false;          ///< Partly recorded before a redefinition.
  bool assumes_boxed_floats = false;  ///< Its batches are compiled from admit_boxed_floats.
  bool calls_formulas = false;        ///< It stands for every definition of its redefined formulas.
};

/// A call whose scope now stands for a new definition of its callee.
struct Redefinition {
  const Code* old_code;
  int scope_index;
  double call_count = 0;  ///< Of the new definition.
};

struct ProfileOptions {
  /// If false, a different callee at a known call is an obstacle.
  bool allows_new_callees = true;
  /// A new definition of a known callee replaces it, and is no obstacle. See redefinition.h.
  bool accepts_redefinitions = false;
  /// At the instruction limit, the inner loops that have a single exit take it, so that the rest
  /// of the iteration is profiled. The cost is then at most twice the limit.
  bool may_abbreviate = false;
  /// A longer sequence or inner loop is no growth. Lengths only size private memory.
  bool ignores_lengths = false;
};

inline constexpr int64_t kMaxProfiledInstructionCount = 4'000'000;

struct ProfileResult {
  /// Why the iteration cannot be compiled. Empty if it reached the next one, or left the loop.
  std::string obstacle;
  bool is_complete = false;       ///< It reached the next iteration.
  bool is_truncated = false;      ///< The obstacle is its length.
  bool has_grown = false;         ///< It had a path, a type or a callee that the profile lacked.
  bool is_abbreviated = false;    ///< It has left an inner loop early.
  bool has_redefinition = false;  ///< Of the structure of a callee.
  bool has_new_literals = false;  ///< In a callee of the same structure.
  int64_t instruction_count = 0;
};

/// Executes at most about `instruction_count` instructions of the iteration that starts at
/// instruction `head` of `frame`, adds them to `profile`, and undoes their stores.
ProfileResult profile_iteration(CallContext& call, const Value* frame, int head,
                                int64_t instruction_count, Profile& profile,
                                ProfileOptions options = {});

/// As profile_iteration, for the rest of an iteration.
/// `frame` and its callees on the stack stand at `positions`.
ProfileResult profile_remainder(CallContext& call, const Value* frame, int head,
                                std::span<const Profile::Position> positions,
                                int64_t instruction_count, Profile& profile,
                                ProfileOptions options = {});

}  // namespace alate::loops
