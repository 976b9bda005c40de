#pragma once

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>
#include <functional>
#include <map>
#include <memory>

#include "loops/fallback/fallback_sites.h"
#include "loops/fallback/lane_heap.h"
#include "loops/intrinsics/callbacks.h"
#include "loops/translation/accumulations.h"

namespace alate::loops {

/// The total length of the vectors that one iteration may allocate.
inline constexpr int64_t kMaxPrivateWordCount = 16'000;
inline constexpr size_t kMaxVirtualListLength = 64;
/// In a private Scheme vector, an element that still has the fill value: a signalling NaN.
inline constexpr int64_t kFillMarker = 0x7FF0'0000'0F11'ED01;

uint64_t get_tag(ObjectType type);

/// The structure of a list's elements is a tree of these, in preorder.
struct ElementPart {
  friend bool operator==(const ElementPart&, const ElementPart&) = default;

  Representation representation;
  TypeSet types;
  ObjectType type = kPairType;  ///< For Representation::kVirtual, as are the others.
  size_t field_count = 0;       ///< A pair with none is the empty list.
  /// Not 0 for a private list, whose one field stands for its elements. Its words are its length
  /// and room for this many elements.
  int64_t capacity = 0;
};
using ElementStructure = std::vector<ElementPart>;

struct VirtualObject {
  enum class Layout : uint8_t {
    kSlots,         ///< The fields are the slots. A generator has its seed, stream and position.
    kPrivateArray,  ///< Floats in the lane's private memory: offset, length and fill value.
    kPrivateList,   ///< See private_lists.h.
    kChoice,        ///< A boolean, and the two values that it selects between.
  };

  Layout layout = Layout::kSlots;
  ObjectType type = kPairType;
  /// Merging different objects copies them. From then on none may be changed or compared, and only
  /// one of a family may escape. This is the index of the family's parent, or -1 before any copy.
  int family = -1;
  bool is_heap_copy = false;   ///< It may stand for an existing object, and so must not escape.
  ElementStructure structure;  ///< For a private list, as is the next.
  int64_t capacity = 0;
  uint32_t expected_length = 0;  ///< Of a private array.
  bool is_slice = false;    ///< A private array that is a copy of a part of an existing vector.
  bool is_growing = false;  ///< A view of the buffer of a loop variable that `cons` extends.
  const void* origin = nullptr;                ///< The site that has created it; see FallbackSites.
  std::array<int, 2> alternatives = {-1, -1};  ///< Those of a choice that are virtual objects.
};

/// The values on one path.
struct State {
  using Fields = std::vector<Term>;
  /// States are copied at each branch, and atomic reference counts would take most of that time.
  struct SharedFields : Fields,
                        boost::intrusive_ref_counter<SharedFields, boost::thread_unsafe_counter> {
    explicit SharedFields(Fields terms) : Fields(std::move(terms)) {}
  };

  const Fields& get_fields(const Term& object) const { return *fields[object.index]; }
  const Fields& get_fields(int object_index) const { return *fields[object_index]; }
  void set_field(size_t object_index, size_t field, const Term& content);

  PredicateId predicate = Graph::kEachIteration;
  std::vector<Term> registers;
  /// For each virtual object; null if this path has not created it.
  std::vector<boost::intrusive_ptr<const SharedFields>> fields;
};

/// A word of an object that existed before the iteration.
struct Address {
  friend bool operator==(const Address&, const Address&) = default;

  ObjectType type;
  NodeId object;
  NodeId index;
};

/// A use of memory whose order a batch may change. alias_analysis.cpp checks each pair of them.
struct Access {
  enum class Kind : uint8_t {
    kLoad,
    kStore,  ///< It is postponed.
    kAccumulation,
    kPromotion,     ///< Stands for all accesses to a Promotion.
    kScratchArray,  ///< Stands for all accesses to a ScratchArray.
    kClaimed,       ///< A load or store that takes effect at once; see claims.h.
    // These have only a type, and may reach any object of it.
    kSearch,  ///< A callback reads the objects.
    kCopy,    ///< A virtual object stands for the object from then on.
  };

  bool is_store() const { return kind == Kind::kStore; }
  /// Whether memory is out of date after it, until the commit.
  bool is_postponed() const { return kind >= Kind::kStore && kind <= Kind::kScratchArray; }

  Kind kind = Kind::kLoad;
  Address address;
  PredicateId predicate = Graph::kEachIteration;
  NodeId load = kNoNode;
  Term content;                         ///< Its `types` include those that the profile saw.
  const Profile::Site* site = nullptr;  ///< Of a load.
};

/// A word at an invariant address that the loop writes. It is a loop-carried variable during a
/// batch. Promotion n is the only field of virtual object n; for a generator, that is the number of
/// draws in the current iteration.
struct Promotion {
  Address address;
  NodeId is_writable;
  Term initial;
  bool is_written = true;           ///< In the current attempt.
  NodeId first_position = kNoNode;  ///< For a generator: the phi of its position.
};

/// An existing array of which each lane has a private copy; see scratch_detector.h. An element is
/// kFillMarker until the lane stores it, and the commit writes back the last store of each.
struct ScratchArray {
  ObjectType type;
  NodeId object;
  NodeId offset;  ///< In private memory. The attempt that has found the array must be repeated.
};

struct Intrinsic;
struct IntrinsicCall;

/// Translates the operations on objects, whether they are virtual or in the heap.
class ObjectModel {
 public:
  explicit ObjectModel(Graph& graph)
      : lanes(graph, *this), accumulations(graph, *this), graph_(graph) {}
  virtual ~ObjectModel() = default;

  virtual Term call_intrinsic(const Intrinsic& intrinsic, IntrinsicCall& call);
  /// Whether a virtual object may have Layout::kChoice.
  virtual bool supports_choices() const { return true; }
  /// Calls the built-in procedure itself.
  virtual Term call_builtin(IntrinsicCall& call);
  /// For a call that is not inlined. `operands` are the procedure and its arguments.
  virtual Term call_procedure(const Profile::Site& site, State& state,
                              std::span<const Term> operands) {
    return lanes.call_procedure(site, state, operands);
  }
  /// Adds the kCall `callback`, and the check of its result. It may read the strings, numbers and
  /// hash tables in `operands`, and if `reads_pairs`, any pairs.
  Term add_reading_callback(simd::Callback callback, const std::array<NodeId, 3>& operands,
                            bool reads_pairs, TypeSet types);
  /// Returns `translate()`, during which a failure blames the call at `site`.
  Term translate_call(const Profile::Site& site, const std::function<Term()>& translate);
  bool is_fallback_site(const void* site) const {
    return fallback_sites != nullptr && fallback_sites->contains_site(site);
  }

  /// An object that the program creates at `origin`. It is virtual unless that is a fallback site.
  virtual Term allocate_object(State& state, const void* origin, ObjectType type,
                               State::Fields fields);
  Term allocate_list(State& state, const void* origin, std::span<const Term> elements);
  /// A virtual object, whose origin is `current_site` by default.
  Term make_object(State& state, VirtualObject object, State::Fields fields);
  Term make_object(State& state, ObjectType type, State::Fields fields) {
    return make_object(state, {.type = type}, std::move(fields));
  }
  Term make_list(State& state, std::span<const Term> elements) {
    return allocate_list(state, current_site, elements);
  }
  /// Leaves the elements uninitialized. `max_length` applies if `length` is not invariant.
  Term make_private_array(State& state, ObjectType type, NodeId length, int64_t max_length,
                          const Term& fill);
  void store_private_word(NodeId offset, NodeId index, NodeId word);
  /// Returns the offset of `count` words, which must be invariant, that no live object uses.
  virtual NodeId allocate_private_words(NodeId count);
  /// Calls `add_pass` with the index, inside a new loop. It may change `accumulators`, but no
  /// existing part of a State.
  virtual void add_element_loop(NodeId length, uint32_t expected_length,
                                std::span<NodeId> accumulators,
                                const std::function<void(NodeId)>& add_pass);
  void add_element_loop(NodeId length, uint32_t expected_length,
                        const std::function<void(NodeId)>& add_pass) {
    add_element_loop(length, expected_length, {}, add_pass);
  }
  /// The elements of a list whose pairs are all virtual.
  std::vector<Term> get_elements(const State& state, Term list);

  bool has_layout(const Term& term, VirtualObject::Layout layout) const {
    return term.is_virtual() && objects[term.index].layout == layout;
  }
  bool is_virtual_pair(const Term& term) const {
    return has_layout(term, VirtualObject::Layout::kSlots) && objects[term.index].type == kPairType;
  }
  NodeId test_type(const State& state, const Term& term, ObjectType type);
  NodeId test_truth(const State& state, const Term& term);
  /// Tests the type of a record or the code of a closure. `expected` is not 0.
  NodeId test_first_slot(const State& state, const Term& term, ObjectType type, NodeId expected);
  /// As test_first_slot, for the constant record type `type`.
  NodeId test_record_type(const State& state, const Term& term, Value type);
  /// Checks at each run of the loop that the node has no qualified form of the record type `type`.
  void check_no_qualified_form(NodeId type);
  /// Whether `term` is a record of the type `expected`, or of a qualified or unqualified form of
  /// it.
  NodeId test_record_forms(const State& state, const Term& term, NodeId expected);
  /// Searches the virtual pairs at the start of the association list `list`, expecting `key` at
  /// `position`. Returns the entry, or else nothing, with `list` advanced past those pairs.
  std::optional<Term> find_association(const State& state, Term& list, const Term& key,
                                       size_t position);
  /// As `eq?`.
  NodeId test_identity(const State& state, const Term& left, const Term& right);

  // Each of these checks that `object` has `type`.

  NodeId get_length(const State& state, const Term& object, ObjectType type);
  /// `types` is what the profile saw.
  virtual Term load_field(const State& state, const Term& object, ObjectType type, NodeId index,
                          TypeSet types);
  Term load_slot(const State& state, const Term& object, ObjectType type, size_t index,
                 TypeSet types = kOtherType) {
    return load_field(state, object, type, graph_.add_constant(index), types);
  }
  Term load_cell(State& state, const Term& cell, ObjectType type, const Profile::Site& site);
  virtual void store_field(State& state, const Term& object, ObjectType type, NodeId index,
                           Term content);
  /// The zero-extended bits of an element of a vector in numeric_vectors.h.
  virtual NodeId load_packed_element(const State& state, const Term& vector, ObjectType type,
                                     NodeId index);
  /// For the arguments `vector index number`. `encode` checks the number and returns its bits.
  virtual Term store_packed_element(IntrinsicCall& call, ObjectType /*type*/,
                                    NodeId (* /*encode*/)(Graph&, const Term&)) {
    return call_builtin(call);
  }
  /// Returns the generator's next word.
  virtual NodeId draw_word(State& state, const Term& generator);

  /// For Access::Kind::kSearch and Access::Kind::kCopy.
  void record_type_access(Access::Kind kind, ObjectType type) {
    accesses.push_back({kind, {type, kNoNode, kNoNode}});
  }
  bool has_access(Access::Kind kind) const {
    return std::ranges::count(accesses, kind, &Access::kind) > 0;
  }
  /// `accesses`, followed by one for each promotion and each scratch array.
  std::vector<Access> list_all_accesses() const;

  /// Records that virtual object `copy` may stand for `original`.
  void record_copy(int original, int copy);
  /// The elements of all private lists are one family, which the iteration's object stands for.
  void record_list_element(int index) { record_copy(static_cast<int>(promoted_count), index); }
  int find_family(int index) const;

  /// The fields of the virtual object that follows those of the promotions. Each starts as Term{}.
  enum IterationField : uint8_t {
    kPassCount,  ///< Of all inner loops.
    kLogLength,  ///< In words; see Accumulations.
    // The first DynamicRegisters, while the iteration has changed them.
    kHandlers,
    kParameters,
    kWinders,
    kIterationFieldCount,
  };
  const Term& get_iteration_field(const State& state, IterationField field) const {
    return (*state.fields[promoted_count])[field];
  }
  bool has_changed_dynamic_register(const State& state) const {
    return std::ranges::any_of(std::array{kHandlers, kParameters, kWinders}, [&](auto field) {
      return get_iteration_field(state, field) != Term{};
    });
  }
  /// For a store of `site`. Returns whether `object` is a scratch array, possibly from now on.
  bool try_add_scratch_array(const Profile::Site& site, const Term& object, ObjectType type);
  /// Allocates the private copies, at the start of an attempt.
  void initialize_scratch_arrays(const State& state);

  struct Call {
    const Profile::Site* site;
    int caller_index;  ///< -1 in the frame of the loop.
  };

  const FallbackSites* fallback_sites = nullptr;
  std::vector<Call> calls;
  int current_call_index = -1;
  const Profile::Site* current_site = nullptr;  ///< Of the latest instruction.
  std::vector<VirtualObject> objects;
  std::vector<Access> accesses;  ///< In program order.
  std::vector<ScratchArray> scratch_arrays;
  /// The profile describes them only for its outermost loop.
  bool allows_scratch_arrays = false;
  std::vector<Promotion> promotions;
  /// The promotions from here on were found in this attempt, which must therefore be repeated.
  size_t promoted_count = 0;
  /// Of the private arrays and lists in the variables of the enclosing inner loops.
  std::vector<NodeId> carried_array_offsets;
  NodeId private_word_count = Graph::kFalseNode;
  LaneHeap lanes;
  Accumulations accumulations;

 protected:
  virtual NodeId add_reading_call(const simd::Instruction& call) {
    return call.immediate == reinterpret_cast<int64_t>(callbacks::kFindTableValue)
               ? lanes.add_table_lookup(call)
               : lanes.add_read(call, kAllObjectTypes);
  }
  /// Calls `add_body` on the path of `condition`, and continues after that. It may not use `state`.
  virtual void add_rare_branch(State& state, NodeId condition,
                               const std::function<void()>& add_body);
  /// Whether no earlier iteration can still end the loop.
  virtual NodeId test_certain_iteration();
  /// Checks the access, and returns the condition.
  NodeId check_access(const State& state, const Term& object, ObjectType type, NodeId index);
  NodeId test_unshared(NodeId object);
  /// Checks the access, and returns a kLoad of just the bytes of that element.
  simd::Instruction make_packed_load(const State& state, const Term& vector, ObjectType type,
                                     NodeId index);

 private:
  /// Applies `test` to each value that `term` may be.
  NodeId test_choices(const State& state, const Term& term, const auto& test);
  Term read_shared_cell(State& state, NodeId cell, TypeSet types);
  size_t get_virtual_field(const Term& object, NodeId index) const;
  /// A promotion is checked before the loop, so its address must have been seen to be valid.
  void require_profiled_path() const;
  Term load_private_element(const State::Fields& array, NodeId index, TypeSet types);
  NodeId reserve_private_words(NodeId count);
  NodeId require_float(const Term& array, const Term& term, const char* reason);
  const ScratchArray* find_scratch_array(const Term& object, ObjectType type) const;
  std::optional<size_t> find_promotion(const Address& address) const;

  Graph& graph_;
  int choice_test_count_ = 0;
  struct RecordTest {
    NodeId condition;
    size_t slot_count;
  };
  std::multimap<NodeId, RecordTest> record_tests_;  ///< By object.
};

}  // namespace alate::loops
