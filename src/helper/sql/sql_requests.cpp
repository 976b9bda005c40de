#include "helper/sql/sql_requests.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <numeric>
#include <set>

#include "base/ascii.h"
#include "helper/memory_file.h"
#include "helper/sql/arrow_schema.h"
#include "helper/sql/result_writer.h"

namespace alate {
namespace {

template <Database::Trust kTrust>
Database& prepare_database(ByteReader& request) {
  static Database database(kTrust);
  database.set_thread_count(request.read_varint());
  database.tables.clear();
  return database;
}

std::string quote_identifier(std::string_view name) {
  return fmt::format("\"{}\"", boost::replace_all_copy(std::string(name), "\"", "\"\""));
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

TableView& add_table(Database& database, std::string name, ByteReader& request) {
  TableView& table =
      database.tables.emplace_back(NamedTable{std::move(name), read_table(request)}).view;
  if (table.headers.empty()) throw HelperError("a table needs at least one column");
  check_distinct_names(table.headers, "column");
  return table;
}

QueryResult run_file_query(Database& database, const std::string& query,
                           const FileDescriptor& file) {
  try {
    return database.run_query(query);
  } catch (const HelperError& error) {
    const std::string message = error.what();
    throw HelperError(
        replace_descriptor_path(message.substr(0, message.find("\n\nLINE ")), file, "input"));
  }
}

void answer_query(ByteReader& request, HelperChannel& channel) {
  Database& database = prepare_database<Database::Trust::kUserQueries>(request);
  const std::string query(request.read_bytes());
  const TableView parameters = read_table(request);
  for (size_t count = request.read_count(); count > 0; --count)
    add_table(database, std::string(request.read_bytes()), request);
  check_distinct_names(database.tables, "table");
  write_query_result(database.run_query(query, parameters), channel, database.get_thread_count(),
                     "Cast it, as in CAST(column AS VARCHAR).");
}

/// DuckDB would take a path for a pattern or a URL.
FileDescriptor open_source_file(ByteReader& request) {
  const std::string path(request.read_bytes());
  if (path.empty()) return create_memory_file(request.read_bytes());
  FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  struct stat status = {};
  if (!file.is_open() || ::fstat(file.get(), &status) != 0) throw HelperError(::strerror(errno));
  if (!S_ISREG(status.st_mode))
    throw HelperError("expected a regular file; for a directory, append /*.parquet");
  return file;
}

using Columns = std::span<const ColumnChunk>;

/// Calls `visit(columns, row_index)` for each row of `query`. Uses `channel` as a temporary buffer.
template <typename Visit>
void visit_query_rows(Database& database, const std::string& query, const FileDescriptor& file,
                      HelperChannel& channel, const Visit& visit) {
  const size_t start = channel.get_size();
  write_query_result(run_file_query(database, query, file), channel, 1, {});
  ByteReader reader(channel.get_content().substr(start));
  for (const TableChunk& chunk : read_table(reader).chunks) {
    for (size_t row = 0; row < chunk.row_count; ++row) visit(chunk.columns, row);
  }
  channel.truncate(start);
}

/// See list_duration_scales(). Empty if `file` has no Arrow schema.
std::map<std::string, int> read_duration_scales(Database& database, const FileDescriptor& file,
                                                HelperChannel& channel) {
  const std::string query = fmt::format(
      "SELECT hex(from_base64(decode(value))) FROM parquet_kv_metadata('{}') "
      "WHERE key = 'ARROW:schema'",
      get_descriptor_path(file));
  std::map<std::string, int> scales;
  try {
    visit_query_rows(database, query, file, channel, [&](Columns values, size_t row) {
      scales = list_duration_scales(boost::algorithm::unhex(Bytes(values[0].get_string(row))));
    });
  } catch (const DecodeError& error) {
    throw HelperError(fmt::format("the file's ARROW:schema is malformed: {}", error.what()));
  }
  return scales;
}

struct FileColumn {
  std::string name;
  int64_t precision;
  int duration_scale;  ///< Zero unless it is a duration in fractions of a second.
};

/// The top-level columns as the file has them. DuckDB changes a name that is empty or differs from
/// another only in case, reads a decimal that it cannot hold as a float, and ignores the unit of a
/// duration.
std::vector<FileColumn> list_file_columns(Database& database, const FileDescriptor& file,
                                          HelperChannel& channel) {
  std::map<std::string, int> duration_scales = read_duration_scales(database, file, channel);
  const std::string query = fmt::format(
      "SELECT name, precision, num_children, duckdb_type IS NOT DISTINCT FROM 'BIGINT' "
      "FROM parquet_schema('{}') OFFSET 1",
      get_descriptor_path(file));
  std::vector<FileColumn> columns;
  int64_t nested_count = 0;
  visit_query_rows(database, query, file, channel, [&](Columns values, size_t row) {
    if (nested_count == 0) {
      const std::string name(values[0].get_string(row));
      const bool is_integer = values[3].get_integer(row) != 0;
      columns.push_back({name, values[1].get_integer(row), is_integer ? duration_scales[name] : 0});
    } else {
      --nested_count;
    }
    nested_count += values[2].get_integer(row);
  });
  return columns;
}

/// The expression that reads `column`, whose `number` starts at 1. A duration becomes seconds.
std::string format_column_read(const FileColumn& column, size_t number) {
  if (column.duration_scale == 0) return fmt::format("#{}", number);
  return fmt::format("#{}::DECIMAL(19, 0) * 0.{:0{}}", number, 1, column.duration_scale);
}

void answer_parquet_read(ByteReader& request, HelperChannel& channel) {
  constexpr std::string_view kAdvice =
      "Omit it from column-names, or cast it to a string when the file is written.";
  Database& database = prepare_database<Database::Trust::kOwnQueries>(request);
  const FileDescriptor file = open_source_file(request);
  std::vector<std::string> names(request.read_count());
  for (std::string& name : names) name = request.read_bytes();
  const std::vector<FileColumn> columns = list_file_columns(database, file, channel);
  if (names.empty()) std::ranges::transform(columns, std::back_inserter(names), &FileColumn::name);
  std::vector<std::string> expressions;
  for (const std::string& name : names) {
    const auto column = std::ranges::find(columns, name, &FileColumn::name);
    if (column == columns.end()) throw HelperError("the file has no column named " + name);
    if (column->precision > kMaxDecimalDigitCount)
      throw HelperError(
          fmt::format("the column {} has decimals of over 38 digits. {}", name, kAdvice));
    expressions.push_back(format_column_read(*column, column - columns.begin() + 1));
  }
  const std::string query = fmt::format("SELECT {} FROM read_parquet('{}')",
                                        fmt::join(expressions, ", "), get_descriptor_path(file));
  write_query_result(run_file_query(database, query, file), channel, database.get_thread_count(),
                     kAdvice, names);
}

/// With a `type`, a column that has only #f is null, not false.
std::string format_typed_column(const ColumnHeader& header, ByteView type) {
  std::string name = quote_identifier(header.name);
  if (type.empty()) return name;
  if (header.type != ColumnType::kBoolean) {
    // A direct cast would ignore an offset from UTC.
    const ByteView first_type = type == "TIMESTAMP_NS" ? "TIMESTAMPTZ_NS" : type;
    return fmt::format("{0}::{1}::{2} AS {0}", name, first_type, type);
  }
  return fmt::format(
      "CAST(CASE WHEN {0} THEN error('a column with #t takes no type') END AS {1}) AS {0}", name,
      type);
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
  if (operation == HelperOperation::kReadParquet) return answer_parquet_read(request, channel);
  answer_parquet_encoding(request, channel);
}

}  // namespace alate
