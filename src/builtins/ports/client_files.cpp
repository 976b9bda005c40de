#include "builtins/ports/client_files.h"

#include <sys/stat.h>

#include <filesystem>

#include "bytecode/named_procedure.h"
#include "compiler/syntax/source_files.h"
#include "data/lists.h"
#include "node/proxy/home_call.h"
#include "objects/standard_ports.h"
#include "process/file_flush.h"
#include "process/workers/worker.h"
#include "value/symbol.h"
#include "vm/invoke_builtin.h"

namespace alate {
namespace {

/// Ends a compilation that needs the client's file `path`.
struct SourceRequest {
  std::string path;
};

bool uses_client_files() {
  const Process& process = Worker::get_current().get_process();
  return process.flags.uses_client_files && process.owner->get_id().client != get_local_node_id();
}

[[noreturn]] void throw_missing_client_error(const std::string& path) {
  throw SchemeError(ErrorKind::kFile,
                    "the relative path " + path +
                        " names a file of the client, but a job or a daemon's task has no client; "
                        "use an absolute path");
}

/// Holds (awaited-path (path . content) ...) between the executions of one built-in call.
Value get_fetched_sources_key() {
  static const Value key = intern_permanent_symbol("%fetched-sources");
  return key;
}

/// `files` is a list of (path . content), where the content of a missing file is #f.
std::optional<std::string> find_fetched_source(Value files, const std::string& path) {
  for (const Value file : ListElements(files)) {
    if (convert_argument<std::string>(get_car(file)) != path) continue;
    if (get_cdr(file).is_false()) return std::nullopt;
    return std::string(get_bytes(convert_argument<BytevectorRef>(get_cdr(file))));
  }
  throw SourceRequest{path};
}

Value compile_client_sources(CallContext& call, const std::function<Value()>& compile) {
  Heap& heap = call.get_heap();
  Value state = has_started_request() ? call.get_process_local(get_fetched_sources_key()) : kFalse;
  for (Value files = kNull;;) {
    call.set_process_local(get_fetched_sources_key(), state);
    if (state.is_pair()) {
      const auto path = convert_argument<std::string>(get_car(state));
      const Value content = call_on_client(call, "%find-file-content", path, FileAccess::kRead);
      if (content == kSignal) return kSignal;
      files = heap.make_pair(heap.make_pair(get_car(state), content), get_cdr(state));
      call.set_process_local(get_fetched_sources_key(), kFalse);
    }
    try {
      const RelativeSourceProvider provider(
          [&](const std::string& path) { return find_fetched_source(files, path); },
          [](const std::string& path) { throw_file_error("read", path, ENOENT); });
      return compile();
    } catch (const SourceRequest& request) {
      state = heap.make_pair(heap.make_string(request.path), files);
    }
  }
}

/// Reading a pipe or a device would be an effect, which another attempt of the task would repeat.
template <bool kIsOptional>
Value read_file_content(Heap& heap, const std::string& path) {
  std::error_code error;
  if (const auto status = std::filesystem::status(path, error); !is_regular_file(status)) {
    if (kIsOptional) return kFalse;
    if (error) throw_file_error("open", path, error.value());
    throw SchemeError(ErrorKind::kFile,
                      "cannot open " + path + ": a task reads only regular files of its client");
  }
  const std::unique_ptr<FILE, int (*)(FILE*)> file(std::fopen(path.c_str(), "rbe"), std::fclose);
  struct stat status = {};
  if (!file || ::fstat(fileno(file.get()), &status) != 0) throw_file_error("open", path);
  const auto content = heap.allocate_array<BytevectorRef>(status.st_size);
  const std::span<uint8_t> bytes = Heap::get_writable_elements(content);
  const size_t read_size = std::fread(bytes.data(), 1, bytes.size(), file.get());
  const bool has_more = std::fgetc(file.get()) != EOF;
  if (std::ferror(file.get()) != 0) throw_file_error("read", path);
  if (read_size != bytes.size() || has_more)
    throw SchemeError(ErrorKind::kFile, "cannot read " + path + ": its size changed meanwhile");
  return content;
}

constexpr Builtin kClientFileBuiltins[] = {
    {"(%read-file-content path)", "Returns the bytes of a regular file of this node.",
     invoke_builtin<read_file_content<false>>},
    {"(%find-file-content path)", "As `%read-file-content`, but returns #f for any other path.",
     invoke_builtin<read_file_content<true>>},
};
const BuiltinTopic kTopic("Ports and files", kClientFileBuiltins);

}  // namespace

bool is_client_path(const std::string& path) {
  return !path.starts_with('/') && uses_client_files();
}

Value call_on_client(CallContext& call, std::string_view procedure, const std::string& path,
                     FileAccess access) {
  const NodeId client = get_current_owner().get_id().client;
  if (client == kNoNode) throw_missing_client_error(path);
  if (access == FileAccess::kChange && !acquire_effect_permission()) return call.suspend();
  Heap& heap = call.get_heap();
  const Value start =
      heap.make_list({find_named_procedure(procedure).value(), kNull, heap.make_string(path)});
  return call_at_home(call, get_standard_port(StandardStream::kInput, client), start,
                      /*is_idempotent=*/access == FileAccess::kRead);
}

Value call_with_source_files(CallContext& call, const std::function<Value()>& compile) {
  if (!uses_client_files()) return compile();
  if (get_current_owner().get_id().client != kNoNode) return compile_client_sources(call, compile);
  const RelativeSourceProvider provider([](const std::string&) { return std::nullopt; },
                                        throw_missing_client_error);
  return compile();
}

}  // namespace alate
