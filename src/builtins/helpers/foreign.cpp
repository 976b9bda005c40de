// Calls of native libraries, for lib/foreign.scm.

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

#include "base/format_count.h"
#include "builtins/helpers/helper_call.h"
#include "bytecode/closure.h"
#include "data/arithmetic.h"
#include "data/errors.h"
#include "data/lists.h"
#include "value/call_limits.h"
#include "vm/invoke_builtin.h"

namespace alate {
namespace {

constexpr std::string_view kTypeNames[] = {"double", "float", "int32",     "int64",     "bool",
                                           "string", "void",  "f64vector", "bytevector"};
constexpr size_t kMaxArgumentCount = 127;
constexpr size_t kBufferAlignment = 64;
constexpr char kTerminator = '\0';
/// Follows each vector. As doubles these are signaling NaNs, so a read past the end shows in the
/// result, and arithmetic in place changes them.
constexpr ByteView kGuardBytes = "\x5A\xC3\x96\x69\x3C\xA5\xF1\xFF\x5A\xC3\x96\x69\x3C\xA5\xF1\xFF";

ForeignType parse_type(Value name, bool is_result) {
  const auto* const entry =
      std::ranges::find(kTypeNames, is_symbol(name) ? get_symbol_name(name) : "");
  const auto type = static_cast<ForeignType>(entry - kTypeNames);
  if (is_result && type > ForeignType::kVoid)
    throw_type_error("a result type of double, float, int32, int64, bool, string or void", name);
  if (entry == std::end(kTypeNames) || (!is_result && type == ForeignType::kVoid)) {
    throw_type_error(
        "an argument type of double, float, int32, int64, bool, string, f64vector or bytevector",
        name);
  }
  return type;
}

std::string convert_c_string(Value string) {
  std::string text = convert_argument<std::string>(string);
  if (text.find('\0') != std::string::npos) throw_type_error("a string without #\\null", string);
  return text;
}

/// `library` is the content, or the name of a library that every node has loaded.
Value make_signature(Heap& heap, Value library, Value symbol, Value argument_types,
                     Value result_type) {
  const bool has_content = BytevectorRef::matches(library);
  const std::string system_library = has_content ? "" : convert_c_string(library);
  const std::string symbol_name = convert_c_string(symbol);
  Bytes types;
  for (const Value name : ListElements(argument_types))
    types += static_cast<char>(parse_type(name, /*is_result=*/false));
  if (types.size() > kMaxArgumentCount)
    throw_error("a function has at most {} arguments, but got {}", kMaxArgumentCount, types.size());
  const ForeignSignature signature{
      compute_content_hash(has_content ? get_raw_bytes(library) : system_library), system_library,
      symbol_name, types, parse_type(result_type, /*is_result=*/true)};
  return heap.make_bytevector(signature.encode());
}

ForeignSlot convert_scalar(ForeignType type, Value value) {
  if (type == ForeignType::kBool) {
    if (!value.is_boolean()) throw_type_error("a boolean", value);
    return value == kTrue;
  }
  if (type == ForeignType::kDouble || type == ForeignType::kFloat) {
    if (!is_number(value)) throw_type_error("a real number", value);
    const double number = convert_to_double(value);
    return type == ForeignType::kDouble ? std::bit_cast<uint64_t>(number)
                                        : std::bit_cast<uint32_t>(static_cast<float>(number));
  }
  const std::optional<int64_t> number = convert_to_int64(value);
  if (!number || (type == ForeignType::kInt32 && !std::in_range<int32_t>(*number)))
    throw_type_error(
        type == ForeignType::kInt32 ? "an exact integer of 32 bits" : "an exact integer of 64 bits",
        value);
  return *number;
}

Value convert_result_slot(Heap& heap, ForeignType type, ForeignSlot slot, ByteReader& strings) {
  switch (type) {
    case ForeignType::kDouble:
      return heap.make_float(std::bit_cast<double>(slot));
    case ForeignType::kFloat:
      return heap.make_float(std::bit_cast<float>(static_cast<uint32_t>(slot)));
    case ForeignType::kInt32:
      return Value::from_fixnum(static_cast<int32_t>(slot));
    case ForeignType::kInt64:
      return make_integer(heap, static_cast<int64_t>(slot));
    case ForeignType::kBool:
      return Value::from_boolean(static_cast<uint8_t>(slot) != 0);
    case ForeignType::kString:
      return slot == 0 ? kFalse : heap.make_string(strings.read_bytes());
    default:
      return kUnspecified;
  }
}

/// The arguments of a batch of calls, and their layout in the request. A process that has suspended
/// computes the same layout again.
class CallBatch {
 public:
  /// `arguments` has those of each call in turn.
  CallBatch(const ForeignSignature& signature, size_t call_count, std::vector<Value> arguments)
      : signature_(signature), call_count_(call_count), arguments_(std::move(arguments)) {}

  /// Appends the slots, and then each string and each distinct vector.
  void write_arguments(HelperChannel& channel) const {
    channel.write_varint(call_count_);
    const size_t first_slot_offset = channel.get_size();
    check_temporary_size(get_slots_size(), "the foreign calls");
    channel.extend(get_slots_size());
    boost::unordered_flat_map<uint64_t, size_t> vector_offsets;
    const size_t arity = signature_.argument_types.size();
    for (size_t call = 0; call < call_count_; ++call) {
      for (size_t index = 0; index < arity; ++index) {
        const ForeignSlot slot = write_argument(channel, call, index, vector_offsets);
        const size_t offset = first_slot_offset + (call * (arity + 1) + index) * sizeof(slot);
        UncheckedWriter(channel.get_data() + offset).write_fixed(slot);
      }
    }
  }

  /// `slots` begins at the first slot of `request`. Copies what the calls have written to the
  /// vectors, all or nothing, and returns the list of results.
  Value read_results(Heap& heap, ByteView request, ByteReader slots, ByteReader strings) const {
    std::vector<std::pair<Value, ByteView>> changes;
    boost::unordered_flat_map<uint64_t, size_t> vector_offsets;
    ListBuilder results(heap);
    const size_t arity = signature_.argument_types.size();
    for (size_t call = 0; call < call_count_; ++call) {
      for (size_t index = 0; index < arity; ++index) {
        const auto offset = slots.read_fixed<ForeignSlot>();
        const Value vector = arguments_[call * arity + index];
        if (signature_.get_argument_type(index) < ForeignType::kF64Vector ||
            !vector_offsets.emplace(vector.get_bits(), offset).second)
          continue;
        const ByteView content = read_vector(request, offset, get_raw_bytes(vector).size());
        if (content == get_raw_bytes(vector)) continue;
        Heap::ensure_writable(vector);
        changes.emplace_back(vector, content);
      }
      results.append_element(convert_result_slot(heap, signature_.result_type,
                                                 slots.read_fixed<ForeignSlot>(), strings));
    }
    for (const auto& [vector, content] : changes)
      copy_bytes(content, const_cast<char*>(get_raw_bytes(vector).data()));
    return results.finish_list();
  }

 private:
  size_t get_slots_size() const { return (arguments_.size() + call_count_) * sizeof(ForeignSlot); }

  static ByteView read_vector(ByteView request, size_t offset, size_t size) {
    ByteReader reader(request);
    reader.read_raw(offset);
    const ByteView content = reader.read_raw(size);
    if (reader.read_raw(kGuardBytes.size()) != kGuardBytes)
      throw_decode_error("the function wrote past the end of a vector");
    return content;
  }

  static size_t write_buffer(HelperChannel& channel, ByteView content, ByteView suffix) {
    check_temporary_size(channel.get_size() + content.size(), "the foreign calls");
    channel.extend(-channel.get_size() % kBufferAlignment);
    const size_t offset = channel.get_size();
    channel.write_raw(content);
    channel.write_raw(suffix);
    return offset;
  }

  ForeignSlot write_argument(HelperChannel& channel, size_t call, size_t index,
                             boost::unordered_flat_map<uint64_t, size_t>& vector_offsets) const {
    const ForeignType type = signature_.get_argument_type(index);
    const Value value = arguments_[call * signature_.argument_types.size() + index];
    try {
      if (!is_pointer_type(type)) return convert_scalar(type, value);
      if (type == ForeignType::kString)
        return write_buffer(channel, convert_c_string(value), view_as_bytes(&kTerminator));
      if (type == ForeignType::kF64Vector) convert_argument<F64VectorRef>(value);
      if (type != ForeignType::kF64Vector) convert_argument<BytevectorRef>(value);
      const auto [entry, is_new] = vector_offsets.try_emplace(value.get_bits());
      if (is_new) entry->second = write_buffer(channel, get_raw_bytes(value), kGuardBytes);
      return entry->second;
    } catch (SchemeError& error) {
      error.message =
          fmt::format("argument {} of {}: {}", index + 1, signature_.symbol, error.message);
      throw;
    }
  }

  const ForeignSignature& signature_;
  size_t call_count_;
  std::vector<Value> arguments_;
};

/// Returns the list of results, or kSignal. With no call, it only loads the function.
Value run_calls(CallContext& call, StringRef label, BytevectorRef encoded_signature, Value content,
                size_t call_count, std::vector<Value> arguments, size_t arity) {
  const auto signature = ForeignSignature::decode(get_bytes(encoded_signature));
  if (call_count > 0 && arity != signature.argument_types.size()) {
    throw_error("{}: expected {}, but got {}", encode_utf8(label),
                format_count(signature.argument_types.size(), "argument"), arity);
  }
  const CallBatch batch(signature, call_count, std::move(arguments));
  HelperCall helper(
      HelperOperation::kCallForeign, [label] { return encode_utf8(label); },
      signature.library_hash);
  const bool has_reply = helper.await_reply([&](HelperChannel& channel) {
    const bool needs_content = BytevectorRef::matches(content) && !helper.has_library();
    channel.write_bytes(get_bytes(encoded_signature));
    channel.write_bytes(needs_content ? get_raw_bytes(content) : "");
    batch.write_arguments(channel);
  });
  if (!has_reply) return call.suspend();
  // Only the nodes that call the function need the libraries that it depends on.
  if (call_count == 0 && helper.get_status() == HelperStatus::kLacksDependency) return kNull;
  const ByteReader strings(helper.get_reply());
  helper.mark_library_loaded();
  call.get_heap().charge_fuel(1000 + helper.get_request().size() / 8);
  return helper.decode_reply([&] {
    ByteReader request(helper.get_request());
    request.read_fixed<HelperOperation>();
    request.read_bytes();
    request.read_bytes();
    request.read_varint();
    return batch.read_results(call.get_heap(), helper.get_request(), request, strings);
  });
}

Value call_function(CallContext& call, StringRef label, BytevectorRef signature, Value content,
                    Value argument_list) {
  std::vector<Value> arguments = get_list_elements(argument_list);
  const size_t arity = arguments.size();
  const Value results = run_calls(call, label, signature, content, 1, std::move(arguments), arity);
  return results == kSignal ? kSignal : get_car(results);
}

Value map_function(CallContext& call, StringRef label, BytevectorRef signature, Value content,
                   Value list_of_lists) {
  const std::vector<Value> lists = get_list_elements(list_of_lists);
  size_t call_count = lists.empty() ? 0 : SIZE_MAX;
  for (const Value list : lists) call_count = std::min(call_count, get_list_length(list));
  check_temporary_size(call_count * lists.size() * sizeof(Value), "the foreign calls");
  std::vector<Value> arguments(call_count * lists.size());
  for (size_t index = 0; index < lists.size(); ++index) {
    Value tail = lists[index];
    for (size_t row = 0; row < call_count; ++row, tail = get_cdr(tail))
      arguments[row * lists.size() + index] = get_car(tail);
  }
  return run_calls(call, label, signature, content, call_count, std::move(arguments), lists.size());
}

Value locate_library(CallContext& call, Value name) {
  const std::string text = convert_c_string(name);
  HelperCall helper(HelperOperation::kLocateLibrary, [] { return "foreign-procedure"; });
  if (!helper.await_reply([&](HelperChannel& channel) { channel.write_bytes(text); }))
    return call.suspend();
  helper.discard_helper();  // It has mapped the installed file, which may be overwritten.
  try {
    return helper.get_reply().empty() ? kFalse : call.get_heap().make_string(helper.get_reply());
  } catch (SchemeError& error) {
    error.kind = ErrorKind::kFile;
    throw;
  }
}

Value get_only_free_variable(Value procedure) {
  const bool has_one = procedure.is_closure() && ClosureRef(procedure).get_free_count() == 1;
  return has_one ? ClosureRef(procedure).get_free_variable(0) : kFalse;
}

constexpr Builtin kForeignBuiltins[] = {
    {"(%locate-library name)",
     "Returns the path that the dynamic loader selects, or #f for a part of the C library.",
     invoke_builtin<locate_library>},
    {"(%make-foreign-signature library symbol argument-types result-type)",
     "Checks and encodes a signature. `library` is a content, or a part of the C library's name.",
     invoke_builtin<make_signature>},
    {"(%call-foreign label signature content arguments)", "Makes one call in a helper process.",
     invoke_builtin<call_function>},
    {"(%map-foreign label signature content lists)",
     "Makes a batch of calls in a helper process. With no list, it only loads the function.",
     invoke_builtin<map_function>},
    {"(%get-only-free-variable procedure)", "Returns #f unless `procedure` has exactly one.",
     invoke_builtin<get_only_free_variable>},
};

const BuiltinTopic kTopic("Native libraries", kForeignBuiltins);

}  // namespace
}  // namespace alate
