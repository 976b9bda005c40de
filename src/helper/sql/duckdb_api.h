#pragma once

#include <array>
#include <cstdint>
#include <memory>

#include "base/bytes.h"

// The part of DuckDB's stable C interface that Alate uses. The library is optional, so each
// function is looked up at run time.

namespace alate::duckdb {

using Handle = void*;  ///< Any of the library's opaque pointers.
using Index = uint64_t;
using Deleter = void (*)(void*);

enum class State : int { kSuccess };
enum class StatementType : int { kSelect = 1 };
enum class TypeId : int {
  kBoolean = 1,
  kTinyint,
  kSmallint,
  kInteger,
  kBigint,
  kUtinyint,
  kUsmallint,
  kUinteger,
  kUbigint,
  kFloat,
  kDouble,
  kTimestamp,
  kDate,
  kHugeint = 16,
  kVarchar,
  kDecimal = 19,
  kTimestampSeconds,
  kTimestampMilliseconds,
  kTimestampNanoseconds,
  kTimestampWithZone = 31,
  kNull = 36,
  kTimestampNanosecondsWithZone = 42,
};

struct Result {
  uint64_t private_words[6];
};
struct DecimalValue {
  uint8_t width;
  uint8_t scale;
  std::array<uint64_t, 2> words;
};
/// A string of at most kMaxInlineSize bytes begins at `prefix`, and is padded with zeros.
struct String {
  static constexpr uint32_t kMaxInlineSize = 12;

  /// `text` must be shorter than 4 GiB. It is not copied unless it fits inline.
  static String create(std::string_view text) {
    String string{static_cast<uint32_t>(text.size())};
    char* const inline_text = reinterpret_cast<char*>(&string) + offsetof(String, prefix);
    copy_bytes(text.size() <= kMaxInlineSize ? text : text.substr(0, sizeof(prefix)), inline_text);
    if (!string.is_inline()) string.pointer = text.data();
    return string;
  }
  bool is_inline() const { return size <= kMaxInlineSize; }
  std::string_view get_text() const {
    const char* const inline_text = reinterpret_cast<const char*>(this) + offsetof(String, prefix);
    return {is_inline() ? inline_text : pointer, size};
  }

  uint32_t size;
  char prefix[4];
  const char* pointer;
};

// clang-format off
#define ALATE_DUCKDB_FUNCTIONS(X) \
  X(create_config, State(Handle*)) \
  X(set_config, State(Handle, const char*, const char*)) \
  X(destroy_config, void(Handle*)) \
  X(open_ext, State(const char*, Handle*, Handle, char**)) \
  X(connect, State(Handle, Handle*)) \
  X(disconnect, void(Handle*)) \
  X(query, State(Handle, const char*, Result*)) \
  X(prepare, State(Handle, const char*, Handle*)) \
  X(prepare_error, const char*(Handle)) \
  X(prepared_statement_type, StatementType(Handle)) \
  X(destroy_prepare, void(Handle*)) \
  X(nparams, Index(Handle)) \
  X(bind_boolean, State(Handle, Index, bool)) \
  X(bind_int64, State(Handle, Index, int64_t)) \
  X(bind_double, State(Handle, Index, double)) \
  X(bind_decimal, State(Handle, Index, DecimalValue)) \
  X(bind_varchar_length, State(Handle, Index, const char*, Index)) \
  X(execute_prepared, State(Handle, Result*)) \
  X(result_error, const char*(Result*)) \
  X(destroy_result, void(Result*)) \
  X(column_count, Index(Result*)) \
  X(column_name, const char*(Result*, Index)) \
  X(column_logical_type, Handle(Result*, Index)) \
  X(fetch_chunk, Handle(Result)) \
  X(create_logical_type, Handle(TypeId)) \
  X(create_decimal_type, Handle(uint8_t, uint8_t)) \
  X(get_type_id, TypeId(Handle)) \
  X(decimal_scale, uint8_t(Handle)) \
  X(decimal_internal_type, TypeId(Handle)) \
  X(destroy_logical_type, void(Handle*)) \
  X(data_chunk_get_size, Index(Handle)) \
  X(data_chunk_set_size, void(Handle, Index)) \
  X(data_chunk_get_vector, Handle(Handle, Index)) \
  X(destroy_data_chunk, void(Handle*)) \
  X(vector_get_column_type, Handle(Handle)) \
  X(vector_get_data, void*(Handle)) \
  X(vector_get_validity, void*(Handle)) \
  X(vector_ensure_validity_writable, void(Handle)) \
  X(get_int64, int64_t(Handle)) \
  X(destroy_value, void(Handle*)) \
  X(create_table_function, Handle()) \
  X(table_function_set_name, void(Handle, const char*)) \
  X(table_function_add_parameter, void(Handle, Handle)) \
  X(table_function_set_extra_info, void(Handle, void*, Deleter)) \
  X(table_function_set_bind, void(Handle, void (*)(Handle))) \
  X(table_function_set_init, void(Handle, void (*)(Handle))) \
  X(table_function_set_local_init, void(Handle, void (*)(Handle))) \
  X(table_function_set_function, void(Handle, void (*)(Handle, Handle))) \
  X(table_function_supports_projection_pushdown, void(Handle, bool)) \
  X(register_table_function, State(Handle, Handle)) \
  X(destroy_table_function, void(Handle*)) \
  X(bind_get_extra_info, void*(Handle)) \
  X(bind_get_parameter, Handle(Handle, Index)) \
  X(bind_add_result_column, void(Handle, const char*, Handle)) \
  X(bind_set_bind_data, void(Handle, void*, Deleter)) \
  X(bind_set_cardinality, void(Handle, Index, bool)) \
  X(bind_set_error, void(Handle, const char*)) \
  X(init_get_bind_data, void*(Handle)) \
  X(init_get_column_count, Index(Handle)) \
  X(init_get_column_index, Index(Handle, Index)) \
  X(init_set_init_data, void(Handle, void*, Deleter)) \
  X(init_set_max_threads, void(Handle, Index)) \
  X(function_get_init_data, void*(Handle)) \
  X(function_get_local_init_data, void*(Handle)) \
  X(create_cast_function, Handle()) \
  X(cast_function_set_source_type, void(Handle, Handle)) \
  X(cast_function_set_target_type, void(Handle, Handle)) \
  X(cast_function_set_implicit_cast_cost, void(Handle, int64_t)) \
  X(cast_function_set_function, void(Handle, bool (*)(Handle, Index, Handle, Handle))) \
  X(cast_function_set_extra_info, void(Handle, void*, Deleter)) \
  X(cast_function_get_extra_info, void*(Handle)) \
  X(cast_function_set_row_error, void(Handle, const char*, Index, Handle)) \
  X(register_cast_function, State(Handle, Handle)) \
  X(destroy_cast_function, void(Handle*))
// clang-format on

struct Api {
#define ALATE_DECLARE_FUNCTION(name, ...) std::add_pointer_t<__VA_ARGS__> name;
  ALATE_DUCKDB_FUNCTIONS(ALATE_DECLARE_FUNCTION)
#undef ALATE_DECLARE_FUNCTION
};

/// Loads the library at the first call. Throws a HelperError that says how to install it.
const Api& get_api();

template <auto kDestroy>
struct HandleDeleter {
  void operator()(Handle handle) const { (get_api().*kDestroy)(&handle); }
};
template <auto kDestroy>
using OwnedHandle = std::unique_ptr<void, HandleDeleter<kDestroy>>;

using LogicalType = OwnedHandle<&Api::destroy_logical_type>;
using OwnedValue = OwnedHandle<&Api::destroy_value>;
using Statement = OwnedHandle<&Api::destroy_prepare>;

}  // namespace alate::duckdb
