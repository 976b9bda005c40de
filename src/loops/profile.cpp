// An interpreter for one iteration, which records what it sees and leaves no effect.
#include "loops/profile.h"

#include <fmt/format.h>

#include <boost/range/adaptor/reversed.hpp>

#include "loops/intrinsics/callbacks.h"
#include "loops/intrinsics/intrinsics.h"
#include "loops/translation/natural_loops.h"
#include "loops/translation/scratch_detector.h"
#include "objects/shared_cell.h"
#include "value/record_type.h"
#include "vm/fast_arithmetic.h"
#include "vm/instruction_semantics.h"

namespace alate::loops {
namespace {

constexpr ptrdiff_t kMaxAllocatedWords = 1 << 20;
constexpr int kMaxCallDepth = 24;
constexpr size_t kMaxScopeCount = 1000;

class Profiler {
 public:
  Profiler(CallContext& call, Profile& profile, bool allows_new_callees, int64_t instruction_count)
      : call_(call),
        heap_(call.get_heap()),
        profile_(profile),
        allows_new_callees_(allows_new_callees),
        initial_registers_(heap_.registers),
        remaining_count_(instruction_count) {}

  ProfileResult run_iteration(const Value* frame, int head,
                              std::span<const Profile::Position> positions) {
    const Code& code = ClosureRef(frame[0]).get_code();
    if (profile_.scopes.empty()) add_scope(code);
    if (Profile::Scope& scope = profile_.scopes[0]; scope.code != &code) {
      if (!has_same_structure(code, *scope.code)) return {};
      record_bits(scope.has_variable_literals, true);
    }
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
    const Value parameters = call_.get_dynamic(DynamicRegister::kParameters);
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
    call_.set_dynamic(DynamicRegister::kParameters, parameters);
    for (Profile::Scope& scope : profile_.scopes) {
      for (Profile::Site& site : scope.sites) record_pass_count(site);
    }
    heap_.registers.fuel = heap_.needs_collection() ? -1 : initial_registers_.fuel;
    result_.instruction_count = initial_count - remaining_count_;
    return std::move(result_);
  }

 private:
  static void require(bool condition, const char* reason = "raises an error") {
    if (!condition) [[unlikely]]
      throw Unsupported{reason};
  }

  int add_scope(const Code& code) {
    require(profile_.scopes.size() < kMaxScopeCount, "makes too many different calls");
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
           (has_type(value, ObjectType::kVector) || has_type(value, ObjectType::kF64Vector));
  }

  /// Saves words [begin, end) of `object`, counting any header.
  void save_words(Value object, size_t begin, size_t end) {
    require(!is_in_shared_space(object), "stores into data that is shared or read-only");
    Value* const words = object.get_address();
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
    constexpr int64_t kLengthMargin = 64;
    site.max_length = length + length / 2 + kLengthMargin;
    result_.has_grown = true;
  }

  /// Records where the association list has `key`, if that is near its start.
  static void record_position(Profile::Site& site, Value list, Value key) {
    for (site.last_length = 0; list.is_pair() && site.last_length < kMaxVirtualListLength;
         ++site.last_length, list = get_cdr(list)) {
      if (get_car(list).is_pair() && get_car(get_car(list)) == key) return;
    }
  }

  void record_sequences(Profile::Site& site, std::span<const Value> arguments) {
    for (size_t position = 0; position < std::min(arguments.size(), site.sequence_types.size());
         ++position) {
      Value sequence = arguments[position];
      if (is_existing_array(sequence)) scratch_detector_.record_load(sequence, 0);
      site.sequence_types[position] =
          sequence.is_object() ? get_header(sequence).get_type() : kPairType;
      int64_t length = sequence.is_object()
                           ? static_cast<int64_t>(get_header(sequence).get_word_count() - 1)
                           : 0;
      for (; sequence.is_pair() && length <= kMaxPrivateWordCount; ++length) {
        if (site.argument_types.empty()) site.argument_types.resize(1);
        record_type(site.argument_types[0], get_car(sequence));
        sequence = get_cdr(sequence);
      }
      record_length(site, length);
    }
  }

  Value call_builtin(Profile::Site& site, const Builtin& builtin,
                     std::span<const Value> arguments) {
    if (find_intrinsic(builtin) == nullptr)
      throw Unsupported{fmt::format("calls {}", builtin.get_name())};
    switch (builtin.effect) {
      case BuiltinEffect::kAllocatesArray:
        require(arguments[0].is_fixnum());
        record_length(site, arguments[0].get_fixnum());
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
        save_words(arguments[0], index + 1, index + 2);
        if (is_existing_array(arguments[0]) && is_float(arguments[2]))
          scratch_detector_.record_store(site, arguments[0], index, index + 1);
        break;
      }
      default:
        break;
    }
    const int64_t fuel = heap_.registers.fuel;
    const Value result = builtin.entry.function(call_, arguments.data(), arguments.size());
    remaining_count_ -= fuel - heap_.registers.fuel;
    require(result != kSignal);
    require(!has_type(result, ObjectType::kBignum), "computes with integers of over 63 bits");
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
        return callee.scope_index;
      }
      if (body == nullptr || body != code || callee.scope_index < 0 ||
          !has_same_structure(*code, *callee.code))
        continue;
      bool& has_variable_literals = profile_.scopes[callee.scope_index].has_variable_literals;
      if (!allows_new_callees_) record_bits(has_variable_literals, true);
      if (has_variable_literals) return callee.scope_index;
    }
    constexpr size_t kMaxCalleeCount = 8;
    require(site.callees.size() < (allows_new_callees_ ? kMaxCalleeCount : 1),
            "calls too many different procedures from one call site");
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

  Value call_procedure(Profile::Site& site, int depth, Value callee,
                       std::span<const Value> arguments) {
    if (ParameterRef::matches(callee) && arguments.empty()) {
      record_callee(site, callee, nullptr);
      record_position(site, call_.get_dynamic(DynamicRegister::kParameters), load_slot(callee, 0));
      return get_parameter_value(call_, ParameterRef(callee));
    }
    require(callee.is_closure());
    const ClosureRef closure(callee);
    const ClosureRef clause = select_clause(closure, arguments.size());
    const Code& code = clause.get_code();
    require(code.accepts(arguments.size()));
    if (code.builtin != nullptr) {
      record_callee(site, callee, nullptr);
      return call_builtin(site, *code.builtin, arguments);
    }

    require(depth + 1 < kMaxCallDepth, "recurses too deeply");
    // As in a backtracking search. Each depth would need its own compilation.
    require(depth > 0 || &code != profile_.scopes[0].code, "calls the procedure that contains it");
    const int scope_index = record_callee(site, callee, &code);
    const size_t required_count = code.get_definition().required_count;
    std::vector<Value>& registers = frames_[depth + 1];
    if (registers.size() < code.register_count) registers.resize(code.register_count);
    registers[0] = clause;
    copy_registers(arguments.data(), required_count, registers.data() + 1);
    if (code.get_definition().has_rest) {
      registers[1 + required_count] = heap_.make_list(arguments.subspan(required_count));
    }
    return run_frame(profile_.scopes[scope_index], depth + 1, 0);
  }

  Value apply_procedure(Profile::Site& site, int depth, Value callee, Value list) {
    std::vector<Value> arguments;
    for (; list.is_pair() && arguments.size() < kMaxVirtualListLength; list = get_cdr(list)) {
      site.argument_types.resize(std::max(site.argument_types.size(), arguments.size() + 1));
      record_type(site.argument_types[arguments.size()], get_car(list));
      arguments.push_back(get_car(list));
    }
    require(list.is_null(), "applies a procedure to a long list");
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
      case Opcode::kMove: return *b;
      case Opcode::kLoadConstant: return code.constants[c];
      case Opcode::kLoadInteger: return Value::from_fixnum(c);
      case Opcode::kLoadFree: return ClosureRef(registers[0]).get_free_variable(c);
      case Opcode::kLoadGlobal:
      case Opcode::kLoadGlobalCell: return load_global(site, instruction, registers);
      case Opcode::kLoadDynamic: return call_.get_dynamic(static_cast<DynamicRegister>(c));
      case Opcode::kMakeClosure: return make_closure(heap_, ClosureRef(registers[0]), c, b);
      case Opcode::kMakeVariable: return make_variable(heap_, *b, code.constants[c]);
      case Opcode::kMakeRecord: return make_record(heap_, code.constants[c], b);
      case Opcode::kRecordRef: return load_slot(*b, get_field_slot(*b, c));
      case Opcode::kCall: return call_procedure(site, depth, *b, {b + 1, b + 1 + c});
      case Opcode::kAddInteger: return try_add(heap_, *b, Value::from_fixnum(c));
      case Opcode::kAdd: return try_add(heap_, *b, registers[c]);
      case Opcode::kSubtract: return try_subtract(heap_, *b, registers[c]);
      case Opcode::kMultiply: return try_multiply(heap_, *b, registers[c]);
      case Opcode::kDivide: return combine_floats(heap_, *b, registers[c], std::divides());
      case Opcode::kNumberEqual: return try_compare(*b, registers[c], std::equal_to());
      case Opcode::kLess: return try_compare(*b, registers[c], std::less());
      case Opcode::kLessOrEqual: return try_compare(*b, registers[c], std::less_equal());
      case Opcode::kGreater: return try_compare(*b, registers[c], std::greater());
      case Opcode::kGreaterOrEqual: return try_compare(*b, registers[c], std::greater_equal());
      case Opcode::kIsEq: return Value::from_boolean(*b == registers[c]);
      case Opcode::kIsPair: return Value::from_boolean(b->is_pair());
      case Opcode::kIsNull: return Value::from_boolean(b->is_null());
      case Opcode::kNot: return Value::from_boolean(b->is_false());
      case Opcode::kCar: return b->is_pair() ? get_car(*b) : kSignal;
      case Opcode::kCdr: return b->is_pair() ? get_cdr(*b) : kSignal;
      // clang-format on
      case Opcode::kIsRecord:
        return Value::from_boolean(RecordRef::matches(*b) &&
                                   is_record_type_accepted(load_slot(*b, 0), code.constants[c]));
      case Opcode::kSetFree:
        require(a->is_closure() && heap_.is_young(*a) &&
                a->get_address() >= initial_registers_.top &&
                static_cast<size_t>(c) < ClosureRef(*a).get_free_count());
        initialize_slot(*a, ClosureRef::kFirstFreeSlot + c, *b);
        return kUnspecified;
      case Opcode::kRecordSet: {
        const size_t slot = get_field_slot(*a, c);
        save_words(*a, slot + 1, slot + 2);
        heap_.store_slot(*a, slot, *b);
        return kUnspecified;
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
        if (static_cast<DynamicRegister>(c) == DynamicRegister::kParameters) {
          call_.set_dynamic(DynamicRegister::kParameters, *a);
          return kUnspecified;
        }
        [[fallthrough]];
      case Opcode::kCaptureFrames:
      case Opcode::kReturnToFrames:
        throw Unsupported{"uses a continuation, guard or dynamic-wind"};
      default:
        return kSignal;
    }
  }

  /// As run_frame, for a copy of `frame`, after running its callees.
  Value resume_frames(const Value* frame, std::span<const Profile::Position> positions, int depth) {
    auto [scope_index, index] = positions[depth];
    Profile::Scope& scope = profile_.scopes[scope_index];
    frames_[depth].assign(frame, frame + scope.code->register_count);
    if (depth + 1 < std::ssize(positions)) {
      const Instruction call = scope.code->instructions[index];
      const Value result = resume_frames(frame + call.get_b(), positions, depth + 1);
      record_type(scope.sites[index++].types, frames_[depth][call.get_a()] = result);
    }
    return run_frame(scope, depth, index);
  }

  /// Returns the frame's result. The frame at depth 0 returns whether it reached `head_` again.
  Value run_frame(Profile::Scope& scope, int depth, int start) {
    Value* const registers = frames_[depth].data();
    const Code& code = ClosureRef(registers[0]).get_code();
    bool is_back_edge = false;
    for (int index = start;;) {
      if (depth == 0 && is_back_edge && index == head_) return kTrue;
      if (depth == 0 && !members_[index]) return kFalse;
      const Instruction instruction = code.instructions[index];
      const Opcode opcode = instruction.get_opcode();
      Profile::Site& site = scope.sites[index];
      if (site.count++ == 0) result_.has_grown = true;
      --remaining_count_;
      if (index == 0 || opcode == Opcode::kLoop) {
        result_.is_truncated = remaining_count_ <= 0 ||
                               heap_.registers.top - initial_registers_.top >= kMaxAllocatedWords;
        require(!result_.is_truncated, "has iterations that are too long");
        if (!std::exchange(is_back_edge, false)) record_pass_count(site);
        ++site.current_pass_count;
      }
      Value& a = registers[instruction.get_a()];
      const Value* const b = registers + instruction.get_b();
      const int c = static_cast<int>(instruction.get_c());
      Value result;
      switch (opcode) {
        case Opcode::kJump:
        case Opcode::kJumpIfFalse:
        case Opcode::kJumpIfTrue:
          if (opcode == Opcode::kJump || a.is_false() == (opcode == Opcode::kJumpIfFalse)) {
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
          result = evaluate_instruction(site, depth, code, instruction, registers);
          if (result == kSignal) result = run_primitive(site, instruction, registers);
          if (get_opcode_info(opcode).operands[0] == Operand::kWrite)
            record_type(site.types, a = result);
          ++index;
          continue;
      }
      record_type(site.types, result);
      return result;
    }
  }

  CallContext& call_;
  Heap& heap_;
  Profile& profile_;
  const bool allows_new_callees_;
  const Heap::Registers initial_registers_;
  ProfileResult result_;
  ScratchDetector scratch_detector_;
  int64_t remaining_count_;
  int head_ = 0;
  std::vector<bool> members_;
  std::vector<Value> frames_[kMaxCallDepth];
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

size_t Profile::get_memory_size() const {
  size_t size = 0;
  for (const Scope& scope : scopes) size += std::span(scope.sites).size_bytes();
  return size;
}

TypeSet classify_type(Value value) {
  if (value.is_fixnum()) return kFixnumType;
  if (value.is_immediate_float()) return kImmediateFloatType;
  if (has_type(value, ObjectType::kFloat)) return kBoxedFloatType;
  return has_type(value, ObjectType::kRatio) ? kRatioType : kOtherType;
}

ProfileResult profile_iteration(CallContext& call, const Value* frame, int head,
                                int64_t instruction_count, Profile& profile,
                                bool allows_new_callees) {
  const Profile::Position start = {0, head};
  return profile_remainder(call, frame, head, {&start, 1}, instruction_count, profile,
                           allows_new_callees);
}

ProfileResult profile_remainder(CallContext& call, const Value* frame, int head,
                                std::span<const Profile::Position> positions,
                                int64_t instruction_count, Profile& profile,
                                bool allows_new_callees) {
  return Profiler(call, profile, allows_new_callees, instruction_count)
      .run_iteration(frame, head, positions);
}

}  // namespace alate::loops
