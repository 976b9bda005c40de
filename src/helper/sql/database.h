#pragma once

#include "helper/sql/table_scan.h"

namespace alate {

struct ResultDeleter {
  void operator()(duckdb::Result* result) const;
};
using QueryResult = std::unique_ptr<duckdb::Result, ResultDeleter>;

/// A DuckDB instance in memory, which stays open until the helper exits. Its methods throw
/// HelperError.
class Database {
 public:
  enum class Trust : uint8_t {
    kUserQueries,  ///< Only a SELECT runs, and it reaches nothing but `tables`.
    kOwnQueries,   ///< They may use files, and take no parameters.
  };

  explicit Database(Trust trust);
  Database(const Database&) = delete;
  Database& operator=(const Database&) = delete;

  size_t get_thread_count() const { return thread_count_; }
  void set_thread_count(size_t thread_count);
  /// `parameters` has one row, or no column. The result does not refer to `tables`.
  QueryResult run_query(const std::string& query, const TableView& parameters = {});

  std::vector<NamedTable> tables;

 private:
  QueryResult execute_text(const std::string& query);
  duckdb::Statement prepare_statement(const std::string& query);

  const Trust trust_;
  duckdb::Handle connection_ = nullptr;
  size_t thread_count_ = 1;
};

}  // namespace alate
