#include "helper/sql/sql_requests.h"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>
#include <numeric>
#include <set>

#include "base/ascii.h"
#include "helper/memory_file.h"
#include "helper/sql/parquet_reader.h"
#include "helper/sql/result_writer.h"

namespace alate {
namespace {

template <Database::Trust kTrust>
Database& prepare_database(ByteReader& request) {
  static Database database(kTrust);
  database.set_thread_count(request.read_varint());
  database.get_tables().clear();
  return database;
}

/// SQL ignores the case of ASCII letters in a name.
template <typename Entry>
void check_distinct_names(const std::vector<Entry>& entries, std::string_view noun) {
  std::set<std::string> names;
  for (const Entry& entry : entries) {
    std::string name = entry.name;
    std::ranges::transform(name, name.begin(), [](char byte) { return downcase_ascii(byte); });
    if (name.empty() || name.find('\0') != std::string::npos)
      throw HelperError(fmt::format("the name of a {} is empty or has a null character", noun));
    if (!names.insert(name).second)
      throw HelperError(fmt::format("two {}s are named {}, if case is ignored", noun, name));
  }
}

/// Each table is also reachable through DuckDB's default catalog and schema.
void check_qualified_names(const std::vector<NamedTable>& tables) {
  for (const NamedTable& table : tables) {
    if (table.name.find('.') == std::string::npos) continue;
    for (const NamedTable& other : tables) {
      for (const char* qualifier : {"temp.", "main.", "temp.main."}) {
        if (boost::iequals(table.name, qualifier + other.name))
          throw HelperError(fmt::format("the name {} also refers to the table {}; rename one",
                                        table.name, other.name));
      }
    }
  }
}

TableView& add_table(Database& database, std::string name, ByteReader& request) {
  TableView& table =
      database.get_tables().emplace_back(NamedTable{std::move(name), read_table(request)}).view;
  if (table.headers.empty()) throw HelperError("a table needs at least one column");
  check_distinct_names(table.headers, "column");
  return table;
}

void answer_query(ByteReader& request, HelperChannel& channel) {
  Database& database = prepare_database<Database::Trust::kUserQueries>(request);
  const std::string query(request.read_bytes());
  const TableView parameters = read_table(request);
  for (size_t count = request.read_count(); count > 0; --count)
    add_table(database, std::string(request.read_bytes()), request);
  check_distinct_names(database.get_tables(), "table");
  check_qualified_names(database.get_tables());
  const size_t thread_count = database.get_thread_count();  // The query may reduce it.
  write_query_result(database.run_query(query, parameters), channel, thread_count,
                     "Cast it, as in CAST(column AS VARCHAR).");
}

/// The text that converts to an SQL type exactly. DuckDB's casts also accept other text: they take
/// 13/01/27 for the year 13, guess the zone of an abbreviation, and round.
struct ExactText {
  std::string_view type;
  std::string_view pattern;
  std::string_view description;
};

constexpr ExactText kExactTexts[] = {
    {"DATE", R"(\d{4}-\d\d-\d\d([T ]00:00(:00(\.0+)?)?)?)",
     "a date of the form YYYY-MM-DD, as parse-dates returns"},
    {"TIMESTAMP_NS",
     R"(\d{4}-\d\d-\d\d([T ]\d\d:\d\d(:\d\d(\.\d{1,9}0*)?(Z| UTC|[+-]\d\d(:?\d\d)?)?)?)?)",
     "a time as parse-dates returns, with a UTC offset or no zone"},
    {"BIGINT", R"(-?\d+(\.0+)?)", "an integer"},
    {"BOOLEAN", "true|false", "a boolean"}};

/// With a `type` other than BOOLEAN, a column that has only #f is null, not false.
std::string format_typed_column(const ColumnHeader& header, ByteView type) {
  std::string name = quote_identifier(header.name);
  if (type.empty() || (type == "BIGINT" && header.type == ColumnType::kInteger)) return name;
  const auto format_error = [&](std::string_view description) {
    return fmt::format("error('the column ' || {} || ' has ' || {} || '; expected {}')",
                       format_string_literal(header.name), name, description);
  };
  std::string value = name;
  if (header.type == ColumnType::kBoolean && type != "BOOLEAN") {
    value =
        fmt::format("CASE WHEN {} THEN {} END", name, format_error("no boolean with that type"));
  } else if (const auto* const text = std::ranges::find(kExactTexts, type, &ExactText::type);
             text != std::end(kExactTexts)) {
    value = fmt::format(
        "CASE WHEN regexp_full_match({0}::VARCHAR, '{1}') THEN {0}::VARCHAR "
        "WHEN {0}::VARCHAR != '' THEN {2} END",
        name, text->pattern, format_error(text->description));
  }
  // A direct cast would ignore an offset from UTC.
  const ByteView first_type = type == "TIMESTAMP_NS" ? "TIMESTAMPTZ_NS" : type;
  return fmt::format("({})::{}::{} AS {}", value, first_type, type, name);
}

/// The memory that a sort and a parallel write of `table` may take. The measured peak is up to nine
/// times the size of the values.
size_t estimate_sort_bytes(const TableView& table) {
  constexpr size_t kCopyCount = 12;
  size_t size = 0;
  for (const TableChunk& chunk : table.chunks) {
    for (const ColumnChunk& column : chunk.columns) {
      const size_t entry_size =
          column.entry_count == 0 ? 0 : 8 + column.entry_bytes.size() / column.entry_count;
      size += chunk.row_count * (8 + entry_size);
    }
  }
  return kCopyCount * size;
}

/// Appends a column of row indexes to `table`, and returns its name.
std::string add_index_column(TableView& table) {
  static const auto kOffsets = [] {
    std::vector<uint16_t> offsets(kMaxChunkRowCount);
    std::iota(offsets.begin(), offsets.end(), 0);
    return offsets;
  }();
  std::string name = "#";
  for (const ColumnHeader& header : table.headers)  // A longer name differs from all others.
    name.resize(std::max(name.size(), header.name.size() + 1), '#');
  table.headers.push_back({name, ColumnType::kInteger});
  for (TableChunk& chunk : table.chunks) {
    chunk.columns.push_back(
        {.words = {chunk.first_row, sizeof(uint16_t), view_as_bytes(kOffsets.data()).data()}});
  }
  return name;
}

void answer_parquet_encoding(ByteReader& request, HelperChannel& channel) {
  Database& database = prepare_database<Database::Trust::kOwnQueries>(request);
  std::vector<std::string> columns;
  TableView& table = add_table(database, "source", request);
  columns.reserve(table.headers.size());
  for (const ColumnHeader& header : table.headers)
    columns.push_back(format_typed_column(header, request.read_bytes()));
  // DuckDB keeps the order of a table function's rows by using one thread, unless it sorts them.
  const size_t free_bytes = request.read_varint();
  const bool is_parallel = database.get_thread_count() > 2 &&
                           table.row_count > 2 * kRowsPerThread &&
                           estimate_sort_bytes(table) <= free_bytes;
  database.get_tables().back().is_unordered = is_parallel;
  const std::string order =
      is_parallel ? "ORDER BY " + quote_identifier(add_index_column(table)) : "";
  const FileDescriptor file = create_memory_file();
  run_file_query(
      database,
      fmt::format("COPY (SELECT {} FROM source {}) TO '{}' (FORMAT parquet, USE_TMP_FILE 0)",
                  fmt::join(columns, ", "), order, get_descriptor_path(file)),
      file);
  for (off_t size = ::lseek(file.get(), 0, SEEK_END), offset = 0; offset < size;) {
    const size_t block_size = std::min<size_t>(size - offset, size_t{1} << 20);
    if (::pread(file.get(), channel.extend(block_size), block_size, offset) !=
        static_cast<ssize_t>(block_size))
      throw HelperError("cannot read the encoded file");
    offset += static_cast<off_t>(block_size);
  }
}

}  // namespace

void answer_sql_request(HelperOperation operation, ByteReader& request, HelperChannel& channel) {
  if (operation == HelperOperation::kRunQuery) return answer_query(request, channel);
  if (operation == HelperOperation::kReadParquet)
    return answer_parquet_read(prepare_database<Database::Trust::kOwnQueries>(request), request,
                               channel);
  answer_parquet_encoding(request, channel);
}

}  // namespace alate
