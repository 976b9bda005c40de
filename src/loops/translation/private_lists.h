#pragma once

#include "loops/translation/merging.h"

namespace alate::loops {

/// A list whose length is unknown until the iteration runs is a view of a buffer in private memory:
/// its fields are the buffer's offset, the length, the offset of the first element, the signed
/// distance to the next, and the offset of the last. `cdr`, `reverse` and `length` therefore take
/// constant time.
///
/// A buffer is only appended to, by the one loop that creates it. Elements that are new objects are
/// copied into it field by field, so they must all have one structure. An element may contain
/// private lists.
class PrivateLists {
 public:
  PrivateLists(Graph& graph, ObjectModel& model) : graph_(graph), model_(model) {}

  struct Growth {
    friend bool operator==(const Growth&, const Growth&) = default;

    ElementStructure structure;
    int64_t element_count;  ///< Per pass.
  };

  /// Describes the elements that `list` conses onto `tail`, or returns nothing if it does not.
  std::optional<Growth> find_growth(const State& state, const Term& list, const Term& tail) const;
  ElementStructure get_structure(const State& state, const Term& element) const;

  /// An empty list with room for `capacity` elements.
  Term make_list(State& state, ElementStructure structure, int64_t capacity);
  /// A copy of the short list `initial`, with room to push `capacity` more elements.
  Term make_growing_list(State& state, const Term& initial, const ElementStructure& structure,
                         int64_t capacity);
  /// The shape of a loop variable that starts as `list` and continues as push_elements returns.
  Shape make_growing_shape(State& state, const Term& list);
  /// Stores the elements that `list` conses onto `tail`, which came from make_list, and returns the
  /// same list as a view.
  Term push_elements(State& state, const Term& list, const Term& tail);
  /// The list of `get_element(index)` for `count` indexes. The elements must be no new objects.
  Term tabulate_list(State& state, NodeId count, const Profile::Site& site,
                     const std::function<Term(NodeId)>& get_element);

  /// A copy of `term`, which may be in the heap, that has `structure`.
  Term copy_object(State& state, const Term& term, const ElementStructure& structure);
  /// A private copy of the elements of `lists`, which may be of any kind.
  Term concatenate_lists(State& state, std::span<const Term> lists,
                         const ElementStructure& structure, int64_t capacity);
  /// A private copy of `list` if it is virtual pairs in front of a private list, or else `list`.
  Term unify_list(State& state, const Term& list);
  /// The elements of any `list`. Unless its pairs are virtual, it must have `count` of `types`.
  std::vector<Term> spread_list(State& state, Term list, size_t count,
                                std::span<const TypeSet> types);

  Term load_element(State& state, const Term& list, NodeId index);
  Term drop_elements(State& state, const Term& list, NodeId count);
  Term take_elements(State& state, const Term& list, NodeId count);
  Term reverse_list(State& state, const Term& list);

 private:
  struct View {
    NodeId buffer;
    NodeId length;
    NodeId first;
    NodeId step;
    NodeId last;
  };

  static View get_view(const State& state, const Term& list);
  Term make_view(State& state, const Term& source, const View& view);
  NodeId locate_element(const View& view, NodeId index);
  Term copy_part(State& state, const Term& term, const ElementPart*& part);
  /// Returns the new length.
  NodeId store_pushed_elements(const State& state, const Term& list, const Term& tail);
  void store_element(const State& state, const Term& list, NodeId offset, const Term& element);
  /// These advance `part` and `word_index` past the part's subtree.
  void store_part(const State& state, NodeId offset, const Term& term, const ElementPart*& part,
                  int64_t& word_index);
  Term build_part(State& state, const View& owner, NodeId offset, const ElementPart*& part,
                  int64_t& word_index);

  Graph& graph_;
  ObjectModel& model_;
};

}  // namespace alate::loops
