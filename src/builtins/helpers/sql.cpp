// SQL and Parquet in a helper process, for lib/tables/sql.scm. A table is a list of
// (symbol . vector).

#include <glob.h>

#include <filesystem>

#include "builtins/helpers/helper_call.h"
#include "builtins/helpers/table_conversion.h"
#include "builtins/ports/client_files.h"
#include "data/errors.h"
#include "data/lists.h"
#include "objects/port.h"
#include "process/runtime.h"
#include "vm/invoke_builtin.h"

namespace alate {
namespace {

/// Returns `read_reply(reply)`, or kSignal.
Value call_sql_helper(CallContext& call, HelperOperation operation, const std::string& label,
                      auto&& write_request, auto&& read_reply) {
  HelperCall helper(operation, [&] { return label; });
  const bool has_reply = helper.await_reply([&](HelperChannel& channel) {
    const bool is_task = get_current_owner().get_id().task_depth > 0;
    channel.write_varint(is_task ? 1 : get_runtime().pool.get_slots().size());
    prefix_errors(label, [&] { write_request(channel); });
  });
  if (!has_reply) return call.suspend();
  const ByteView reply = helper.get_reply();
  return helper.decode_reply(
      [&] { return prefix_errors(label, [&] { return read_reply(reply); }); });
}

Value call_for_table(CallContext& call, HelperOperation operation, const std::string& label,
                     auto&& write_request) {
  return call_sql_helper(call, operation, label, write_request, [&](ByteView reply) {
    ByteReader reader(reply);
    return decode_table(call.get_heap(), read_table(reader));
  });
}

void write_strings(HelperChannel& channel, Value strings) {
  for (const Value string : ListElements(strings))
    channel.write_bytes(convert_argument<std::string>(string));
}

Value run_query(CallContext& call, const std::string& query, Value tables, Value parameters) {
  return call_for_table(call, HelperOperation::kRunQuery, "sql", [&](HelperChannel& channel) {
    channel.write_bytes(query);
    encode_table(call.get_heap(), parameters, channel);
    channel.write_varint(get_list_length(tables));
    for (const Value entry : ListElements(tables)) {
      const auto name = convert_argument<std::string>(convert_argument<PairRef>(entry).get_car());
      channel.write_bytes(name);
      prefix_errors(name, [&] { encode_table(call.get_heap(), get_cdr(entry), channel); });
    }
  });
}

Value read_parquet(CallContext& call, const std::string& label, Value source, Value column_names) {
  return call_for_table(call, HelperOperation::kReadParquet, label, [&](HelperChannel& channel) {
    if (BytevectorRef::matches(source)) {
      channel.write_bytes({});
      channel.write_bytes(get_raw_bytes(source));
    } else {
      channel.write_bytes(
          std::filesystem::absolute(convert_argument<std::string>(source)).native());
    }
    channel.write_varint(get_list_length(column_names));
    write_strings(channel, column_names);
  });
}

Value encode_parquet(CallContext& call, Value columns, Value type_names) {
  return call_sql_helper(
      call, HelperOperation::kEncodeParquet, "write-parquet",
      [&](HelperChannel& channel) {
        encode_table(call.get_heap(), columns, channel);
        write_strings(channel, type_names);
      },
      [&](ByteView reply) -> Value { return call.get_heap().make_bytevector(reply); });
}

Value expand_glob(CallContext& call, const std::string& pattern) {
  if (pattern.find('\0') != std::string::npos) throw_file_error("open", pattern, EINVAL);
  if (is_client_path(pattern))
    return call_on_client(call, "%expand-glob", pattern, FileAccess::kRead);
  Heap& heap = call.get_heap();
  if (::access(pattern.c_str(), F_OK) == 0) return heap.make_list({heap.make_string(pattern)});
  glob_t matches{};
  const std::unique_ptr<glob_t, void (*)(glob_t*)> owner(&matches, ::globfree);
  // A directory that cannot be listed would otherwise be skipped.
  const auto is_fatal = [](const char*, int error) -> int {
    return error != ENOENT && error != ENOTDIR;
  };
  if (const int status = ::glob(pattern.c_str(), GLOB_NOSORT, is_fatal, &matches); status != 0)
    throw_file_error("open", pattern, status == GLOB_NOMATCH ? ENOENT : errno);
  std::vector<std::string_view> paths(matches.gl_pathv, matches.gl_pathv + matches.gl_pathc);
  std::ranges::sort(paths);
  ListBuilder list(heap);
  for (const std::string_view path : paths) list.append_element(heap.make_string(path));
  return list.finish_list();
}

constexpr Builtin kSqlBuiltins[] = {
    {"(%run-query query tables parameters)",
     "`tables` is a list of (string . table), and `parameters` a table of one row.",
     invoke_builtin<run_query>},
    {"(%read-parquet label source column-names)",
     "`source` is a file's content or a path on this node. No names selects all columns.",
     invoke_builtin<read_parquet>},
    {"(%encode-parquet table type-names)",
     "Returns a file's content. Each column has the name of an SQL type, or an empty string.",
     invoke_builtin<encode_parquet>},
    {"(%expand-glob pattern)", "Returns the sorted paths that match, and raises if none does.",
     invoke_builtin<expand_glob>},
    {"(%client-path? path)", "Returns #t if `path` is on another node, the client.",
     invoke_builtin<is_client_path>},
};

const BuiltinTopic kTopic("Tables", kSqlBuiltins);

}  // namespace
}  // namespace alate
