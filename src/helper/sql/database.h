#pragma once

#include <atomic>

#include "helper/sql/table_scan.h"

namespace alate {

struct ResultDeleter {
  void operator()(duckdb::Result* result) const;
};
using QueryResult = std::unique_ptr<duckdb::Result, ResultDeleter>;

std::string quote_identifier(std::string_view name);
/// An SQL expression for any `text`.
std::string format_string_literal(ByteView text);

/// A DuckDB instance in memory, which stays open until the helper exits. Its methods throw
/// HelperError.
class Database {
 public:
  enum class Trust : uint8_t {
    kUserQueries,  ///< Only a SELECT runs, and it reaches nothing but the tables.
    kOwnQueries,   ///< They may use files, and take no parameters.
  };

  explicit Database(Trust trust);
  Database(const Database&) = delete;
  Database& operator=(const Database&) = delete;

  size_t get_thread_count() const { return thread_count_; }
  void set_thread_count(size_t thread_count);
  /// `parameters` has one row, or no column. The result does not refer to the tables.
  QueryResult run_query(const std::string& query, const TableView& parameters = {});
  std::vector<NamedTable>& get_tables() { return input_.tables; }

 private:
  void open_connection();
  QueryResult execute_text(const std::string& query);
  duckdb::Statement prepare_statement(const std::string& query);
  bool has_syntax_node(const std::string& query, std::string_view condition);
  bool is_order_independent(const std::string& query);
  std::string format_decimal_subquery_condition() const;
  uint8_t select_initial_scale(const std::string& query, const TableView& parameters);
  QueryResult execute_select(const std::string& query, const TableView& parameters);

  const Trust trust_;
  const duckdb::Handle database_;
  duckdb::OwnedHandle<&duckdb::Api::disconnect> connection_;
  ScanInput input_;
  std::atomic<uint8_t> required_scale_ = 0;  ///< See register_exact_decimal_casts().
  size_t thread_count_ = 1;
};

}  // namespace alate
