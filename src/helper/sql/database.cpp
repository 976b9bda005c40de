#include "helper/sql/database.h"

#include <fmt/format.h>

#include <bit>

#include "base/check.h"
#include "helper/protocol.h"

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

State bind_parameter(Handle statement, const TableView& parameters, size_t index) {
  const duckdb::Api& api = get_api();
  const ColumnHeader& header = parameters.headers[index];
  const ColumnChunk& column = parameters.chunks.at(0).columns[index];
  const size_t number = index + 1;
  switch (header.type) {
    case ColumnType::kInteger:
      return api.bind_int64(statement, number, column.get_integer(0));
    case ColumnType::kFloat:
      return api.bind_double(statement, number, std::bit_cast<double>(column.get_integer(0)));
    case ColumnType::kDecimal:
      return api.bind_decimal(statement, number,
                              {kMaxDecimalDigitCount, header.scale,
                               column.get_number_entry<std::array<uint64_t, 2>>(0)});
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

}  // namespace

void ResultDeleter::operator()(duckdb::Result* result) const {
  get_api().destroy_result(result);
  delete result;
}

Database::Database(Trust trust) : trust_(trust) {
  Handle database = open_database(trust == Trust::kOwnQueries);
  const State state = get_api().connect(database, &connection_);
  ALATE_CHECK(state == State::kSuccess);
  register_table_scan(database, connection_, tables);
  // Otherwise a result would depend on the machine that computes it.
  execute_text("SET TimeZone = 'UTC'");
  execute_text("SET Calendar = 'gregorian'");
}

void Database::set_thread_count(size_t thread_count) {
  if (thread_count == thread_count_) return;
  execute_text(fmt::format("SET threads = {}", thread_count));
  thread_count_ = thread_count;
}

QueryResult Database::execute_text(const std::string& query) {
  return collect_result(
      [&](duckdb::Result* result) { return get_api().query(connection_, query.c_str(), result); });
}

duckdb::Statement Database::prepare_statement(const std::string& query) {
  Handle handle = nullptr;
  const State state = get_api().prepare(connection_, query.c_str(), &handle);
  duckdb::Statement statement(handle);
  if (state != State::kSuccess) throw HelperError(get_api().prepare_error(handle));
  return statement;
}

QueryResult Database::run_query(const std::string& query, const TableView& parameters) {
  if (query.find('\0') != std::string::npos) throw HelperError("the query has a null character");
  if (trust_ == Trust::kOwnQueries) return execute_text(query);
  const duckdb::Statement statement = prepare_statement(query);
  if (get_api().prepared_statement_type(statement.get()) != duckdb::StatementType::kSelect)
    throw HelperError("the query must be one SELECT");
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
  if (parameter_count == 0 && std::ranges::any_of(tables, is_large)) return execute_text(query);
  for (size_t index = 0; index < parameter_count; ++index) {
    if (bind_parameter(statement.get(), parameters, index) != State::kSuccess)
      throw HelperError(fmt::format("the query has no parameter {}", index + 1));
  }
  return collect_result(
      [&](duckdb::Result* result) { return get_api().execute_prepared(statement.get(), result); });
}

}  // namespace alate
