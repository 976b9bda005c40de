#include "builtins/data/array_operations.h"
#include "builtins/ports/port_arguments.h"
#include "data/printer.h"
#include "objects/output_port.h"
#include "process/messaging/request.h"
#include "vm/invoke_builtin.h"

namespace alate {
namespace {

using PortArgument = std::optional<Value>;

Value write_text(CallContext& call, PortArgument port, std::string_view text) {
  return write_to_port(call, get_output_port(call, port, PortMode::kTextual), text);
}

template <bool kIsDisplay, bool kLabelsShared>
Value write_value(CallContext& call, Value value, PortArgument port) {
  return write_text(
      call, port, format_value(value, {.is_display = kIsDisplay, .labels_shared = kLabelsShared}));
}

Value write_newline(CallContext& call, PortArgument port) { return write_text(call, port, "\n"); }

/// Returns false if `byte` needs the general path.
template <PortMode kMode>
bool try_append_byte(CallContext& call, PortArgument port, char byte) {
  return try_transfer(
      port ? *port : get_current_port(call, StandardStream::kOutput), BoundObject::kOutput, kMode,
      [byte](Port& target) { return static_cast<OutputPort&>(target).append_single_byte(byte); });
}

Value write_character(CallContext& call, char32_t character, PortArgument port) {
  if (character < 0x80 &&
      try_append_byte<PortMode::kTextual>(call, port, static_cast<char>(character))) {
    return kUnspecified;
  }
  return write_text(call, port, encode_utf8({&character, 1}));
}

Value write_string(CallContext& call, StringRef string, PortArgument port,
                   std::optional<size_t> start, std::optional<size_t> end) {
  const auto range = select_range(string, start, end);
  return write_text(call, port, encode_utf8({range.data(), range.size()}));
}

Value write_byte(CallContext& call, Value byte, PortArgument port) {
  if (!byte.is_fixnum() || static_cast<uint64_t>(byte.get_fixnum()) > UINT8_MAX) {
    throw_type_error("an exact integer in [0, 255]", byte);
  }
  const auto element = static_cast<char>(byte.get_fixnum());
  if (try_append_byte<PortMode::kBinary>(call, port, element)) return kUnspecified;
  return write_to_port(call, get_output_port(call, port, PortMode::kBinary), {&element, 1});
}

Value write_bytevector(CallContext& call, BytevectorRef bytes, PortArgument port,
                       std::optional<size_t> start, std::optional<size_t> end) {
  const size_t size = select_range(bytes, start, end).size();
  return write_to_port(call, get_output_port(call, port, PortMode::kBinary),
                       get_bytes(bytes).substr(start.value_or(0), size));
}

Value write_utf8(CallContext& call, BytevectorRef bytes, Value port) {
  return write_text(call, port, get_bytes(bytes));
}

Value flush_port(CallContext& call, PortArgument port) {
  BoundObject& object = get_output_port(call, port, PortMode::kAny);
  if (object.has_flag(BoundObject::kConsole)) return flush_console(call, object);
  if (object.has_flag(BoundObject::kSocket) && !may_change(object)) return call.suspend();
  return perform_operation(call, object, {OperationKind::kFlush});
}

constexpr Builtin kOutputBuiltins[] = {
    {"(display value [port])", "Writes `value` for people: strings and characters without quoting.",
     invoke_builtin<write_value<true, false>>},
    {"(write value [port])", "Writes `value` so that `read` can read it, with labels for cycles.",
     invoke_builtin<write_value<false, false>>},
    {"(write-simple value [port])", "The same as `write`, which labels only cycles.",
     invoke_builtin<write_value<false, false>>},
    {"(write-shared value [port])", "Writes `value` with labels for all shared structure.",
     invoke_builtin<write_value<false, true>>},
    {"(newline [port])", "Writes a line feed.", invoke_builtin<write_newline>},
    {"(write-char character [port])", "Writes one character.", invoke_builtin<write_character>},
    {"(write-string string [port start end])",
     "Writes the characters of `string`, as one operation.", invoke_builtin<write_string>},
    {"(write-u8 byte [port])", "Writes one byte.", invoke_builtin<write_byte>},
    {"(write-bytevector bytevector [port start end])",
     "Writes the bytes of `bytevector`, as one operation.", invoke_builtin<write_bytevector>},
    {"(%write-utf8 bytevector port)", "Writes valid UTF-8 to a textual port.",
     invoke_builtin<write_utf8>},
    {"(flush-output-port [port])", "Passes buffered output to the operating system.",
     invoke_builtin<flush_port>},
};

const BuiltinTopic kTopic("Output", kOutputBuiltins);

}  // namespace
}  // namespace alate
