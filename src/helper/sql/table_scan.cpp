#include "helper/sql/table_scan.h"

#include <algorithm>
#include <bit>

#include "base/check.h"
#include "helper/sql/decimal_casts.h"

namespace alate {
namespace {

using duckdb::get_api;
using duckdb::Handle;
using duckdb::TypeId;

struct BoundTable {
  const NamedTable& table;
  std::vector<Decimal> factors;  ///< For each column, from its units to those of its SQL type.
};

struct Scan {
  const TableView& table;
  std::span<const Decimal> factors;
  std::vector<size_t> column_indexes;
  std::atomic<size_t> next_chunk_index = 0;
};

/// A duckdb::String or a Decimal.
using Entry = std::array<char, 16>;

/// The position of one thread of a Scan.
struct ScanCursor {
  const TableChunk* chunk = nullptr;
  size_t next_row = 0;
  std::vector<std::vector<Entry>> dictionaries;  ///< Those of `chunk`, for each scanned column.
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

void bind_table(Handle info) {
  const duckdb::Api& api = get_api();
  const auto& input = *static_cast<ScanInput*>(api.bind_get_extra_info(info));
  const size_t index = api.get_int64(duckdb::OwnedValue(api.bind_get_parameter(info, 0)).get());
  if (index >= input.tables.size()) return api.bind_set_error(info, "no table has that index");
  auto* const bound = new BoundTable{input.tables[index]};
  api.bind_set_bind_data(info, bound, [](void* data) { delete static_cast<BoundTable*>(data); });
  const TableView& table = bound->table.view;
  for (size_t column_index = 0; column_index < table.headers.size(); ++column_index) {
    ColumnHeader header = table.headers[column_index];
    if (header.type == ColumnType::kDecimal)
      header.scale = select_decimal_scale(table, column_index, input.min_decimal_scale);
    bound->factors.push_back(
        compute_power_of_ten(header.scale - table.headers[column_index].scale));
    api.bind_add_result_column(info, header.name.c_str(), create_type(header).get());
  }
  api.bind_set_cardinality(info, table.row_count, /*is_exact=*/true);
}

void start_scan(Handle info) {
  const duckdb::Api& api = get_api();
  const auto& [table, factors] = *static_cast<BoundTable*>(api.init_get_bind_data(info));
  auto* const scan = new Scan{table.view, factors};
  for (size_t index = 0; index < api.init_get_column_count(info); ++index)
    scan->column_indexes.push_back(api.init_get_column_index(info, index));
  api.init_set_max_threads(info,
                           table.is_unordered ? 1 + table.view.row_count / kRowsPerThread : 1);
  api.init_set_init_data(info, scan, [](void* data) { delete static_cast<Scan*>(data); });
}

void start_cursor(Handle info) {
  get_api().init_set_init_data(info, new ScanCursor,
                               [](void* data) { delete static_cast<ScanCursor*>(data); });
}

std::vector<Entry> load_dictionary(ColumnType type, const ColumnChunk& column, Decimal factor) {
  if (!has_dictionary(type)) return {};
  std::vector<Entry> entries(std::max<size_t>(column.entry_count, 1));  // A null has index 0.
  for (size_t index = 0; index < column.entry_count; ++index) {
    entries[index] = type == ColumnType::kString
                         ? std::bit_cast<Entry>(duckdb::String::create(column.get_entry(index)))
                         : std::bit_cast<Entry>(column.get_number_entry<Decimal>(index) * factor);
  }
  return entries;
}

void fill_vector(Handle vector, ColumnType type, const ColumnChunk& column, const Entry* dictionary,
                 size_t start, size_t row_count) {
  const duckdb::Api& api = get_api();
  if (!column.validity.empty()) {
    api.vector_ensure_validity_writable(vector);
    copy_bytes(column.validity.substr(start / 8, get_validity_size(row_count)),
               static_cast<char*>(api.vector_get_validity(vector)));
  }
  const auto fill_elements = [&]<typename Convert>(Convert convert) {
    auto* const elements =
        static_cast<std::invoke_result_t<Convert, uint64_t>*>(api.vector_get_data(vector));
    column.words.visit_words(start, row_count,
                             [=](size_t index, uint64_t word) { elements[index] = convert(word); });
  };
  if (has_dictionary(type)) return fill_elements([=](uint64_t word) { return dictionary[word]; });
  if (type == ColumnType::kBoolean) return fill_elements([](uint64_t word) { return word != 0; });
  fill_elements([](uint64_t word) { return word; });
}

void scan_vectors(Handle info, Handle output) {
  const duckdb::Api& api = get_api();
  Scan& scan = *static_cast<Scan*>(api.function_get_init_data(info));
  ScanCursor& cursor = *static_cast<ScanCursor*>(api.function_get_local_init_data(info));
  if (cursor.chunk == nullptr || cursor.next_row == cursor.chunk->row_count) {
    const size_t chunk_index = scan.next_chunk_index++;
    if (chunk_index >= scan.table.chunks.size()) return api.data_chunk_set_size(output, 0);
    cursor.chunk = &scan.table.chunks[chunk_index];
    cursor.next_row = 0;
    cursor.dictionaries.resize(scan.column_indexes.size());
  }
  const size_t row_count = std::min(kVectorRowCount, cursor.chunk->row_count - cursor.next_row);
  for (size_t index = 0; index < scan.column_indexes.size(); ++index) {
    const size_t column_index = scan.column_indexes[index];
    // A query that reads no column, such as count(*), may ask for a virtual one.
    if (column_index >= scan.table.headers.size()) continue;
    const ColumnType type = scan.table.headers[column_index].type;
    const ColumnChunk& column = cursor.chunk->columns[column_index];
    if (cursor.next_row == 0)
      cursor.dictionaries[index] = load_dictionary(type, column, scan.factors[column_index]);
    fill_vector(api.data_chunk_get_vector(output, index), type, column,
                cursor.dictionaries[index].data(), cursor.next_row, row_count);
  }
  cursor.next_row += row_count;
  api.data_chunk_set_size(output, row_count);
}

}  // namespace

void register_table_scan(Handle connection, ScanInput& input) {
  const duckdb::Api& api = get_api();
  const duckdb::OwnedHandle<&duckdb::Api::destroy_table_function> function(
      api.create_table_function());
  api.table_function_set_name(function.get(), kScanFunctionName);
  api.table_function_add_parameter(function.get(),
                                   create_type({.type = ColumnType::kInteger}).get());
  api.table_function_set_extra_info(function.get(), &input, nullptr);
  api.table_function_set_bind(function.get(), bind_table);
  api.table_function_set_init(function.get(), start_scan);
  api.table_function_set_local_init(function.get(), start_cursor);
  api.table_function_set_function(function.get(), scan_vectors);
  api.table_function_supports_projection_pushdown(function.get(), true);
  const duckdb::State state = api.register_table_function(connection, function.get());
  ALATE_CHECK(state == duckdb::State::kSuccess);
}

}  // namespace alate
