#include "helper/sql/table_scan.h"

#include <algorithm>

#include "base/ascii.h"
#include "base/check.h"

namespace alate {
namespace {

using duckdb::get_api;
using duckdb::Handle;
using duckdb::TypeId;

constexpr const char* kFunctionName = "alate_table";
constexpr size_t kChunksPerThread = 60;

struct Scan {
  const TableView& table;
  std::vector<size_t> column_indexes;
  std::atomic<size_t> next_chunk_index = 0;
};

duckdb::LogicalType create_type(const ColumnHeader& header) {
  if (header.type == ColumnType::kDecimal)
    return duckdb::LogicalType(get_api().create_decimal_type(kMaxDecimalDigitCount, header.scale));
  // A node sends no later ColumnType than kString.
  constexpr TypeId kTypeIds[] = {TypeId::kNull,   TypeId::kBoolean, TypeId::kBigint,
                                 TypeId::kDouble, TypeId::kDecimal, TypeId::kVarchar};
  return duckdb::LogicalType(
      get_api().create_logical_type(kTypeIds[static_cast<size_t>(header.type)]));
}

void find_table(Handle info, const char* name, void* data) {
  const auto& tables = *static_cast<std::vector<NamedTable>*>(data);
  const auto table = std::ranges::find_if(tables, [&](const NamedTable& entry) {
    return std::ranges::equal(entry.name, ByteView(name), {}, downcase_ascii, downcase_ascii);
  });
  if (table == tables.end()) return;
  get_api().replacement_scan_set_function_name(info, kFunctionName);
  const duckdb::OwnedValue index(get_api().create_int64(table - tables.begin()));
  get_api().replacement_scan_add_parameter(info, index.get());
}

void bind_table(Handle info) {
  const duckdb::Api& api = get_api();
  auto& tables = *static_cast<std::vector<NamedTable>*>(api.bind_get_extra_info(info));
  const size_t index = api.get_int64(duckdb::OwnedValue(api.bind_get_parameter(info, 0)).get());
  if (index >= tables.size()) return api.bind_set_error(info, "no table has that index");
  TableView& table = tables[index].view;
  for (const ColumnHeader& header : table.headers)
    api.bind_add_result_column(info, header.name.c_str(), create_type(header).get());
  api.bind_set_cardinality(info, table.row_count, /*is_exact=*/true);
  api.bind_set_bind_data(info, &table, nullptr);
}

void start_scan(Handle info) {
  const duckdb::Api& api = get_api();
  auto* const scan = new Scan{*static_cast<TableView*>(api.init_get_bind_data(info))};
  for (size_t index = 0; index < api.init_get_column_count(info); ++index)
    scan->column_indexes.push_back(api.init_get_column_index(info, index));
  api.init_set_max_threads(info, 1 + scan->table.chunks.size() / kChunksPerThread);
  api.init_set_init_data(info, scan, [](void* data) { delete static_cast<Scan*>(data); });
}

void fill_vector(Handle vector, ColumnType type, const ColumnChunk& column, size_t row_count) {
  const duckdb::Api& api = get_api();
  if (!column.validity.empty()) {
    api.vector_ensure_validity_writable(vector);
    copy_bytes(column.validity, static_cast<char*>(api.vector_get_validity(vector)));
  }
  if (type != ColumnType::kString) {
    copy_bytes(column.values, static_cast<char*>(api.vector_get_data(vector)));
    return;
  }
  auto* const strings = static_cast<duckdb::String*>(api.vector_get_data(vector));
  for (size_t row = 0; row < row_count; ++row) {
    const ByteView text = column.get_string(row);
    if (text.size() <= duckdb::String::kMaxInlineSize) {
      strings[row] = {static_cast<uint32_t>(text.size())};
      copy_bytes(text, reinterpret_cast<char*>(strings + row) + offsetof(duckdb::String, prefix));
    } else {
      api.vector_assign_string_element_len(vector, row, text.data(), text.size());
    }
  }
}

void scan_chunk(Handle info, Handle output) {
  const duckdb::Api& api = get_api();
  Scan& scan = *static_cast<Scan*>(api.function_get_init_data(info));
  const size_t chunk_index = scan.next_chunk_index++;
  if (chunk_index >= scan.table.chunks.size()) return api.data_chunk_set_size(output, 0);
  const TableChunk& chunk = scan.table.chunks[chunk_index];
  for (size_t index = 0; index < scan.column_indexes.size(); ++index) {
    // A query that reads no column, such as count(*), may ask for a virtual one.
    if (const size_t column = scan.column_indexes[index]; column < chunk.columns.size()) {
      fill_vector(api.data_chunk_get_vector(output, index), scan.table.headers[column].type,
                  chunk.columns[column], chunk.row_count);
    }
  }
  api.data_chunk_set_size(output, chunk.row_count);
}

}  // namespace

void register_table_scan(Handle database, Handle connection, std::vector<NamedTable>& tables) {
  const duckdb::Api& api = get_api();
  const duckdb::OwnedHandle<&duckdb::Api::destroy_table_function> function(
      api.create_table_function());
  api.table_function_set_name(function.get(), kFunctionName);
  api.table_function_add_parameter(function.get(),
                                   create_type({.type = ColumnType::kInteger}).get());
  api.table_function_set_extra_info(function.get(), &tables, nullptr);
  api.table_function_set_bind(function.get(), bind_table);
  api.table_function_set_init(function.get(), start_scan);
  api.table_function_set_function(function.get(), scan_chunk);
  api.table_function_supports_projection_pushdown(function.get(), true);
  const duckdb::State state = api.register_table_function(connection, function.get());
  ALATE_CHECK(state == duckdb::State::kSuccess);
  api.add_replacement_scan(database, find_table, &tables, nullptr);
}

}  // namespace alate
