// SQL and Parquet in a helper process, for lib/tables/sql.scm. A table is a list of
// (symbol . vector).

#include <filesystem>

#include "base/parallel_steps.h"
#include "builtins/helpers/glob.h"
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

size_t get_free_share_bytes() {
  const Account& account = get_current_owner().get_account();
  const size_t limit = account.get_memory_limit();
  return limit - std::min<size_t>(limit, account.get_share().get_used_bytes());
}

/// Each of DuckDB's threads buffers tens of MB, so a nearly full share gets fewer.
size_t get_thread_count() {
  constexpr size_t kFreeBytesPerThread = size_t{256} << 20;
  if (get_current_owner().get_id().task_depth > 0) return 1;
  return std::min(get_runtime().pool.get_slots().size(),
                  1 + get_free_share_bytes() / kFreeBytesPerThread);
}

/// Returns `read_reply(reply)`, or kSignal.
Value call_sql_helper(CallContext& call, HelperOperation operation, const std::string& label,
                      auto&& write_request, auto&& read_reply) {
  HelperCall helper(operation, [&] { return label; });
  const bool has_reply = helper.await_reply([&](HelperChannel& channel) {
    channel.write_varint(get_thread_count());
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
    return decode_table(call.get_heap(), read_table(reader), get_thread_count());
  });
}

void write_strings(HelperChannel& channel, Value strings) {
  for (const Value string : ListElements(strings))
    channel.write_bytes(convert_argument<std::string>(string));
}

Value run_query(CallContext& call, const std::string& query, Value tables, Value parameters) {
  return call_for_table(call, HelperOperation::kRunQuery, "sql", [&](HelperChannel& channel) {
    channel.write_bytes(query);
    encode_table(call.get_heap(), parameters, channel, 1);
    channel.write_varint(get_list_length(tables));
    for (const Value entry : ListElements(tables)) {
      const auto name = convert_argument<std::string>(convert_argument<PairRef>(entry).get_car());
      channel.write_bytes(name);
      prefix_errors(name, [&] {
        encode_table(call.get_heap(), get_cdr(entry), channel, get_thread_count());
      });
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
    for (const Value entry : ListElements(column_names)) {
      channel.write_fixed<uint8_t>(entry.is_pair() ? 1 : 0);
      channel.write_bytes(convert_argument<std::string>(entry.is_pair() ? get_car(entry) : entry));
      if (entry.is_pair()) channel.write_bytes(convert_argument<std::string>(get_cdr(entry)));
    }
  });
}

/// Most of the time goes to the first write of each page, which threads share.
Value copy_file_content(Heap& heap, ByteView content) {
  constexpr size_t kBlockSize = size_t{4} << 20;
  const auto bytevector = heap.allocate_array<BytevectorRef>(content.size());
  char* const output = reinterpret_cast<char*>(Heap::get_writable_elements(bytevector).data());
  run_parallel_steps(get_thread_count(), content.size() / kBlockSize + 1, [&](size_t index) {
    copy_bytes(content.substr(index * kBlockSize, kBlockSize), output + index * kBlockSize);
  });
  return bytevector;
}

Value encode_parquet(CallContext& call, Value columns, Value type_names) {
  return call_sql_helper(
      call, HelperOperation::kEncodeParquet, "write-parquet",
      [&](HelperChannel& channel) {
        encode_table(call.get_heap(), columns, channel, get_thread_count());
        write_strings(channel, type_names);
        channel.write_varint(get_free_share_bytes());
      },
      [&](ByteView reply) { return copy_file_content(call.get_heap(), reply); });
}

Value expand_glob(CallContext& call, const std::string& pattern) {
  if (pattern.find('\0') != std::string::npos) throw_file_error("open", pattern, EINVAL);
  if (is_client_path(pattern))
    return call_on_client(call, "%expand-glob", pattern, FileAccess::kRead);
  Heap& heap = call.get_heap();
  if (::access(pattern.c_str(), F_OK) == 0) return heap.make_list({heap.make_string(pattern)});
  ListBuilder list(heap);
  for (const std::string& path : list_matching_paths(pattern))
    list.append_element(heap.make_string(path));
  return list.finish_list();
}

constexpr Builtin kSqlBuiltins[] = {
    {"(%run-query query tables parameters)",
     "`tables` is a list of (string . table), and `parameters` a table of one row.",
     invoke_builtin<run_query>},
    {"(%read-parquet label source column-names)",
     "`source` is a file's content or a path on this node. No names selects all columns. "
     "A pair of strings in `column-names` is a partition, which adds a column that the file lacks.",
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
