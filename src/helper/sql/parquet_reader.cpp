#include "helper/sql/parquet_reader.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <boost/algorithm/hex.hpp>

#include "helper/memory_file.h"
#include "helper/protocol.h"
#include "helper/sql/arrow_schema.h"
#include "helper/sql/result_writer.h"

namespace alate {
namespace {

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
  bool is_int96 = false;         ///< The timestamp of Impala and Spark.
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
  // Most files have neither, and the query would double the time to read a small one.
  const auto has_text = [&](ByteView text) { return json.find(text) != Bytes::npos; };
  if (!has_text("period[") &&
      (!has_text(R"("range")") || has_text(R"("kind": "range", "name": null)")))
    return;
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
      "SELECT name, precision, num_children, duckdb_type IS NOT DISTINCT FROM 'BIGINT', "
      "type IS NOT DISTINCT FROM 'INT96' FROM parquet_schema('{}') OFFSET 1",
      get_descriptor_path(file));
  std::vector<FileColumn> columns;
  int64_t nested_count = 0;
  visit_query_rows(database, query, file, channel, [&](Columns values, size_t row) {
    if (nested_count == 0) {
      const std::string name(values[0].get_string(row));
      columns.push_back(describe_column(name, columns.size() + 1, values[1].get_integer(row),
                                        values[3].get_integer(row) != 0,
                                        metadata.arrow_fields[name]));
      columns.back().is_int96 = values[4].get_integer(row) != 0;
    } else {
      --nested_count;
    }
    nested_count += values[2].get_integer(row);
  });
  apply_pandas_metadata(database, file, channel, metadata.pandas_json, columns);
  return columns;
}

/// `value` is the text after = in the name of a directory, as Hive escapes it.
std::string format_partition_value(ByteView value) {
  if (value == "__HIVE_DEFAULT_PARTITION__") return "NULL";
  return fmt::format("url_decode(replace({}, '+', '%2B'))", format_string_literal(value));
}

/// Returns the type in which to read the INT96 columns `expressions`. Only nanoseconds hold every
/// fraction, and only microseconds every year.
std::string_view select_int96_type(Database& database, const FileDescriptor& file,
                                   HelperChannel& channel,
                                   std::span<const std::string> expressions) {
  std::string_view type = "timestamp";
  if (expressions.empty()) return type;
  const std::string query = fmt::format(
      "SELECT 1 FROM (SELECT [{}] AS times FROM read_parquet('{}', int96_as = 'struct')) "
      "WHERE list_max([nanosecond(time['time']) % 1000 FOR time IN times]) > 0 LIMIT 1",
      fmt::join(expressions, ", "), get_descriptor_path(file));
  visit_query_rows(database, query, file, channel, [&](Columns, size_t) { type = "timestamp_ns"; });
  return type;
}

}  // namespace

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

void answer_parquet_read(Database& database, ByteReader& request, HelperChannel& channel) {
  constexpr std::string_view kAdvice =
      "Omit it from column-names, or cast it to a string when the file is written.";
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
  std::vector<std::string> expressions, int96_expressions;
  for (const std::string& name : names) {
    const auto column = std::ranges::find(columns, name, &FileColumn::name);
    if (column == columns.end()) throw HelperError("the file has no column named " + name);
    if (!column->unsupported_type.empty())
      throw HelperError(
          fmt::format("the column {} has {}. {}", name, column->unsupported_type, kAdvice));
    expressions.push_back(column->expression);
    if (column->is_int96) int96_expressions.push_back(column->expression);
  }
  const std::string query = fmt::format(
      "SELECT {} FROM read_parquet('{}', int96_as = '{}')", fmt::join(expressions, ", "),
      get_descriptor_path(file), select_int96_type(database, file, channel, int96_expressions));
  write_query_result(run_file_query(database, query, file), channel, database.get_thread_count(),
                     kAdvice, names);
}

}  // namespace alate
