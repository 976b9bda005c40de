#pragma once

#include <optional>
#include <set>
#include <vector>

#include "loops/translation/terms.h"

namespace alate::loops {

class ObjectModel;
struct Address;
struct State;

/// The words of one entry of a lane's log.
enum LogWord : uint8_t { kLoggedVector, kLoggedIndex, kLoggedOperand, kLogWordCount };
/// The low bits of kLoggedIndex.
enum LogFlag : uint8_t { kIsSubtraction = 1, kIsInteger = 2 };
inline constexpr int kLogFlagBitCount = 2;

/// Inner loops that add to the elements of a vector that iterations share, such as an exposure
/// profile or a histogram. Each lane logs its additions in private memory, and the commit makes
/// them in the order of the program.
///
/// A lane does not know the content of such an element. Its load gives a *pending* term, which is
/// Representation::kOpaque: any use throws, except an addition and a store to the same address.
/// alias_analysis.cpp keeps all other accesses away from the vector.
class Accumulations {
 public:
  Accumulations(Graph& graph, ObjectModel& model) : graph_(graph), model_(model) {}

  static bool is_pending(const Term& term) {
    return term.representation == Representation::kOpaque && term.index < 0;
  }

  /// Allocates the log, at the start of an attempt.
  void begin_attempt();
  /// For a store that is otherwise unsupported. Returns whether the next attempt can log it.
  bool try_add_site(const Address& address);
  size_t get_site_count() const { return sites_.size(); }

  /// Returns a pending term if the current site accumulates. `element` is the content of `address`
  /// before the batch.
  std::optional<Term> try_load(const State& state, const Address& address, const Term& element);
  /// As combine_numbers, if an operand is pending.
  Term combine_terms(Operation operation, Term left, Term right);
  void store_term(State& state, const Address& address, const Term& pending);

  NodeId get_log_offset() const { return log_offset_; }

 private:
  struct Step {
    NodeId operand;
    int flags;
  };
  struct Pending {
    NodeId object;
    NodeId index;
    Term element;
    NodeId log_length;  ///< At the load.
    std::vector<Step> steps;
  };

  Term make_term(Pending pending);

  Graph& graph_;
  ObjectModel& model_;
  std::set<const Profile::Site*> sites_;  ///< Of the loads.
  int64_t log_capacity_ = 0;              ///< In words.
  NodeId log_offset_ = kNoNode;
  std::vector<Pending> pending_terms_;  ///< By the complement of Term::index.
};

}  // namespace alate::loops
