// Making, testing and closing ports, and files.

#include <unistd.h>

#include <filesystem>

#include "builtins/ports/client_files.h"
#include "builtins/ports/port_arguments.h"
#include "cluster/jobs/job_file_check.h"
#include "data/unicode.h"
#include "node/components/output_component.h"
#include "objects/file_output_port.h"
#include "objects/input_port.h"
#include "objects/output_port.h"
#include "objects/private_port.h"
#include "process/accounting/file_quota.h"
#include "process/scheduler.h"
#include "process/workers/worker.h"
#include "value/identity.h"
#include "vm/invoke_builtin.h"

namespace alate {
namespace {

using Flag = BoundObject::Flag;

template <Flag kFlag, bool kExpected = true>
bool is_port_with_flag(Heap& heap, Value value) {
  return is_port(value) && get_port(heap, value).has_flag(kFlag) == kExpected;
}

template <StandardStream kStream>
Value get_port_parameter(CallContext& call) {
  return get_current_port(call, kStream);
}

template <Flag kDirection>
Value is_port_open(CallContext& call, Value port) {
  BoundObject& object = get_port(call.get_heap(), port);
  if (!object.has_flag(kDirection)) return kFalse;
  // A console never closes, and its node may have stopped.
  return object.has_flag(BoundObject::kConsole)
             ? kTrue
             : perform_operation(call, object, {OperationKind::kIsOpen});
}

Value close_port(CallContext& call, Value port) {
  BoundObject& object = get_port(call.get_heap(), port);
  return object.has_flag(BoundObject::kConsole)
             ? kUnspecified
             : perform_operation(call, object, {OperationKind::kClose});
}
Value close_input_port(CallContext& call, Value port) {
  return close_port(call, get_input_port(call, port, PortMode::kAny).get_value());
}
Value close_output_port(CallContext& call, Value port) {
  return close_port(call, get_output_port(call, port, PortMode::kAny).get_value());
}

Value open_input_string(Heap& heap, std::string text) {
  return PrivatePort::create(heap, *new InputPort(std::move(text), false));
}
Value open_input_bytevector(Heap& heap, BytevectorRef bytes) {
  return PrivatePort::create(heap, *new InputPort(Bytes(get_bytes(bytes)), true));
}

template <bool kIsBinary>
Value open_memory_output(Heap& heap) {
  return PrivatePort::create(heap, *new MemoryOutputPort(kIsBinary));
}

template <PortMode kMode>
Value get_collected_output(CallContext& call, Value port) {
  return perform_operation(call, get_output_port(call, port, kMode), {OperationKind::kGetOutput});
}

const std::string& check_path(const std::string& path) {
  if (path.find('\0') != std::string::npos)
    throw SchemeError(ErrorKind::kFile, "the path contains a null character");
  return path;
}

/// Returns false if the caller must suspend. At the quota it waits for one collection, which closes
/// the unreachable ports. It also ends a request that an earlier execution of the call has begun.
bool await_file_descriptor() {
  if (has_started_request()) return take_answer().has_value();
  if (has_free_file_descriptor(get_current_owner().get_account().get_share()) || !can_suspend() ||
      !get_runtime().request_census)
    return true;
  const auto start = [](RequestToken token) {
    Worker::get_current().get_process().flags.needs_collection = true;
    get_runtime().request_census([token] { token.complete(); });
  };
  return await_request(start, {.is_restartable = true}).has_value();
}

Value open_client_file_copy(CallContext& call, const std::string& path, bool is_binary) {
  constexpr ByteView kByteOrderMark = "\xEF\xBB\xBF";
  const Value content = call_on_client(call, "%read-file-content", path, FileAccess::kRead);
  if (content == kSignal) return kSignal;
  ByteView bytes = get_bytes(convert_argument<BytevectorRef>(content));
  if (!is_binary && bytes.starts_with(kByteOrderMark)) bytes.remove_prefix(kByteOrderMark.size());
  return PrivatePort::create(call.get_heap(), *new InputPort(Bytes(bytes), is_binary));
}

template <bool kIsBinary>
Value open_input_file(CallContext& call, const std::string& path) {
  if (is_client_path(path)) return open_client_file_copy(call, check_path(path), kIsBinary);
  if (!await_file_descriptor()) return call.suspend();
  std::shared_ptr<void> reservation =
      reserve_file_descriptor(get_current_owner().get_account().get_share());
  Port& port = InputPort::open(check_path(path), kIsBinary);
  port.set_reservation(std::move(reservation));
  return adopt_object(port);
}

template <bool kIsBinary>
Value open_output_file(CallContext& call, const std::string& path) {
  if (is_client_path(path)) {
    return call_on_client(call, kIsBinary ? "open-binary-output-file" : "open-output-file", path,
                          FileAccess::kChange);
  }
  if (!acquire_effect_permission() || !await_file_descriptor()) return call.suspend();
  std::shared_ptr<void> reservation =
      reserve_file_descriptor(get_current_owner().get_account().get_share());
  const GlobalId job_task = get_current_owner().get_id().get_job_task();
  if (Port* port = FileOutputPort::try_open(check_path(path), kIsBinary,
                                            get_global_id(get_current_pid()), job_task)) {
    port->set_reservation(std::move(reservation));
    if (job_task.node != kNoNode) {
      const NodeLock lock;
      announce_job_file(get_node().get_requests(), get_current_owner().get_id().job, job_task);
    }
    if (const NodeId client = get_current_owner().get_id().client;
        client != kNoNode && client != get_local_node_id())
      get_node().get_component<OutputComponent>().announce_file(client);
    return port->get_value();
  }
  constexpr std::chrono::milliseconds kReaderPollInterval{20};
  begin_request({.timeout = kReaderPollInterval, .is_restartable = true});
  return take_answer() ? call.yield_and_retry() : call.suspend();
}

Value has_file(CallContext& call, const std::string& path) {
  if (is_client_path(path)) return call_on_client(call, "file-exists?", path, FileAccess::kRead);
  return Value::from_boolean(access(check_path(path).c_str(), F_OK) == 0);
}

Value list_directory(CallContext& call, const std::string& path) {
  if (is_client_path(path)) return call_on_client(call, "directory-files", path, FileAccess::kRead);
  Heap& heap = call.get_heap();
  std::vector<Value> names;
  try {
    for (const auto& entry : std::filesystem::directory_iterator(check_path(path))) {
      const std::string name = entry.path().filename();
      names.push_back(heap.make_string(name));
      if (find_invalid_utf8(name))
        throw SchemeError(ErrorKind::kFile, "a name in " + path + " is not UTF-8:", {names.back()});
    }
  } catch (const std::filesystem::filesystem_error& error) {
    throw SchemeError(ErrorKind::kFile, "cannot list " + path + ": " + error.code().message());
  }
  std::ranges::sort(names, {}, [](Value name) { return get_text(StringRef(name)); });
  return heap.make_list(names);
}

Value delete_file(CallContext& call, const std::string& path) {
  if (is_client_path(path)) return call_on_client(call, "delete-file", path, FileAccess::kChange);
  if (!acquire_effect_permission()) return call.suspend();
  if (unlink(check_path(path).c_str()) != 0) throw_file_error("delete", path);
  return kUnspecified;
}

constexpr Builtin kPortBuiltins[] = {
    {"(port? value)", "Returns whether `value` is a port.", invoke_builtin<is_port>},
    {"(input-port? value)", "Returns whether `value` is an input port.",
     invoke_builtin<is_port_with_flag<Flag::kInput>>},
    {"(output-port? value)", "Returns whether `value` is an output port.",
     invoke_builtin<is_port_with_flag<Flag::kOutput>>},
    {"(binary-port? value)", "Returns whether `value` is a port of bytes.",
     invoke_builtin<is_port_with_flag<Flag::kBinary>>},
    {"(textual-port? value)", "Returns whether `value` is a port of characters.",
     invoke_builtin<is_port_with_flag<Flag::kBinary, false>>},
    {"(input-port-open? port)", "Returns whether `port` is open for input.",
     invoke_builtin<is_port_open<Flag::kInput>>},
    {"(output-port-open? port)", "Returns whether `port` is open for output.",
     invoke_builtin<is_port_open<Flag::kOutput>>},
    {"(current-input-port)", "A parameter; by default the client's standard input.",
     invoke_builtin<get_port_parameter<StandardStream::kInput>>},
    {"(current-output-port)", "A parameter; by default the client's standard output.",
     invoke_builtin<get_port_parameter<StandardStream::kOutput>>},
    {"(current-error-port)", "A parameter; by default the client's standard error.",
     invoke_builtin<get_port_parameter<StandardStream::kError>>},
    {"(close-port port)", "Closes `port`. Console output ports stay open.",
     invoke_builtin<close_port>},
    {"(close-input-port port)", "Closes an input port.", invoke_builtin<close_input_port>},
    {"(close-output-port port)", "Flushes and closes an output port.",
     invoke_builtin<close_output_port>},
    {"(open-input-string string)", "Returns a port that reads the characters of `string`.",
     invoke_builtin<open_input_string>},
    {"(open-input-bytevector bytevector)", "Returns a port that reads the bytes of `bytevector`.",
     invoke_builtin<open_input_bytevector>},
    {"(open-output-string)", "Returns a port that collects characters.",
     invoke_builtin<open_memory_output<false>>},
    {"(open-output-bytevector)", "Returns a port that collects bytes.",
     invoke_builtin<open_memory_output<true>>},
    {"(get-output-string port)", "Returns what a port from `open-output-string` has collected.",
     invoke_builtin<get_collected_output<PortMode::kTextual>>},
    {"(get-output-bytevector port)",
     "Returns what a port from `open-output-bytevector` has collected.",
     invoke_builtin<get_collected_output<PortMode::kBinary>>},
    {"(open-input-file path)",
     "Opens a UTF-8 file for reading. Any path names a file of this node, except that a relative "
     "one in a job or an unpinned task names a file of the client.",
     invoke_builtin<open_input_file<false>>},
    {"(open-binary-input-file path)", "Opens a file for reading bytes.",
     invoke_builtin<open_input_file<true>>},
    {"(open-output-file path)", "Creates or empties a file for writing UTF-8.",
     invoke_builtin<open_output_file<false>>},
    {"(open-binary-output-file path)", "Creates or empties a file for writing bytes.",
     invoke_builtin<open_output_file<true>>},
    {"(file-exists? path)", "Returns whether there is a file at `path`.", invoke_builtin<has_file>},
    {"(directory-files path)", "Returns the sorted list of the names in a directory.",
     invoke_builtin<list_directory>},
    {"(delete-file path)", "Deletes a file.", invoke_builtin<delete_file>},
};

const BuiltinTopic kTopic("Ports and files", kPortBuiltins);

}  // namespace
}  // namespace alate
