// An interpreter for one iteration, which records what it sees and leaves no effect.
#include "loops/profile.h"

#include <fmt/format.h>

#include <boost/range/adaptor/reversed.hpp>

#include "data/arithmetic.h"
#include "heap/differentiated.h"
#include "loops/compiled_formula.h"
#include "loops/fallback/evaluator.h"
#include "loops/fallback/object_search.h"
#include "loops/fallback/pure_instructions.h"
#include "loops/intrinsics/callbacks.h"
#include "loops/intrinsics/intrinsics.h"
#include "loops/intrinsics/numeric_vectors.h"
#include "loops/redefinition.h"
#include "loops/translation/natural_loops.h"
#include "loops/translation/scratch_detector.h"
#include "objects/shared_cell.h"
#include "value/record_type.h"

namespace alate::loops {
namespace {

constexpr ptrdiff_t kMaxAllocatedWords = 1 << 20;
constexpr int kMaxCallDepth = 24;
constexpr int kMaxFoldedDepth = 500;
constexpr size_t kMaxScopeCount = 1000;
/// The result of a call that has jumped to the continuation of an outer one.
constexpr Value kEscaped = kForwarded;

/// Thrown for a call that cannot be inlined, but that the Evaluator may be able to run.
struct InliningObstacle : Unsupported {
  const Code* recursive_code = nullptr;  ///< Its outermost call is to blame.
};

bool is_library_code(const Code& code) { return code.get_definition().file.is_false(); }

class Profiler {
 public:
  Profiler(CallContext& call, Profile& profile, ProfileOptions options, int64_t instruction_count)
      : call_(call),
        heap_(call.get_heap()),
        profile_(profile),
        options_(options),
        initial_registers_(heap_.registers),
        remaining_count_(instruction_count),
        max_overdraft_(options.may_abbreviate ? instruction_count : 0) {}

  ProfileResult run_iteration(const Value* frame, int head,
                              std::span<const Profile::Position> positions) {
    const Code& code = ClosureRef(frame[0]).get_code();
    if (profile_.scopes.empty()) add_scope(code);
    if (Profile::Scope& scope = profile_.scopes[0]; scope.code != &code) {
      if (!has_same_structure(code, *scope.code)) return {};
      record_bits(scope.has_variable_literals, true);
    }
    profile_.is_differentiated = heap_.registers.tape != nullptr;
    profile_.register_types.resize(code.register_count);
    const bool starts_at_head = positions.size() == 1 && positions[0].instruction_index == head;
    if (starts_at_head) {
      ++profile_.iteration_count;
      for (size_t index = 0; index < code.register_count; ++index) {
        if (code.is_register_live(head, index))
          record_type(profile_.register_types[index], frame[index]);
      }
    }
    head_ = head;
    const int64_t initial_count = remaining_count_;
    members_ = find_loop_members(code, head);
    const DynamicState dynamic_state = save_dynamic_state();
    try {
      result_.is_complete = resume_frames(frame, positions, 0) == kTrue;
      if (result_.is_complete && starts_at_head)
        result_.has_grown |= scratch_detector_.update_sites();
    } catch (Unsupported& unsupported) {
      result_.obstacle = std::move(unsupported.reason);
    } catch (...) {
      result_.obstacle = "raises an error";
    }
    for (const auto& [word, content] : boost::adaptors::reverse(undo_log_)) *word = content;
    restore_dynamic_state(dynamic_state);
    for (Profile::Scope& scope : profile_.scopes) {
      for (Profile::Site& site : scope.sites) record_pass_count(site);
    }
    result_.has_redefinition = !redefinitions_.empty();
    if (result_.has_redefinition && result_.is_complete)
      apply_redefinitions(profile_, redefinitions_);
    heap_.registers.fuel = heap_.needs_collection() ? -1 : initial_registers_.fuel;
    result_.instruction_count = initial_count - remaining_count_;
    return std::move(result_);
  }

 private:
  static void require(bool condition, const char* reason = "raises an error") {
    if (!condition) [[unlikely]]
      throw Unsupported{reason};
  }

  static void require_inlining(bool condition, const char* reason, const Code* code = nullptr) {
    if (!condition) [[unlikely]]
      throw InliningObstacle{{reason}, code};
  }

  /// The handlers, parameters and winders.
  using DynamicState = std::array<Value, 3>;

  DynamicState save_dynamic_state() const {
    DynamicState state;
    for (size_t index = 0; index < state.size(); ++index)
      state[index] = call_.get_dynamic(static_cast<DynamicRegister>(index));
    return state;
  }

  void restore_dynamic_state(const DynamicState& state) {
    for (size_t index = 0; index < state.size(); ++index)
      call_.set_dynamic(static_cast<DynamicRegister>(index), state[index]);
  }

  int add_scope(const Code& code) {
    require_inlining(profile_.scopes.size() < kMaxScopeCount, "makes too many different calls",
                     &code);
    profile_.scopes.push_back(
        {&code, std::vector<Profile::Site>(code.get_definition().instructions.size())});
    return static_cast<int>(profile_.scopes.size() - 1);
  }

  template <typename Bits>
  void record_bits(Bits& bits, std::type_identity_t<Bits> added) {
    if ((bits & added) != 0) return;
    bits |= added;
    result_.has_grown = true;
  }

  void record_type(TypeSet& types, Value value) { record_bits(types, classify_type(value)); }

  void record_pass_count(Profile::Site& head) {
    const uint32_t count = std::exchange(head.current_pass_count, 0);
    if (count == 0) return;
    record_length(head, std::min<int64_t>(count, kMaxPrivateWordCount));
    head.pass_counts |= uint32_t{1} << (count < 32 ? count : 0);
  }

  bool is_new_object(Value object) const {
    return object.get_address() >= initial_registers_.top &&
           object.get_address() < heap_.registers.top;
  }

  bool is_existing_array(Value value) const {
    return value.is_object() && !is_new_object(value) &&
           (has_type(value, ObjectType::kVector) || has_type(value, ObjectType::kF64Vector) ||
            is_differentiated_vector(value));
  }

  void record_write(Value object) {
    oldest_write_ = std::min(oldest_write_, is_new_object(object) ? object.get_bits() : 0);
  }

  /// Returns `run()`, and records what it has changed, allocated and cost.
  [[gnu::always_inline]] Value record_effects(Profile::Site& site, const auto& run) {
    const Value* const top = heap_.registers.top;
    const int64_t remaining_count = remaining_count_;
    const uint64_t previous_write = std::exchange(oldest_write_, UINT64_MAX);
    const Value result = run();
    if (oldest_write_ < std::bit_cast<uint64_t>(top))
      record_bits(oldest_write_ == 0 ? site.has_effects : site.changes_new_objects, true);
    oldest_write_ = std::min(oldest_write_, previous_write);
    site.work += remaining_count - remaining_count_;
    if (result.is_pointer() && result.get_address() >= top && is_new_object(result) &&
        !is_number(result) && !is_differentiated_float(result))
      record_bits(site.returns_new_object, true);
    return result;
  }

  /// Saves words [begin, end) of `object`, counting any header.
  void save_words(Value object, size_t begin, size_t end) {
    require(!is_in_shared_space(object), "stores into data that is shared or read-only");
    Value* const words = object.get_address();
    record_write(object);
    if (is_new_object(object)) return;
    end = std::min(end, object.is_pair() ? 2 : get_header(object).get_word_count());
    require(end <= begin + kMaxPrivateWordCount, "overwrites a long vector in each iteration");
    for (size_t index = begin; index < end; ++index)
      undo_log_.emplace_back(words + index, words[index]);
  }

  /// Returns the cached content of `cell`, or nothing if it is not shared.
  std::optional<Value> read_shared_cell(Profile::Site& site, Value cell) {
    const bool is_shared = is_shared_cell(cell);
    require(!site.reads_cell || site.reads_shared_cell == is_shared,
            "reads both shared and unshared cells with one expression");
    record_bits(site.reads_cell, true);
    if (!is_shared) return std::nullopt;
    profile_.reads_shared_cell = site.reads_shared_cell = true;
    const Value content = get_cached_read_builtin().entry.function(call_, &cell, 1);
    require(content != kSignal, "");  // The scalar tier may fill the cache for a later iteration.
    return content;
  }

  void record_length(Profile::Site& site, int64_t length) {
    require(length <= kMaxPrivateWordCount, "allocates long vectors in each iteration");
    site.last_length = length;
    if (length <= site.max_length) return;
    // The capacities of a list of lists multiply.
    constexpr int64_t kMinLengthMargin = 16;
    constexpr int64_t kMaxLengthMargin = 64;
    site.max_length = length + length / 2 + std::min(kMinLengthMargin + length, kMaxLengthMargin);
    result_.has_grown |= !options_.ignores_lengths;
  }

  /// For a sequence that a built-in procedure allocates or reads.
  void record_sequence_length(Profile::Site& site, int64_t length) {
    if (site.max_length > 0 && length != site.last_length &&
        !std::exchange(site.has_varying_length, true))
      result_.has_grown |= !options_.ignores_lengths;
    record_length(site, length);
  }

  /// For a vector or f64vector. `range` has its optional start and end.
  void record_array(Profile::Site& site, Value array, std::span<const Value> range) {
    const bool is_vector = VectorRef::matches(array);
    const auto get_bound = [&](size_t index, size_t fallback, size_t limit) {
      return index < range.size() && range[index].is_fixnum()
                 ? std::min<size_t>(range[index].get_fixnum(), limit)
                 : fallback;
    };
    const size_t length =
        is_vector ? VectorRef(array).get_length() : F64VectorRef(array).get_length();
    const size_t end = get_bound(1, length, length);
    const size_t start = get_bound(0, 0, end);
    record_sequence_length(site, static_cast<int64_t>(end - start));
    const auto is_any_float = [](Value element) {
      return (classify_type(element) & kFloatTypes) != 0;
    };
    if (is_vector && !site.reads_non_floats &&
        !std::ranges::all_of(VectorRef(array).get_slots().subspan(start, end - start),
                             is_any_float))
      record_bits(site.reads_non_floats, true);
  }

  /// Records where the association list has `key`, if that is near its start.
  void record_position(Profile::Site& site, Value list, Value key) {
    uint32_t position = 0;
    while (list.is_pair() && position < kMaxVirtualListLength &&
           !(get_car(list).is_pair() && get_car(get_car(list)) == key)) {
      ++position;
      list = get_cdr(list);
    }
    if (!list.is_pair() || (site.count > 1 && position != site.last_length))
      record_bits(site.has_varying_position, true);
    site.last_length = position;
    site.searched_entry_count += position + 1;
  }

  /// For a result of `%get-cars`, once it has been counted.
  void record_cars(Profile::Site& site, Value cars) {
    // The first result of the other kind ends the speculation on one.
    result_.has_grown |= (cars.is_false() ? site.false_count : site.count - site.false_count) == 1;
    site.argument_types.resize(1);
    for (size_t count = 0; cars.is_pair() && count < kMaxVirtualListLength;
         ++count, cars = get_cdr(cars))
      record_type(site.argument_types[0], get_car(cars));
  }

  void record_sequences(Profile::Site& site, std::span<const Value> arguments) {
    for (size_t position = 0; position < std::min(arguments.size(), site.sequence_types.size());
         ++position) {
      Value sequence = arguments[position];
      if (is_existing_array(sequence)) scratch_detector_.record_load(sequence, 0);
      site.sequence_types[position] =
          sequence.is_object() ? get_header(sequence).get_type() : kPairType;
      if (VectorRef::matches(sequence) || F64VectorRef::matches(sequence)) {
        const bool has_range = position == 0 && arguments.size() > 1 && arguments[1].is_fixnum();
        record_array(site, sequence, arguments.subspan(has_range ? 1 : arguments.size()));
        if (has_range) return;
        continue;
      }
      int64_t length = sequence.is_object()
                           ? static_cast<int64_t>(get_header(sequence).get_word_count() - 1)
                           : 0;
      for (; sequence.is_pair() && length <= kMaxPrivateWordCount; ++length) {
        if (site.argument_types.empty()) site.argument_types.resize(1);
        record_type(site.argument_types[0], get_car(sequence));
        sequence = get_cdr(sequence);
      }
      record_sequence_length(site, length);
    }
  }

  /// A rare case must not make a site opaque, and so slow, in the iterations that avoid it.
  bool is_new_site(const Profile::Site& site) const {
    return site.is_opaque || site.first_iteration == profile_.iteration_count;
  }

  /// For a mutator without an intrinsic. Returns false if it must be skipped for lack of an undo.
  bool prepare_opaque_store(Value target) {
    constexpr size_t kMaxSavedWordCount = 16;
    require(target.is_object());
    record_bits(profile_.has_opaque_stores, true);
    const bool is_undoable =
        is_new_object(target) || (!has_type(target, ObjectType::kHashTable) &&
                                  get_header(target).get_word_count() <= kMaxSavedWordCount);
    save_words(target, 0, is_undoable ? SIZE_MAX : 0);
    return is_undoable;
  }

  /// Returns false unless each object that `root` reaches is new.
  bool try_record_graph_write(Value root) {
    constexpr size_t kMaxObjectCount = 1024;
    return !search_objects(root, kMaxObjectCount, [&](Value object) {
      if (is_number(object)) return SearchStep::kSkip;
      record_write(object);
      return is_new_object(object) ? SearchStep::kDescend : SearchStep::kFound;
    });
  }

  void record_differentiated_arguments(Profile::Site& site, const Builtin& builtin,
                                       std::span<const Value> arguments) {
    const bool is_store = builtin.effect == BuiltinEffect::kWritesElement ||
                          builtin.effect == BuiltinEffect::kWritesObject;
    if (is_store && F64VectorRef::matches(arguments[0]) &&
        std::ranges::any_of(arguments, [](Value value) { return is_differentiated(value); })) {
      require(is_new_object(arguments[0]), "");  // The scalar tier changes the type of the vector.
      differentiate_vector(heap_, F64VectorRef(arguments[0]));
    }
    for (size_t index = 0; index < std::min<size_t>(arguments.size(), CHAR_BIT); ++index) {
      if (is_differentiated_vector(arguments[index]))
        record_bits(site.differentiated_vectors, 1 << index);
    }
    if (builtin.effect == BuiltinEffect::kComputes && arguments.size() == 2 &&
        is_differentiated_vector(arguments[0]) && arguments[1].is_fixnum() &&
        !is_new_object(arguments[0]))
      scratch_detector_.record_load(arguments[0], arguments[1].get_fixnum());
  }

  Value call_builtin(Profile::Site& site, const Builtin& builtin,
                     std::span<const Value> arguments) {
    return record_effects(site, [&] { return run_builtin(site, builtin, arguments); });
  }

  Value run_builtin(Profile::Site& site, const Builtin& builtin, std::span<const Value> arguments) {
    const bool has_intrinsic = find_intrinsic(builtin) != nullptr;
    const BuiltinAccess access = get_builtin_access(builtin);
    if (!has_intrinsic && access == BuiltinAccess::kUnknown)
      throw Unsupported{fmt::format("calls {}", builtin.get_name())};
    require_inlining(access != BuiltinAccess::kWatchesFlags, "sorts with its own comparison");
    if (access == BuiltinAccess::kWritesGraph && !try_record_graph_write(arguments[0]))
      throw Unsupported{fmt::format("calls {}", builtin.get_name())};
    const bool is_table_access =
        arguments.size() > 2 && has_type(arguments[0], ObjectType::kHashTable);
    if (is_table_access && arguments[1].is_pair()) record_bits(site.has_list_key, true);
    if (profile_.is_differentiated) record_differentiated_arguments(site, builtin, arguments);
    const bool is_opaque_store = !has_intrinsic && is_mutator(access);
    if (is_opaque_store && !prepare_opaque_store(arguments[0]))
      return access == BuiltinAccess::kWritesTable ? kTrue : kUnspecified;
    if (access == BuiltinAccess::kComparesKey && has_intrinsic && is_new_site(site) &&
        !(is_table_access ? is_flat_key(arguments[1]) : is_atomic_key(arguments[0])))
      record_bits(site.is_opaque, true);
    if (!arguments.empty() && has_type(arguments[0], ObjectType::kMultipleValues))
      record_bits(site.spreads_values, true);
    switch (is_opaque_store ? BuiltinEffect::kComputes : builtin.effect) {
      case BuiltinEffect::kAllocatesArray:
        require(arguments[0].is_fixnum());
        record_sequence_length(site, arguments[0].get_fixnum());
        break;
      case BuiltinEffect::kReadsSequences:
        record_sequences(site, arguments);
        break;
      case BuiltinEffect::kSearchesList:
        record_position(site, arguments[1], arguments[0]);
        break;
      case BuiltinEffect::kReadsCell:
        if (const auto content = read_shared_cell(site, arguments[0])) return *content;
        break;
      case BuiltinEffect::kWritesObject:
        require(arguments[0].is_pointer());
        save_words(arguments[0], 0, SIZE_MAX);
        if (is_existing_array(arguments[0]))
          scratch_detector_.record_store(site, arguments[0], 0, SIZE_MAX);
        break;
      case BuiltinEffect::kWritesElement: {
        require(arguments[0].is_object() && arguments[1].is_fixnum());
        const size_t index = arguments[1].get_fixnum();
        const size_t packed_size = get_packed_element_size(get_header(arguments[0]).get_type());
        const size_t word_index = packed_size > 0 ? index * packed_size / sizeof(Value) : index;
        save_words(arguments[0], word_index + 1, word_index + 2);
        if (is_existing_array(arguments[0]) && (classify_type(arguments[2]) & kFloatTypes) != 0)
          scratch_detector_.record_store(site, arguments[0], index, index + 1);
        break;
      }
      default:
        break;
    }
    const int64_t fuel = heap_.registers.fuel;
    const Value result = builtin.entry.function(call_, arguments.data(), arguments.size());
    // A request for a poll sets the fuel to -1, which may be more than it was.
    remaining_count_ -= std::max<int64_t>(fuel - heap_.registers.fuel, 0);
    require(result != kSignal);
    site.first_argument_count += !arguments.empty() && result == arguments[0];
    site.false_count += result.is_false();
    result_.has_grown |= builtin.effect == BuiltinEffect::kSearchesList && result.is_false() &&
                         site.false_count == 1;
    if (&builtin == cars_builtin_) record_cars(site, result);
    const auto is_bignum = [](Value value) { return has_type(value, ObjectType::kBignum); };
    if (is_bignum(result)) {
      require_inlining(site.is_opaque || (is_new_site(site) && site.count <= 4),
                       "computes with integers of over 63 bits");
      record_bits(site.is_opaque, true);
    } else if (is_new_site(site) && std::ranges::any_of(arguments, is_bignum)) {
      record_bits(site.is_opaque, true);
    }
    return result;
  }

  Value run_primitive(Profile::Site& site, Instruction instruction, const Value* registers) {
    Value arguments[3];
    return call_builtin(site, get_primitive_builtin(instruction.get_opcode()),
                        {arguments, read_primitive_arguments(instruction, registers, arguments)});
  }

  /// `body` is the code that gets a frame, if any. Returns its scope.
  int record_callee(Profile::Site& site, Value procedure, const Code* body) {
    const Code* code = procedure.is_closure() ? &ClosureRef(procedure).get_code() : nullptr;
    for (const Profile::Callee& callee : site.callees) {
      if (callee.code == code && (!body || profile_.scopes[callee.scope_index].code == body)) {
        count_redefined_call(callee.scope_index);
        return callee.scope_index;
      }
      if (body == nullptr || body != code || callee.scope_index < 0 ||
          !has_same_structure(*code, *callee.code))
        continue;
      bool& has_variable_literals = profile_.scopes[callee.scope_index].has_variable_literals;
      if (!options_.allows_new_callees && !has_variable_literals) vary_literals(callee.code);
      if (has_variable_literals) return callee.scope_index;
    }
    if (options_.accepts_redefinitions && body != nullptr && body == code &&
        site.callees.size() == 1 && is_redefinition(site.callees[0], *code) &&
        std::ranges::count(redefinitions_, site.callees[0].scope_index,
                           &Redefinition::scope_index) == 0)
      return replace_callee(site.callees[0], ClosureRef(procedure));
    constexpr size_t kMaxCalleeCount = 8;
    constexpr const char* kReason = "calls too many different procedures from one call site";
    require(options_.allows_new_callees || site.callees.empty(), kReason);
    require_inlining(site.callees.size() < kMaxCalleeCount, kReason);
    result_.has_grown = true;
    std::vector<const Code*> clauses;
    while (body != nullptr && body != (clauses.empty() ? code : clauses.back())) {
      const Value clause = ClosureRef(procedure).get_free_variable(clauses.size());
      require(clause.is_closure());
      clauses.push_back(&ClosureRef(clause).get_code());
    }
    site.callees.push_back({code, std::move(clauses), body ? add_scope(*body) : -1});
    return site.callees.back().scope_index;
  }

  /// Also at the calls that this iteration does not make.
  void vary_literals(const Code* code) {
    for (Profile::Scope& scope : profile_.scopes) scope.has_variable_literals |= scope.code == code;
    result_.has_grown = result_.has_new_literals = true;
  }

  int replace_callee(Profile::Callee& callee, ClosureRef procedure) {
    const Code& code = procedure.get_code();
    const int scope_index = add_scope(code);
    profile_.scopes[scope_index].is_redefined_formula =
        CompiledFormula::obtain(procedure, code.get_definition().required_count) != nullptr;
    profile_.scopes[scope_index].has_variable_literals =
        profile_.scopes[callee.scope_index].has_variable_literals;
    redefinitions_.push_back({callee.code, scope_index, 1});
    callee = {&code, {}, scope_index};
    return scope_index;
  }

  void count_redefined_call(int scope_index) {
    for (Redefinition& change : redefinitions_)
      change.call_count += static_cast<double>(change.scope_index == scope_index);
  }

  /// Returns the jump by which the inner loop at `head` is to end in this pass, or -1.
  int find_early_exit(const Code& code, int head, const Profile::Site& site) const {
    // With fewer, the translator might unroll the loop for that count.
    constexpr uint32_t kMinPassCount = 32;
    return site.current_pass_count == kMinPassCount ||
                   (site.current_pass_count > kMinPassCount && site.current_pass_count % 8 == 0)
               ? find_single_exit(code, head)
               : -1;
  }

  /// Discards what the profile has about the callees of `site`.
  void clear_callees(Profile::Site& site) {
    for (const Profile::Callee& callee : std::exchange(site.callees, {})) {
      if (callee.scope_index < 0) continue;
      for (Profile::Site& inner : profile_.scopes[callee.scope_index].sites) {
        clear_callees(inner);
        inner = {};
      }
    }
    result_.has_grown = true;
  }

  Value evaluate_call(Value callee, std::span<const Value> arguments, const std::string& reason) {
    std::vector<Value> operands = {callee};
    operands.insert(operands.end(), arguments.begin(), arguments.end());
    heap_.registers.fuel = 0;
    const WriteSet no_writes;
    Evaluator evaluator(call_, initial_registers_.top, no_writes,
                        -(remaining_count_ + max_overdraft_));
    const Value result =
        evaluator.call_procedure(operands, call_.get_dynamic(DynamicRegister::kParameters));
    remaining_count_ += heap_.registers.fuel;
    result_.is_truncated = remaining_count_ <= -max_overdraft_;
    if (result == kSignal) throw Unsupported{reason};
    if (evaluator.has_changed_older_object())
      oldest_write_ = std::min(oldest_write_, std::bit_cast<uint64_t>(initial_registers_.top));
    return result;
  }

  /// Whether an outer call than that of `callee` at `depth` should become opaque instead.
  bool blames_caller(const Code* recursive_code, int depth, Value callee) const {
    const auto get_code = [&](int index) { return &ClosureRef(frames_[index][0]).get_code(); };
    for (int index = 1; index <= depth; ++index) {
      if (get_code(index) == recursive_code) return true;
    }
    return depth > 0 && is_library_code(*get_code(depth)) && callee.is_closure() &&
           is_library_code(ClosureRef(callee).get_code());
  }

  /// Inlines the call if possible, and otherwise folds its recursion or makes it opaque.
  Value run_call(Profile::Site& site, int depth, Value callee, std::span<const Value> arguments) {
    if (site.is_opaque)
      return evaluate_call(callee, arguments, "makes a call that cannot be inlined");
    const DynamicState dynamic_state = save_dynamic_state();
    const int folded_depth = folded_depth_;
    const int64_t remaining_count = remaining_count_;
    for (bool folds_recursion = false;; folds_recursion = true) {
      try {
        return inline_call(site, depth, callee, arguments, folds_recursion);
      } catch (const InliningObstacle& obstacle) {
        const bool is_recursive =
            callee.is_closure() &&
            obstacle.recursive_code ==
                &select_clause(ClosureRef(callee), arguments.size()).get_code();
        const bool may_fold = is_recursive && !folds_recursion && !has_folded_callee(site);
        if (blames_caller(obstacle.recursive_code, depth, may_fold ? kFalse : callee) ||
            !(may_fold || is_new_site(site)))
          throw;
        restore_dynamic_state(dynamic_state);
        folded_depth_ = folded_depth;
        remaining_count_ = remaining_count;
        std::erase_if(captures_, [depth](const Capture& capture) { return capture.depth > depth; });
        clear_callees(site);
        if (may_fold) continue;
        site.is_opaque = true;
        return evaluate_call(callee, arguments, obstacle.reason);
      }
    }
  }

  bool has_folded_callee(const Profile::Site& site) const {
    return std::ranges::any_of(site.callees, [&](const Profile::Callee& callee) {
      return callee.scope_index >= 0 && profile_.scopes[callee.scope_index].folds_recursion;
    });
  }

  Value call_procedure(Profile::Site& site, int depth, Value callee,
                       std::span<const Value> arguments) {
    return record_effects(site, [&] { return run_call(site, depth, callee, arguments); });
  }

  /// Runs the recursive call at `site` of the frame at `depth`, whose `scope` folds it.
  Value fold_call(Profile::Scope& scope, Profile::Site& site, int depth,
                  std::span<const Value> operands) {
    require_inlining(depth < kMaxFoldedDepth &&
                         (site.is_recursive_call ||
                          std::ranges::none_of(scope.sites, &Profile::Site::is_recursive_call)),
                     "recurses too deeply", scope.code);
    record_bits(site.is_recursive_call, true);
    copy_registers(operands.data(), operands.size(), reserve_frame(depth + 1, *scope.code));
    ++folded_depth_;
    const Value result = run_callee(scope, depth + 1, /*is_recursion=*/true);
    --folded_depth_;
    return result;
  }

  Value* reserve_frame(int depth, const Code& code) {
    if (std::ssize(frames_) <= depth) frames_.resize(depth + 1);
    entry_counts_.resize(frames_.size());
    entry_counts_[depth] = remaining_count_;
    if (frames_[depth].size() < code.register_count) frames_[depth].resize(code.register_count);
    return frames_[depth].data();
  }

  Value run_callee(Profile::Scope& scope, int depth, bool is_recursion = false) {
    const Value result = run_frame(scope, depth, 0, is_recursion);
    while (!captures_.empty() && captures_.back().depth >= depth) captures_.pop_back();
    return result;
  }

  /// Whether `code` has recursed several times, with too many instructions to inline each level.
  bool has_large_recursion(const Code& code, int depth) const {
    constexpr int kMaxLevelCount = 3;
    constexpr int64_t kMaxInstructionsPerLevel = 1'000;
    int level_count = 0;
    int64_t later_count = remaining_count_;
    for (int index = depth; index > 0 && level_count < kMaxLevelCount; --index) {
      if (&ClosureRef(frames_[index][0]).get_code() != &code) continue;
      const int64_t count = entry_counts_[index];
      if (count - std::exchange(later_count, count) <= kMaxInstructionsPerLevel) return false;
      ++level_count;
    }
    return level_count == kMaxLevelCount;
  }

  /// Whether `site` is the only recursive call of `code`, which has recursed to different depths.
  /// Each new depth would need another compilation.
  bool has_varying_recursion(const Profile::Site& site, const Code& code, int depth) const {
    if (depth == 0 || &ClosureRef(frames_[depth][0]).get_code() != &code || is_library_code(code))
      return false;
    bool has_varied = false;
    for (const Profile::Scope& scope : profile_.scopes) {
      if (scope.code != &code) continue;
      const auto is_recursive = [&](const Profile::Site& other) {
        return std::ranges::count(other.callees, &code, &Profile::Callee::code) > 0;
      };
      const bool has_site = &site >= &scope.sites.front() && &site <= &scope.sites.back();
      if (std::ranges::count_if(scope.sites, is_recursive) + (has_site && site.callees.empty()) >
              1 ||
          (has_site && scope.folds_recursion))
        return false;
      has_varied |=
          scope.folds_recursion || (has_site && site.callees.empty() && scope.sites[0].count > 1);
    }
    return has_varied;
  }

  Value inline_call(Profile::Site& site, int depth, Value callee, std::span<const Value> arguments,
                    bool folds_recursion) {
    if (ParameterRef::matches(callee) && arguments.empty()) {
      record_callee(site, callee, nullptr);
      record_position(site, call_.get_dynamic(DynamicRegister::kParameters), load_slot(callee, 0));
      return get_parameter_value(call_, ParameterRef(callee));
    }
    require(callee.is_closure());
    if (profile_.is_formula_call(site) &&
        std::ranges::all_of(arguments, [](Value argument) { return is_float(argument); })) {
      if (const CompiledFormula* formula = CompiledFormula::obtain(callee, arguments.size()))
        return heap_.make_float(
            formula->evaluate(get_float(arguments.front()), get_float(arguments.back())));
    }
    const ClosureRef closure(callee);
    const ClosureRef clause = select_clause(closure, arguments.size());
    const Code& code = clause.get_code();
    require(code.accepts(arguments.size()));
    if (code.builtin != nullptr) {
      record_callee(site, callee, nullptr);
      return run_builtin(site, *code.builtin, arguments);
    }

    require_inlining(depth + 1 - folded_depth_ < kMaxCallDepth &&
                         !has_large_recursion(code, depth) &&
                         !has_varying_recursion(site, code, depth),
                     "recurses too deeply", &code);
    // As in a backtracking search. Each depth would need its own compilation.
    require(depth > 0 || &code != profile_.scopes[0].code, "calls the procedure that contains it");
    const int scope_index = record_callee(site, callee, &code);
    const size_t required_count = code.get_definition().required_count;
    profile_.scopes[scope_index].folds_recursion |= folds_recursion;
    Value* const registers = reserve_frame(depth + 1, code);
    registers[0] = clause;
    copy_registers(arguments.data(), required_count, registers + 1);
    if (code.get_definition().has_rest) {
      registers[1 + required_count] = heap_.make_list(arguments.subspan(required_count));
    }
    return run_callee(profile_.scopes[scope_index], depth + 1);
  }

  Value apply_procedure(Profile::Site& site, int depth, Value callee, Value list) {
    std::vector<Value> arguments;
    for (; list.is_pair() && arguments.size() < kMaxVirtualListLength; list = get_cdr(list)) {
      site.argument_types.resize(std::max(site.argument_types.size(), arguments.size() + 1));
      record_type(site.argument_types[arguments.size()], get_car(list));
      arguments.push_back(get_car(list));
    }
    require_inlining(list.is_null(), "applies a procedure to a long list");
    site.last_length = arguments.size();
    return call_procedure(site, depth, callee, arguments);
  }

  Value load_global(Profile::Site& site, Instruction instruction, const Value* registers) {
    Value content = load_global_slot(registers, instruction.get_c());
    if (instruction.get_opcode() == Opcode::kLoadGlobal && is_variable_cell(content)) {
      const std::optional<Value> cached_content = read_shared_cell(site, content);
      content = cached_content ? *cached_content : load_slot(content, 0);
    }
    require(content != kUnbound);
    return content;
  }

  /// Returns false unless `array` is an `ArrayRef` that has an element at `index`.
  template <typename ArrayRef>
  bool record_load(Value array, Value index) {
    if (!ArrayRef::matches(array) || !index.is_fixnum() ||
        static_cast<size_t>(index.get_fixnum()) >= ArrayRef(array).get_length())
      return false;
    if (!is_new_object(array)) scratch_detector_.record_load(array, index.get_fixnum());
    return true;
  }

  static size_t get_field_slot(Value record, size_t field) {
    require(RecordRef::matches(record) && field + 1 < RecordRef(record).get_length());
    return field + 1;
  }

  /// Executes an instruction that continues with the next one. Returns kSignal, with no effect, to
  /// leave a primitive to its built-in procedure.
  [[gnu::always_inline]] Value evaluate_instruction(Profile::Site& site, int depth,
                                                    const Code& code, Instruction instruction,
                                                    Value* registers) {
    const Value* const a = registers + instruction.get_a();
    const Value* const b = registers + instruction.get_b();
    const int64_t c = instruction.get_c();
    switch (instruction.get_opcode()) {
      // clang-format off
      case Opcode::kLoadGlobal:
      case Opcode::kLoadGlobalCell: return load_global(site, instruction, registers);
      case Opcode::kLoadDynamic: return call_.get_dynamic(static_cast<DynamicRegister>(c));
      case Opcode::kRecordRef: return load_slot(*b, get_field_slot(*b, c));
      case Opcode::kCall: return call_procedure(site, depth, *b, {b + 1, b + 1 + c});
      case Opcode::kCar: return b->is_pair() ? get_car(*b) : kSignal;
      case Opcode::kCdr: return b->is_pair() ? get_cdr(*b) : kSignal;
      // clang-format on
      case Opcode::kSetFree:
        require(a->is_closure() && heap_.is_young(*a) &&
                a->get_address() >= initial_registers_.top &&
                static_cast<size_t>(c) < ClosureRef(*a).get_free_count());
        site.changes_new_objects = true;
        initialize_slot(*a, ClosureRef::kFirstFreeSlot + c, *b);
        return kUnspecified;
      case Opcode::kRecordSet: {
        const size_t slot = get_field_slot(*a, c);
        return record_effects(site, [&] {
          save_words(*a, slot + 1, slot + 2);
          heap_.store_slot(*a, slot, *b);
          return kUnspecified;
        });
      }
      case Opcode::kVectorRef:
        return record_load<VectorRef>(*b, registers[c]) ? load_slot(*b, registers[c].get_fixnum())
                                                        : kSignal;
      case Opcode::kF64VectorRef:
        if (!record_load<F64VectorRef>(*b, registers[c])) return kSignal;
        return heap_.make_float(F64VectorRef(*b).get_elements()[registers[c].get_fixnum()]);
      case Opcode::kVectorSet:
        record_type(site.types, registers[c]);
        return kSignal;
      case Opcode::kCallBuiltin: {
        const auto operand = BuiltinOperand::decode(c);
        return call_builtin(site, get_called_builtin(code, operand), {b, operand.argument_count});
      }
      case Opcode::kStoreDynamic:
        require(c < std::ssize(DynamicState()), "changes the state of its process");
        call_.set_dynamic(static_cast<DynamicRegister>(c), *a);
        return kUnspecified;
      case Opcode::kCaptureFrames:
        require(depth > 0, "uses a continuation");
        captures_.push_back({allocate_object_unchecked(heap_, ObjectType::kFrames, 0), depth});
        return captures_.back().frames;
      case Opcode::kReturnToFrames: {
        const auto capture = std::ranges::find(captures_, *a, &Capture::frames);
        require(capture != captures_.end(),
                "resumes a continuation that has returned, or that leaves the loop");
        escaping_value_ = *b;
        escape_depth_ = capture->depth;
        return kEscaped;
      }
      default:
        return evaluate_pure_instruction(heap_, code, instruction, registers);
    }
  }

  /// As run_frame, for a copy of `frame`, after running its callees.
  Value resume_frames(const Value* frame, std::span<const Profile::Position> positions, int depth) {
    auto [scope_index, index] = positions[depth];
    Profile::Scope& scope = profile_.scopes[scope_index];
    std::copy_n(frame, scope.code->register_count, reserve_frame(depth, *scope.code));
    if (depth + 1 < std::ssize(positions)) {
      const Instruction call = scope.code->instructions[index];
      const Value result = resume_frames(frame + call.get_b(), positions, depth + 1);
      captures_.clear();
      record_type(scope.sites[index++].types, frames_[depth][call.get_a()] = result);
    }
    return run_frame(scope, depth, index);
  }

  /// Returns the frame's result. The frame at depth 0 returns whether it reached `head_` again.
  Value run_frame(Profile::Scope& scope, int depth, int start, bool is_back_edge = false) {
    Value* const registers = frames_[depth].data();
    const Code& code = ClosureRef(registers[0]).get_code();
    bool has_recursed = false;
    int early_exit_index = -1;
    int early_exit_head = 0;
    for (int index = start;;) {
      if (depth == 0 && is_back_edge && index == head_) return kTrue;
      if (depth == 0 && !members_[index]) return kFalse;
      const Instruction instruction = code.instructions[index];
      const Opcode opcode = instruction.get_opcode();
      Profile::Site& site = scope.sites[index];
      if (site.count++ == 0) {
        result_.has_grown = true;
        site.first_iteration = profile_.iteration_count;
      }
      --remaining_count_;
      if (index == 0 || opcode == Opcode::kLoop) {
        result_.is_truncated = remaining_count_ <= -max_overdraft_ ||
                               heap_.registers.top - initial_registers_.top >= kMaxAllocatedWords;
        require(!result_.is_truncated, "has iterations that are too long");
        if (!std::exchange(is_back_edge, false)) record_pass_count(site);
        ++site.current_pass_count;
        if (remaining_count_ <= 0 && (depth > 0 || index != head_) && early_exit_index < 0) {
          early_exit_index = find_early_exit(code, index, site);
          early_exit_head = index;
        }
      }
      Value& a = registers[instruction.get_a()];
      const Value* const b = registers + instruction.get_b();
      const int c = static_cast<int>(instruction.get_c());
      Value result;
      switch (opcode) {
        case Opcode::kJump:
        case Opcode::kJumpIfFalse:
        case Opcode::kJumpIfTrue:
          if (index == early_exit_index) [[unlikely]] {
            early_exit_index = -1;
            result_.is_abbreviated = true;
            if (find_loop_members(code, early_exit_head)[index + 1]) index += c;
          } else if (opcode == Opcode::kJump || a.is_false() == (opcode == Opcode::kJumpIfFalse)) {
            is_back_edge = c < 0;
            index += c;
          }
          [[fallthrough]];
        case Opcode::kLoop:
          ++index;
          continue;
        case Opcode::kReturn:
          return a;
        case Opcode::kTailCall:
          if (*b == registers[0] && (site.is_self_call || is_recursive_tail_call(code, index))) {
            record_bits(site.is_self_call, true);
            copy_registers(b, c + 1, registers);
            is_back_edge = true;
            index = 0;
            continue;
          }
          if (depth == 0) return kFalse;
          result = call_procedure(site, depth, *b, {b + 1, b + 1 + c});
          break;
        case Opcode::kTailApply:
          result = apply_procedure(site, depth, a, *b);
          break;
        default:
          if (opcode == Opcode::kCall && scope.folds_recursion && *b == registers[0] &&
              std::cmp_equal(c, code.fixed_arity)) {
            require_inlining(!std::exchange(has_recursed, true), "recurses too deeply", &code);
            result = fold_call(scope, site, depth, {b, b + 1 + c});
          } else {
            result = evaluate_instruction(site, depth, code, instruction, registers);
          }
          if (result == kEscaped) break;
          if (result == kSignal) result = run_primitive(site, instruction, registers);
          if (get_opcode_info(opcode).operands[0] == Operand::kWrite)
            record_type(site.types, a = result);
          ++index;
          continue;
      }
      if (result == kEscaped) return depth == escape_depth_ ? escaping_value_ : result;
      record_type(site.types, result);
      return result;
    }
  }

  struct Capture {
    Value frames;
    int depth;  ///< Of the frame that returns to them.
  };

  CallContext& call_;
  Heap& heap_;
  Profile& profile_;
  const Builtin* const cars_builtin_ = find_builtin("%get-cars");
  const ProfileOptions options_;
  const Heap::Registers initial_registers_;
  ProfileResult result_;
  ScratchDetector scratch_detector_;
  int64_t remaining_count_;
  const int64_t max_overdraft_;
  std::vector<Redefinition> redefinitions_;
  int head_ = 0;
  std::vector<bool> members_;
  std::vector<std::vector<Value>> frames_;
  std::vector<int64_t> entry_counts_;  ///< The `remaining_count_` when each frame was entered.
  int folded_depth_ = 0;               ///< The number of frames that fold_call has entered.
  std::vector<Capture> captures_;
  Value escaping_value_ = kFalse;  ///< For kEscaped, as is the next.
  int escape_depth_ = 0;
  /// The lowest object that the current call has changed, or 0 for an existing one.
  uint64_t oldest_write_ = UINT64_MAX;
  std::vector<std::pair<Value*, Value>> undo_log_;
};

}  // namespace

void Profile::mark_code() const {
  for (const Scope& scope : scopes) {
    scope.code->mark();
    for (const Site& site : scope.sites) {
      for (const Callee& callee : site.callees) {
        if (callee.code != nullptr) callee.code->mark();
        for (const Code* clause : callee.clauses) clause->mark();
      }
    }
  }
}

Profile Profile::admit_boxed_floats() const {
  const auto widen_types = [](TypeSet& types) {
    if ((types & kImmediateFloatType) != 0) types |= kBoxedFloatType;
  };
  Profile copy = *this;
  for (Scope& scope : copy.scopes) {
    for (size_t index = 0; index < scope.sites.size(); ++index) {
      Site& site = scope.sites[index];
      if (scope.code->instructions[index].get_opcode() != Opcode::kVectorSet)
        widen_types(site.types);
      std::ranges::for_each(site.argument_types, widen_types);
    }
  }
  return copy;
}

size_t Profile::get_memory_size() const {
  size_t size = 0;
  for (const Scope& scope : scopes) size += std::span(scope.sites).size_bytes();
  return size;
}

TypeSet classify_type(Value value) {
  if (value.is_fixnum()) return kFixnumType;
  if (value.is_immediate_float()) return kImmediateFloatType;
  if (has_type(value, ObjectType::kFloat) || is_differentiated_float(value)) return kBoxedFloatType;
  return has_type(value, ObjectType::kRatio) ? kRatioType : kOtherType;
}

ProfileResult profile_iteration(CallContext& call, const Value* frame, int head,
                                int64_t instruction_count, Profile& profile,
                                ProfileOptions options) {
  const Profile::Position start = {0, head};
  return profile_remainder(call, frame, head, {&start, 1}, instruction_count, profile, options);
}

ProfileResult profile_remainder(CallContext& call, const Value* frame, int head,
                                std::span<const Profile::Position> positions,
                                int64_t instruction_count, Profile& profile,
                                ProfileOptions options) {
  return Profiler(call, profile, options, instruction_count).run_iteration(frame, head, positions);
}

}  // namespace alate::loops
