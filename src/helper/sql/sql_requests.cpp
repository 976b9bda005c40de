#include "helper/sql/sql_requests.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <boost/algorithm/hex.hpp>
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

TableView& add_table(Database& database, std::string name, ByteReader& request) {
  TableView& table =
      database.get_tables().emplace_back(NamedTable{std::move(name), read_table(request)}).view;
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
  check_distinct_names(database.get_tables(), "table");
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

/// The key-value metadata of a file.
struct FileMetadata {
  std::map<std::string, ArrowField> arrow_fields;
  Bytes pandas_json;
};

FileMetadata read_file_metadata(Database& database, const FileDescriptor& file,
                                HelperChannel& channel) {
  const std::string query = fmt::format(
      "SELECT key = 'pandas', hex(if(key = 'pandas', value, from_base64(decode(value)))) "
      "FROM parquet_kv_metadata('{}') WHERE key IN ('ARROW:schema', 'pandas')",
      get_descriptor_path(file));
  FileMetadata metadata;
  try {
    visit_query_rows(database, query, file, channel, [&](Columns values, size_t row) {
      Bytes value = boost::algorithm::unhex(Bytes(values[1].get_string(row)));
      if (values[0].get_integer(row) != 0) {
        metadata.pandas_json = std::move(value);
      } else {
        metadata.arrow_fields = list_arrow_fields(value);
      }
    });
  } catch (const DecodeError& error) {
    throw HelperError(fmt::format("the file's ARROW:schema is malformed: {}", error.what()));
  }
  return metadata;
}

struct FileColumn {
  std::string name;
  std::string expression;        ///< Reads it.
  std::string unsupported_type;  ///< Empty unless DuckDB would return other values.
};

/// `number` starts at 1. A duration becomes seconds.
FileColumn describe_column(std::string name, size_t number, int64_t precision, bool is_integer,
                           const ArrowField& field) {
  FileColumn column{std::move(name), fmt::format("#{}", number)};
  if (is_integer && field.duration_scale > 0)
    column.expression += fmt::format("::DECIMAL(19, 0) * 0.{:0{}}", 1, field.duration_scale);
  if (precision > kMaxDecimalDigitCount) column.unsupported_type = "decimals of over 38 digits";
  if (!field.extension_name.empty() && field.extension_name != "arrow.json")
    column.unsupported_type = "the unsupported type " + field.extension_name;
  return column;
}

/// Applies pandas' metadata: a period is stored as a number, and an evenly spaced index only as its
/// range. Like pandas, it ignores a range whose length is not the file's.
void apply_pandas_metadata(Database& database, const FileDescriptor& file, HelperChannel& channel,
                           const Bytes& json, std::vector<FileColumn>& columns) {
  const std::string query = fmt::format(R"(
      FROM (SELECT unnest(json_extract({}, '$.*[*]')) AS entry)
      SELECT coalesce(entry->>'field_name', entry->>'name'), entry->>'numpy_type',
             (entry->>'start')::BIGINT AS start, (entry->>'step')::BIGINT AS step
      WHERE (entry->>'name') IS NOT NULL AND ((entry->>'numpy_type') LIKE 'period[%' OR
        (entry->>'kind') = 'range' AND greatest(0, ceil(((entry->>'stop')::HUGEINT - start) / step)) =
          (SELECT num_rows FROM parquet_file_metadata('{}'))))",
                                        format_string_literal(json), get_descriptor_path(file));
  visit_query_rows(database, query, file, channel, [&](Columns values, size_t row) {
    const std::string name(values[0].get_string(row));
    const auto column = std::ranges::find(columns, name, &FileColumn::name);
    if (!values[1].is_null(row) && column != columns.end()) {
      column->unsupported_type = fmt::format("the unsupported type {}", values[1].get_string(row));
    } else if (values[1].is_null(row) && column == columns.end()) {
      columns.push_back(
          {name, fmt::format("{} + {} * (row_number() OVER () - 1)", values[2].get_integer(row),
                             values[3].get_integer(row))});
    }
  });
}

/// The top-level columns as the file declares them. DuckDB changes a name that is empty or differs
/// from another only in case, reads a decimal that it cannot hold as a float, and ignores the
/// metadata of Arrow and pandas.
std::vector<FileColumn> list_file_columns(Database& database, const FileDescriptor& file,
                                          HelperChannel& channel) {
  FileMetadata metadata = read_file_metadata(database, file, channel);
  const std::string query = fmt::format(
      "SELECT name, precision, num_children, duckdb_type IS NOT DISTINCT FROM 'BIGINT' "
      "FROM parquet_schema('{}') OFFSET 1",
      get_descriptor_path(file));
  std::vector<FileColumn> columns;
  int64_t nested_count = 0;
  visit_query_rows(database, query, file, channel, [&](Columns values, size_t row) {
    if (nested_count == 0) {
      const std::string name(values[0].get_string(row));
      columns.push_back(describe_column(name, columns.size() + 1, values[1].get_integer(row),
                                        values[3].get_integer(row) != 0,
                                        metadata.arrow_fields[name]));
    } else {
      --nested_count;
    }
    nested_count += values[2].get_integer(row);
  });
  if (!metadata.pandas_json.empty())
    apply_pandas_metadata(database, file, channel, metadata.pandas_json, columns);
  return columns;
}

/// `value` is the text after = in the name of a directory, as Hive escapes it.
std::string format_partition_value(ByteView value) {
  if (value == "__HIVE_DEFAULT_PARTITION__") return "NULL";
  return fmt::format("url_decode(replace({}, '+', '%2B'))", format_string_literal(value));
}

void answer_parquet_read(ByteReader& request, HelperChannel& channel) {
  constexpr std::string_view kAdvice =
      "Omit it from column-names, or cast it to a string when the file is written.";
  Database& database = prepare_database<Database::Trust::kOwnQueries>(request);
  const FileDescriptor file = open_source_file(request);
  std::vector<FileColumn> columns = list_file_columns(database, file, channel);
  std::vector<std::string> names;
  for (size_t count = request.read_count(); count > 0; --count) {
    const bool is_partition = request.read_byte() != 0;
    std::string name(request.read_bytes());
    if (!is_partition) {
      names.push_back(std::move(name));
    } else if (const ByteView value = request.read_bytes();
               std::ranges::count(columns, name, &FileColumn::name) == 0) {
      columns.push_back({std::move(name), format_partition_value(value)});
    }
  }
  if (names.empty()) std::ranges::transform(columns, std::back_inserter(names), &FileColumn::name);
  std::vector<std::string> expressions;
  for (const std::string& name : names) {
    const auto column = std::ranges::find(columns, name, &FileColumn::name);
    if (column == columns.end()) throw HelperError("the file has no column named " + name);
    if (!column->unsupported_type.empty())
      throw HelperError(
          fmt::format("the column {} has {}. {}", name, column->unsupported_type, kAdvice));
    expressions.push_back(column->expression);
  }
  const std::string query = fmt::format("SELECT {} FROM read_parquet('{}')",
                                        fmt::join(expressions, ", "), get_descriptor_path(file));
  write_query_result(run_file_query(database, query, file), channel, database.get_thread_count(),
                     kAdvice, names);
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
  if (operation == HelperOperation::kReadParquet) return answer_parquet_read(request, channel);
  answer_parquet_encoding(request, channel);
}

}  // namespace alate
