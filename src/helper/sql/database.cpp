#include "helper/sql/database.h"

#include <fmt/format.h>

#include <bit>
#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string/replace.hpp>

#include "base/check.h"
#include "helper/protocol.h"
#include "helper/sql/decimal_casts.h"

namespace alate {
namespace {

using duckdb::get_api;
using duckdb::Handle;
using duckdb::State;

Handle open_database(bool allows_files) {
  Handle config = nullptr;
  get_api().create_config(&config);
  const duckdb::OwnedHandle<&duckdb::Api::destroy_config> config_owner(config);
  const std::pair<const char*, const char*> options[] = {
      {"threads", "1"},
      {"async_threads", "0"},  // The default is four per core, for files on a network.
      {"pin_threads", "off"},
      {"temp_directory", ""},
      {"autoinstall_known_extensions", "false"},
      {"autoload_known_extensions", "false"},
      {"enable_external_file_cache", "false"},  // The path of a descriptor is reused.
      {"enable_external_access", allows_files ? "true" : "false"}};
  for (const auto& [name, value] : options) {
    if (get_api().set_config(config, name, value) != State::kSuccess)
      throw HelperError(fmt::format("DuckDB refuses the option {}", name));
  }
  Handle database = nullptr;
  char* message = nullptr;
  if (get_api().open_ext(nullptr, &database, config, &message) != State::kSuccess)
    throw HelperError(message);
  return database;
}

State bind_parameter(Handle statement, const TableView& parameters, size_t index,
                     uint8_t min_decimal_scale) {
  const duckdb::Api& api = get_api();
  const ColumnHeader& header = parameters.headers[index];
  const ColumnChunk& column = parameters.chunks.at(0).columns[index];
  const size_t number = index + 1;
  switch (header.type) {
    case ColumnType::kInteger:
      return api.bind_int64(statement, number, column.get_integer(0));
    case ColumnType::kFloat:
      return api.bind_double(statement, number, std::bit_cast<double>(column.get_integer(0)));
    case ColumnType::kDecimal: {
      const uint8_t scale = select_decimal_scale(parameters, index, min_decimal_scale);
      const Decimal units =
          column.get_number_entry<Decimal>(0) * compute_power_of_ten(scale - header.scale);
      return api.bind_decimal(
          statement, number,
          {kMaxDecimalDigitCount, scale, std::bit_cast<std::array<uint64_t, 2>>(units)});
    }
    case ColumnType::kString:
      return api.bind_varchar_length(statement, number, column.entry_bytes.data(),
                                     column.entry_bytes.size());
    default:
      return api.bind_boolean(statement, number, column.get_integer(0) != 0);
  }
}

/// `execute` fills the duckdb::Result, and returns its State.
QueryResult collect_result(auto&& execute) {
  QueryResult result(new duckdb::Result{});
  if (execute(result.get()) != State::kSuccess)
    throw HelperError(get_api().result_error(result.get()));
  return result;
}

/// The scales of the decimal columns of `table`.
void append_decimal_scales(const TableView& table, std::vector<size_t>& scales) {
  for (const ColumnHeader& header : table.headers) {
    if (header.type == ColumnType::kDecimal) scales.push_back(header.scale);
  }
}

}  // namespace

std::string quote_identifier(std::string_view name) {
  return fmt::format("\"{}\"", boost::replace_all_copy(std::string(name), "\"", "\"\""));
}

void ResultDeleter::operator()(duckdb::Result* result) const {
  get_api().destroy_result(result);
  delete result;
}

std::string format_string_literal(ByteView text) {
  return fmt::format("decode(unhex('{}'))", boost::algorithm::hex(Bytes(text)));
}

Database::Database(Trust trust)
    : trust_(trust), database_(open_database(trust == Trust::kOwnQueries)) {
  open_connection();
  register_table_scan(connection_.get(), input_);
  if (trust == Trust::kUserQueries) {
    execute_text("BEGIN");  // Otherwise each cast has a transaction.
    register_exact_decimal_casts(connection_.get(), required_scale_);
    // The function that this hides changes the database, so it would outlast a connection.
    execute_text("CREATE MACRO enable_logging() AS TABLE SELECT error('logging is disabled')");
    execute_text("COMMIT");
  }
  // Otherwise a result would depend on the machine that computes it.
  execute_text("SET GLOBAL TimeZone = 'UTC'");
  execute_text("SET GLOBAL Calendar = 'gregorian'");
}

/// Discards the views, the random seed and the settings of the previous connection.
void Database::open_connection() {
  Handle connection = nullptr;
  const State state = get_api().connect(database_, &connection);
  ALATE_CHECK(state == State::kSuccess);
  connection_.reset(connection);
  for (size_t index = 0; index < input_.tables.size(); ++index) {
    execute_text(fmt::format("CREATE TEMP VIEW {} AS FROM {}({})",
                             quote_identifier(input_.tables[index].name), kScanFunctionName,
                             index));
  }
}

void Database::set_thread_count(size_t thread_count) {
  if (thread_count == thread_count_) return;
  execute_text(fmt::format("SET threads = {}", thread_count));
  thread_count_ = thread_count;
}

QueryResult Database::execute_text(const std::string& query) {
  return collect_result([&](duckdb::Result* result) {
    return get_api().query(connection_.get(), query.c_str(), result);
  });
}

duckdb::Statement Database::prepare_statement(const std::string& query) {
  Handle handle = nullptr;
  const State state = get_api().prepare(connection_.get(), query.c_str(), &handle);
  duckdb::Statement statement(handle);
  if (state != State::kSuccess) throw HelperError(get_api().prepare_error(handle));
  return statement;
}

/// `condition` refers to the `key`, `path`, JSON `value` and lower-case `text` of a node in the
/// syntax tree, and to the table `tree` of all nodes.
bool Database::has_syntax_node(const std::string& query, std::string_view condition) {
  const QueryResult matches = execute_text(
      fmt::format("WITH tree AS (SELECT key, path, value, lower(atom->>'$') AS text "
                  "FROM json_tree(json_serialize_sql({}))) SELECT 1 FROM tree WHERE {}",
                  format_string_literal(query), condition));
  return duckdb::OwnedHandle<&duckdb::Api::destroy_data_chunk>(get_api().fetch_chunk(*matches)) !=
         nullptr;
}

/// Several threads read intermediate results, and merge partial aggregates, in any order. So they
/// run only one SELECT without a subquery or DISTINCT ON, whose windows have ORDER BY, and whose
/// functions are all listed here. A query without a parenthesis has no call and no subquery.
bool Database::is_order_independent(const std::string& query) {
  return query.find('(') == std::string::npos || !has_syntax_node(query, R"(
      key = 'type' AND suffix(text, '_node') AND
        (text <> 'select_node' OR path <> '$.statements[0].node')
      OR key = 'distinct_on_targets' AND value <> '[]'
      OR key = 'orders' AND value = '[]' AND NOT contains(path, 'order_bys')
      OR key = 'function_name' AND text NOT IN (
        '+', '-', '*', '/', '//', '%', '||', '~~', '!~~', 'abs', 'round', 'floor', 'ceil', 'sqrt',
        'ln', 'exp', 'least', 'greatest', 'lower', 'upper', 'length', 'date_trunc', 'time_bucket',
        'count_star', 'count', 'sum', 'avg', 'min', 'max', 'stddev', 'stddev_samp', 'var_samp',
        'corr', 'median', 'quantile_cont', 'lag', 'lead', 'row_number', 'rank', 'dense_rank'))");
}

/// A condition for has_syntax_node(): an IN, ANY or ALL subquery, unless its left operand is the
/// name of an input column that is not decimal. No other part of the query may define that name,
/// and no set operation may change its type.
std::string Database::format_decimal_subquery_condition() const {
  std::string decimal_names = "''";
  std::string other_names = "''";
  for (const NamedTable& table : input_.tables) {
    for (const ColumnHeader& header : table.view.headers) {
      (header.type == ColumnType::kDecimal ? decimal_names : other_names) +=
          fmt::format(", lower({})", format_string_literal(header.name));
    }
  }
  return fmt::format(R"(
      key = 'subquery_type' AND text = 'any' AND path NOT IN (
        SELECT path
        FROM (SELECT path, lower(value->>'$.column_names[#-1]') AS name
              FROM tree WHERE key = 'child')
        WHERE name NOT IN ({}) AND name IN ({}) AND name NOT IN (
            SELECT text FROM tree
            WHERE text IS NOT NULL AND NOT regexp_matches(path, '(column_names|using_columns).?$'))
          AND NOT EXISTS (
            FROM tree WHERE key = 'type' AND suffix(text, '_node') AND text <> 'select_node')))",
                     decimal_names, other_names);
}

/// DuckDB rounds an interpolation, and the subquery of IN, ANY or ALL, without a registered cast.
/// For such a query, returns a scale that holds the product of any two of its decimals. Otherwise
/// returns zero, because spare digits make long products overflow.
uint8_t Database::select_initial_scale(const std::string& query, const TableView& parameters) {
  constexpr size_t kMinSpareDigitCount = 4;
  std::vector<size_t> scales;
  append_decimal_scales(parameters, scales);
  for (const NamedTable& table : input_.tables) append_decimal_scales(table.view, scales);
  if (scales.empty()) return 0;
  const bool has_interpolation = has_syntax_node(
      query,
      "key = 'function_name' AND text IN ('median', 'mad', 'quantile_cont', 'percentile_cont')");
  if (!has_interpolation && !(has_syntax_node(query, "key = 'subquery_type' AND text = 'any'") &&
                              has_syntax_node(query, format_decimal_subquery_condition())))
    return 0;
  for (size_t point = query.find('.'); point != std::string::npos;
       point = query.find('.', point + 1))
    scales.push_back(std::min(query.find_first_not_of("0123456789", point + 1), query.size()) -
                     point - 1);
  scales.push_back(0);
  std::ranges::sort(scales, std::greater());
  return std::min<size_t>(scales[0] + std::max(scales[1], kMinSpareDigitCount),
                          kMaxDecimalDigitCount);
}

QueryResult Database::run_query(const std::string& query, const TableView& parameters) {
  if (query.find('\0') != std::string::npos) throw HelperError("the query has a null character");
  input_.min_decimal_scale = 0;
  open_connection();
  if (trust_ == Trust::kOwnQueries) return execute_text(query);
  if (thread_count_ > 1 && !is_order_independent(query)) set_thread_count(1);
  input_.min_decimal_scale = select_initial_scale(query, parameters);
  std::optional<HelperError> first_error;
  while (true) {
    required_scale_ = 0;
    try {
      QueryResult result = execute_select(query, parameters);
      // TRY_CAST and TRY replace the error of a registered cast with null.
      if (required_scale_ == 0 ||
          !has_syntax_node(query, "key = 'try_cast' AND text = 'true' OR text = 'operator_try'"))
        return result;
      throw HelperError(fmt::format(
          "TRY_CAST or TRY would replace a decimal of scale {} with null, because a cast to "
          "DECIMAL(38, s) does not round; apply round(), or cast to a smaller width",
          required_scale_.load()));
    } catch (const HelperError& error) {
      if (!first_error) first_error = error;
    }
    if (required_scale_ <= input_.min_decimal_scale) throw HelperError(*first_error);
    // If every input has that scale, the cast that failed drops only zeros.
    input_.min_decimal_scale = required_scale_;
  }
}

QueryResult Database::execute_select(const std::string& query, const TableView& parameters) {
  const duckdb::Statement statement = prepare_statement(query);
  if (get_api().prepared_statement_type(statement.get()) != duckdb::StatementType::kSelect)
    throw HelperError(
        "the query must be one SELECT, and a PIVOT in it must list its values with IN");
  const size_t parameter_count = get_api().nparams(statement.get());
  if (parameter_count != parameters.headers.size()) {
    throw HelperError(fmt::format("the query takes {} parameters, but got {}", parameter_count,
                                  parameters.headers.size()));
  }
  // A prepared statement computes its last pipeline, such as a window, on one thread. For a large
  // table, that costs more than planning the query again.
  const auto is_large = [](const NamedTable& table) {
    return table.view.row_count > kRowsPerThread;
  };
  if (parameter_count == 0 && std::ranges::any_of(input_.tables, is_large))
    return execute_text(query);
  for (size_t index = 0; index < parameter_count; ++index) {
    if (bind_parameter(statement.get(), parameters, index, input_.min_decimal_scale) !=
        State::kSuccess)
      throw HelperError(fmt::format("the query has no parameter {}", index + 1));
  }
  return collect_result(
      [&](duckdb::Result* result) { return get_api().execute_prepared(statement.get(), result); });
}

}  // namespace alate
