#include "helper/sql/decimal_casts.h"

#include <fmt/format.h>

#include "base/check.h"

namespace alate {
namespace {

using duckdb::get_api;
using duckdb::Handle;

Decimal load_decimal(const char* data, duckdb::TypeId storage_type, size_t row) {
  if (storage_type == duckdb::TypeId::kSmallint) return load_element<int16_t>(data, row);
  if (storage_type == duckdb::TypeId::kInteger) return load_element<int32_t>(data, row);
  if (storage_type == duckdb::TypeId::kBigint) return load_element<int64_t>(data, row);
  return load_element<Decimal>(data, row);
}

bool reduce_scale(Handle info, duckdb::Index row_count, Handle input, Handle output) {
  const duckdb::Api& api = get_api();
  const duckdb::LogicalType input_type(api.vector_get_column_type(input));
  const uint8_t input_scale = api.decimal_scale(input_type.get());
  const uint8_t output_scale =
      api.decimal_scale(duckdb::LogicalType(api.vector_get_column_type(output)).get());
  const duckdb::TypeId storage_type = api.decimal_internal_type(input_type.get());
  const Decimal divisor = compute_power_of_ten(input_scale - output_scale);
  const auto* const input_data = static_cast<char*>(api.vector_get_data(input));
  const auto* const input_validity = static_cast<uint64_t*>(api.vector_get_validity(input));
  auto* const output_data = static_cast<char*>(api.vector_get_data(output));
  api.vector_ensure_validity_writable(output);
  auto* const output_validity = static_cast<uint64_t*>(api.vector_get_validity(output));
  std::string message;
  for (size_t row = 0; row < row_count; ++row) {
    const uint64_t bit = uint64_t{1} << row % 64;
    if (input_validity != nullptr && (input_validity[row / 64] & bit) == 0) {
      output_validity[row / 64] &= ~bit;
      continue;
    }
    const Decimal units = load_decimal(input_data, storage_type, row);
    const Decimal quotient = units / divisor;
    std::memcpy(output_data + row * sizeof(Decimal), &quotient, sizeof(Decimal));
    if (quotient * divisor == units) continue;
    if (message.empty()) {
      message = fmt::format(
          "a decimal of scale {0} would be rounded to DECIMAL(38, {1}); apply round(), or cast the "
          "operands to one type, such as DECIMAL(38, {0}) or DOUBLE",
          input_scale, output_scale);
    }
    api.cast_function_set_row_error(info, message.c_str(), row, output);
  }
  if (message.empty()) return true;
  auto& scale = *static_cast<std::atomic<uint8_t>*>(api.cast_function_get_extra_info(info));
  uint8_t old_scale = scale;
  while (old_scale < input_scale && !scale.compare_exchange_weak(old_scale, input_scale)) {
  }
  return false;
}

}  // namespace

void register_exact_decimal_casts(Handle connection, std::atomic<uint8_t>& required_scale) {
  const duckdb::Api& api = get_api();
  const duckdb::OwnedHandle<&duckdb::Api::destroy_cast_function> cast(api.create_cast_function());
  api.cast_function_set_function(cast.get(), reduce_scale);
  api.cast_function_set_implicit_cast_cost(cast.get(), 0);
  api.cast_function_set_extra_info(cast.get(), &required_scale, nullptr);
  for (uint8_t target_scale = 0; target_scale < kMaxDecimalDigitCount; ++target_scale) {
    const duckdb::LogicalType target(api.create_decimal_type(kMaxDecimalDigitCount, target_scale));
    api.cast_function_set_target_type(cast.get(), target.get());
    for (uint8_t scale = target_scale + 1; scale <= kMaxDecimalDigitCount; ++scale) {
      for (uint8_t width = scale; width <= kMaxDecimalDigitCount; ++width) {
        const duckdb::LogicalType source(api.create_decimal_type(width, scale));
        api.cast_function_set_source_type(cast.get(), source.get());
        const duckdb::State state = api.register_cast_function(connection, cast.get());
        ALATE_CHECK(state == duckdb::State::kSuccess);
      }
    }
  }
}

uint8_t select_decimal_scale(const TableView& table, size_t column_index, uint8_t min_scale) {
  const uint8_t own_scale = table.headers[column_index].scale;
  if (min_scale <= own_scale) return own_scale;
  Decimal max_magnitude = 0;
  for (const TableChunk& chunk : table.chunks) {
    const ColumnChunk& column = chunk.columns[column_index];
    for (size_t index = 0; index < column.entry_count; ++index) {
      const auto units = column.get_number_entry<Decimal>(index);
      max_magnitude = std::max({max_magnitude, units, -units});
    }
  }
  uint8_t scale = std::min(min_scale, kMaxDecimalDigitCount);
  while (scale > own_scale &&
         max_magnitude >= compute_power_of_ten(kMaxDecimalDigitCount - (scale - own_scale)))
    --scale;
  return scale;
}

}  // namespace alate
